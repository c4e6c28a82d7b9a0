//! The checker: does a history keep the promises of the public API?
//!
//! Positions name the serial order, so there is nothing to search for. One pass in position order
//! replays each request through a model of Larkspur and compares the reply. The same pass checks
//! that positions are unique and agree with real time, and that all uses of one ID agree.
//! Set-up and closing reads are requests like any other.
//!
//! Memory grows with the entities in the model, and by one bit for each request.
//!
//! It cannot see a wrong state that nobody reads, and it trusts no replay in which a call was left
//! unanswered.

mod ledger;
mod model;
mod real_time;
mod table;
mod verdict;

use std::collections::BTreeMap;
use std::mem;

use fixedbitset::FixedBitSet;
use ledger::Ledger;
use model::Model;
use real_time::RealTime;
pub use verdict::{Verdict, Violation};

use crate::call::{Answer, Call};
use crate::history::{Ask, Micros, Record, Reply};

pub(crate) struct Checker {
    model: Model,
    ledger: Ledger,
    real_time: RealTime,
    verdict: Verdict,
    /// The records at the newest position, each with the part of the run that made it.
    tied: Vec<(usize, Record)>,
    replayed: FixedBitSet,
    /// `id_reused` and "not found", by ID. They have no position, so they come first, and wait
    /// here for the final reply that decides whether they were right.
    denials: BTreeMap<u64, Vec<Record>>,
}

impl Checker {
    pub(crate) fn new(parts: usize, clock_skew: Micros) -> Self {
        Self {
            model: Model::default(),
            ledger: Ledger::default(),
            real_time: RealTime::new(parts, clock_skew),
            verdict: Verdict::new(),
            tied: Vec::new(),
            replayed: FixedBitSet::new(),
            denials: BTreeMap::new(),
        }
    }

    /// Takes the next record in position order.
    pub(crate) fn push(&mut self, part: usize, record: Record) {
        let Record { id, ask, .. } = record;
        match &record.reply {
            Reply::Final { position, .. } => {
                if self.tied.last().is_some_and(|(_, last)| last.position() != &position[..]) {
                    self.close_position();
                }
                self.tied.push((part, record));
            }
            Reply::IdReused | Reply::NotFound => self.denials.entry(id).or_default().push(record),
            Reply::Improper(text) => {
                let details = format_args!("request {id}, {ask:?}, got {text}");
                self.verdict.flag(Violation::ImproperReply, details);
            }
            Reply::Stray(line) => {
                self.verdict.flag(Violation::ImproperReply, format_args!("a batch got {line}"));
            }
            Reply::Missing => {
                self.verdict.flag(Violation::Unanswered, format_args!("request {id}, {ask:?}"));
            }
        }
    }

    pub(crate) fn finish(mut self) -> Verdict {
        self.close_position();
        for Record { id, reply, .. } in self.denials.values().flatten() {
            if *reply == Reply::IdReused {
                let details = format_args!("request {id} got id_reused, but nothing used its ID");
                self.verdict.flag(Violation::IdReuse, details);
            }
        }
        self.ledger.balance(&self.model, &mut self.verdict);
        self.verdict
    }

    fn close_position(&mut self) {
        let mut tied = mem::take(&mut self.tied);
        tied.sort_unstable_by_key(|(_, record)| (record.id, record.ask == Ask::Lookup));
        for (nth, uses) in tied.chunk_by(|(_, a), (_, b)| a.id == b.id).enumerate() {
            if nth > 0 {
                let (a, b) = (&tied[0].1, &uses[0].1);
                let details = format_args!("requests {} and {} at {:?}", a.id, b.id, a.position());
                self.verdict.flag(Violation::SharedPosition, details);
            }
            self.check_request(uses);
        }
        tied.clear();
        self.tied = tied;
    }

    /// Checks all the replies that one ID got at one position. Lookups come last.
    fn check_request(&mut self, uses: &[(usize, Record)]) {
        let (part, first @ Record { id, reply, .. }) = &uses[0];
        let (id, position) = (*id, first.position());
        let (Ask::Call(call), Reply::Final { answer, .. }) = (first.ask, reply) else {
            let details = format_args!("only a lookup saw request {id} at {position:?}");
            return self.verdict.flag(Violation::DuplicateDiffers, details);
        };

        self.replayed.grow(id as usize + 1);
        if self.replayed.put(id as usize) {
            let details = format_args!("request {id} has a second position, {position:?}");
            self.verdict.flag(Violation::DuplicateDiffers, details);
        }
        let (mut sent, mut received) = (first.sent, first.received());
        for (_, other) in &uses[1..] {
            self.compare_duplicate(first, other);
            received = received.min(other.received());
            if other.ask != Ask::Lookup {
                sent = sent.min(other.sent);
            }
        }
        if let Some(other) = self.real_time.next(id, *part, sent, received) {
            let details = format_args!(
                "request {id} at {position:?} was answered before {other} was sent, but follows it"
            );
            self.verdict.flag(Violation::RealTimeOrder, details);
        }
        self.check_denials(first, received);
        self.replay(first, call, answer);
    }

    fn compare_duplicate(&mut self, first: &Record, other: &Record) {
        self.verdict.duplicates += 1;
        let id = first.id;
        if other.ask != first.ask && other.ask != Ask::Lookup {
            let details = format_args!("request {id} was both {:?} and {:?}", first.ask, other.ask);
            self.verdict.flag(Violation::IdReuse, details);
        } else if other.reply != first.reply {
            let details = format_args!("request {id} got {:?} and {:?}", first.reply, other.reply);
            self.verdict.flag(Violation::DuplicateDiffers, details);
        }
    }

    fn check_denials(&mut self, accepted: &Record, first_received: Micros) {
        let id = accepted.id;
        for denial in self.denials.remove(&id).into_iter().flatten() {
            if denial.ask == accepted.ask {
                let details = format_args!("request {id} got id_reused for the very same call");
                self.verdict.flag(Violation::IdReuse, details);
            } else if denial.reply == Reply::NotFound && first_received < denial.sent {
                let details = format_args!("request {id} was answered, and later not found");
                self.verdict.flag(Violation::ForgottenRequest, details);
            }
        }
    }

    fn replay(&mut self, record: &Record, call: Call, answer: &Answer) {
        self.verdict.replayed += 1;
        let expected = self.model.apply(call);
        if *answer != expected {
            // A read that disagrees shows which part of the state has gone wrong.
            let violation = match call {
                Call::GetWallet { .. } | Call::GetPromoter { .. } | Call::Report { .. } => {
                    Violation::MoneyNotConserved
                }
                Call::GetTicket { .. } => Violation::TicketMismatch,
                _ => Violation::WrongReply,
            };
            let (id, position) = (record.id, record.position());
            let details = format_args!(
                "request {id} at {position:?}, {call:?}, got {answer:?} instead of {expected:?}"
            );
            self.verdict.flag(violation, details);
        }
        self.ledger.enter(record.id, call, answer, &mut self.verdict);
    }
}
