//! The watches of one connection thread, and when each of their streams may write.
//!
//! A write costs far more than a message does, and the thread also serves calls. So streams take turns, a
//! few at a time, and each then rests for a moment while its values gather. When there are more changes
//! than the thread can write, the queue grows to one entry for each stream, and watchers skip values.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use epochwright_cluster::shared_reads::WatcherId;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::mailbox::Mailbox;
use super::{Command, SLOTS, Updates};
use crate::backpressure::{Budget, is_nearly};
use crate::submission::Calls;
use crate::tuning::TUNING;

pub(crate) struct Hub {
    /// Only one thread takes this lock.
    streams: Mutex<Streams>,
    commands: mpsc::UnboundedSender<Command>,
    memory: Budget,
}

struct Streams {
    /// By the ID of their first watcher.
    mailboxes: HashMap<WatcherId, Arc<Mailbox>>,
    next_id: WatcherId,
}

impl Hub {
    pub(super) fn new(
        next_id: WatcherId,
        commands: mpsc::UnboundedSender<Command>,
        memory: Budget,
    ) -> Self {
        Self { streams: Streams { mailboxes: HashMap::new(), next_id }.into(), commands, memory }
    }

    /// The calls are those of the mailbox's first slots.
    pub(super) fn start(&self, mailbox: Arc<Mailbox>, calls: Calls) -> Range<WatcherId> {
        let Streams { mailboxes, next_id } = &mut *self.streams.lock();
        let ids = *next_id..*next_id + calls.len() as u64;
        *next_id += SLOTS;
        mailboxes.insert(ids.start, mailbox);
        let _ = self.commands.send(Command::Start(ids.clone(), calls));
        ids
    }

    pub(super) fn stop(&self, ids: Range<WatcherId>) {
        self.streams.lock().mailboxes.remove(&ids.start);
        let _ = self.commands.send(Command::Stop(ids));
    }

    pub(super) async fn run(&self, mut updates: mpsc::UnboundedReceiver<Updates>) {
        let mut queue = VecDeque::new();
        let mut resting = VecDeque::<(Instant, Arc<Mailbox>)>::new();
        loop {
            if queue.is_empty() {
                let rested = resting.front().map(|(until, _)| *until);
                tokio::select! {
                    Some(some) = updates.recv() => self.put(some, &mut queue),
                    () = async { sleep_until(rested.expect("it is polled")).await }, if rested.is_some() => {}
                    else => return,
                }
            }
            for _ in 0..updates.len() {
                updates.try_recv().into_iter().for_each(|some| self.put(some, &mut queue));
            }
            let now = Instant::now();
            while let Some((_, mailbox)) = resting.pop_front_if(|(until, _)| *until <= now) {
                queue.extend(mailbox.end_rest().then_some(mailbox));
            }
            for mailbox in queue.drain(..queue.len().min(TUNING.watches.streams_at_once)) {
                mailbox.give_turn();
                resting.push_back((now + TUNING.watches.rest, mailbox));
            }
            // Those streams write, and the thread's other connections are served.
            tokio::task::yield_now().await;
        }
    }

    fn put(&self, updates: Updates, queue: &mut VecDeque<Arc<Mailbox>>) {
        let mailboxes = &self.streams.lock().mailboxes;
        let is_short = is_nearly(self.memory.used(), TUNING.backlog.unread_bytes);
        for (value, ids) in updates {
            for id in ids {
                if let Some(mailbox) = mailboxes.get(&(id - id % SLOTS))
                    && mailbox.put((id % SLOTS) as usize, &value, is_short)
                {
                    queue.push_back(mailbox.clone());
                }
            }
        }
    }
}
