//! What one engine thread was doing at each moment.

use epochwright_cluster::{Stretch, Work};

/// Its stretches of work, each with the time at which it ended, in order.
#[derive(Default)]
pub(super) struct Thread(pub(super) Vec<(f64, Stretch)>);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ThreadTime {
    pub(super) computing: f64,
    pub(super) receiving: f64,
    pub(super) sending: f64,
    /// Switched out in the middle of its work: for a disk, a page fault or a lock.
    pub(super) blocked: f64,
    /// Runnable, but without a core: in the run queue, or while the host had the core.
    pub(super) starved: f64,
    pub(super) asleep: f64,
}

impl Thread {
    /// A stretch that is only partly within the time counts in proportion.
    pub(super) fn between(&self, from: f64, until: f64) -> ThreadTime {
        let mut time = ThreadTime::default();
        for &(end, stretch) in &self.0[self.0.partition_point(|(end, _)| *end <= from)..] {
            let [length, ran, queued] =
                [stretch.length, stretch.ran, stretch.queued].map(|micros| f64::from(micros) / 1e3);
            if end - length >= until {
                break;
            } else if stretch.length == 0 {
                continue;
            }
            let share = (end.min(until) - from.max(end - length)) / length;
            let (worked, away) = match stretch.work {
                Work::Waiting => (None, &mut time.asleep),
                Work::Receiving => (Some(&mut time.receiving), &mut time.blocked),
                Work::Computing => (Some(&mut time.computing), &mut time.blocked),
                Work::Sending => (Some(&mut time.sending), &mut time.blocked),
            };
            let (mut rest, mut starved) = (length - queued, queued);
            if let Some(worked) = worked {
                *worked += ran * share;
                rest -= ran;
                if !stretch.switched {
                    starved += std::mem::take(&mut rest);
                }
            }
            *away += rest * share;
            time.starved += starved * share;
        }
        time
    }
}
