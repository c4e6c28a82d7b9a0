//! Asks the OSDs for the state of their placement groups. There is no Ceph manager to summarize it.

use std::collections::HashMap;

use serde_json::Value;

use super::REPLICAS;
use super::cli::{CephCli, OsdMap};

const LEADS: &str = "Started/Primary/Active/Clean";
const FOLLOWS: &str = "Started/ReplicaActive/RepNotRecovering";

/// Whether every object has all its copies, so that one replica can be lost.
pub(crate) fn all_caught_up(cli: &CephCli) -> bool {
    all_complete(cli) && cli.has_all_replicas()
}

pub(super) fn all_complete(cli: &CephCli) -> bool {
    complete_copies(cli).is_some_and(|copies| copies >= REPLICAS)
}

/// The fewest copies that any placement group has on the OSDs that are up, if every group is clean.
///
/// Ceph knows which OSDs may have taken the last write of each placement group, and reports a group
/// as clean only after it has heard from one of them.
pub(super) fn complete_copies(cli: &CephCli) -> Option<usize> {
    let map = cli.osd_map()?;
    let mut states = Vec::new();
    for id in map.up() {
        let report = tell(cli, id, "dump_pgstate_history")?;
        for group in report["pgs"].as_array()? {
            states.push((group["pg"].as_str()?.to_owned(), group["currently"].clone()));
        }
    }
    let mut copies = HashMap::new();
    for (group, _) in states.iter().filter(|(_, state)| state == LEADS) {
        // If a group has two leaders, one of them does not have the newest map yet.
        copies.insert(group, 1).is_none().then_some(())?;
    }
    for (group, _) in states.iter().filter(|(_, state)| state == FOLLOWS) {
        *copies.get_mut(group)? += 1;
    }
    let fewest = copies.values().copied().min().unwrap_or(map.up().len());
    (copies.len() == map.placement_groups()).then_some(fewest)
}

/// How many replicas have started, and are not frozen.
pub(super) fn answering(cli: &CephCli) -> usize {
    let is_active = |id: &u32| tell(cli, *id, "status").is_some_and(|it| it["state"] == "active");
    cli.osd_map().map_or(0, |map| map.up().into_iter().filter(is_active).count())
}

/// The share of its data file that the fullest OSD uses.
pub(super) fn fullest(cli: &CephCli, map: &OsdMap) -> Option<f64> {
    let share = |id| {
        let counters = &tell(cli, id, "perf dump")?["osd"];
        Some(counters["stat_bytes_used"].as_f64()? / counters["stat_bytes"].as_f64()?)
    };
    map.up().into_iter().try_fold(0.0, |most, id| Some(share(id)?.max(most)))
}

fn tell(cli: &CephCli, id: u32, question: &str) -> Option<Value> {
    let osd = format!("osd.{id}");
    let words = Vec::from_iter(["tell", &osd].into_iter().chain(question.split(' ')));
    serde_json::from_str(&cli.try_ask(&words).ok()?).ok()
}
