//! If a seed fails, `cargo run -p epochwright-sim -- trace SEED` shows how.

use std::ops::Range;

use epochwright_sim::{
    CALLER_SEEDS, COUNTING_SEEDS, Counts, ESCROW_SEEDS, MAP_SEEDS, PLACED_SEEDS, ROOMY_SEEDS,
    TINY_SEEDS, additions, census, events, poison, recorded_poison, run, survey, survey_of, timers,
};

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
fn slow_calls_reads_and_timers_keep_every_promise() {
    for first in [0, MAP_SEEDS | ROOMY_SEEDS] {
        let survey = survey_of(epochwright_sim::slow, first..first + 24, 5);
        assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
        let counts = survey.counts;
        assert!(counts["epochs that left a function in a helper"] >= 300, "{counts:#?}");
    }
}

#[test]
fn rows_on_faulty_disks_keep_every_promise() {
    use epochwright_sim::HANDOVER_SEEDS;
    for first in [0, MAP_SEEDS | ROOMY_SEEDS, HANDOVER_SEEDS | ROOMY_SEEDS] {
        let survey = survey_of(epochwright_sim::disks, first..first + 96, 5);
        assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
        let counts = survey.counts;
        assert!(counts["reads from disks"] >= 3000, "{counts:#?}");
        assert!(counts["disks that lost rows"] >= 3, "{counts:#?}");
    }
}

#[test]
fn rows_on_disks_that_stall_keep_every_promise() {
    use epochwright_sim::{HANDOVER_SEEDS, SLOW_DISK_SEEDS};
    for kind in [0, MAP_SEEDS | ROOMY_SEEDS, HANDOVER_SEEDS | ROOMY_SEEDS] {
        let first = kind | SLOW_DISK_SEEDS;
        let survey = survey_of(epochwright_sim::disks, first..first + 32, 5);
        assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
        let counts = survey.counts;
        assert!(counts["reads from disks"] >= 500, "{counts:#?}");
        assert!(counts["parked calls"] >= 10, "{counts:#?}");
    }
}

#[test]
fn callers_are_kept_through_faults() {
    keep_every_promise(CALLER_SEEDS..CALLER_SEEDS + 8);
    keep_the_promises_of_timers(CALLER_SEEDS..CALLER_SEEDS + 8);
}

#[test]
fn entities_that_are_placed_by_prefix_keep_every_promise() {
    keep_every_promise(PLACED_SEEDS..PLACED_SEEDS + 12);
    let with_everything = PLACED_SEEDS | MAP_SEEDS | ROOMY_SEEDS;
    keep_the_promises_of_timers(with_everything..with_everything + 12);
}

#[test]
fn applications_of_counters_keep_every_promise() {
    keep_every_promise(COUNTING_SEEDS..COUNTING_SEEDS + 32);
}

#[test]
fn entities_in_escrow_keep_every_promise() {
    let counts = keep_every_promise(ESCROW_SEEDS..ESCROW_SEEDS + 32);
    assert!(counts["epochs with sums from escrow"] >= 100, "{counts:#?}");
}

#[test]
fn calls_on_forecasts_keep_every_promise() {
    use epochwright_sim::{FORECAST_SEEDS, HANDOVER_SEEDS};
    for first in [FORECAST_SEEDS, FORECAST_SEEDS | HANDOVER_SEEDS | ROOMY_SEEDS] {
        let survey = survey_of(epochwright_sim::streams, first..first + 16, 5);
        assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
        let counts = survey.counts;
        assert!(counts["epochs with forecasts"] >= 100, "{counts:#?}");
    }
}

#[test]
fn epochs_without_an_opening_keep_every_promise() {
    for first in [0, epochwright_sim::HANDOVER_SEEDS | ROOMY_SEEDS] {
        let survey = survey_of(epochwright_sim::streams, first..first + 32, 5);
        assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
        let counts = survey.counts;
        assert!(counts["epochs that ran calls without an opening"] >= 300, "{counts:#?}");
    }
}

#[test]
fn shards_with_several_readers_keep_every_promise() {
    use epochwright_sim::{FEW_SHARDS_SEEDS, HANDOVER_SEEDS};
    for first in [FEW_SHARDS_SEEDS, FEW_SHARDS_SEEDS | HANDOVER_SEEDS | ROOMY_SEEDS] {
        let survey = survey_of(epochwright_sim::streams, first..first + 24, 5);
        assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
        let counts = survey.counts;
        assert!(counts["epochs that ran calls without an opening"] >= 100, "{counts:#?}");
        assert!(counts["inputs from extra readers"] >= 100, "{counts:#?}");
    }
}

