//! On up to eight machines, standbys are far from their owners and evenly spread, and a failover promotes them.

use epochwright_cluster::{Member, View, next_view};
use epochwright_engine::Secret;

use crate::rig::{Node, Rig};

/// Machines are dealt over the zones.
pub(crate) fn members(workers: u64, each: u64, zones: u64) -> Vec<Member> {
    let member = |number: u64| Member {
        name: format!("worker-{number}"),
        incarnation: number,
        address: format!("host-{}:{number}", number / each),
        zone: (zones > 1).then(|| (number / each % zones).to_string()),
        ..Member::default()
    };
    (0..workers).map(member).collect()
}

pub(crate) fn view(previous: Option<&View>, members: Vec<Member>) -> View {
    next_view(previous, members, 1024, Secret::PUBLIC)
}

fn pairs(view: &View) -> impl Iterator<Item = (&Member, &Member)> {
    (0..1024).map(|id| (view.owner_of(id).unwrap(), view.standby_of(id).unwrap()))
}

/// The most partitions that one survivor owns after a swap.
fn heaviest(view: &View, is_lost: impl Fn(&Member) -> bool) -> usize {
    let heirs = || pairs(view).map(|(owner, standby)| if is_lost(owner) { standby } else { owner });
    view.members.iter().map(|it| heirs().filter(|heir| *heir == it).count()).max().unwrap()
}

fn assert_survivors_share_the_load(view: &View) {
    let workers = view.members.len();
    for victim in view.members.iter().step_by(5) {
        let losses: [&dyn Fn(&Member) -> bool; 3] =
            [&|it| it == victim, &|it| it.machine() == victim.machine(), &|it| {
                it.zone == victim.zone
            }];
        for is_lost in losses {
            let survivors = view.members.iter().filter(|it| !is_lost(it)).count();
            let most = heaviest(view, is_lost);
            assert!(
                survivors == 0 || most <= 1024usize.div_ceil(survivors) * 11 / 10 + 1,
                "{most} partitions on one of {survivors} survivors of {workers}"
            );
        }
    }
    assert!(view.members.iter().all(|it| view.standbys_of(it).count() <= 1024 / workers + 3));
}

#[test]
fn a_standby_is_as_far_from_its_owner_as_can_be() {
    for (workers, each, zones) in
        [(96, 16, 3), (96, 12, 1), (24, 8, 3), (8, 1, 2), (12, 12, 1), (2, 2, 1)]
    {
        let view = view(None, members(workers, each, zones));
        for (owner, standby) in pairs(&view) {
            assert_ne!(owner, standby);
            assert!(workers == each || owner.machine() != standby.machine());
            assert!(zones == 1 || owner.zone != standby.zone);
        }
        assert_survivors_share_the_load(&view);
    }
    assert!(view(None, members(1, 1, 1)).standbys.is_empty());
}

#[test]
fn a_small_zone_takes_at_most_twice_its_share() {
    let mut members = members(8, 1, 1);
    members[7].zone = Some("small".into());
    let view = view(None, members);
    assert_eq!(view.standbys_of(&view.members[7]).count(), 256);
    assert!(pairs(&view).all(|(owner, standby)| owner != standby));
}

#[test]
fn most_standbys_stay_where_they_are() {
    for (workers, each, zones) in [(96, 12, 4), (8, 1, 1)] {
        let all = members(workers, each, zones);
        let before = view(None, all.clone());
        let loads = |after: &View| {
            let is_new =
                |((owner, standby), (_, now)): &((_, _), (_, _))| now != owner && now != standby;
            pairs(&before).zip(pairs(after)).filter(is_new).count()
        };
        assert_eq!(loads(&view(Some(&before), all.clone())), 0);
        // The lost machine had an eighth of the owners, and as many of the standbys.
        let after = view(Some(&before), all[each as usize..].to_vec());
        assert!(loads(&after) <= 1024 * 3 / 10, "{} of {workers} workers", loads(&after));
    }
}

#[test]
fn standbys_spread_out_as_the_cluster_grows() {
    let sizes = [16, 48, 64, 96].into_iter().map(|workers| members(workers, 16, 3));
    let last = sizes.fold(None, |before, members| Some(view(before.as_ref(), members))).unwrap();
    assert_survivors_share_the_load(&last);
}

fn assert_equal_shares(rig: &Rig) {
    let share = 1024 / rig.members().len();
    let owned = Vec::from_iter(rig.members().into_iter().map(|it| rig.owned(rig.view(), it)));
    assert!(owned.iter().all(|it| (share..=share + 1).contains(it)), "{owned:?}");
}

#[test]
fn a_failover_leaves_equal_shares_and_needs_no_load() {
    for (workers, each) in [(6, 1), (24, 8), (4, 2)] {
        let mut rig = Rig::running_on_machines(workers, each).quiet();
        rig.workers.iter_mut().for_each(|worker| worker.keeps_standbys = true);
        rig.run(500);
        let before = rig.view().clone();
        rig.kill(0);
        assert_eq!(rig.run(3000), 1);
        for ((owner, standby), (now, _)) in pairs(&before).zip(pairs(rig.view())) {
            assert!(now == owner || now == standby);
        }
        assert_equal_shares(&rig);
    }
}

/// See journal/bugs/B311.md.
#[test]
fn shares_become_equal_after_a_failover_in_which_only_one_survivor_is_known_to_have_standbys() {
    let mut rig = Rig::running(4).quiet();
    rig.workers[0].keeps_standbys = true;
    rig.run(500);
    rig.kill(1);
    rig.start(1);
    assert_eq!(rig.run(3000), 1);
    assert_eq!(
        [0, 1, 2, 3].map(|worker| rig.owned(rig.view(), worker) > 256),
        [true, false, false, false]
    );
    assert_eq!(rig.run(20_000), 1);
    assert_equal_shares(&rig);
}

#[test]
fn a_failover_waits_for_the_store_only_if_a_partition_has_no_standby_left() {
    for (killed, keeps_standbys, views) in [(1, true, 1), (2, true, 0), (1, false, 0)] {
        let mut rig = Rig::running(6).quiet();
        rig.workers.iter_mut().for_each(|it| it.keeps_standbys = keeps_standbys);
        rig.separate(&Vec::from_iter((0..6).map(Node::Worker)), &[Node::Store]);
        assert_eq!(rig.run(5000), 0);
        (0..killed).for_each(|worker| rig.kill(worker));
        assert_eq!((rig.run(200), rig.run(30_000)), (views, 0));
    }
}
