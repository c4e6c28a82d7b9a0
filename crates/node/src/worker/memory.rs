//! Watches the process's memory. As it nears its limit, the worker first drops large values, and
//! then the cluster refuses new calls, so that the kernel does not kill the worker.

use std::num::NonZeroU64;
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use anyhow::ensure;
use epochwright_cluster::worker::{Event, Pressure, Settings};
use epochwright_cluster::{Activity, WorkerFrame};
use futures::executor::block_on;
use tokio::time::sleep;

use super::gateways::Gateways;
use super::inbox::Inbox;
use super::metrics::Metrics;
use super::timing::ORIGIN;
use crate::health::HealthReporter;
use crate::tuning::TUNING;

#[derive(clap::Args)]
pub(super) struct MemoryArgs {
    /// The worker drops large values to stay well below this much memory. If the rest does not fit
    /// either, new calls get `retry`. At least 256 [default: the cgroup's limit, or the machine's]
    #[arg(long, value_name = "MIB", env = "EPOCHWRIGHT_MEMORY_LIMIT")]
    memory_limit: Option<u32>,
    /// Without --memory-limit, take only one of this many equal shares of the cgroup's limit
    #[arg(long, value_name = "N", default_value_t = NonZeroU64::MIN)]
    cgroup_shares: NonZeroU64,
    /// Memory for recent replies, up to a sixteenth of the limit. Older ones are fetched from the
    /// store when asked for
    #[arg(long, value_name = "MIB", env = "EPOCHWRIGHT_REPLY_MEMORY", default_value_t = 128)]
    reply_memory: u32,
    /// For tests: keep at most this many KiB of rows in memory, and the rest on the disk
    #[arg(long, hide = true, value_name = "KIB", env = "EPOCHWRIGHT_ROW_MEMORY")]
    row_memory: Option<usize>,
}

impl MemoryArgs {
    /// Divides the memory limit. Half is for state. The rest is for loads, for compaction, and for
    /// unsaved writes, each of which is also in an output on its way to the log, and then in a
    /// checkpoint on its way to the store.
    pub(super) fn divide(&self, settings: &mut Settings) {
        let limit =
            self.limit().map_or(usize::MAX, |limit| limit as usize).max(TUNING.memory.base_bytes);
        settings.memory_bytes = limit;
        settings.state_bytes = (limit - TUNING.memory.base_bytes) / 2;
        settings.crowding_bytes = settings.state_bytes.max(limit / 4);
        settings.row_bytes = self.row_memory.map_or(usize::MAX, |kib| kib.saturating_mul(1024));
        settings.retention.reply_bytes = ((self.reply_memory as usize) << 20).min(limit / 16);
        settings.retention.repeat_bytes = settings.retention.repeat_bytes.min(limit / 32);
        settings.retention.decoded_bytes = settings.retention.decoded_bytes.min(limit / 16);
        settings.unsaved_bytes = settings.unsaved_bytes.min(limit / 12);
        settings.unsaved_cut_bytes = settings.unsaved_cut_bytes.min(limit as u64 / 12);
        settings.unconfirmed_bytes = settings.unconfirmed_bytes.min(limit / 32);
        settings.read_ahead_bytes = settings.read_ahead_bytes.min(limit / 128);
        settings.fetch_bytes = settings.fetch_bytes.min(limit / 256);
        settings.load_bytes = settings.load_bytes.min(limit / 8);
    }

    /// Refuses a limit that the worker could not keep, even without any state.
    pub(super) fn check(&self) -> anyhow::Result<()> {
        let Some(limit) = self.limit() else { return Ok(()) };
        let used = read_proc_bytes("/proc/self/status", "VmRSS:").unwrap_or(0);
        let needed = TUNING.memory.min_full_bytes.max(used);
        ensure!(
            limit >= needed,
            "this worker cannot keep a memory limit of {} MiB, since it needs {} MiB without any state; \
             give it at least 1 GiB, with --memory-limit or its cgroup",
            limit >> 20,
            needed.div_ceil(1 << 20)
        );
        Ok(())
    }

