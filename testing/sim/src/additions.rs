//! The usual run, plus the contract's additions: [reads](crate::reads), IDs that expire, and clocks
//! that often jump.
//!
//! An ID lasts for up to four seconds, so it can expire at any point in its call's life: in the
//! log, deferred, waiting for the store, or after a lost reply. A client may never learn what such
//! a call did. So the checker is also told every outcome of an accepted epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::{Cut, ViewNumber};
use epochwright_engine::testing::OwnedCall;
use epochwright_engine::{Answer, Call, Epoch, Stamp};
use futures::future::join;

use crate::log::Log;
use crate::world::World;
use crate::{Run, scenario};

/// What a right clock says at the start of a run, in microseconds.
pub(crate) const TRUE_CLOCK: u64 = 1 << 50;

/// How much older than its calls an epoch's time may be, where all clocks are exact.
pub(crate) const MAX_AGE: Duration = Duration::from_secs(1);

/// An ID, with its encoded call and answer.
pub(crate) type Outcome = (String, Vec<u8>, Vec<u8>);

#[derive(Default)]
pub(crate) struct Clocks {
    /// The machines on which a clock has ever jumped.
    pub(crate) wrong: BTreeSet<String>,
    /// Those machines have made up half of a view, so the cluster's time may be behind.
    was_outnumbered: bool,
    /// They have made up half of the cluster, or of its first view, so its time may be anything.
    pub(crate) may_have_misled: bool,
    /// A coordinator's monotonic clock has jumped.
    pub(crate) has_jumped: bool,
    /// By incarnation, since when each worker has had a carried time.
    pub(crate) told: BTreeMap<u64, Duration>,
    /// Those of the accepted epochs whose time stood still.
    pub(crate) still_stamps: Vec<Stamp>,
    /// The machines of each view. Its workers go on until they have read the next one.
    pub(crate) hosts: BTreeMap<ViewNumber, BTreeSet<String>>,
    /// The most machines that a view of this log has had. No run is long enough to forget one.
    pub(crate) machines: usize,
    /// When the last worker began each epoch that has no cut yet. Without an opening, only those that give it input count.
    began: BTreeMap<(ViewNumber, Epoch), Duration>,
}

/// Runs one seed. `trace` prints what happens.
pub fn additions(seed: u64, trace: bool) -> Run {
    let play = async |world: Rc<World>| {
        join(scenario::play(Rc::clone(&world)), nudge_clocks(&world)).await;
    };
    crate::simulate(seed, trace, |world| world.config.has_additions = true, play)
}

/// Sets one machine's clocks a few seconds wrong now and then, either way, in one run of two.
pub(crate) async fn nudge_clocks(world: &World) {
    let is_steady = world.one_in(2);
    while world.is_fault_period() && !is_steady {
        world.sleep_random(0..2000).await;
        let host = world.below(world.size.get()) % world.config.hosts;
        let error = world.below(6_000_000) as i64 - 3_000_000;
        let workers = (0..world.size.get()).filter(|index| index % world.config.hosts == host);
        for worker in workers.filter_map(|index| world.live_worker(index)) {
            world.trace(format_args!("host {host}: its clock is set wrong, by {error} us"));
            worker.clock.set(TRUE_CLOCK.saturating_add_signed(error));
            world.clocks.borrow_mut().wrong.insert(worker.member.machine().into());
        }
    }
}

impl World {
    /// Makes most IDs expire, if this run has such IDs.
    pub(crate) fn give_lifetime(&self, id: String) -> String {
        if !self.config.has_additions || self.one_in(3) {
            return id;
        }
        format!("until:{}:{id}", self.cluster_time() / 1_000_000 + self.below(5) as u64)
    }

    /// The time of the last accepted cut.
    pub(crate) fn cluster_time(&self) -> u64 {
        self.log.borrow().control.last_cut().map_or(0, |cut| cut.stamp.time)
    }

