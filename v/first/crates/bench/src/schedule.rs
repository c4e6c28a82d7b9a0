//! When each call of the load is due. Calls are evenly spaced, whatever the cluster does.

use anyhow::ensure;

use crate::history::Micros;
use crate::options::{Options, Wave};

const SECOND: Micros = 1_000_000;
/// Seats and tickets are numbered in 32 bits.
const MAX_CALLS: u64 = 2_000_000_000;

pub(crate) struct Schedule {
    stretches: Vec<Stretch>,
    calls: u64,
}

struct Stretch {
    first_call: u64,
    start: Micros,
    rate: u64,
}

impl Schedule {
    pub(crate) fn new(options: &Options) -> anyhow::Result<Self> {
        let steady = [Wave { rate: options.rate, duration: options.duration }];
        let waves = if options.waves.is_empty() { &steady[..] } else { &options.waves };
        ensure!(
            waves.iter().all(|wave| wave.duration.as_millis() > 0),
            "--duration and each wave must last at least 1ms"
        );
        let end = options.duration.as_micros() as Micros;
        let mut schedule = Self { stretches: Vec::new(), calls: 0 };
        let mut start = 0;
        for &Wave { rate, duration } in waves.iter().cycle() {
            if start == end {
                break;
            }
            let length = (duration.as_micros() as Micros).min(end - start);
            schedule.stretches.push(Stretch { first_call: schedule.calls, start, rate });
            schedule.calls += rate.saturating_mul(length).div_ceil(SECOND);
            start += length;
        }
        ensure!(
            (1..=MAX_CALLS).contains(&schedule.calls),
            "choose a rate and a duration that make between 1 and {MAX_CALLS} calls"
        );
        Ok(schedule)
    }

    pub(crate) fn calls(&self) -> u64 {
        self.calls
    }

    pub(crate) fn peak_rate(&self) -> u64 {
        self.stretches.iter().map(|stretch| stretch.rate).max().unwrap_or(0)
    }

    /// Counted from the start of the load.
    pub(crate) fn due(&self, call: u64) -> Micros {
        let begun = self.stretches.partition_point(|stretch| stretch.first_call <= call);
        let Stretch { first_call, start, rate } = self.stretches[begun - 1];
        start + (call - first_call) * SECOND / rate
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn waves_repeat_until_the_duration_is_over() {
        let mut options = Options::new(Vec::new());
        options.waves = ["2:1s", "0:1s", "4:500ms"].map(|wave| wave.parse().unwrap()).into();
        options.duration = Duration::from_secs(3);
        let schedule = Schedule::new(&options).unwrap();
        let due: Vec<_> = (0..schedule.calls()).map(|call| schedule.due(call) / 1000).collect();
        assert_eq!(due, [0, 500, 2000, 2250, 2500]);
    }
}
