//! Finds the members that a checkpoint waits for.
//!
//! An upload shows no progress. So a worker whose large writes hang looks like one that has the
//! largest part of a checkpoint while the store is slow for all, and both pass their small
//! [`StoreTest`]s. To tell them apart, members that have saved their parts are asked to write an object
//! of the same size. Until one of them has done so in time, the late worker stays.
//!
//! Each new view begins its own checkpoint. A late member that passes no test keeps the time that it has used, or
//! frequent views would keep it for ever.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Case;
use super::symptom::{Evidence, Fault, Finding};
use super::testers::{Testers, with_large_test};
use crate::coordinator::heartbeats::ClusterHealth;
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
    /// For how long each member has held up the checkpoints of earlier views, since the last that was announced.
    held_up_for: BTreeMap<u64, Duration>,
}

impl Saves {
    pub(super) fn view_changed(&mut self, now: Duration, since: &BTreeMap<Case, Duration>) {
        for ((worker, symptom), since) in
            since.iter().filter(|it| it.0.1.evidence == Evidence::Save)
        {
            let most = *symptom.timeouts().start() - TUNING.detection.overdue;
            self.held_up_for.insert(*worker, now.saturating_sub(*since).min(most));
        }
    }

    pub(super) fn checkpoint_announced(&mut self) {
        self.held_up_for.clear();
    }

    pub(super) fn examine<'a>(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'a>,
        before: &BTreeMap<Case, Duration>,
        testers: &Testers,
    ) -> Vec<Finding<'a>> {
        let heard = health.members.iter().filter_map(|it| health.lately(it));
        // A checkpoint outlasts handovers, which members learn of one by one.
        let in_view = heard.filter(|it| it.heartbeat.condition.view >= health.home_number);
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
                let condition = it.heartbeat.condition;
                condition
                    .checkpoint
                    .filter(|_| it.is_responsive_in(condition.view.max(health.home_number)))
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
                let mut save = finding(Evidence::Save);
                if matches!(test, Some(StoreTest::Open | StoreTest::Failed))
                    && !before.contains_key(&(worker, save.symptom))
                {
                    save.began = self.held_up_for.get(&worker).map(|it| now.saturating_sub(*it));
                }
                found.push(save);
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
        let tests = |bytes| testers.choose(&saved).into_iter().map(move |it| (it, bytes));
        self.large_tests = in_doubt.into_iter().flat_map(tests).collect();
        found
    }
}
