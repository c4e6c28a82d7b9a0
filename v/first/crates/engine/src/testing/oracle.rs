//! The plainest possible runtime: one transaction at a time, on one map.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;

use crate::run::{self, Catalog};
use crate::{
    Answer, Application, Call, FieldId, Invocation, Json, RequestHash, Scope, Stamp, Stop, Stored,
};

type Fields = BTreeMap<(Vec<u8>, FieldId), Vec<u8>>;

/// It shares with the engine only the naming of entities, random numbers and panics. It knows none
/// of the engine's limits.
pub struct Oracle {
    application: Arc<dyn Application>,
    catalog: Catalog,
    fields: Fields,
}

impl Oracle {
    pub fn new(application: Arc<dyn Application>) -> Self {
        Self { catalog: Catalog::new(application.functions()), application, fields: Fields::new() }
    }

    /// Runs the next call of the serial order, with its epoch's stamp, and compares the answers.
    pub fn check(
        &mut self,
        id: &str,
        call: Call,
        stamp: Stamp,
        answer: &Answer,
    ) -> Result<(), String> {
        let mut serial = Serial {
            oracle: self,
            stamp,
            request: RequestHash::of(id),
            written: Fields::new(),
            draws: BTreeMap::new(),
            stack: Vec::new(),
            revision: 0,
            stop: None,
        };
        let function = serial.oracle.catalog.find(call.entity, call.function);
        let Call { key, arguments, .. } = call;
        let expected = serial.call(Invocation { function, key, arguments, result_used: true });
        let written = serial.written;
        match (&expected, answer) {
            (Ok(expected), Answer::Committed { result, .. }) if expected[..] == **result => {
                self.fields.extend(written);
                Ok(())
            }
            (Err(stop), Answer::Aborted { code, message, .. })
                if *stop == Stop::abort(*code, *message) =>
            {
                Ok(())
            }
            _ => {
                Err(format!("{id} ({call:?}) got {answer:?}, but a serial run gives {expected:?}"))
            }
        }
    }
}

struct Serial<'a> {
    oracle: &'a Oracle,
    stamp: Stamp,
    request: RequestHash,
    written: Fields,
    draws: BTreeMap<u64, u64>,
    stack: Vec<crate::key::EntityKey>,
    revision: u32,
    stop: Option<Stop>,
}

impl Serial<'_> {
    fn place(&self, field: FieldId) -> (Vec<u8>, FieldId) {
        (self.stack.last().expect("a running entity").bytes().to_vec(), field)
    }
}

impl Scope for Serial<'_> {
    fn read(&mut self, field: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        let place = self.place(field);
        let value = self.written.get(&place).or(self.oracle.fields.get(&place));
        Ok(value.map(|bytes| Stored::Small(bytes)))
    }

    fn remember(&mut self, _: FieldId, _: Arc<dyn Any + Send + Sync>) {}

    fn write(&mut self, field: FieldId, value: &[u8]) {
        self.written.insert(self.place(field), value.to_vec());
        self.revision += 1;
    }

    fn call(&mut self, invocation: Invocation<'_>) -> Result<Json, Stop> {
        self.stop.clone().map_or(Ok(()), Err)?;
        self.stack.push(self.oracle.catalog.entity(invocation.function, invocation.key));
        let returned = run::invoke(&*self.oracle.application, invocation, self);
        self.stack.pop();
        self.stop = self.stop.take().or(returned.clone().err());
        self.stop.clone().map_or(returned, Err)
    }

    fn revision(&self) -> u32 {
        self.revision
    }

    fn now(&self) -> u64 {
        self.stamp.time
    }

    fn random(&mut self) -> u64 {
        let entity = self.stack.last().expect("a running entity").hash();
        let draws = self.draws.entry(entity).or_default();
        *draws += 1;
        run::random(self.stamp, self.request, entity, *draws)
    }
}
