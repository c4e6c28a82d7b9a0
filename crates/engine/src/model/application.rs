//! The boundary between the engine and an application, in whatever language it is written.
//!
//! The engine sees functions by number, and state as opaque fields. What it keeps of a call is JSON: the
//! arguments from a client or of a timer, and the result for a client. What one function passes to another it
//! only copies and compares, so that may have any form.
//!
//! It may run a function several times, also on states that never become real, and keeps only a
//! run that a serial execution would have made. So a function must be pure apart from its [`Scope`].

use std::any::Any;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::action::{ActionType, Attempt, Ending, Given, Task};
use super::field::FieldId;
use super::index::IndexType;
use crate::{
    Allow, Caller, Description, Entries, IntegerField, Level, Span, StoredEntity, TypeSchema,
};

/// A result: JSON text, or between functions the application's own form. Most need no allocation.
pub type Json = SmallVec<[u8; 64]>;

/// The last byte of a result that its own type would read as another value, as when it hides a member.
/// That may be just what a client should get, and the function cannot know who has called it. So it ends
/// the JSON with this space, and a caller that is a function aborts. No reply has the space.
pub const ONLY_FOR_CLIENTS: u8 = b' ';

/// An index into [`Application::functions`]. No state holds one, so it may change between versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FunctionId(pub u16);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Function {
    pub entity: String,
    pub name: String,
    /// Only other functions may call it.
    pub internal: bool,
}

/// As in `seat.purchase`.
impl std::fmt::Display for Function {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}.{}", self.entity, self.name)
    }
}

/// A set of entity types and their functions.
pub trait Application: Send + Sync {
    /// Differs between two builds whose functions may behave differently.
    fn version(&self) -> &str;

    fn functions(&self) -> &[Function];

    /// Which end users may name this function. Without a mark, none may.
    fn allowed(&self, _function: FunctionId) -> &[Allow] {
        &[]
    }

    /// That of a client's call which names this function.
    fn priority(&self, _function: FunctionId) -> crate::Priority {
        crate::Priority::Normal
    }

    /// Its types and fields, and those that it drops. A type that is left out is stored under its
    /// own name, and no upgrade checks it.
    fn schema(&self) -> &[TypeSchema] {
        &[]
    }

    /// The ASCII character that ends the prefix by which a type's entities are placed, if they are.
    /// Entities with the same prefix share a worker, whatever their types. A key without the
    /// character is all prefix.
    fn place_by_prefix(&self, _entity: &str) -> Option<u8> {
        None
    }

    /// Documentation and schemas, from which the OpenAPI document is made.
    fn describe(&self) -> Description {
        Description::default()
    }

    /// Says what to fix if `arguments`, a JSON object, do not fit the function.
    fn check_arguments(&self, function: FunctionId, arguments: &[u8]) -> Result<(), String>;

    /// The same for a gateway. A check that may take any time can give up, and return `None`.
    fn check_arguments_in_time(
        &self,
        function: FunctionId,
        arguments: &[u8],
        _patience: Patience,
    ) -> Option<Result<(), String>> {
        Some(self.check_arguments(function, arguments))
    }

    /// The [`Shape`](crate::Shape) of the type that reads a field's values under this ID. The values
    /// of a sorted map have the ID that a plain field would have after the same conversions.
    fn shape(&self, _entity: &str, _field: FieldId) -> &str {
        ""
    }

    /// The same for a function's arguments, as one record. Pending timers hold those.
    fn arguments_shape(&self, _function: FunctionId) -> &str {
        ""
    }

    /// Earlier versions whose stored types it has, each as its text or as its [hash](version_hash) in
    /// 16 hexadecimal digits. That stands in for the shapes which they did not record.
    fn same_types_as(&self) -> &[String] {
        &[]
    }

    /// Returns which field cannot take all of `value`, and why. The ID is one of those in the schema.
    fn check_field(&self, _entity: &str, _field: FieldId, _value: &[u8]) -> Result<(), String> {
        Ok(())
    }

