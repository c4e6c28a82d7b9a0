//! More calls than the cluster can run, on several kinds of cluster.

use rand::prelude::*;

use super::*;
use crate::in_flight::{Stage, TICKETS_EACH};

/// Each cluster, with its capacity in calls per millisecond for epochs of up to 100 ms.
fn clusters() -> [(&'static str, Cluster, f64); 4] {
    [
        ("fast", Cluster { empty_epoch: 2, ..Cluster::new(100) }, 98.0),
        ("slow", Cluster::new(4), 3.8),
        // Its best epoch has 141 calls, and takes 13 ms.
        ("contended", Cluster { empty_epoch: 2, contention: 500.0, ..Cluster::new(20) }, 12.8),
        ("distant", Cluster { empty_epoch: 25, append: 40, ..Cluster::new(100) }, 75.0),
    ]
}

#[test]
fn overload_costs_neither_goodput_nor_latency_and_passes_quickly() {
    let mut misses = Vec::new();
    for times in [2.0, 10.0] {
        for (name, cluster, best) in clusters() {
            let [calm, excess] = [0.25, times / 2.0].map(|part| (best * part).ceil() as usize);
            let load = |time| [if (1000..7000).contains(&time) { excess } else { calm }; 2];
            let run = Run::through([any_key; 2], cluster, 10_000, 0..0, load);
            let goodput = run.total(1100..7100, |seen| seen.committed) as f64 / 6000.0 / best;
            let [usual, first, rest, after] =
                [500..900, 1000..2000, 2000..7000, 9000..9500].map(|times| run.p99(0..2, times));
            let figures = format!(
                "{name} x{times}: goodput {goodput:.2}, p99 {usual}, {first}, {rest}, {after} ms"
            );
            println!("{figures}");
            // Telling overload from a burst takes two epochs, which here last 90 ms.
            let is_met = goodput >= 0.9
                && first <= if name == "distant" { 300 } else { 250 }
                && rest <= 250
                && after <= usual + usual / 4
                && run.retries(9000..10_000) + run.total(0..10_000, |seen| seen.timed_out) == 0;
            misses.extend((!is_met).then_some(figures));
        }
    }
    assert!(misses.is_empty(), "{misses:#?}");
}

#[test]
fn three_and_a_half_times_the_capacity_leaves_nine_tenths_of_the_best_goodput() {
    for (name, cluster, best) in clusters() {
        let load = |time| [(best * if time < 1000 { 0.25 } else { 1.75 }).ceil() as usize; 2];
        let run = Run::through([any_key; 2], cluster, 5000, 0..0, load);
        let goodput = run.total(1100..5000, |seen| seen.committed) as f64 / 3900.0 / best;
        println!("{name}: {goodput:.2}, at first with a p99 of {} ms", run.p99(0..2, 1000..2000));
        assert!(goodput >= 0.9 && run.p99(0..2, 2000..4500) <= 250, "{name}");
    }
}

#[test]
fn a_pause_near_capacity_does_not_tip_a_contended_cluster_over() {
    for pause in [150, 500, 2000] {
        let [.., (_, cluster, _), _] = clusters();
        let run = Run::at(any_key, cluster, 24_000, 1000..1000 + pause, |_| 11);
        let committed = run.total(3000..24_000, |seen| seen.committed);
        assert!(committed >= 11 * 21_000 * 95 / 100, "{committed} after {pause} ms");
        assert!(run.p99(0..1, 23_000..23_500) <= 250, "after {pause} ms");
    }
}

/// As around a handover, the cluster pauses, and is then a little slower than its load for a while.
#[test]
fn no_call_waits_much_longer_than_the_others_in_a_short_backlog() {
    for (pause, slow, load) in [(0, 2000, 29), (80, 500, 36), (150, 1000, 29)] {
        let cluster = Cluster { slow: 1000..1000 + pause + slow, ..Cluster::new(120) };
        let run = Run::through([any_key; 2], cluster, 4000, 1000..1000 + pause, |_| [load; 2]);
        let (longest, retries) = (run.most(0..4000, |seen| seen.latency), run.retries(0..4000));
        assert!(longest < 400 && retries == 0, "{longest} ms, {retries} refused, after {pause} ms");
    }
}

#[test]
fn an_idle_cluster_that_jumps_to_most_of_its_capacity_refuses_nothing() {
    for trickle in [0, 1] {
        for (empty_epoch, append, capacity) in [(2, 9, 300), (25, 40, 500), (40, 80, 800)] {
            let cluster = Cluster { empty_epoch, append, ..Cluster::new(capacity) };
            let load = |time| if time < 1000 { trickle * usize::from(time % 50 == 0) } else { 250 };
            assert_eq!(Run::at(any_key, cluster, 2500, 0..0, load).retries(0..2500), 0);
        }
    }
}

/// The overloaded flow's calls either name the hot entity or do not, and are either cheap or slow.
#[test]
fn a_tenfold_overload_at_most_doubles_the_latency_of_other_calls_and_refuses_none_of_them() {
    let cases: [(fn() -> Key, _, _); 3] =
        [(|| 0, None, 1000), (any_key, Some(1.0), 1000), (any_key, Some(50.0), 20)];
    for (key, first_cost, rate) in cases {
        let cluster = Cluster { empty_epoch: 4, append: 12, first_cost, ..Cluster::new(100) };
        let load = |time| [if time < 1000 { 0 } else { rate }, 5];
        let run = Run::through([key, any_key], cluster, 5000, 0..0, load);
        let [alone, beside] = [0..900, 2000..4500].map(|times| run.p99(1..2, times));
        assert!(beside <= 2 * alone, "{beside} ms against {alone}, at {first_cost:?}");
        assert_eq!(run.total(0..5000, |seen| seen.refused_at[1] + seen.timed_out), 0);
        let served = run.total(2000..5000, |seen| seen.committed) - 5 * 3000;
        assert!(
            served > rate * 3000 / 50,
            "the overloaded flow has a fifth of the cluster: {served}"
        );
    }
}

/// A known issue: see journal/bugs/K56.md.
#[test]
#[should_panic = "some were shed"]
fn a_flood_costs_nothing_to_a_quiet_functions_batch_that_waits_for_long() {
    let cluster = Cluster { first_cost: Some(4.0), shares_gateway: true, ..Cluster::new(4) };
    let run = Run::through([any_key; 2], cluster, 8000, 0..0, |time| {
        [3, if time == 3000 { 4500 } else { 0 }]
    });
    assert!(run.total(0..8000, |seen| seen.refused_at[0]) > 0);
    assert_eq!(run.total(0..8000, |seen| seen.refused_at[1]), 0, "some were shed");
}

/// The dear function costs four times as much, so the cluster can run 20 calls of each.
fn dear_and_cheap(load: impl Fn(usize) -> [usize; 2]) -> Run {
    let cluster = Cluster { first_cost: Some(4.0), shares_gateway: true, ..Cluster::new(100) };
    Run::through([any_key; 2], cluster, 8000, 0..0, load)
}

#[test]
fn functions_that_grow_alike_lose_like_parts_of_their_calls() {
    for rate in [25, 40, 70] {
        let run = dear_and_cheap(|time| [if (2000..6500).contains(&time) { rate } else { 8 }; 2]);
        let [dear, cheap] = [0, 1].map(|function| run.served(function, 4000..6000) / 2);
        println!("at {rate}: {dear} dear and {cheap} cheap calls a second");
        assert!(dear.abs_diff(cheap) < cheap / 10 && dear > 16_000, "at {rate}");
        assert!(run.p99(0..2, 4000..6000) <= 250, "at {rate}");
        assert_eq!(run.retries(7500..8000), 0, "at {rate}");
    }
}

#[test]
fn a_flood_costs_nothing_to_a_function_that_is_steady_or_new_or_has_grown_differently() {
    let cases = [([8, 8], [40, 8]), ([8, 8], [200, 24]), ([8, 1], [40, 20]), ([0, 0], [40, 20])];
    for (before, after) in cases {
        let run = dear_and_cheap(|time| if time < 2000 { before } else { after });
        assert!(run.total(0..8000, |seen| seen.refused_at[0]) > 0);
        assert_eq!(run.total(0..8000, |seen| seen.refused_at[1] + seen.timed_out), 0, "{after:?}");
    }
}

#[test]
fn a_flood_costs_nothing_to_a_steady_function_whose_calls_come_in_batches() {
    for (gap, batch) in [(160, 40), (40, 200), (500, 100), (500, 400), (500, 1000)] {
        let mut rng = StdRng::seed_from_u64(1);
        let steady = Vec::from_iter((0..8000).map(|_| usize::from(rng.random_ratio(1, gap))));
        let run = dear_and_cheap(|time| [if time < 3000 { 15 } else { 35 }, steady[time] * batch]);
        assert!(run.total(0..8000, |seen| seen.refused_at[0]) > 0);
        assert_eq!(run.total(0..8000, |seen| seen.refused_at[1] + seen.timed_out), 0, "{batch}");
    }
}

#[test]
fn a_function_that_grows_with_a_throttled_one_keeps_its_usual_rate() {
    let (first_cost, slow) = (Some(4.0), 2000..6000);
    let cluster = Cluster { first_cost, slow, shares_gateway: true, ..Cluster::new(100) };
    let load = |time| [if time < 2000 { 15 } else { 60 }; 2];
    let run = Run::through([any_key; 2], cluster, 6000, 0..0, load);
    let [dear, cheap] = [0, 1].map(|function| run.served(function, 4500..5500));
    assert!(dear < 10_000 && (14_500..16_000).contains(&cheap), "{dear} and {cheap}");
}

#[test]
fn runs_that_a_smaller_epoch_would_not_spare_do_not_make_epochs_small() {
    let served = [1.0, 2.0, 4.0].map(|least_runs| {
        let cluster = Cluster { empty_epoch: 10, least_runs, ..Cluster::new(50) };
        let run = Run::at(any_key, cluster, 4000, 0..0, |time| if time < 1000 { 10 } else { 100 });
        run.total(2000..4000, |seen| seen.committed) / 2
    });
    println!("{served:?} calls a second");
    assert!(served.iter().all(|calls| *calls > 39_000));
}

/// Each batch takes the cluster longer than its calls may wait.
#[test]
fn batches_of_a_slow_function_get_no_other_call_at_their_gateway_refused() {
    for (batch, millis_each) in [(3000, 2.0), (10_000, 1.0), (1500, 5.0)] {
        for period in [1, 50, 700] {
            let first_cost = Some(10.0 * millis_each);
            let cluster = Cluster { first_cost, shares_gateway: true, ..Cluster::new(10) };
            let load = |time: usize| {
                [
                    if time % 4000 == 500 { batch } else { 0 },
                    usize::from(time.is_multiple_of(period)),
                ]
            };
            let run = Run::through([any_key; 2], cluster, 13_000, 0..0, load);
            assert!(run.total(0..13_000, |seen| seen.refused_at[0]) > 0);
            let lost = run.total(0..13_000, |seen| seen.refused_at[1] + seen.timed_out);
            assert_eq!(lost, 0, "beside {batch} calls of {millis_each} ms, one every {period} ms");
        }
    }
}

#[test]
fn calls_that_are_about_to_time_out_close_only_their_own_flow_unless_nothing_is_answered() {
    let cases: [(fn() -> Key, u16); 2] = [(any_key, 1), (|| 0, 0)];
    for (key, function) in cases {
        let (start, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
        let mut in_flight = in_flight(start);
        (0..2)
            .for_each(|_| _ = submit_at((key, function, 0), &mut in_flight, 1000, &client, start));
        while in_flight.next_record(start).is_some() {}
        let mut now = start;
        let mut taken_after = |millis, tickets: std::ops::Range<u64>| {
            for _ in 0..millis {
                now += Duration::from_millis(1);
                in_flight.advance(None, now);
            }
            let replies = tickets.map(|ticket| Reply { ticket, answer: Answer::IdReused });
            in_flight.replied(replies, now);
            now += TUNING.replies.sweep_interval;
            in_flight.advance(None, now);
            [(key, function, 0), (any_key, 0, 0)]
                .map(|calls| submit_at(calls, &mut in_flight, 1, &client, now))
        };
        assert_eq!(taken_after(3600, 0..0), [0, 0]);
        assert_eq!(taken_after(0, 0..1), [0, 1]);
    }
}

#[test]
fn a_gateway_that_was_frozen_does_not_blame_the_cluster() {
    let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = in_flight(now);
    submit(&mut in_flight, 1000, &client, now);
    let (shard, _) = in_flight.next_record(now).unwrap();
    in_flight.appended(shard, Some(0), now);
    let thawed = now + Duration::from_secs(6);
    in_flight.advance(None, thawed);
    assert!(submit(&mut in_flight, 1000, &client, thawed));
}

/// With appends of 100 ms a gateway gets some 550 calls a millisecond into the log.
#[test]
fn a_log_that_is_the_bottleneck_is_kept_busy_and_delays_no_call_for_long() {
    let cluster = Cluster { append: 100, ..Cluster::new(4000) };
    let load = |time| if time < 500 { 5 } else { 1500 };
    let run = Run::at(
        || if any_key().is_multiple_of(50) { any_key() } else { 0 },
        cluster,
        3000,
        0..0,
        load,
    );
    let (served, p99) = (run.total(2000..3000, |seen| seen.committed), run.p99(0..1, 500..2500));
    assert!(served > 500_000 && p99 < 400, "{served} calls, {p99} ms");
}

#[test]
fn calls_that_queue_while_the_log_pauses_are_not_refused() {
    for pause in [150, 600, 3000] {
        let cluster = Cluster { log_pause: 1000..1000 + pause, ..Cluster::new(200) };
        assert_eq!(Run::at(any_key, cluster, 10_000, 0..0, |_| 125).retries(0..10_000), 0);
    }
}

/// Retries make a flow look several times larger than it is. It must not be held back for that, or it
/// would never catch up.
#[test]
fn a_busy_flow_whose_calls_are_retried_recovers_from_a_slow_spell_beside_other_calls() {
    for slow in [0..3000, 3000..6000] {
        let cluster = Cluster {
            slow: slow.clone(),
            first_cost: Some(1.0),
            retry_after: Some(100),
            ..Cluster::new(50)
        };
        let run = Run::through([any_key; 2], cluster, 14_000, 0..0, |time| {
            [35, usize::from(time % 4 == 0)]
        });
        assert!(run.retries(slow.end - 500..slow.end) > 5 * 25 * 500, "they outnumber what runs");
        assert_eq!(run.retries(13_000..14_000), 0, "after {slow:?}");
    }
}

#[test]
fn a_few_other_calls_cost_a_flood_no_goodput() {
    let [alone, beside] = [0, 1].map(|others| {
        let cluster = Cluster { first_cost: Some(1.0), ..Cluster::new(20) };
        let load = |time: usize| [200, others * usize::from(time.is_multiple_of(200))];
        Run::through([any_key; 2], cluster, 4000, 0..0, load)
    });
    let [best, served] = [&alone, &beside].map(|run| run.served(0, 2500..3500));
    assert!(served > best * 9 / 10, "{served} against {best}");
    assert_eq!(beside.total(0..4000, |seen| seen.refused_at[1] + seen.timed_out), 0);
    assert!(beside.p99(1..2, 2000..3800) <= 250);
}

#[test]
fn marked_retries_do_not_turn_a_mild_overload_into_a_flood() {
    for rate in [40, 60] {
        let (first_cost, retry_after) = (Some(1.0), Some(50));
        let cluster = Cluster { first_cost, retry_after, marks_retries: true, ..Cluster::new(20) };
        let run = Run::through([any_key; 2], cluster, 4000, 0..0, |_| [rate, 1]);
        let committed = run.total(2500..3500, |seen| seen.committed);
        assert!(committed > 17_000, "{committed} at {rate}");
        assert_eq!(run.total(0..4000, |seen| seen.refused_at[1] + seen.timed_out), 0);
    }
}

/// The large calls take no more CPU time than the others, and the network carries four of them.
#[test]
fn calls_with_large_values_are_refused_instead_of_others_when_the_network_is_full() {
    for rate in [4, 8, 40] {
        let (first_cost, first_bytes, bandwidth) = (Some(1.0), 32_000, 128_000.0);
        let cluster = Cluster { first_cost, first_bytes, bandwidth, ..Cluster::new(400) };
        let load = |time| [if time < 1000 { 0 } else { rate }, 150];
        let run = Run::through([any_key; 2], cluster, 6000, 0..0, load);
        let [large, small] = [run.p99(0..1, 2000..5500), run.p99(1..2, 1000..5500)];
        let served = run.served(0, 2500..5500);
        assert_eq!(run.total(0..6000, |seen| seen.refused_at[1] + seen.timed_out), 0, "at {rate}");
        assert!(large <= 250 && small <= 250, "{large} and {small} ms at {rate}");
        assert!(served > 3000, "{served} at {rate}");
    }
}

/// The whole sale's rates on four machines, whose peak uses a tenth of the network. `noise` delays its epochs.
/// Returns how many large calls were refused, and how many small ones.
fn refused_in_sale(noise: fn(usize) -> usize) -> (usize, usize) {
    let (first_cost, first_bytes, bandwidth) = (Some(10.0), 33_000, 800_000.0);
    let cluster = Cluster { first_cost, first_bytes, bandwidth, noise, ..Cluster::new(1200) };
    let cluster = Cluster { shares_gateway: true, machines: 4, ..cluster };
    let load = |time: usize| if time < 4000 { [time % 2, 55] } else { [2 + time % 2, 250] };
    let run = Run::through([any_key; 2], cluster, 10_000, 0..0, load);
    let large = run.total(0..10_000, |it| it.refused_at[0]);
    (large, run.retries(0..10_000) - large)
}

#[test]
fn busy_hosts_are_not_taken_for_a_full_network_because_a_few_calls_are_large() {
    let noise = |time| if time % 2000 < 1000 { time % 7 } else { 40 + time * 7919 % 61 };
    assert_eq!(refused_in_sale(noise), (0, 0));
}

#[test]
fn large_calls_that_would_fill_all_of_an_epochs_bytes_are_refused_alone() {
    let noise = |time| if time < 4000 { time % 7 } else { 80 + time * 7919 % 41 };
    let (large, small) = refused_in_sale(noise);
    assert!(large > 0 && small == 0, "{large} large calls and {small} small ones");
}

#[test]
fn large_calls_wait_at_the_gateway_for_replies_and_small_calls_pass_them() {
    let (mut now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = in_flight(now);
    for _ in 0..1000 {
        submit_at((any_key, 1, 32_000), &mut in_flight, 1, &client, now);
    }
    let mut append_all = |in_flight: &mut InFlight| {
        let mut sent = Vec::new();
        now += TUNING.append.max_spacing;
        while let Some((shard, record)) = in_flight.next_record(now) {
            in_flight.appended(shard, Some(0), now);
            sent.extend(tickets(record));
        }
        (sent, now)
    };
    let (first, now) = append_all(&mut in_flight);
    assert!((25..50).contains(&first.len()), "{} were appended", first.len());
    submit(&mut in_flight, 10, &client, now);
    assert_eq!(append_all(&mut in_flight).0.len(), 10);
    in_flight.replied(first.iter().map(|&ticket| Reply { ticket, answer: Answer::IdReused }), now);
    assert!(append_all(&mut in_flight).0.len() > first.len());
}

#[test]
fn the_credit_that_large_calls_have_used_holds_back_no_small_call() {
    let (now, (client, _chunks)) = (Instant::now(), mpsc::unbounded());
    let mut in_flight = in_flight(now);
    for _ in 0..100 {
        submit_at((any_key, 1, 32_000), &mut in_flight, 8, &client, now);
    }
    while let Some((shard, _)) = in_flight.next_record(now) {
        in_flight.appended(shard, Some(0), now);
    }
    let queued = in_flight.pending.iter().filter(|(_, it)| matches!(it.stage, Stage::Queued));
    let answer = Answer::Overloaded(Flows::of("e", "", "g").function);
    let tickets = Vec::from_iter(
        queued.flat_map(|(number, _)| (0..8).map(move |at| number * TICKETS_EACH + at)),
    );
    in_flight.replied(tickets.into_iter().map(|ticket| Reply { ticket, answer }), now);
    submit(&mut in_flight, 10, &client, now);
    assert!(in_flight.next_record(now).is_some());
}

#[test]
fn a_stall_within_a_quiet_functions_run_gets_none_of_its_calls_shed_beside_a_flood() {
    let mut refused = Vec::new();
    for (flood, stall, batch) in
        [(5, 80, 1), (5, 300, 1), (10, 300, 1), (5, 300, 10), (10, 600, 10)]
    {
        let stalls = (2..7).map(|second| (second * 1000, stall)).collect();
        let cluster =
            Cluster { first_cost: Some(50.0), stalls, shares_gateway: true, ..Cluster::new(100) };
        let load = |time| {
            [flood * usize::from(time >= 500), batch * usize::from(time % (10 * batch) == 0)]
        };
        let run = Run::through([any_key; 2], cluster, 8000, 0..0, load);
        assert!(run.total(0..8000, |seen| seen.refused_at[0]) > 0);
        refused.push(run.total(0..8000, |seen| seen.refused_at[1] + seen.timed_out));
    }
    assert_eq!(refused, [0; 5]);
}
