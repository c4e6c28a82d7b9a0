//! Checks the contract's promises against every reply that is released.
//!
//! A reply is treated as received as soon as [any gateway could release it](crate::gateways), which is
//! stricter than any client could be. The checker knows only what was sent and answered, and each epoch's time and seed. It
//! is [told the outcome](mod@crate::additions) only of calls whose IDs expire.

use std::collections::BTreeMap;

use epochwright_engine::testing::{Oracle, OwnedCall};
use epochwright_engine::{
    Answer, Epoch, Position, Reply, RequestHash, Secret, Stamp, TimerRun, expiry,
};

use crate::reads::Read;
use crate::timers::check_none_lost;
use crate::worker::BadCalls;

/// An ID with its call, or without one for a lookup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ClientRequest {
    pub(crate) id: String,
    pub(crate) call: Option<OwnedCall>,
}

#[derive(Default)]
pub(crate) struct Checker {
    /// By ticket.
    attempts: Vec<Attempt>,
    ids: BTreeMap<String, History>,
    /// Each ID, by every hash that it may turn out to have.
    by_hash: BTreeMap<RequestHash, String>,
    pub(crate) reads: Vec<Read>,
    pub(crate) highest: Option<Position>,
}

struct Attempt {
    request: ClientRequest,
    /// The ID already had its final reply when this was sent.
    is_late: bool,
    /// The ID had expired by then.
    has_expired: bool,
    /// Nothing more can be learnt by asking again.
    is_answered: bool,
}

#[derive(Default)]
struct History {
    /// Each call that was sent with this ID, and the highest position known when it first was.
    calls: Vec<(OwnedCall, Option<Position>)>,
    /// The one that got the final reply.
    winner: Option<OwnedCall>,
    refused: Vec<OwnedCall>,
    /// Encoded, with ticket 0.
    reply: Option<Vec<u8>>,
    was_told_expired: bool,
}

impl History {
    fn settle(&mut self, id: &str, call: Option<&OwnedCall>, answer: Answer) -> Result<(), String> {
        let mut encoded = Vec::new();
        Reply { ticket: 0, answer }.write(&mut encoded);
        let first = self.reply.get_or_insert_with(|| encoded.clone());
        if *first != encoded {
            return Err(format!(
                "{id} got two final replies: {:?}, then {answer:?}",
                decode(first)
            ));
        }
        if let Some(call) = call
            && self.winner.get_or_insert_with(|| call.clone()) != call
        {
            return Err(format!("two different calls got the reply of {id}"));
        }
        Ok(())
    }
}

impl Checker {
    /// Returns the attempt's ticket. `time` is the cluster's.
    pub(crate) fn sent(&mut self, request: &ClientRequest, time: u64) -> u64 {
        let history = self.ids.entry(request.id.clone()).or_default();
        if let Some(call) = &request.call
            && history.calls.iter().all(|(earlier, _)| earlier != call)
        {
            history.calls.push((call.clone(), self.highest));
        }
        let is_late = history.reply.is_some();
        let has_expired = expiry::has_expired(request.id.as_bytes(), time);
        let request = request.clone();
        self.attempts.push(Attempt { request, is_late, has_expired, is_answered: false });
        self.attempts.len() as u64 - 1
    }

    pub(crate) fn replied(&mut self, reply: &Reply<'_>, time: u64) -> Result<(), String> {
        let attempt = self.attempts.get(reply.ticket as usize).ok_or("a reply to nothing")?;
        let ClientRequest { id, call } = &attempt.request;
        let history = self.ids.get_mut(id).expect("it was sent");
        match (reply.answer, call) {
            (Answer::IdExpired, _) if expiry::has_expired(id.as_bytes(), time) => {
                history.was_told_expired = true;
            }
            (answer, _) if attempt.has_expired => {
                return Err(format!("{id} had expired, yet got {answer:?}"));
            }
            (Answer::Committed { position, .. } | Answer::Aborted { position, .. }, _) => {
                self.highest = self.highest.max(Some(position));
                history.settle(id, call.as_ref(), reply.answer)?;
            }
            (Answer::IdReused, Some(call)) => history.refused.push(call.clone()),
            (Answer::NotFound, None) if attempt.is_late => {
                return Err(format!("{id} was not found after its final reply"));
            }
            (Answer::NotFound | Answer::Unfinished, None)
            | (
                Answer::Shed
                | Answer::Overloaded(_)
                | Answer::ShortOfMemory
                | Answer::TopicBlocked
                | Answer::IndexBuilding
                | Answer::TimeStandsStill,
                Some(_),
            )
            | (Answer::Ready, Some(_))
            | (Answer::SendAgain | Answer::Quarantined, _) => {}
            (answer, _) => {
                return Err(format!("{answer:?} is no answer to {:?}", attempt.request));
            }
        }
        Ok(())
    }

