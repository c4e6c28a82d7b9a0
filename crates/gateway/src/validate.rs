//! Validates calls before they go to the log.
//!
//! The rules for size and syntax are the same in every version of the application, so a call that
//! breaks them is rejected at once. Functions and their parameters differ between versions, and the
//! call's ID may belong to a call that another version ran. So an unknown function or a wrong
//! argument is rejected only after a worker has checked the ID.

use std::sync::Arc;
use std::time::Instant;

use epochwright_api::canonical::Canonicalizer;
use epochwright_api::checks::{check_key, check_size};
use epochwright_cluster::overload::Flows;
use epochwright_engine::actions::is_reserved;
use epochwright_engine::{Allow, AllowHash, Application, FunctionId, Patience, Priority};
use hyper::StatusCode;
use rand::TryRngCore;
use rand::rngs::OsRng;

use crate::caller::Caller;
use crate::limits;
use crate::line::{Line, Text};
use crate::outcome::Refusal;
use crate::slow_checks::{Checks, Verdict};
use crate::submission::{Calls, Rejection};
use crate::throttle::{Gate, Throttle};
use crate::traces::{Parent, Trace};
use crate::waiting_room::Place;

/// The functions that clients may call.
pub(crate) struct Catalog {
    application: Arc<dyn Application>,
    entities: Vec<EntityType>,
    /// By function.
    marks: Vec<AllowHash>,
    checks: Arc<Checks>,
}

struct EntityType {
    name: String,
    functions: Vec<(String, FunctionId)>,
}

impl Catalog {
    pub(crate) fn new(application: Arc<dyn Application>) -> Self {
        let mut entities = Vec::<EntityType>::new();
        let public = (0..).zip(application.functions()).filter(|(_, function)| !function.internal);
        for (index, function) in public {
            let entry = (function.name.clone(), FunctionId(index));
            match entities.iter_mut().find(|entity| entity.name == function.entity) {
                Some(entity) => entity.functions.push(entry),
                None => entities
                    .push(EntityType { name: function.entity.clone(), functions: vec![entry] }),
            }
        }
        let marks = |id| AllowHash::of(application.allowed(FunctionId(id as u16)));
        let marks = (0..application.functions().len()).map(marks).collect();
        Self { checks: Checks::new(application.clone()).into(), application, entities, marks }
    }

    pub(crate) fn function(&self, id: FunctionId) -> Option<&epochwright_engine::Function> {
        self.application.functions().get(usize::from(id.0))
    }

    pub(crate) fn functions(&self) -> &[epochwright_engine::Function] {
        self.application.functions()
    }

    pub(crate) fn has_actions(&self) -> bool {
        !self.application.actions().is_empty()
    }

    /// Its marks. One that clients cannot call has none.
    pub(crate) fn allowed(&self, entity: &str, function: &str) -> &[Allow] {
        self.find(entity, function).map_or(&[], |id| self.application.allowed(id))
    }

    fn find(&self, entity: &str, function: &str) -> Result<FunctionId, Refusal> {
        let unknown = |problem: String, choices: Vec<&str>| {
            let message = format!("{problem}; there are: {}", choices.join(", "));
            Refusal::new(StatusCode::NOT_FOUND, "unknown_function", message)
        };
        let Some(found) = self.entities.iter().find(|known| known.name == entity) else {
            let names = self.entities.iter().map(|known| &*known.name);
            let choices = names.filter(|name| !is_reserved(name)).collect();
            return Err(unknown(format!("no entity type `{entity}` can be called"), choices));
        };
        let Some((_, id)) = found.functions.iter().find(|(name, _)| name == function) else {
            let mut choices = Vec::from_iter(found.functions.iter().map(|(name, _)| &**name));
            if entity == epochwright_engine::indexes::TYPE {
                choices.retain(|name| name.contains('.'));
                return Err(unknown(format!("there is no index `{function}`"), choices));
            }
            return Err(unknown(
                format!("`{entity}` has no public function `{function}`"),
                choices,
            ));
        };
        Ok(*id)
    }
}

