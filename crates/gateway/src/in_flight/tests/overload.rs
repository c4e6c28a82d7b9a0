//! More calls than the cluster can run, on several kinds of cluster.

use super::*;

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
fn a_pause_near_capacity_does_not_tip_a_contended_cluster_over() {
    for pause in [150, 500, 2000] {
        let [.., (_, cluster, _), _] = clusters();
        let run = Run::at(any_key, cluster, 24_000, 1000..1000 + pause, |_| 11);
        let committed = run.total(3000..24_000, |seen| seen.committed);
        assert!(committed >= 11 * 21_000 * 95 / 100, "{committed} after {pause} ms");
        assert!(run.p99(0..1, 23_000..23_500) <= 250, "after {pause} ms");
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