    /// Takes a final answer that may never have left a worker.
    pub(crate) fn took_effect(
        &mut self,
        id: &str,
        call: Option<&OwnedCall>,
        answer: Answer,
    ) -> Result<(), String> {
        self.ids.get_mut(id).expect("it was sent").settle(id, call, answer)
    }

    pub(crate) fn note_hashes(&mut self, id: &str, secrets: &[Secret]) {
        self.by_hash.extend(secrets.iter().map(|secret| (RequestHash::of(secret, id), id.into())));
    }

    /// A member of the newest view has run a function for this request, in a new epoch.
    pub(crate) fn ran(&self, request: RequestHash) -> Result<(), String> {
        let Some(id) = self.by_hash.get(&request) else { return Ok(()) };
        let History { calls, reply, .. } = &self.ids[id];
        // A call that reuses an ID at another root is no repeat, and may run in vain.
        let has_one_root = calls
            .windows(2)
            .all(|it| (&it[0].0.entity, &it[0].0.key) == (&it[1].0.entity, &it[1].0.key));
        match reply {
            Some(_) if has_one_root => Err(format!("{id} ran again after its final reply")),
            _ => Ok(()),
        }
    }

    /// The reply has got back to its client.
    pub(crate) fn heard(&mut self, ticket: u64) {
        self.attempts[ticket as usize].is_answered = true;
    }

    pub(crate) fn is_answered(&self, ticket: u64) -> bool {
        self.attempts[ticket as usize].is_answered
    }

