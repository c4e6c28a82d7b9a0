//! Real gateways and real overload controllers, around a model of the log and the engines.
//!
//! Times are in milliseconds, and rates are in calls per millisecond.

use std::collections::VecDeque;
use std::ops::Range;

use epochwright_cluster::overload::{EpochSizer, Scheduler, Selection, Tuning, Usage, Waiting};
use epochwright_engine::Cost;
use futures::stream::FusedStream;

use super::*;
use crate::reply_writer::Chunks;
use crate::tuning::TUNING;

/// The work of shedding a call.
const SHED_WORK: Duration = Duration::from_nanos(300);

/// Appends take a fixed time, and an epoch's time grows with the calls that it takes.
pub(super) struct Cluster {
    pub(super) capacity: usize,
    pub(super) empty_epoch: usize,
    pub(super) append: usize,
    /// During this time no append finishes, so no cut is accepted.
    pub(super) log_pause: Range<usize>,
    /// During this time the cluster has half its capacity.
    pub(super) slow: Range<usize>,
    /// In an epoch of this many calls, conflicts double the work of each.
    pub(super) contention: f64,
    /// The runs that a call takes even in the smallest epoch. They share its work.
    pub(super) least_runs: f64,
    /// If set, the first gateway's calls use a separate function, with this multiple of the usual
    /// work.
    pub(super) first_cost: Option<f64>,
    /// The bytes in each call of that function, and the bytes that the network carries.
    pub(super) first_bytes: usize,
    pub(super) bandwidth: f64,
    pub(super) machines: u16,
    /// How much longer an epoch that begins at this time waits, as it does on busy hosts.
    pub(super) noise: fn(usize) -> usize,
    /// If set, clients send each refused call again after this long.
    pub(super) retry_after: Option<usize>,
    /// They say so when they do.
    pub(super) marks_retries: bool,
    /// All clients use the first gateway, and are otherwise treated as if each had its own.
    pub(super) shares_gateway: bool,
    /// Each gateway's clients have a token of their own.
    pub(super) has_tokens: bool,
    /// That of the first gateway's calls, and of the others'.
    pub(super) priorities: [Priority; 2],
    /// At each of these times, a worker stalls for so long within its next run of the usual function.
    pub(super) stalls: VecDeque<(usize, usize)>,
}

impl Cluster {
    pub(super) fn new(capacity: usize) -> Self {
        Self {
            capacity,
            empty_epoch: 5,
            append: 9,
            log_pause: 0..0,
            slow: 0..0,
            contention: f64::INFINITY,
            least_runs: 1.0,
            first_cost: None,
            first_bytes: 0,
            bandwidth: f64::INFINITY,
            machines: 1,
            noise: |_| 0,
            retry_after: None,
            marks_retries: false,
            shares_gateway: false,
            has_tokens: false,
            priorities: [Priority::Normal; 2],
            stalls: VecDeque::new(),
        }
    }
}

#[derive(Default)]
struct Reader {
    scheduler: Scheduler,
    /// The waiting records, each with its offset and gateway.
    queue: Vec<(u64, usize, Waiting)>,
}

pub(super) struct State {
    cluster: Cluster,
    /// The appends in flight: end time, gateway, shard and batch.
    appending: VecDeque<(usize, usize, u16, Batch)>,
    log_ends: [u64; SHARDS as usize],
    size: EpochSizer,
    readers: [Reader; SHARDS as usize],
    /// The running epoch's replies by gateway, and its times.
    replies: Vec<(usize, Vec<Reply<'static>>)>,
    epoch: Range<usize>,
    taken: [u64; SHARDS as usize],
    /// The usage of the previous epoch and of the running one.
    usage: [Usage; 2],
    pub(super) cut: Option<Cut>,
}

pub(super) fn millis(time: usize) -> Duration {
    Duration::from_millis(time as u64)
}

impl State {
    pub(super) fn new(cluster: Cluster) -> Self {
        let (appending, log_ends, readers, replies, epoch, taken, usage, cut) = Default::default();
        let mut size = EpochSizer::new(Tuning::DEFAULT, SHARDS);
        size.machines = cluster.machines;
        Self { cluster, appending, log_ends, size, readers, replies, epoch, taken, usage, cut }
    }

    pub(super) fn append(&mut self, in_flights: &mut [InFlight], time: usize, now: Instant) {
        while let Some((_, gateway, shard, batch)) = self.appending.pop_front_if(|it| it.0 <= time)
        {
            let end = &mut self.log_ends[usize::from(shard)];
            in_flights[gateway].appended(shard, Some(*end), now);
            self.readers[usize::from(shard)].scheduler.note_record(&batch);
            let record = Waiting::new(batch, millis(time));
            self.readers[usize::from(shard)].queue.push((*end, gateway, record));
            *end += 1;
        }
        for (gateway, in_flight) in in_flights.iter_mut().enumerate() {
            while let Some((shard, record)) = in_flight.next_record(now) {
                let batch = Batch::verify(record.into()).unwrap();
                self.appending.push_back((time + self.cluster.append, gateway, shard, batch));
            }
        }
    }

