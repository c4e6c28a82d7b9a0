//! What a function in a helper and its engine say to each other.
//!
//! The helper sends a list of [`Operation`]s. All but the last need no answer. The last is a question, which
//! gets a [`Reply`], or else the function's end.

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use super::Host;
use crate::model::encoding::read_all;
use crate::model::row::Row;
use crate::{Caller, FieldId, IntegerField, Invocation, Json, Level, Span, Stop, Stored};

/// With the replies, this is all that a function can depend on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Start<'a> {
    #[serde(borrow)]
    pub(super) invocation: Invocation<'a>,
    pub(super) stack_factor: usize,
    pub(super) passes_only_json: bool,
}

/// One use of a [`Scope`](crate::Scope).
#[derive(Serialize, Deserialize)]
pub(super) enum Operation<'a> {
    Write(FieldId, &'a Bytes),
    Erase(FieldId),
    Delete,
    Emit(&'a str, &'a Bytes),
    Log(Level, &'a str),
    OutOfStack,
    Read(FieldId),
    Add(IntegerField, i64),
    Exists,
    ReadEntries(Span<'a>),
    CountEntries(FieldId),
    PutEntry(FieldId, &'a Bytes, Option<&'a Bytes>),
    ClearEntries(FieldId),
    Schedule(Option<&'a str>, u64, Invocation<'a>),
    Call(Invocation<'a>),
    Now,
    Random,
    Caller,
    End(Result<&'a Bytes, Stopped<'a>>),
}

/// A [`Stop`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Stopped<'a>(#[serde(borrow)] Option<(&'a str, &'a str)>);

impl<'a> From<&'a Stop> for Stopped<'a> {
    fn from(stop: &'a Stop) -> Self {
        Self(if let Stop::Abort(it) = stop { Some((&it.code, &it.message)) } else { None })
    }
}

impl From<Stopped<'_>> for Stop {
    fn from(Stopped(abort): Stopped) -> Self {
        abort.map_or(Self::Pending, |(code, message)| Self::abort(code, message))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Reply<'a> {
    /// Run this function first. It may come before the reply to a call, or when nothing runs.
    Start(#[serde(borrow)] Start<'a>),
    Stopped(Stopped<'a>),
    /// Also a truth value, or nothing.
    Number(u64),
    Unwritten,
    Small(&'a Bytes),
    Large(&'a Bytes),
    Entries(Vec<(&'a Bytes, &'a Bytes)>),
    /// With whether the call came back to the entity and wrote it.
    Returned(&'a Bytes, bool),
    Caller(Caller<'a>),
}

impl Reply<'_> {
    pub(super) fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }
}

/// What a question depends on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Subject {
    Entity,
    Callee,
    /// Its answer is another in every epoch.
    Stamp,
}

pub(super) enum Performed {
    Asked(Subject, Vec<u8>),
    Ended(Result<Json, Stop>),
}

pub(super) fn is_last(message: &[u8]) -> bool {
    matches!(read_all(message).last(), Some(Operation::End(_)))
}

/// Does to `scope` what the function has done to its helper's.
pub(super) fn perform(message: &[u8], scope: &mut impl Host) -> Performed {
    for operation in read_all(message) {
        match operation {
            Operation::Write(field, value) => scope.write(field, value),
            Operation::Erase(field) => scope.erase(field),
            Operation::Delete => scope.delete(),
            Operation::Emit(topic, value) => scope.emit(topic, value),
            Operation::Log(level, text) => scope.log(level, text),
            Operation::OutOfStack => scope.note_out_of_stack(),
            Operation::End(returned) => {
                let returned = returned.map(|result| Json::from_slice(result));
                return Performed::Ended(returned.map_err(Stop::from));
            }
            question => {
                let subject = match question {
                    Operation::Call(_) => Subject::Callee,
                    Operation::Now | Operation::Random => Subject::Stamp,
                    _ => Subject::Entity,
                };
                let stopped = |stop: Stop| Reply::Stopped((&stop).into()).encode();
                return Performed::Asked(subject, answer(question, scope).unwrap_or_else(stopped));
            }
        }
    }
    unreachable!("a helper's message ends with a question, or with its function's end")
}

fn answer(question: Operation, scope: &mut impl Host) -> Result<Vec<u8>, Stop> {
    let number = match question {
        Operation::Read(field) => {
            let reply = match scope.read(field)? {
                None => Reply::Unwritten,
                Some(Stored::Small(bytes)) => Reply::Small(Bytes::new(bytes)),
                Some(Stored::Large { bytes, .. }) => Reply::Large(Bytes::new(bytes)),
            };
            return Ok(reply.encode());
        }
        Operation::ReadEntries(span) => {
            let entries = scope.read_entries(span)?;
            let pairs = entries.iter().map(|(key, value)| (Bytes::new(key), Bytes::new(value)));
            return Ok(Reply::Entries(pairs.collect()).encode());
        }
        Operation::Call(invocation) => {
            let revision = scope.revision();
            let result = scope.call(invocation)?;
            return Ok(Reply::Returned(Bytes::new(&result), scope.revision() != revision).encode());
        }
        Operation::Caller => return Ok(Reply::Caller(scope.caller()).encode()),
        Operation::Add(field, amount) => add(field, amount, scope).into(),
        Operation::Exists => scope.exists()?.into(),
        Operation::CountEntries(field) => scope.count_entries(field)? as u64,
        Operation::PutEntry(field, key, value) => {
            scope.put_entry(field, key, value.map(|it| &it[..])).map(|()| 0)?
        }
        Operation::ClearEntries(field) => scope.clear_entries(field).map(|()| 0)?,
        Operation::Schedule(name, time, call) => scope.schedule(name, time, call).map(|()| 0)?,
        Operation::Now => scope.now(),
        Operation::Random => scope.random(),
        _ => unreachable!("it is no question"),
    };
    Ok(Reply::Number(number).encode())
}

/// If the scope declined, the function would read the field itself, and so depend on its value.
fn add(field: IntegerField, amount: i64, scope: &mut impl Host) -> bool {
    if scope.takes_additions() {
        return scope.add(field, amount);
    }
    let mut row = Row::default();
    match scope.read(field.id()) {
        Ok(None) => {}
        Ok(Some(Stored::Small(value))) => row.set(field.id(), value),
        _ => return false,
    }
    let fits = field.add(&mut row, amount.into());
    row.small_value(field.id()).filter(|_| fits).inspect(|sum| scope.write(field.id(), sum));
    fits
}
