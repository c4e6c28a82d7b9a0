//! The life of an action in its queue: claims, reports, and what an operator may do to it.

use std::time::Duration;

use super::continuation::{self, ENTITY_DELETED, Runs};
use super::layer::{Builtin, Layer};
use super::store::{self, RUNNING, WAITING};
use super::{
    Attempt, Claim, Counts, Ending, Failure, Given, LEASE_MARGIN, Lease, Policy, Problem, Report,
    Reported, queue_key, queues_in_use,
};
use crate::model::action::{Outcome, Record, STUCK, State, continuation_arguments};
use crate::{Scope, Stop};

/// One claim handles at most this many actions of each kind, and stops after this many bytes of records.
const CLAIM_ACTIONS: u32 = 500;
const CLAIM_BYTES: usize = 1 << 20;
/// Doubling stops here, unless the first backoff is longer.
const LONGEST_BACKOFF: Duration = Duration::from_secs(600);
/// A continuation that was refused is tried again after a quarter of its action's age, within these bounds.
const CONTINUATION_PAUSES: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(15)];

/// The running entity, as one of an action's queues.
pub(super) struct Queue<'a> {
    pub(super) layer: &'a Layer,
    pub(super) scope: &'a mut dyn Scope,
    pub(super) action: usize,
    pub(super) name: &'a str,
    pub(super) number: u32,
    pub(super) policy: Policy,
}

