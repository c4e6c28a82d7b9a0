//! What `--accept-replay-through` keeps of the promises, after a crash under an earlier release.

use crate::world::World;

/// Runs commands that are separated by semicolons, and returns what they print.
pub(crate) fn run(world: &mut World, commands: &str) -> String {
    goldenscript::generate(world, &format!("{}\n---\n", commands.replace("; ", "\n"))).unwrap()
}

/// The call r1 has returned 1 in epoch 3, which has no outputs. Its event has not been published.
fn after_the_crash() -> World {
    let mut world = World::default();
    run(&mut world, "start a record-from=1000; view a; run 50");
    let first = run(&mut world, "hold events; call-event r1; run 50; kill a; lose-held");
    assert!(first.contains("answers r1 = 1, from epoch 3") && !first.contains("publishes"));
    run(&mut world, "release events");
    world
}

/// A replay in which r1 returns 2 publishes that, and crashes before its checkpoint.
fn differ_and_crash(world: &mut World) {
    let start = "hold saves; start a stride=2 accept-through=1000; view a; run 300";
    let printed = run(world, &format!("{start}; kill a; lose-held; release saves"));
    assert!(printed.contains(r#""value":2}"#) && !printed.contains("announces"), "{printed}");
}

/// Starts a worker with these options after that, and checks that it publishes the event of this result.
fn recover_from_a_second_crash(options: &str, result: u8) {
    let mut world = after_the_crash();
    differ_and_crash(&mut world);
    let printed = run(&mut world, &format!("start a {options}; view a; run 300"));
    assert!(printed.contains("runs in view 3"), "{printed}");
    assert!(printed.contains(&format!(r#""value":{result}}}"#)), "it is lost:\n{printed}");
}

#[test]
fn a_second_crash_loses_no_event_whichever_result_the_next_replay_gives() {
    recover_from_a_second_crash("accept-through=3", 1);
    recover_from_a_second_crash("stride=3 accept-through=1000", 3);
}

#[test]
fn nor_does_it_if_the_option_has_been_taken_away() {
    recover_from_a_second_crash("", 1);
}

#[test]
fn nor_does_a_crash_after_a_replay_that_agreed_and_ran_more_calls() {
    let mut world = after_the_crash();
    run(&mut world, "hold saves events; start a; view a; run 50; call-event r2; run 50");
    run(&mut world, "kill a; lose-held; release saves events");
    differ_and_crash(&mut world);
    let printed = run(&mut world, "start a accept-through=3; view a; run 300");
    let publishes = |value| printed.contains(&format!(r#""value":{value}}}"#));
    assert!(publishes(1) && publishes(2), "they are lost:\n{printed}");
}

/// The call r1 has returned 1, under a version that recorded its outputs but not its types. There is no checkpoint,
/// and its event has not been published.
fn after_a_crash_without_types() -> World {
    let mut world = World::default();
    run(&mut world, "hold saves events; start a; view a; run 50; call-event r1; run 50");
    run(&mut world, "kill a; lose-held; release events");
    world.forget_types();
    world
}

/// After that, another version's replay has published 2, and crashed before its checkpoint.
fn after_another_versions_crash() -> World {
    let mut world = after_a_crash_without_types();
    let other = "start a version=2 stride=2 accept-through=1000; view a; run 300";
    let printed = run(&mut world, &format!("{other}; kill a; lose-held; hold events"));
    assert!(printed.contains(r#""value":2}"#) && !printed.contains("announces"), "{printed}");
    world
}

#[test]
fn nor_does_a_standby_that_has_followed_the_cuts_of_a_replay_that_differed() {
    for (dead, heir) in [("a", "b"), ("b", "a")] {
        let mut world = after_another_versions_crash();
        run(&mut world, "start a b standbys=true accept-through=1000");
        run(&mut world, &format!("view a b; run 300; kill {dead}; lose-held; release events"));
        let printed = run(&mut world, &format!("view {heir}; run 300"));
        assert!(printed.contains("runs in view 4"), "{printed}");
        assert!(printed.contains(r#""value":1}"#), "it is lost:\n{printed}");
    }
}

#[test]
fn nor_does_one_that_reaches_those_cuts_only_after_the_next_checkpoint() {
    let mut world = after_another_versions_crash();
    run(&mut world, "start a b accept-through=1000; view a; run 300");
    // So b reads that it is to take over, and of the checkpoint, before it has applied anything.
    let printed = run(&mut world, "hold b; intend b; release saves; run 300");
    assert!(printed.contains("announces"), "{printed}");
    run(&mut world, "release b; run 300; kill a; lose-held; release events");
    let printed = run(&mut world, "view b; run 300");
    assert!(printed.contains("runs in view 4"), "{printed}");
    assert!(printed.contains(r#""value":1}"#), "it is lost:\n{printed}");
}

#[test]
fn a_standby_takes_no_writes_of_a_first_run_that_a_checkpoint_has_replaced() {
    for (dead, heir) in [("a", "b"), ("b", "a")] {
        let mut world = after_a_crash_without_types();
        run(&mut world, "start a b version=2 stride=2 standbys=true accept-through=1000");
        let printed = run(&mut world, "view a b; run 300; release saves; run 300");
        assert!(printed.contains(r#""value":2}"#) && printed.contains("announces"), "{printed}");
        run(&mut world, &format!("kill {dead}; view {heir}; run 300"));
        let printed = run(&mut world, "call r2; run 50");
        assert!(printed.contains("answers r2 = 4"), "{printed}");
    }
}

#[test]
fn the_events_are_not_published_again_once_a_checkpoint_follows_them() {
    let mut world = after_the_crash();
    differ_and_crash(&mut world);
    run(&mut world, "start a accept-through=3; view a; run 300; kill a");
    let printed = run(&mut world, "start a accept-through=3; view a; run 300");
    assert!(printed.contains("runs in view 4") && !printed.contains("publishes"), "{printed}");
}

/// A known issue: see `journal/bugs/K18.md`.
#[test]
#[should_panic(expected = "the reply has changed")]
fn another_version_repeats_a_reply_that_an_earlier_release_gave() {
    let mut world = after_the_crash();
    run(&mut world, "start a version=2 stride=2 accept-through=1000; view a; run 300");
    let printed = run(&mut world, "call-event r1; run 50");
    assert!(printed.contains("answers r1"), "{printed}");
    assert!(printed.contains("answers r1 = 1"), "the reply has changed");
}

#[test]
fn no_call_runs_in_an_epoch_that_the_log_has_lost() {
    let mut world = World::default();
    let printed = run(&mut world, "start a b loss-through=40; view a b; run 10; call r1; run 500");
    let (_, rest) = printed.split_once("answers r1 = 1, from epoch ").expect(&printed);
    let epoch: u64 = rest.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse().unwrap();
    assert!(epoch > 40, "{printed}");
}
