//! Cold reply lookups: requests whose ID may be an old one, which only the store can tell.
//!
//! Such a request is dropped from its epoch, and waits here while the store is searched. If there
//! is a reply, the request gets it. If not, the ID is *cleared* and the gateway is told to send the
//! call again, which then runs. So a stalled store delays only these requests, and they cost
//! nothing while they wait.
//!
//! None of this is part of the state, and a new home view forgets it. It outlasts handovers, which may come more often
//! than the store answers. Invariants:
//!
//! - No call is admitted while its ID is being looked up, so the store's answer cannot go stale.
//! - If a call may have used the ID all the same, the search is *overtaken*. It then clears nothing. A reply that it
//!   finds still counts, since an ID never has another.
//! - An ID stops being cleared when a call uses it.
//! - Answers leave with an epoch's replies, so an evicted worker's "not found" reaches nobody.

use std::collections::{BTreeMap, BTreeSet};

use crate::model::expiry;
use crate::model::waiter::{Answers, Waiter, is_reply};
use crate::tuning::TUNING;
use crate::{Answer, Client, PartitionId, Reservation, Retention};

/// A worker queues as many searches as have ended in this many microseconds of the cluster's time, or the number below.
/// Others would outlast their clients' patience, and their gateways would keep sending them again meanwhile.
const PERIOD: u64 = 1_000_000;
const MIN_SEARCHES: usize = 4096;

/// A lookup in the store, which fills in `reply` if it finds one.
#[derive(Clone, Debug, Default)]
pub struct ReplyLookup {
    pub partition: PartitionId,
    pub id: Vec<u8>,
    pub reply: Option<Vec<u8>>,
    /// There was no memory for the lookup, so a missing reply means nothing.
    pub is_deferred: bool,
    /// The search met a damaged or missing object, so a missing reply means nothing either.
    pub is_damaged: bool,
    pub room: Reservation,
}

impl ReplyLookup {
    /// Reserves memory for the search or its result, or else defers the lookup.
    pub fn reserve(&mut self, bytes: usize) -> bool {
        self.is_deferred |= !self.room.resize(bytes);
        !self.is_deferred
    }
}

struct Search {
    partition: PartitionId,
    waiters: BTreeSet<Waiter>,
    is_overtaken: bool,
}

#[derive(Default)]
pub(crate) struct ReplyLookups {
    waiting: BTreeMap<Vec<u8>, Search>,
    pub(crate) waiters: usize,
    waiters_by_client: BTreeMap<Client, usize>,
    pub(crate) unasked: Vec<ReplyLookup>,
    pub(crate) answered: Vec<ReplyLookup>,
    cleared: BTreeMap<Vec<u8>, PartitionId>,
    room: Reservation,
    /// The number of this period, and the searches that have ended in it and in the last.
    period: u64,
    ended: [usize; 2],
}

impl ReplyLookups {
    pub(crate) fn new(retention: &Retention) -> Self {
        Self { room: Reservation::with_limit(retention.repeat_bytes), ..Self::default() }
    }

    pub(crate) fn is_running(&self, id: &[u8]) -> bool {
        self.waiting.contains_key(id)
    }

    pub(crate) fn is_cleared(&self, id: &[u8]) -> bool {
        self.cleared.contains_key(id)
    }

    pub(crate) fn end_clearance(&mut self, id: &[u8]) {
        self.cleared.remove(id);
    }

    /// Other workers may now admit calls to the partitions that do not stay.
    pub(crate) fn hand_over(&mut self, stays: impl Fn(PartitionId) -> bool) {
        self.waiting.values_mut().for_each(|it| it.is_overtaken |= !stays(it.partition));
        self.cleared.retain(|_, partition| stays(*partition));
        self.answered.extend(self.unasked.extract_if(.., |it| !stays(it.partition)));
    }

    /// A deferred call has this ID. An epoch that was taken back may have shed it, and so have let a search begin.
    pub(crate) fn overtake(&mut self, id: &[u8]) {
        self.waiting.get_mut(id).into_iter().for_each(|it| it.is_overtaken = true);
        self.end_clearance(id);
    }

    pub(crate) fn ask(
        &mut self,
        partition: PartitionId,
        id: &[u8],
        waiter: Waiter,
        answers: &mut Answers,
    ) {
        // One client alone may reach a limit, which leaves a quarter as much to the others.
        let own = self.waiters_by_client.entry(Client::of_ticket(waiter.ticket)).or_default();
        let lately = self.ended[0].max(self.ended[1]).max(MIN_SEARCHES);
        let searches = self.waiting.len();
        let is_in_time =
            (*own).min(searches) + 4 * searches < 5 * lately || self.waiting.contains_key(id);
        if is_in_time && *own + 4 * self.waiters < 5 * TUNING.replies.max_lookups {
            let search = self.waiting.entry(id.to_vec()).or_insert_with_key(|id| {
                let (id, room) = (id.clone(), self.room.clone());
                self.unasked.push(ReplyLookup { partition, id, room, ..ReplyLookup::default() });
                Search { partition, waiters: BTreeSet::new(), is_overtaken: false }
            });
            let new = usize::from(search.waiters.insert(waiter));
            (self.waiters, *own) = (self.waiters + new, *own + new);
        } else if waiter.fingerprint.is_some() {
            answers.send(waiter, &Answer::Shed);
        } else {
            answers.send(waiter, &Answer::Unfinished);
        }
    }