    pub(super) fn execute(&mut self, in_flights: &mut [InFlight], time: usize, now: Instant) {
        if time < self.epoch.end {
            return;
        }
        let cut = self.cut.get_or_insert_with(|| cut(Default::default()));
        let giving = (0..).zip(&self.readers).filter(|(_, reader)| !reader.queue.is_empty());
        cut.inputs = giving.map(|(shard, _)| (shard, Vec::new())).collect();
        (cut.epoch, cut.ends) = (cut.epoch + 1, self.taken.into());
        for (gateway, replies) in self.replies.drain(..) {
            in_flights[gateway].replied(replies.into_iter(), now);
        }
        self.size.epoch_finished(&self.usage[0], millis(time - self.epoch.start), 0, millis(time));

        let (mut usage, mut runs, mut refused) = (Usage::default(), [0; 2], 0);
        let committed =
            Answer::Committed { position: Position { epoch: 1, rank: 0 }, result: b"0" };
        for (shard, Reader { scheduler, queue }) in self.readers.iter_mut().enumerate() {
            let mut records = Vec::from_iter(queue.iter_mut().map(|(.., record)| record));
            if records.is_empty() {
                continue;
            }
            let Selection { parts, shed } =
                scheduler.take(&mut records, 2 << 20, &self.size, millis(time), &mut usage);
            refused += shed.len();
            let (mut shed, mut indexes) = (shed.into_iter().peekable(), 0..);
            let taken = Vec::from_iter(queue.iter().map(|(_, gateway, _)| *gateway).zip(parts));
            queue.retain(|(.., record)| !record.is_empty());
            self.taken[shard] = queue.first().map_or(self.log_ends[shard], |(offset, ..)| *offset);
            for (gateway, parts) in taken {
                let requests = parts.iter().flat_map(Batch::requests);
                let replies = requests.zip(&mut indexes).map(|(request, index)| {
                    let flow = shed.next_if(|(at, _)| *at == index).map(|(_, flow)| flow);
                    let function = request.action.call().unwrap().function;
                    runs[usize::from(function == "g")] += u32::from(flow.is_none());
                    let answer = flow.map_or(committed, Answer::Overloaded);
                    Reply { ticket: request.ticket, answer }
                });
                self.replies.push((gateway, replies.collect()));
            }
        }

        let Cluster { capacity, empty_epoch, contention, least_runs, first_cost, .. } =
            self.cluster;
        let capacity = capacity / if self.cluster.slow.contains(&time) { 2 } else { 1 };
        let stall = self.cluster.stalls.pop_front_if(|it| it.0 <= time && runs[0] > 0);
        let work = |calls: f64| millis(1).mul_f64(calls / capacity as f64);
        let conflicts = 1.0 + f64::from(runs[0] + runs[1]) / contention;
        let costs = [(0, 1.0), (1, first_cost.unwrap_or(1.0))].map(|(function, cost)| {
            let runs = runs[usize::from(function)];
            let stall = stall.filter(|_| function == 0).map_or(0, |(_, length)| length);
            let time = work(f64::from(runs) * cost * conflicts) + millis(stall);
            let bytes = u64::from(runs) * u64::from(function) * self.cluster.first_bytes as u64;
            (
                FunctionId(function),
                Cost {
                    time,
                    runs: (f64::from(runs) * least_runs * conflicts) as u32,
                    finished: runs,
                    bytes,
                },
            )
        });
        usage.work = costs[0].1.time + costs[1].1.time + SHED_WORK * refused as u32;
        let transfer = (costs[1].1.bytes as f64 / self.cluster.bandwidth) as usize;
        let wait = empty_epoch + transfer + (self.cluster.noise)(time);
        self.epoch = time..time + wait + usage.work.as_millis() as usize;
        usage.add_epoch(millis(wait) + usage.work, [0; 2], &costs, &functions());
        self.usage = [std::mem::take(&mut self.usage[1]), usage];
    }
}

/// What clients saw in one millisecond.
#[derive(Clone, Default)]
pub(super) struct Seen {
    pub(super) committed: usize,
    pub(super) refused: usize,
    pub(super) timed_out: usize,
    pub(super) latency: usize,
    pub(super) backlog: usize,
    /// The same refusals, by gateway.
    pub(super) refused_at: [usize; 2],
}

/// Calls that committed together.
struct Commits {
    gateway: usize,
    sent: usize,
    latency: usize,
    calls: usize,
}

pub(super) struct Run(Vec<Seen>, Vec<Commits>);

impl Run {
    /// `load` gives the calls that arrive at each time. The cluster is stopped during `pause`.
    pub(super) fn new(
        capacity: usize,
        length: usize,
        pause: Range<usize>,
        load: impl Fn(usize) -> usize,
    ) -> Self {
        Self::at(any_key, Cluster::new(capacity), length, pause, load)
    }

