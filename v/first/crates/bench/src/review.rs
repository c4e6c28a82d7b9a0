//! Reads a run's histories once, for both the figures and the check.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::sync_channel;
use std::time::Duration;
use std::{mem, thread};

use anyhow::ensure;

use crate::check::Checker;
use crate::history::{History, Micros, Record, merge};
use crate::measure::Measures;
use crate::report::Report;

const RECORDS_AT_A_TIME: usize = 2_048;

/// Checks and measures a run from the saved histories of all its parts.
///
/// `clock_skew` is the most that the parts' clocks differed.
pub fn check_files(
    paths: &[PathBuf],
    clock_skew: Duration,
    timeline: Option<Duration>,
) -> anyhow::Result<Report> {
    let mut histories =
        paths.iter().map(|path| History::open(path)).collect::<Result<Vec<_>, _>>()?;
    histories.sort_by_key(|history| history.heading.part);
    ensure!(!histories.is_empty(), "name at least one history");
    for (index, History { heading, .. }) in histories.iter().enumerate() {
        ensure!(heading.run == histories[0].heading.run, "the histories are of different runs");
        ensure!(
            (heading.part.index, heading.part.count) == (index, histories.len()),
            "this run has {} parts; name the history of each, once",
            heading.part.count
        );
    }
    review(&histories, clock_skew, timeline, &AtomicU64::new(0))
}

/// Measures the histories, and checks them if they are all of the run.
pub(crate) fn review(
    histories: &[History],
    clock_skew: Duration,
    timeline: Option<Duration>,
    reviewed: &AtomicU64,
) -> anyhow::Result<Report> {
    let headings: Vec<_> = histories.iter().map(|history| history.heading.clone()).collect();
    let whole = headings[0].part.count == histories.len();
    let interval = timeline.map(|interval| interval.as_millis().max(1) as Micros * 1000);
    let mut measures = Measures::new(&headings, interval);
    let mut checker =
        whole.then(|| Checker::new(histories.len(), clock_skew.as_micros() as Micros));

    let (merged, lots) = sync_channel::<Vec<(usize, Record)>>(16);
    thread::scope(|scope| {
        scope.spawn(|| {
            for lot in lots {
                reviewed.fetch_add(lot.len() as u64, Ordering::Relaxed);
                if let Some(checker) = &mut checker {
                    lot.into_iter().for_each(|(part, record)| checker.push(part, record));
                }
            }
        });
        let hand_over = move |lot| merged.send(lot).expect("the checker does not panic");
        let mut lot = Vec::new();
        merge(histories, |part, record| {
            measures.add(&record);
            lot.push((part, record));
            if lot.len() == RECORDS_AT_A_TIME {
                hand_over(mem::replace(&mut lot, Vec::with_capacity(RECORDS_AT_A_TIME)));
            }
        })
        .map(|()| hand_over(lot))
    })?;
    Ok(Report { check: checker.map(Checker::finish), ..measures.report() })
}
