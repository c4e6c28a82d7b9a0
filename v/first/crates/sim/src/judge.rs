//! The contract's promises, held against every reply that leaves a worker.
//!
//! A reply counts as received the moment that it leaves, which is stricter than any client could
//! be. The judge knows only what was sent and answered, and each epoch's time and seed.

use std::collections::BTreeMap;

use epochwright_engine::testing::{Oracle, OwnedCall};
use epochwright_engine::{Answer, Epoch, Position, Reply, Stamp};

/// An ID with its call, or without one for a lookup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Question {
    pub(crate) id: String,
    pub(crate) call: Option<OwnedCall>,
}

#[derive(Default)]
pub(crate) struct Judge {
    /// By ticket.
    attempts: Vec<Attempt>,
    ids: BTreeMap<String, History>,
    highest: Option<Position>,
}

struct Attempt {
    question: Question,
    /// The ID already had its final reply when this was sent.
    is_late: bool,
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
}

impl Judge {
    /// Returns the attempt's ticket.
    pub(crate) fn sent(&mut self, question: &Question) -> u64 {
        let history = self.ids.entry(question.id.clone()).or_default();
        if let Some(call) = &question.call
            && history.calls.iter().all(|(earlier, _)| earlier != call)
        {
            history.calls.push((call.clone(), self.highest));
        }
        let is_late = history.reply.is_some();
        self.attempts.push(Attempt { question: question.clone(), is_late, is_answered: false });
        self.attempts.len() as u64 - 1
    }

    pub(crate) fn replied(&mut self, reply: &Reply<'_>) -> Result<(), String> {
        let attempt = self.attempts.get(reply.ticket as usize).ok_or("a reply to nothing")?;
        let Question { id, call } = &attempt.question;
        let history = self.ids.get_mut(id).expect("it was sent");
        match (reply.answer, call) {
            (Answer::Committed { position, .. } | Answer::Aborted { position, .. }, _) => {
                self.highest = self.highest.max(Some(position));
                let mut encoded = Vec::new();
                Reply { ticket: 0, ..*reply }.write(&mut encoded);
                let first = history.reply.get_or_insert_with(|| encoded.clone());
                if *first != encoded {
                    let (first, then) = (decode(first), reply.answer);
                    return Err(format!("{id} got two final replies: {first:?}, then {then:?}"));
                }
                if let Some(call) = call
                    && history.winner.get_or_insert_with(|| call.clone()) != call
                {
                    return Err(format!("two different calls got the reply of {id}"));
                }
            }
            (Answer::IdReused, Some(call)) => history.refused.push(call.clone()),
            (Answer::NotFound, None) if attempt.is_late => {
                return Err(format!("{id} was not found after its final reply"));
            }
            (Answer::NotFound | Answer::Unfinished, None) | (Answer::Shed, Some(_)) => {}
            (answer, _) => {
                return Err(format!("{answer:?} is no answer to {:?}", attempt.question));
            }
        }
        Ok(())
    }

    /// The reply has got back to its client.
    pub(crate) fn heard(&mut self, ticket: u64) {
        self.attempts[ticket as usize].is_answered = true;
    }

    pub(crate) fn is_answered(&self, ticket: u64) -> bool {
        self.attempts[ticket as usize].is_answered
    }

    /// One of the questions that have been sent, if there are any.
    pub(crate) fn earlier(&self, choose: impl FnOnce(usize) -> usize) -> Option<&Question> {
        let count = Some(self.attempts.len()).filter(|count| *count > 0)?;
        Some(&self.attempts[choose(count)].question)
    }

    /// Every call that got a final reply.
    pub(crate) fn winners(&self) -> impl Iterator<Item = Question> {
        let finished = self.ids.iter().filter(|(_, history)| history.winner.is_some());
        finished.map(|(id, history)| Question { id: id.clone(), call: history.winner.clone() })
    }

    /// Once every call has been answered: checks the order of positions, and runs them in it.
    pub(crate) fn sum_up(
        &self,
        mut oracle: Oracle,
        stamps: &BTreeMap<Epoch, Stamp>,
    ) -> Result<(), String> {
        let mut serial = BTreeMap::new();
        for (id, history) in &self.ids {
            if history.calls.is_empty() && history.reply.is_none() {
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
            if let Some((other, ..)) = serial.insert(position, (id, call, answer)) {
                return Err(format!("{id} and {other} are both at {position:?}"));
            }
        }
        serial.into_iter().try_for_each(|(position, (id, call, answer))| {
            let stamp = stamps.get(&position.epoch);
            let stamp = stamp.ok_or_else(|| format!("{id} ran in an epoch that has no cut"))?;
            oracle.check(id, call.borrow(), *stamp, &answer)
        })
    }
}

fn decode(reply: &[u8]) -> Answer<'_> {
    Reply::read_all(reply).flatten().next().expect("it was encoded here").answer
}