/// A call as the client sent it.
pub(crate) struct Unchecked<'a> {
    pub(crate) id: &'a str,
    /// The gateway generated the ID, so the cluster cannot know it yet.
    pub(crate) id_is_new: bool,
    /// For a read, the ID is only a label.
    pub(crate) is_read: bool,
    pub(crate) entity: &'a str,
    pub(crate) key: &'a str,
    pub(crate) function: &'a str,
    pub(crate) arguments: &'a str,
    pub(crate) parent: &'a Parent,
}

pub(crate) struct Validator<'a> {
    catalog: &'a Catalog,
    gate: Gate<'a>,
    /// When the application last checked arguments, which is all that can take long.
    now: Instant,
    pub(crate) caller: &'a Caller,
    priority: Priority,
    /// The place that the last call gave up to pass the gate, until that call is added.
    place: Option<Place>,
    canonicalizer: Canonicalizer,
    /// The bytes that writing out numbers has added to this request.
    growth: usize,
    patience: Patience,
    /// The last call's check, if it gave up.
    unfinished: Option<(FunctionId, Vec<u8>)>,
    /// The outcome of that check on another thread, for when the call comes again.
    finished: Option<Verdict>,
}

impl<'a> Validator<'a> {
    pub(crate) fn new(catalog: &'a Catalog, throttle: &'a Throttle, caller: &'a Caller) -> Self {
        let (gate, now, canonicalizer) =
            (throttle.gate(), Instant::now(), Canonicalizer::default());
        let (patience, unfinished, finished) =
            (catalog.checks.patience(caller.client(), now), None, None);
        Self {
            catalog,
            gate,
            now,
            caller,
            priority: caller.priority(),
            place: None,
            canonicalizer,
            growth: 0,
            patience,
            unfinished,
            finished,
        }
    }

    /// Says whether the client has sent these calls before.
    pub(crate) fn with_retries(mut self, has_retries: bool) -> Self {
        self.gate.has_retries = has_retries;
        self
    }

    pub(crate) fn now(&self) -> Instant {
        self.now
    }

    /// Catches up with the time and the throttle, after other tasks have run.
    pub(crate) fn resume(&mut self) {
        self.gate.resume();
        self.now = Instant::now();
        self.patience = self.catalog.checks.patience(self.caller.client(), self.now);
    }

    /// If so, the last call's refusal does not count. It must come again after [`Self::finish_check`].
    pub(crate) fn has_unfinished_check(&self) -> bool {
        self.unfinished.is_some()
    }

    pub(crate) async fn finish_check(&mut self) {
        if let Some(check) = self.unfinished.take() {
            let (checks, client) = (Arc::clone(&self.catalog.checks), self.caller.client());
            self.finished = Some(checks.check_aside(client, check, self.patience).await);
        }
    }

