//! The last word from each worker.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Activity, Heartbeat, Member, View, ViewNumber};

/// An older heartbeat is no evidence of anything.
const FRESH: Duration = Duration::from_millis(400);
const FORGOTTEN: Duration = Duration::from_secs(60);

#[derive(Debug)]
struct Entry {
    heartbeat: Heartbeat,
    heard: Duration,
    hung_up: bool,
}

#[derive(Debug, Default)]
pub(super) struct Roll {
    now: Duration,
    /// By incarnation.
    entries: BTreeMap<u64, Entry>,
}

impl Roll {
    pub(super) fn hear(&mut self, now: Duration, heartbeat: Heartbeat) {
        self.now = now;
        let incarnation = heartbeat.member.incarnation;
        if self.entries.get(&incarnation).is_none_or(|old| old.heartbeat.beat < heartbeat.beat) {
            self.entries.insert(incarnation, Entry { heartbeat, heard: now, hung_up: false });
        }
    }

    pub(super) fn hang_up(&mut self, incarnation: u64, beat: u64) {
        if let Some(entry) = self.entries.get_mut(&incarnation) {
            entry.hung_up |= entry.heartbeat.beat == beat;
        }
    }

    pub(super) fn advance(&mut self, now: Duration) {
        self.now = now;
        self.entries.retain(|_, entry| now - entry.heard < FORGOTTEN);
    }

    /// The workers that can be heard now.
    pub(super) fn present(&self) -> impl Iterator<Item = &Heartbeat> {
        let is_present = |entry: &&Entry| !entry.hung_up && self.now - entry.heard <= FRESH;
        self.entries.values().filter(is_present).map(|entry| &entry.heartbeat)
    }

    pub(super) fn standing<'a>(&'a self, view: Option<&'a View>) -> Standing<'a> {
        let number = view.map_or(0, |view| view.number);
        let members = view.map_or(&[][..], |view| &view.members);
        let (heard, mut spares): (Vec<_>, Vec<_>) =
            self.present().partition(|worker| members.contains(&worker.member));
        spares.retain(|spare| {
            spare.condition.view == number && spare.vitals.reaches_log && spare.vitals.reaches_store
        });
        // Of two processes with one name, the younger is the one that the operator meant.
        spares.sort_by_key(|spare| (&spare.member.name, spare.beat));
        spares.dedup_by_key(|spare| &spare.member.name);
        let hung_up = members.iter().filter(|member| {
            self.entries.get(&member.incarnation).is_some_and(|entry| entry.hung_up)
        });
        Standing { number, members, heard, hung_up: hung_up.collect(), spares }
    }
}

/// The roll, held against the present view.
pub(super) struct Standing<'a> {
    pub(super) number: ViewNumber,
    pub(super) members: &'a [Member],
    /// From the members that can be heard. Only these are witnesses.
    pub(super) heard: Vec<&'a Heartbeat>,
    /// The members whose connections have closed.
    pub(super) hung_up: Vec<&'a Member>,
    /// From the other workers that have read this view, and reach the log and the store.
    pub(super) spares: Vec<&'a Heartbeat>,
}

impl Standing<'_> {
    pub(super) fn heard_from(&self, member: &Member) -> Option<&Heartbeat> {
        self.heard.iter().copied().find(|heard| heard.member.incarnation == member.incarnation)
    }

    pub(super) fn is_heard(&self, member: &Member) -> bool {
        self.heard_from(member).is_some()
    }

    /// Among the members and the spares.
    pub(super) fn any_worker(&self, test: impl Fn(&Heartbeat) -> bool) -> bool {
        self.heard.iter().chain(&self.spares).any(|worker| test(worker))
    }

    pub(super) fn any_is(&self, activity: Activity) -> bool {
        let mut conditions = self.heard.iter().map(|member| member.condition);
        conditions.any(|condition| condition.view == self.number && condition.activity == activity)
    }
}
