//! What a whole machine has used, from its kernel's counters.

use std::fs::read_to_string;
use std::ops::Range;
use std::time::Duration;

use anyhow::Context;
use nix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Totals since the machine started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counters {
    /// Microseconds on the clock that the machine's traces use.
    pub(crate) at: u64,
    /// The same moment on its wall clock.
    pub(crate) unix_micros: u64,
    /// Seconds of CPU time.
    pub(crate) busy: f64,
    /// Seconds in which a core had work, but the machine's host ran something else.
    pub(crate) stolen: f64,
    /// Seconds in which the most used disk had a request.
    pub(crate) disk: f64,
    /// Bytes sent by the most used interface other than loopback.
    pub(crate) sent: f64,
    /// TCP's segments, in and out, and those that it has sent again.
    pub(crate) packets: f64,
    pub(crate) resent: f64,
}

impl Counters {
    pub(crate) fn read() -> anyhow::Result<Self> {
        const TICKS_A_SECOND: f64 = 100.0;
        let number = |line: &str, place| line.split_whitespace().nth(place)?.parse::<f64>().ok();
        let stat = read_to_string("/proc/stat")?;
        let cpu = |place| number(&stat, place).context("/proc/stat has an unknown form");
        let disks = read_to_string("/proc/diskstats").unwrap_or_default();
        let interfaces = read_to_string("/proc/net/dev")?;
        let interfaces = interfaces.lines().filter_map(|line| line.split_once(':'));
        let interfaces = interfaces.filter(|(name, _)| name.trim() != "lo");
        let snmp = read_to_string("/proc/net/snmp")?;
        let tcp = |name| {
            let mut lines = snmp.lines().filter(|line| line.starts_with("Tcp:"));
            let place = lines.next().and_then(|it| it.split(' ').position(|it| it == name));
            place
                .and_then(|it| number(lines.next()?, it))
                .context("/proc/net/snmp has an unknown form")
        };
        let micros = |clock| clock_gettime(clock).map(|it| Duration::from(it).as_micros() as u64);
        Ok(Self {
            at: micros(ClockId::CLOCK_MONOTONIC)?,
            unix_micros: micros(ClockId::CLOCK_REALTIME)?,
            packets: tcp("InSegs")? + tcp("OutSegs")?,
            resent: tcp("RetransSegs")?,
            busy: (cpu(1)? + cpu(2)? + cpu(3)? + cpu(6)? + cpu(7)?) / TICKS_A_SECOND,
            stolen: cpu(8)? / TICKS_A_SECOND,
            disk: disks.lines().filter_map(|line| number(line, 12)).fold(0.0, f64::max) / 1000.0,
            sent: interfaces.filter_map(|(_, line)| number(line, 8)).fold(0.0, f64::max),
        })
    }
}

/// The same time on the clock of the readings, from milliseconds on their machine's wall clock.
pub(crate) fn on_own_clock(readings: &[Counters], unix_millis: &Range<f64>) -> Option<Range<u64>> {
    let Counters { at, unix_micros, .. } = *readings.first()?;
    let convert = |millis: f64| (millis * 1e3 - unix_micros as f64 + at as f64) as u64;
    Some(convert(unix_millis.start)..convert(unix_millis.end))
}

/// How much a counter grew in a second, between the readings that enclose `time` most closely.
pub(crate) fn rate(readings: &[Counters], time: Range<u64>, of: fn(&Counters) -> f64) -> f64 {
    let Some(last_pair) = readings.len().checked_sub(2) else { return f64::NAN };
    let first = readings.partition_point(|it| it.at <= time.start).saturating_sub(1).min(last_pair);
    let last = readings.partition_point(|it| it.at < time.end).clamp(first + 1, last_pair + 1);
    let (first, last) = (&readings[first], &readings[last]);
    (of(last) - of(first)) * 1e6 / (last.at - first.at) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_uses_the_readings_around_its_time() {
        let readings = [(1, 0.0), (2, 1.0), (3, 4.0), (4, 4.0)].map(|(second, stolen)| Counters {
            at: second * 1_000_000,
            stolen,
            ..Counters::default()
        });
        assert_eq!(rate(&readings, 2_100_000..2_900_000, |it| it.stolen), 3.0);
        assert_eq!(rate(&readings, 0..u64::MAX, |it| it.stolen), 4.0 / 3.0);
        assert_eq!(rate(&readings, 0..1, |it| it.stolen), 1.0);
        assert_eq!(rate(&readings, 5_000_000..6_000_000, |it| it.stolen), 0.0);
        assert!(rate(&[], 0..1, |it| it.stolen).is_nan());
    }
}
