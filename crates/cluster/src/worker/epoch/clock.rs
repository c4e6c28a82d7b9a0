//! One worker's part in [the cluster's time](crate::time). It outlives views.

use std::sync::Arc;

use epochwright_engine::WorkerIndex;

use crate::time::{CarriedTime, Reading, Standstill, Verdict, is_close};
use crate::worker::Now;

#[derive(Default)]
pub(crate) struct Clock {
    pub(crate) carried: CarriedTime,
    pub(crate) coordinators: Arc<[CarriedTime]>,
    /// The cause of a standstill that it has logged.
    logged: Option<&'static str>,
}

impl Clock {
    pub(crate) fn read(&self, worker: WorkerIndex, now: Now) -> Reading {
        let carried = self.carried.with(&self.coordinators, now);
        Reading { worker, wall: now.unix_micros, carried }
    }

    /// Whether its wall clock does not bear out the time that it and the coordinators carry.
    pub(crate) fn doubts_time(&self, now: Now) -> bool {
        self.carried.with(&self.coordinators, now).is_none_or(|it| !is_close(it, now.unix_micros))
    }

    /// `last` is the time of the epoch before, and `is_fresh` means that the readings were taken a moment ago.
    pub(crate) fn follow(&mut self, verdict: Verdict, last: u64, is_fresh: bool, now: Now) {
        if let Some(time) = verdict.proven.filter(|_| is_fresh) {
            self.carried.learn(time, now);
        }
        let cause = verdict.record.standstill.map(Standstill::code);
        if std::mem::replace(&mut self.logged, cause) != cause {
            match verdict.record.advice(last) {
                Some(advice) => tracing::warn!("{advice}"),
                None => tracing::info!("the cluster's time moves again"),
            }
        }
    }
}
