//! A lost zone is evicted quickly and without the store, even if its workers do not fall silent together.

use crate::rig::{Node, Rig};

/// Its size puts workers that are a third of the view apart into the same zone.
fn rig() -> Rig {
    let mut rig = Rig::running_in_zones(72, 8, Some(3));
    rig.workers.iter_mut().for_each(|worker| worker.keeps_standbys = true);
    rig.quiet()
}

fn first_zone() -> impl Iterator<Item = Node> {
    (0..72).filter(|worker| worker / 8 % 3 == 0).map(Node::Worker)
}

#[test]
fn a_zone_is_evicted_in_one_view_within_150_ms() {
    let mut rig = rig();
    rig.frozen = first_zone().collect();
    assert_eq!((rig.run(150), rig.members().len()), (1, 48));
}

#[test]
fn a_view_that_evicts_part_of_a_zone_neither_delays_the_rest_nor_drops_their_standbys() {
    let mut rig = rig();
    let before = rig.view().clone();
    rig.kill(3);
    rig.frozen = first_zone().take(8).collect();
    assert_eq!(rig.run(60), 1);
    rig.workers.iter_mut().for_each(|worker| worker.is_loading_standbys = true);
    rig.frozen = first_zone().collect();
    assert!(rig.run(400) > 0);
    assert_eq!(rig.members().len(), 48);
    for id in 0..1024 {
        let holders = [before.owner_of(id), before.standby_of(id)];
        assert!(holders.contains(&rig.view().owner_of(id)), "partition {id} needs the store");
    }
}