    /// Workers learn the time from an epoch's clocks before it has a cut, and it may never get one.
    pub(crate) fn note_beginning(&self, view: ViewNumber, epoch: Epoch, at: Option<Duration>) {
        let (log, mut clocks) = (self.log.borrow(), self.clocks.borrow_mut());
        clocks.began.extend(at.map(|at| ((view, epoch), at)));
        let is_new = !log.cuts.contains_key(&epoch);
        if let Some(hosts) = clocks.hosts.get(&view).filter(|_| is_new) {
            let wrong = hosts.intersection(&clocks.wrong).count();
            clocks.may_have_misled |= 2 * wrong > clocks.machines;
        }
    }

    /// While most clocks are right, an epoch's time is one at which it may really have begun.
    pub(crate) fn check_time(&self, log: &Log, cut: &Cut) {
        let view = log.control.view().expect("a cut was accepted");
        let hosts = BTreeSet::from_iter(view.members.iter().map(|member| member.machine()));
        let mut clocks = self.clocks.borrow_mut();
        let began = clocks.began.remove(&(cut.view, cut.epoch)).unwrap_or_default();
        clocks.began.retain(|epoch, _| *epoch > (cut.view, cut.epoch));
        let wrong = hosts.iter().filter(|host| clocks.wrong.contains(**host)).count();
        let now = self.scheduler.now();
        let voters = clocks.machines;
        let may_believe_the_rest = log.cuts.len() == 1;
        clocks.was_outnumbered |= 2 * wrong >= hosts.len();
        clocks.may_have_misled |=
            2 * wrong >= if may_believe_the_rest { hosts.len() } else { voters };
        if cut.time.standstill.is_some() {
            clocks.still_stamps.push(cut.stamp);
            return self.check_standstill(&clocks, view, cut, began);
        }
        if clocks.may_have_misled {
            return;
        }
        if clocks.was_outnumbered {
            self.count("epochs after a minority of clocks was left alone");
            if cut.stamp.time > TRUE_CLOCK + (now + 2 * MAX_AGE).as_micros() as u64 {
                self.fail(format!("a minority of clocks moved the time of epoch {}", cut.epoch));
            }
            return;
        }
        if wrong > 0 {
            self.count("epochs with a wrong clock outvoted");
        }
        // No worker begins an epoch before it has read this earlier one's cut.
        let earlier = cut.epoch.saturating_sub(self.config.settings.unconfirmed_epochs as Epoch);
        let earliest =
            log.cuts.get(&earlier).map_or(Duration::ZERO, |(_, accepted_at)| *accepted_at);
        // Its last worker may have given it a call that had only just come.
        let earliest = earliest.max(began.saturating_sub(MAX_AGE));
        let [from, to] = [earliest, now].map(|at| TRUE_CLOCK + at.as_micros() as u64);
        if !(from..=to).contains(&cut.stamp.time) {
            self.fail(format!(
                "epoch {} has the time {}, not {from} to {to}",
                cut.epoch, cut.stamp.time
            ));
        }
    }

    /// Tells the checker the outcomes of the calls whose IDs expire.
    pub(crate) fn reveal_outcomes(&self) -> Result<(), String> {
        let outcomes: Vec<(ViewNumber, Outcome)> = self.outcomes.take();
        for (view, (id, call, answer)) in outcomes {
            let answer = postcard::from_bytes(&answer).expect("an engine encoded it");
            let (Answer::Committed { position, .. } | Answer::Aborted { position, .. }) = answer
            else {
                unreachable!("an outcome is final")
            };
            // In a later view than its cut's, it was a replay.
            if self.log.borrow().cuts.get(&position.epoch).is_some_and(|(of, _)| *of <= view) {
                let Call { entity, key, function, arguments } =
                    postcard::from_bytes(&call).expect("an engine encoded it");
                let arguments = String::from_utf8_lossy(arguments).into();
                let [entity, key, function] = [entity, key, function].map(String::from);
                let call = OwnedCall { entity, key, function, arguments };
                self.checker.borrow_mut().took_effect(&id, Some(&call), answer)?;
            }
        }
        Ok(())
    }
}