    /// Sends the results of the lookups that finished since the last epoch. `time` is this epoch's.
    pub(crate) fn settle(&mut self, time: u64, answers: &mut Answers) {
        if std::mem::replace(&mut self.period, time / PERIOD) != time / PERIOD {
            self.ended = [0, self.ended[0]];
        }
        self.ended[0] += self.answered.len();
        for ReplyLookup { id, mut reply, is_deferred, is_damaged, .. } in self.answered.drain(..) {
            let is_damaged = reply.take_if(|it| !is_reply(it)).is_some() || is_damaged;
            let search = self.waiting.remove(&id).expect("each lookup is answered once");
            let is_deferred = is_deferred || search.is_overtaken;
            for waiter in search.waiters {
                self.waiters -= 1;
                *self.waiters_by_client.entry(Client::of_ticket(waiter.ticket)).or_default() -= 1;
                match (&reply, waiter.fingerprint) {
                    // The store may have dropped the reply while it was being asked.
                    _ if expiry::has_expired(&id, time) => answers.send(waiter, &Answer::IdExpired),
                    (Some(reply), _) => answers.repeat(waiter, &id, reply),
                    (None, _) if is_damaged => answers.send(waiter, &Answer::Unfinished),
                    (None, None) if !is_deferred => answers.send(waiter, &Answer::NotFound),
                    (None, Some(_)) if !is_deferred => answers.send(waiter, &Answer::Ready),
                    (None, _) => answers.send(waiter, &Answer::SendAgain),
                }
            }
            if reply.is_none() && !is_deferred && !is_damaged {
                // Only client lookups, and calls that were never sent again, leave cleared IDs
                // behind.
                if self.cleared.len() >= TUNING.replies.max_lookups {
                    self.cleared.clear();
                }
                self.cleared.insert(id, search.partition);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::GatewayId;

    #[test]
    fn a_search_clears_its_id_only_if_no_call_can_have_used_that() {
        let (mut lookups, mut answers) =
            (ReplyLookups::default(), Answers::new(Reservation::default()));
        let waiter = Waiter { gateway: GatewayId(1), ticket: 0, fingerprint: None };
        let all = [(0, "stays"), (0, "deferred"), (1, "leaves"), (1, "unasked")];
        let mut running = Vec::new();
        for (partition, id) in all {
            running.append(&mut lookups.unasked);
            lookups.ask(partition, id.as_bytes(), waiter, &mut answers);
        }
        lookups.hand_over(|partition| partition == 0);
        lookups.overtake(b"deferred");
        lookups.hand_over(|_| true);
        assert!(lookups.unasked.is_empty());
        lookups.answered.append(&mut running);
        lookups.settle(0, &mut answers);
        assert_eq!(all.map(|it| lookups.is_cleared(it.1.as_bytes())), [true, false, false, false]);
        assert_eq!(lookups.waiters, 0);

        lookups.hand_over(|_| false);
        assert!(!lookups.is_cleared(b"stays"));
    }

    #[test]
    fn it_queues_no_more_searches_than_the_store_has_lately_answered() {
        let (mut lookups, mut answers) =
            (ReplyLookups::default(), Answers::new(Reservation::default()));
        let waiter = Waiter { gateway: GatewayId(1), ticket: 0, fingerprint: None };
        let queued = [0, 0, 0, 1, 2].map(|period| {
            lookups.answered = std::mem::take(&mut lookups.unasked);
            lookups.settle(period * PERIOD, &mut answers);
            (0..5 * MIN_SEARCHES)
                .for_each(|n| lookups.ask(0, &n.to_le_bytes(), waiter, &mut answers));
            lookups.unasked.len() / MIN_SEARCHES
        });
        assert_eq!(queued, [1, 1, 2, 2, 2]);
    }

    #[test]
    fn one_clients_lookups_leave_room_for_anothers() {
        let (mut lookups, mut answers) =
            (ReplyLookups::default(), Answers::new(Reservation::default()));
        let most = TUNING.replies.max_lookups;
        for (client, count, waiters) in [(Client(1), 2 * most, most), (Client(2), 9, most + 9)] {
            for ticket in (0..count as u64).map(|number| client.ticket(number)) {
                let waiter = Waiter { gateway: GatewayId(1), ticket, fingerprint: None };
                lookups.ask(0, b"id", waiter, &mut answers);
            }
            assert_eq!(lookups.waiters, waiters);
        }
    }
}
