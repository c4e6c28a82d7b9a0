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

fn small_rig() -> Rig {
    let mut rig = Rig::running_in_zones(12, 1, Some(3));
    rig.workers.iter_mut().for_each(|worker| worker.keeps_standbys = true);
    rig.quiet()
}

#[test]
fn a_member_whose_loads_are_stuck_leaves_its_standbys_to_others_that_are_as_far() {
    let mut rig = small_rig();
    (rig.workers[0].reads_hang, rig.workers[11].leaving) = (true, true);
    assert_eq!((rig.run(15_000), rig.run(7000), rig.members().len()), (0, 1, 11));
    let view = rig.view();
    for id in 0..1024 {
        assert_ne!(view.owner_of(id).unwrap().zone, view.standby_of(id).unwrap().zone);
    }
}

#[test]
fn returns_need_no_load_and_keep_standbys_even() {
    let mut rig = small_rig();
    for slow in [0, 4, 8, 1, 5] {
        let first = rig.view().clone();
        (rig.workers[slow].engine_share, rig.workers[slow].cpu_probe_share) = (0.6, 0.6);
        assert_eq!(rig.run(3000), 1);
        let during = rig.view().clone();
        (rig.workers[slow].engine_share, rig.workers[slow].cpu_probe_share) = (1.0, 1.0);
        assert_eq!(rig.run(15_000), 1);
        let view = rig.view();
        for id in 0..1024 {
            let kept = [first.owner_of(id), first.standby_of(id)].into_iter();
            let kept = kept.filter(|it| !during.members.contains(it.unwrap()));
            let holders = Vec::from_iter(kept.chain([during.owner_of(id), during.standby_of(id)]));
            assert!(holders.contains(&view.owner_of(id)) && holders.contains(&view.standby_of(id)));
        }
        let counts = Vec::from_iter(view.members.iter().map(|it| view.standbys_of(it).count()));
        assert!(counts.iter().all(|count| (75..=96).contains(count)), "{counts:?}");
    }
}
