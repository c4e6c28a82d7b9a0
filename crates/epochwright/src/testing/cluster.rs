//! The kit's stand-in for gateway and log: numbers calls, and runs epochs until all are answered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::{mem, panic, thread};

use epochwright_api::Event;
use epochwright_api::checks::{BadCall, canonical_arguments};
use epochwright_engine::{
    Action, Answer, Application, Batch, BatchWriter, Call, CoolDown, Engine, EpochReport, Function,
    FunctionId, GatewayId, Input, Lockstep, Monitor, Placement, Position, Reply, Request, Stamp,
    Topic, Unpublished,
};

use super::visitor::Identity;
use super::{Outcome, Refusal};

const PARTITIONS: u32 = 64;
const GATEWAY: GatewayId = GatewayId(0);
/// The least time between two epochs of timers, in microseconds. A real cluster has such a gap too, and
/// without it a timer that sets itself again at once would run a million times for each second.
const EPOCH_GAP: u64 = 1000;

pub struct Cluster {
    pub(super) application: Arc<dyn Application>,
    pub time: u64,
    /// Covers every change of state and every reply so far.
    pub digest: u64,
    /// By topic, in order of position and index.
    events: BTreeMap<Topic, Vec<Event>>,
    engines: Lockstep,
    /// Every function. A loop that ends on each real state may not end on a predicted one, and the kit
    /// cannot stop a function as a worker's watchdog does.
    unpredicted: BTreeSet<FunctionId>,
    repeater: Repeater,
    waiting: BatchWriter,
    reads: BatchWriter,
    /// By entity type and name, the functions that say that they only read.
    read_only: BTreeSet<(String, String)>,
    /// By ticket, the requests that the engines have and have not answered.
    sent: BTreeMap<u64, Batch>,
    /// By ticket.
    replies: Vec<Option<Finished>>,
}

#[derive(Clone)]
pub struct Finished {
    pub position: Position,
    pub outcome: Outcome<Vec<u8>>,
}

impl Cluster {
    pub fn new(application: Arc<dyn Application>, workers: u16) -> Self {
        let application = epochwright_engine::actions::install(application);
        let repeater = Repeater::default();
        let placement = Placement::even(PARTITIONS, workers);
        let engines = Lockstep::new(&application, &placement, || Box::new(repeater.clone()));
        let [waiting, reads] = [GATEWAY; 2].map(BatchWriter::new);
        let signatures = application.describe().functions;
        let read_only =
            application.functions().iter().zip(signatures).filter(|(_, it)| it.read_only);
        let read_only = read_only.map(|(it, _)| (it.entity.clone(), it.name.clone())).collect();
        let unpredicted = (0..).map(FunctionId).take(application.functions().len()).collect();
        let (sent, replies) = Default::default();
        let mut cluster = Self {
            application,
            time: 0,
            digest: 0,
            events: BTreeMap::new(),
            engines,
            unpredicted,
            repeater,
            waiting,
            reads,
            read_only,
            sent,
            replies,
        };
        // Indexes are ready once the first epoch has ended.
        if !cluster.application.indexes().is_empty() {
            cluster.run_epoch();
        }
        cluster
    }

    /// Hands the state to another version, without the check of an upgrade.
    pub(super) fn take_over(&mut self, application: Arc<dyn Application>) {
        let mut next = Self::new(application, self.engines.engines.len() as u16);
        for (old, new) in self.engines.engines.iter_mut().zip(&mut next.engines.engines) {
            old.leave().into_iter().for_each(|partition| new.install(partition));
        }
        (next.time, next.engines.epoch) = (self.time, self.engines.epoch + 1);
        next.replies = mem::take(&mut self.replies);
        *self = next;
        on_engine_thread(|| while self.run_epoch() {});
    }

    /// Lets functions run on predicted rows, as a real cluster does. It is for the runtime's own tests.
    pub fn allow_predictions(&mut self) {
        self.unpredicted.clear();
    }

    /// Returns the call's ticket, unless a gateway would reject it. A function that says that it only
    /// reads is sent as a read, as clients do.
    pub fn submit(&mut self, call: Call<'_>) -> Outcome<usize> {
        self.submit_as(&Identity::Token, call)
    }

    pub fn submit_as(&mut self, identity: &Identity, call: Call<'_>) -> Outcome<usize> {
        let is_read = self.read_only.contains(&(call.entity.into(), call.function.into()));
        self.send_as(identity, call, is_read)
    }

