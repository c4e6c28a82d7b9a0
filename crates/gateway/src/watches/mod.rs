//! Takes the values of watches from the task of reads to their clients.
//!
//! ```text
//! reads ─ Publisher ─▶ each connection thread's Hub ─▶ each response's Mailbox ─▶ WatchStream ─▶ client
//! ```
//!
//! A value is written out once, and each thread gets one message with all the values of an epoch. A mailbox
//! has one slot for each watch of its response, and a new value replaces the old. So a slow client gets only
//! the newest, and holds up nothing.

mod hub;
mod mailbox;
mod stream;

use std::ops::Range;
use std::sync::Arc;

use epochwright_cluster::shared_reads::WatcherId;
use epochwright_engine::Answer;
use tokio::sync::mpsc;

pub(crate) use self::hub::Hub;
pub(crate) use self::stream::{Lease, WatchStream, Watches};
use crate::backpressure::{Budget, Charge};
use crate::limits;
use crate::outcome::{Unlabelled, for_public};
use crate::submission::Calls;
use crate::tuning::TUNING;

/// A watcher's ID has its thread, then the number of its stream on that thread, then its slot.
const THREAD_SHIFT: u32 = 54;
const SLOTS: u64 = limits::BATCH_LINES.next_power_of_two() as u64;

/// What a connection thread tells the task of reads.
pub(crate) enum Command {
    /// With a call for each ID.
    Start(Range<WatcherId>, Calls),
    Stop(Range<WatcherId>),
}

/// A reply, for any number of watchers.
struct Value {
    text: Unlabelled,
    /// What the public gets in its place, if that differs.
    for_public: Option<Arc<Value>>,
    _memory: Option<Charge>,
}

impl From<Unlabelled> for Value {
    fn from(text: Unlabelled) -> Self {
        Self { text, for_public: None, _memory: None }
    }
}

type Updates = Vec<(Arc<Value>, Vec<WatcherId>)>;

pub(crate) struct Publisher {
    /// By thread, each with what it has yet to be sent.
    hubs: Vec<(mpsc::UnboundedSender<Updates>, Updates)>,
    commands: mpsc::UnboundedSender<Command>,
    /// The memory of the values that clients have yet to take.
    memory: Budget,
}

impl Publisher {
    pub(crate) fn new(commands: mpsc::UnboundedSender<Command>) -> Self {
        Self { hubs: Vec::new(), commands, memory: Budget::default() }
    }

    /// Returns a hub and its task, which must run on the thread that serves its connections.
    pub(crate) fn add_hub(&mut self) -> (Arc<Hub>, impl Future<Output = ()> + use<>) {
        let (sender, updates) = mpsc::unbounded_channel();
        let first_id = (self.hubs.len() as u64).checked_mul(1 << THREAD_SHIFT);
        let first_id = first_id.expect("a gateway has at most 1,024 threads");
        self.hubs.push((sender, Vec::new()));
        let hub = Arc::new(Hub::new(first_id, self.commands.clone(), self.memory.clone()));
        (hub.clone(), async move { hub.run(updates).await })
    }

    /// If so, large values must wait.
    pub(crate) fn is_full(&self) -> bool {
        self.memory.used() >= TUNING.backlog.unread_bytes
    }

    pub(crate) fn add(&mut self, answer: Answer<'_>, watchers: Vec<WatcherId>) {
        if watchers.is_empty() {
            return;
        }
        let (text, shown) = (Unlabelled::of(answer), for_public(answer));
        let differs = matches!(answer, Answer::Aborted { .. }) && shown != answer;
        let for_public = differs.then(|| Arc::new(Unlabelled::of(shown).into()));
        let _memory = Some(self.memory.charge(text.bytes()));
        let value = Arc::new(Value { text, for_public, _memory });
        for ids in watchers.chunk_by(|one, next| one >> THREAD_SHIFT == next >> THREAD_SHIFT) {
            self.hubs[(ids[0] >> THREAD_SHIFT) as usize].1.push((value.clone(), ids.to_vec()));
        }
    }

    pub(crate) fn flush(&mut self) {
        for (hub, updates) in self.hubs.iter_mut().filter(|(_, updates)| !updates.is_empty()) {
            // Sending fails only if the gateway is stopping.
            let _ = hub.send(std::mem::take(updates));
        }
    }
}
