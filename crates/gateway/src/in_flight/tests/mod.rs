//! The in-flight table and backpressure in simulated time, in front of a cluster of known capacity.

mod hot_keys;
mod model;
mod overload;
mod priorities;
mod routing;
mod shed;
mod tokens;
mod waiting_room;

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_cluster::Cut;
use epochwright_cluster::overload::{Client, Flows, Priority};
use epochwright_engine::{
    Answer, Application, Batch, Function, FunctionId, GatewayId, Invocation, Json, Position, Reply,
    Scope, Stop,
};
use futures::channel::mpsc;
use model::{Cluster, Run};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::InFlight;
use crate::backpressure::Backpressure;
use crate::metrics::Metrics;
use crate::reply_writer::{Chunk, ReplyWriter};
use crate::submission::{Calls, Submission};
use crate::throttle::Passed;
use crate::tuning::TUNING;

const SHARDS: u16 = 8;

/// An entity's key.
type Key = u32;

/// The limits must hold for any keys. Each test runs on a thread of its own, and prints its seed.
fn any_key() -> Key {
    thread_local!(static RANDOM: RefCell<StdRng> = {
        let seed = rand::random();
        println!("the keys' seed is {seed}");
        StdRng::seed_from_u64(seed).into()
    });
    RANDOM.with_borrow_mut(|random| random.random())
}

fn new_id() -> String {
    thread_local!(static NEXT: Cell<usize> = const { Cell::new(0) });
    NEXT.replace(NEXT.get() + 1).to_string()
}

struct TwoFunctions([Function; 2]);

impl Application for TwoFunctions {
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

fn functions() -> [Function; 2] {
    ["f", "g"].map(|name| Function { entity: "e".into(), name: name.into(), internal: false })
}

/// Without a view, an append has one record, in its own shard.
impl InFlight {
    fn next_record(&mut self, now: Instant) -> Option<(u16, Vec<u8>)> {
        let (shard, records) = self.next_append(now)?;
        let [record] = records.try_into().unwrap();
        assert_eq!(record.0, shard);
        Some(record)
    }