    /// The same for a read of any function.
    pub fn read_as(&mut self, identity: &Identity, call: Call<'_>) -> Outcome<usize> {
        self.send_as(identity, call, true)
    }

    fn send_as(&mut self, identity: &Identity, call: Call<'_>, is_read: bool) -> Outcome<usize> {
        let mut arguments = String::new();
        identity.caller().write(&mut arguments);
        arguments += &admit(&*self.application, identity, &call, is_read)?;
        let call = Call { arguments: arguments.as_bytes(), ..call };
        let ticket = self.replies.len();
        self.replies.push(None);
        let id = &if is_read { String::new() } else { ticket.to_string() };
        self.enqueue(&Request { ticket: ticket as u64, id, action: Action::Run(call) });
        Ok(ticket)
    }

    /// Only a read has no ID.
    fn enqueue(&mut self, request: &Request<'_>) {
        if request.id.is_empty() { &mut self.reads } else { &mut self.waiting }.push(request);
    }

    /// Finishes every call that was submitted, unless this one has its reply already. Fails
    /// with a function that turned out not to be deterministic.
    pub fn finish(&mut self, ticket: usize) -> Result<Finished, Function> {
        if self.replies[ticket].is_none() {
            on_engine_thread(|| while self.run_epoch() {});
        }
        self.check_determinism()?;
        Ok(self.replies[ticket].clone().expect("the engine answers every call"))
    }

    /// The events that a topic has had so far.
    pub fn events(&self, topic: &str) -> Vec<Event> {
        self.events.get(topic).cloned().unwrap_or_default()
    }

