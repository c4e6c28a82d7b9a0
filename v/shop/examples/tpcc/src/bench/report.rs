//! The figures of a run. A call belongs to the second in which it was due.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

use super::Load;

#[derive(Clone)]
pub(super) struct Record {
    pub(super) function: &'static str,
    /// Both times count from the start of the load.
    pub(super) due: Duration,
    pub(super) answered: Duration,
    pub(super) ending: Ending,
}

#[derive(Clone, PartialEq)]
pub(super) enum Ending {
    Committed,
    /// The NewOrder in a hundred that names no item, as the standard demands.
    Aborted,
    /// The cluster was overloaded.
    Refused,
    /// Any other abort, a rejection, or no reply in time.
    Failed(Box<str>),
}

#[derive(Serialize)]
pub struct Report {
    pub seed: u64,
    /// Committed calls a second, until the last reply. There is no such figure if any call was refused or
    /// failed, since those that commit are then not the mix that was offered.
    pub per_second: Option<u64>,
    pub total: Figures,
    pub functions: BTreeMap<&'static str, Figures>,
    pub timeline: Vec<Figures>,
    /// For each second, the commits whose replies arrived in it.
    pub commits_received: Vec<u64>,
    pub first_failure: Option<Box<str>>,
}

/// Latencies are those of committed calls.
#[derive(Default, Serialize)]
pub struct Figures {
    pub offered: u64,
    pub committed: u64,
    pub aborted: u64,
    pub refused: u64,
    pub failed: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl Report {
    pub(super) fn of(records: &[Record], load: &Load) -> Self {
        let planned: Duration = load.waves.iter().map(|wave| wave.duration).sum();
        let end = records.iter().map(|record| record.answered).fold(planned, Duration::max);
        let mut seconds = vec![Vec::new(); end.as_secs() as usize + 1];
        let (mut commits_received, mut functions) = (vec![0; seconds.len()], BTreeMap::new());
        for record in records {
            seconds[record.due.as_secs() as usize].push(record);
            functions.entry(record.function).or_insert_with(Vec::new).push(record);
            commits_received[record.answered.as_secs() as usize] +=
                u64::from(record.ending == Ending::Committed);
        }
        let total = Figures::of(records);
        Self {
            seed: load.seed,
            per_second: (total.refused + total.failed == 0)
                .then(|| (total.committed as f64 / end.as_secs_f64()) as u64),
            total,
            functions: functions.into_iter().map(|(name, all)| (name, Figures::of(all))).collect(),
            timeline: seconds.into_iter().map(Figures::of).collect(),
            commits_received,
            first_failure: records.iter().find_map(|record| match &record.ending {
                Ending::Failed(cause) => Some(cause.clone()),
                _ => None,
            }),
        }
    }
}

impl Figures {
    fn of<'a>(records: impl IntoIterator<Item = &'a Record>) -> Self {
        let mut micros = Histogram::<u64>::new(3).expect("the precision is valid");
        let mut figures = Self::default();
        for record in records {
            figures.offered += 1;
            match record.ending {
                Ending::Committed => micros += (record.answered - record.due).as_micros() as u64,
                Ending::Aborted => figures.aborted += 1,
                Ending::Refused => figures.refused += 1,
                Ending::Failed(_) => figures.failed += 1,
            }
        }
        let [p50_ms, p99_ms, max_ms] =
            [0.5, 0.99, 1.0].map(|quantile| micros.value_at_quantile(quantile) as f64 / 1e3);
        Self { committed: micros.len(), p50_ms, p99_ms, max_ms, ..figures }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for count in [self.offered, self.committed, self.aborted, self.refused, self.failed] {
            write!(f, "{count:10}")?;
        }
        [self.p50_ms, self.p99_ms, self.max_ms].iter().try_for_each(|ms| write!(f, "{ms:9.1}"))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let columns = "offered committed   aborted   refused    failed   p50 ms   p99 ms   max ms";
        writeln!(f, "second         {columns}  received")?;
        for (second, figures) in self.timeline.iter().enumerate() {
            writeln!(f, "{second:<12}{figures}{:10}", self.commits_received[second])?;
        }
        for (function, figures) in &self.functions {
            writeln!(f, "{function:12}{figures}")?;
        }
        write!(f, "{:12}{}  ", "total", self.total)?;
        match self.per_second {
            Some(rate) => write!(f, "{rate} commits a second"),
            None => write!(f, "no rate, since not every call ran"),
        }
    }
}