    /// The same for one entry of a field that was stored as a sorted map. If the field has ever had a
    /// conversion, the value begins with the number of those that it has been through.
    fn check_entry(
        &self,
        _entity: &str,
        _field: FieldId,
        _key: &[u8],
        _value: &[u8],
    ) -> Result<(), String> {
        Ok(())
    }

    /// Appends a JSON object with every field of a stored entity, as a function would see it.
    /// Returns why it cannot, if a value does not fit its field.
    fn export(
        &self,
        _entity: &str,
        _stored: &StoredEntity,
        _out: &mut Vec<u8>,
    ) -> Result<(), String> {
        Err("this application cannot describe its fields".into())
    }

    /// Passes a log line to the [`Scope`] of the function that is running on this thread. Returns
    /// false if there is none.
    fn log(&self, _level: Level, _text: &str) -> bool {
        false
    }

    /// The limit on a transaction's size. Only tests make it smaller, so that small calls reach it.
    #[doc(hidden)]
    fn transaction_bytes(&self) -> usize {
        crate::limits::TRANSACTION_BYTES
    }

    /// Called from another thread, to stop a function that is slow, or does not end on a guess. `is_due` tells whether that
    /// run is still going on. Only while it does may a function be stopped in a way that it does not expect.
    fn interrupt(&self, _is_due: &(dyn Fn() -> bool + Sync)) {}

    /// Whether any of its loops can be interrupted, and a process takes long to load it. Its functions then run in
    /// the step until they prove slow. Those of a compiled application first have to prove quick, in a [helper](crate::Helper).
    ///
    /// Its functions may also keep changes unwritten during a call, for a callee of the same entity to find in the
    /// process's memory. So a transaction in which a call comes back to an entity never uses a helper.
    fn is_interpreted(&self) -> bool {
        false
    }

    /// Its [indexes](crate::indexes), whose types and fields are in the schema.
    fn indexes(&self) -> &[IndexType] {
        &[]
    }

    /// What an indexed field would store, in its present type, for a value that it has under this ID.
    fn convert_field(
        &self,
        _entity: &str,
        _field: FieldId,
        value: &[u8],
    ) -> Result<Vec<u8>, String> {
        Ok(value.into())
    }

    /// Its [actions](crate::actions). The next four methods are used only if it has some.
    fn actions(&self) -> &[ActionType] {
        &[]
    }

    /// As [`check_arguments`](Self::check_arguments), for the action with this index.
    fn check_action(&self, _action: usize, _arguments: &[u8]) -> Result<(), String> {
        Ok(())
    }

    /// The parameter in which a continuation takes what it is given, or `None` if it has no parameter.
    /// Returns why, if the function cannot take that.
    fn continuation_parameter(
        &self,
        _function: FunctionId,
        _given: Given,
    ) -> Result<Option<&str>, String> {
        Ok(None)
    }

    /// Makes one attempt, in a runner. Once `expired` is ready, it ends as soon as the action has stopped.
    fn perform(&self, _action: usize, _attempt: Attempt, _expired: Task<()>) -> Task<Ending> {
        Box::pin(std::future::ready(Ending::Skipped))
    }

    /// Ends once whatever runs its attempts has got to all that were given to it before.
    fn catch_up(&self) -> Task<()> {
        Box::pin(std::future::ready(()))
    }

    /// Runs a function. It may panic: the engine catches that.
    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop>;
}

/// Identifies a [version](Application::version) in the control log and in checkpoints.
pub fn version_hash(version: &str) -> u64 {
    xxh3_64(version.as_bytes()) >> (u64::BITS - VERSION_BITS)
}

/// Commit cd38d0cb and earlier ones used all 64 bits, so the rest tells their versions from ours.
const VERSION_BITS: u32 = 40;

/// Whether an earlier release made this version from the application's source. No build can have it
/// again, so any may take its place, and only the digests show whether that one runs the same code.
pub fn is_source_version(hash: u64) -> bool {
    hash >> VERSION_BITS != 0
}

