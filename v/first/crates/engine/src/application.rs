//! The boundary between the engine and an application, in whatever language it is written.
//!
//! The engine sees functions by number, arguments and results as JSON, and state as opaque fields.
//! It may run a function several times, also on states that never become real, and keeps only a
//! run that a serial execution would have made. So a function must be pure apart from its [`Scope`].

use std::any::Any;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// JSON text. Most arguments and results are short enough to need no allocation.
pub type Json = SmallVec<[u8; 64]>;

/// An index into [`Application::functions`]. It is never stored, so it may change between versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FunctionId(pub u16);

/// A field's name, hashed. It is stored, so that fields can be added and reordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FieldId(pub u32);

impl FieldId {
    /// FNV-1a. An entity type must refuse two fields with the same ID.
    pub const fn named(name: &str) -> Self {
        let (mut hash, mut i) = (0x811c_9dc5_u32, 0);
        while i < name.len() {
            hash = (hash ^ name.as_bytes()[i] as u32).wrapping_mul(0x0100_0193);
            i += 1;
        }
        Self(hash)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Function {
    pub entity: String,
    pub name: String,
    /// Only other functions may call it.
    pub internal: bool,
}

/// A set of entity types and their functions.
pub trait Application: Send + Sync {
    /// Differs between two builds whose functions may behave differently.
    fn version(&self) -> &str;

    fn functions(&self) -> &[Function];

    /// Says what to fix if `arguments`, a JSON object, do not fit the function.
    fn check_arguments(&self, function: FunctionId, arguments: &[u8]) -> Result<(), String>;

    /// Runs a function. It may panic: the engine catches that.
    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop>;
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
    /// Fails with [`Stop::Pending`] if the field is large and still on another worker.
    fn read(&mut self, field: FieldId) -> Result<Option<Stored<'_>>, Stop>;

    /// Keeps the decoded form of a large field as it is now, to be offered by later reads.
    fn remember(&mut self, field: FieldId, decoded: Arc<dyn Any + Send + Sync>);

    /// Sets a field of the running entity. Changed fields must be written before each `call`.
    fn write(&mut self, field: FieldId, value: &[u8]);

    /// Calls another function, as part of the same transaction.
    ///
    /// A [`Stop`] is remembered, so a function that swallows one changes nothing: after an abort
    /// every later call fails too and the transaction aborts with the first error.
    fn call(&mut self, invocation: Invocation<'_>) -> Result<Json, Stop>;

    /// Grows whenever a field is written. If a `call` changed it, the call came back to the
    /// running entity, and fields that were read before must be read again.
    fn revision(&self) -> u32;

    /// The epoch's time, in microseconds since 1970.
    fn now(&self) -> u64;

    /// The next of a sequence of random numbers that every replay repeats.
    fn random(&mut self) -> u64;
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

impl Stop {
    pub fn abort(code: impl Into<String>, message: impl Into<String>) -> Self {
        Self::Abort(Box::new(Abort { code: code.into(), message: message.into() }))
    }
}