#[test]
fn applications_with_a_tiny_limit_keep_every_promise() {
    keep_every_promise(TINY_SEEDS..TINY_SEEDS + 24);
}

#[test]
fn applications_of_sorted_maps_keep_every_promise() {
    keep_every_promise(MAP_SEEDS..MAP_SEEDS + 24);
    keep_the_added_promises(MAP_SEEDS + 24..MAP_SEEDS + 48);
}

#[test]
#[ignore = "slow: two thousand clusters"]
fn two_thousand_seeds_keep_every_promise() {
    let all = survey(48..2048, 5);
    assert!(all.failures.is_empty(), "{:#?}", all.failures);
    let mut counts = all.counts;
    // Only about fifty of those seeds reach this case. No other count gains from the added runs.
    let many_checks = "epochs with 100 checks on one worker";
    let bursts = survey_of(epochwright_sim::bursts, 0..400, 5);
    assert!(bursts.failures.is_empty(), "{:#?}", bursts.failures);
    *counts.get_mut(many_checks).expect(many_checks) += bursts.counts[many_checks];
    // Only one seed in twenty reaches this one.
    let taken_back = "upgrades taken back";
    *counts.get_mut(taken_back).expect(taken_back) += keep_every_promise(2048..2348)[taken_back];
    for rarity in [
        "crash reports in isolated retries",
        "broken links",
        "loads of standbys",
        "clean-ups",
        "compactions",
        "crashes in a clean-up",
        "crashes in a compaction",
        "crashes in a fetch",
        "crashes in a move",
        "cuts ignored",
        "drops of large values",
        "epochs with 100 checks on one worker",
        "fetches",
        "fetches with neighbours",
        "held replies whose view ended",
        "late records in cuts",
        "old replies found in the store",
        "parts of records",
        "loads of standbys that failed",
        "prepared moves",
        "readers overtaken by a trim",
        "records that ran ahead of older ones",
        "recoveries with a redo",
        "recoveries with a replay",
        "redos from the log",
        "redos refused",
        "replies released after their view",
        "replies released by a worker's word",
        "replies released by their cut",
        "replies that came after their cut",
        "replies: ID reused",
        "replies: not found",
        "replies: overloaded",
        "replies: send again",
        "replies: short of memory",
        "replies: set aside",
        "requests that took effect late",
        "restarts of gateways",
        "slow reads of the control log",
        "stacks saved again",
        "starts of a log that moved back",
        "upgrades",
        "upgrades given up",
        "upgrades taken back",
        "views ignored",
        "views in a short stall",
    ] {
        assert!(counts.get(rarity) >= Some(&100), "too few {rarity}: {counts:#?}");
    }
    assert!(counts.contains_key("epochs with 100 calls in the serial lane"), "{counts:#?}");
    assert!(counts.contains_key("fetches overtaken by a write or a view"), "{counts:#?}");
    assert!(counts.contains_key("reads of what a newer view had trimmed"), "{counts:#?}");
}

