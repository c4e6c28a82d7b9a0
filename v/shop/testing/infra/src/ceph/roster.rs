//! Decides when an OSD with an unverified disk may start. These are the rules of [`crate::disk`],
//! applied to Ceph.
//!
//! The monitors store the roster, which lists each OSD's id and stage. It can have any length,
//! while each placement group has three copies. So completeness is checked for each placement
//! group.
//!
//! - If the other OSDs have everything, this one starts. An empty or copied disk returns as a new
//!   OSD, which cannot form a majority, so one complete peer is enough for those.
//! - If another OSD waits with an empty disk, that is the one that lost data, so this one starts.
//! - If another OSD waits too, they start in [`full_quorum`] mode, and end it once all OSDs are
//!   complete.

use std::fs;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use serde::{Deserialize, Serialize};

use super::cli::CephCli;
use super::{REPLICAS, full_quorum, health};
use crate::daemon::Lifetime;
use crate::disk::{NodeDir, StartReason, Trust};

/// The prefix of the monitors' keys for replicas.
const REPLICA: &str = "replica/";

const ASK_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Stage {
    WaitingEmpty,
    Waiting,
    /// The OSD is running in full-quorum mode, and is responsible for ending that mode.
    Comparing,
    /// The OSD may end full-quorum mode at any moment, so no other OSD can rely on the mode until
    /// then.
    Concluding,
    Running,
}

/// One replica's entry in the roster.
pub(super) struct Entry<'a> {
    cli: &'a CephCli,
    key: String,
}

impl<'a> Entry<'a> {
    pub(super) fn new(cli: &'a CephCli, name: &str) -> Self {
        Self { cli, key: format!("{REPLICA}{name}") }
    }

    pub(super) fn read(&self) -> anyhow::Result<Option<(u32, Stage)>> {
        self.cli.get_value(&self.key)
    }

    pub(super) fn write(&self, id: u32, stage: Stage) -> anyhow::Result<()> {
        self.cli.set_value(&self.key, &(id, stage))
    }

    /// Waits until the disk may start, and returns the stage at which it does.
    pub(super) fn admit(&self, id: u32, node_dir: &NodeDir) -> anyhow::Result<Stage> {
        if node_dir.trust != Trust::Intact {
            self.cli.ask(&["osd", "down", &id.to_string()]);
            let is_empty = matches!(node_dir.trust, Trust::Empty | Trust::Unreadable);
            self.write(id, if is_empty { Stage::WaitingEmpty } else { Stage::Waiting })?;
            let trust = if is_empty { Trust::Empty } else { node_dir.trust };
            node_dir.admit(|| self.decide(trust), fs::remove_dir_all)?;
        }
        Ok(if self.requires_full_quorum().unwrap_or(true) {
            Stage::Comparing
        } else {
            Stage::Running
        })
    }

    /// Decides whether the OSD may start. An error gives the reason to wait.
    fn decide(&self, trust: Trust) -> anyhow::Result<StartReason> {
        std::thread::sleep(ASK_EVERY);
        let cli = self.cli;
        let mut others = cli.get_values::<(u32, Stage)>(REPLICA)?;
        others.remove(&self.key);
        let at = |stage| others.values().filter(|(_, theirs)| *theirs == stage).count();
        if trust != Trust::Empty {
            if at(Stage::WaitingEmpty) > 0 {
                return Ok(StartReason::AnotherIsEmpty);
            }
            let (waiting, is_on) = (at(Stage::Waiting), self.requires_full_quorum()?);
            if waiting > 0 || is_on {
                ensure!(
                    at(Stage::Concluding) == 0,
                    "an earlier full-quorum phase has not ended yet"
                );
                // Wait here until all OSDs are present, where an operator can force trust in this
                // disk.
                let is_ready = is_on || waiting == others.len() || health::answering(cli) > 0;
                ensure!(is_ready, "start all {} OSDs", others.len() + 1);
                full_quorum::begin(cli)?;
                return Ok(StartReason::AllThreeCompare);
            }
        }
        let copies = health::complete_copies(cli);
        let copies = copies.context("the others lack objects; start every OSD")?;
        // In full-quorum mode, an OSD that reports itself complete may be the one that lost data.
        let needed = match (trust, self.requires_full_quorum()?) {
            (Trust::Empty | Trust::Copied, false) => 1,
            (Trust::Empty, true) | (_, false) => REPLICAS - 1,
            (_, true) => REPLICAS,
        };
        ensure!(copies >= needed, "some objects have too few copies; start every OSD");
        Ok(StartReason::OthersHoldEverything)
    }

    fn requires_full_quorum(&self) -> anyhow::Result<bool> {
        Ok(full_quorum::is_on(&self.cli.osd_map().context("the monitors are unavailable")?))
    }

    /// Ends full-quorum mode once every OSD on the roster has joined.
    pub(super) fn conclude(&self, id: u32, lifetime: &Lifetime) {
        let enter = |stage| {
            ensure!(lifetime.lasts(), "the replica has stopped");
            self.write(id, stage)
        };
        let attempt = || {
            let roster = self.cli.get_values::<(u32, Stage)>(REPLICA)?;
            ensure!(health::answering(self.cli) >= roster.len(), "a replica is down");
            enter(Stage::Concluding)?;
            if !health::all_complete(self.cli) {
                return enter(Stage::Comparing).and(Err(anyhow!("a replica is catching up")));
            }
            full_quorum::end(self.cli)?;
            enter(Stage::Running)
        };
        while lifetime.lasts() && attempt().is_err() {
            std::thread::sleep(ASK_EVERY);
        }
    }
}
