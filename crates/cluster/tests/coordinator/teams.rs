//! On nine machines or more, teams of three hold the same partitions.

use std::collections::{BTreeMap, BTreeSet};

use epochwright_cluster::{Member, View};

use crate::rig::Rig;
use crate::standbys::{members, view};

fn holders(view: &View, id: u32) -> Vec<&Member> {
    view.holders(id).map(|it| &view.members[usize::from(it)]).collect()
}

fn teams(view: &View) -> BTreeSet<BTreeSet<&str>> {
    let mut teams = BTreeMap::<u16, BTreeSet<&str>>::new();
    for (member, team) in view.members.iter().zip(&view.teams) {
        teams.entry(*team).or_default().insert(member.machine());
    }
    teams.into_values().collect()
}

/// The copies in `after` that would have to be loaded.
fn loads(before: &View, after: &View) -> usize {
    let new =
        |id| holders(after, id).into_iter().filter(move |it| !holders(before, id).contains(it));
    after.partitions().flat_map(new).count()
}

#[test]
fn each_partition_has_a_copy_on_three_machines_of_one_team_and_in_every_zone() {
    for (workers, each, zones) in [(96, 8, 3), (96, 8, 1), (12, 1, 2), (22, 2, 3), (76, 8, 3)] {
        let view = view(None, members(workers, each, zones));
        assert_eq!(teams(&view).len(), usize::from(view.machines()) / 3);
        for id in view.partitions() {
            let machines = BTreeSet::from_iter(holders(&view, id).iter().map(|it| it.machine()));
            assert!(machines.len() == 3 && teams(&view).iter().any(|it| it.is_superset(&machines)));
            let spanned = BTreeSet::from_iter(holders(&view, id).iter().map(|it| &it.zone));
            assert_eq!(spanned.len() as u64, zones, "{workers} workers in {zones} zones");
        }
    }
    assert!(view(None, members(64, 8, 3)).teams.is_empty());
}

#[test]
fn a_worker_shares_its_partitions_with_two_others_that_would_each_take_half() {
    let view = view(None, members(96, 8, 3));
    for owner in 0..96 {
        let owned = Vec::from_iter(view.placement.owned_by(owner));
        assert_eq!(BTreeSet::from_iter(owned.iter().flat_map(|id| view.holders(*id))).len(), 3);
        let first = owned.iter().filter(|id| view.standby_of(**id) == view.standby_of(owned[0]));
        assert!((2 * first.count()).abs_diff(owned.len()) <= 1);
    }
}

#[test]
fn teams_outlast_the_loss_of_a_machine_or_a_zone_and_grow_by_new_ones() {
    let all = members(120, 8, 3);
    let before = view(None, all[..96].to_vec());
    assert_eq!(loads(&before, &view(Some(&before), all[..96].to_vec())), 0);
    let losses: [fn(&Member) -> bool; 2] =
        [|it| it.machine() == "host-4", |it| it.zone.as_deref() == Some("1")];
    for is_lost in losses {
        let during =
            view(Some(&before), all[..96].iter().filter(|it| !is_lost(it)).cloned().collect());
        assert!(
            teams(&during).iter().all(|it| teams(&before).iter().any(|old| old.is_superset(it)))
        );
        assert_eq!(teams(&view(Some(&during), all[..96].to_vec())), teams(&before));
    }
    let grown = view(Some(&before), all.clone());
    assert!(teams(&grown).len() == 5 && teams(&grown).is_superset(&teams(&before)));
    // Only the new team's fifth of the partitions, three times.
    assert!(loads(&before, &grown) <= 3 * 1024 / 5 + 24, "{}", loads(&before, &grown));
}

#[test]
fn teammates_take_a_dead_machines_share_at_once_and_all_are_even_within_half_a_minute() {
    let mut rig = Rig::running_in_zones(24, 2, Some(3));
    rig.workers.iter_mut().for_each(|worker| worker.keeps_standbys = true);
    let mut rig = rig.quiet();
    let before = rig.view().clone();
    [0, 1].into_iter().for_each(|worker| rig.kill(worker));
    assert_eq!((rig.run(200), loads(&before, rig.view())), (1, 0));
    let shares = |rig: &Rig| BTreeSet::from_iter((2..24).map(|it| rig.owned(rig.view(), it)));
    assert!(shares(&rig).last() <= Some(&65), "{:?}", shares(&rig));
    assert_eq!((rig.run(30_000), shares(&rig)), (1, BTreeSet::from([46, 47])));
}
