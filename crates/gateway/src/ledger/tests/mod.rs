//! The ledger and admission in simulated time, in front of a cluster of known capacity.

mod crowds;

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
use crate::outcome::Refusal;
use crate::submission::{Calls, Chunk, Chunks, Client, Submission};
use crate::turnstiles::Turnstile;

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
    submit_at(rand::random, ledger, count, to, now)
}

fn submit_at(
    turnstile: fn() -> Turnstile,
    ledger: &mut Ledger,
    count: usize,
    to: &mpsc::UnboundedSender<Chunk>,
    now: Instant,
) -> bool {
    let Ok(mut admitted) = ledger.admission.admit(count) else { return false };
    let mut calls = Calls::default();
    let mut client = Client::new(to.clone(), &ledger.admission);
    for _ in 0..count {
        push(("i", turnstile()), &mut calls, &mut client, ledger);
    }
    client.flush();
    ledger.submit(Submission::new(calls, client, &mut admitted, &ledger.admission), now);
    true
}

/// Does what a connection's thread does with a good call.
fn push((id, at): (&str, Turnstile), calls: &mut Calls, client: &mut Client, ledger: &Ledger) {
    if ledger.admission.signs.refuse(at) {
        client.write(0, &ledger.metrics, |out| Refusal::OVERLOADED.write(Some(id), out));
    } else {
        calls.push(id, id, at, |_| Ok(Ok(FunctionId(0)))).unwrap();
    }
}

fn tickets(record: Vec<u8>) -> Vec<u64> {
    Batch::verify(record.into()).unwrap().requests().map(|request| request.ticket).collect()
}

fn cut(ends: [u64; SHARDS as usize]) -> Cut {
    Cut {
        view: 1,
        epoch: 0,
        previous: 0,
        inputs: Vec::new(),
        ends: ends.into(),
        stamp: Default::default(),
        plan: Default::default(),
        digest: 0,
        application: 0,
        most_epochs: 1,
        busy_permille: 0,
        resting: false,
        checkpoint: None,
        legacy: Default::default(),
    }
}

struct Record {
    gateway: usize,
    shard: u16,
    tickets: Vec<u64>,
}

/// Appends take a fixed time, and an epoch's time grows with the calls that it takes.
#[derive(Default)]
struct Cluster {
    capacity: usize,
    empty_epoch: usize,
    appending: VecDeque<(usize, Record)>,
    logged: VecDeque<Record>,
    log_ends: [u64; SHARDS as usize],
    running: Vec<Record>,
    epoch_ends_at: usize,
    cut: Option<Cut>,
}

impl Cluster {
    fn new(capacity: usize) -> Self {
        Self { capacity, empty_epoch: EMPTY_EPOCH, ..Self::default() }
    }

    fn append(&mut self, ledgers: &mut [Ledger], time: usize, now: Instant) {
        while let Some((_, record)) = self.appending.pop_front_if(|(at, _)| *at <= time) {
            let end = &mut self.log_ends[usize::from(record.shard)];
            ledgers[record.gateway].appended(record.shard, Some(*end), now);
            *end += 1;
            self.logged.push_back(record);
        }
        for (gateway, ledger) in ledgers.iter_mut().enumerate() {
            while let Some((shard, record)) = ledger.next_record(now) {
                let record = Record { gateway, shard, tickets: tickets(record) };
                self.appending.push_back((time + APPEND, record));
            }
        }
    }

    fn execute(&mut self, ledgers: &mut [Ledger], time: usize, now: Instant) {
        if time < self.epoch_ends_at {
            return;
        }
        let cut = self.cut.get_or_insert_with(|| cut(Default::default()));
        cut.epoch += 1;
        let answer = Answer::Committed { position: Position { epoch: 1, rank: 0 }, result: b"0" };
        for Record { gateway, shard, tickets } in self.running.drain(..) {
            cut.ends[usize::from(shard)] += 1;
            let replies = tickets.into_iter().map(|ticket| Reply { ticket, answer });
            ledgers[gateway].replied(replies, now);
        }
        let mut calls = 0;
        while calls < self.capacity * LONGEST_EPOCH
            && let Some(record) = self.logged.pop_front()
        {
            calls += record.tickets.len();
            self.running.push(record);
        }
        self.epoch_ends_at = time + self.empty_epoch + calls / self.capacity;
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
        Self::at(rand::random, Cluster::new(capacity), length, pause, load)
    }