    pub(super) fn limit(&self) -> Option<u64> {
        let given = self.memory_limit.map(|mib| u64::from(mib) << 20);
        given.or_else(|| {
            let share = cgroup_limit().map(|limit| share_of(limit, self.cgroup_shares));
            share.into_iter().chain(read_proc_bytes("/proc/meminfo", "MemTotal:")).min()
        })
    }
}

/// Needs its own thread, because the store threads are busiest when memory grows fastest.
pub(super) fn watch(limit: Option<u64>, inbox: Inbox, metrics: Metrics) {
    if limit.is_some_and(|limit| limit < TUNING.memory.advised_limit_bytes) {
        tracing::warn!(
            "a worker with under 512 MiB of memory may refuse calls, or fail to recover"
        );
    }
    let mut gauge = Gauge::default();
    while let (Some(limit), Some(used)) = (limit, read_proc_bytes("/proc/self/status", "VmRSS:")) {
        metrics.memory(used, limit);
        let before = gauge.pressure;
        let pressure = gauge.read(used, limit, ORIGIN.elapsed());
        if pressure != before {
            let (used_mib, limit_mib) = (used >> 20, limit >> 20);
            if before < Pressure::Short && pressure >= Pressure::Short {
                tracing::warn!(
                    used_mib,
                    limit_mib,
                    "short of memory, so new calls are refused if they need more; add workers, or give them more \
                     memory"
                );
            } else if before >= Pressure::Short && pressure < Pressure::Short {
                tracing::info!(used_mib, limit_mib, "no longer short of memory");
            }
            block_on(inbox.tell(Event::Memory(pressure)));
        }
        let safe_for =
            Duration::from_secs_f64(limit.saturating_sub(used) as f64 / TUNING.memory.max_growth);
        thread::sleep(safe_for.clamp(TUNING.memory.min_period, TUNING.memory.max_period));
    }
    tracing::warn!("cannot read this process's memory use, so the memory limit is not enforced");
}

#[derive(Default)]
struct Gauge {
    pressure: Pressure,
    /// When the process last used enough for a shortage to begin.
    last_peak: Duration,
}

impl Gauge {
    /// The lower threshold for the end of a shortage holds only for a while. Otherwise a brief peak, as
    /// in a load, would get calls refused for good at a size that was fine before.
    fn read(&mut self, used: u64, limit: u64, now: Duration) -> Pressure {
        let plain = pressure_level(used, limit, Pressure::Low);
        if plain >= Pressure::Short {
            self.last_peak = now;
        }
        let is_past = now - self.last_peak >= TUNING.memory.peak_timeout;
        self.pressure = if is_past { plain } else { pressure_level(used, limit, self.pressure) };
        self.pressure
    }
}

fn pressure_level(used: u64, limit: u64, before: Pressure) -> Pressure {
    let short_percent = if before < Pressure::Short {
        TUNING.memory.short_percent
    } else {
        TUNING.memory.relieved_percent
    };
    // A small limit lowers all the thresholds together, so that they stay in order and apart.
    let percent = (limit / 100)
        .min(limit.saturating_sub(TUNING.memory.overshoot_bytes) / TUNING.memory.full_percent);
    if used > (percent * TUNING.memory.full_percent).max(TUNING.memory.min_full_bytes) {
        Pressure::Full
    } else if used > percent * short_percent {
        Pressure::Short
    } else if used > percent * TUNING.memory.high_percent {
        Pressure::High
    } else {
        Pressure::Low
    }
}

/// Detects a memory shortage that the state does not explain, and that refusing calls does not end.
/// A leak or a fragmented heap would otherwise stop the cluster permanently, and a restart cures
/// both.
pub(super) struct MemoryShortage {
    /// With less state than this, a new process would be far from its limit.
    fitting_bytes: u64,
    is_short: bool,
    /// The time of the first checkpoint in this shortage. Before that, a store outage may be the
    /// cause.
    since: Option<Duration>,
}

impl MemoryShortage {
    /// Call this before the process has any state.
    pub(super) fn new(limit: Option<u64>) -> Self {
        let used = read_proc_bytes("/proc/self/status", "VmRSS:");
        let fitting_bytes =
            limit.zip(used).map_or(0, |(limit, used)| (limit / 2).saturating_sub(used));
        Self { fitting_bytes, is_short: false, since: None }
    }

