//! One thread's share of the calls. It decides what to send and when, and records the replies.

use std::cell::{Cell, RefCell};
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
use crate::history::{Attempts, Micros, Purpose, Record, Recorder, Reply, RequestKind};
use crate::options::Transport;

const TICK: Micros = 1_000;
/// How far the cluster's time may be from this machine's.
pub(crate) const CLOCK_TOLERANCE: Micros = 2_000_000;
const TALLY_EVERY: Micros = 50_000;
/// The wait before the second attempt, the third and so on. The last one repeats.
const BACKOFFS: [Micros; 6] = [20_000, 50_000, 100_000, 250_000, 500_000, 1_000_000];
/// After `overloaded`, a call of the load waits at least this one of them, much as the clients do.
const BACKOFF_IN_OVERLOAD: usize = 3;
/// Limits are on weight: a call weighs 1, plus about 1 for each KiB that it carries.
const BATCH_WEIGHT: usize = 2_000;
/// With more HTTP requests than this in flight, batches get rarer and larger, so that a stalled
/// cluster does not also get a burst of connections.
const EASY_IN_FLIGHT: usize = 128;

#[derive(Clone, Copy)]
pub(crate) struct Task {
    pub id: u64,
    /// The Unix second after which the ID expires, if it does.
    pub until: Option<u32>,
    pub ask: RequestKind,
    pub purpose: Purpose,
    pub due: Micros,
    /// Whether the call must never be put in a batch.
    pub alone: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Pace {
    pub transport: Transport,
    /// No new call is started while the unanswered ones weigh this much.
    pub max_open: usize,
    /// The most HTTP requests in flight.
    pub max_in_flight: usize,
    /// The connections to open before the first call is due, as if the clients were already
    /// connected.
    pub first_connections: usize,
    pub keep: Keep,
    /// When to give up, even if replies still come.
    pub deadline: Option<Micros>,
}

/// Which answers the caller wants returned. All answers go into the history in any case.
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

impl Open {
    pub(super) fn is_retry(&self) -> bool {
        self.attempts.refused > 0 || self.attempts.lost > 0
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Failure {
    Refused { overloaded: bool },
    Lost,
}

pub(super) struct SendLoop {
    pub sender: Arc<Sender>,
    pub gateways: Gateways,
    pace: Pace,
    queue: RefCell<SendQueue>,
    /// How many calls the next batch is given room for.
    likely_batch: Cell<usize>,
}

struct SendQueue {
    recorder: Recorder,
    counts: Counts,
    kept: Vec<Answer>,
    open_weight: usize,
    /// Calls that wait for another attempt, with its time. There is one queue for each backoff, so
    /// each queue stays sorted.
    waiting: [VecDeque<(Micros, Open)>; BACKOFFS.len()],
    deferred: VecDeque<Open>,
    last_progress: Micros,
}

/// Sends the tasks, which must be in the order in which they are due, and returns once all have
/// been recorded. If no final reply arrives for `--give-up-after`, or the deadline passes, the
/// tasks that have not started are dropped.
pub(crate) fn drive(
    sender: Arc<Sender>,
    recorder: Recorder,
    pace: Pace,
    tasks: impl Iterator<Item = Task>,
) -> std::io::Result<Vec<Answer>> {
    let queue = RefCell::new(SendQueue {
        recorder,
        counts: Counts::default(),
        kept: Vec::new(),
        open_weight: 0,
        waiting: Default::default(),
        deferred: VecDeque::new(),
        last_progress: sender.clock.now(),
    });
    let gateways = Gateways::new(&sender.target, pace.transport, pace.max_in_flight);
    let send_loop = Rc::new(SendLoop { sender, gateways, pace, queue, likely_batch: Cell::new(0) });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (local, watcher) = (LocalSet::new(), send_loop.clone());
    local.spawn_local(async move { watcher.gateways.watch().await });
    local.block_on(&runtime, send_loop.run(tasks.peekable()));
    Ok(std::mem::take(&mut send_loop.queue.borrow_mut().kept))
}

impl SendLoop {
    async fn run(self: &Rc<Self>, mut tasks: Peekable<impl Iterator<Item = Task>>) {
        let early = tasks.peek().map_or(0, |task| task.due.saturating_sub(self.sender.clock.now()));
        let opening = self.gateways.open(self.pace.first_connections);
        let _ = tokio::time::timeout(Duration::from_micros(early), opening).await;

        let give_up_after = self.sender.options.give_up_after.as_micros() as Micros;
        let mut ticks = tokio::time::interval(Duration::from_micros(TICK));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut last_dispatch, mut last_tally) = (0, 0);
        loop {
            ticks.tick().await;
            let now = self.sender.clock.now();
            let mut queue = self.queue.borrow_mut();
            if now - last_tally >= TALLY_EVERY {
                self.sender.tally.counts.lock().absorb(&mut queue.counts);
                last_tally = now;
            }
            if queue.open_weight == 0 {
                if tasks.peek().is_none() && queue.deferred.is_empty() {
                    break;
                }
                queue.last_progress = now;
            }
            let is_overdue = self.pace.deadline.is_some_and(|deadline| now > deadline);
            if is_overdue || now - queue.last_progress > give_up_after {
                if self.gateways.in_flight() == 0 {
                    break;
                }
            } else if now - last_dispatch >= self.pause() {
                self.dispatch(std::iter::from_fn(|| queue.next(&mut tasks, now, self.pace)));
                last_dispatch = now;
            }
        }
        self.abandon_the_rest();
        self.sender.tally.counts.lock().absorb(&mut self.queue.borrow_mut().counts);
    }

    /// The time to leave between batches, beyond the tick.
    fn pause(&self) -> Micros {
        let excess = (self.gateways.in_flight() / EASY_IN_FLIGHT) as Micros;
        if self.pace.transport == Transport::Batch { 2 * TICK * excess * excess } else { 0 }
    }

    fn dispatch(self: &Rc<Self>, mut ready: impl Iterator<Item = Open>) {
        let (mut batch, mut weight) = (Vec::<Open>::new(), 0);
        let send = |batch: Vec<Open>| {
            self.likely_batch.set(batch.len() + batch.len() / 8);
            spawn_local(Exchange::new(self.clone(), batch).run(true));
        };
        while self.gateways.in_flight() < self.pace.max_in_flight
            && let Some(open) = ready.next()
        {
            if self.pace.transport == Transport::Batch && !open.task.alone {
                // A header marks a whole batch as retries.
                if batch.last().is_some_and(|last| last.is_retry() != open.is_retry()) {
                    send(std::mem::take(&mut batch));
                    weight = 0;
                }
                if batch.is_empty() {
                    batch.reserve(self.likely_batch.get());
                }
                weight += open.task.weight();
                batch.push(open);
            } else {
                spawn_local(Exchange::new(self.clone(), vec![open]).run(false));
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
        let reply = task.check_expiry(reply, [sent, now].map(|at| self.sender.clock.origin + at));
        let queue = &mut *self.queue.borrow_mut();
        queue.open_weight -= task.weight();
        queue.last_progress = now;
        queue.counts.settled += 1;
        match &reply {
            Reply::Final { answer, .. } if task.purpose == Purpose::Load => {
                if let Answer::Aborted(_) = answer {
                    queue.counts.aborted += 1;
                } else {
                    queue.counts.committed += 1;
                    queue.counts.commit_latency += now - task.due;
                }
            }
            Reply::Improper(text) => {
                queue.counts.failed += 1;
                self.complain(text.to_string());
            }
            Reply::Missing => queue.counts.failed += 1,
            _ => {}
        }
        if let RequestKind::Call(Call::PlaceHold { .. }) = task.ask
            && let Reply::Final { answer: Answer::TicketKey(_), .. } = reply
        {
            queue.counts.holds += u64::from(task.purpose != Purpose::Duplicate);
        }
        if let Reply::Final { answer, .. } = &reply
            && self.pace.keep.wants(task.id, answer)
        {
            queue.kept.push(answer.clone());
        }
        let Task { id, ask, purpose, due, .. } = task;
        let (lag, wait) = (sent - due, now - sent);
        queue.recorder.write(Record { id, ask, purpose, sent, lag, wait, attempts, reply });
    }

    pub(super) fn retry(&self, mut open: Open, failure: Failure, now: Micros) {
        let queue = &mut *self.queue.borrow_mut();
        let Attempts { refused, lost } = &mut open.attempts;
        let mut backoff = (usize::from(*refused) + usize::from(*lost)).min(BACKOFFS.len() - 1);
        let attempts = if failure == Failure::Lost { lost } else { refused };
        *attempts = attempts.saturating_add(1);
        if let Failure::Refused { overloaded } = failure
            && open.task.purpose == Purpose::Load
        {
            if overloaded {
                backoff = backoff.max(BACKOFF_IN_OVERLOAD);
            }
            queue.counts.refused += u64::from(*attempts == 1);
            if self.sender.options.defer_refused {
                open.task.purpose = Purpose::Deferred;
                queue.open_weight -= open.task.weight();
                return queue.deferred.push_back(open);
            }
        }
        queue.waiting[backoff].push_back((now + BACKOFFS[backoff], open));
    }

    /// Records a line that answers no call of its batch.
    pub(super) fn record_stray_line(&self, line: &[u8]) {
        self.queue.borrow_mut().recorder.write(Record {
            id: 0,
            ask: RequestKind::Lookup,
            purpose: Purpose::Duplicate,
            sent: self.sender.clock.now(),
            lag: 0,
            wait: 0,
            attempts: Attempts::default(),
            reply: Reply::Stray(Reply::excerpt(line)),
        });
    }

    pub(super) fn complain(&self, last_error: String) {
        *self.sender.tally.last_error.lock() = Some(last_error);
    }

    fn abandon_the_rest(&self) {
        let mut queue = self.queue.borrow_mut();
        let mut rest: Vec<_> = queue.deferred.drain(..).collect();
        queue.open_weight += rest.iter().map(|open| open.task.weight()).sum::<usize>();
        rest.extend(
            queue.waiting.iter_mut().flat_map(|queue| queue.drain(..)).map(|(_, open)| open),
        );
        drop(queue);
        let now = self.sender.clock.now();
        rest.into_iter().for_each(|open| self.settle(open, Reply::Missing, now));
    }
}

impl SendQueue {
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
    /// Checks a reply against the ID's lifetime. Times are Unix times.
    fn check_expiry(&self, reply: Reply, [sent, received]: [Micros; 2]) -> Reply {
        let until = self.until.map_or(Micros::MAX / 2, |second| Micros::from(second) * 1_000_000);
        match reply {
            Reply::Expired if received + CLOCK_TOLERANCE < until => {
                Reply::Improper("id_expired before its time".into())
            }
            // The call's outcome can never be known.
            Reply::Expired if self.purpose != Purpose::Duplicate => Reply::Missing,
            Reply::Final { .. } | Reply::IdReused | Reply::NotFound
                if sent > until + CLOCK_TOLERANCE =>
            {
                Reply::Improper("an answer other than id_expired, after its time".into())
            }
            reply => reply,
        }
    }

    fn weight(&self) -> usize {
        match self.ask {
            RequestKind::Call(Call::SetProfile { profile, .. }) => {
                1 + profile.bytes as usize / 1024
            }
            RequestKind::Call(Call::GetProfile { .. })
            | RequestKind::Read(Call::GetProfile { .. }) => 30,
            RequestKind::Call(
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
            // Hash the number, because workloads choose the kind of call by its number.
            Self::Purchases { one_in } => {
                !answer.tickets_bought().is_empty()
                    && xxhash_rust::xxh3::xxh3_64(&id.to_le_bytes()).is_multiple_of(one_in)
            }
            Self::Everything => true,
        }
    }
}