    /// Adds the call to `calls` if it is valid or its ID must be checked, unless it is throttled.
    pub(crate) fn call(&mut self, call: &Unchecked<'_>, calls: &mut Calls) -> Result<(), Refusal> {
        let Unchecked { id, id_is_new, is_read, entity, key, function: name, arguments, parent } =
            *call;
        let finished = self.finished.take();
        self.place = self.place.filter(|_| finished.is_some());
        check_id(id)?;
        if finished.is_none() {
            self.caller.spend(key.len() + arguments.len())?;
        }
        self.caller.check_call(self.catalog, call)?;
        let id = &*if is_read { id.into() } else { self.caller.stored_id(id) };
        check_key(key)?;
        let function = self.catalog.find(entity, name);
        let flows = Flows::of(entity, key, name).of_client(self.caller.client());
        let runs = function.as_ref().ok().copied().filter(|_| !is_read);
        let flows = runs.map_or(flows, |function| {
            flows.with_priority(self.catalog.application.priority(function).with(self.priority))
        });
        if let Some(function) = runs.filter(|_| finished.is_none()) {
            self.place =
                self.gate.pass((id, function), flows, self.now).ok_or(Refusal::THROTTLED)?.0;
        }
        if self.growth > limits::BATCH_BYTES {
            return Err(Refusal::OVERLOADED);
        }
        calls.push(id, key, flows, |text| {
            self.caller.in_call().write(text);
            let start = text.len();
            let written = self.canonicalizer.write(arguments, text);
            self.growth += (text.len() - start).saturating_sub(arguments.len());
            written.map_err(|invalid| Refusal::bad_request(invalid.message()))?;
            let canonical = &text.as_bytes()[start..];
            check_size(canonical)?;
            let checked = match function {
                Ok(function) => {
                    let fits = finished.unwrap_or_else(|| {
                        let fits = self.catalog.checks.check(function, canonical, self.patience);
                        self.unfinished = fits.is_none().then(|| (function, canonical.into()));
                        fits
                    });
                    self.now = Instant::now();
                    fits.ok_or(Refusal::SLOW_CHECK)?.map(|()| function).map_err(|problem| {
                        // The application's own validators may have raised it.
                        Refusal::bad_request(match self.caller.is_public() {
                            true => format!("wrong arguments for {entity}.{name}"),
                            false => format!("wrong arguments for {entity}.{name}: {problem}"),
                        })
                    })
                }
                Err(refusal) => Err(refusal),
            };
            match checked {
                Ok(function) => {
                    if self.caller.is_public() || self.caller.is_hidden {
                        self.catalog.marks[usize::from(function.0)].write(text);
                    }
                    Ok(Ok(function))
                }
                Err(refusal) if id_is_new || is_read => Err(refusal),
                Err(refusal) => {
                    Ok(Err(Rejection { entity: entity.into(), function: name.into(), refusal }))
                }
            }
        })?;
        if let Some(place) = self.place.take() {
            calls.place_last(place);
        }
        calls.trace_last(|| Trace::begin(parent, call));
        Ok(())
    }

    /// Adds a valid line of a batch to `calls` or to `reads`. `parent` is that of the whole batch.
    pub(crate) fn line(
        &mut self,
        line: &Line<'_>,
        parent: &Parent,
        calls: &mut Calls,
        reads: &mut Calls,
    ) -> Result<(), Refusal> {
        let Line { id, entity, key, function, args, read, traceparent } = line;
        let own_parent = traceparent.as_ref().map(|Text(text)| Parent::parse(Some(text)));
        let call = Unchecked {
            id: match id {
                Some(Text(id)) => id,
                None => &self.caller.make_id(),
            },
            id_is_new: id.is_none(),
            is_read: *read,
            entity: &entity.0,
            key: &key.0,
            function: &function.0,
            arguments: args.unwrap_or("{}"),
            parent: own_parent.as_ref().unwrap_or(parent),
        };
        self.call(&call, if *read { reads } else { calls })
    }
}

pub(crate) fn check_id(id: &str) -> Result<(), Refusal> {
    if (1..=limits::ID_BYTES).contains(&id.len()) {
        return Ok(());
    }
    let (most, actual) = (limits::ID_BYTES, id.len());
    Err(Refusal::bad_request(format!("a request ID must have 1 to {most} bytes, not {actual}")))
}

/// Each ID comes from the kernel, so that no copy of this process makes the same one.
pub(crate) fn make_id() -> String {
    let mut bytes = [0; 16];
    OsRng.try_fill_bytes(&mut bytes).expect("the system has no source of randomness");
    format!("{:032x}", u128::from_le_bytes(bytes))
}

pub(crate) fn utf8<'a>(what: &str, bytes: &'a [u8]) -> Result<&'a str, Refusal> {
    str::from_utf8(bytes).map_err(|error| {
        Refusal::bad_request(format!("{what} is not UTF-8 at byte {}", error.valid_up_to()))
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::make_id;

    /// A counter or a clock would leave some digits constant.
    #[test]
    fn made_ids_are_random_in_every_digit() {
        let make = || Vec::from_iter((0..2000).map(|_| make_id()));
        let ids = [std::thread::spawn(make).join().unwrap(), make()].concat();
        assert_eq!(BTreeSet::from_iter(&ids).len(), ids.len());
        for at in 0..32 {
            assert_eq!(BTreeSet::from_iter(ids.iter().map(|id| id.as_bytes()[at])).len(), 16);
        }
    }
}
