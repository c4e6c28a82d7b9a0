//! Whether some workers have the memory for the cluster's state.
//!
//! An evicted worker drops its partitions. If the others cannot load them, nothing commits until it is
//! back and has loaded them again, which is worse than most faults.

use super::heartbeats::ClusterHealth;
use crate::Member;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Room {
    /// The state exceeds all their memory together.
    None,
    /// They may manage, but perhaps only by refusing calls.
    Tight,
    /// An equal share takes at most half of each one's memory, which is the part meant for state.
    Enough,
}

impl Room {
    pub(super) fn of(workers: &[Member], health: &ClusterHealth<'_>) -> Self {
        let state = health.held_bytes();
        let memory = workers.iter().map(|worker| {
            health
                .last_heartbeat(worker)
                .map_or(f64::INFINITY, |it| it.condition.memory_bytes as f64)
        });
        if state > memory.clone().sum() {
            Self::None
        } else if state / workers.len() as f64 > memory.fold(f64::INFINITY, f64::min) / 2.0 {
            Self::Tight
        } else {
            Self::Enough
        }
    }
}
