//! Submissions, which are groups of validated calls.

use std::collections::BTreeMap;
use std::time::Instant;

use epochwright_cluster::overload::{Client, Flow, Flows};
use epochwright_engine::{Action, Call, Function, FunctionId, Request};

use crate::backpressure::{Account, Charge};
use crate::metrics::Metrics;
use crate::outcome::Refusal;
use crate::public::ids;
use crate::reply_writer::{ReplyWriter, Tag};
use crate::traces::Trace;
use crate::tuning::TUNING;
use crate::waiting_room::Place;

/// The calls from one batch or one batcher, packed into two allocations.
#[derive(Default)]
pub(crate) struct Calls {
    /// Each call's ID, key and canonical arguments.
    text: String,
    entries: Vec<Entry>,
    rejections: Vec<Rejection>,
    rejection_bytes: usize,
    /// Those of the few calls that are traced, by index.
    traces: BTreeMap<usize, Trace>,
    /// Those of the calls that have waited in line, by rising index.
    places: Vec<(usize, Place)>,
}

/// Why this version of the application rejects a call. It applies only if the call's ID is unknown.
#[derive(Clone)]
pub(crate) struct Rejection {
    pub(crate) entity: String,
    pub(crate) function: String,
    pub(crate) refusal: Refusal,
}

/// What an entry asks for.
#[derive(Clone, Copy)]
enum Target {
    Lookup,
    Function(FunctionId),
    /// An index into the rejections.
    Rejected(u16),
}

/// Where one call's parts start and end in the text.
struct Entry {
    bounds: [u32; 4],
    target: Target,
    flows: Flows,
    tag: Tag,
    answered: bool,
}

impl Entry {
    /// As the client knows it.
    fn id<'a>(&self, text: &'a str) -> &'a str {
        ids::as_sent(&text[self.bounds[0] as usize..self.bounds[1] as usize])
    }
}

impl Calls {
    pub(crate) fn with_capacity(calls: usize, bytes: usize) -> Self {
        let (text, entries) = (String::with_capacity(bytes), Vec::with_capacity(calls));
        Self { text, entries, ..Self::default() }
    }

    pub(crate) fn push_lookup(&mut self, id: &str, client: Client) {
        let start = self.text.len() as u32;
        self.text.push_str(id);
        let end = self.text.len() as u32;
        let (bounds, flows) = ([start, end, end, end], Flows::default().of_client(client));
        self.entries.push(Entry { bounds, target: Target::Lookup, flows, tag: 0, answered: false });
    }

    /// Adds a call, unless `write_arguments` refuses it. `write_arguments` may only append to the
    /// text. It returns the function to run, or a rejection if the workers should only check the
    /// call's ID.
    pub(crate) fn push(
        &mut self,
        id: &str,
        key: &str,
        flows: Flows,
        write_arguments: impl FnOnce(&mut String) -> Result<Result<FunctionId, Rejection>, Refusal>,
    ) -> Result<(), Refusal> {
        let start = self.text.len();
        self.text.extend([id, key]);
        let arguments = self.text.len();
        let function =
            write_arguments(&mut self.text).inspect_err(|_| self.text.truncate(start))?;
        let bounds = [start, start + id.len(), arguments, self.text.len()].map(|at| at as u32);
        let target = function.map_or_else(|rejection| self.keep(rejection), Target::Function);
        self.entries.push(Entry { bounds, target, flows, tag: 0, answered: false });
        Ok(())
    }

    fn keep(&mut self, rejection: Rejection) -> Target {
        let Rejection { entity, function, refusal } = &rejection;
        self.rejection_bytes += entity.len() + function.len() + refusal.message.len();
        self.rejections.push(rejection);
        Target::Rejected(self.rejections.len() as u16 - 1)
    }

    /// The rejection to send if the call's ID turns out to be unknown.
    pub(crate) fn rejection(&self, index: usize) -> Option<&Refusal> {
        let Target::Rejected(at) = self.entries.get(index)?.target else { return None };
        Some(&self.rejections[usize::from(at)].refusal)
    }

    /// Offers the call that was just added for tracing, unless it will be rejected.
    #[inline]
    pub(crate) fn trace_last(&mut self, begin: impl FnOnce() -> Option<Trace>) {
        let index = self.entries.len() - 1;
        if let Some(trace) = self.function(index).and_then(|_| begin()) {
            self.traces.insert(index, trace);
        }
    }

    /// Notes the place that the call which was just added has given up.
    pub(crate) fn place_last(&mut self, place: Place) {
        self.places.push((self.entries.len() - 1, place));
    }

    /// What the waiting room knows a call by: its stored ID, its flows, and the place that it had.
    pub(crate) fn as_waiter(&self, index: usize) -> (&str, Flows, Option<Place>) {
        let Entry { bounds: [id, key, ..], flows, .. } = self.entries[index];
        let at = self.places.binary_search_by_key(&index, |(index, _)| *index);
        (&self.text[id as usize..key as usize], flows, at.ok().map(|at| self.places[at].1))
    }

    pub(crate) fn trace(&mut self, index: usize) -> Option<&mut Trace> {
        self.traces.get_mut(&index)
    }

    #[inline]
    pub(crate) fn take_trace(&mut self, index: usize) -> Option<Trace> {
        if self.traces.is_empty() { None } else { self.traces.remove(&index) }
    }

    /// The function that a call runs.
    pub(crate) fn function(&self, index: usize) -> Option<FunctionId> {
        let Target::Function(function) = self.entries.get(index)?.target else { return None };
        Some(function)
    }