    /// Stands in for the log, which takes an epoch's events at once.
    fn publish(&mut self, reports: &[EpochReport]) {
        let chunks = reports.iter().flat_map(|report| &report.events);
        let mut events = Vec::from_iter(chunks.flat_map(|chunk| {
            chunk.records().map(|record| {
                let line = [br#"{"cursor":"","#, &record.json[1..]].concat();
                (&chunk.topic, serde_json::from_slice::<Event>(&line).expect("an event is JSON"))
            })
        }));
        events.sort_by(|(_, a), (_, b)| (&a.position, a.index).cmp(&(&b.position, b.index)));
        for (topic, event) in events {
            let published = self.events.entry(topic.clone()).or_default();
            published.push(Event { cursor: published.len().to_string(), ..event });
        }
        for engine in &mut self.engines.engines {
            engine.remove_published(self.engines.epoch + 1, &Unpublished::new());
        }
    }

    /// Moves the time on by so many microseconds, running each timer at its time, and returns the new
    /// time. Calls that are waiting go on waiting. Fails as [`finish`](Self::finish) does.
    pub fn advance(&mut self, by: u64) -> Result<u64, Function> {
        let end = self.time + by;
        if self.next_timer().is_some_and(|due| due <= end) {
            let waiting = mem::replace(&mut self.waiting, BatchWriter::new(GATEWAY));
            let reads = mem::replace(&mut self.reads, BatchWriter::new(GATEWAY));
            on_engine_thread(|| self.run_timers(end));
            (self.waiting, self.reads) = (waiting, reads);
            self.check_determinism()?;
        }
        self.time = end;
        Ok(end)
    }

    fn run_timers(&mut self, end: u64) {
        while let Some(due) = self.next_timer().filter(|due| *due <= end) {
            if due > self.time {
                self.time = due.max(self.time + EPOCH_GAP).min(end);
            }
            while self.run_epoch() {}
        }
    }

    fn next_timer(&self) -> Option<u64> {
        self.engines.engines.iter().filter_map(Engine::next_timer).min()
    }

    fn check_determinism(&self) -> Result<(), Function> {
        self.repeater.diverged.get().map_or(Ok(()), |function| Err(function.clone()))
    }

    /// Returns whether some calls or reads need another epoch.
    fn run_epoch(&mut self) -> bool {
        let calls = send(&mut self.waiting, &mut self.sent);
        let reports = self.engines.run(&Input {
            stamp: Stamp { time: self.time, seed: self.engines.epoch },
            shards: vec![vec![calls]],
            cool_down: CoolDown { unpredicted: self.unpredicted.clone(), ..CoolDown::default() },
            ..Input::default()
        });
        for (_, replies) in reports.iter().flat_map(|report| &report.replies) {
            for reply in Reply::read_all(replies) {
                let Reply { ticket, answer } = reply.expect("it was just written");
                let (answer, _) = answer.without_sources().expect("it was just written");
                let sent = self.sent.remove(&ticket).expect("each request is answered once");
                if answer == Answer::Shed {
                    // A client would send it again too.
                    sent.requests().for_each(|request| self.enqueue(&request));
                } else {
                    self.replies[ticket as usize] = Some(finished(answer, self.engines.epoch));
                }
            }
        }
        if reports.iter().any(|report| report.stats.timers.topic_blocked > 0) {
            too_many_topics("a timer would be late");
        }
        self.publish(&reports);
        self.digest = self.digest.rotate_left(1) ^ reports[0].digest;
        let EpochReport { finished, deferred, .. } = reports[0];
        let has_calls = deferred > 0 || self.waiting.requests() > 0;
        assert!(!has_calls || finished + deferred > 0, "a call is too large to be deferred");
        // Reads begin once the calls are over, so they see those that were submitted before them.
        if !has_calls && self.reads.requests() > 0 {
            let reads = send(&mut self.reads, &mut self.sent);
            self.engines.engines[0].read(&reads, |_| None);
        }
        has_calls || self.engines.engines[0].has_reads()
    }
}

/// Empties `queue`, and keeps each of its requests in `sent`.
fn send(queue: &mut BatchWriter, sent: &mut BTreeMap<u64, Batch>) -> Batch {
    let record = mem::replace(queue, BatchWriter::new(GATEWAY)).finish();
    let batch = Batch::verify(record.into()).expect("it was just written");
    sent.extend(batch.located().map(|(request, part)| (request.ticket, batch.with_part(part))));
    batch
}

/// A test's own stack is too small for the deepest chain of calls that a worker allows.
fn on_engine_thread(run: impl FnOnce() + Send) {
    thread::scope(|threads| {
        let engine_thread = thread::Builder::new().stack_size(Engine::STACK_BYTES);
        engine_thread.spawn_scoped(threads, run).expect("a thread can be started").join()
    })
    .unwrap_or_else(|payload| panic::resume_unwind(payload));
}

/// The checks that a gateway makes. Returns the arguments as it passes them on.
fn admit(
    application: &dyn Application,
    identity: &Identity,
    call: &Call<'_>,
    is_read: bool,
) -> Outcome<String> {
    let refuse = |code: &str, message| Refusal { code: code.into(), message };
    let Call { entity, function, .. } = *call;
    let mut functions = application.functions().iter();
    let id = functions.position(|f| f.entity == entity && f.name == function && !f.internal);
    let id = id.map(|index| FunctionId(index as u16));
    if !identity.may_call(id.map_or(&[], |id| application.allowed(id)), call.key, is_read) {
        let message = format!("no mark of {entity}.{function} allows this caller");
        return Err(refuse("forbidden", message));
    }
    let Some(id) = id else {
        return Err(refuse("unknown_function", format!("clients cannot call {entity}.{function}")));
    };
    let arguments = canonical_arguments(call.key, &String::from_utf8_lossy(call.arguments))
        .map_err(BadCall::into_code_and_message)
        .map_err(|(code, message)| refuse(code, message))?;
    application
        .check_arguments(id, arguments.as_bytes())
        .map_err(|problem| refuse("bad_request", problem))?;
    Ok(arguments)
}

fn finished(answer: Answer<'_>, epoch: u64) -> Finished {
    match answer {
        Answer::Committed { position, result } => Finished { position, outcome: Ok(result.into()) },
        Answer::Aborted { position, code, message } => {
            let refusal = Refusal { code: code.into(), message: message.into() };
            Finished { position, outcome: Err(refusal) }
        }
        Answer::NotReadOnly => {
            let message =
                "it is marked as read-only, but it or what it calls changes a field or emits an event".into();
            let refusal = Refusal { code: "not_read_only".into(), message };
            Finished { position: Position::after(epoch), outcome: Err(refusal) }
        }
        Answer::IndexBuilding => {
            let message = "an index is still being built; `advance` the time".into();
            let refusal = Refusal { code: "unavailable".into(), message };
            Finished { position: Position::after(epoch), outcome: Err(refusal) }
        }
        Answer::TopicBlocked => too_many_topics("this call would get `retry`"),
        other => unreachable!("with fresh IDs and no clock to be late by, no call gets {other:?}"),
    }
}

fn too_many_topics(consequence: &str) -> ! {
    let limit = epochwright_engine::limits::TOPICS;
    panic!("the application emits to more than {limit} topics, so on a cluster {consequence}")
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