impl Queue<'_> {
    pub(super) fn is_ready(&mut self) -> Result<bool, Stop> {
        Ok(!store::due(self.scope, RUNNING, 1)?.is_empty()
            || !store::due(self.scope, WAITING, 1)?.is_empty() && self.free_slots()? > 0)
    }

    pub(super) fn counts(&mut self) -> Result<Counts, Stop> {
        let [waiting, lapsed] = [WAITING, RUNNING].map(|index| store::due(self.scope, index, 1));
        let (first, lapsed, now) = (waiting?.pop(), lapsed?.pop(), self.scope.now());
        Ok(Counts {
            lapsed_millis: lapsed.map_or(0, |(until, _)| now.saturating_sub(until) / 1000),
            waiting: self.scope.count_entries(WAITING)?,
            running: self.scope.count_entries(RUNNING)?,
            stuck: self.scope.count_entries(STUCK)?,
            overdue_millis: first.map_or(0, |(due, _)| now.saturating_sub(due) / 1000),
        })
    }

    /// The queues in use divide the concurrency exactly.
    fn free_slots(&mut self) -> Result<u32, Stop> {
        let (queues, concurrency) = (queues_in_use(&self.policy), self.policy.concurrency);
        if self.number >= queues {
            return Ok(CLAIM_ACTIONS);
        }
        let slots = concurrency / queues + u32::from(self.number < concurrency % queues);
        Ok(slots.saturating_sub(self.scope.count_entries(RUNNING)? as u32))
    }

    pub(super) fn claim(&mut self, Claim { version, limit }: Claim) -> Result<Vec<Lease>, Stop> {
        if version != self.layer.inner.version() {
            return Err(Stop::abort("other_version", "the workers run another version"));
        }
        let (mut leases, mut bytes) = (Vec::new(), 0);
        for (_, id) in store::due(self.scope, RUNNING, CLAIM_ACTIONS)? {
            let Some(mut record) = self.take(&id)? else { continue };
            let lost = Problem::new("lost", "its runner stopped answering during the attempt");
            self.end_attempt(&mut record, Ending::Unknown(lost));
            store::insert(self.scope, &record)?;
            bytes += record.encode().len();
            if bytes > CLAIM_BYTES {
                break;
            }
        }
        let (now, queues) = (self.scope.now(), queues_in_use(&self.policy));
        let limit = limit.min(CLAIM_ACTIONS).min(self.free_slots()?);
        for (_, id) in store::due(self.scope, WAITING, limit)? {
            if bytes > CLAIM_BYTES {
                break;
            }
            let Some(mut record) = self.take(&id)? else { continue };
            bytes += record.encode().len();
            if self.number >= queues {
                let key = queue_key(self.name, self.number % queues);
                self.layer.tell(self.scope, Builtin::Adopt, &key, &record)?;
                continue;
            }
            let attempt = record.outcome.is_none().then(|| {
                record.attempts += 1;
                let (id, arguments) = (id.clone(), record.arguments.clone());
                Attempt { id, number: record.attempts, arguments }
            });
            // It is exact as a JSON number in any language.
            let lease = self.scope.random() >> 11;
            let until = now + micros(self.policy.timeout + LEASE_MARGIN);
            record.state = State::Running { lease, until };
            store::insert(self.scope, &record)?;
            leases.push(Lease { id, lease, attempt });
        }
        Ok(leases)
    }

    fn take(&mut self, id: &str) -> Result<Option<Record>, Stop> {
        let record = store::get(self.scope, id)?;
        record.iter().try_for_each(|record| store::remove(self.scope, record))?;
        Ok(record)
    }

    pub(super) fn report(&mut self, report: Report) -> Result<Reported, Stop> {
        let Report { id, lease, ending, aborted, restored, continues_later } = report;
        let Some(mut record) = self.take(&id)? else { return Ok(Reported::Gone) };
        if !matches!(record.state, State::Running { lease: held, .. } if held == lease) {
            // A result is true however late it comes. Any other ending has been taken for unknown.
            // But if nothing is in doubt, the lease is from before a restore, and no upgrade has allowed for it.
            if matches!(ending, Ending::Done(_)) && record.is_in_doubt && !has_result(&record) {
                self.end_attempt(&mut record, ending);
            }
            return store::insert(self.scope, &record).map(|()| Reported::Late);
        }
        // Without an attempt here, doubt would only let in a result of the lost cluster.
        record.is_in_doubt |= record.allow_for_restore(restored) && ending != Ending::Skipped;
        self.end_attempt(&mut record, ending);
        let reported = match (&record.outcome, aborted) {
            (None, _) => Reported::Waiting,
            (Some(_), None) if continues_later => {
                let now = self.scope.now();
                let [least, most] = CONTINUATION_PAUSES.map(micros);
                let pause = (now.saturating_sub(record.started) / 4).clamp(least, most);
                record.state = State::Waiting { due: now + pause };
                Reported::Waiting
            }
            (Some(_), None) => self.resume(&record)?,
            (Some(outcome), Some(abort)) => {
                let is_first = record.aborted.is_none();
                let reported = match outcome {
                    Outcome::Result(_) if is_first && record.undo.is_some() => Reported::Waiting,
                    // Nothing has happened, and nobody is left to tell.
                    Outcome::Failure(it) if it.refused && abort.code == ENTITY_DELETED => {
                        Reported::Finished
                    }
                    _ => Reported::Stuck,
                };
                record.aborted = Some(abort);
                reported
            }
        };
        if reported == Reported::Stuck {
            record.state = State::Stuck;
        }
        if reported != Reported::Finished {
            store::insert(self.scope, &record)?;
        }
        Ok(reported)
    }

    /// Leaves the record waiting, for another attempt or for its continuation.
    fn end_attempt(&mut self, record: &mut Record, ending: Ending) {
        record.state = State::Waiting { due: self.due_first(record) };
        record.is_in_doubt |= matches!(ending, Ending::Unknown(_));
        let is_last =
            matches!(ending, Ending::Refused(_)) || record.attempts >= self.policy.attempts;
        match ending {
            Ending::Done(result) if !has_result(record) => {
                (record.outcome, record.aborted) = (Some(Outcome::Result(result)), None);
            }
            Ending::Skipped if record.outcome.is_none() => {
                record.attempts = record.attempts.saturating_sub(1);
            }
            Ending::Refused(problem) | Ending::TryLater(problem) | Ending::Unknown(problem)
                if record.outcome.is_none() =>
            {
                match is_last {
                    true => fail(record, problem.clone()),
                    false => record.state = State::Waiting { due: self.backoff(record.attempts) },
                }
                record.error = Some(problem);
            }
            _ => {}
        }
    }

    /// A time that has come, and that puts it before all that was started later.
    fn due_first(&mut self, record: &Record) -> u64 {
        record.started.min(self.scope.now())
    }

    /// Between half and all of a wait that doubles, so that those which failed together return apart.
    fn backoff(&mut self, attempts: u32) -> u64 {
        let first = self.policy.backoff;
        let doubled = first.saturating_mul(1 << attempts.saturating_sub(1).min(31));
        let wait = micros(doubled.min(LONGEST_BACKOFF.max(first)));
        self.scope.now() + wait - self.scope.random() % (wait / 2 + 1)
    }

    /// Calls the continuation that the outcome is for, unless it is stuck for lack of one.
    fn resume(&mut self, record: &Record) -> Result<Reported, Stop> {
        let (result, failure) = (Given::Result(self.action), Given::Failure);
        let (function, given, json, runs) = match record.outcome.as_ref().expect("an outcome") {
            Outcome::Result(json) if record.aborted.is_some() => {
                (&record.undo, result, json.clone(), Runs::Always)
            }
            Outcome::Result(_) if record.then.is_none() => {
                return self.forget(record).map(|()| Reported::Finished);
            }
            Outcome::Result(json) => (&record.then, result, json.clone(), Runs::UnlessDeleted),
            Outcome::Failure(it) => {
                let json = serde_json::to_string(it).expect("a string takes any write");
                (&record.failed, failure, json, Runs::UnlessDeleted)
            }
        };
        let Some(function) = function else { return Ok(Reported::Stuck) };
        let function = self.layer.function(&record.entity, function)?;
        let parameter = self.layer.inner.continuation_parameter(function, given);
        let parameter = parameter.map_err(|problem| Stop::abort("bad_continuation", problem))?;
        let arguments = continuation_arguments(parameter, &json);
        continuation::call(self.scope, (function, &record.key), (&record.id, runs), &arguments)?;
        Ok(Reported::Finished)
    }

    /// Tells the entity that no continuation will come, if it awaits one.
    fn forget(&mut self, record: &Record) -> Result<(), Stop> {
        let Some(any) = record.then.as_ref().or(record.failed.as_ref()) else { return Ok(()) };
        let function = self.layer.function(&record.entity, any)?;
        continuation::call(self.scope, (function, &record.key), (&record.id, Runs::Never), "")
    }

    /// A stuck action begins again with its continuation. If it lacks that one, it gets new attempts.
    pub(super) fn retry(&mut self, id: &str) -> Result<(), Stop> {
        let Some(mut record) = self.take(id)? else { return Ok(()) };
        if record.state == State::Stuck && record.aborted.take().is_none() {
            (record.outcome, record.attempts) = (None, 0);
        }
        if !matches!(record.state, State::Running { .. }) {
            record.state = State::Waiting { due: self.due_first(&record) };
        }
        store::insert(self.scope, &record)
    }

    /// A stuck action is removed. Any other gets no further attempt, and fails unless it has a result by then.
    pub(super) fn give_up(&mut self, id: &str) -> Result<(), Stop> {
        let Some(mut record) = self.take(id)? else { return Ok(()) };
        match record.state {
            State::Stuck => return self.forget(&record),
            State::Waiting { .. } => record.state = State::Waiting { due: self.due_first(&record) },
            State::Running { .. } => {}
        }
        if record.outcome.is_none() {
            // Even one that has had no attempt here may have had one before a restore.
            record.is_in_doubt = true;
            fail(&mut record, Problem::new("given_up", "an operator gave it up"));
        }
        store::insert(self.scope, &record)
    }
}

fn has_result(record: &Record) -> bool {
    matches!(record.outcome, Some(Outcome::Result(_)))
}

fn fail(record: &mut Record, Problem { code, message }: Problem) {
    let (id, refused) = (record.id.clone(), !record.is_in_doubt);
    record.outcome = Some(Outcome::Failure(Failure { id, refused, code, message }));
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}
