//! One run of a whole transaction.

use super::decoded::Decoded;
use super::entity::WorkingCopy;
use super::footprint::{Footprint, Print};
use super::trace::Event;
use super::{Outcome, Rations, Runner, limits, too_large};
use crate::key::{EntityKey, KeyMap};
use crate::post::append;
use crate::row::Row;
use crate::transaction::Transaction;
use crate::{Application, FieldId, FunctionId, Invocation, Json, RequestHash, Scope, Stop, Stored};

/// A scout may guess this many answers for each call that it really made.
const GUESSES_PER_CALL: u32 = 7;

/// Where a run finds its entities.
type Source<'a> = dyn FnMut(&EntityKey, &mut Rations) -> Option<Row> + 'a;

/// What a run does about an entity that its source lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Manner {
    /// Assumes that a call whose result is not used returns without calling anything, and leaves a
    /// trace for the entity's owner to check. Stops at any other.
    Optimistic,
    /// Goes past a call whose result is not used, only to learn what else the run will need.
    Scouting,
    /// Also goes past the others, guessing that a function returns what it last returned. A loop
    /// over many entities then needs a logarithmic number of runs.
    Guessing,
    /// Stops, so that no code ever sees a state that a serial run would not show it.
    Careful,
}

/// What a run lacked of an entity.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub(crate) enum Need {
    Row,
    LargeFields,
}

/// What a run did to one entity.
#[derive(Debug, PartialEq)]
pub(crate) struct Touch {
    /// As the run left it, or `None` if the source lacked it.
    pub(crate) copy: Option<WorkingCopy>,
    need: Option<Need>,
    read_large: bool,
    /// Kept by an optimistic run, except for its root, which is cheaper to check by running again.
    pub(crate) trace: Vec<u8>,
}

#[derive(Debug, Default, PartialEq)]
pub(crate) struct Run {
    /// `None` if it needs something that its source lacks.
    pub(crate) outcome: Option<Outcome>,
    /// The root comes first.
    pub(crate) touches: KeyMap<Touch>,
}

impl Run {
    pub(crate) fn aborted(&self) -> bool {
        matches!(self.outcome, Some(Err(_)))
    }

    pub(crate) fn needs(&self) -> impl Iterator<Item = (&EntityKey, Need)> {
        self.touches.iter().filter_map(|(key, touch)| Some((key, touch.need?)))
    }

    /// The rows that it changed, as far as it got. None if it aborted.
    pub(crate) fn writes(&self) -> impl Iterator<Item = (&EntityKey, &Row)> {
        let copies =
            self.touches.iter().filter_map(|(key, touch)| Some((key, touch.copy.as_ref()?)));
        copies
            .filter(|(_, copy)| copy.revision > 0 && !self.aborted())
            .map(|(key, copy)| (key, &copy.row))
    }
}

/// The memory of runs that are over, which is still in the processor's cache for the next.
#[derive(Default)]
pub(super) struct Buffers {
    touches: KeyMap<Touch>,
    traces: Vec<Vec<u8>>,
    prints: Vec<u8>,
}

impl Buffers {
    pub(super) fn take_back(&mut self, Run { outcome, mut touches }: Run) -> Option<Outcome> {
        for touch in touches.values_mut() {
            touch.trace.clear();
            self.traces.push(std::mem::take(&mut touch.trace));
        }
        touches.clear();
        self.touches = touches;
        outcome
    }

    pub(super) fn footprint(&mut self, run: &Run) -> Footprint {
        self.prints.clear();
        for (key, Touch { copy, need, read_large, trace }) in run.touches.iter() {
            let (key, held) = (key.as_ref(), copy.is_some());
            append(
                &mut self.prints,
                &Print { key, held, need: *need, read_large: *read_large, trace },
            );
        }
        Footprint(self.prints[..].into())
    }
}

pub(super) fn run(
    runner: &mut Runner,
    transaction: &Transaction,
    invocation: Invocation,
    manner: Manner,
    source: &mut Source,
) -> Run {
    let application = runner.application.clone();
    let touches = std::mem::take(&mut runner.buffers.touches);
    let mut execution = Execution {
        application: &*application,
        runner,
        source,
        manner,
        request: transaction.identity.request,
        touches,
        current: 0,
        depth: 0,
        calls: 0,
        guesses: 0,
        last_results: Vec::new(),
        stop: None,
    };
    let returned = execution.enter(&transaction.root, invocation);
    let outcome = match execution.stop.map_or(returned, Err) {
        Ok(result) => Some(Ok(result)),
        Err(Stop::Abort(abort)) => Some(Err(abort)),
        Err(Stop::Pending) => None,
    };
    Run { outcome, touches: execution.touches }
}

struct Execution<'a, 'b> {
    application: &'a dyn Application,
    runner: &'a mut Runner,
    source: &'a mut Source<'b>,
    manner: Manner,
    request: RequestHash,
    touches: KeyMap<Touch>,
    /// The entity whose function is running.
    current: usize,
    depth: u32,
    calls: u32,
    guesses: u32,
    last_results: Vec<(FunctionId, Json)>,
    /// The first in program order, which is the one that counts.
    stop: Option<Stop>,
}

impl Execution<'_, '_> {
    fn record(&mut self, entity: usize, event: &Event) {
        if self.manner == Manner::Optimistic && entity > 0 && self.stop.is_none() {
            event.record(&mut self.touches[entity].trace);
        }
    }

