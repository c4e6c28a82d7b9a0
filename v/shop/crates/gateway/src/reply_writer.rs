//! The buffers in which reply lines wait for their clients. Their memory is charged to a budget.

use bytes::Bytes;
use futures::channel::mpsc;
use hyper::StatusCode;

use crate::backpressure::{Budget, Charge};
use crate::metrics::Metrics;
use crate::tuning::TUNING;

/// Identifies the client of a call, in a submission that holds the calls of many clients.
pub(crate) type Tag = u32;

/// Whole reply lines.
pub(crate) struct Chunk {
    text: Bytes,
    pub(crate) lines: Vec<Line>,
    _memory: Charge,
}

pub(crate) struct Line {
    tag: Tag,
    pub(crate) status: StatusCode,
    length: usize,
}

impl Chunk {
    pub(crate) fn into_lines(mut self) -> impl Iterator<Item = (Tag, StatusCode, Bytes)> {
        let (lines, mut text) = (std::mem::take(&mut self.lines), Bytes::from(self));
        lines.into_iter().map(move |line| (line.tag, line.status, text.split_to(line.length)))
    }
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

/// A large reply line. It is held and charged once, however many calls it answers.
pub(crate) struct SharedLine {
    text: Bytes,
    status: StatusCode,
}

impl SharedLine {
    pub(crate) fn new(
        first_client: &ReplyWriter,
        line: impl FnOnce(&mut Vec<u8>) -> StatusCode,
    ) -> Self {
        let mut text = Vec::new();
        let status = line(&mut text);
        text.shrink_to_fit();
        let _memory = first_client.unread().charge(text.len());
        Self { text: Chunk { text: text.into(), lines: Vec::new(), _memory }.into(), status }
    }
}

/// The budget for unread replies bounds the chunks, so the dispatcher never waits for a slow
/// client.
pub(crate) type Chunks = mpsc::UnboundedReceiver<Chunk>;

/// Buffers the reply lines for one batch, or for one token's calls at a batcher.
pub(crate) struct ReplyWriter {
    sender: mpsc::UnboundedSender<Chunk>,
    text: Vec<u8>,
    lines: Vec<Line>,
    memory: Charge,
}

impl ReplyWriter {
    pub(crate) fn new(sender: mpsc::UnboundedSender<Chunk>, unread: &Budget) -> Self {
        Self { sender, text: Vec::new(), lines: Vec::new(), memory: unread.charge(0) }
    }

    /// The token's share of the unread replies.
    pub(crate) fn unread(&self) -> &Budget {
        self.memory.budget()
    }

    /// Small requests can ask for any amount of large replies, so limiting requests does not bound
    /// them.
    pub(crate) fn takes_large_reply(&self) -> bool {
        !self.unread().is_heavy(TUNING.backlog.unread_bytes)
    }

    pub(crate) fn is_gone(&self) -> bool {
        self.sender.is_closed()
    }

    pub(crate) fn has_lines(&self) -> bool {
        !self.lines.is_empty()
    }

    /// Reserves memory for this many replies of ordinary size.
    pub(crate) fn expect(&mut self, lines: usize) {
        self.text.reserve(lines * 128);
        self.lines.reserve(lines);
    }

    pub(crate) fn write(
        &mut self,
        tag: Tag,
        metrics: &Metrics,
        line: impl FnOnce(&mut Vec<u8>) -> StatusCode,
    ) {
        let start = self.text.len();
        let status = line(&mut self.text);
        self.lines.push(Line { tag, status, length: self.text.len() - start });
        if self.text.len() >= TUNING.http.chunk_bytes {
            self.flush(metrics);
        }
    }

    pub(crate) fn share(&mut self, tag: Tag, metrics: &Metrics, line: &SharedLine) {
        let SharedLine { text, status } = line;
        metrics.replied(*status, 1);
        let bytes = size_of::<Chunk>() + size_of::<Line>();
        self.memory.set(bytes);
        let (text, _memory) = (text.clone(), self.memory.split_off(bytes));
        let lines = vec![Line { tag, status: *status, length: text.len() }];
        let _ = self.sender.unbounded_send(Chunk { text, lines, _memory });
    }

    pub(crate) fn flush(&mut self, metrics: &Metrics) {
        if self.has_lines() {
            metrics.replied_all(self.lines.iter().map(|line| line.status));
            let (text, lines) = (std::mem::take(&mut self.text), std::mem::take(&mut self.lines));
            let bytes = text.capacity() + lines.capacity() * size_of::<Line>();
            self.memory.set(bytes);
            let _memory = self.memory.split_off(bytes);
            // If the client has disconnected, its replies are dropped.
            let _ = self.sender.unbounded_send(Chunk { text: text.into(), lines, _memory });
        }
    }
}
