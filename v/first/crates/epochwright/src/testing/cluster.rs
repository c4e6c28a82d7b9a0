//! The kit's stand-in for gateway and log: numbers calls, and runs epochs until all are answered.

use std::sync::{Arc, OnceLock};
use std::{mem, panic, thread};

use epochwright_engine::{
    Answer, Batch, BatchWriter, Call, Engine, Function, GatewayId, Input, Lockstep, Monitor,
    Placement, Position, Reply, Request, Stamp,
};

use super::{Outcome, Refusal};
use crate::Application;

const PARTITIONS: u32 = 64;
const GATEWAY: GatewayId = GatewayId(0);

pub(super) struct Cluster {
    pub(super) application: Arc<Application>,
    pub(super) time: u64,
    engines: Lockstep,
    repeater: Repeater,
    waiting: BatchWriter,
    /// By ticket.
    replies: Vec<Option<Finished>>,
}

#[derive(Clone)]
pub(super) struct Finished {
    pub(super) position: Position,
    pub(super) outcome: Outcome<Vec<u8>>,
}

impl Cluster {
    pub(super) fn new(application: Application, workers: u16) -> Self {
        let application = Arc::new(application);
        let repeater = Repeater::default();
        let placement = Placement::even(PARTITIONS, workers);
        let engines =
            Lockstep::new(&(application.clone() as _), &placement, || Box::new(repeater.clone()));
        let waiting = BatchWriter::new(GATEWAY);
        Self { application, time: 0, engines, repeater, waiting, replies: Vec::new() }
    }

    /// Returns the call's ticket.
    pub(super) fn submit(&mut self, call: Call<'_>) -> usize {
        let ticket = self.replies.len();
        self.replies.push(None);
        let id = &ticket.to_string();
        self.waiting.push(&Request { ticket: ticket as u64, id, call: Some(call) });
        ticket
    }

    /// Finishes every call that was submitted, unless this one has its reply already.
    pub(super) fn finish(&mut self, ticket: usize) -> Finished {
        if self.replies[ticket].is_none() {
            // A test's own stack is too small for the deepest chain of calls that a worker allows.
            thread::scope(|threads| {
                let engine_thread = thread::Builder::new().stack_size(Engine::STACK_BYTES);
                let running = engine_thread.spawn_scoped(threads, || while self.run_epoch() {});
                running.expect("a thread can be started").join()
            })
            .unwrap_or_else(|payload| panic::resume_unwind(payload));
        }
        if let Some(Function { entity, name, .. }) = self.repeater.diverged.get() {
            panic!(
                "{entity}.{name} is not deterministic: two runs on the same state differed. Look in \
                 it, and in what it calls, for a clock, a random number, a static variable, IO or a \
                 HashMap. Use self.now(), self.random(), fields and BTreeMap instead."
            );
        }
        self.replies[ticket].clone().expect("the engine answers every call")
    }

    /// Returns whether some calls need another epoch.
    fn run_epoch(&mut self) -> bool {
        let record = mem::replace(&mut self.waiting, BatchWriter::new(GATEWAY)).finish();
        let reports = self.engines.run(&Input {
            stamp: Stamp { time: self.time, seed: self.engines.epoch },
            shards: vec![vec![Batch::verify(record.into()).expect("it was just written")]],
            ..Input::default()
        });
        for (_, replies) in reports.iter().flat_map(|report| &report.replies) {
            for reply in Reply::read_all(replies) {
                let Reply { ticket, answer } = reply.expect("it was just written");
                self.replies[ticket as usize] = Some(finished(answer));
            }
        }
        reports[0].carried > 0
    }
}

fn finished(answer: Answer<'_>) -> Finished {
    match answer {
        Answer::Committed { position, result } => Finished { position, outcome: Ok(result.into()) },
        Answer::Aborted { position, code, message } => {
            let refusal = Refusal { code: code.into(), message: message.into() };
            Finished { position, outcome: Err(refusal) }
        }
        other => unreachable!("with fresh IDs and no clock to be late by, no call gets {other:?}"),
    }
}

/// Has every call run twice, and keeps the first function whose runs differed.
#[derive(Clone, Default)]
struct Repeater {
    diverged: Arc<OnceLock<Function>>,
}

impl Monitor for Repeater {
    fn repeat_one_in(&self) -> u32 {
        1
    }

    fn diverged(&self, function: &Function) {
        self.diverged.get_or_init(|| function.clone());
    }
}
