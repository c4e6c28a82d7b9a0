//! Hostile workloads on many engines: how many steps and epochs they take, and which calls they
//! delay.

mod allocators;
mod bursts;
mod cluster;
pub mod node;

use std::time::Duration;

use epochwright_engine::{Partition, Placement, QuarantineDecision, RequestHash, Secret};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::Cluster;
use crate::node::{CLOCK, EXTRA_KIB, FILLING_KIB, READ};

const MAX_STEPS: u32 = 7;

#[test]
fn any_number_of_credits_to_one_account_take_three_steps() {
    for pay in ["pay", "pay_if_room"] {
        let mut cluster = Cluster::new();
        for payer in 0..5_000 {
            cluster.send(payer, pay, r#"{"to":"promoter"}"#);
        }
        let total = cluster.send("promoter", "get", "{}");
        assert_eq!((cluster.epoch(), cluster.checks == 0), (3, pay == "pay"));
        cluster.committed(total, 5_000, 1);
    }
}

#[test]
fn the_owner_of_what_every_call_reads_runs_visits_only_at_first_and_after_a_write() {
    let mut cluster = Cluster::new();
    let enter = |cluster: &mut Cluster| {
        let calls =
            Vec::from_iter((0..500).map(|n| cluster.send(n, "enter", r#"{"gate":"gate"}"#)));
        cluster.epoch();
        calls.iter().filter(|call| cluster.replies.get(call).is_some_and(|it| it.0.is_ok())).count()
    };
    assert!(enter(&mut cluster) == 500 && cluster.checks > 400);
    for _ in 0..3 {
        assert_eq!((enter(&mut cluster), cluster.checks), (500, 0));
    }
    cluster.send("gate", "add", r#"{"amount":1}"#);
    assert!(enter(&mut cluster) == 0 && cluster.checks > 400);
    assert_eq!((enter(&mut cluster), cluster.checks, cluster.deferred), (0, 0, 0));
}

#[test]
fn credits_are_checked_once_although_others_are_taken_back() {
    for pay in ["pay", "pay_if_room"] {
        let mut cluster = Cluster::new();
        for _ in 0..3 {
            for payer in 0..1_000 {
                cluster.send(
                    payer,
                    if payer % 50 == 0 { "pay_and_abort" } else { pay },
                    r#"{"to":"promoter"}"#,
                );
            }
            assert_eq!(cluster.epoch(), 4);
        }
        assert!(cluster.checks < 1_100, "{}", cluster.checks);
        let total = cluster.send("promoter", "get", "{}");
        cluster.finish();
        cluster.committed(total, 3 * 980, 4);
    }
}

#[test]
fn one_credit_is_taken_back_from_a_hot_entity_wherever_it_ran() {
    // Some of these payers share the promoter's worker.
    let troubles = ["pay_and_abort", "pay_if_allowed"];
    for (in_vain, trouble) in (0..40).flat_map(|payer| troubles.map(|trouble| (payer, trouble))) {
        let mut cluster = Cluster::new();
        // The second epoch expects failures, so postpones the promoter, and then has none.
        for functions in [["pay", trouble], ["pay", "pay"]] {
            for payer in 0..200 {
                let function = functions[usize::from(payer == in_vain)];
                cluster.send(payer, function, r#"{"to":"promoter"}"#);
            }
            cluster.epoch();
        }
        let total = cluster.send("promoter", "get", "{}");
        cluster.finish();
        cluster.committed(total, 399, 3);
    }
}

fn send_tangle(cluster: &mut Cluster, calls: u64) {
    for n in 0..calls {
        cluster.send(n % 7, "entangle", &format!(r#"{{"other":"{}"}}"#, 7 + n % 5));
    }
}

#[test]
fn a_truly_serial_chain_finishes_in_its_third_epoch() {
    let mut cluster = Cluster::new();
    send_tangle(&mut cluster, 2_000);
    for _ in 0..3 {
        assert!(cluster.epoch() <= MAX_STEPS);
    }
    assert_eq!(cluster.deferred, 0);
    cluster.finish();
}

#[test]
fn chains_with_no_written_entity_in_common_run_side_by_side() {
    let busiest = [1, 8].map(|groups| {
        let mut cluster = Cluster::new();
        for _ in 0..10 {
            for n in 0..160 {
                let (group, key) = (n % groups, n / groups % 5);
                let arguments = format!(r#"{{"other":"hub {group}"}}"#);
                cluster.send(format!("{key} of {group}"), "entangle_by_rate", &arguments);
            }
            assert!(cluster.epoch() <= MAX_STEPS);
        }
        assert!(cluster.serial > 120, "{}", cluster.serial);
        let busiest = cluster.max_serial;
        cluster.finish();
        busiest
    });
    assert!(busiest[1] * 6 < busiest[0], "{busiest:?}");
}

#[test]
fn chains_that_keep_coming_cost_other_calls_no_steps() {
    let mut cluster = Cluster::new();
    let steps = Vec::from_iter((1..=300).map(|epoch| {
        send_tangle(&mut cluster, 200);
        let other = cluster.send("payer", "pay", r#"{"to":"payee"}"#);
        let steps = cluster.epoch();
        cluster.committed(other, "null", epoch);
        steps
    }));
    assert!(steps.iter().all(|steps| *steps <= MAX_STEPS), "{steps:?}");
    assert!(steps.iter().filter(|steps| **steps > 4).count() <= 15, "{steps:?}");
    cluster.finish();
    assert!(cluster.share_within(4) > 0.9, "{}", cluster.share_within(4));
}

#[test]
fn a_queue_that_a_conflict_took_to_the_serial_lane_returns_to_its_root() {
    let entered = ["a", "b", "c", "d"].into_iter().filter(|&rival| {
        let (mut cluster, other) = (Cluster::new(), r#"{"other":"stock"}"#);
        let serial = Vec::from_iter((0..120).map(|epoch| {
            let rival = (epoch == 5 || epoch == 8).then_some(rival);
            rival
                .into_iter()
                .chain(["queue"; 20])
                .for_each(|key| _ = cluster.send(key, "entangle", other));
            cluster.epoch();
            cluster.serial
        }));
        assert!(serial[..5] == [0; 5] && serial[70..] == [0; 50], "{serial:?}");
        cluster.finish();
        serial[20] > 0
    });
    assert!(entered.count() > 0, "the queue never came to the serial lane");
}

#[test]
fn calls_that_all_read_one_entity_soon_finish_in_their_first_epoch() {
    let mut cluster = Cluster::new();
    for epoch in 1..10 {
        (0..100).for_each(|n| _ = cluster.send(n, "follow", r#"{"hops":0}"#));
        cluster.epoch();
        assert!(epoch == 1 || cluster.deferred == 0, "epoch {epoch}");
    }
    cluster.finish();
}

#[test]
fn a_transaction_whose_keys_change_in_every_epoch_finishes() {
    let mut cluster = Cluster::new();
    let reader = cluster.send("reader", "follow", r#"{"hops":3}"#);
    while !cluster.replies.contains_key(&reader) {
        cluster.send("pointer", "add", r#"{"amount":1}"#);
        cluster.epoch();
        assert!(cluster.engines.epoch < 12, "it starves");
    }
    cluster.finish();
}

#[test]
fn an_entity_that_turns_expensive_in_the_serial_lane_gets_its_budget() {
    let mut cluster = Cluster::new();
    for _ in 0..10 {
        send_tangle(&mut cluster, 200);
        cluster.epoch();
    }
    for n in 0..200 {
        cluster.send(n % 7, "delegate", r#"{"to":"slow"}"#);
    }
    cluster.epoch();
    cluster.epoch();
    assert!(cluster.serial > 0);
    assert!(
        cluster.deferred > 100 && cluster.took < Duration::from_millis(60),
        "{:?}",
        cluster.took
    );
    cluster.finish();
}

#[test]
fn many_calls_at_once_take_two_epochs_of_three_steps() {
    for count in [100, 10_000] {
        let mut cluster = Cluster::new();
        let total = cluster.send("report", "gather", &format!(r#"{{"count":{count}}}"#));
        assert_eq!([cluster.epoch(), cluster.epoch()], [2, 3]);
        cluster.committed(total, 0, 2);
    }
}

#[test]
fn a_plain_loop_over_many_entities_takes_few_epochs() {
    let mut cluster = Cluster::new();
    cluster.send(9_999, "add", r#"{"amount":3}"#);
    let total = cluster.send("report", "scan", r#"{"count":10000}"#);
    cluster.finish();
    assert!(cluster.replies[&total].0 == Ok("3".into()) && cluster.engines.epoch <= 6);
}

#[test]
fn a_plain_loop_costs_what_all_does_once_its_function_has_been_seen_to_finish() {
    for count in [20, 200, 5_000] {
        let [all, plain] = ["gather", "scan"].map(|function| {
            let (mut cluster, arguments) = (Cluster::new(), format!(r#"{{"count":{count}}}"#));
            cluster.send("report", function, &arguments);
            while cluster.replies.is_empty() {
                cluster.epoch();
            }
            // This drops the kept copies, with which the second call would need to fetch nothing.
            for engine in &mut cluster.engines.engines {
                engine.set_short_of_memory(true);
                engine.set_short_of_memory(false);
            }
            let (sent, first) = (cluster.engines.sent_bytes, cluster.engines.epoch);
            let total = cluster.send("report", function, &arguments);
            let steps = [cluster.epoch(), cluster.epoch()];
            cluster.committed(total, 0, first + 2);
            (steps, cluster.engines.sent_bytes - sent)
        });
        assert!(plain.0 == all.0 && plain.1 <= all.1 + 16, "{plain:?} against {all:?}");
    }
}

#[test]
fn a_plain_loop_asks_for_all_its_large_values_together() {
    let mut cluster = Cluster::new();
    (0..50).for_each(|n| _ = cluster.send(n, "name", r#"{"bytes":10000}"#));
    cluster.finish();
    for max_epochs in [8, 3] {
        let first = cluster.engines.epoch;
        let titles = cluster.send("reader", "scan_titles", r#"{"count":50}"#);
        while !cluster.replies.contains_key(&titles) {
            cluster.epoch();
        }
        assert_eq!(cluster.replies[&titles].0, Ok("500000".into()));
        assert!(cluster.engines.epoch - first <= max_epochs, "{}", cluster.engines.epoch - first);
    }
}

#[test]
fn slow_calls_on_keys_of_their_own_do_not_stretch_an_epoch_and_cheap_ones_pass_them() {
    let mut cluster = Cluster::of(2);
    let slow = Vec::from_iter((0..600).map(|n| cluster.send(n, "work", r#"{"millis":400}"#)));
    let other = cluster.send("payer", "pay", r#"{"to":"payee"}"#);
    cluster.epoch();
    cluster.committed(other, "null", 1);
    for epoch in 2..10 {
        // The client of one of them has timed out, and sends it again.
        cluster.repeat(slow[599], 599, "work", r#"{"millis":400}"#);
        let cheap = cluster.send(599, "work", r#"{"millis":0}"#);
        cluster.epoch();
        cluster.committed(cheap, "null", epoch);
        assert!(cluster.took < Duration::from_secs(1), "{:?}", cluster.took);
    }
    cluster.finish();
    assert!(slow.iter().filter(|call| cluster.replies[call].0.is_ok()).count() > 200);
}

#[test]
fn a_transaction_whose_visits_alone_spend_a_budget_finishes() {
    for (count, millis) in [(200, 1), (8, 300)] {
        let mut cluster = Cluster::of(3);
        let arguments = format!(r#"{{"count":{count},"millis":{millis}}}"#);
        let calls = ["a", "b", "c"].map(|key| cluster.send(key, "employ", &arguments));
        cluster.finish();
        for call in calls {
            assert_eq!(cluster.replies[&call].0, Ok("null".into()));
        }
        assert!(cluster.engines.epoch <= 8, "{}", cluster.engines.epoch);
    }
}

/// Otherwise a client whose timeout is shorter than its call would never get the reply.
#[test]
fn repeats_of_a_slow_call_are_answered_without_running_it() {
    let mut cluster = Cluster::new();
    let first = cluster.send("slow", "work", r#"{"millis":3000}"#);
    cluster.epoch();
    for _ in 0..3 {
        let repeat = cluster.repeat(first, "slow", "work", r#"{"millis":3000}"#);
        cluster.epoch();
        cluster.committed(repeat, "null", cluster.engines.epoch);
        assert_eq!(cluster.took, Duration::ZERO);
    }
    cluster.finish();
}

#[test]
fn reading_a_short_field_does_not_copy_the_long_one_beside_it() {
    let mut cluster = Cluster::new();
    for n in 0..50 {
        cluster.send(n, "grow", r#"{"bytes":1000000}"#);
        cluster.send(n, "name", r#"{"bytes":300}"#);
    }
    cluster.finish();
    let before = cluster.engines.sent_bytes;
    let titles = cluster.send("reader", "read_titles", r#"{"count":50}"#);
    cluster.finish();
    assert_eq!(cluster.replies[&titles].0, Ok("15000".into()));
    assert!(
        cluster.engines.sent_bytes - before < 100_000,
        "{}",
        cluster.engines.sent_bytes - before
    );

    let both = (0..8).map(|n| cluster.send("reader", "read_all", &format!(r#"{{"of":"{n}"}}"#)));
    let both = Vec::from_iter(both);
    cluster.finish();
    assert!(both.iter().all(|call| cluster.replies[call].0 == Ok("1000300".into())));
    cluster.replay_last_epoch();
}

#[test]
fn long_errors_are_spread_over_epochs() {
    let mut cluster = Cluster::of(1);
    (0..20_000).for_each(|n| _ = cluster.send(n, "complain", r#"{"bytes":4096}"#));
    cluster.epoch();
    assert!(cluster.deferred > 0);
    cluster.finish();
}

#[test]
fn large_results_and_writes_are_spread_over_epochs() {
    for (function, arguments) in
        [("boast", r#"{"bytes":1000000}"#), ("plant", r#"{"on":1,"bytes":1000000}"#)]
    {
        let mut cluster = Cluster::of(2);
        (0..300).for_each(|n| _ = cluster.send(n, function, arguments));
        cluster.epoch();
        let finished = cluster.replies.values().filter(|(outcome, _)| outcome.is_ok()).count();
        assert!((1..120).contains(&finished), "{function}: {finished}");
        cluster.finish();
    }
}

#[test]
fn a_transaction_is_too_large_on_any_placement_or_on_none() {
    for workers in [1, 8] {
        let mut cluster = Cluster::of(workers);
        let [within, beyond] = [("a", 7), ("b", 9)].map(|(key, on)| {
            cluster.send(key, "plant", &format!(r#"{{"on":{on},"bytes":8000000}}"#))
        });
        cluster.finish();
        assert_eq!(cluster.replies[&within].0, Ok("null".into()));
        assert_eq!(cluster.replies[&beyond].0, Err("transaction_too_large".into()));
    }
}

#[test]
fn a_transaction_that_grows_when_it_runs_again_is_still_too_large() {
    for key in ["a", "b"] {
        let mut cluster = Cluster::new();
        cluster.send("payer", "pay", &format!(r#"{{"to":"{key}"}}"#));
        let swollen = cluster.send(key, "swell", r#"{"other":"other"}"#);
        cluster.finish();
        assert_eq!(cluster.replies[&swollen].0, Err("transaction_too_large".into()));
    }
}

#[test]
fn a_long_gap_is_not_scanned_again_by_each_call_that_shares_its_cursor() {
    for (callers, gap) in [(200, 4_000), (20, 15_000)] {
        let mut cluster = Cluster::of(64);
        for node in gap..gap + callers {
            cluster.send(node, "add", r#"{"amount":1}"#);
        }
        cluster.epoch();
        let began = CLOCK.get();
        let calls = Vec::from_iter((0..callers).map(|_| cluster.send("cursor", "advance", "{}")));
        while calls.iter().any(|call| !cluster.replies.contains_key(call)) {
            cluster.epoch();
        }
        let reads = (CLOCK.get() - began).as_micros() / READ.as_micros();
        assert!(reads < 15 * gap, "{reads} reads for a gap of {gap}");
        assert!(cluster.engines.epoch <= 10, "{}", cluster.engines.epoch);
        cluster.finish();
    }
}

#[test]
fn a_long_transaction_finishes_and_holds_nobody_up() {
    let mut cluster = Cluster::new();
    for node in 0..600 {
        cluster.send(node, "add", &format!(r#"{{"amount":{}}}"#, node + 1));
    }
    cluster.epoch();
    let long = cluster.send("walker", "chase", r#"{"hops":600}"#);
    while !cluster.replies.contains_key(&long) {
        // These write to an entity that the long transaction has read.
        let others: Vec<_> = (0..50).map(|_| cluster.send(3, "add", r#"{"amount":0}"#)).collect();
        assert!(cluster.epoch() <= 4);
        others
            .into_iter()
            .for_each(|other| cluster.committed(other, "null", cluster.engines.epoch));
    }
    assert_eq!(cluster.replies[&long].0, Ok("600".into()));
    assert!(cluster.engines.epoch <= 2 + 600 / 2);
    assert!(cluster.finish() <= 8, "the replay had to find the entities again");
    assert!(cluster.replay_last_epoch() <= 8, "the plan did not name the entities");
}

#[test]
fn an_overloaded_entity_gets_its_budget_and_sheds_the_rest() {
    for (function, arguments) in [("toil", "{}"), ("delegate", r#"{"to":"slow"}"#)] {
        let mut cluster = Cluster::new();
        for _ in 0..40 {
            for n in 0..100 {
                cluster.send(
                    if function == "toil" { "slow".into() } else { n.to_string() },
                    function,
                    arguments,
                );
            }
            let other = cluster.send("payer", "pay", r#"{"to":"payee"}"#);
            cluster.epoch();
            cluster.committed(other, "null", cluster.engines.epoch);
            // Without a budget it would take 100 ms at the very least. A caller's time is its
            // function's, which has one budget for new calls and one for deferred calls.
            let limit = Duration::from_millis(if function == "toil" { 8 } else { 60 });
            assert!(cluster.took <= limit, "{function}: {:?}", cluster.took);
        }
        cluster.finish();
        let shed =
            cluster.replies.values().filter(|(outcome, _)| *outcome == Err("Shed".into())).count();
        assert!((2_000..3_900).contains(&shed), "{function}: {shed}");
        assert!(cluster.engines.epoch <= 40 + 129);
    }
}

#[test]
fn a_cheap_hot_entity_is_not_blamed_for_preemption() {
    // A second of it is more than one epoch may take, but no reason to shed anything.
    for (one_in, epochs) in [(500, 1), (100, 4)] {
        let mut cluster = Cluster::new();
        for n in 0..5_000 {
            let millis = if n % one_in == 0 { 20 } else { 0 };
            cluster.send("promoter", "work", &format!(r#"{{"millis":{millis}}}"#));
        }
        (0..epochs).for_each(|_| _ = cluster.epoch());
        assert!(cluster.replies.values().filter(|(outcome, _)| outcome.is_ok()).count() == 5_000);
    }
}

#[test]
fn a_suspect_runs_only_on_real_state_and_one_set_aside_not_at_all() {
    let mut cluster = Cluster::new();
    let (tried, condemned) =
        (cluster.send("a", "guarded", "{}"), cluster.send("b", "guarded", "{}"));
    cluster.decisions = vec![
        (RequestHash::of(&Secret::PUBLIC, "0"), QuarantineDecision::IsolatedRetry(2)),
        (RequestHash::of(&Secret::PUBLIC, "1"), QuarantineDecision::SetAside),
    ];
    cluster.epoch();
    cluster.epoch();
    assert_eq!(cluster.replies[&tried].0, Err("refused".into()));
    assert_eq!(cluster.replies[&condemned].0, Err("set_aside".into()));
}

#[test]
fn a_quarantine_decision_spares_an_id_that_was_made_to_collide_under_a_quick_hash() {
    let twin = concat!(
        "DJu7RylxoHLSR73IIKMjNhd_t_UNKj1jF5OxzYDAlvX5VDfx08vVEUZLSsSWOM21",
        "bvC6rxOfOOvfSsW5H2h9Gx5hio3uE6nCmcW0NyRLcO3DvwZ2QqG6ixzVt4fvUrhI"
    );
    assert_eq!(xxh3_64(twin.as_bytes()), xxh3_64(b"0"));
    let mut cluster = Cluster::new();
    let harmless = cluster.send("a", "add", r#"{"amount":1}"#);
    cluster.decisions =
        vec![(RequestHash::of(&Secret::PUBLIC, twin), QuarantineDecision::SetAside)];
    cluster.epoch();
    assert!(cluster.replies[&harmless].0.is_ok());
}

/// Keys or IDs that collided in every cluster could be prepared, to make its tables quadratic.
#[test]
fn the_secret_decides_where_keys_and_ids_go() {
    let places = |secret| {
        let mut cluster = Cluster::of(1);
        let engine = &mut cluster.engines.engines[0];
        engine.join(0, Placement::even(64, 1), secret);
        (0..64).for_each(|id| engine.install(Partition::empty(id, secret)));
        (0..20).for_each(|key| _ = cluster.send(key, "add", r#"{"amount":1}"#));
        cluster.epoch();
        [Partition::live_bytes, Partition::reply_bytes].map(|bytes| {
            let partitions = cluster.engines.engines[0].partitions();
            Vec::from_iter(partitions.map(|partition| bytes(partition) > 0))
        })
    };
    let ([keys, ids], [other_keys, other_ids]) = (places(Secret::new(1)), places(Secret::new(2)));
    assert!(keys != other_keys && ids != other_ids);
}

#[test]
fn runaway_recursion_is_a_final_abort() {
    let body = || {
        let mut cluster = Cluster::new();
        let runaway = cluster.send("a", "recurse", "{}");
        cluster.finish();
        assert_eq!(cluster.replies[&runaway].0, Err("too_deep".into()));
    };
    let thread = std::thread::Builder::new().stack_size(epochwright_engine::Engine::STACK_BYTES);
    thread.spawn(body).unwrap().join().unwrap();
}

/// Uses a deep stack at the root and in visits, and replays that in a process that needs a
/// different amount.
fn dig_and_replay(extra_kib: usize, extra_kib_in_replay: usize) -> Vec<Result<String, String>> {
    let mut cluster = Cluster::new();
    for n in 0..8 {
        cluster.send(n, "dig", r#"{"kib":8000}"#);
        cluster.send(n, "dig_at", &format!(r#"{{"other":"{}","kib":8000}}"#, n + 8));
    }
    EXTRA_KIB.set(extra_kib);
    while cluster.replies.len() < 16 {
        cluster.epoch();
    }
    EXTRA_KIB.set(extra_kib_in_replay);
    cluster.finish();
    cluster.replies.into_values().map(|(outcome, _)| outcome).collect()
}

#[test]
fn a_call_that_ran_out_of_stack_aborts_in_a_replay_that_would_not() {
    assert_eq!(dig_and_replay(400, 0), vec![Err("too_deep".into()); 16]);
}

#[test]
fn a_call_that_just_fitted_commits_in_a_replay_that_needs_more_stack() {
    for extra_kib in [400, 4000] {
        assert_eq!(dig_and_replay(0, extra_kib), vec![Ok("null".into()); 16]);
    }
}

#[test]
fn filling_a_cache_does_not_count_towards_the_stack_limit() {
    let mut cluster = Cluster::new();
    for n in 0..8 {
        FILLING_KIB.set(400);
        let call = cluster.send(n, "dig_at", &format!(r#"{{"other":"{}","kib":8000}}"#, n + 8));
        while !cluster.replies.contains_key(&call) {
            cluster.epoch();
        }
        assert_eq!(cluster.replies[&call].0, Ok("null".into()));
    }
    // The replay lacks a cache that took many calls to fill.
    FILLING_KIB.set(8800);
    cluster.finish();
}

#[test]
fn events_cost_epochs_only_where_a_callee_emits() {
    for (emits, is_hot, epochs) in
        [("root", true, 1), ("amount", true, 2), ("total", false, 2), ("total", true, 3)]
    {
        let mut cluster = Cluster::new();
        for epoch in 0..10 {
            for payer in epoch * 200..(epoch + 1) * 200 {
                let to = if is_hot { "shop".into() } else { format!("shop-{payer}") };
                cluster.send(payer, "pay_aloud", &format!(r#"{{"to":"{to}","emits":"{emits}"}}"#));
            }
            cluster.epoch();
        }
        cluster.finish();
        assert_eq!(cluster.share_within(epochs), 1.0, "{emits}");
    }
}
