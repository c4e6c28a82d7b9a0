//! One run of a whole transaction.

use super::decoded::Decoded;
use super::{Outcome, Runner, limits, too_large};
use crate::key::{EntityKey, KeyMap};
use crate::row::{Row, Value};
use crate::transaction::Transaction;
use crate::{Application, FieldId, Invocation, Json, RequestHash, Scope, Stop, Stored};

/// Where a run finds its entities.
pub(crate) trait Source {
    fn row(&mut self, key: &EntityKey) -> Option<Row>;
}

impl<F: FnMut(&EntityKey) -> Option<Row>> Source for F {
    fn row(&mut self, key: &EntityKey) -> Option<Row> {
        self(key)
    }
}

/// What a run did to one entity.
#[derive(Debug, PartialEq)]
pub(crate) struct Touch {
    /// As the run left it, or `None` if the source lacked it.
    pub(crate) row: Option<Row>,
    /// Counts the writes.
    pub(crate) revision: u32,
    draws: u64,
}

#[derive(Debug, PartialEq)]
pub(crate) struct Run {
    /// `None` if it needs an entity that its source lacks.
    pub(crate) outcome: Option<Outcome>,
    pub(crate) touches: KeyMap<Touch>,
}

pub(super) fn run(runner: &mut Runner, transaction: &Transaction, source: &mut dyn Source) -> Run {
    let application = runner.application.clone();
    let mut execution = Execution {
        application: &*application,
        runner,
        source,
        request: transaction.identity.request,
        touches: KeyMap::default(),
        current: 0,
        depth: 0,
        calls: 0,
        stop: None,
    };
    let outcome = match execution.call(transaction.invocation()) {
        Ok(result) => Some(Ok(result)),
        Err(Stop::Abort(abort)) => Some(Err(abort)),
        Err(Stop::Pending) => None,
    };
    Run { outcome, touches: execution.touches }
}

struct Execution<'a> {
    application: &'a dyn Application,
    runner: &'a mut Runner,
    source: &'a mut dyn Source,
    request: RequestHash,
    touches: KeyMap<Touch>,
    /// The entity whose function is running.
    current: usize,
    depth: u32,
    calls: u32,
    /// The first in program order, which is the one that counts.
    stop: Option<Stop>,
}

impl Execution<'_> {
    fn stop(&mut self, stop: Stop) -> Stop {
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

    fn enter(&mut self, invocation: Invocation) -> Result<Json, Stop> {
        self.check(&invocation)?;
        self.calls += 1;
        let key = self.runner.catalog.entity(invocation.function, invocation.key);
        let callee = self.touches.find_or_push(&key, || Touch {
            row: self.source.row(&key),
            revision: 0,
            draws: 0,
        });
        if self.touches[callee].row.is_none() {
            return Err(Stop::Pending);
        }
        let caller = std::mem::replace(&mut self.current, callee);
        self.depth += 1;
        let returned = super::invoke(self.application, invocation, self);
        self.depth -= 1;
        self.current = caller;
        self.stop.clone().map_or(returned, Err)
    }
}

impl Scope for Execution<'_> {
    fn read(&mut self, field: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        match self.touches[self.current].row.as_ref().expect("a running entity").get(field) {
            Value::Unwritten => Ok(None),
            Value::Small(bytes) => Ok(Some(Stored::Small(bytes))),
            Value::Large(bytes) => {
                Ok(Some(Stored::Large { bytes, decoded: self.runner.decoded.get(bytes) }))
            }
            Value::Elsewhere => Err(self.stop.get_or_insert(Stop::Pending).clone()),
        }
    }

    fn remember(&mut self, field: FieldId, decoded: Decoded) {
        if let Some(Value::Large(bytes)) =
            self.touches[self.current].row.as_ref().map(|row| row.get(field))
        {
            self.runner.decoded.insert(bytes, decoded);
        }
    }

    fn write(&mut self, field: FieldId, value: &[u8]) {
        if value.len() > limits::FIELD_BYTES {
            self.stop(too_large("state", value.len()));
            return;
        }
        let touch = &mut self.touches[self.current];
        touch.row.as_mut().expect("a running entity").set(field, value);
        touch.revision += 1;
    }

    fn call(&mut self, invocation: Invocation<'_>) -> Result<Json, Stop> {
        if let Some(abort @ Stop::Abort(_)) = &self.stop {
            return Err(abort.clone());
        }
        self.enter(invocation).map_err(|stop| self.stop(stop))
    }

    fn revision(&self) -> u32 {
        self.touches[self.current].revision
    }

    fn now(&self) -> u64 {
        self.runner.stamp.time
    }

    fn random(&mut self) -> u64 {
        self.touches[self.current].draws += 1;
        let entity = self.touches.key(self.current).hash();
        super::random(self.runner.stamp, self.request, entity, self.touches[self.current].draws)
    }
}
