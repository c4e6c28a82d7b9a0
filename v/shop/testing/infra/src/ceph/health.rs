//! Asks the OSDs for the state of their placement groups. There is no Ceph manager to summarize it.
//!
//! Each group is queried on its own. `dump_pgstate_history` would list them all, but it reads their
//! states without a lock, and crashes the OSD if one of them changes meanwhile.

use serde::Deserialize;
use serde_json::Value;

use super::REPLICAS;
use super::cli::{CephCli, OsdMap};

/// What a placement group's primary OSD reports. It names OSDs by numbers, and their copies by strings.
#[derive(Deserialize)]
struct Group {
    /// Flags, joined by `+`.
    state: String,
    epoch: u64,
    /// The OSDs that serve the group.
    acting: Vec<u32>,
    /// Those, and the ones that are being filled.
    #[serde(default)]
    acting_recovery_backfill: Vec<String>,
    info: Info,
}

#[derive(Deserialize)]
struct Info {
    stats: Stats,
}

#[derive(Deserialize)]
struct Stats {
    /// The copies that lack no object. It is empty while the group is clean.
    avail_no_missing: Vec<String>,
}

impl Group {
    /// How many copies the group has, if its OSDs have agreed on its log and have nothing left to copy.
    fn complete_copies(&self) -> Option<usize> {
        let is = |flag| self.state.split('+').any(|it| it == flag);
        let is_copying = self.state.contains("recover") || self.state.contains("backfill");
        // Just after peering, the flags do not yet show that objects are missing.
        let lacks_nothing = self.acting_recovery_backfill.len() == self.acting.len()
            && self
                .acting
                .iter()
                .all(|id| self.info.stats.avail_no_missing.contains(&id.to_string()));
        ((is("active") || is("peered")) && !is_copying && (is("clean") || lacks_nothing))
            .then_some(self.acting.len())
    }
}

/// Whether every object has all its copies, so that one replica can be lost.
pub(crate) fn all_caught_up(cli: &CephCli) -> bool {
    all_complete(cli) && cli.has_all_replicas()
}

pub(super) fn all_complete(cli: &CephCli) -> bool {
    complete_copies(cli).is_some_and(|copies| copies >= REPLICAS)
}

/// The fewest copies that any placement group has on the OSDs that are up, if those all answer and
/// no group has anything left to copy.
///
/// Ceph knows which OSDs may have taken the last write of each placement group, and finishes peering
/// only after it has heard from one of them.
pub(super) fn complete_copies(cli: &CephCli) -> Option<usize> {
    let map = cli.osd_map()?;
    let mut fewest = map.up().len();
    for group in cli.query_groups::<Group>(&map).ok()? {
        // The primary may not have the newest map yet.
        group.acting.iter().all(|&id| map.is_up_since(id, group.epoch)).then_some(())?;
        fewest = fewest.min(group.complete_copies()?);
    }
    map.up().into_iter().all(|id| answers(cli, id)).then_some(fewest)
}

/// How many replicas have started, and are not frozen.
pub(super) fn answering(cli: &CephCli) -> usize {
    cli.osd_map().map_or(0, |map| map.up().into_iter().filter(|&id| answers(cli, id)).count())
}

fn answers(cli: &CephCli, id: u32) -> bool {
    tell(cli, id, "status").is_some_and(|it| it["state"] == "active")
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_group_counts_only_once_it_has_peered_and_lacks_nothing() {
        let copies = |state: &str, filled: &[&str], complete: &[&str]| {
            let report = json!({
                "state": state, "epoch": 1, "acting": [0, 1], "acting_recovery_backfill": filled,
                "info": {"stats": {"avail_no_missing": complete}},
            });
            serde_json::from_value::<Group>(report).unwrap().complete_copies()
        };
        let (two, three) = (&["0", "1"], &["0", "1", "2"]);
        assert_eq!(copies("active+clean+scrubbing", two, &[]), Some(2));
        assert_eq!(copies("active+undersized+degraded", two, two), Some(2));
        assert_eq!(copies("undersized+degraded+peered", two, two), Some(2));
        assert_eq!(copies("active+undersized+degraded", two, &["0"]), None);
        assert_eq!(copies("active+undersized+remapped", three, three), None);
        for state in ["peering", "down", "incomplete", "activating", "active+recovery_wait"] {
            assert_eq!(copies(state, two, two), None, "{state}");
        }
    }
}
