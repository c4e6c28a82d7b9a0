//! If a seed fails, `cargo run -p epochwright-sim -- trace SEED` shows how.

use std::ops::Range;

use epochwright_sim::{Counts, run, survey};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn keep_every_promise(seeds: Range<u64>) -> Counts {
    let survey = survey(seeds, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    survey.counts
}

#[test]
fn a_few_seeds_keep_every_promise() {
    keep_every_promise(0..48);
}

#[test]
#[ignore = "slow: two thousand clusters"]
fn two_thousand_seeds_keep_every_promise() {
    let counts = keep_every_promise(48..2048);
    for rarity in [
        "broken links",
        "clean-ups",
        "compactions",
        "cuts ignored",
        "readers overtaken by a trim",
        "recoveries with a replay",
        "replies: ID reused",
        "replies: not found",
        "requests that took effect late",
        "views ignored",
    ] {
        assert!(counts.get(rarity) >= Some(&100), "too few {rarity}: {counts:#?}");
    }
    assert!(counts.contains_key("reads of what a newer view had retired"), "{counts:#?}");
}

#[test]
fn a_seed_repeats_exactly() {
    for seed in 0..8 {
        assert_eq!(run(seed, false), run(seed, false));
    }
    assert_ne!(run(0, false).fingerprint, run(1, false).fingerprint);
}