fn contain_poison(seeds: Range<u64>) {
    let survey = survey_of(poison, seeds, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    println!("{:#?}", survey.counts);
}

#[test]
fn input_that_kills_workers_is_quarantined() {
    contain_poison(0..16);
}

#[test]
#[ignore = "slow: two hundred clusters"]
fn two_hundred_more_seeds_quarantine_it() {
    contain_poison(16..216);
}

fn keep_the_added_promises(seeds: Range<u64>) -> Counts {
    let survey = survey_of(additions, seeds, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    survey.counts
}

#[test]
fn a_few_seeds_keep_the_added_promises() {
    keep_the_added_promises(0..32);
}

#[test]
#[ignore = "slow: five hundred clusters"]
fn five_hundred_more_seeds_keep_the_added_promises() {
    let counts = keep_the_added_promises(32..532);
    for rarity in [
        "epochs with a wrong clock outvoted",
        "reads: answered",
        "reads: not read-only",
        "replies: ID expired",
    ] {
        assert!(counts.get(rarity) >= Some(&100), "too few {rarity}: {counts:#?}");
    }
}

#[test]
fn the_time_stands_still_after_a_full_stop_until_it_is_known() {
    let survey = epochwright_sim::survey_of(epochwright_sim::full_stops, 0..32, 1);
    assert_eq!(survey.failures, Default::default());
    for rarity in ["epochs in which the time stood still", "replies: time stands still"] {
        assert!(survey.counts.contains_key(rarity), "no {rarity}: {:#?}", survey.counts);
    }
}

fn publish_every_event(seeds: Range<u64>) -> Counts {
    let survey = survey_of(events, seeds, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    survey.counts
}

#[test]
fn a_few_seeds_publish_every_event() {
    publish_every_event(0..32);
}

#[test]
#[ignore = "slow: three hundred clusters"]
fn three_hundred_more_seeds_publish_every_event() {
    let counts = publish_every_event(32..332);
    for rarity in [
        "appends of events that broke off",
        "events",
        "events that appeared again",
        "replies: topic blocked",
    ] {
        assert!(counts.get(rarity) >= Some(&100), "too few {rarity}: {counts:#?}");
    }
}

fn keep_the_promises_of_timers(seeds: Range<u64>) -> Counts {
    let survey = survey_of(timers, seeds, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    survey.counts
}

#[test]
fn a_few_seeds_lose_no_timer_and_run_none_early_or_twice() {
    assert!(keep_the_promises_of_timers(0..24)["timers: committed"] > 100);
}

#[test]
#[ignore = "slow: three hundred clusters"]
fn three_hundred_more_seeds_keep_the_promises_of_timers() {
    let counts = keep_the_promises_of_timers(24..324);
    for rarity in ["timers: aborted", "timers: deferred", "timers: replayed", "timers: taken back"]
    {
        assert!(counts.get(rarity) >= Some(&20), "too few {rarity}: {counts:#?}");
    }
}

#[test]
fn applications_with_every_feature_at_once_keep_every_promise() {
    keep_the_promises_of_timers(MAP_SEEDS..MAP_SEEDS + 8);
    purge_what_was_deleted(MAP_SEEDS + 8..MAP_SEEDS + 16);
}

#[test]
fn a_seed_repeats_exactly() {
    for seed in 0..8 {
        assert_eq!(run(seed, false), run(seed, false));
    }
    assert_ne!(run(0, false).fingerprint, run(1, false).fingerprint);
}

#[test]
fn what_a_worker_sends_grows_with_the_square_root_of_their_number() {
    for (workers, hosts, frames, crossings) in [(100, 100, 18.0, 1800.0), (96, 12, 18.0, 132.0)] {
        let found = census(workers, hosts).unwrap();
        // The last epoch may be counted in part.
        assert!(found.frames_a_step < frames * 1.05, "{found:?}");
        assert!(found.crossings_a_step < crossings * 1.15, "{found:?}");
        assert!(found.pings_a_heartbeat <= frames + 2.0, "{found:?}");
        assert!(found.reply_frames_an_epoch <= 2.0, "{found:?}");
        assert!(found.repliers <= hosts, "{found:?}");
    }
}

fn purge_what_was_deleted(seeds: Range<u64>) -> Counts {
    let survey = survey_of(epochwright_sim::deletions, seeds, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    survey.counts
}

#[test]
fn a_few_seeds_purge_what_was_deleted() {
    purge_what_was_deleted(0..24);
}

#[test]
#[ignore = "slow: two hundred clusters"]
fn two_hundred_more_seeds_purge_what_was_deleted() {
    let counts = purge_what_was_deleted(24..224);
    for rarity in ["purges after a deletion", "reads of a pinned checkpoint"] {
        assert!(counts.get(rarity) >= Some(&100), "too few {rarity}: {counts:#?}");
    }
}

fn hand_over(seeds: Range<u64>) -> Counts {
    let survey = survey_of(epochwright_sim::handovers, seeds, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    survey.counts
}

#[test]
fn a_few_seeds_hand_over_to_other_versions() {
    hand_over(0..12);
}

#[test]
#[ignore = "slow: two hundred clusters"]
fn two_hundred_more_seeds_hand_over_to_other_versions() {
    let counts = hand_over(12..212);
    for rarity in ["handovers", "handovers given up", "handovers refused", "handovers taken back"] {
        assert!(counts.get(rarity) >= Some(&20), "too few {rarity}: {counts:#?}");
    }
}

fn keep_standbys(seeds: Range<u64>) -> Counts {
    let survey = survey_of(epochwright_sim::standbys, seeds, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    survey.counts
}

#[test]
fn a_few_seeds_promote_standbys() {
    keep_standbys(0..15);
}

#[test]
#[ignore = "slow: three hundred clusters"]
fn three_hundred_more_seeds_promote_standbys() {
    let counts = keep_standbys(15..315);
    for rarity in [
        "swaps",
        "swaps beside a load",
        "swaps with a redo",
        "owners lost with their standby",
        "heirs lost before they have standbys",
    ] {
        assert!(counts.get(rarity) >= Some(&20), "too few {rarity}: {counts:#?}");
    }
}

fn copy_from_peers(seeds: Range<u64>) -> Counts {
    let survey = survey_of(epochwright_sim::copies, seeds, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    survey.counts
}

#[test]
fn a_few_seeds_copy_from_peers() {
    assert!(copy_from_peers(0..15)["copies from peers"] >= 50);
}

#[test]
#[ignore = "slow: two hundred clusters"]
fn two_hundred_more_seeds_copy_from_peers() {
    let counts = copy_from_peers(15..215);
    for rarity in [
        "copies that were declined",
        "crashes while copying",
        "crashes while lending",
        "cuts of the network in a copy",
        "handovers in a copy",
        "loans that were recalled",
        "pauses in a copy",
        "transfers that failed",
    ] {
        assert!(counts.get(rarity) >= Some(&5), "too few {rarity}: {counts:#?}");
    }
}

fn change_owners(seeds: Range<u64>) -> Counts {
    let survey = survey_of(epochwright_sim::owners, seeds, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    survey.counts
}

#[test]
fn a_few_seeds_change_owners_often() {
    assert!(change_owners(0..15)["handovers"] >= 50);
}

#[test]
#[ignore = "slow: three hundred clusters"]
fn three_hundred_more_seeds_change_owners_often() {
    let mut counts = change_owners(15..315);
    // Only one seed in fifteen upgrades, which is too few for a steady count.
    let upgrades = survey_of(|n, trace| epochwright_sim::owners(15 * n + 12, trace), 21..81, 5);
    assert!(upgrades.failures.is_empty(), "{:#?}", upgrades.failures);
    *counts.entry("handovers in an upgrade").or_default() +=
        upgrades.counts["handovers in an upgrade"];
    for rarity in [
        "checkpoints that outlasted a handover",
        "checkpoints with first owners",
        "compactions that outlasted a handover",
        "crashes in a handover",
        "cuts of the network in a handover",
        "fetches after a handover",
        "handovers before the home view's first checkpoint",
        "handovers in a move",
        "handovers in an upgrade",
        "lookups that outlasted a handover",
        "old replies found after a handover",
        "pauses in a handover",
        "reads for holes in standbys",
    ] {
        assert!(counts.get(rarity) >= Some(&10), "too few {rarity}: {counts:#?}");
    }
}

#[test]
fn each_action_has_one_continuation_that_tells_the_truth() {
    let epochwright_sim::Survey { counts, failures } =
        survey_of(epochwright_sim::actions, 0..12, 5);
    assert!(failures.is_empty(), "{failures:#?}");
    for kind in ["paid", "undone", "refused", "unknown", "unfinished", "leases that ran out"] {
        assert!(counts.contains_key(&*format!("actions: {kind}")), "none {kind}: {counts:#?}");
    }
}

#[test]
fn a_job_calls_each_entity_once_and_counts_right() {
    let epochwright_sim::Survey { counts, failures } = survey_of(epochwright_sim::jobs, 0..12, 5);
    assert!(failures.is_empty(), "{failures:#?}");
    for kind in ["completed", "cancelled halfway", "stuck and retried", "without a continuation"] {
        assert!(counts.contains_key(&*format!("jobs: {kind}")), "none {kind}: {counts:#?}");
    }
}

#[test]
fn every_index_matches_a_scan() {
    let epochwright_sim::Survey { counts, failures } =
        survey_of(epochwright_sim::indexes, 0..12, 5);
    assert!(failures.is_empty(), "{failures:#?}");
    for kind in [
        "indexes: audited",
        "indexes: rebuilt",
        "indexes: duplicates refused",
        "replies: index building",
    ] {
        assert!(counts.contains_key(kind), "no {kind}: {counts:#?}");
    }
}

fn go_on_from_a_backup(seeds: Range<u64>) -> Counts {
    let survey = survey_of(epochwright_sim::restores, seeds, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    survey.counts
}

#[test]
fn a_few_seeds_go_on_from_a_backup() {
    go_on_from_a_backup(0..12);
}

#[test]
#[ignore = "slow: a hundred and fifty clusters, each restored once"]
fn many_more_seeds_go_on_from_a_backup() {
    let counts = go_on_from_a_backup(12..162);
    for rarity in
        ["backups that died", "restores of unfinished calls", "restores of unpublished events"]
    {
        assert!(counts.get(rarity) >= Some(&3), "too few {rarity}: {counts:#?}");
    }
}

#[test]
fn a_screened_batch_that_waits_for_the_store_leaves_few_epochs_to_replay() {
    assert_eq!(recorded_poison(469_534, false).failure, None);
}

#[test]
fn a_backlog_of_repeats_is_not_run_again_in_every_view() {
    assert_eq!(recorded_poison(101_202, false).failure, None);
}

/// The call's own runs pass the limit on slow work, and a checkpoint follows in an epoch with none.
#[test]
fn a_slow_call_that_needs_several_epochs_is_not_shed_for_a_healthy_checkpoint() {
    assert_eq!(recorded_poison(6_270_806, false).failure, None);
}

/// Most machines are gone, and the poison kills the rest each time that they have waited for those.
#[test]
fn a_minority_that_keeps_failing_waits_only_once_for_absent_clocks() {
    for seed in [1144, 101_050] {
        assert_eq!(recorded_poison(seed, false).failure, None);
    }
}

/// A worker is paused in its first epoch, and then finds its peers' old readings of their clocks.
#[test]
fn an_epoch_has_a_time_at_which_it_may_have_begun() {
    assert_eq!(events(17_181_669_964, false).failure, None);
}

/// Two clocks of three are wrong in an epoch that gets no cut, and the third worker carries its time on.
#[test]
fn most_clocks_may_move_the_time_in_an_epoch_without_a_cut() {
    assert_eq!(additions(17_179_869_327, false).failure, None);
}

/// Three machines of four return, and one's clock is behind by as long as the workers were down.
#[test]
fn a_clock_that_agrees_with_the_last_cut_does_not_hold_the_time_back() {
    assert_eq!(additions(17_242_002_608, false).failure, None);
}

/// Two clocks of three jump, and their workers begin an epoch before they have read the next view.
#[test]
fn the_check_counts_the_wrong_clocks_of_a_view_that_has_been_replaced() {
    assert_eq!(epochwright_sim::events(6_267_281, false).failure, None);
}

#[test]
fn the_check_waits_for_the_event_of_a_timer_that_runs_at_the_very_end() {
    assert_eq!(epochwright_sim::timers(5_600_141, false).failure, None);
}

#[test]
fn functions_that_are_not_deterministic_keep_every_promise() {
    let survey = survey_of(epochwright_sim::fickle, 0..24, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    assert!(survey.counts["redos from the log"] >= 8, "{:#?}", survey.counts);
    assert!(survey.counts["reads of attachments"] >= 8, "{:#?}", survey.counts);
    assert!(survey.counts["reads of pieces"] >= 8, "{:#?}", survey.counts);
    assert!(!survey.counts.contains_key("recoveries with a replay"), "{:#?}", survey.counts);
}

#[test]
fn a_few_seeds_redo_what_was_recorded_in_pieces() {
    let survey = survey_of(epochwright_sim::pieces, 0..16, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    assert!(survey.counts["redos from the log"] >= 8, "{:#?}", survey.counts);
}

#[test]
fn cuts_whose_parts_are_late_lost_or_repeated_keep_every_promise() {
    let survey = survey_of(epochwright_sim::parts, 0..60, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    for fault in [
        "parts that were late",
        "parts that were lost",
        "parts that were repeated",
        "cuts that were completed after their view",
        "complete cuts that the leader failed to append",
        "leaders that were replaced between parts",
        "leaders that were replaced before their answer",
        "reads of attachments",
    ] {
        assert!(survey.counts.get(fault) >= Some(&10), "{fault}: {:#?}", survey.counts);
    }
}

#[test]
fn recoveries_that_save_their_writes_ahead_keep_every_promise() {
    let survey = survey_of(epochwright_sim::cramped, 0..270, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    assert!(survey.counts["saves ahead"] >= 270, "{:#?}", survey.counts);
}

fn keep_the_promises_of_watches(seeds: Range<u64>) -> Counts {
    let survey = survey_of(epochwright_sim::watches, seeds, 5);
    assert!(survey.failures.is_empty(), "{:#?}", survey.failures);
    survey.counts
}

#[test]
fn a_few_seeds_keep_the_promises_of_watches() {
    let counts = keep_the_promises_of_watches(0..24);
    for case in ["later values", "answers that were shared", "values that stayed current"] {
        assert!(counts[&*format!("watches: {case}")] >= 100, "{case}: {counts:#?}");
    }
}

#[test]
#[ignore = "slow: three hundred clusters"]
fn many_seeds_keep_the_promises_of_watches() {
    let counts = keep_the_promises_of_watches(24..324);
    for case in ["outputs that were trimmed", "cuts with unknown changes", "last values"] {
        assert!(counts[&*format!("watches: {case}")] >= 5, "{case}: {counts:#?}");
    }
}
