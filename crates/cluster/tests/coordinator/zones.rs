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
        rig.frozen = vec![Node::Worker(slow)];
        assert_eq!(rig.run(3000), 1);
        let during = rig.view().clone();
        rig.frozen.clear();
        assert_eq!(rig.run(15_000), 1);
        let view = rig.view();
        for id in 0..1024 {
            let kept = [first.owner_of(id), first.standby_of(id)].into_iter();
            let kept = kept.filter(|it| !during.members.contains(it.unwrap()));
            let holders = Vec::from_iter(kept.chain([during.owner_of(id), during.standby_of(id)]));
            assert!(holders.contains(&view.owner_of(id)) && holders.contains(&view.standby_of(id)));
        }
        let counts = Vec::from_iter(view.members.iter().map(|it| view.standbys_of(it).count()));
        // Each partition has two.
        assert!(counts.iter().all(|count| (150..=192).contains(count)), "{counts:?}");
    }
}

/// Cuts a zone off from each other machine in turn, over `millis`. The first coordinator is in that zone,
/// and keeps the log. Returns the members after that.
fn cut_off_in_turn(zone: usize, order: &[usize], millis: u64) -> Vec<usize> {
    let mut rig = Rig::running_in_zones(18, 3, Some(3)).quiet();
    let inside = (0..18).filter(|worker| worker / 3 % 3 == zone).map(Node::Worker);
    let inside = Vec::from_iter(inside.chain([Node::Coordinator(0)]));
    let machines = (0..6).filter(|machine| machine % 3 != zone);
    let machines = machines.map(|it| Vec::from_iter((3 * it..3 * it + 3).map(Node::Worker)));
    let outside = Vec::from_iter(machines.chain([vec![Node::Coordinator(1)]]));
    for &machine in order {
        rig.separate(&inside, &outside[machine]);
        rig.run(millis / 4);
    }
    rig.run(1500);
    rig.members()
}

#[test]
fn a_zone_that_is_cut_off_machine_by_machine_takes_only_its_own_workers() {
    let digits = (0..5_usize.pow(5)).map(|n| [1, 5, 25, 125, 625].map(|unit| n / unit % 5));
    let orders = digits.filter(|order| (0..5).all(|machine| order.contains(&machine)));
    let wrong = orders.enumerate().filter(|(case, order)| {
        let (zone, millis) = (case % 3, [200, 600, 1000, 1800][case / 3 % 4]);
        cut_off_in_turn(zone, order, millis)
            != Vec::from_iter((0..18).filter(|worker| worker / 3 % 3 != zone))
    });
    let wrong = Vec::from_iter(wrong);
    assert!(wrong.is_empty(), "{} of 120 orders: {wrong:?}", wrong.len());
}

/// A known issue: see `journal/bugs/K33.md`.
#[test]
#[should_panic(expected = "a healthy zone has gone")]
fn a_zone_that_loses_the_others_seconds_apart_takes_only_its_own_workers() {
    for zone in [0, 1] {
        let (mut rig, healthy) = (small_rig(), [1 - zone, 2]);
        let workers = |zone| Vec::from_iter((zone..12).step_by(3).map(Node::Worker));
        for other in healthy {
            rig.separate(&workers(zone), &workers(other));
            rig.run(4000);
            let kept = rig.members().into_iter().filter(|it| healthy.contains(&(it % 3)));
            assert_eq!(kept.count(), 8, "a healthy zone has gone");
        }
    }
}

#[test]
fn one_of_two_zones_goes_if_only_the_links_between_them_stay_broken() {
    let mut rig = small_rig();
    let zone = |zone| Vec::from_iter((zone..12).step_by(3).map(Node::Worker));
    rig.separate(&zone(0), &zone(1));
    rig.run(3000);
    let members = rig.members();
    let left = [0, 1, 2].map(|zone| members.iter().filter(|it| *it % 3 == zone).count());
    assert!(left == [4, 0, 4] || left == [0, 4, 4], "{members:?}");
}
