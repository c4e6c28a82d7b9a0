//! Many calls at one entity.

use super::*;
use crate::validate::{Catalog, Unchecked, Validator};

#[test]
fn a_crowd_at_one_entity_waits_and_is_refused_while_others_pass() {
    const BATCHES: usize = 100;
    const CROWD: usize = 999;
    let (mut now, (client, mut chunks)) = (Instant::now(), mpsc::unbounded());
    let mut ledger = ledger(now);
    for batch in 0..BATCHES {
        let mut calls = Calls::default();
        let mut client = Client::new(client.clone(), &ledger.admission);
        for call in [("hot", 0); CROWD].into_iter().chain([("other", 1 + batch as Turnstile)]) {
            push(call, &mut calls, &mut client, &ledger);
        }
        client.flush();
        let mut admitted = ledger.admission.admit(CROWD + 1).unwrap();
        ledger.submit(Submission::new(calls, client, &mut admitted, &ledger.admission), now);
    }

    let mut rounds = Vec::new();
    while !ledger.pending.is_empty() {
        let (mut sent, mut others) = (Vec::new(), 0);
        now += limits::MOST_SPACING;
        while let Some((shard, record)) = ledger.next_record(now) {
            ledger.appended(shard, Some(0), now);
            for request in Batch::verify(record.into()).unwrap().requests() {
                assert_eq!(request.id, request.action.call().unwrap().key);
                others += usize::from(request.id == "other");
                sent.push(request.ticket);
            }
        }
        assert!((1..limits::FIRST_WINDOW_CALLS + CROWD).contains(&(sent.len() - others)));
        rounds.push((sent.len() - others, others));
        let answer = Answer::Committed { position: Position { epoch: 1, rank: 0 }, result: b"0" };
        ledger.replied(sent.into_iter().map(|ticket| Reply { ticket, answer }), now);
    }

    assert_eq!(rounds[0].1, BATCHES);
    let served: usize = rounds.iter().map(|(crowd, _)| crowd).sum();
    assert!((limits::LINE_CALLS..2 * limits::LINE_CALLS).contains(&served));
    let refusals =
        std::iter::from_fn(|| chunks.try_recv().ok()).filter(|c| !c.lines[0].status.is_success());
    assert_eq!(served + refusals.map(|chunk| chunk.lines.len()).sum::<usize>(), BATCHES * CROWD);
    assert_eq!(ledger.admission.backlog_calls.used(), 0);
}

#[test]
fn one_entity_gets_most_of_the_capacity_also_after_a_pause() {
    for pause in [0..0, 1000..1150, 1000..2000] {
        let load = |time| if time < 500 { 5 } else { 170 };
        assert_eq!(Run::at(|| 0, Cluster::new(200), 8000, pause, load).retries(7000..8000), 0);
    }
}

#[test]
fn a_flooded_entity_leaves_the_cluster_room_and_a_busy_one_need_not() {
    let served = |load| {
        let run =
            Run::at(|| 0, Cluster::new(200), 6000, 0..0, |time| if time < 1000 { 5 } else { load });
        run.total(5000..6000, |seen| seen.committed) / 1000
    };
    assert!(served(350) > 160);
    assert!(served(2000) < 140);
}

/// Nearly all calls are for one entity.
fn with_bystanders() -> Turnstile {
    if rand::random_ratio(1, 200) { rand::random() } else { 0 }
}

/// The calls a millisecond that two gateways get served, once `load` has lasted a while.
fn served(turnstiles: [fn() -> Turnstile; 2], load: impl Fn(usize) -> [usize; 2]) -> usize {
    let load = |time| if time < 1000 { [5, 5] } else { load(time) };
    let run = Run::through(turnstiles, Cluster::new(200), 7000, 0..0, load);
    run.total(6000..7000, |seen| seen.committed) / 1000
}