    pub(crate) fn flows_of(&self, index: usize) -> Option<Flows> {
        Some(self.entries.get(index)?.flows)
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = &str> {
        self.entries.iter().map(|entry| entry.id(&self.text))
    }

    pub(crate) fn is_full(&self) -> bool {
        self.len() == TUNING.append.submission_calls
            || self.text_bytes() >= TUNING.append.submission_bytes
    }

    pub(crate) fn text_bytes(&self) -> usize {
        self.text.len() + self.rejection_bytes
    }

    /// Marks a call as answered. Returns its ID, flows, size and tag, unless it was already answered.
    pub(crate) fn answer(&mut self, index: usize) -> Option<(&str, Flows, usize, Tag)> {
        let entry = self.entries.get_mut(index).filter(|entry| !entry.answered)?;
        entry.answered = true;
        let bytes = (entry.bounds[3] - entry.bounds[0]) as usize;
        Some((entry.id(&self.text), entry.flows, bytes, entry.tag))
    }

    /// Guesses the flow that has most of the bytes, from three calls. There must be at least one.
    pub(crate) fn main_flow(&self) -> Flow {
        let [first, middle, last] = [1, 2, 3].map(|quarters| {
            let byte = (self.text.len() * quarters / 4) as u32;
            self.entries.partition_point(|entry| entry.bounds[3] < byte)
        });
        let Flows { entity, function, .. } = self.entries[middle].flows;
        let shares_it =
            |other: usize| other != middle && self.entries[other].flows.entity == entity;
        if shares_it(first) || shares_it(last) { entity } else { function }
    }

    /// The index and the flows of each call that may run and has no answer yet.
    pub(crate) fn flows(&self) -> impl Iterator<Item = (usize, Flows)> {
        let runs = |entry: &Entry| matches!(entry.target, Target::Function(_)) && !entry.answered;
        self.entries.iter().enumerate().filter(move |it| runs(it.1)).map(|(at, it)| (at, it.flows))
    }

    /// The calls that have no answer yet. A call's ticket is `first_ticket` plus its index, with
    /// its client, its priority, and one more bit if it is traced.
    pub(crate) fn unanswered<'a>(
        &'a self,
        first_ticket: u64,
        functions: &'a [Function],
    ) -> impl Iterator<Item = Request<'a>> {
        let unanswered = (first_ticket..).zip(&self.entries).filter(|(_, entry)| !entry.answered);
        unanswered.map(move |(ticket, entry)| {
            let [id, key, arguments, end] = entry.bounds.map(|at| at as usize);
            let call = |entity, function| {
                let (key, arguments) = (&self.text[key..arguments], &self.text[arguments..end]);
                Call { entity, key, function, arguments: arguments.as_bytes() }
            };
            let action = match entry.target {
                Target::Lookup => Action::Lookup,
                Target::Function(FunctionId(index)) => {
                    let Function { entity, name, .. } = &functions[usize::from(index)];
                    Action::Run(call(entity, name))
                }
                Target::Rejected(at) => {
                    let Rejection { entity, function, .. } = &self.rejections[usize::from(at)];
                    Action::CheckId(call(entity, function))
                }
            };
            let is_traced = self.traces.contains_key(&((ticket - first_ticket) as usize));
            let ticket = entry.flows.client.ticket(entry.flows.priority().ticket(ticket));
            let ticket = if is_traced { ticket | Request::TRACED } else { ticket };
            Request { ticket, id: &self.text[id..key], action }
        })
    }

    fn memory(&self) -> usize {
        let rejections = self.rejection_bytes + self.rejections.capacity() * size_of::<Rejection>();
        self.text.capacity() + self.entries.capacity() * size_of::<Entry>() + rejections
    }
}

/// A group of accepted calls, and the writer for their replies.
pub(crate) struct Submission {
    pub(crate) calls: Calls,
    pub(crate) client: ReplyWriter,
    pub(crate) backlog: Charge,
    pub(crate) reads: Option<Charge>,
    /// When the gateway began to work on its first call.
    pub(crate) received: Instant,
    memory: Charge,
}

impl Submission {
    /// Moves this submission's share out of `admitted`.
    pub(crate) fn new(
        calls: Calls,
        client: ReplyWriter,
        admitted: &mut Charge,
        account: &Account,
    ) -> Self {
        let memory = account.bytes.charge(calls.memory());
        Self {
            backlog: admitted.split_off(calls.len()),
            reads: None,
            calls,
            client,
            received: Instant::now(),
            memory,
        }
    }

    /// Tags the call that was just added, and charges for it.
    pub(crate) fn admit_last(&mut self, tag: Tag) {
        self.calls.entries.last_mut().expect("a call was added").tag = tag;
        self.backlog.set(self.calls.len());
        self.memory.set(self.calls.memory());
    }

    /// Writes the reply of a call that is marked as answered already.
    pub(crate) fn refuse_one(&mut self, index: usize, refusal: &Refusal, metrics: &Metrics) {
        let (entry, text) = (&self.calls.entries[index], &self.calls.text);
        self.client.write(entry.tag, metrics, |out| refusal.write(Some(entry.id(text)), out));
    }

    /// Answers every unanswered call with `refusal`.
    pub(crate) fn refuse(&mut self, refusal: &Refusal, metrics: &Metrics) {
        let Calls { text, entries, .. } = &self.calls;
        for entry in entries.iter().filter(|entry| !entry.answered) {
            self.client.write(entry.tag, metrics, |out| refusal.write(Some(entry.id(text)), out));
        }
        self.calls.traces.clear();
        self.client.flush(metrics);
    }
}
