//! Running one function: in the step, or by following its dialogue and going on with it in a helper.

use std::time::Duration;

use bytes::Bytes;

use super::dialogue::{News, State};
use super::messages::{Performed, Reply, Start, Subject, perform};
use super::{Detour, Present, Record, SlowRuns};
use crate::tuning::TUNING;
use crate::{Application, FunctionId, Invocation, Json, NoHelper, Scope, Stop};

/// A scope of the engine's.
pub(in crate::run) trait Host: Scope + Sized {
    /// It only tries to spare an owner the run, which is not worth any wait.
    const IS_OPTIONAL: bool = false;

    fn slow_runs(&mut self) -> &mut SlowRuns;

    /// The hash of the running entity's key.
    fn entity(&self) -> u64;

    /// Whether another function of that entity is waiting for the running one.
    fn has_come_back(&self) -> bool;

    /// Whether what it tells a function from now on may be made up.
    fn is_guessing(&self) -> bool;

    /// Whether [`Scope::add`] declines only a sum that does not fit.
    fn takes_additions(&self) -> bool;

    /// Makes it pending, as if it lacked an entity.
    fn halt(&mut self);
}

/// Like [`run::invoke`](crate::run::invoke), except that it may halt the host instead.
#[inline(always)]
pub(in crate::run) fn invoke(
    application: &dyn Application,
    invocation: Invocation,
    host: &mut impl Host,
) -> Result<Json, Stop> {
    let SlowRuns { standings, is_calm, open, .. } = host.slow_runs();
    let standing = standings.get(usize::from(invocation.function.0));
    if *is_calm && open.is_none() && standing.is_none_or(|it| it.trips == 0) {
        return crate::run::invoke(application, invocation, host);
    }
    invoke_anywhere(application, invocation, host)
}

#[inline(never)]
fn invoke_anywhere<H: Host>(
    application: &dyn Application,
    invocation: Invocation,
    host: &mut H,
) -> Result<Json, Stop> {
    let (stack_factor, passes_only_json) = (host.stack_factor(), host.passes_only_json());
    let start = Start { invocation, stack_factor, passes_only_json };
    let (entity, is_guessing) = (host.entity(), host.is_guessing());
    let shares_memory = application.is_interpreted() && host.has_come_back();
    let kind = (is_guessing, H::IS_OPTIONAL);
    let returned = match host.slow_runs().place(start, entity, shares_memory, kind) {
        Place::Step => return crate::run::invoke(application, invocation, host),
        Place::Dialogue(at) => follow(at, host),
        Place::Nowhere => None,
    };
    returned.unwrap_or_else(|| {
        host.halt();
        Err(Stop::Pending)
    })
}

/// `None` if the function cannot end in this run.
fn follow<H: Host>(at: usize, host: &mut H) -> Option<Result<Json, Stop>> {
    // A guess was not what the function had been told. The rest still shows which entities it needs.
    let mut is_astray = false;
    for number in 0.. {
        let is_guessing = host.is_guessing();
        let slow = host.slow_runs();
        let message = slow.message(at, number, is_guessing, H::IS_OPTIONAL)?;
        let (present, record) = slow.open();
        let outer = present.callers;
        if let (State::Running(below), None) =
            (record.dialogues[at].state, record.dialogues[at].reply(number))
        {
            present.callers = below + 1;
        }
        let performed = perform(&message, host);
        let (entity, is_guessing) = (host.entity(), host.is_guessing());
        let slow = host.slow_runs();
        let (present, record) = slow.open();
        present.callers = outer;
        let (subject, reply) = match performed {
            Performed::Ended(returned) => return (!is_astray).then_some(returned),
            Performed::Asked(..) if present.is_halted => return None,
            Performed::Asked(subject, reply) => (subject, reply),
        };
        match record.dialogues[at].reply(number) {
            Some(earlier) if earlier == reply => {}
            Some(_) if is_guessing => is_astray = true,
            Some(_) => return slow.lose(at, subject, entity),
            None if is_astray => return slow.give_up_on_copies(),
            None => slow.answer(at, reply, is_guessing)?,
        }
    }
    unreachable!("a dialogue has fewer messages")
}

enum Place {
    Step,
    Dialogue(usize),
    Nowhere,
}

impl Present {
    /// Ends the run, with a detour or else as if it lacked an entity.
    fn halt<T>(&mut self, detour: Option<Detour>) -> Option<T> {
        (self.detour, self.is_halted) = (detour, true);
        None
    }

    fn repeat<T>(&mut self) -> Option<T> {
        self.must_repeat = true;
        self.halt(None)
    }
}

impl SlowRuns {
    fn parts(&mut self) -> &mut (Present, Record) {
        self.open.as_mut().expect("a function is in a helper")
    }

