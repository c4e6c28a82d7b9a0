//! Finds the members that a checkpoint waits for.
//!
//! An upload shows no progress. So a worker whose large writes hang looks like one that has the
//! largest part of a checkpoint while the store is slow for all, and both pass their small
//! [`StoreTest`]s. To tell them apart, members that have saved their parts are asked to write an object
//! of the same size. Until one of them has done so in time, the late worker stays.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Case;
use super::symptom::{Evidence, Fault, Finding};
use crate::coordinator::heartbeats::{ClusterHealth, Entry};
use crate::tuning::TUNING;
use crate::{CheckpointPart, StoreTest};

#[derive(Debug, Default)]
pub(super) struct Saves {
    /// By incarnation, the members that are asked for a large test of the store, and its size.
    pub(super) large_tests: BTreeMap<u64, u64>,
    /// Since when the checkpoint has waited for each member.
    late_since: BTreeMap<u64, Duration>,
    /// When each member was last seen to have failed a large test that most testers passed.
    outdone: BTreeMap<u64, Duration>,
}

impl Saves {
    pub(super) fn examine<'a>(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'a>,
        before: &BTreeMap<Case, Duration>,
    ) -> Vec<Finding<'a>> {
        let heard = health.members.iter().filter_map(|it| health.lately(it));
        let in_view = heard.filter(|it| it.heartbeat.condition.view == health.number);
        let parts =
            Vec::from_iter(in_view.filter_map(|it| Some((it.heartbeat.condition.checkpoint?, it))));
        let saved = Vec::from_iter(parts.iter().filter(|it| it.0.is_saved).map(|it| it.1));
        let passed = with_large_test(&saved, StoreTest::Passed).count();
        let failed = || with_large_test(&saved, StoreTest::Failed);
        self.outdone.retain(|_, at| now - *at < TUNING.detection.calm);
        if failed().count() <= passed {
            self.outdone.extend(failed().map(|it| (it.heartbeat.member.incarnation, now)));
        }

        let (mut found, mut in_doubt) = (Vec::new(), None);
        let late_before = std::mem::take(&mut self.late_since);
        let writers = parts.iter().filter(|(_, it)| it.has_passed_store_test());
        let best =
            writers.map(|(part, _)| *part).max_by_key(|it| (it.epoch, it.is_saved, it.bytes));
        for (member, best) in health.members.iter().filter_map(|it| Some((it, best?))) {
            let (worker, entry) = (member.incarnation, health.lately(member));
            // An engine in a long step has not heard that its part was saved.
            let part = entry.map_or(Some(CheckpointPart { is_saved: false, ..best }), |it| {
                it.heartbeat.condition.checkpoint.filter(|_| it.is_responsive_in(health.number))
            });
            let Some(part) = part.filter(|it| !it.is_saved && it.epoch == best.epoch) else {
                continue;
            };
            let late_since = *late_before.get(&worker).unwrap_or(&now);
            self.late_since.insert(worker, late_since);
            let test = entry.map(|it| it.heartbeat.self_check.store_test);
            if test != Some(StoreTest::Failed)
                && now < late_since + TUNING.detection.save_allowance(part.bytes)
            {
                continue;
            }
            let finding = |evidence| Finding::new(member, Fault::STORE_WRITES, evidence);
            if test != Some(StoreTest::Passed) {
                found.push(finding(Evidence::Save));
            }
            if !best.is_saved || entry.is_none() {
                continue;
            }
            // So workers that inherit the only large part in turn do not each take the whole timeout.
            if self.outdone.contains_key(&worker) {
                found.push(finding(Evidence::Probe));
            }
            // The time stops at half of the timeout for as long as a slow store may explain it.
            let mut upload = finding(Evidence::Upload);
            let halfway = now.saturating_sub(*upload.symptom.timeouts().end() / 2);
            if passed == 0 && before.get(&(worker, upload.symptom)).is_some_and(|it| *it <= halfway)
            {
                (upload.progressed, in_doubt) = (halfway, in_doubt.max(Some(part.bytes)));
            }
            found.push(upload);
        }
        self.large_tests =
            testers(&saved).into_iter().filter_map(|it| Some((it, in_doubt?))).collect();
        found
    }
}

fn with_large_test<'a>(
    members: &'a [&'a Entry],
    result: StoreTest,
) -> impl Iterator<Item = &'a Entry> {
    members.iter().copied().filter(move |it| it.large_test() == result)
}

/// The incarnations of those of `members` to ask for a large test. One tries first, since tests make a slow
/// store slower. If it fails, it may have the same fault, and so may any other. So they all try at once.
pub(super) fn testers(members: &[&Entry]) -> Vec<u64> {
    let ready = with_large_test(members, StoreTest::NotNeeded)
        .filter(|it| it.has_passed_store_test())
        .map(|it| (it.part_bytes(), it.heartbeat.member.incarnation));
    if with_large_test(members, StoreTest::Failed).next().is_some() {
        return ready.map(|(_, tester)| tester).collect();
    }
    let first = ready.max().filter(|_| with_large_test(members, StoreTest::Open).next().is_none());
    Vec::from_iter(first.map(|(_, tester)| tester))
}
