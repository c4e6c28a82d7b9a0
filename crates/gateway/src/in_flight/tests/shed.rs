//! What a client is told of a call that a worker has shed.

use super::*;

/// The code that a call gets which is shed after `meanwhile`, and whose records a cut of `view` then finishes.
fn code(view: u64, meanwhile: impl FnOnce(&mut InFlight, u16, Instant) -> u16) -> String {
    let (now, (client, mut chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = in_flight(now);
    in_flight.advance(Some(&cut([0; SHARDS as usize])), now);
    submit(&mut in_flight, 1, &client, now);
    let (shard, _) = in_flight.next_record(now).unwrap();
    let shard = meanwhile(&mut in_flight, shard, now);
    in_flight.appended(shard, Some(0), now);
    in_flight.replied([Reply { ticket: 0, answer: Answer::Overloaded(7) }].into_iter(), now);
    in_flight.advance(None, now + TUNING.replies.sweep_interval);
    let later = now + 2 * TUNING.replies.sweep_interval;
    in_flight.advance(Some(&Cut { view, ..cut([1; SHARDS as usize]) }), later);
    assert!(in_flight.pending.is_empty());
    error_code(chunks.try_recv().unwrap())
}

fn error_code(chunk: Chunk) -> String {
    let reply: serde_json::Value = serde_json::from_slice(chunk.as_ref()).unwrap();
    reply["error"]["code"].as_str().unwrap().into()
}

#[test]
fn a_call_is_overloaded_only_if_no_copy_of_it_can_run() {
    assert_eq!(code(1, |_, shard, _| shard), "overloaded");
    assert_eq!(code(2, |_, shard, _| shard), "unavailable", "the new view may have read it again");
    let appends_again = |in_flight: &mut InFlight, shard, now| {
        in_flight.appended(shard, None, now);
        in_flight.next_record(now).unwrap().0
    };
    assert_eq!(code(1, appends_again), "unavailable", "the failed append may have happened");
    let is_late = |in_flight: &mut InFlight, shard, _| {
        in_flight.inline_until = 1;
        shard
    };
    assert_eq!(code(1, is_late), "unavailable", "its preview may have been in a cut too");
}

#[test]
fn a_call_that_its_gateway_sheds_is_not_overloaded_if_its_stalled_append_then_ends() {
    let (start, (client, mut chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = in_flight(start);
    in_flight.advance(Some(&cut([0; SHARDS as usize])), start);
    submit(&mut in_flight, 1, &client, start);
    let (shard, _) = in_flight.next_record(start).unwrap();
    in_flight.rates.throttle(in_flight.pending[&0].flow, false, start);
    let mut now = start;
    while in_flight.pending[&0].shed.is_empty() {
        now += TUNING.replies.sweep_interval;
        in_flight.advance(None, now);
    }
    in_flight.appended(shard, Some(0), now);
    in_flight.advance(Some(&cut([1; SHARDS as usize])), now + TUNING.replies.sweep_interval);
    assert_eq!(error_code(chunks.try_recv().unwrap()), "unavailable");
}

#[test]
fn a_shed_call_that_has_waited_long_is_told_so_before_a_cut_finishes_its_record() {
    let (start, (client, mut chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = in_flight(start);
    in_flight.advance(Some(&cut([0; SHARDS as usize])), start);
    submit(&mut in_flight, 1, &client, start);
    let (shard, _) = in_flight.next_record(start).unwrap();
    in_flight.appended(shard, Some(0), start);
    in_flight.replied([Reply { ticket: 0, answer: Answer::Overloaded(7) }].into_iter(), start);
    in_flight.advance(None, start + TUNING.replies.sweep_interval);
    assert!(chunks.try_recv().is_err());
    in_flight.advance(None, start + epochwright_cluster::overload::Tuning::DEFAULT.hopeless_wait);
    assert_eq!(error_code(chunks.try_recv().unwrap()), "unavailable");
}
