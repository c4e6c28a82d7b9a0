//! Hot keys: many calls to one entity.

use epochwright_cluster::overload::{EpochSizer, Scheduler, Tuning, Usage, Waiting};
use epochwright_engine::{Action, Backlog, BatchWriter, Call, Request};

use super::*;
use crate::validate::{Catalog, Unchecked, Validator};

/// Workers shed the hot key's calls in the first cluster. In the second, the calls also queue for
/// the log.
#[test]
fn a_hot_key_is_refused_while_other_calls_pass_and_every_call_is_answered_once() {
    for cluster in [Cluster::new(200), Cluster { append: 100, ..Cluster::new(4000) }] {
        let load = |time| if time < 1000 { [1998, 1] } else { [0, 0] };
        let run = Run::through([|| 0, any_key], cluster, 3000, 0..0, load);
        let refused = run.total(0..3000, |seen| seen.refused_at[0]);
        assert!(refused > 0);
        assert_eq!(run.total(0..3000, |seen| seen.refused_at[1] + seen.timed_out), 0);
        assert_eq!(run.total(0..3000, |seen| seen.committed) + refused, 1999 * 1000);
        assert_eq!(run.most(2999..3000, |seen| seen.backlog), 0);
    }
}

#[test]
fn one_entity_gets_most_of_the_capacity_also_after_a_pause() {
    for pause in [0..0, 1000..1150, 1000..2000] {
        let load = |time| if time < 500 { 5 } else { 170 };
        assert_eq!(Run::at(|| 0, Cluster::new(200), 8000, pause, load).retries(7000..8000), 0);
    }
}

#[test]
fn an_overloaded_entity_that_delays_no_other_call_keeps_the_whole_cluster() {
    let served = |load| {
        let run =
            Run::at(|| 0, Cluster::new(200), 6000, 0..0, |time| if time < 1000 { 5 } else { load });
        run.total(5000..6000, |seen| seen.committed) / 1000
    };
    assert!(served(350) > 160);
    assert!(served(2000) > 160);
}

/// Nearly all calls are for one entity.
fn with_bystanders() -> Key {
    if any_key().is_multiple_of(200) { any_key() } else { 0 }
}

/// The calls per millisecond that are served for two gateways, once `load` has lasted a while.
fn served(keys: [fn() -> Key; 2], load: impl Fn(usize) -> [usize; 2]) -> usize {
    let load = |time| if time < 1000 { [5, 5] } else { load(time) };
    let run = Run::through(keys, Cluster::new(200), 7000, 0..0, load);
    run.total(6000..7000, |seen| seen.committed) / 1000
}

#[test]
fn an_overloaded_key_at_one_gateway_is_throttled_at_another() {
    assert!(served([with_bystanders; 2], |_| [0, 300]) > 160, "that alone is no overload");
    assert!(served([with_bystanders; 2], |_| [1700, 300]) < 140);
}

#[test]
fn other_calls_at_one_gateway_throttle_an_overloaded_key_at_another_but_its_own_late_calls_do_not()
{
    // The entity is so slow that even a few of its calls delay the others.
    let served = |others| {
        let load = |time| [if time < 1000 { 0 } else { 200 }, usize::from(time % 20 == 0)];
        let run = Run::through([|| 0, others], Cluster::new(20), 7000, 0..0, load);
        run.total(6000..7000, |seen| seen.committed)
    };
    assert!(served(any_key) < 16_000);
    assert!(served(|| 0) > 17_000);
}

#[test]
fn overload_ends_once_the_entity_is_merely_busy_however_the_calls_are_spread() {
    for busy in [[95, 95], [180, 10], [170, 170]] {
        let load = |time| if time < 2500 { [1700, 300] } else { busy };
        assert!(served([with_bystanders; 2], load) > 160, "{busy:?}");
        assert!(served([|| 0; 2], load) > 160, "{busy:?}");
    }
}

#[test]
fn other_calls_cost_a_busy_entity_nothing_after_a_pause() {
    let load = |time| if time < 500 { 5 } else { 170 };
    let run = Run::at(with_bystanders, Cluster::new(200), 8000, 1000..1150, load);
    assert_eq!(run.retries(7000..8000), 0);
}

#[test]
fn throttling_one_entity_refuses_no_call_to_another() {
    let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let (mut in_flight, flows) = (in_flight(now), |key: u32| Flows::of("e", &key.to_string(), "f"));
    submit(&mut in_flight, 1, &client, now);
    let answer = Answer::Overloaded(flows(0).entity);
    in_flight.replied([Reply { ticket: 0, answer }].into_iter(), now);
    in_flight.advance(None, now);
    let allows = |key: &u32| {
        in_flight
            .backpressure
            .throttle
            .gate()
            .pass((&new_id(), FunctionId(0)), flows(*key), now)
            .is_some()
    };
    assert!([0; 1000].into_iter().filter(allows).count() < 200);
    assert_eq!(Vec::from_iter((0..1 << 20).filter(|key| !allows(key))), [0]);
}

