//! An upgrade whose check needs an object that no checkpoint has any more.

use crate::accepted_replays::run;
use crate::world::World;

#[test]
fn a_new_version_stops_if_one_checkpoint_after_another_cannot_be_checked() {
    let mut world = World::default();
    run(&mut world, "start a; view a; call r1; run 100; start b version=2; run; hold loads");
    let round = |_| {
        let commands = "run-intending 3000 b; damage store; release loads; run; hold loads";
        run(&mut world, commands)
    };
    let printed = String::from_iter((0..5).map(round));
    assert!(printed.contains("with a check"), "{printed}");
    assert!(printed.contains("b: HALTS"), "it keeps waiting:\n{printed}");
}