    /// Decides where a function runs, and starts it if that is in a helper.
    fn place(
        &mut self,
        start: Start,
        entity: u64,
        shares_memory: bool,
        (is_guessing, is_optional): (bool, bool),
    ) -> Place {
        let function = start.invocation.function;
        let standing = self.standings.get(usize::from(function.0)).filter(|_| !self.stays);
        let Some(&standing) = standing else { return Place::Step };
        let is_taken = !is_optional && self.name.1.is_none() && self.turns.contains_key(&entity);
        let trial = self.trials[usize::from(function.0)];
        let was_tried = trial.is_some_and(|(epoch, name)| epoch == self.epoch && name != self.name);
        let skips_trial = was_tried && !standing.is_suspect();
        if skips_trial {
            self.standings[usize::from(function.0)].spend(1);
        }
        let has_trips = standing.trips > 0 && !skips_trial;
        if !has_trips && self.open.is_none() && !is_taken {
            return Place::Step;
        }
        let (root, queue) = (self.standings[usize::from(self.root.0)], self.records.len());
        self.open();
        let (present, record) = &mut **self.open.as_mut().expect("it was just opened");
        // A request that has a turn waits for no other's, so none wait for each other.
        if is_taken && record.turn.is_none() && !present.is_halted {
            // But the one that has it may be waiting for this one's helper.
            if self.records.get(&self.turns[&entity]).is_some_and(|it| it.queued > 0) {
                record.dialogues.abandon();
            }
            present.halt::<()>(Some(Detour::Waits));
        }
        if present.is_halted {
            return Place::Nowhere;
        }
        let is_slow = standing.is_slow || record.finds_slow(function);
        if is_optional && is_slow {
            return Place::Nowhere;
        }
        let wants_helper = is_slow || has_trips || root.takes_callees;
        // It uses what its waiting caller has not written yet, which is in no other process and in no dialogue.
        if shares_memory && !record.stays && (wants_helper || record.has_work()) {
            record.stays = true;
            record.dialogues.abandon_from(0);
            present.repeat::<()>();
            return Place::Nowhere;
        }
        if record.stays || !wants_helper {
            return Place::Step;
        }
        let start = Reply::Start(start).encode();
        if let Some(at) = record.dialogues.find(&start) {
            return Place::Dialogue(at);
        }
        if record.dialogues.depth != present.callers {
            // The helper is in a function that this run has not come to yet, and perhaps never will.
            match (is_slow, is_guessing) {
                (false, _) => return Place::Step,
                (true, true) => present.halt::<()>(None),
                (true, false) => {
                    record.dialogues.abandon();
                    record.losses += 1;
                    let is_contended = record.losses > TUNING.slow.max_losses;
                    if is_contended {
                        present.halt(Some(Detour::Contended))
                    } else {
                        present.repeat()
                    }
                }
            };
            return Place::Nowhere;
        }
        if record.dialogues.depth == 0 {
            let helpers = self.helpers.as_mut().expect("only then do functions get trips");
            match helpers.take(function) {
                Ok(helper) => {
                    record.dialogues.lend(helper);
                    record.queued = 0;
                }
                Err(NoHelper::Busy) if is_slow => {
                    record.hold_on_to(function);
                    record.queued += 1;
                    let is_refused = record.queued > TUNING.max_store_waits
                        || record.queued == 1 && queue >= TUNING.slow.max_queued;
                    present.halt::<()>(Some(if is_refused {
                        Detour::Refused
                    } else {
                        Detour::Waits
                    }));
                    return Place::Nowhere;
                }
                Err(NoHelper::Broken) if is_slow => {
                    record.stays = true;
                    present.repeat::<()>();
                    self.spend(function, 0);
                    return Place::Nowhere;
                }
                Err(_) => {
                    self.spend(function, 0);
                    return Place::Step;
                }
            }
        }
        let bytes = start.len();
        let at = record.dialogues.start(function, start);
        self.trials[usize::from(function.0)] = Some((self.epoch, self.name));
        self.was_trial |= !is_slow && !standing.is_suspect() && !root.takes_callees;
        self.spend(function, bytes);
        Place::Dialogue(at)
    }

    /// Pays for one trip with so many bytes. Returns false if it is not worth that.
    fn spend(&mut self, function: FunctionId, bytes: usize) -> bool {
        let trips = 1 + (bytes / TUNING.slow.trip_bytes) as u32;
        let (_, record) = &mut **self.open.as_mut().expect("a function is in a helper");
        record.trips += trips;
        let own = usize::from(function.0);
        let payer = if self.standings[own].trips > 0 { own } else { record.root };
        let may_pay = payer == own || self.standings[payer].takes_callees;
        let is_paid = may_pay && self.standings[payer].spend(trips);
        // A short one may as well end where it began.
        let is_needed = record.finds_slow(function) || record.trips <= TUNING.slow.first_trips / 4;
        (is_paid || is_needed) && record.trips <= TUNING.slow.max_request_trips
    }

