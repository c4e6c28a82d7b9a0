//! Watches the process's memory, so that it drops large values, and then the cluster refuses new
//! calls, before the kernel kills it.

use std::fs;
use std::path::Path;
use std::time::Duration;

use epochwright_cluster::Activity;
use epochwright_cluster::worker::{Event, Pressure, Settings};
use epochwright_engine::Reply;
use tokio::time::sleep;

use super::gateways::Gateways;
use super::inbox::Inbox;
use super::metrics::Metrics;
use crate::pulse::Pulse;

const PERIOD: Duration = Duration::from_millis(50);
/// A load can take gigabytes a second.
const CLOSE_PERIOD: Duration = Duration::from_millis(10);
const NOTICE_PERIOD: Duration = Duration::from_millis(200);
/// What a busy worker takes with no state: buffers, threads, decoded values, and the allocator's holes.
const BASE_BYTES: usize = 384 << 20;
/// With less, what is under way can leave a worker short of memory whatever its state.
const ADVISED_LIMIT_BYTES: u64 = 512 << 20;
const HIGH_PERCENT: u64 = 75;
/// The rest of the limit is for what is under way, and for checkpoints and compaction.
const SHORT_PERCENT: u64 = 85;
const RELIEVED_PERCENT: u64 = 80;
const FULL_PERCENT: u64 = 92;
/// A load goes on for a moment after it is given up.
const OVERSHOOT_BYTES: u64 = 64 << 20;
/// A worker can need this much with hardly any state, so giving up a load would not help.
const LEAST_FULL_BYTES: u64 = 256 << 20;

#[derive(clap::Args)]
pub(super) struct MemoryArgs {
    /// Large values are dropped to stay well below this much memory. If the rest does not fit either,
    /// new calls get `retry` [default: the cgroup's limit, or the machine's]
    #[arg(long, value_name = "MIB", env = "EPOCHWRIGHT_MEMORY_LIMIT")]
    memory_limit: Option<u32>,
    /// Memory for recent replies, up to a sixteenth of the limit. Older ones are fetched from the
    /// store when asked for
    #[arg(long, value_name = "MIB", env = "EPOCHWRIGHT_REPLY_MEMORY", default_value_t = 128)]
    reply_memory: u32,
}

impl MemoryArgs {
    /// Shares the limit out. Half is for state. Each unsaved byte is also in two redo logs and in a
    /// checkpoint on its way to the store, and the rest is for that, for loads and for compaction.
    pub(super) fn divide(&self, settings: &mut Settings) {
        let limit = self.limit().map_or(usize::MAX, |limit| limit as usize).max(BASE_BYTES);
        settings.state_bytes = (limit - BASE_BYTES) / 2;
        settings.retention.reply_bytes = ((self.reply_memory as usize) << 20).min(limit / 16);
        settings.retention.repeat_bytes = settings.retention.repeat_bytes.min(limit / 32);
        settings.unsaved_bytes = settings.unsaved_bytes.min(limit / 12);
        settings.unconfirmed_bytes = settings.unconfirmed_bytes.min(limit / 32);
        settings.read_ahead_bytes = settings.read_ahead_bytes.min(limit / 128);
        settings.fetch_bytes = settings.fetch_bytes.min(limit / 256);
        settings.trail_bytes = settings.trail_bytes.min(limit / 16);
    }

    pub(super) fn limit(&self) -> Option<u64> {
        let given = self.memory_limit.map(|mib| u64::from(mib) << 20);
        given.or_else(|| {
            cgroup_limit().into_iter().chain(figure("/proc/meminfo", "MemTotal:")).min()
        })
    }
}

pub(super) async fn watch(limit: Option<u64>, inbox: Inbox, metrics: Metrics) {
    if limit.is_some_and(|limit| limit < ADVISED_LIMIT_BYTES) {
        tracing::warn!(
            "a worker with under 512 MiB of memory may refuse calls, or fail to recover"
        );
    }
    let mut pressure = Pressure::Low;
    while let (Some(limit), Some(used)) = (limit, figure("/proc/self/status", "VmRSS:")) {
        metrics.memory(used, limit);
        let before = pressure;
        pressure = judge(used, limit, before);
        if pressure != before {
            let (used_mib, limit_mib) = (used >> 20, limit >> 20);
            if before < Pressure::Short && pressure >= Pressure::Short {
                tracing::warn!(
                    used_mib,
                    limit_mib,
                    "short of memory, so new calls are refused; add workers, or give them more"
                );
            } else if before >= Pressure::Short && pressure < Pressure::Short {
                tracing::info!(used_mib, limit_mib, "no longer short of memory");
            }
            inbox.tell(Event::Memory(pressure)).await;
        }
        sleep(if used > limit / 2 { CLOSE_PERIOD } else { PERIOD }).await;
    }
    tracing::warn!("this system does not tell a process its memory, so no limit is kept");
}

fn judge(used: u64, limit: u64, before: Pressure) -> Pressure {
    let short_percent = if before < Pressure::Short { SHORT_PERCENT } else { RELIEVED_PERCENT };
    let full = (limit / 100 * FULL_PERCENT).min(limit.saturating_sub(OVERSHOOT_BYTES));
    if used > full.max(LEAST_FULL_BYTES) {
        Pressure::Full
    } else if used > limit / 100 * short_percent {
        Pressure::Short
    } else if used > limit / 100 * HIGH_PERCENT {
        Pressure::High
    } else {
        Pressure::Low
    }
}

/// No epoch runs while a worker is cramped, so the gateways can learn why only from that worker.
pub(super) async fn tell_gateways(pulse: Pulse, gateways: Gateways) {
    loop {
        if pulse.condition().activity == Activity::Cramped {
            let mut frame = Vec::new();
            Reply::CRAMPED.write(&mut frame);
            gateways.broadcast(frame.into());
        }
        sleep(NOTICE_PERIOD).await;
    }
}

/// In bytes, from a line such as `VmRSS: 1234 kB`.
fn figure(file: &str, label: &str) -> Option<u64> {
    let text = fs::read_to_string(file).ok()?;
    let figure = text.lines().find_map(|line| line.strip_prefix(label))?;
    Some(figure.split_whitespace().next()?.parse::<u64>().ok()? << 10)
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
