//! The ledger and admission in simulated time, in front of a cluster of known capacity.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_cluster::Cut;
use epochwright_engine::{
    Answer, Application, Batch, Function, FunctionId, GatewayId, Invocation, Json, Position, Reply,
    Scope, Stop,
};
use futures::channel::mpsc;
use futures::stream::FusedStream;

use super::Ledger;
use crate::admission::Admission;
use crate::limits;
use crate::metrics::Metrics;
use crate::submission::{Calls, Chunk, Chunks, Client, Submission};

/// Times are in milliseconds, and rates in calls a millisecond.
const APPEND: usize = 9;
const EMPTY_EPOCH: usize = 5;
const LONGEST_EPOCH: usize = 100;
const SHARDS: u16 = 8;

struct OneFunction([Function; 1]);

impl Application for OneFunction {
    fn version(&self) -> &str {
        "test"
    }

    fn functions(&self) -> &[Function] {
        &self.0
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn invoke(&self, _: Invocation<'_>, _: &mut dyn Scope) -> Result<Json, Stop> {
        unreachable!("a gateway runs no functions")
    }
}

fn ledger(now: Instant) -> Ledger {
    let function = Function { entity: "e".into(), name: "f".into(), internal: false };
    let (application, metrics) = (Arc::new(OneFunction([function])), Arc::new(Metrics::new()));
    Ledger::new(GatewayId(0), application, SHARDS, Arc::new(Admission::new()), metrics, now)
}

/// Says whether the calls were let in.
fn submit(
    ledger: &mut Ledger,
    count: usize,
    to: &mpsc::UnboundedSender<Chunk>,
    now: Instant,
) -> bool {
    let Ok(mut admitted) = ledger.admission.admit(count) else { return false };
    let mut calls = Calls::default();
    (0..count).for_each(|_| calls.push("i", "k", FunctionId(0), |_| Ok(())).unwrap());
    let client = Client::new(to.clone(), &ledger.admission);
    ledger.submit(Submission::new(calls, client, &mut admitted, &ledger.admission), now);
    true
}

fn tickets(record: Vec<u8>) -> Vec<u64> {
    Batch::verify(record.into()).unwrap().requests().map(|request| request.ticket).collect()
}

fn cut(ends: [u64; SHARDS as usize]) -> Cut {
    Cut {
        view: 1,
        epoch: 0,
        previous: 0,
        ends: ends.into(),
        stamp: Default::default(),
        plan: Default::default(),
        digest: 0,
        application: 0,
        most_epochs: 1,
        checkpoint: None,
    }
}

/// Appends take a fixed time, and an epoch's time grows with the calls that it takes.
#[derive(Default)]
struct Cluster {
    capacity: usize,
    appending: VecDeque<(usize, u16, Vec<u64>)>,
    logged: VecDeque<(u16, Vec<u64>)>,
    log_ends: [u64; SHARDS as usize],
    running: Vec<(u16, Vec<u64>)>,
    epoch_ends_at: usize,
    cut: Option<Cut>,
}

impl Cluster {
    fn append(&mut self, ledger: &mut Ledger, time: usize, now: Instant) {
        while let Some((_, shard, tickets)) = self.appending.pop_front_if(|(at, ..)| *at <= time) {
            let end = &mut self.log_ends[usize::from(shard)];
            ledger.appended(shard, Some(*end), now);
            *end += 1;
            self.logged.push_back((shard, tickets));
        }
        while let Some((shard, record)) = ledger.next_record(now) {
            self.appending.push_back((time + APPEND, shard, tickets(record)));
        }
    }