    /// One of a function's messages, for which the step waits a little if it is the next.
    fn message(
        &mut self,
        at: usize,
        number: usize,
        is_guessing: bool,
        is_optional: bool,
    ) -> Option<Bytes> {
        if let message @ Some(_) = self.parts().1.dialogues[at].message(number) {
            return message;
        }
        let mut open = self.open.take().expect("a function is in a helper");
        let message = self.listen(at, number, (is_guessing, is_optional), &mut open);
        self.open = Some(open);
        message
    }

    fn listen(
        &mut self,
        at: usize,
        number: usize,
        (is_guessing, is_optional): (bool, bool),
        (present, record): &mut (Present, Record),
    ) -> Option<Bytes> {
        let function = record.dialogues[at].function;
        let is_slow =
            self.standings[usize::from(function.0)].is_slow || record.finds_slow(function);
        let patience = if is_slow { TUNING.slow.patience } else { TUNING.slow.run };
        // A run that guesses goes on, since it would have to start from nothing again.
        let is_late = is_slow && present.waited > patience && !is_guessing;
        let was_computing = std::mem::take(&mut record.was_computing);
        if record.dialogues.is_on_top(at) {
            let patience = if is_late || was_computing { Duration::ZERO } else { patience };
            let news = record.dialogues.listen(patience).expect("it has had its reply");
            match news {
                News::Computing(_) if is_late => record.hold_on_to(function),
                _ => self.learn(&news, record),
            }
            match news {
                News::Spoke(_, took) => {
                    present.waited += took;
                    return record.dialogues[at].message(number);
                }
                News::Lost => return present.repeat(),
                News::Computing(_) | News::OverLimit(_) => {}
            }
        }
        let dialogue = &mut record.dialogues[at];
        dialogue.has_guess |= is_guessing && !dialogue.was_left;
        match dialogue.state {
            _ if is_optional => present.repeat(),
            _ if is_guessing => present.halt(None),
            State::Running(_) => {
                (dialogue.was_left, record.lacked) = (true, 0);
                present.halt(Some(Detour::Computing))
            }
            State::OverLimit => present.halt(Some(Detour::OverLimit)),
            State::Ended | State::Abandoned => unreachable!("such a function is not waited for"),
        }
    }

    /// Gives a function the reply to its last question.
    fn answer(&mut self, at: usize, reply: Vec<u8>, is_guessing: bool) -> Option<()> {
        let (present, record) = self.parts();
        let (is_on_top, dialogue) = (record.dialogues.is_on_top(at), &mut record.dialogues[at]);
        let function = dialogue.function;
        if is_guessing
            && (dialogue.was_left || !is_on_top)
            && record.lacked < TUNING.slow.max_lacked
        {
            return present.halt(None);
        }
        dialogue.has_guess |= is_guessing;
        if !is_on_top {
            // Its call has returned without the callee that is still above it.
            return self.lose(at, Subject::Callee, 0);
        }
        if self.spend(function, reply.len()) {
            self.parts().1.dialogues.answer(at, reply);
            return Some(());
        }
        let root = &mut self.standings[usize::from(self.root.0)];
        let (present, record) = &mut **self.open.as_mut().expect("a function is in a helper");
        if record.trips > TUNING.slow.max_request_trips {
            *root = super::Standing { unwatched: u8::MAX, ..Default::default() };
            record.stays = true;
        }
        record.dialogues.abandon();
        present.repeat()
    }

    /// The run has lacked what a function needs to go on. After a few such runs, the function starts again, on
    /// guesses that find more entities at once.
    fn give_up_on_copies<T>(&mut self) -> Option<T> {
        let (present, record) = self.parts();
        if record.lacked >= TUNING.slow.max_lacked {
            record.dialogues.abandon();
        }
        present.halt(None)
    }

    /// A function would now get another reply than it did.
    #[cold]
    fn lose<T>(&mut self, at: usize, subject: Subject, entity: u64) -> Option<T> {
        let (present, record) = &mut **self.open.as_mut().expect("a function is in a helper");
        let was_left = record.dialogues.iter().any(|it| it.was_left);
        record.dialogues.abandon_from(at);
        if self.name.1.is_some() || !was_left {
            return present.repeat();
        }
        record.losses += 1;
        let is_hopeless = subject == Subject::Stamp && record.dialogues[at].was_left;
        if record.losses + u8::from(is_hopeless) > TUNING.slow.max_losses {
            return present.halt(Some(Detour::Contended));
        }
        if subject == Subject::Entity && record.turn.is_none() && !self.turns.contains_key(&entity)
        {
            (record.turn, self.is_calm) = (Some(entity), false);
            self.turns.insert(entity, self.name);
        }
        present.repeat()
    }
}
