//! Notices symptoms that go from worker to worker, as they do on machines that are all overloaded.
//!
//! A fault stays with its worker. So what shows overload is that several workers have failed their
//! probes and then passed them again, as members or, after an eviction, as spares.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Case, Evidence};
use crate::coordinator::heartbeats::ClusterHealth;
use crate::tuning::TUNING;

#[derive(Debug, Default)]
pub(super) struct Recoveries {
    /// The suspects that have not recovered yet, and since when they have failed.
    ailing: BTreeMap<Case, Duration>,
    /// Since the last calm period with cuts. Overlapping failures, as in a failover, are one episode.
    episodes: BTreeMap<Evidence, Episodes>,
}

#[derive(Debug, Default)]
struct Episodes {
    /// The workers in each of the last few, newest first.
    workers: Vec<BTreeSet<u64>>,
    last_ended: Duration,
    last_suspected: Duration,
}

impl Recoveries {
    pub(super) fn observe(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
        suspects: &BTreeMap<Case, Duration>,
        last_cut: Duration,
    ) {
        self.episodes.retain(|_, it| last_cut < it.last_suspected + TUNING.detection.calm);
        for (case @ (_, symptom), since) in suspects {
            if symptom.evidence == Evidence::Probe {
                self.ailing.insert(*case, *since);
                self.episodes.entry(symptom.evidence).or_default().last_suspected = now;
            }
        }
        self.ailing.retain(|case @ &(worker, symptom), since| {
            let Some(episodes) = self.episodes.get_mut(&symptom.evidence) else { return false };
            if suspects.contains_key(case)
                || !health.any_worker(|it| it.member.incarnation == worker)
            {
                return true;
            }
            if episodes.workers.is_empty() || *since >= episodes.last_ended {
                episodes.workers.truncate(7);
                episodes.workers.insert(0, BTreeSet::new());
                episodes.last_ended = now;
            }
            episodes.workers[0].insert(worker);
            false
        });
    }

    /// A worker's own episodes are ignored, or one with an intermittent fault would never go.
    pub(super) fn are_common(&self, (worker, symptom): Case) -> bool {
        let episodes = self.episodes.get(&symptom.evidence).into_iter().flat_map(|it| &it.workers);
        episodes.filter(|workers| !workers.contains(&worker)).count() >= 2
    }
}