    fn appended(&mut self, shard: u16, offset: Option<u64>, now: Instant) {
        self.finish_append(
            shard,
            offset.map(|offset| [(shard, offset)]).as_ref().map(|it| &it[..]),
            now,
        );
    }
}

fn in_flight(now: Instant) -> InFlight {
    let (application, metrics) =
        (Arc::new(TwoFunctions(functions())), Arc::new(Metrics::new(&functions())));
    let shards = crate::shards::Shards::new(SHARDS, false, 0, now);
    InFlight::new(GatewayId(0), application, shards, Arc::new(Backpressure::new(now)), metrics, now)
}

/// Returns whether the calls were accepted.
fn submit(
    in_flight: &mut InFlight,
    count: usize,
    to: &mpsc::UnboundedSender<Chunk>,
    now: Instant,
) -> bool {
    submit_at((any_key, 0, 0), in_flight, count, to, now) == count
}

/// Submits valid calls as a connection thread does. Returns how many were accepted.
fn submit_at(
    calls: (fn() -> Key, u16, usize),
    in_flight: &mut InFlight,
    count: usize,
    to: &mpsc::UnboundedSender<Chunk>,
    now: Instant,
) -> usize {
    let ids = vec![None; count];
    submit_attempt(calls, (Client(0), Priority::Normal, false), in_flight, &ids, to, now)
}

/// A call without an ID never comes back.
fn submit_attempt(
    (key, function, bytes): (fn() -> Key, u16, usize),
    (client, priority, is_retry): (Client, Priority, bool),
    in_flight: &mut InFlight,
    ids: &[Option<String>],
    to: &mpsc::UnboundedSender<Chunk>,
    now: Instant,
) -> usize {
    let token = (client.0 > 0).then_some([client.0 as u8; 32]);
    let account = in_flight.backpressure.account(token);
    let Ok(mut admitted) = in_flight.backpressure.admit(ids.len(), &account) else {
        return 0;
    };
    let name = &in_flight.application.functions()[usize::from(function)].name;
    let mut calls = Calls::default();
    for id in ids {
        let key = key().to_le_bytes().map(|byte| byte & 0x7f);
        let key = str::from_utf8(&key).unwrap();
        let flows = Flows::of("e", key, name).of_client(client).with_priority(priority);
        let mut gate = in_flight.backpressure.throttle.gate();
        gate.has_retries = is_retry;
        if let Some(Passed(place)) =
            gate.pass((&id.clone().unwrap_or_else(new_id), FunctionId(function)), flows, now)
        {
            let arguments = |text: &mut String| {
                text.push_str(&"1".repeat(bytes));
                Ok(Ok(FunctionId(function)))
            };
            calls.push(id.as_deref().unwrap_or("i"), key, flows, arguments).unwrap();
            place.into_iter().for_each(|place| calls.place_last(place));
        }
    }
    let (client, taken) = (ReplyWriter::new(to.clone(), &account.unread), calls.len());
    in_flight.submit(Submission::new(calls, client, &mut admitted, &account), now);
    taken
}

fn tickets(record: Vec<u8>) -> Vec<u64> {
    Batch::verify(record.into()).unwrap().requests().map(|request| request.ticket).collect()
}

fn cut(ends: [u64; SHARDS as usize]) -> Cut {
    Cut { view: 1, ends: ends.into(), max_epochs: 1, ..Cut::default() }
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
fn one_call_that_waited_for_the_cluster_to_start_causes_no_refusals() {
    let load = |time| if time < 2500 { usize::from(time == 0) } else { 250 };
    assert_eq!(Run::new(300, 4000, 0..2000, load).retries(0..4000), 0);
}

#[test]
fn a_burst_is_not_refused() {
    let run = Run::new(300, 3000, 0..0, |time| if time < 48 { 10_000 } else { 0 });
    assert_eq!(run.total(0..3000, |seen| seen.committed), 480_000);
}

#[test]
fn a_short_pause_causes_no_refusals() {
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

/// This happens when all refused clients retry after the same wait.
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
        let run = Run::at(any_key, cluster, 16_000, 3000..7000, |_| 20);
        assert_eq!(run.retries(0..3000), 0, "it can carry the load");
        assert!(run.retries(3000..7000) > 0);
        assert_eq!(run.retries(12_000..16_000), 0, "with epochs of {empty_epoch} ms");
    }
}

#[test]
fn a_lone_call_leaves_at_once_and_those_behind_it_leave_together() {
    let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = in_flight(now);
    in_flight.advance(None, now);
    submit(&mut in_flight, 1, &client, now);
    assert!(in_flight.next_record(now).is_some());
    for _ in 0..3 {
        submit(&mut in_flight, 1, &client, now);
        assert!(in_flight.next_record(now).is_none());
    }
    assert_eq!(in_flight.wake_at(now), now + TUNING.append.min_spacing);
    assert_eq!(tickets(in_flight.next_record(in_flight.wake_at(now)).unwrap().1).len(), 3);
}

#[test]
fn only_unanswered_calls_are_sent_again_and_sooner_after_a_break() {
    for (broke, wait) in
        [(false, TUNING.replies.overdue), (true, TUNING.replies.overdue_after_break)]
    {
        let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
        let (mut in_flight, executed) = (in_flight(now), cut([1; SHARDS as usize]));
        submit(&mut in_flight, 3, &client, now);
        let (shard, record) = in_flight.next_record(now).unwrap();
        let sent = tickets(record);
        in_flight.appended(shard, Some(0), now);
        in_flight.replied([Reply { ticket: sent[1], answer: Answer::IdReused }].into_iter(), now);
        in_flight.advance(Some(&executed), now);
        if broke {
            in_flight.links_changed(now + TUNING.replies.sweep_interval);
        }

        in_flight.advance(Some(&executed), now + wait - TUNING.replies.sweep_interval);
        assert!(in_flight.next_record(now + wait - TUNING.replies.sweep_interval).is_none());
        in_flight.advance(Some(&executed), now + wait);
        assert_eq!(tickets(in_flight.next_record(now + wait).unwrap().1), [sent[0], sent[2]]);
    }
}

#[test]
fn a_call_that_waits_for_the_store_causes_no_refusals() {
    let (start, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let (mut in_flight, mut ends) = (in_flight(start), [0; SHARDS as usize]);
    submit(&mut in_flight, 1, &client, start);
    for now in (0..400).map(|sweeps| start + TUNING.replies.sweep_interval * sweeps) {
        if let Some((shard, _)) = in_flight.next_record(now) {
            in_flight.appended(shard, Some(ends[usize::from(shard)]), now);
            ends[usize::from(shard)] += 1;
        }
        in_flight.advance(Some(&cut(ends)), now);
    }
    assert!(ends.iter().sum::<u64>() > 2, "it is sent again and again");
    let now = start + TUNING.replies.sweep_interval * 400;
    assert!((0..5).all(|_| submit(&mut in_flight, 1000, &client, now)));
}

#[test]
fn a_call_whose_id_was_checked_is_sent_again_at_once() {
    let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = in_flight(now);
    submit(&mut in_flight, 2, &client, now);
    let (shard, record) = in_flight.next_record(now).unwrap();
    let sent = tickets(record);
    in_flight.appended(shard, Some(0), now);
    let replies = sent.iter().zip([Answer::SendAgain, Answer::IdReused]);
    in_flight.replied(replies.map(|(&ticket, answer)| Reply { ticket, answer }), now);
    assert_eq!(tickets(in_flight.next_record(now).unwrap().1), [sent[0]]);
}

#[test]
fn a_call_that_is_ready_is_sent_again_without_those_that_still_wait() {
    let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = in_flight(now);
    submit(&mut in_flight, 3, &client, now);
    let (mut shard, record) = in_flight.next_record(now).unwrap();
    for ticket in tickets(record).into_iter().rev() {
        in_flight.appended(shard, Some(ticket), now);
        assert!(in_flight.next_record(now).is_none());
        in_flight.replied([Reply { ticket, answer: Answer::Ready }].into_iter(), now);
        let again;
        (shard, again) = in_flight.next_record(in_flight.wake_at(now)).unwrap();
        assert_eq!(tickets(again), [ticket]);
    }
}

#[test]
fn a_call_that_its_client_has_given_up_is_not_sent_again() {
    let (start, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = in_flight(start);
    submit(&mut in_flight, 1, &client, start);
    let (shard, _) = in_flight.next_record(start).unwrap();
    in_flight.appended(shard, Some(0), start);
    let now = start + TUNING.replies.deadline;
    in_flight.advance(None, now);
    in_flight.replied([Reply { ticket: 0, answer: Answer::SendAgain }].into_iter(), now);
    assert!(in_flight.next_record(now).is_none());
    in_flight.advance(Some(&cut([1; SHARDS as usize])), now + TUNING.replies.sweep_interval);
    assert!(in_flight.pending.is_empty());
}

#[test]
fn however_often_workers_ask_for_a_submission_again_one_copy_is_in_the_log() {
    let (mut now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = in_flight(now);
    submit(&mut in_flight, 1, &client, now);
    let (mut ends, mut copies) = ([0; SHARDS as usize], 0);
    let mut ask_again = |in_flight: &mut InFlight, ends: &mut [u64], now| {
        while let Some((shard, _)) = in_flight.next_record(now) {
            in_flight.appended(shard, Some(ends[usize::from(shard)]), now);
            ends[usize::from(shard)] += 1;
            copies += 1;
        }
        in_flight.replied([Reply { ticket: 0, answer: Answer::SendAgain }].into_iter(), now);
        copies
    };
    for expected in [1, 2, 2, 2] {
        now += TUNING.replies.sweep_interval;
        in_flight.advance(None, now);
        assert_eq!(ask_again(&mut in_flight, &mut ends, now), expected);
    }
    in_flight.advance(Some(&cut(ends)), now + TUNING.replies.sweep_interval);
    assert_eq!(ask_again(&mut in_flight, &mut ends, now + TUNING.replies.sweep_interval), 3);
}

/// Answers a thousand calls that nobody reads, and returns the statuses and the memory held.
fn answer_unread<'a>(answers: impl Iterator<Item = Answer<'a>>) -> (Vec<u16>, usize) {
    let (now, (client, mut chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = in_flight(now);
    submit(&mut in_flight, 1000, &client, now);
    in_flight.replied((0..1000).zip(answers).map(|(ticket, answer)| Reply { ticket, answer }), now);
    let held = in_flight.backpressure.unread_bytes.used();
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
fn large_errors_are_replaced_by_retry_as_large_results_are() {
    let (now, (client, mut chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = in_flight(now);
    submit(&mut in_flight, 1, &client, now);
    let _others =
        in_flight.backpressure.unread_bytes.of(None).charge(TUNING.backlog.unread_bytes / 2);
    let (position, message) = (Position { epoch: 1, rank: 0 }, &"!".repeat(4096));
    let answer = Answer::Aborted { position, code: "long", message };
    in_flight.replied([Reply { ticket: 0, answer }].into_iter(), now);
    assert_eq!(chunks.try_recv().unwrap().lines[0].status, 503);
}

/// The bursts hold up to three seconds of work, and take up to half a second to arrive.
#[test]
fn a_burst_is_not_refused_however_far_it_exceeds_the_capacity() {
    for (capacity, load, millis) in [(20, 10_000, 6), (90, 600, 100), (100, 500, 500), (4, 24, 500)]
    {
        let load = |time| [if (1000..1000 + millis).contains(&time) { load } else { 0 }, 1];
        let cluster = Cluster { first_cost: Some(1.0), ..Cluster::new(capacity * 3 / 2) };
        let run = Run::through([any_key; 2], cluster, 5000, 0..0, load);
        assert_eq!(run.retries(0..5000), 0, "at a capacity of {capacity}");
        assert!(run.p99(1..2, 1000..2000) < 150, "other calls do not wait behind it");
    }
}

/// For a while after each pause the cluster is slower than its load, as with cold caches.
#[test]
fn a_slow_recovery_is_not_refused() {
    for (pause, slow) in [(150, 500), (400, 1000), (1500, 2000)] {
        let cluster = Cluster { slow: 1000..1000 + pause + slow, ..Cluster::new(200) };
        let run = Run::at(any_key, cluster, 12_000, 1000..1000 + pause, |_| 125);
        assert_eq!(run.retries(0..12_000), 0, "after {pause} ms");
    }
}
