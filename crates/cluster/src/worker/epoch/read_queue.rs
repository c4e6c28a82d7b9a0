//! The reads that have arrived, and when each may begin.
//!
//! A read must see every transaction that was answered before the read was sent. This worker cannot
//! know that from its own state. The step that it is waiting for may have been an epoch's last,
//! whose cut and replies are already out, or the worker may have been evicted long ago. So a read
//! becomes eligible to run only when this worker sends its next step. The epoch's cut needs this
//! step, so the cut is appended after the read arrived. The read's reply is held for that cut, so
//! that of an evicted worker is never shown.
//!
//! Between epochs every read is eligible, since the next epoch cannot end without this worker. The
//! argument does not depend on any clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochwright_engine::{Batch, GatewayId};

use crate::ReadBatch;
use crate::overload::Client;
use crate::worker::Context;

/// A client's reads are shed once their queue is larger than this, which bounds its memory. Other
/// clients then still have a quarter as much.
const READ_QUEUE_BYTES: usize = 8 << 20;
/// The time after each step in which reads may begin, so that too many reads cannot stop the
/// calls. Between epochs they may use all the time until the next is due.
const READ_TIME_PER_STEP: Duration = Duration::from_millis(4);
/// A read is dropped after this long in the queue, since its gateway has given up on it.
const MAX_READ_WAIT: Duration = Duration::from_secs(5);
/// A read sees the time of the last epoch. If that epoch may have begun more than this long
/// before the read arrived, the read waits for the next. It is over twice the gap between idle
/// epochs, so that reads of an idle cluster do not wait.
const MAX_READ_CLOCK_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct ReadQueue {
    /// Each with the time when it arrived.
    batches: VecDeque<(ReadBatch, Duration)>,
    bytes: usize,
    bytes_by_client: BTreeMap<Client, usize>,
    /// When each gateway last sent some.
    senders: BTreeMap<GatewayId, Duration>,
    /// How many of them arrived before the last step was sent.
    eligible: usize,
    /// When the first read since that step began.
    running_since: Option<Duration>,
    last_step_at: Duration,
    /// No worker began the running epoch before this, so the epoch's time is no older.
    earliest_start: Duration,
    /// The same for the last vote on the time. It differs in an epoch without an opening, which has the time
    /// of the vote before.
    earliest_vote: Duration,
    /// The same for the last new epoch of this view, if one has finished.
    state_time: Option<Duration>,
}

impl ReadQueue {
    pub(crate) fn arrive(&mut self, cx: &mut Context, reads: ReadBatch) {
        let now = cx.now.elapsed;
        while self.batches.front().is_some_and(|(_, arrived)| now - *arrived > MAX_READ_WAIT) {
            self.pop();
        }
        self.senders.retain(|_, at| now - *at <= MAX_READ_WAIT);
        self.senders.insert(reads.batch.gateway(), now);
        if self.has_room(client(&reads.batch)) {
            self.push(reads, now);
        } else {
            cx.engine.shed_reads(&reads.batch);
        }
    }

    /// Whether this gateway may be waiting for reads that it sent here.
    pub(crate) fn came_from(&self, gateway: GatewayId) -> bool {
        self.senders.contains_key(&gateway)
    }

    fn has_room(&self, client: Client) -> bool {
        let own = self.bytes_by_client.get(&client).unwrap_or(&0);
        self.bytes + own / 4 <= READ_QUEUE_BYTES + READ_QUEUE_BYTES / 4
    }

    fn push(&mut self, reads: ReadBatch, now: Duration) {
        self.bytes += reads.batch.bytes();
        *self.bytes_by_client.entry(client(&reads.batch)).or_default() += reads.batch.bytes();
        self.batches.push_back((reads, now));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub(crate) fn step_sent(&mut self, now: Duration) {
        self.last_step_at = now;
        if self.bytes_by_client.len() > 1 {
            // All become eligible, so their order is free. Clients take turns.
            let mut turns = BTreeMap::<Client, usize>::new();
            let mut batches = Vec::from_iter(self.batches.drain(..).map(|it| {
                (*turns.entry(client(&it.0.batch)).and_modify(|turn| *turn += 1).or_default(), it)
            }));
            batches.sort_by_key(|(turn, _)| *turn);
            self.batches.extend(batches.into_iter().map(|(_, it)| it));
        }
        (self.eligible, self.running_since) = (self.batches.len(), None);
    }

    /// Other workers may have begun it long ago, but not before this one's last step in the
    /// previous epoch.
    pub(crate) fn epoch_begins(&mut self, has_opening: bool) {
        let before = std::mem::replace(&mut self.earliest_vote, self.last_step_at);
        self.earliest_start = if has_opening { self.last_step_at } else { before };
    }

    pub(crate) fn epoch_finished(&mut self) {
        self.state_time = Some(self.earliest_start);
    }

    pub(crate) fn leave_view(&mut self) {
        self.state_time = None;
    }

    /// Takes the next batch that may begin now.
    pub(crate) fn next(&mut self, cx: &Context, is_between_epochs: bool) -> Option<Batch> {
        let now = cx.now.elapsed;
        let (reads, arrived) = self.batches.front()?;
        let may_begin = (self.eligible > 0 || is_between_epochs)
            && reads.view <= cx.history.view_number()
            && self.state_time.is_some_and(|time| time + MAX_READ_CLOCK_AGE >= *arrived)
            && (is_between_epochs
                || now - *self.running_since.get_or_insert(now) < READ_TIME_PER_STEP);
        may_begin.then(|| self.pop())
    }

    fn pop(&mut self) -> Batch {
        let (ReadBatch { batch, .. }, _) = self.batches.pop_front().expect("it has a front");
        (self.bytes, self.eligible) = (self.bytes - batch.bytes(), self.eligible.saturating_sub(1));
        let own = self.bytes_by_client.get_mut(&client(&batch)).expect("the batch was counted");
        *own -= batch.bytes();
        if *own == 0 {
            self.bytes_by_client.remove(&client(&batch));
        }
        batch
    }
}

/// A gateway puts the reads of only one client in a batch.
fn client(batch: &Batch) -> Client {
    batch.requests().next().map_or(Client(0), |read| Client::of_ticket(read.ticket))
}

#[cfg(test)]
mod tests {
    use epochwright_engine::{Action, BatchWriter, GatewayId, Request};

    use super::*;

    #[test]
    fn one_clients_reads_neither_fill_the_queue_nor_all_go_before_anothers() {
        let reads = |client: Client| {
            let mut batch = BatchWriter::new(GatewayId(0));
            let id = &"a".repeat(16 << 10);
            batch.push(&Request { ticket: client.ticket(0), id, action: Action::Lookup });
            ReadBatch { view: 1, batch: Batch::verify(batch.finish().into()).unwrap() }
        };
        let (mut queue, heavy, light) = (ReadQueue::default(), Client(1), Client(2));
        while queue.has_room(heavy) {
            queue.push(reads(heavy), Duration::ZERO);
        }
        assert!(queue.has_room(light));
        queue.push(reads(light), Duration::ZERO);
        let step = |_| {
            queue.step_sent(Duration::ZERO);
            client(&queue.pop())
        };
        assert_eq!([1, 2, 3].map(step), [heavy, light, heavy]);
    }
}