    /// The ID's final reply, if it was for this call.
    pub(crate) fn final_answer(&self, id: &str, call: &OwnedCall) -> Option<Answer<'_>> {
        let history = self.ids.get(id).filter(|it| it.winner.as_ref() == Some(call))?;
        history.reply.as_deref().map(decode)
    }

    /// One of the requests that have been sent, if there are any.
    pub(crate) fn earlier(&self, choose: impl FnOnce(usize) -> usize) -> Option<&ClientRequest> {
        let count = Some(self.attempts.len()).filter(|count| *count > 0)?;
        Some(&self.attempts[choose(count)].request)
    }

    /// The IDs of the calls that have no final reply.
    pub(crate) fn unanswered(&self) -> impl Iterator<Item = &str> {
        let open = self.ids.iter().filter(|(_, it)| !it.calls.is_empty() && it.reply.is_none());
        open.map(|(id, _)| id.as_str())
    }

    /// Every call that got a final reply.
    pub(crate) fn winners(&self) -> impl Iterator<Item = ClientRequest> {
        let finished = self.ids.iter().filter(|(_, history)| history.winner.is_some());
        finished.map(|(id, history)| ClientRequest { id: id.clone(), call: history.winner.clone() })
    }

    /// Forgets all that happened after `epoch`, except for the highest position. Returns the calls
    /// that had finished since.
    pub(crate) fn forget_after(&mut self, epoch: Epoch) -> Vec<ClientRequest> {
        self.reads.retain(|read| read.epochs().is_some_and(|epochs| *epochs.end() <= epoch));
        let is_kept = |history: &History| match history.reply.as_deref().map(decode) {
            Some(Answer::Committed { position, .. } | Answer::Aborted { position, .. }) => {
                position.epoch <= epoch
            }
            _ => false,
        };
        let lost = self.ids.iter_mut().filter(|(_, history)| !is_kept(history));
        let request = |(id, history): (&String, &mut History)| {
            Some(ClientRequest { id: id.clone(), call: Some(std::mem::take(history).winner?) })
        };
        lost.filter_map(request).collect()
    }

    /// Once every call has been answered: checks the order of positions, and runs them in it.
    pub(crate) fn check_history(
        &self,
        oracle: &mut Oracle,
        mut timers: BTreeMap<Position, TimerRun>,
        stamps: &BTreeMap<Epoch, Stamp>,
        bad_calls: &BadCalls,
        begin_epoch: impl Fn(Epoch),
    ) -> Result<(), String> {
        let mut serial = BTreeMap::new();
        for (id, history) in &self.ids {
            if (history.calls.is_empty() || history.was_told_expired) && history.reply.is_none() {
                continue;
            }
            let (Some(call), Some(reply)) = (&history.winner, &history.reply) else {
                return Err(format!("no call with the ID {id} got a final reply"));
            };
            if history.refused.contains(call) {
                return Err(format!("{id} was refused as a reuse of itself"));
            }
            let answer = decode(reply);
            let (Answer::Committed { position, .. } | Answer::Aborted { position, .. }) = answer
            else {
                unreachable!("only final replies are kept")
            };
            if history.calls.iter().any(|(sent, known)| sent == call && *known >= Some(position)) {
                return Err(format!("{id} is at {position:?}, before a call that had finished"));
            }
            // The epoch before could already have let `id_expired` out.
            let before = stamps.get(&(position.epoch - 1));
            if before.is_some_and(|stamp| expiry::has_expired(id.as_bytes(), stamp.time)) {
                return Err(format!("{id} took effect at {position:?}, after it had expired"));
            }
            if let Some((other, ..)) = serial.insert(position, (id, call, answer)) {
                return Err(format!("{id} and {other} are both at {position:?}"));
            }
        }
        let mut reads = Vec::from_iter(self.reads.iter().filter_map(|it| Some((it.epochs()?, it))));
        reads.sort_by_key(|(epochs, _)| std::cmp::Reverse(*epochs.start()));
        let mut times = Vec::from_iter(stamps.values().map(|stamp| stamp.time));
        times.dedup_by_key(|time| *time / 1_000_000);
        let mut unexplained = Vec::new();
        for (&epoch, stamp) in stamps {
            begin_epoch(epoch);
            let mut run_timers_before = |end: Position, oracle: &mut Oracle| {
                while let Some(next) = timers.first_entry().filter(|it| *it.key() <= end) {
                    if *next.key() == end {
                        return Err(format!("a timer and a call are both at {end:?}"));
                    }
                    oracle.check_timer(&next.remove(), *stamp)?;
                }
                Ok(())
            };
            while let Some(next) = serial.first_entry().filter(|it| it.key().epoch == epoch) {
                run_timers_before(*next.key(), oracle)?;
                match next.remove() {
                    (id, _, Answer::Aborted { code: "set_aside", .. })
                        if bad_calls.is_fatal(id) => {}
                    (id, _, answer) if bad_calls.is_fatal(id) => {
                        return Err(format!("{id} cannot finish, yet got {answer:?}"));
                    }
                    (id, call, answer) => oracle.check(id, call.borrow(), *stamp, &answer)?,
                }
            }
            run_timers_before(Position::after(epoch), oracle)?;
            unexplained.extend(std::iter::from_fn(|| reads.pop_if(|it| *it.0.start() <= epoch)));
            for (epochs, read) in std::mem::take(&mut unexplained) {
                match read.check(oracle, &times, *stamp) {
                    Err(_) if epoch < *epochs.end() => unexplained.push((epochs, read)),
                    checked => checked?,
                }
            }
        }
        match serial.first_key_value() {
            Some((_, (id, ..))) => Err(format!("{id} ran in an epoch that has no cut")),
            None if !reads.is_empty() => Err("a read saw an epoch that has no cut".into()),
            None => check_none_lost(oracle, stamps.values().last().map_or(0, |it| it.time)),
        }
    }
}

pub(crate) fn decode(reply: &[u8]) -> Answer<'_> {
    Reply::read_all(reply).flatten().next().expect("it was encoded here").answer
}
