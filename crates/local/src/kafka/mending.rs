//! Rebuilds a disk from the best of all three, log by log.
//!
//! What was confirmed was on two disks, and at most one has forgotten it. So a mended disk holds all
//! that was confirmed before its node stopped. Kafka may then elect it to anything, which is as well:
//! it looks at no disk before it elects, and an election cannot be told whom to choose.
//!
//! Invariant: a log is replaced at one stroke, by one with every confirmed record that it had. So the
//! nodes may mend at the same time, from each other, and be interrupted anywhere.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, ensure};
use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use serde_json::json;
use tracing::info;

use super::lender::{self, Election, Survey, VOTE};
use super::log::{CONTROLLERS, Log};
use super::{KafkaArgs, Peer};

/// No disk has this directory ID.
const NOBODY: &str = "nobody-has-this-disk-A";

pub(super) struct Disks<'a> {
    me: usize,
    /// This node's is the last, so that it wins a tie.
    all: Vec<(&'a Peer, Survey)>,
}

impl<'a> Disks<'a> {
    pub(super) fn survey(args: &'a KafkaArgs) -> anyhow::Result<Self> {
        let mut disks = Vec::new();
        for node in args.others().chain([args.node_id]) {
            let survey = lender::survey(&args.peers[node]).with_context(|| {
                format!("start all three nodes; the disk of node {node} cannot be read")
            })?;
            disks.push((&args.peers[node], survey));
        }
        let used = disks.iter().filter(|(_, survey)| survey.logs.contains_key(CONTROLLERS));
        ensure!(used.count() >= 2, "two disks are empty; put one of them back");
        Ok(Disks { me: args.node_id, all: disks })
    }

    /// Replaces every log in `data`, building each in `draft`.
    pub(super) fn mend(&self, data: &Path, draft: &Path) -> anyhow::Result<()> {
        let names: BTreeSet<_> = self.all.iter().flat_map(|(_, disk)| disk.logs.keys()).collect();
        let choose = |name: &'_ String| self.best(name).with_context(|| undecided(name));
        let sources = names.iter().map(|name| choose(name)).collect::<Result<Vec<_>, _>>()?;
        for (name, (peer, log)) in names.into_iter().zip(sources) {
            let (old, new) = (data.join(name), draft.join(name));
            if new.try_exists()? {
                fs::remove_dir_all(&new)?;
            }
            fs::create_dir_all(&new)?;
            for part in &log.parts {
                let mut file = File::create(new.join(&part.file))?;
                file.write_all(&lender::borrow(peer, name, part)?)?;
                file.sync_all()?;
            }
            if name == CONTROLLERS {
                self.abstain(&new, log)?;
            }
            File::open(&new)?.sync_all()?;
            fs::create_dir_all(&old)?;
            renameat2(AT_FDCWD, &new, AT_FDCWD, &old, RenameFlags::RENAME_EXCHANGE)?;
            File::open(data)?.sync_all()?;
            fs::remove_dir_all(new)?;
            info!("took {name} from {peer}");
        }
        Ok(())
    }

    fn best(&self, name: &str) -> anyhow::Result<(&Peer, &Log)> {
        let holders =
            self.all.iter().filter_map(|(peer, disk)| Some((*peer, disk.logs.get(name)?)));
        let (peers, logs): (Vec<_>, Vec<_>) = holders.unzip();
        let best = if name == CONTROLLERS {
            (0..logs.len()).max_by_key(|&index| logs[index].progress()).context("nobody has it")?
        } else {
            let last_led = self.all.iter().filter_map(|(_, disk)| disk.last_led.get(name)).max();
            Log::best(&logs, last_led.copied().unwrap_or(i32::MAX))?
        };
        Ok((peers[best], logs[best]))
    }

    /// The controller may have forgotten a vote. It gives none in any election that has begun.
    fn abstain(&self, folder: &Path, log: &Log) -> anyhow::Result<()> {
        // One that is told that it leads, and does not know so, stops. So that epoch is ended.
        let latest = |it: Election| it.leader_epoch + i32::from(it.leader_id == self.me as i32);
        let elections = self.all.iter().filter_map(|(_, disk)| disk.election);
        let epoch = elections.map(latest).fold(log.progress().0, Ord::max);
        let vote = json!({
            "data_version": 1,
            "leaderEpoch": epoch,
            "leaderId": -1,
            "votedId": self.all.len(),
            "votedDirectoryId": NOBODY,
        });
        // Kafka reads one line.
        fs::write(folder.join(VOTE), vote.to_string())?;
        Ok(File::open(folder.join(VOTE))?.sync_all()?)
    }
}

fn undecided(log: &str) -> String {
    format!(
        "cannot choose among the replicas of {log}; empty the folder that was rolled back, if any, \
         and create the file `vouched` in each other that waits"
    )
}
