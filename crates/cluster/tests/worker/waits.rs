//! How long readers say that input has waited for its epoch.

use crate::accepted_replays::run;
use crate::world::World;

#[test]
fn a_record_has_waited_since_its_preview_came() {
    let mut world = World::default();
    // Every preview comes at the time 0.
    run(&mut world, "start a; view a; run 100; preview r1; land 1; call r2; run");
    assert_eq!(Vec::from_iter(world.waits.iter().map(|it| it.as_millis())), [101, 0]);
}
