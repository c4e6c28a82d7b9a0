//! Appends that are divided among the shards of their calls' machines.

use epochwright_cluster::{Member, Readers, View};
use epochwright_engine::{Placement, Router, Secret};

use super::*;
use crate::shards::Shards;

/// Two workers on each machine.
fn view(machines: u16) -> View {
    let member = |n| Member { address: format!("{}:{n}", n / 2), ..Member::default() };
    let (members, placement) =
        ((0..2 * machines).map(member).collect(), Placement::even(1024, 2 * machines));
    View {
        number: 1,
        members,
        placement,
        secret: Secret::PUBLIC,
        standbys: Vec::new(),
        follows_outage: false,
        second_standbys: Default::default(),
        teams: Default::default(),
    }
}

fn following(view: &View, now: Instant) -> InFlight {
    let mut in_flight = in_flight(now);
    in_flight.shards = Shards::new(SHARDS, true, 0, now);
    in_flight.follow(view, None, Instant::now());
    in_flight
}

fn submit_calls(in_flight: &mut InFlight, to: &mpsc::UnboundedSender<Chunk>, now: Instant) {
    assert!(submit(in_flight, 200, to, now));
}

#[test]
fn each_call_goes_to_a_reader_on_its_roots_machine() {
    for machines in [3, SHARDS + 1, 3 * SHARDS] {
        let (now, (client, _chunks), view) = (Instant::now(), mpsc::unbounded(), view(machines));
        let router = Router::new(&TwoFunctions(functions()), view.secret, view.placement.clone());
        let (mut in_flight, readers) = (following(&view, now), Readers::of(&view, SHARDS, true));
        submit_calls(&mut in_flight, &client, now);
        let (_, records) = in_flight.next_append(now).unwrap();
        assert_eq!(records.len(), usize::from(machines));
        let mut calls = 0;
        for (reader, record) in records {
            for request in Batch::verify(record.into()).unwrap().requests() {
                let root = router.owner(&request.action.call().unwrap());
                assert_eq!(root / 2, readers.worker(reader) / 2);
                assert_eq!(readers.taker(reader % SHARDS, Some(root)), reader);
                calls += 1;
            }
        }
        assert_eq!(calls, 200);
    }
}

#[test]
fn an_append_with_more_records_is_followed_by_a_longer_pause_unless_it_ends() {
    for (machines, spacings) in [(2, 2), (4, 4), (SHARDS, 5)] {
        let (start, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
        let mut in_flight = following(&view(machines), start);
        let mut append = |now| {
            submit_calls(&mut in_flight, &client, now);
            in_flight.next_append(now).map(|(own, _)| own)
        };
        let due = start + TUNING.append.record_spacing * spacings;
        let appends = [start, due - Duration::from_micros(1), due, due].map(&mut append);
        assert_eq!(appends.map(|it| it.is_some()), [true, false, true, false]);
        for own in appends.into_iter().flatten() {
            in_flight.finish_append(own, Some(&[(own, 0)]), due);
        }
        assert!(in_flight.next_append(due).is_some());
    }
}

#[test]
fn an_append_stays_whole_if_some_machine_has_no_reader() {
    let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = following(&view(4 * SHARDS + 1), now);
    submit_calls(&mut in_flight, &client, now);
    assert_eq!(tickets(in_flight.next_record(now).unwrap().1).len(), 200);
}

#[test]
fn calls_for_an_extra_reader_that_is_stuck_are_sent_again_while_the_shards_own_reader_goes_on() {
    let (start, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = following(&view(SHARDS + 1), start);
    submit_calls(&mut in_flight, &client, start);
    let (own, records) = in_flight.next_append(start).unwrap();
    let offsets = Vec::from_iter(records.iter().map(|(reader, _)| (*reader, 0)));
    in_flight.finish_append(own, Some(&offsets), start);

    let mut ends = [1; SHARDS as usize];
    ends[0] = 0;
    let (now, inputs) = (start + TUNING.append.skipped_after, vec![(0, Vec::new())]);
    in_flight.advance(Some(&Cut { epoch: 100, inputs, ..cut(ends) }), now);
    let (shard, records) = in_flight.next_append(now).unwrap();
    let [(_, record)] = records.try_into().unwrap();
    assert_ne!(shard, 0);
    assert_eq!(tickets(record).len(), 200);
}

#[test]
fn calls_in_a_shard_that_nobody_reads_are_sent_again_to_another() {
    let (start, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = following(&view(4), start);
    submit_calls(&mut in_flight, &client, start);
    let (own, records) = in_flight.next_append(start).unwrap();
    let offsets = Vec::from_iter(records.iter().map(|(shard, _)| (*shard, 0)));
    in_flight.finish_append(own, Some(&offsets), start);

    let (unread, mut ends) = (offsets[2].0, [1; SHARDS as usize]);
    ends[usize::from(unread)] = 0;
    let now = start + TUNING.append.skipped_after;
    in_flight.advance(Some(&Cut { epoch: 100, ..cut(ends) }), now);
    let (shard, record) = in_flight.next_record(now).unwrap();
    assert_ne!(shard, unread);
    assert_eq!(tickets(record).len(), 200);
}

#[test]
fn a_new_view_is_at_once_sent_the_calls_that_have_run_and_have_no_reply() {
    let (now, (client, _chunks), first) = (Instant::now(), mpsc::unbounded(), view(1));
    let mut in_flight = following(&first, now);
    let sent = [0, 1].map(|offset| {
        submit_calls(&mut in_flight, &client, now);
        let (own, mut records) = in_flight.next_append(now).unwrap();
        in_flight.finish_append(own, Some(&[(0, offset)]), now);
        tickets(records.remove(0).1)
    });
    let last = Cut { view: first.number, ..cut([1; SHARDS as usize]) };
    in_flight.follow(&first, Some(&last), now);
    assert!(in_flight.next_append(now).is_none());

    in_flight.follow(&View { number: 2, ..first }, Some(&last), now);
    let (_, mut records) = in_flight.next_append(now).unwrap();
    assert_eq!(tickets(records.remove(0).1), sent[0]);
}
