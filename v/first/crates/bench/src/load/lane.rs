//! One thread's share of the calls: decides what to send and when, and records what comes back.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::iter::Peekable;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::{LocalSet, spawn_local};
use tokio::time::MissedTickBehavior;

use super::Sender;
use super::exchange::Exchange;
use super::gateways::Gateways;
use super::tally::Counts;
use crate::call::{Answer, Call};
use crate::history::{Ask, Attempts, Micros, Purpose, Record, Recorder, Reply};
use crate::options::Transport;

const TICK: Micros = 1_000;
const TALLY_EVERY: Micros = 50_000;
/// The wait before the second attempt, the third and so on. The last one repeats.
const BACKOFFS: [Micros; 6] = [20_000, 50_000, 100_000, 250_000, 500_000, 1_000_000];
/// Limits are on weight: a call weighs 1, and about 1 more for each KiB that it carries.
const BATCH_WEIGHT: usize = 2_000;
const MAX_IN_FLIGHT: usize = 4_096;
/// With more HTTP requests than this in flight, batches get rarer and larger, so that a stalled
/// cluster is not also flooded with connections.
const EASY_IN_FLIGHT: usize = 128;

#[derive(Clone, Copy)]
pub(crate) struct Task {
    pub id: u64,
    pub ask: Ask,
    pub purpose: Purpose,
    pub due: Micros,
    /// Never put it in a batch.
    pub alone: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Pace {
    pub transport: Transport,
    /// No new call is started while the unanswered ones weigh this much.
    pub max_open: usize,
    pub keep: Keep,
}

/// The answers that the caller wants back. All go into the history in any case.
#[derive(Clone, Copy)]
pub(crate) enum Keep {
    Nothing,
    Purchases { one_in: u64 },
    Everything,
}

/// A task that has been sent at least once.
pub(super) struct Open {
    pub task: Task,
    sent: Micros,
    attempts: Attempts,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Failure {
    Refused,
    Lost,
}

pub(super) struct Lane {
    pub sender: Arc<Sender>,
    pub gateways: Gateways,
    pace: Pace,
    books: RefCell<Books>,
}

struct Books {
    recorder: Recorder,
    counts: Counts,
    kept: Vec<Answer>,
    open_weight: usize,
    /// Calls waiting for another attempt, with its time. One queue for each backoff keeps each sorted.
    waiting: [VecDeque<(Micros, Open)>; BACKOFFS.len()],
    deferred: VecDeque<Open>,
    last_progress: Micros,
}

/// Sends the tasks, which come in the order in which they are due, and returns once all have been
/// recorded. If it runs out of patience, the tasks not yet started are dropped.
pub(crate) fn drive(
    sender: Arc<Sender>,
    recorder: Recorder,
    pace: Pace,
    tasks: impl Iterator<Item = Task>,
) -> std::io::Result<Vec<Answer>> {
    let books = RefCell::new(Books {
        recorder,
        counts: Counts::default(),
        kept: Vec::new(),
        open_weight: 0,
        waiting: Default::default(),
        deferred: VecDeque::new(),
        last_progress: sender.clock.now(),
    });
    let gateways = Gateways::new(&sender.gateways, pace.transport);
    let lane = Rc::new(Lane { sender, gateways, pace, books });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    LocalSet::new().block_on(&runtime, lane.run(tasks.peekable()));
    Ok(std::mem::take(&mut lane.books.borrow_mut().kept))
}

impl Lane {
    async fn run(self: &Rc<Self>, mut tasks: Peekable<impl Iterator<Item = Task>>) {
        let patience = self.sender.options.patience.as_micros() as Micros;
        let mut ticks = tokio::time::interval(Duration::from_micros(TICK));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut last_dispatch, mut last_tally) = (0, 0);
        loop {
            ticks.tick().await;
            let now = self.sender.clock.now();
            let mut books = self.books.borrow_mut();
            if now - last_tally >= TALLY_EVERY {
                self.sender.tally.counts.lock().absorb(&mut books.counts);
                last_tally = now;
            }
            if books.open_weight == 0 {
                if tasks.peek().is_none() && books.deferred.is_empty() {
                    break;
                }
                books.last_progress = now;
            }
            if now - books.last_progress > patience {
                if self.gateways.in_flight() == 0 {
                    break;
                }
            } else if now - last_dispatch >= self.pause() {
                self.dispatch(std::iter::from_fn(|| books.next(&mut tasks, now, self.pace)));
                last_dispatch = now;
            }
        }
        self.abandon_the_rest();
        self.sender.tally.counts.lock().absorb(&mut self.books.borrow_mut().counts);
    }

    /// The time to leave between batches, beyond the tick.
    fn pause(&self) -> Micros {
        let crowding = (self.gateways.in_flight() / EASY_IN_FLIGHT) as Micros;
        if self.pace.transport == Transport::Batch { 2 * TICK * crowding * crowding } else { 0 }
    }