    pub(super) fn at(
        key: fn() -> Key,
        cluster: Cluster,
        length: usize,
        pause: Range<usize>,
        load: impl Fn(usize) -> usize,
    ) -> Self {
        Self::through([key], cluster, length, pause, |time| [load(time)])
    }

    /// With several gateways, each of which has its own keys and load.
    pub(super) fn through<const GATEWAYS: usize>(
        keys: [fn() -> Key; GATEWAYS],
        cluster: Cluster,
        length: usize,
        pause: Range<usize>,
        load: impl Fn(usize) -> [usize; GATEWAYS],
    ) -> Self {
        let (start, mut state) = (Instant::now(), State::new(cluster));
        let mut in_flights = keys.map(|_| in_flight(start));
        let mut waiting = Vec::<(usize, usize, Chunks)>::new();
        let (mut run, mut commits) = (vec![Seen::default(); length], Vec::new());
        for time in 0..length {
            let refused_at = state.cluster.retry_after.and_then(|wait| time.checked_sub(wait));
            let retries = refused_at.map_or([0; 2], |earlier| run[earlier].refused_at);
            let (now, seen) = (start + millis(time), &mut run[time]);
            for (gateway, new) in load(time).into_iter().enumerate() {
                let marked = retries[gateway] * usize::from(state.cluster.marks_retries);
                let load = new + retries[gateway] - marked;
                let used = if state.cluster.shares_gateway { 0 } else { gateway };
                let (in_flight, (sender, chunks)) = (&mut in_flights[used], mpsc::unbounded());
                let function = u16::from(gateway == 0 && state.cluster.first_cost.is_some());
                let batches = |calls: usize, is_retry| {
                    (0..calls).step_by(1000).map(move |first| ((calls - first).min(1000), is_retry))
                };
                for (count, is_retry) in batches(marked, true).chain(batches(load, false)) {
                    let bytes = usize::from(function) * state.cluster.first_bytes;
                    let calls = (keys[gateway], function, bytes);
                    let client = Client(u16::from(state.cluster.has_tokens) * (1 + gateway as u16));
                    let who = (client, state.cluster.priorities[gateway], is_retry);
                    let ids = vec![None; count];
                    let taken = submit_attempt(calls, who, in_flight, &ids, &sender, now);
                    seen.refused_at[gateway] += count - taken;
                }
                waiting.push((gateway, time, chunks));
            }

            if !state.cluster.log_pause.contains(&time) {
                state.append(&mut in_flights, time, now);
                if !pause.contains(&time) {
                    state.execute(&mut in_flights, time, now);
                }
            }
            in_flights.iter_mut().for_each(|in_flight| in_flight.advance(state.cut.as_ref(), now));

            seen.backlog = in_flights
                .iter()
                .map(|in_flight| in_flight.backpressure.backlog_calls.used())
                .sum();
            waiting.retain_mut(|(gateway, sent, chunks)| {
                let (gateway, sent, latency) = (*gateway, *sent, time - *sent);
                while let Ok(chunk) = chunks.try_recv() {
                    let calls = chunk.lines.iter().filter(|line| line.status.is_success()).count();
                    let is_late = millis(latency) >= TUNING.replies.deadline;
                    *(if is_late { &mut seen.timed_out } else { &mut seen.refused_at[gateway] }) +=
                        chunk.lines.len() - calls;
                    (seen.committed, seen.latency) =
                        (seen.committed + calls, seen.latency.max(latency));
                    commits.push(Commits { gateway, sent, latency, calls });
                }
                !chunks.is_terminated()
            });
            seen.refused = seen.refused_at.iter().sum();
        }
        commits.sort_by_key(|commits| commits.latency);
        Self(run, commits)
    }

    pub(super) fn total(&self, times: Range<usize>, what: fn(&Seen) -> usize) -> usize {
        self.0[times].iter().map(what).sum()
    }

    pub(super) fn most(&self, times: Range<usize>, what: fn(&Seen) -> usize) -> usize {
        self.0[times].iter().map(what).max().unwrap()
    }

    pub(super) fn retries(&self, times: Range<usize>) -> usize {
        self.total(times, |seen| seen.refused + seen.timed_out)
    }

    /// The committed calls that were sent to this gateway at these times.
    pub(super) fn served(&self, gateway: usize, times: Range<usize>) -> usize {
        let theirs = self.1.iter().filter(|it| it.gateway == gateway && times.contains(&it.sent));
        theirs.map(|it| it.calls).sum()
    }

    /// The p99 latency of the committed calls that were sent to these gateways at these times.
    pub(super) fn p99(&self, gateways: Range<usize>, times: Range<usize>) -> usize {
        let theirs = |it: &&Commits| gateways.contains(&it.gateway) && times.contains(&it.sent);
        let mut left = self.1.iter().filter(theirs).map(|it| it.calls).sum::<usize>() * 99 / 100;
        let mut commits = self.1.iter().filter(theirs).filter(|it| it.calls > 0);
        commits
            .find(|it| left.checked_sub(it.calls).map(|rest| left = rest).is_none())
            .unwrap()
            .latency
    }
}