/// Whether this release or an earlier one made `hash` of `version`.
pub(crate) fn is_hash_of(hash: u64, version: &str) -> bool {
    [version_hash(version), xxh3_64(version.as_bytes())].contains(&hash)
}

/// The types that an application has, without those that it drops.
pub(crate) fn live_types(application: &dyn Application) -> impl Iterator<Item = &TypeSchema> {
    application.schema().iter().filter(|declared| declared.is_live())
}

/// How long a gateway's thread can wait for a check of arguments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patience {
    None,
    /// Other clients wait meanwhile.
    Brief,
    /// The thread has no other work.
    Full,
}

/// One function, to be run on one entity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invocation<'a> {
    pub function: FunctionId,
    pub key: &'a str,
    #[serde(with = "serde_bytes")]
    pub arguments: &'a [u8],
    /// False if the caller only needs to know that it did not abort. The result is then empty.
    pub result_used: bool,
}

/// All that a running function can see and do.
pub trait Scope {
    /// A field of the running entity, or `None` if it was never written.
    ///
    /// Fails with [`Stop::Pending`] if the field is large and still on another worker or in the store.
    fn read(&mut self, field: FieldId) -> Result<Option<Stored<'_>>, Stop>;

    /// Keeps the decoded form of a large field as it is now, to be offered by later reads.
    fn remember(&mut self, field: FieldId, decoded: Arc<dyn Any + Send + Sync>);

    /// Sets a field of the running entity. Changed fields must be written before each `call`.
    fn write(&mut self, field: FieldId, value: &[u8]);

    /// Removes what a field of the running entity holds under an earlier ID, which a `write` under its
    /// present one has just replaced.
    fn erase(&mut self, _field: FieldId) {}

    /// Adds to a field of the running entity without reading it, which spares the entity's owner
    /// from running the function again. The function must not be holding the field's value.
    ///
    /// Returns false if it did nothing, as it does when the sum would not fit. The function must then
    /// read, add and write as usual, and must come to the same value either way.
    fn add(&mut self, _field: IntegerField, _amount: i64) -> bool {
        false
    }

    /// Whether the running entity exists, which the data of a dropped field is enough for. The function must
    /// first have counted each map that it has written.
    fn exists(&mut self) -> Result<bool, Stop>;

    /// Deletes the running entity. It is then like one that was never written, and may be written again.
    fn delete(&mut self);