    pub(super) fn note(&mut self, pressure: Pressure) {
        self.is_short = pressure >= Pressure::Short;
        self.since = self.since.filter(|_| self.is_short);
    }

    /// Call this at each announced checkpoint, when a restart has the least to replay.
    pub(super) fn needs_restart(&mut self, state_bytes: usize, now: Duration) -> bool {
        self.is_short
            && now - *self.since.get_or_insert(now) >= TUNING.memory.shortage_timeout
            && (state_bytes as u64) < self.fitting_bytes
    }
}

/// Tells the gateways while this worker is out of memory. No epoch runs then, so they cannot learn
/// it otherwise.
pub(super) async fn tell_gateways(health: HealthReporter, gateways: Gateways) {
    loop {
        if health.condition().activity == Activity::OutOfMemory {
            gateways.broadcast(&WorkerFrame::OutOfMemory);
        }
        sleep(TUNING.memory.notice_period).await;
    }
}

/// Reads a size in bytes from a line such as `VmRSS: 1234 kB`.
fn read_proc_bytes(file: &str, label: &str) -> Option<u64> {
    let text = fs::read_to_string(file).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(label))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// Workers that are too many for their cgroup still start, since they may never need their memory.
fn share_of(limit: u64, shares: NonZeroU64) -> u64 {
    (limit / shares).max(TUNING.memory.min_full_bytes).min(limit)
}

/// The lowest limit of this process's cgroup and those above it, in either version of cgroups.
fn cgroup_limit() -> Option<u64> {
    let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
    let files =
        groups.lines().filter_map(|line| match line.split_once(':')?.1.split_once(":/")? {
            ("", group) => Some(("/sys/fs/cgroup", group, "memory.max")),
            ("memory", group) => Some(("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes")),
            _ => None,
        });
    let files = files.flat_map(|(root, group, file)| {
        Path::new(group).ancestors().map(move |group| Path::new(root).join(group).join(file))
    });
    files.filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_that_share_a_cgroup_fit_in_it_if_they_can() {
        let share = |mib: u64, shares| share_of(mib << 20, NonZeroU64::new(shares).unwrap()) >> 20;
        assert_eq!(
            [share(2048, 1), share(2048, 5), share(2048, 50), share(99, 2)],
            [2048, 409, 256, 99]
        );
    }

    #[test]
    fn calls_are_refused_well_before_loads_are_given_up_at_any_limit() {
        for limit in (128..4096).map(|mib: u64| mib << 20) {
            let first =
                |level| (0..).find(|mib| pressure_level(mib << 20, limit, Pressure::Low) >= level);
            let [high, short, full] =
                [Pressure::High, Pressure::Short, Pressure::Full].map(|it| first(it).unwrap());
            assert!(high < short && short + 16 < full, "{limit}: {high}, {short}, {full}");
        }
    }

    #[test]
    fn only_a_lasting_shortage_with_state_that_fits_needs_a_restart() {
        let mut shortage = MemoryShortage { fitting_bytes: 100, is_short: false, since: None };
        let at = Duration::from_secs;
        assert!(!shortage.needs_restart(1, at(0)) && !shortage.needs_restart(1, at(20)));
        shortage.note(Pressure::Short);
        assert!(!shortage.needs_restart(1, at(60)), "the store has only just come back");
        shortage.note(Pressure::High);
        shortage.note(Pressure::Short);
        assert!(!shortage.needs_restart(1, at(70)), "this is another shortage");
        shortage.note(Pressure::Full);
        assert!(!shortage.needs_restart(100, at(80)), "a new process would be as short");
        assert!(shortage.needs_restart(1, at(80)));
    }
}

#[test]
fn a_brief_peak_does_not_get_calls_refused_for_good() {
    let mut gauge = Gauge::default();
    let mut read =
        |percent: u64, second| gauge.read(percent << 30, 100 << 30, Duration::from_secs(second));
    assert_eq!(
        [read(83, 10), read(88, 11), read(83, 12)],
        [Pressure::High, Pressure::Short, Pressure::Short]
    );
    assert_eq!(
        [read(83, 20), read(88, 21), read(88, 99)],
        [Pressure::High, Pressure::Short, Pressure::Short]
    );
}
