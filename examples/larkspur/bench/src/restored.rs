//! Checks that a restored cluster has exactly the original's history up to the backup's position.
//!
//! The restored cluster gets the original run's requests again, with the same IDs:
//!
//! 1. The first calls after the position are looked up. They include all that were unfinished at the
//!    backup, and none may be known.
//! 2. The closing reads show the state before anything changes it.
//! 3. Every call up to the position must repeat its reply, and every later one runs anew.
//!
//! The usual [checker](crate::check) then takes the original history as far as the position, followed
//! by the new one, as if they were one run on one cluster.

use std::ops::ControlFlow;
use std::path::Path;

use anyhow::ensure;

use crate::check::{Checker, Verdict};
use crate::history::{self, Heading, History, Micros, Position, Purpose, RequestKind, merge};
use crate::options::Options;
use crate::progress::Progress;
use crate::run::sender;
use crate::runner::Runner;
use crate::schedule::Schedule;
use crate::watcher::Watcher;

/// Lookups cannot be batched, so only this many are sent.
const LOOKUPS: usize = 5_000;
/// How far the two histories' clocks may differ.
const CLOCK_SKEW: Micros = 50_000;

pub struct Restored {
    /// How many of the original's calls are at or before the position, and how many after it.
    pub kept: usize,
    pub lost: usize,
    pub verdict: Verdict,
}

/// `original` is the saved history of a run in one part, without holds or IDs that expire. `options`
/// name the restored cluster.
pub fn check_restored(
    original: &Path,
    position: &[i64],
    options: &Options,
) -> anyhow::Result<Restored> {
    let original = History::open(original)?;
    let heading = original.heading.clone();
    ensure!(
        heading.part.count == 1 && !heading.workload.has_holds() && !heading.inherits_wallets,
        "only a run in one part, without holds or --wallets-of, can be checked after a restore"
    );
    let (mut kept, mut lost, mut untimed) = (Vec::new(), Vec::new(), Vec::new());
    let mut highest = Position::new();
    merge(std::slice::from_ref(&original), |_, record| {
        if matches!(record.ask, RequestKind::Call(_)) && record.position() > &highest[..] {
            highest = record.position().into();
            let calls = match record.purpose {
                _ if record.position() <= position => &mut kept,
                Purpose::Untimed => &mut untimed,
                _ => &mut lost,
            };
            calls.push((record.id, record.ask));
        }
    })?;
    let lookups = lost.iter().take(LOOKUPS).map(|(id, _)| (*id, RequestKind::Lookup));
    let lookups = Vec::from_iter(lookups);

    let (sender, schedule) = (sender(options, &heading.run)?, Schedule::new(options)?);
    let mut watch = |_: &Progress| ControlFlow::Continue(());
    let mut watcher = Watcher::new(&sender, &mut watch);
    let ((), blocks) = history::record(options.history_memory, |recorder| {
        let mut runner = Runner::new(&sender, &mut watcher, recorder, &schedule);
        [&lookups, &untimed, &kept, &lost].into_iter().try_for_each(|it| runner.send_again(it))
    })?;
    let restored = History { heading: Heading { origin: sender.clock.origin, ..heading }, blocks };

    let (mut checker, mut misplaced) = (Checker::new(2, CLOCK_SKEW, false), None);
    let histories = [original, restored];
    merge(&histories, |part, record| {
        let is_after_backup = record.position() > position;
        if part == 0 && (is_after_backup || record.position().is_empty()) {
            return;
        }
        let is_lookup = record.ask == RequestKind::Lookup;
        if part == 1 && is_after_backup && (is_lookup || record.position() <= &highest[..]) {
            misplaced.get_or_insert(record.clone());
        }
        checker.push(part, record);
    })?;
    let verdict = checker.finish();
    if !verdict.passed || misplaced.is_some() {
        histories[1].keep_as_evidence();
    }
    ensure!(
        misplaced.is_none(),
        "the restored cluster knows a later call, or repeats a position of the original: {misplaced:?}"
    );
    Ok(Restored { kept: kept.len(), lost: lost.len() + untimed.len(), verdict })
}