#[test]
fn retries_are_throttled_but_not_reported_as_demand() {
    for has_retries in [false, true] {
        let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
        let (mut in_flight, flows) = (in_flight(now), Flows::of("e", "hot", "f"));
        submit(&mut in_flight, 1, &client, now);
        let answer = Answer::Overloaded(flows.entity);
        in_flight.replied([Reply { ticket: 0, answer }].into_iter(), now);
        let throttle = &in_flight.backpressure.throttle;
        in_flight.rates.adjust(throttle, now);
        let mut gate = throttle.gate();
        gate.has_retries = has_retries;
        let refused = (0..1000)
            .filter(|_| gate.pass((&new_id(), FunctionId(0)), flows, now).is_none())
            .count() as u32;
        drop(gate);
        in_flight.rates.adjust(throttle, now);
        assert!(refused > 800);
        assert_eq!(throttle.take_demand(), if has_retries { 0 } else { refused });
    }
}

#[test]
fn a_connection_refuses_calls_to_a_throttled_entity_and_no_others() {
    let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = in_flight(now);
    submit(&mut in_flight, 1, &client, now);
    let answer = Answer::Overloaded(Flows::of("e", "hot", "f").entity);
    in_flight.replied([Reply { ticket: 0, answer }].into_iter(), now);
    in_flight.advance(None, now);
    let catalog = Catalog::new(in_flight.application.clone());
    let is_taken = |key| {
        let (id, entity, function, arguments) = ("i", "e", "f", "{}");
        let call = Unchecked {
            id,
            id_is_new: false,
            is_read: false,
            entity,
            key,
            function,
            arguments,
            parent: &Default::default(),
        };
        Validator::new(&catalog, &in_flight.backpressure.throttle, &Default::default())
            .call(&call, &mut Calls::default())
            .is_ok()
    };
    let taken = (0..60_000).filter(|_| is_taken("hot")).count();
    assert!(taken as u128 <= 2 + now.elapsed().as_millis(), "{taken}");
    assert!((0..60_000).all(|_| is_taken("other")));
}

#[test]
fn a_lookup_does_not_count_as_another_flow_and_is_never_shed() {
    let mut record = BatchWriter::new(GatewayId(0));
    record.set_backlog(Backlog { age: Duration::from_secs(10), ..Backlog::default() });
    for ticket in 0..100_000 {
        let call = Call { entity: "e", key: "hot", function: "f", arguments: b"{}" };
        let action = if ticket % 100 == 0 { Action::Lookup } else { Action::Run(call) };
        record.push(&Request { ticket, id: "i", action });
    }
    let record = Waiting::new(Batch::verify(record.finish().into()).unwrap(), Duration::ZERO);
    let (mut size, mut scheduler) = (EpochSizer::new(Tuning::DEFAULT, 1), Scheduler::default());
    let shares = [0, 200, 210, 220].map(|time| {
        let (mut usage, now) = (Usage::default(), Duration::from_millis(time));
        let share = scheduler.take(&mut [&mut record.clone()], usize::MAX, &size, now, &mut usage);
        usage.work = Duration::from_millis(10);
        usage.add_epoch(usage.work, [0; 2], &[], &[]);
        size.epoch_finished(&usage, usage.work, 0, now);
        assert!(!size.has_overloaded_flow());
        share
    });
    assert!(shares[1].shed.len() > 80_000);
    assert!(shares[1].shed.iter().all(|(index, _)| index % 100 != 0));
}

#[test]
fn neither_a_pause_nor_the_retries_after_it_count_as_an_overloaded_key() {
    let load = |time: usize| match time {
        ..1000 => [5; 2],
        3000.. if time % 1000 < 10 => [7000; 2],
        _ => [85; 2],
    };
    let run = Run::through([with_bystanders; 2], Cluster::new(200), 7000, 1500..2500, load);
    for second in [2600, 3600, 4600, 5600] {
        let served = run.total(second..second + 1000, |seen| seen.committed) / 1000;
        assert!(served > 160, "{served} from {second} ms");
    }
}

#[test]
fn an_overloaded_key_is_noticed_although_its_epochs_are_as_long_as_pauses() {
    let cluster = Cluster { empty_epoch: 600, ..Cluster::new(20) };
    let run = Run::at(with_bystanders, cluster, 12_000, 0..0, |_| 200);
    assert_eq!(run.total(0..12_000, |seen| seen.timed_out), 0);
    // When throttled, it gets at most about 44,300 calls. If it is not noticed, it gets 49,600.
    let served = run.total(6000..12_000, |seen| seen.committed);
    assert!(served < 45_000, "{served}");
}

#[test]
fn one_tokens_lookup_passes_the_queue_of_anothers() {
    let mut record = BatchWriter::new(GatewayId(0));
    for client in std::iter::repeat_n(Client(1), 100_000).chain([Client(2)]) {
        record.push(&Request { ticket: client.ticket(0), id: "i", action: Action::Lookup });
    }
    let mut record = Waiting::new(Batch::verify(record.finish().into()).unwrap(), Duration::ZERO);
    let (size, usage) = (EpochSizer::new(Tuning::DEFAULT, 1), &mut Usage::default());
    let taken =
        Scheduler::default().take(&mut [&mut record], usize::MAX, &size, Duration::ZERO, usage);
    assert!(!record.is_empty());
    assert!(
        taken.parts[0].iter().flat_map(Batch::requests).any(|it| it.ticket == Client(2).ticket(0))
    );
}