    fn dispatch(self: &Rc<Self>, mut ready: impl Iterator<Item = Open>) {
        let (mut batch, mut weight) = (Vec::new(), 0);
        let send =
            |batch: Vec<Open>| drop(spawn_local(Exchange::new(self.clone(), batch).run(true)));
        while self.gateways.in_flight() < MAX_IN_FLIGHT
            && let Some(open) = ready.next()
        {
            if self.pace.transport == Transport::Batch && !open.task.alone {
                weight += open.task.weight();
                batch.push(open);
            } else {
                spawn_local(Exchange::new(self.clone(), [open]).run(false));
            }
            if weight >= BATCH_WEIGHT {
                send(std::mem::take(&mut batch));
                weight = 0;
            }
        }
        if !batch.is_empty() {
            send(batch);
        }
    }

    pub(super) fn settle(&self, Open { task, sent, attempts }: Open, reply: Reply, now: Micros) {
        let books = &mut *self.books.borrow_mut();
        books.open_weight -= task.weight();
        books.last_progress = now;
        books.counts.settled += 1;
        match &reply {
            Reply::Final { answer, .. } if task.purpose == Purpose::Load => {
                if let Answer::Aborted(_) = answer {
                    books.counts.aborted += 1;
                } else {
                    books.counts.committed += 1;
                    books.counts.commit_latency += now - task.due;
                }
            }
            Reply::Improper(text) => {
                books.counts.failed += 1;
                self.complain(text.to_string());
            }
            Reply::Missing => books.counts.failed += 1,
            _ => {}
        }
        if let Reply::Final { answer, .. } = &reply
            && self.pace.keep.wants(task.id, answer)
        {
            books.kept.push(answer.clone());
        }
        let Task { id, ask, purpose, due, .. } = task;
        let (lag, wait) = (sent - due, now - sent);
        books.recorder.write(Record { id, ask, purpose, sent, lag, wait, attempts, reply });
    }

    pub(super) fn retry(&self, mut open: Open, failure: Failure, now: Micros) {
        let books = &mut *self.books.borrow_mut();
        let Attempts { refused, lost } = &mut open.attempts;
        let backoff = (usize::from(*refused) + usize::from(*lost)).min(BACKOFFS.len() - 1);
        let attempts = if failure == Failure::Refused { refused } else { lost };
        *attempts = attempts.saturating_add(1);
        if failure == Failure::Refused && open.task.purpose == Purpose::Load {
            books.counts.refused += u64::from(*attempts == 1);
            if self.sender.options.defer_refused {
                open.task.purpose = Purpose::Deferred;
                books.open_weight -= open.task.weight();
                return books.deferred.push_back(open);
            }
        }
        books.waiting[backoff].push_back((now + BACKOFFS[backoff], open));
    }

    /// Records a line that answers no call of its batch.
    pub(super) fn record_stray_line(&self, line: &[u8]) {
        self.books.borrow_mut().recorder.write(Record {
            id: 0,
            ask: Ask::Lookup,
            purpose: Purpose::Echo,
            sent: self.sender.clock.now(),
            lag: 0,
            wait: 0,
            attempts: Attempts::default(),
            reply: Reply::Stray(Reply::excerpt(line)),
        });
    }

    pub(super) fn complain(&self, trouble: String) {
        *self.sender.tally.trouble.lock() = Some(trouble);
    }

    fn abandon_the_rest(&self) {
        let mut books = self.books.borrow_mut();
        let mut rest: Vec<_> = books.deferred.drain(..).collect();
        books.open_weight += rest.iter().map(|open| open.task.weight()).sum::<usize>();
        rest.extend(
            books.waiting.iter_mut().flat_map(|queue| queue.drain(..)).map(|(_, open)| open),
        );
        drop(books);
        let now = self.sender.clock.now();
        rest.into_iter().for_each(|open| self.settle(open, Reply::Missing, now));
    }
}

impl Books {
    /// The next call to send now: a retry, or else a new call, or at the very end a deferred one.
    fn next(
        &mut self,
        tasks: &mut Peekable<impl Iterator<Item = Task>>,
        now: Micros,
        pace: Pace,
    ) -> Option<Open> {
        let mut queues = self.waiting.iter_mut();
        if let Some((_, open)) = queues.find_map(|queue| queue.pop_front_if(|(due, _)| *due <= now))
        {
            return Some(open);
        }
        let open = match tasks.peek() {
            Some(_) if self.open_weight < pace.max_open => {
                let task = tasks.next_if(|task| task.due <= now)?;
                Open { task, sent: now, attempts: Attempts::default() }
            }
            None if self.open_weight < 4 * BATCH_WEIGHT => self.deferred.pop_front()?,
            _ => return None,
        };
        self.open_weight += open.task.weight();
        Some(open)
    }
}

impl Task {
    fn weight(&self) -> usize {
        match self.ask {
            Ask::Call(Call::SetProfile { profile, .. }) => 1 + profile.bytes as usize / 1024,
            Ask::Call(Call::GetProfile { .. }) => 30,
            Ask::Call(
                Call::OpenSection { seats: keys, .. } | Call::Report { wallets: keys, .. },
            ) => 1 + usize::from(keys.count) / 64,
            _ => 1,
        }
    }
}

impl Keep {
    fn wants(self, id: u64, answer: &Answer) -> bool {
        match self {
            Self::Nothing => false,
            // Hashed, because workloads choose the kind of call by its number.
            Self::Purchases { one_in } => {
                !answer.tickets_bought().is_empty()
                    && xxhash_rust::xxh3::xxh3_64(&id.to_le_bytes()).is_multiple_of(one_in)
            }
            Self::Everything => true,
        }
    }
}