    fn at(
        turnstile: fn() -> Turnstile,
        cluster: Cluster,
        length: usize,
        pause: Range<usize>,
        load: impl Fn(usize) -> usize,
    ) -> Self {
        Self::through([turnstile], cluster, length, pause, |time| [load(time)])
    }

    /// With several gateways, each of which has its own turnstiles and load.
    fn through<const GATEWAYS: usize>(
        turnstiles: [fn() -> Turnstile; GATEWAYS],
        mut cluster: Cluster,
        length: usize,
        pause: Range<usize>,
        load: impl Fn(usize) -> [usize; GATEWAYS],
    ) -> Self {
        let start = Instant::now();
        let mut ledgers = turnstiles.map(|_| ledger(start));
        let mut waiting = Vec::<(usize, Chunks)>::new();
        let mut run = vec![Seen::default(); length];
        for (time, seen) in run.iter_mut().enumerate() {
            let now = start + Duration::from_millis(time as u64);
            let (sender, chunks) = mpsc::unbounded();
            for ((ledger, turnstile), load) in ledgers.iter_mut().zip(turnstiles).zip(load(time)) {
                for count in (0..load).step_by(1000).map(|first| (load - first).min(1000)) {
                    if !submit_at(turnstile, ledger, count, &sender, now) {
                        seen.refused += count;
                    }
                }
            }
            waiting.push((time, chunks));

            cluster.append(&mut ledgers, time, now);
            if !pause.contains(&time) {
                cluster.execute(&mut ledgers, time, now);
            }
            for teller in 0..GATEWAYS {
                ledgers[teller].advance(cluster.cut.as_ref(), now);
                if let Some(rumour) = ledgers[teller].turnstiles.tell(now) {
                    let others = (0..GATEWAYS).filter(|other| *other != teller);
                    others.for_each(|other| ledgers[other].turnstiles.hear(&rumour, now));
                }
            }

            seen.backlog = ledgers.iter().map(|ledger| ledger.admission.backlog_calls.used()).sum();
            waiting.retain_mut(|(sent, chunks)| {
                while let Ok(chunk) = chunks.try_recv() {
                    let committed = chunk.lines[0].status.is_success();
                    *(if committed { &mut seen.committed } else { &mut seen.timed_out }) +=
                        chunk.lines.len();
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
fn one_call_that_waited_for_the_cluster_to_start_has_nobody_refused() {
    let load = |time| if time < 2500 { usize::from(time == 0) } else { 250 };
    assert_eq!(Run::new(300, 4000, 0..2000, load).retries(0..4000), 0);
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
fn a_failover_is_not_refused_though_catching_up_takes_long() {
    for (capacity, pause) in [(200, 2300), (160, 3000)] {
        let run = Run::new(capacity, 14_000, 1000..1000 + pause, |_| 125);
        assert_eq!(run.retries(0..14_000), 0, "after {pause} ms");
    }
}

#[test]
fn a_pause_does_not_excuse_the_overload_that_follows_it() {
    for load in [50, 100] {
        let run = Run::new(50, 20_000, 1000..3300, |time| if time < 3300 { 40 } else { load });
        assert_eq!(run.total(0..20_000, |seen| seen.timed_out), 0, "at {load}");
        assert!(run.most(18_000..20_000, |seen| seen.latency) < 1200, "at {load}");
    }
}

/// As when all those who were refused come back after the same wait.
#[test]
fn refusals_end_after_a_stall_though_calls_come_in_bursts() {
    for (stall, first_burst) in [(4000, 0), (7000, 0), (4000, 4900)] {
        let end = 1000 + stall;
        let load = |time| if time >= first_burst && time % 1000 == 0 { 20_000 } else { 1 };
        let run = Run::new(200, end + 8000, 1000..end, load);
        assert!(run.retries(0..end + 1) > 0);
        assert_eq!(run.retries(end + 5000..end + 8000), 0);
    }
}

#[test]
fn refusals_end_after_a_stall_though_even_small_epochs_are_slow() {
    for empty_epoch in [100, 200, 300] {
        let cluster = Cluster { empty_epoch, ..Cluster::new(200) };
        let run = Run::at(rand::random, cluster, 16_000, 3000..7000, |_| 20);
        assert_eq!(run.retries(0..3000), 0, "it can carry the load");
        assert!(run.retries(3000..7000) > 0);
        assert_eq!(run.retries(12_000..16_000), 0, "with epochs of {empty_epoch} ms");
    }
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
    assert_eq!(ledger.wake_at(now), now + limits::LEAST_SPACING);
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

#[test]
fn a_call_that_waits_for_the_store_gets_no_other_refused() {
    let (start, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let (mut ledger, mut ends) = (ledger(start), [0; SHARDS as usize]);
    submit(&mut ledger, 1, &client, start);
    for now in (0..400).map(|sweeps| start + limits::SWEEP * sweeps) {
        if let Some((shard, _)) = ledger.next_record(now) {
            ledger.appended(shard, Some(ends[usize::from(shard)]), now);
            ends[usize::from(shard)] += 1;
        }
        ledger.advance(Some(&cut(ends)), now);
    }
    assert!(ends.iter().sum::<u64>() > 2, "it is sent again and again");
    let now = start + limits::SWEEP * 400;
    assert!((0..5).all(|_| submit(&mut ledger, 1000, &client, now)));
}

#[test]
fn a_call_whose_id_was_checked_is_sent_again_at_once() {
    let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut ledger = ledger(now);
    submit(&mut ledger, 2, &client, now);
    let (shard, record) = ledger.next_record(now).unwrap();
    let sent = tickets(record);
    ledger.appended(shard, Some(0), now);
    let replies = sent.iter().zip([Answer::SendAgain, Answer::IdReused]);
    ledger.replied(replies.map(|(&ticket, answer)| Reply { ticket, answer }), now);
    assert_eq!(tickets(ledger.next_record(now).unwrap().1), [sent[0]]);
}

#[test]
fn however_often_workers_ask_for_a_submission_again_one_copy_is_in_the_log() {
    let (mut now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut ledger = ledger(now);
    submit(&mut ledger, 1, &client, now);
    let (mut ends, mut copies) = ([0; SHARDS as usize], 0);
    let mut ask_again = |ledger: &mut Ledger, ends: &mut [u64], now| {
        while let Some((shard, _)) = ledger.next_record(now) {
            ledger.appended(shard, Some(ends[usize::from(shard)]), now);
            ends[usize::from(shard)] += 1;
            copies += 1;
        }
        ledger.replied([Reply { ticket: 0, answer: Answer::SendAgain }].into_iter(), now);
        copies
    };
    for expected in [1, 2, 2, 2] {
        now += limits::SWEEP;
        ledger.advance(None, now);
        assert_eq!(ask_again(&mut ledger, &mut ends, now), expected);
    }
    ledger.advance(Some(&cut(ends)), now + limits::SWEEP);
    assert_eq!(ask_again(&mut ledger, &mut ends, now + limits::SWEEP), 3);
}

/// Answers a thousand calls that nobody reads, and returns the statuses and the memory held.
fn answer_unread<'a>(answers: impl Iterator<Item = Answer<'a>>) -> (Vec<u16>, usize) {
    let (now, (client, mut chunks)) = (Instant::now(), mpsc::unbounded());
    let mut ledger = ledger(now);
    submit(&mut ledger, 1000, &client, now);
    ledger.replied((0..1000).zip(answers).map(|(ticket, answer)| Reply { ticket, answer }), now);
    let held = ledger.admission.unread_bytes.used();
    let lines = std::iter::from_fn(|| chunks.try_recv().ok()).flat_map(Chunk::into_lines);
    (lines.map(|(_, status, _)| status.as_u16()).collect(), held)
}

#[test]
fn repeats_of_a_large_reply_share_one_line() {
    let (position, result) = (Position { epoch: 1, rank: 0 }, &vec![b'1'; 1 << 20]);
    let (statuses, held) = answer_unread(std::iter::repeat(Answer::Committed { position, result }));
    assert_eq!(statuses, [200; 1000]);
    assert!(held < 2 << 20, "{held} bytes");
}

#[test]
fn large_errors_give_way_as_large_results_do() {
    let (now, (client, mut chunks)) = (Instant::now(), mpsc::unbounded());
    let mut ledger = ledger(now);
    submit(&mut ledger, 1, &client, now);
    let _others = ledger.admission.unread_bytes.charge(limits::UNREAD_BYTES / 2);
    let (position, message) = (Position { epoch: 1, rank: 0 }, &"!".repeat(4096));
    let answer = Answer::Aborted { position, code: "long", message };
    ledger.replied([Reply { ticket: 0, answer }].into_iter(), now);
    assert_eq!(chunks.try_recv().unwrap().lines[0].status, 503);
}
