//! Checked calls on their way in, and reply lines on their way out.

use bytes::Bytes;
use epochwright_engine::{Call, Function, FunctionId, Request};
use futures::channel::mpsc;
use hyper::StatusCode;

use crate::admission::{Admission, Charge};
use crate::limits;
use crate::metrics::Metrics;
use crate::outcome::Refusal;

/// Calls from one HTTP request, packed into two allocations.
#[derive(Default)]
pub(crate) struct Calls {
    /// Each call's ID, key and canonical arguments.
    text: String,
    entries: Vec<Entry>,
}

/// Where one call's parts start and end in the text.
struct Entry {
    bounds: [u32; 4],
    /// `None` for a lookup.
    function: Option<FunctionId>,
    answered: bool,
}

impl Calls {
    pub(crate) fn with_capacity(calls: usize, bytes: usize) -> Self {
        Self { text: String::with_capacity(bytes), entries: Vec::with_capacity(calls) }
    }

    pub(crate) fn lookup(id: &str) -> Self {
        let end = id.len() as u32;
        let entry = Entry { bounds: [0, end, end, end], function: None, answered: false };
        Self { text: id.to_owned(), entries: vec![entry] }
    }

    /// Adds a call, unless `write_arguments` refuses it. That may only add to the text it is given.
    pub(crate) fn push(
        &mut self,
        id: &str,
        key: &str,
        function: FunctionId,
        write_arguments: impl FnOnce(&mut String) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let start = self.text.len();
        self.text.extend([id, key]);
        let arguments = self.text.len();
        write_arguments(&mut self.text).inspect_err(|_| self.text.truncate(start))?;
        let bounds = [start, start + id.len(), arguments, self.text.len()].map(|at| at as u32);
        self.entries.push(Entry { bounds, function: Some(function), answered: false });
        Ok(())
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.len() == limits::SUBMISSION_CALLS || self.text.len() >= limits::SUBMISSION_BYTES
    }

    pub(crate) fn text_bytes(&self) -> usize {
        self.text.len()
    }

    /// Marks a call as answered and returns its ID, the first time.
    pub(crate) fn answer(&mut self, index: usize) -> Option<&str> {
        let entry = self.entries.get_mut(index).filter(|entry| !entry.answered)?;
        entry.answered = true;
        Some(&self.text[entry.bounds[0] as usize..entry.bounds[1] as usize])
    }

    /// The calls that have no answer yet. A call's ticket is `first_ticket` plus its index.
    pub(crate) fn unanswered<'a>(
        &'a self,
        first_ticket: u64,
        functions: &'a [Function],
    ) -> impl Iterator<Item = Request<'a>> {
        let unanswered = (first_ticket..).zip(&self.entries).filter(|(_, entry)| !entry.answered);
        unanswered.map(|(ticket, entry)| {
            let [id, key, arguments, end] = entry.bounds.map(|at| at as usize);
            let call = entry.function.map(|FunctionId(index)| {
                let Function { entity, name, .. } = &functions[usize::from(index)];
                let (key, arguments) = (&self.text[key..arguments], &self.text[arguments..end]);
                Call { entity, key, function: name, arguments: arguments.as_bytes() }
            });
            Request { ticket, id: &self.text[id..key], call }
        })
    }

    fn unanswered_ids(&self) -> impl Iterator<Item = &str> {
        let unanswered = self.entries.iter().filter(|entry| !entry.answered);
        unanswered.map(|entry| &self.text[entry.bounds[0] as usize..entry.bounds[1] as usize])
    }
}

/// Calls that were let in, and the way back to their client.
pub(crate) struct Submission {
    pub(crate) calls: Calls,
    pub(crate) client: Client,
    pub(crate) backlog: Charge,
    _memory: Charge,
}

impl Submission {
    /// Takes its share of `admitted`.
    pub(crate) fn new(
        calls: Calls,
        client: Client,
        admitted: &mut Charge,
        admission: &Admission,
    ) -> Self {
        let bytes = calls.text.capacity() + calls.entries.capacity() * size_of::<Entry>();
        let backlog = admitted.split_off(calls.len());
        Self { calls, client, backlog, _memory: admission.backlog_bytes.charge(bytes) }
    }

    /// Tells the client about every call that has no answer yet.
    pub(crate) fn refuse(&mut self, refusal: &Refusal, metrics: &Metrics) {
        for id in self.calls.unanswered_ids() {
            self.client.write(metrics, |out| refusal.write(Some(id), out));
        }
        self.client.flush();
    }
}

/// Whole reply lines.
pub(crate) struct Chunk {
    text: Vec<u8>,
    pub(crate) lines: usize,
    /// That of the last line.
    pub(crate) status: StatusCode,
    _memory: Charge,
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

/// The memory stays charged until the connection has written it.
impl From<Chunk> for Bytes {
    fn from(chunk: Chunk) -> Self {
        Self::from_owner(chunk)
    }
}

/// Chunks are bounded by [`Admission::unread_bytes`], so that nobody ever waits for a slow client.
pub(crate) type Chunks = mpsc::UnboundedReceiver<Chunk>;

/// Gathers reply lines for one HTTP response.
pub(crate) struct Client {
    sender: mpsc::UnboundedSender<Chunk>,
    text: Vec<u8>,
    lines: usize,
    status: StatusCode,
    memory: Charge,
}

impl Client {
    pub(crate) fn new(sender: mpsc::UnboundedSender<Chunk>, admission: &Admission) -> Self {
        let memory = admission.unread_bytes.charge(0);
        Self { sender, text: Vec::new(), lines: 0, status: StatusCode::OK, memory }
    }

    pub(crate) fn is_gone(&self) -> bool {
        self.sender.is_closed()
    }

    pub(crate) fn has_lines(&self) -> bool {
        self.lines > 0
    }

    /// Makes room for the given number of ordinary replies.
    pub(crate) fn expect(&mut self, lines: usize) {
        self.text.reserve(lines * 128);
    }

    pub(crate) fn write(
        &mut self,
        metrics: &Metrics,
        line: impl FnOnce(&mut Vec<u8>) -> StatusCode,
    ) {
        self.status = line(&mut self.text);
        self.lines += 1;
        metrics.replied(self.status, 1);
        if self.text.len() >= limits::CHUNK_BYTES {
            self.flush();
        }
    }

    pub(crate) fn flush(&mut self) {
        if self.has_lines() {
            let (text, lines) = (std::mem::take(&mut self.text), std::mem::take(&mut self.lines));
            self.memory.set(text.capacity());
            let _memory = self.memory.split_off(text.capacity());
            // If the client has gone, so have its replies.
            let _ = self.sender.unbounded_send(Chunk { text, lines, status: self.status, _memory });
        }
    }
}
