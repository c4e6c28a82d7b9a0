//! Hostile workloads on many engines: how many steps and epochs they take, and who pays for them.

mod cluster;
pub mod node;

use std::time::Duration;

use epochwright_engine::{Partition, Placement, RequestHash, Ruling, Secret};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::Cluster;
use crate::node::{CLOCK, READ};

#[test]
fn any_number_of_credits_to_one_account_take_four_steps() {
    let mut cluster = Cluster::new();
    for payer in 0..5_000 {
        cluster.send(payer, "pay", r#"{"to":"promoter"}"#);
    }
    let total = cluster.send("promoter", "get", "{}");
    assert_eq!(cluster.epoch(), 4);
    cluster.committed(total, 5_000, 1);
}

#[test]
fn credits_are_checked_once_although_others_are_taken_back() {
    let mut cluster = Cluster::new();
    for _ in 0..3 {
        for payer in 0..1_000 {
            cluster.send(
                payer,
                if payer % 50 == 0 { "pay_in_vain" } else { "pay" },
                r#"{"to":"promoter"}"#,
            );
        }
        assert_eq!(cluster.epoch(), 6);
    }
    assert!(cluster.checks < 1_100, "{}", cluster.checks);
    let total = cluster.send("promoter", "get", "{}");
    cluster.finish();
    cluster.committed(total, 3 * 980, 4);
}

#[test]
fn one_credit_is_taken_back_from_a_crowd_wherever_it_ran() {
    // Some of these payers share the promoter's worker.
    let troubles = ["pay_in_vain", "pay_if_allowed"];
    for (in_vain, trouble) in (0..40).flat_map(|payer| troubles.map(|trouble| (payer, trouble))) {
        let mut cluster = Cluster::new();
        // The second epoch expects corrections, so postpones the crowd, and then has none.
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

#[test]
fn a_truly_serial_chain_finishes_in_its_first_epoch() {
    let mut cluster = Cluster::new();
    for n in 0..2_000 {
        cluster.send(n % 7, "entangle", &format!(r#"{{"other":"{}"}}"#, 7 + n % 5));
    }
    assert!(cluster.epoch() <= 25);
    assert_eq!(cluster.carried, 0);
    cluster.finish();
}

#[test]
fn chains_that_keep_coming_are_gathered_at_once_until_they_stop() {
    let mut cluster = Cluster::new();
    let mut epoch = |calls, function, field| {
        for n in 0..calls {
            cluster.send(n % 7, function, &format!(r#"{{"{field}":"{}"}}"#, 7 + n % 5));
        }
        let steps = cluster.epoch();
        assert_eq!(cluster.carried, 0);
        steps
    };
    let tangled = Vec::from_iter((0..50).map(|_| epoch(200, "entangle", "other")));
    assert!(tangled[0] > 12 && tangled[5..] == [6; 45], "{tangled:?}");
    let loose = Vec::from_iter((0..4_000).map(|_| epoch(7, "pay", "to")));
    assert_eq!(loose[3_990..], [4; 10]);
    cluster.finish();
}

#[test]
fn an_entity_that_turns_expensive_while_epochs_gather_gets_its_ration() {
    let mut cluster = Cluster::new();
    for _ in 0..10 {
        for n in 0..200 {
            cluster.send(n % 7, "entangle", &format!(r#"{{"other":"{}"}}"#, 7 + n % 5));
        }
        cluster.epoch();
    }
    for n in 0..200 {
        cluster.send(n, "delegate", r#"{"to":"slow"}"#);
    }
    assert_eq!(cluster.epoch(), 6);
    assert!(cluster.took < Duration::from_millis(20), "{:?}", cluster.took);
    cluster.finish();
}

#[test]
fn many_calls_at_once_take_a_constant_number_of_steps() {
    let steps = [100, 10_000].map(|count| {
        let mut cluster = Cluster::new();
        let total = cluster.send("report", "gather", &format!(r#"{{"count":{count}}}"#));
        let steps = cluster.epoch();
        cluster.committed(total, 0, 1);
        steps
    });
    assert_eq!(steps, [6, 6]);
}

#[test]
fn a_plain_loop_over_many_entities_finishes_in_its_first_epoch() {
    let mut cluster = Cluster::new();
    cluster.send(9_999, "add", r#"{"amount":3}"#);
    let total = cluster.send("report", "scan", r#"{"count":10000}"#);
    cluster.finish();
    cluster.committed(total, 3, 1);
}

#[test]
fn a_long_gap_is_not_scanned_again_by_each_call_that_shares_its_cursor() {
    // The first gap outlasts repair, and the second the serial phase too.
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
        assert!(cluster.engines.epoch <= 4);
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
        assert!(cluster.epoch() <= 90);
        others
            .into_iter()
            .for_each(|other| cluster.committed(other, "null", cluster.engines.epoch));
    }
    assert_eq!(cluster.replies[&long].0, Ok("600".into()));
    assert!((5..30).contains(&cluster.engines.epoch));
    assert!(cluster.finish() <= 8, "the replay had to find the entities again");
}

#[test]
fn an_overloaded_entity_gets_its_ration_and_sheds_the_rest() {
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
            // Unrationed, it would take 100 ms at the very least.
            let limit = Duration::from_millis(if function == "toil" { 8 } else { 50 });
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
    let mut cluster = Cluster::new();
    for n in 0..5_000 {
        match n % 100 {
            0 => cluster.send("promoter", "stall", "{}"),
            _ => cluster.send("promoter", "add", r#"{"amount":1}"#),
        };
    }
    cluster.epoch();
    assert!(cluster.replies.values().filter(|(outcome, _)| outcome.is_ok()).count() == 5_000);
}

#[test]
fn a_suspect_runs_only_on_real_state_and_one_set_aside_not_at_all() {
    let mut cluster = Cluster::new();
    let (tried, condemned) =
        (cluster.send("a", "guarded", "{}"), cluster.send("b", "guarded", "{}"));
    cluster.rulings = vec![
        (RequestHash::of(&Secret::PUBLIC, "0"), Ruling::Trial(2)),
        (RequestHash::of(&Secret::PUBLIC, "1"), Ruling::SetAside),
    ];
    cluster.epoch();
    assert_eq!(cluster.replies[&tried].0, Err("refused".into()));
    assert_eq!(cluster.replies[&condemned].0, Err("set_aside".into()));
}

#[test]
fn a_ruling_spares_an_id_that_was_made_to_collide_under_a_quick_hash() {
    let twin = concat!(
        "DJu7RylxoHLSR73IIKMjNhd_t_UNKj1jF5OxzYDAlvX5VDfx08vVEUZLSsSWOM21",
        "bvC6rxOfOOvfSsW5H2h9Gx5hio3uE6nCmcW0NyRLcO3DvwZ2QqG6ixzVt4fvUrhI"
    );
    assert_eq!(xxh3_64(twin.as_bytes()), xxh3_64(b"0"));
    let mut cluster = Cluster::new();
    let innocent = cluster.send("a", "add", r#"{"amount":1}"#);
    cluster.rulings = vec![(RequestHash::of(&Secret::PUBLIC, twin), Ruling::SetAside)];
    cluster.epoch();
    assert!(cluster.replies[&innocent].0.is_ok());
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
