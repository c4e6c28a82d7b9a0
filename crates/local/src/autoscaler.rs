//! Chooses the number of workers from the load.
//!
//! The signal is the cluster's `busy_workers`: the total time that all engines spend on calls, in
//! seconds per second. It depends on the load and hardly on the number of workers, so it shows
//! directly how many are needed. The cluster grows quickly and shrinks slowly. Either way, the new
//! size is well inside the band in which nothing changes.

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
        (size.min < size.max).then_some(Self { size, trend: None })
    }

    /// Takes a reading. Returns the new number of workers if it is time to change.
    pub(crate) fn read(&mut self, now: Duration, workers: u16, busy: f64) -> Option<u16> {
        let is_comfortable = (TUNING.autoscaler.too_idle..=TUNING.autoscaler.too_busy)
            .contains(&(busy / f64::from(workers)));
        let needed =
            if is_comfortable { workers } else { (busy / TUNING.autoscaler.target).ceil() as u16 };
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
        self.trend.take_if(|trend| now - trend.since >= wait).map(|trend| trend.workers)
    }

    /// Forgets the readings so far.
    pub(crate) fn reset(&mut self) {
        self.trend = None;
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
    fn a_size_is_a_number_or_a_rising_range() {
        assert_eq!("3".parse::<WorkerRange>().unwrap(), WorkerRange { min: 3, max: 3 });
        for bad in ["0", "5..4", "..4", "4..", "4..901", "x"] {
            assert!(bad.parse::<WorkerRange>().is_err(), "{bad}");
        }
    }
}
