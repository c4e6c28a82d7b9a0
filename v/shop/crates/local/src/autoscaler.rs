//! Chooses the number of workers from the load.
//!
//! The signal is the cluster's `busy_workers`: the total time that all engines spend on calls, in
//! seconds per second. It depends on the load and hardly on the number of workers, so it shows
//! directly how many are needed. The cluster grows quickly and shrinks slowly. Either way, the new
//! size is well inside the band in which nothing changes.
//!
//! The load does not show whether the state fits on fewer workers. So a shrink that does not finish
//! is taken back, and that size is not tried again for a while.

use std::cmp::Ordering;
use std::str::FromStr;
use std::time::Duration;

use anyhow::ensure;

use crate::tuning::TUNING;

/// A cluster has only 1,000 ports.
pub(crate) const MAX_WORKERS: u16 = 900;

/// A number of workers, `N`, or a range, `MIN..MAX`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct WorkerRange {
    pub min: u16,
    pub max: u16,
}

impl FromStr for WorkerRange {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (min, max) = text.split_once("..").unwrap_or((text, text));
        let (min, max) = (min.parse()?, max.parse()?);
        ensure!(
            1 <= min && min <= max && max <= MAX_WORKERS,
            "expected a number from 1 to {MAX_WORKERS}, or a range of them such as 4..12"
        );
        Ok(Self { min, max })
    }
}

pub(crate) struct Autoscaler {
    size: WorkerRange,
    trend: Option<Trend>,
    shrink: Option<Shrink>,
    /// The largest size that could not be reached, and until when it is ruled out.
    too_few: Option<(u16, Duration)>,
}

/// A change to fewer workers that has not finished.
struct Shrink {
    from: u16,
    to: u16,
    began: Duration,
    /// The newest epoch, and when it was first seen.
    epoch: (u64, Duration),
}

/// A series of consecutive readings that all ask for more workers, or all for fewer.
struct Trend {
    direction: Ordering,
    since: Duration,
    /// The size closest to the current one that any of these readings asked for.
    workers: u16,
}

impl Autoscaler {
    pub(crate) fn within(size: WorkerRange) -> Option<Self> {
        (size.min < size.max).then_some(Self { size, trend: None, shrink: None, too_few: None })
    }

    /// Takes a reading. Returns the new number of workers if it is time to change.
    pub(crate) fn read(&mut self, now: Duration, workers: u16, busy: f64) -> Option<u16> {
        let is_comfortable = (TUNING.autoscaler.too_idle..=TUNING.autoscaler.too_busy)
            .contains(&(busy / f64::from(workers)));
        let needed =
            if is_comfortable { workers } else { (busy / TUNING.autoscaler.target).ceil() as u16 };
        self.too_few.take_if(|(_, until)| *until <= now);
        let needed = needed.max(self.too_few.map_or(0, |(size, _)| size + 1));
        let needed = needed.clamp(self.size.min, self.size.max);
        let direction = needed.cmp(&workers);

        self.trend.take_if(|trend| trend.direction != direction);
        let trend = self.trend.get_or_insert(Trend { direction, since: now, workers: needed });
        let (modest, wait) = match direction {
            Ordering::Greater => (trend.workers.min(needed), TUNING.autoscaler.grow_after),
            Ordering::Less => (trend.workers.max(needed), TUNING.autoscaler.shrink_after),
            Ordering::Equal => return None,
        };
        trend.workers = modest;
        let to = self.trend.take_if(|trend| now - trend.since >= wait)?.workers;
        self.shrink =
            (to < workers).then_some(Shrink { from: workers, to, began: now, epoch: (0, now) });
        Some(to)
    }

    /// Takes a reading while a change is under way. Returns the number of workers to go back to, if
    /// a shrink takes too long or commits have stopped. A worker that was told to stop is not
    /// restarted, so after its failure the others may be unable to hold the state.
    pub(crate) fn watch(&mut self, now: Duration, epoch: u64) -> Option<u16> {
        let Shrink { from, to, .. } = self.shrink.take_if(|shrink| {
            if epoch > shrink.epoch.0 {
                shrink.epoch = (epoch, now);
            }
            now - shrink.epoch.1 >= TUNING.autoscaler.stalled_after
                || now - shrink.began >= TUNING.autoscaler.shrink_timeout
        })?;
        self.too_few = Some((to, now + TUNING.autoscaler.failed_size_pause));
        Some(from)
    }

    /// Forgets the readings so far, and the change that they led to.
    pub(crate) fn reset(&mut self) {
        (self.trend, self.shrink) = (None, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sizes that a cluster of 4 to 12 workers goes through, given the seconds and the level of
    /// each load.
    fn sizes(loads: &[(usize, f64)]) -> Vec<u16> {
        let mut autoscaler = Autoscaler::within("4..12".parse().unwrap()).unwrap();
        let readings = loads.iter().flat_map(|&(seconds, busy)| [busy].repeat(seconds));
        let mut sizes = vec![4];
        for (second, busy) in (0..).zip(readings) {
            let workers = sizes[sizes.len() - 1];
            sizes.extend(autoscaler.read(Duration::from_secs(second), workers, busy));
        }
        sizes
    }

    #[test]
    fn only_sustained_load_changes_the_size() {
        assert_eq!(sizes(&[(3, 3.9), (1, 1.0), (3, 3.9), (100, 0.0)]), [4]);
        assert_eq!(sizes(&[(100, 1.9), (15, 0.0), (100, 1.9)]), [4, 8]);
        assert_eq!(sizes(&[(10, 1.9), (10, 7.0), (100, 1.2), (100, 0.0)]), [4, 8, 12, 5, 4]);
    }

    #[test]
    fn a_shrink_that_does_not_finish_is_taken_back_and_not_repeated_for_an_hour() {
        let at = Duration::from_secs;
        let idle = |autoscaler: &mut Autoscaler, from| {
            (from..from + 30).find_map(|second| autoscaler.read(at(second), 4, 0.0))
        };
        // Commits stop, or go on while the leaving workers stay.
        for (last_epoch, expected) in [(50, 60), (u64::MAX, 310)] {
            let mut autoscaler = Autoscaler::within("1..4".parse().unwrap()).unwrap();
            assert_eq!(idle(&mut autoscaler, 0), Some(1));
            let back = (21..400).find_map(|second| {
                Some((second, autoscaler.watch(at(second), second.min(last_epoch))?))
            });
            assert_eq!(back, Some((expected, 4)));
            assert_eq!([400, 4000].map(|from| idle(&mut autoscaler, from)), [Some(2), Some(1)]);
        }
    }

    #[test]
    fn a_size_is_a_number_or_a_rising_range() {
        assert_eq!("3".parse::<WorkerRange>().unwrap(), WorkerRange { min: 3, max: 3 });
        for bad in ["0", "5..4", "..4", "4..", "4..901", "x"] {
            assert!(bad.parse::<WorkerRange>().is_err(), "{bad}");
        }
    }
}
