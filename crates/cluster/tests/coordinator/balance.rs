//! Placement follows the load when that helps, and otherwise keeps counts equal.

use epochwright_cluster::View;

use crate::rig::Rig;

/// Within a tenth of 1, unevenly.
fn noise() -> Vec<f32> {
    (0..1024).map(|id| 0.9 + (id * 7919 % 101) as f32 / 500.0).collect()
}

/// Partitions 0, 8 and 16 are hot, and at first have one owner.
fn three_hot() -> Vec<f32> {
    let mut work = noise();
    [0, 8, 16].into_iter().for_each(|id| work[id] = 70.0);
    work
}

fn counts(rig: &Rig) -> Vec<usize> {
    let placement = &rig.view().placement;
    (0..placement.workers).map(|worker| placement.owned_by(worker).count()).collect()
}

/// The load of the busiest worker, as a multiple of the mean.
fn heaviest(rig: &Rig) -> f32 {
    let (placement, work) = (&rig.view().placement, rig.work.as_ref().unwrap());
    let share = |worker| placement.owned_by(worker).map(|id| work[id as usize]).sum::<f32>();
    let heaviest = (0..placement.workers).map(share).fold(0.0, f32::max);
    heaviest * f32::from(placement.workers) / work.iter().sum::<f32>()
}

/// The old and the new owner of each partition that moved.
fn moves(before: &View, after: &View) -> Vec<[String; 2]> {
    let owner =
        |view: &View, id: usize| view.members[usize::from(view.placement.owners[id])].name.clone();
    (0..1024).map(|id| [owner(before, id), owner(after, id)]).filter(|[a, b]| a != b).collect()
}

#[test]
fn an_even_load_keeps_counts_equal_through_any_change() {
    let mut rig = Rig::running(8);
    rig.work = Some(noise());
    assert_eq!(rig.run(60_000), 0);
    (8..16).for_each(|worker| rig.start(worker));
    assert_eq!((rig.run(60_000), counts(&rig)), (1, vec![64; 16]));
    (4..16).for_each(|worker| rig.kill(worker));
    assert_eq!((rig.run(60_000), counts(&rig)), (1, vec![256; 4]));
}

#[test]
fn hot_partitions_are_parted_once_and_counts_return_when_they_cool() {
    let mut rig = Rig::running(8);
    rig.work = Some(three_hot());
    assert_eq!(rig.run(5000), 0);
    rig.work = Some(noise());
    assert_eq!(rig.run(60_000), 0);

    rig.work = Some(three_hot());
    assert!(heaviest(&rig) > 2.0);
    assert_eq!((rig.run(15_000), rig.run(120_000)), (1, 0));
    assert!(heaviest(&rig) < 1.1);

    for cool in [None, Some(noise())] {
        rig.work = Some(three_hot());
        rig.run(15_000);
        rig.work = cool;
        assert_eq!((rig.run(15_000), rig.run(60_000), counts(&rig)), (0, 1, vec![128; 8]));
    }
}

#[test]
fn under_an_uneven_load_only_what_must_move_does() {
    for victim in 0..8 {
        let mut rig = Rig::running(8);
        rig.work = Some(three_hot());
        rig.run(15_000);

        let before = rig.view().clone();
        rig.kill(victim);
        assert_eq!(rig.run(200), 1);
        assert!(moves(&before, rig.view()).iter().all(|[from, _]| *from == victim.to_string()));
        rig.run(15_000);
        assert!(heaviest(&rig) < 1.2, "{}", heaviest(&rig));

        let before = rig.view().clone();
        rig.start(victim);
        assert_eq!((rig.run(2000), rig.run(60_000)), (1, 0));
        assert!(moves(&before, rig.view()).iter().all(|[_, to]| *to == victim.to_string()));
        assert!(heaviest(&rig) < 1.2, "{}", heaviest(&rig));
    }
}

/// See journal/bugs/B311.md.
#[test]
fn a_join_that_is_placed_by_load_leaves_nobody_a_fifth_above_the_mean_count() {
    // The newcomer could take a few hot partitions, or all that is light beside a single one.
    for (hot, heat) in [(24, 70.0), (1, 400.0)] {
        let mut rig = Rig::running(4);
        let mut work = noise();
        (0..hot).for_each(|nth| work[nth + nth / 3] = heat);
        rig.work = Some(work);
        rig.run(5000);
        rig.start(4);
        assert_eq!(rig.run(2000), 1);
        let placed = counts(&rig);
        assert!(placed.iter().any(|it| *it > 205), "{placed:?} is not placed by load");
        assert!(placed.iter().all(|it| *it <= 245), "{placed:?}");
        assert_eq!(rig.run(60_000), 0);
    }
}

#[test]
fn no_move_discards_the_first_checkpoint_of_a_view() {
    let mut rig = Rig::running(8);
    rig.work = Some(three_hot());
    rig.workers.iter_mut().for_each(|worker| worker.has_saved = Some(false));
    assert_eq!(rig.run(60_000), 0);
    rig.announce_checkpoint();
    assert_eq!(rig.run(15_000), 1);
}
