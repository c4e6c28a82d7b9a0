//! Each target on random edits of its seeds: a few seconds of what libFuzzer does for hours.

use std::cell::Cell;
use std::sync::Once;

use bytes::Bytes;
use epochwright_fuzz::{
    EMBEDDED, HTTP, LOG, ROWS, SNAPSHOT, Target, WIRE, sale_with_edited_messages,
};
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::{Config, RngSeed, TestRunner};

thread_local! {
    /// Records panics, because a runtime hides those of its tasks.
    static PANICKED: Cell<bool> = const { Cell::new(false) };
}

fn survives(target: &Target, cases: u32) {
    survives_with(target, cases, RngSeed::Random);
}

fn survives_with(target: &Target, cases: u32, rng_seed: RngSeed) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICKED.set(true);
            report(panic);
        }));
    });
    let seeds = Vec::from_iter((target.seeds)().into_iter().filter(|seed| (target.run)(seed)));
    assert!(!seeds.is_empty(), "the format has changed, and no seed gets past its first check");

    let byte = prop_oneof![0..4u8, any::<u8>(), Just(u8::MAX)];
    let insertion =
        prop_oneof![4 => prop::collection::vec(byte, 0..3), 1 => Just(vec![u8::MAX; 9])];
    let edits = prop::collection::vec((any::<Index>(), insertion, prop::bool::weighted(0.7)), 1..4);
    let input = (select(seeds), edits).prop_map(|(mut input, edits)| {
        for (place, bytes, in_place) in edits {
            let start = place.index(input.len() + 1);
            let end = input.len().min(start + if in_place { bytes.len() } else { 1 });
            input.splice(start..end, bytes);
        }
        input
    });
    let mut runner =
        TestRunner::new(Config { cases, rng_seed, failure_persistence: None, ..Config::default() });
    let outcome = runner.run(&input, |input| {
        PANICKED.set(false);
        (target.run)(&input);
        prop_assert!(!PANICKED.get());
        Ok(())
    });
    outcome.unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn http() {
    survives(&HTTP, 3_000);
}

#[test]
fn wire() {
    survives(&WIRE, 50_000);
}

#[test]
fn log() {
    survives(&LOG, 50_000);
}

#[test]
fn embedded() {
    survives(&EMBEDDED, 40);
}

#[test]
fn snapshot() {
    survives(&SNAPSHOT, 20_000);
}

#[test]
fn rows() {
    survives_with(&ROWS, 2_000, RngSeed::Fixed(1));
}

/// A known issue: see journal/bugs/K26.md.
#[test]
#[should_panic = "forged messages crashed"]
fn forged_messages_between_engines() {
    let (mut batches, mut crashed, mut changed) = (0, 0, 0);
    let sound = sale_with_edited_messages(|_| batches += 1);
    for case in 0..300 {
        let mut numbers = 0..;
        let edit = move |batch: &mut Bytes| {
            if numbers.next() == Some(case % batches) {
                let mut forged = batch.to_vec();
                forged[case * 7919 % batch.len()] ^= 1 << (case % 8);
                *batch = forged.into();
            }
        };
        match std::panic::catch_unwind(|| sale_with_edited_messages(edit)) {
            Ok(state) => changed += usize::from(state != sound),
            Err(_) => crashed += 1,
        }
    }
    assert_eq!(crashed, 0, "forged messages crashed an engine, and {changed} changed the state");
}