    /// Ends the running function. An abort that it swallowed comes back out here.
    fn exit(&mut self, returned: Result<Json, Stop>) -> Result<Json, Stop> {
        match (Event::exit(&returned), &self.stop) {
            (_, Some(abort @ Stop::Abort(_))) => return Err(abort.clone()),
            (Some(event), _) => self.record(self.current, &event),
            (None, Some(Stop::Pending)) => {}
            (None, None) => return self.exit(Err(super::stray_pending())),
        }
        returned
    }

    /// Keeps a stop that is about to be given to a function, which might swallow it.
    fn keep(&mut self, stop: Stop) -> Stop {
        self.stop.get_or_insert(stop).clone()
    }

    fn check(&self, invocation: &Invocation) -> Result<(), Stop> {
        if invocation.key.is_empty() || invocation.key.len() > limits::KEY_BYTES {
            Err(Stop::abort("bad_key", format!("a key must be 1 to {} bytes", limits::KEY_BYTES)))
        } else if invocation.arguments.len() > limits::VALUE_BYTES {
            Err(too_large("arguments", invocation.arguments.len()))
        } else if self.depth >= limits::DEPTH {
            Err(Stop::abort("too_deep", format!("calls may nest {} deep", limits::DEPTH)))
        } else if self.calls >= limits::CALLS {
            Err(Stop::abort("too_many_calls", format!("the limit is {}", limits::CALLS)))
        } else {
            Ok(())
        }
    }

    fn enter(&mut self, key: &EntityKey, invocation: Invocation) -> Result<Json, Stop> {
        self.calls += 1;
        let callee = self.touches.find_or_push(key, || Touch {
            copy: (self.source)(key, &mut self.runner.rations).map(WorkingCopy::of),
            need: None,
            read_large: false,
            trace: self.runner.buffers.traces.pop().unwrap_or_default(),
        });
        let Invocation { function, arguments, result_used, .. } = invocation;
        let entry = Event::Enter { function, arguments, result_used };
        if self.touches[callee].copy.is_none() {
            return self.go_without(callee, invocation, &entry);
        }
        self.record(callee, &entry);
        let caller = if self.depth == 0 { callee } else { self.switch_to(callee) };
        self.depth += 1;
        let returned = super::invoke(self.application, invocation, self);
        let returned = self.exit(returned);
        self.depth -= 1;
        self.switch_to(caller);
        if let (Manner::Guessing, Ok(result), true) = (self.manner, &returned, result_used) {
            self.last_results.retain(|(other, _)| *other != function);
            self.last_results.push((function, result.clone()));
        }
        returned
    }

    fn go_without(
        &mut self,
        callee: usize,
        invocation: Invocation,
        entry: &Event,
    ) -> Result<Json, Stop> {
        if self.manner == Manner::Optimistic && !invocation.result_used {
            self.record(callee, entry);
            self.record(callee, &Event::Return(&[]));
            return Ok(Json::new());
        }
        self.touches[callee].need = Some(Need::Row);
        self.stop = Some(Stop::Pending);
        if self.manner != Manner::Careful && !invocation.result_used {
            return Ok(Json::new());
        }
        self.guesses += 1;
        let may_guess = self.guesses <= (self.calls - self.guesses) * GUESSES_PER_CALL;
        let last = self.last_results.iter().find(|(function, _)| *function == invocation.function);
        last.filter(|_| may_guess).map(|(_, result)| result.clone()).ok_or(Stop::Pending)
    }

    /// Charges the time so far to the running entity, and returns that entity.
    fn switch_to(&mut self, entity: usize) -> usize {
        self.runner.end_turn(self.touches.key(self.current));
        std::mem::replace(&mut self.current, entity)
    }

    fn copy(&mut self) -> &mut WorkingCopy {
        self.touches[self.current].copy.as_mut().expect("a running entity")
    }
}

impl Scope for Execution<'_, '_> {
    fn read(&mut self, field: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        let Touch { copy, need, read_large, .. } = &mut self.touches[self.current];
        let read = copy.as_ref().expect("a running entity").read(field, &mut self.runner.decoded);
        *read_large |= matches!(read, Ok(Some(Stored::Large { .. })) | Err(_));
        read.map_err(|stop| {
            *need = Some(Need::LargeFields);
            self.stop.get_or_insert(stop).clone()
        })
    }

    fn remember(&mut self, field: FieldId, decoded: Decoded) {
        if let Some(copy) = &self.touches[self.current].copy {
            copy.remember(field, decoded, &mut self.runner.decoded);
        }
    }

    fn write(&mut self, field: FieldId, value: &[u8]) {
        if let Err(stop) = self.copy().write(field, value) {
            self.exit(Err(stop)).map_err(|stop| self.keep(stop)).ok();
        }
    }

    fn call(&mut self, invocation: Invocation<'_>) -> Result<Json, Stop> {
        match &self.stop {
            Some(Stop::Pending) if self.manner != Manner::Careful => {}
            Some(stop) => return Err(stop.clone()),
            None => self.record(self.current, &Event::Call(invocation)),
        }
        self.check(&invocation).map_err(|stop| self.keep(stop))?;
        let key = self.runner.catalog.entity(invocation.function, invocation.key.as_bytes());
        let result = self.enter(&key, invocation).map_err(|stop| self.keep(stop))?;
        self.record(self.current, &Event::Answer(&result));
        Ok(result)
    }

    fn revision(&self) -> u32 {
        self.touches[self.current].copy.as_ref().map_or(0, |copy| copy.revision)
    }

    fn now(&self) -> u64 {
        self.runner.stamp.time
    }

    fn random(&mut self) -> u64 {
        let (entity, draw) = (self.touches.key(self.current).hash(), self.copy().draw());
        super::random(self.runner.stamp, self.request, entity, draw)
    }
}
