//! A helper's part: it runs functions on a scope that asks the engine for everything.

use std::collections::BTreeMap;

use serde_bytes::Bytes;

use super::messages::{Operation, Reply, Start, Stopped};
use crate::model::encoding::append;
use crate::run::decoded::Decoded;
use crate::{
    Application, Caller, Entries, FieldId, FunctionId, IntegerField, Invocation, Json, Level, Line,
    Scope, Span, Stop, Stored, limits,
};

/// What a helper keeps from one function to the next.
#[derive(Default)]
pub struct Helping {
    /// Without them, a function would seem slow here only because its worker has its large fields decoded.
    decoded: BTreeMap<(FunctionId, FieldId, [u8; 32]), Decoded>,
    decoded_bytes: usize,
}

impl Helping {
    /// Runs the function that the engine's message starts, and returns its last message.
    pub fn run(
        &mut self,
        application: &dyn Application,
        message: &[u8],
        line: &mut dyn Line,
    ) -> Vec<u8> {
        let Reply::Start(start) = decode(message) else { unreachable!("no question is open") };
        let (unsent, reply, large, revision) = Default::default();
        let mut scope =
            Remote { application, helping: self, line, start, unsent, reply, large, revision };
        let returned = crate::run::invoke(application, start.invocation, &mut scope);
        let end = returned.as_ref().map(|result| Bytes::new(result)).map_err(Stopped::from);
        scope.tell(&Operation::End(end));
        scope.unsent
    }
}

fn decode(message: &[u8]) -> Reply<'_> {
    postcard::from_bytes(message).expect("bytes from the engine")
}

struct Remote<'a> {
    application: &'a dyn Application,
    helping: &'a mut Helping,
    line: &'a mut dyn Line,
    start: Start<'a>,
    unsent: Vec<u8>,
    /// To the last question.
    reply: Vec<u8>,
    /// The hash and the length of each large field that it has read, and not written since.
    large: BTreeMap<FieldId, ([u8; 32], usize)>,
    revision: u32,
}

impl Remote<'_> {
    fn tell(&mut self, operation: &Operation) {
        append(&mut self.unsent, operation);
    }

    fn ask(&mut self, question: &Operation) -> Result<(), Stop> {
        self.tell(question);
        let mut message = std::mem::take(&mut self.unsent);
        loop {
            self.reply = self.line.ask(&message).ok_or(Stop::Pending)?;
            message = match decode(&self.reply) {
                Reply::Start(_) => self.helping.run(self.application, &self.reply, self.line),
                Reply::Stopped(stop) => return Err(stop.into()),
                _ => return Ok(()),
            };
        }
    }

    fn ask_number(&mut self, question: &Operation) -> Result<u64, Stop> {
        self.ask(question)?;
        let Reply::Number(number) = decode(&self.reply) else { unreachable!("another reply") };
        Ok(number)
    }

    fn edit_maps(&mut self, question: &Operation) -> Result<(), Stop> {
        self.revision += 1;
        self.ask(question)
    }

    fn note_change(&mut self) {
        self.revision += 1;
        self.large.clear();
    }
}

impl Scope for Remote<'_> {
    fn read(&mut self, field: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        self.ask(&Operation::Read(field))?;
        Ok(match decode(&self.reply) {
            Reply::Unwritten => None,
            Reply::Small(bytes) => Some(Stored::Small(bytes)),
            Reply::Large(bytes) => {
                let (function, hash) = (self.start.invocation.function, blake3::hash(bytes).into());
                self.large.insert(field, (hash, bytes.len()));
                let decoded = self.helping.decoded.get(&(function, field, hash)).cloned();
                Some(Stored::Large { bytes, decoded })
            }
            _ => unreachable!("another reply"),
        })
    }

    fn remember(&mut self, field: FieldId, decoded: Decoded) {
        let Some(&(hash, bytes)) = self.large.get(&field) else { return };
        if self.helping.decoded_bytes + bytes > limits::FIELD_BYTES {
            *self.helping = Helping::default();
        }
        self.helping.decoded.insert((self.start.invocation.function, field, hash), decoded);
        self.helping.decoded_bytes += bytes;
    }

    fn write(&mut self, field: FieldId, value: &[u8]) {
        self.revision += 1;
        self.large.remove(&field);
        self.tell(&Operation::Write(field, Bytes::new(value)));
    }

    fn erase(&mut self, field: FieldId) {
        self.large.remove(&field);
        self.tell(&Operation::Erase(field));
    }

    fn add(&mut self, field: IntegerField, amount: i64) -> bool {
        let is_added = self.ask_number(&Operation::Add(field, amount)) == Ok(1);
        self.revision += u32::from(is_added);
        is_added
    }

    fn exists(&mut self) -> Result<bool, Stop> {
        Ok(self.ask_number(&Operation::Exists)? == 1)
    }

    fn delete(&mut self) {
        self.note_change();
        self.tell(&Operation::Delete);
    }

    fn read_entries(&mut self, span: Span<'_>) -> Result<Entries, Stop> {
        self.ask(&Operation::ReadEntries(span))?;
        let Reply::Entries(pairs) = decode(&self.reply) else { unreachable!("another reply") };
        let mut entries = Entries::default();
        pairs.into_iter().for_each(|(key, value)| entries.push(key, value));
        Ok(entries)
    }

    fn count_entries(&mut self, field: FieldId) -> Result<usize, Stop> {
        Ok(self.ask_number(&Operation::CountEntries(field))? as usize)
    }

    fn put_entry(&mut self, field: FieldId, key: &[u8], value: Option<&[u8]>) -> Result<(), Stop> {
        self.edit_maps(&Operation::PutEntry(field, Bytes::new(key), value.map(Bytes::new)))
    }

    fn clear_entries(&mut self, field: FieldId) -> Result<(), Stop> {
        self.edit_maps(&Operation::ClearEntries(field))
    }

    fn schedule(
        &mut self,
        name: Option<&str>,
        time: u64,
        call: Invocation<'_>,
    ) -> Result<(), Stop> {
        self.edit_maps(&Operation::Schedule(name, time, call))
    }

    fn call(&mut self, invocation: Invocation<'_>) -> Result<Json, Stop> {
        self.ask(&Operation::Call(invocation))?;
        let Reply::Returned(result, has_written) = decode(&self.reply) else {
            unreachable!("another reply")
        };
        let result = Json::from_slice(result);
        if has_written {
            self.note_change();
        }
        Ok(result)
    }

    fn passes_only_json(&self) -> bool {
        self.start.passes_only_json
    }

    fn emit(&mut self, topic: &str, value: &[u8]) {
        self.tell(&Operation::Emit(topic, Bytes::new(value)));
    }

    fn log(&mut self, level: Level, text: &str) {
        self.tell(&Operation::Log(level, text));
    }

    fn revision(&self) -> u32 {
        self.revision
    }

    fn now(&mut self) -> u64 {
        self.ask_number(&Operation::Now).unwrap_or_default()
    }

    fn random(&mut self) -> u64 {
        self.ask_number(&Operation::Random).unwrap_or_default()
    }

    fn caller(&mut self) -> Caller<'_> {
        match self.ask(&Operation::Caller).map(|()| decode(&self.reply)) {
            Ok(Reply::Caller(caller)) => caller,
            Ok(_) => unreachable!("another reply"),
            Err(_) => Caller::Anonymous,
        }
    }

    fn stack_factor(&self) -> usize {
        self.start.stack_factor
    }

    fn note_out_of_stack(&mut self) {
        self.tell(&Operation::OutOfStack);
    }
}