#[test]
fn a_flood_at_one_gateway_narrows_the_window_at_another() {
    assert!(served([with_bystanders; 2], |_| [0, 300]) > 160, "that alone is no flood");
    assert!(served([with_bystanders; 2], |_| [1700, 300]) < 140);
}

#[test]
fn bystanders_at_one_gateway_narrow_a_flood_at_another_but_its_own_stragglers_do_not() {
    // So slow an entity that even a narrow window of its calls delays the others.
    let served = |others| {
        let load = |time| [if time < 1000 { 0 } else { 200 }, usize::from(time % 20 == 0)];
        let run = Run::through([|| 0, others], Cluster::new(20), 7000, 0..0, load);
        run.total(6000..7000, |seen| seen.committed)
    };
    assert!(served(rand::random) < 16_000);
    assert!(served(|| 0) > 17_000);
}

#[test]
fn a_flood_ends_once_the_entity_is_merely_busy_however_the_calls_are_spread() {
    for busy in [[95, 95], [180, 10], [170, 170]] {
        let load = |time| if time < 2500 { [1700, 300] } else { busy };
        assert!(served([with_bystanders; 2], load) > 160, "{busy:?}");
        assert!(served([|| 0; 2], load) > 160, "{busy:?}");
    }
}

#[test]
fn bystanders_cost_a_busy_entity_nothing_after_a_pause() {
    let load = |time| if time < 500 { 5 } else { 170 };
    let run = Run::at(with_bystanders, Cluster::new(200), 8000, 1000..1150, load);
    assert_eq!(run.retries(7000..8000), 0);
}

#[test]
fn a_full_line_refuses_no_other_entity() {
    let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut ledger = ledger(now);
    for _ in 0..100 {
        submit_at(|| 0, &mut ledger, 1000, &client, now);
    }
    let refused = (0..1 << 20).filter(|at| ledger.admission.signs.refuse(*at));
    assert_eq!(Vec::from_iter(refused), [0]);
}

#[test]
fn a_connection_refuses_calls_to_a_full_line_and_no_others() {
    let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut ledger = ledger(now);
    let (catalog, admission) = (Catalog::new(ledger.application.clone()), ledger.admission.clone());
    let mut is_taken = |key| {
        let call = Unchecked {
            id: "i",
            id_is_new: false,
            is_read: false,
            entity: "e",
            key,
            function: "f",
            arguments: "{}",
        };
        let (mut calls, client) = (Calls::default(), Client::new(client.clone(), &admission));
        let checked = Validator::new(&catalog, &admission.signs).call(&call, &mut calls);
        let mut admitted = admission.admit(calls.len()).unwrap();
        ledger.submit(Submission::new(calls, client, &mut admitted, &admission), now);
        checked.is_ok()
    };
    let taken = (0..2 * limits::LINE_CALLS).filter(|_| is_taken("hot")).count();
    assert_eq!(taken, limits::FIRST_WINDOW_CALLS + limits::LINE_CALLS);
    assert!(is_taken("other"));
}

#[test]
fn a_lookup_is_no_bystander() {
    let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let (mut ledger, mut calls) = (ledger(now), Calls::default());
    calls.push_lookup("probe");
    let client = Client::new(client, &ledger.admission);
    let mut admitted = ledger.admission.admit(1).unwrap();
    ledger.submit(Submission::new(calls, client, &mut admitted, &ledger.admission), now);
    assert!(!ledger.turnstiles.tell(now + limits::CALM_RUMOURS).unwrap().has_bystanders);
}

#[test]
fn a_pause_is_no_flood_and_nor_are_the_bursts_of_retries_after_it() {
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
fn a_flood_is_noticed_though_its_own_epochs_are_as_long_as_pauses() {
    let cluster = Cluster { empty_epoch: 600, ..Cluster::new(200) };
    let run = Run::at(with_bystanders, cluster, 9000, 0..0, |_| 30);
    let served = run.total(6000..9000, |seen| seen.committed);
    assert!(served < limits::FIRST_WINDOW_CALLS, "{served}");
}
