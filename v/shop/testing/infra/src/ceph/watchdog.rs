//! Keeps an OSD out of the store while its disk is much slower than the others'.
//!
//! Ceph judges an OSD by its heartbeats, and every write waits for all OSDs that are up. So one disk
//! that takes seconds to sync stops the store. Each OSD's sidecar therefore times syncs beside it.
//! If they stay slow, and no other OSD reports the like, it has the monitors keep its OSD down.
//!
//! Invariant: a write still needs two OSDs, so a mistake here costs time but no data. The OSD returns
//! once its disk is well, and as soon as the others turn out to need it.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Context;
use tracing::{info, warn};

use super::cli::CephCli;
use super::{REPLICAS, full_quorum, health};
use crate::daemon::Lifetime;

/// Time is counted in ticks, which stand still while the node is frozen.
const TICK: Duration = Duration::from_millis(250);
/// A disk is busy after `BUSY_TICKS` without a sync as quick as this, and its OSD tells the others.
const QUICK_SYNC: Duration = Duration::from_millis(100);
const BUSY_TICKS: u32 = 6;
/// It is failing after `FAILING_TICKS` without a sync as quick as this.
const FAIR_SYNC: Duration = Duration::from_millis(400);
const FAILING_TICKS: u32 = 16;
/// How long a disk must be well before its OSD returns, and how long the others get to take over.
const SETTLING: Duration = Duration::from_secs(15);

/// The prefix of the monitors' keys that say whether an OSD's disk is busy.
const BUSY: &str = "busy/";

/// How many ticks ago the last quick and the last fair sync ended.
#[derive(Default)]
struct Ages {
    quick: AtomicU32,
    fair: AtomicU32,
}

/// `sync` writes to the disk of OSD `id`, and waits for it.
pub(super) fn keep(cli: &CephCli, id: u32, sync: impl Fn() + Sync, lifetime: &Lifetime) {
    let ages = Ages::default();
    let time_syncs = |probing: &Lifetime| {
        while probing.lasts() {
            let start = Instant::now();
            sync();
            for (age, limit) in [(&ages.quick, QUICK_SYNC), (&ages.fair, FAIR_SYNC)] {
                if start.elapsed() < limit {
                    age.store(0, Relaxed);
                }
            }
            sleep(TICK);
        }
    };
    // An earlier process may have left the OSD out.
    let mut watchdog = Watchdog { cli, id, told: None, out_since: None, is_flagged: true };
    let mut failed_at = Instant::now();
    Lifetime::during(time_syncs, || {
        while lifetime.lasts() {
            let is_failing = ages.fair.fetch_add(1, Relaxed) >= FAILING_TICKS;
            let is_busy = ages.quick.fetch_add(1, Relaxed) >= BUSY_TICKS;
            if is_failing {
                failed_at = Instant::now();
            }
            let is_unwell =
                is_failing || watchdog.out_since.is_some() && failed_at.elapsed() < SETTLING;
            // After a failure, the next tick tries again.
            let _ = watchdog.step(is_busy, is_unwell);
            // Asking the monitors is costly.
            sleep(if is_unwell { 4 * TICK } else { TICK });
        }
    })
}

pub(super) fn sync(file: &File) {
    let _ = file.write_at(&[0], 0).and_then(|_| file.sync_data());
}

struct Watchdog<'a> {
    cli: &'a CephCli,
    id: u32,
    /// Whether the others were last told that the disk is busy.
    told: Option<bool>,
    out_since: Option<Instant>,
    /// Whether the monitors may be keeping the OSD down.
    is_flagged: bool,
}

impl Watchdog<'_> {
    fn step(&mut self, is_busy: bool, is_unwell: bool) -> anyhow::Result<()> {
        let (cli, name) = (self.cli, format!("osd.{}", self.id));
        if self.told != Some(is_busy) {
            let key = format!("{BUSY}{}", self.id);
            cli.try_ask(&["config-key", "set", &key, &is_busy.to_string()])?;
            self.told = Some(is_busy);
        }
        if !(is_unwell && self.can_be_spared()?) {
            if self.is_flagged {
                cli.try_ask(&["osd", "unset-group", "noup", &name])?;
                self.is_flagged = false;
            }
            if self.out_since.take().is_some() {
                info!("this OSD returns to the store");
                sleep(SETTLING / 3);
            }
        } else if self.out_since.is_none() {
            warn!("this OSD's disk is slow; having the others go on without it");
            self.is_flagged = true;
            cli.try_ask(&["osd", "set-group", "noup", &name])?;
            cli.try_ask(&["osd", "down", &name])?;
            self.out_since = Some(Instant::now());
        }
        Ok(())
    }

    fn can_be_spared(&self) -> anyhow::Result<bool> {
        let map = self.cli.osd_map().context("the monitors are unavailable")?;
        let others = Vec::from_iter(map.up().into_iter().filter(|&other| other != self.id));
        let busy: HashMap<String, String> =
            serde_json::from_str(&self.cli.try_ask(&["config-key", "dump", BUSY])?)?;
        let is_busy = |other| busy.get(&format!("{BUSY}{other}")).is_some_and(|it| it == "true");
        let has_taken_over =
            || health::complete_copies(self.cli).is_some_and(|it| it >= REPLICAS - 1);
        Ok(others.len() >= REPLICAS - 1
            && !others.iter().any(is_busy)
            && !full_quorum::is_on(&map)
            && self.out_since.is_none_or(|at| at.elapsed() < SETTLING || has_taken_over()))
    }
}