    fn execute(&mut self, ledger: &mut Ledger, time: usize, now: Instant) {
        if time < self.epoch_ends_at {
            return;
        }
        let cut = self.cut.get_or_insert_with(|| cut(Default::default()));
        cut.epoch += 1;
        let answer = Answer::Committed { position: Position { epoch: 1, rank: 0 }, result: b"0" };
        for (shard, tickets) in self.running.drain(..) {
            cut.ends[usize::from(shard)] += 1;
            ledger.replied(tickets.into_iter().map(|ticket| Reply { ticket, answer }), now);
        }
        let mut calls = 0;
        while calls < self.capacity * LONGEST_EPOCH
            && let Some(record) = self.logged.pop_front()
        {
            calls += record.1.len();
            self.running.push(record);
        }
        self.epoch_ends_at = time + EMPTY_EPOCH + calls / self.capacity;
    }
}

/// What clients saw in one millisecond.
#[derive(Clone, Default)]
struct Seen {
    committed: usize,
    refused: usize,
    timed_out: usize,
    latency: usize,
    backlog: usize,
}

struct Run(Vec<Seen>);

impl Run {
    /// `load` gives the calls that arrive at each time. The cluster stands still during `pause`.
    fn new(
        capacity: usize,
        length: usize,
        pause: Range<usize>,
        load: impl Fn(usize) -> usize,
    ) -> Self {
        let start = Instant::now();
        let mut ledger = ledger(start);
        let mut cluster = Cluster { capacity, ..Cluster::default() };
        let mut waiting = Vec::<(usize, Chunks)>::new();
        let mut run = vec![Seen::default(); length];
        for (time, seen) in run.iter_mut().enumerate() {
            let now = start + Duration::from_millis(time as u64);
            let (sender, chunks) = mpsc::unbounded();
            for first in (0..load(time)).step_by(1000) {
                let count = (load(time) - first).min(1000);
                if !submit(&mut ledger, count, &sender, now) {
                    seen.refused += count;
                }
            }
            waiting.push((time, chunks));

            cluster.append(&mut ledger, time, now);
            if !pause.contains(&time) {
                cluster.execute(&mut ledger, time, now);
            }
            ledger.advance(cluster.cut.as_ref(), now);

            seen.backlog = ledger.admission.backlog_calls.used();
            waiting.retain_mut(|(sent, chunks)| {
                while let Ok(chunk) = chunks.try_recv() {
                    let committed = chunk.status.is_success();
                    *(if committed { &mut seen.committed } else { &mut seen.timed_out }) +=
                        chunk.lines;
                    seen.latency = seen.latency.max(time - *sent);
                }
                !chunks.is_terminated()
            });
        }
        Self(run)
    }

    fn total(&self, times: Range<usize>, what: fn(&Seen) -> usize) -> usize {
        self.0[times].iter().map(what).sum()
    }

    fn most(&self, times: Range<usize>, what: fn(&Seen) -> usize) -> usize {
        self.0[times].iter().map(what).max().unwrap()
    }

    fn retries(&self, times: Range<usize>) -> usize {
        self.total(times, |seen| seen.refused + seen.timed_out)
    }
}

#[test]
fn twice_the_capacity_keeps_the_cluster_busy_and_passes_quickly() {
    for capacity in [2, 50] {
        for end in [3_000, 15_000] {
            let load = |time| if time < end { 2 * capacity } else { capacity / 2 };
            let run = Run::new(capacity, end + 7000, 0..0, load);
            assert!(run.total(0..end, |seen| seen.committed) > capacity * end * 85 / 100);
            assert_eq!(run.total(0..end + 7000, |seen| seen.timed_out), 0);
            assert!(run.most(0..end, |seen| seen.backlog) < capacity * 3500);
            assert_eq!(run.retries(end + 5000..end + 7000), 0);
            assert!(run.most(end + 5000..end + 7000, |seen| seen.latency) < 50);
        }
    }
}

#[test]
fn a_burst_is_not_refused() {
    let run = Run::new(300, 3000, 0..0, |time| if time < 48 { 10_000 } else { 0 });
    assert_eq!(run.total(0..3000, |seen| seen.committed), 480_000);
}

#[test]
fn a_hiccup_is_not_refused() {
    assert_eq!(Run::new(400, 3000, 1000..1300, |_| 250).retries(0..3000), 0);
}

#[test]
fn a_lone_call_leaves_at_once_and_those_behind_it_leave_together() {
    let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut ledger = ledger(now);
    ledger.advance(None, now);
    submit(&mut ledger, 1, &client, now);
    assert!(ledger.next_record(now).is_some());
    for _ in 0..3 {
        submit(&mut ledger, 1, &client, now);
        assert!(ledger.next_record(now).is_none());
    }
    assert_eq!(ledger.wake_at(now), now + limits::APPEND_SPACING);
    assert_eq!(tickets(ledger.next_record(ledger.wake_at(now)).unwrap().1).len(), 3);
}

#[test]
fn only_unanswered_calls_are_sent_again_and_sooner_after_a_break() {
    for (broke, wait) in [(false, limits::REPLY_OVERDUE), (true, limits::REPLY_OVERDUE_AFTER_BREAK)]
    {
        let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
        let (mut ledger, executed) = (ledger(now), cut([1; SHARDS as usize]));
        submit(&mut ledger, 3, &client, now);
        let (shard, record) = ledger.next_record(now).unwrap();
        let sent = tickets(record);
        ledger.appended(shard, Some(0), now);
        ledger.replied([Reply { ticket: sent[1], answer: Answer::IdReused }].into_iter(), now);
        ledger.advance(Some(&executed), now);
        if broke {
            ledger.links_changed(now + limits::SWEEP);
        }

        ledger.advance(Some(&executed), now + wait - limits::SWEEP);
        assert!(ledger.next_record(now + wait - limits::SWEEP).is_none());
        ledger.advance(Some(&executed), now + wait);
        assert_eq!(tickets(ledger.next_record(now + wait).unwrap().1), [sent[0], sent[2]]);
    }
}