    /// Entries of one of the running entity's sorted maps, in the span's direction.
    ///
    /// If they are on another worker, the run cannot finish. It then gets [`Stop::Pending`] or a guess.
    fn read_entries(&mut self, span: Span<'_>) -> Result<Entries, Stop>;

    /// How many entries a sorted map has.
    fn count_entries(&mut self, field: FieldId) -> Result<usize, Stop>;

    /// Sets an entry of a sorted map, or removes it. This never has to wait for the old entry.
    fn put_entry(&mut self, field: FieldId, key: &[u8], value: Option<&[u8]>) -> Result<(), Stop>;

    /// Removes all the entries of a sorted map.
    fn clear_entries(&mut self, field: FieldId) -> Result<(), Stop>;

    /// Sets a timer on the running entity, which makes `call` at `time`, in microseconds since 1970. It
    /// replaces any that has the same name. See also [`cancel_timer`](crate::cancel_timer).
    fn schedule(&mut self, name: Option<&str>, time: u64, call: Invocation<'_>)
    -> Result<(), Stop>;

    /// Calls another function, as part of the same transaction.
    ///
    /// A [`Stop`] is remembered, so a function that swallows one changes nothing: after an abort
    /// every later call fails too and the transaction aborts with the first error.
    fn call(&mut self, invocation: Invocation<'_>) -> Result<Json, Stop>;

    /// Whether functions must pass JSON to each other, because this replays an epoch of a release that did.
    /// A shorter form could let a call commit that then aborted for its size.
    fn passes_only_json(&self) -> bool {
        false
    }

    /// Emits an event from the running entity. `value` is JSON. It reaches the topic if the
    /// transaction commits. A bad name or too large a value aborts the transaction.
    fn emit(&mut self, topic: &str, value: &[u8]);

    /// Logs a line, which is reported only if this run counts. It cannot fail, or change the outcome.
    fn log(&mut self, _level: Level, _text: &str) {}

    /// Grows whenever the entity is written or deleted. If a `call` changed it, the call came back to the
    /// running entity, and fields that were read before must be read again.
    fn revision(&self) -> u32;

    /// The epoch's time, in microseconds since 1970. While that stands still, this drops the
    /// transaction without effect, whatever the function goes on to do, and its client gets `retry`.
    fn now(&mut self) -> u64;

    /// The next of a sequence of random numbers that every replay repeats.
    fn random(&mut self) -> u64;

    /// Who began the transaction.
    fn caller(&mut self) -> Caller<'_>;

    /// How many times its usual stack the function must be given: see [`Abort::out_of_stack`].
    fn stack_factor(&self) -> usize {
        1
    }

    /// Makes [`Abort::out_of_stack`] the function's outcome, whatever it goes on to do.
    fn note_out_of_stack(&mut self) {}

    /// Whether the function should end at once, with any outcome. See [`Application::interrupt`].
    fn is_interrupted(&self) -> bool {
        false
    }
}

/// The value of a field.
pub enum Stored<'a> {
    Small(&'a [u8]),
    /// Worth decoding only once: see [`Scope::remember`].
    Large {
        bytes: &'a [u8],
        decoded: Option<Arc<dyn Any + Send + Sync>>,
    },
}

/// Why a function did not return a result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stop {
    Abort(Box<Abort>),
    /// Something that it needs is on another worker. It will be run again from the start. Calls
    /// that do not depend on the missing answer may still be made, and are fetched together.
    Pending,
}

/// The application's refusal. It undoes the whole transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Abort {
    pub code: String,
    pub message: String,
}

pub(crate) const OUT_OF_STACK: (&str, &str) = ("too_deep", "a function ran out of stack");

/// Undoes a transaction that needs the time while that stands still. It is never a reply.
const NEEDS_TIME: (&str, &str) = ("unavailable", "the cluster's time stands still");

/// The same for a transaction that needs an index which is still being built.
const NEEDS_INDEX: (&str, &str) = ("unavailable", "an index is still being built");

impl Abort {
    /// The abort of a function that has reached its limit on stack or recursion, even if it caught
    /// the error.
    ///
    /// Filling a cache takes stack too. So a call gets this abort only if it still runs out after a
    /// run with more stack has filled the caches. Not every cache stays full, so the abort is also
    /// recorded in the [`Plan`](crate::Plan), and a replay repeats it without running the
    /// transaction. Other transactions get more stack in a replay than they had, so none of them
    /// runs out.
    pub fn out_of_stack() -> Self {
        Self { code: OUT_OF_STACK.0.into(), message: OUT_OF_STACK.1.into() }
    }

    pub(crate) fn needs_time(&self) -> bool {
        (&*self.code, &*self.message) == NEEDS_TIME
    }

    pub(crate) fn needs_index(&self) -> bool {
        (&*self.code, &*self.message) == NEEDS_INDEX
    }

    pub(crate) fn is_out_of_stack(&self) -> bool {
        (&*self.code, &*self.message) == OUT_OF_STACK
    }
}

impl Stop {
    pub fn out_of_stack() -> Self {
        Self::Abort(Box::new(Abort::out_of_stack()))
    }

    pub(crate) fn needs_time() -> Self {
        Self::abort(NEEDS_TIME.0, NEEDS_TIME.1)
    }

    pub(crate) fn needs_index() -> Self {
        Self::abort(NEEDS_INDEX.0, NEEDS_INDEX.1)
    }

    pub fn abort(code: impl Into<String>, message: impl Into<String>) -> Self {
        Self::Abort(Box::new(Abort { code: code.into(), message: message.into() }))
    }
}
