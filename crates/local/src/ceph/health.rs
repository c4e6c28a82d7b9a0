//! Asking the OSDs what they hold. There is no manager to sum it up.

use serde_json::Value;

use super::REPLICAS;
use super::toolbox::Toolbox;

const LEADS: &str = "Started/Primary/Active/Clean";
const FOLLOWS: &str = "Started/ReplicaActive/RepNotRecovering";

/// Whether all the replicas are up, each has every object, and one can be spared.
pub(crate) fn all_caught_up(toolbox: &Toolbox) -> bool {
    all_complete(toolbox) && toolbox.has_all_replicas()
}

pub(super) fn all_complete(toolbox: &Toolbox) -> bool {
    complete(toolbox).is_some_and(|replicas| replicas.len() >= REPLICAS)
}

/// The OSDs that are up, if each of them has every object.
///
/// Ceph knows who may have taken the last write of each placement group, and calls none clean
/// without having heard from one of them.
pub(super) fn complete(toolbox: &Toolbox) -> Option<Vec<u32>> {
    let map = toolbox.osd_map()?;
    let mut clean = 0;
    for id in map.up() {
        let report = tell(toolbox, id, "dump_pgstate_history")?;
        let groups = report["pgs"].as_array()?;
        let count = |state| groups.iter().filter(|group| group["currently"] == state).count();
        if count(LEADS) + count(FOLLOWS) != map.placement_groups() {
            return None;
        }
        clean += count(LEADS);
    }
    (clean == map.placement_groups()).then(|| map.up())
}

/// How many replicas have started, and are not frozen.
pub(super) fn answering(toolbox: &Toolbox) -> usize {
    let is_active =
        |id: &u32| tell(toolbox, *id, "status").is_some_and(|it| it["state"] == "active");
    toolbox.osd_map().map_or(0, |map| map.up().into_iter().filter(is_active).count())
}

fn tell(toolbox: &Toolbox, id: u32, question: &str) -> Option<Value> {
    serde_json::from_str(&toolbox.try_ask(&["tell", &format!("osd.{id}"), question]).ok()?).ok()
}
