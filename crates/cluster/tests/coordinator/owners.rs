//! In a cluster of teams, the coordinators leave late machines out of the steps.

use std::collections::BTreeSet;
use std::time::Duration;

use epochwright_cluster::Pace;

use crate::rig::{Node, Rig};

/// Twelve machines of two workers. Machines 0 to 2 are the first team.
fn rig() -> Rig {
    let mut rig = Rig::running_in_zones(24, 2, Some(3));
    rig.workers.iter_mut().for_each(|worker| worker.keeps_standbys = true);
    rig.announce_checkpoint();
    rig.quiet()
}

fn delay(rig: &mut Rig, machine: usize, millis: u64) {
    let workers = &mut rig.workers[2 * machine..2 * machine + 2];
    workers.iter_mut().for_each(|it| it.delay = Duration::from_millis(millis));
}

fn owning(rig: &Rig) -> BTreeSet<usize> {
    rig.members().into_iter().map(|worker| worker / 2).collect()
}

fn team_of(rig: &Rig, machine: usize) -> Vec<usize> {
    let home = rig.home();
    let workers = home.members.iter().map(|it| it.name.parse::<usize>().unwrap());
    let teams = Vec::from_iter(workers.zip(&home.teams).filter(|(it, _)| it % 2 == 0));
    let own = teams.iter().find(|(it, _)| it / 2 == machine).unwrap().1;
    teams.iter().filter(|(_, team)| *team == own).map(|(it, _)| it / 2).collect()
}

#[test]
fn a_late_machine_is_left_out_within_a_second_and_owns_its_share_again_after_a_calm() {
    let mut rig = rig();
    delay(&mut rig, 4, 4);
    assert_eq!(rig.run(1000), 1);
    assert!(owning(&rig).len() == 4 && !owning(&rig).contains(&4), "{:?}", owning(&rig));
    assert_eq!((rig.run(60_000), rig.home().number), (0, 1));
    delay(&mut rig, 4, 0);
    assert_eq!((rig.run(11_000), rig.run(3000)), (0, 1));
    assert!(rig.view().has_owners_of(rig.home()));
}

#[test]
fn under_load_the_calm_must_last_two_minutes() {
    let mut rig = rig();
    rig.busy_workers = 2.0;
    delay(&mut rig, 4, 4);
    assert_eq!(rig.run(1000), 1);
    delay(&mut rig, 4, 0);
    assert_eq!((rig.run(115_000), rig.run(10_000), owning(&rig).len()), (0, 1, 12));
}

#[test]
fn machines_that_are_nearly_as_quick_or_all_as_late_keep_equal_shares() {
    let mut rig = rig();
    delay(&mut rig, 4, 1);
    assert_eq!(rig.run(20_000), 0);
    let mut rig = self::rig();
    (0..12).for_each(|machine| delay(&mut rig, machine, 8));
    assert_eq!(rig.run(20_000), 0);
}

#[test]
fn each_team_follows_its_best_machine_and_stays_where_no_other_is_clearly_better() {
    let mut rig = rig();
    let team = team_of(&rig, 0);
    for best in [team[1], team[2], team[0]] {
        team.iter().for_each(|it| delay(&mut rig, *it, if *it == best { 0 } else { 6 }));
        assert_eq!(rig.run(2000), 1);
        assert_eq!(Vec::from_iter(owning(&rig).into_iter().filter(|it| team.contains(it))), [best]);
    }
    delay(&mut rig, team[0], 8);
    assert_eq!(rig.run(20_000), 0);
}

#[test]
fn a_frozen_owner_is_left_out_within_60_ms_and_evicted_only_if_it_stays_away() {
    let mut rig = rig();
    let frozen = vec![Node::Worker(0), Node::Worker(1)];
    rig.frozen.clone_from(&frozen);
    assert_eq!(rig.run(60), 1);
    assert!(!owning(&rig).contains(&0));
    assert_eq!(rig.run(3000), 0);
    rig.frozen.clear();
    assert_eq!((rig.run(5000), rig.home().number), (0, 1));
    rig.frozen = frozen;
    assert_eq!((rig.run(8000), rig.home().members.len()), (1, 22));
}

#[test]
fn with_round_trips_of_five_ms_a_frozen_owner_is_left_out_within_80() {
    let mut rig = rig();
    (0..12).for_each(|machine| delay(&mut rig, machine, 2));
    assert_eq!(rig.run(2000), 0);
    rig.frozen = vec![Node::Worker(0), Node::Worker(1)];
    assert_eq!(rig.run(80), 1);
}

#[test]
fn nobody_is_evicted_because_one_peer_is_late_to_notice_that_a_standby_has_woken() {
    for peer in 2..24 {
        let mut rig = rig();
        rig.frozen = vec![Node::Worker(0), Node::Worker(1)];
        assert_eq!(rig.run(3000), 1);
        rig.frozen.clear();
        rig.separate(&[Node::Worker(0)], &[Node::Worker(peer)]);
        rig.run(200);
        rig.cuts.clear();
        rig.run(1000);
        assert_eq!(rig.home().number, 1, "{peer}");
    }
}

#[test]
fn a_standby_without_the_store_is_no_heir() {
    let mut rig = rig();
    let team = team_of(&rig, 0);
    delay(&mut rig, team[0], 6);
    rig.run(1000);
    let workers = [2 * team[0], 2 * team[0] + 1].map(Node::Worker);
    rig.separate(&workers, &[Node::Store]);
    rig.run(2000);
    team.iter().for_each(|it| delay(&mut rig, *it, if *it == team[0] { 0 } else { 6 }));
    for _ in 0..30 {
        rig.run(100);
        assert!(!owning(&rig).contains(&team[0]));
    }
}

#[test]
fn a_late_machine_stays_out_when_a_dead_owner_is_evicted() {
    let mut rig = rig();
    delay(&mut rig, 4, 4);
    assert_eq!(rig.run(1000), 1);
    let dead = owning(&rig).into_iter().find(|it| !team_of(&rig, 4).contains(it)).unwrap();
    [2 * dead, 2 * dead + 1].into_iter().for_each(|worker| rig.kill(worker));
    assert_eq!((rig.run(100), rig.run(5000), rig.home().members.len()), (1, 0, 22));
    assert!(owning(&rig).len() == 4 && !owning(&rig).contains(&4), "{:?}", owning(&rig));
}

#[test]
fn a_late_machine_is_left_out_again_right_behind_the_first_cut_after_a_move() {
    let mut rig = rig();
    delay(&mut rig, 4, 4);
    assert_eq!(rig.run(1000), 1);
    let gone = owning(&rig).into_iter().find(|it| !team_of(&rig, 4).contains(it)).unwrap();
    rig.workers[2 * gone..][..2].iter_mut().for_each(|it| it.leaving = true);
    while rig.home().number == 1 {
        rig.run(10);
    }
    [2 * gone, 2 * gone + 1].into_iter().for_each(|worker| rig.kill(worker));
    // The rig's recovery takes 300 ms, and no checkpoint follows.
    rig.run(550);
    assert_eq!((rig.view().number - rig.home().number, rig.home().members.len()), (1, 22));
    assert!(owning(&rig).len() == 4 && !owning(&rig).contains(&4), "{:?}", owning(&rig));
}

#[test]
fn under_load_the_owners_are_few_again_after_a_move_although_nobody_is_late() {
    for (busy_workers, machines) in [(2.0, 4), (0.0, 11)] {
        let mut rig = rig();
        rig.busy_workers = busy_workers;
        rig.frozen = vec![Node::Worker(0), Node::Worker(1)];
        assert_eq!(rig.run(1000), 1);
        rig.frozen.clear();
        rig.workers[..2].iter_mut().for_each(|it| it.leaving = true);
        while rig.home().number == 1 {
            rig.run(10);
        }
        (0..2).for_each(|worker| rig.kill(worker));
        rig.run(550);
        assert_eq!((owning(&rig).len(), rig.run(10_000)), (machines, 0));
    }
}

#[test]
fn the_owners_are_only_as_few_as_can_carry_the_load() {
    // Four machines could not carry twice this, so only the late one goes.
    for (busy_workers, machines) in [(2.0, 4), (7.0, 11), (14.0, 12)] {
        let mut rig = rig();
        rig.busy_workers = busy_workers;
        rig.run(500);
        delay(&mut rig, 4, 4);
        rig.run(2000);
        assert_eq!(owning(&rig).len(), machines, "with {busy_workers} busy");
    }
}

#[test]
fn the_owners_widen_as_soon_as_a_cut_shows_that_they_are_busy() {
    let mut rig = rig();
    delay(&mut rig, 4, 4);
    assert_eq!((rig.run(2000), owning(&rig).len()), (1, 4));
    rig.busy_workers = 7.0;
    assert_eq!((rig.run(150), owning(&rig).len()), (1, 11));
    assert_eq!(rig.run(20_000), 0);
}

/// Narrows to four machines, whose eight workers the load then keeps this busy. The rig's epochs take 100 ms.
fn narrow_under(busy: f32, is_backlogged: bool) -> Rig {
    let mut rig = rig();
    delay(&mut rig, 4, 4);
    assert_eq!((rig.run(2000), owning(&rig).len()), (1, 4));
    let work_micros = (8.0 * busy * 100_000.0) as u32;
    rig.pace = Pace {
        took_micros: 100_000,
        work_micros,
        steps: 4,
        is_backlogged,
        calls: 75_000,
        run_micros: 0,
    };
    rig.busy_workers = 8.0 * busy;
    rig
}

#[test]
fn epochs_that_grow_with_the_load_widen_the_owners_to_the_prompt_machines_for_good() {
    let mut rig = narrow_under(0.34, false);
    assert_eq!((rig.run(600), owning(&rig).len()), (1, 8));
    rig.pace.took_micros = 20_000;
    // Nor do they narrow when the next machine turns late.
    for team in [team_of(&rig, 0), team_of(&rig, 9)] {
        let late = team.into_iter().find(|it| owning(&rig).contains(it)).unwrap();
        assert_eq!(rig.run(15_000), 0);
        delay(&mut rig, late, 4);
        assert_eq!(rig.run(1000), 1);
        assert!(owning(&rig).len() >= 8 && !owning(&rig).contains(&late), "{:?}", owning(&rig));
    }
}

/// Many owners are about as busy each as a few, since their steps cost more.
#[test]
fn the_owners_narrow_within_three_seconds_of_the_loads_fall_however_busy_their_steps_keep_them() {
    let mut rig = narrow_under(0.34, true);
    assert_eq!((rig.run(600), owning(&rig).len()), (1, 8));
    rig.pace = Pace { took_micros: 20_000, is_backlogged: false, ..rig.pace };
    (rig.busy_workers, rig.running_workers) = (4.0, Some(0.5));
    assert_eq!(rig.run(20_000), 0);
    rig.pace.calls = 25_000;
    assert_eq!((rig.run(3000), owning(&rig).len(), rig.run(20_000)), (1, 4, 0));
}

#[test]
fn not_even_calls_that_pile_up_widen_the_owners_to_late_machines() {
    let mut rig = narrow_under(0.34, true);
    let pace = std::mem::take(&mut rig.pace);
    let late = Vec::from_iter(team_of(&rig, 4).into_iter().filter(|it| !owning(&rig).contains(it)));
    late.iter().for_each(|it| delay(&mut rig, *it, 4));
    assert_eq!(rig.run(2000), 0);
    rig.pace = pace;
    rig.run(5000);
    assert!(late.iter().all(|it| !owning(&rig).contains(it)), "{:?}", owning(&rig));
}

#[test]
fn calls_that_pile_up_behind_a_late_owner_bring_in_a_teammate_that_is_as_late_until_they_ebb() {
    let mut rig = narrow_under(0.14, true);
    let (pace, team) = (std::mem::take(&mut rig.pace), team_of(&rig, 4));
    team.iter().for_each(|it| delay(&mut rig, *it, 10));
    rig.run(3000);
    assert_eq!(owning(&rig).len(), 4);
    rig.pace = pace;
    assert_eq!(rig.run(1000), 1);
    assert_eq!(team.iter().filter(|it| owning(&rig).contains(it)).count(), 2);
    rig.pace.is_backlogged = false;
    assert_eq!(rig.run(10_000), 0);
    rig.pace.calls /= 5;
    assert_eq!((rig.run(4000), owning(&rig).len()), (1, 4));
}

#[test]
fn a_late_owner_is_replaced_and_the_owners_stay_few_although_epochs_are_long() {
    let mut rig = narrow_under(0.3, false);
    let pace = std::mem::take(&mut rig.pace);
    let late = owning(&rig).into_iter().find(|it| !team_of(&rig, 4).contains(it)).unwrap();
    // No teammate can take over yet.
    rig.workers.iter_mut().for_each(|it| it.is_loading_standbys = true);
    delay(&mut rig, late, 12);
    rig.run(1000);
    rig.pace = pace;
    assert_eq!(rig.run(2000), 0);
    rig.workers.iter_mut().for_each(|it| it.is_loading_standbys = false);
    assert_eq!(rig.run(300), 1);
    assert!(owning(&rig).len() == 4 && !owning(&rig).contains(&late), "{:?}", owning(&rig));
}

#[test]
fn neither_a_backlog_of_idle_owners_nor_that_of_a_pause_widens_them() {
    assert_eq!(narrow_under(0.05, true).run(5000), 0);
    let mut rig = narrow_under(0.34, true);
    let catching_up = rig.pace;
    rig.pace = Pace { work_micros: 100_000, is_backlogged: false, ..catching_up };
    rig.run(1000);
    rig.is_log_read_only = true;
    rig.run(800);
    (rig.is_log_read_only, rig.pace) = (false, catching_up);
    assert_eq!((rig.run(1000), rig.run(600)), (0, 1));
}

#[test]
fn a_member_gets_no_partition_that_it_does_not_hold() {
    let mut rig = rig();
    let team = team_of(&rig, 0);
    for worker in team[1..].iter().flat_map(|machine| [2 * machine, 2 * machine + 1]) {
        rig.workers[worker].is_loading_standbys = true;
    }
    rig.run(500);
    delay(&mut rig, team[0], 4);
    assert_eq!(rig.run(5000), 0);
}

#[test]
fn trouble_with_the_store_or_the_time_makes_every_member_an_owner() {
    let troubles: [fn(&mut Rig); 2] = [
        |rig| rig.workers[8].needs_its_share = true,
        |rig| rig.workers[..12].iter_mut().for_each(|it| it.doubts_time = true),
    ];
    for trouble in troubles {
        let mut rig = rig();
        delay(&mut rig, 4, 4);
        rig.workers[0].doubts_time = true;
        assert_eq!(rig.run(2000), 1);
        trouble(&mut rig);
        assert_eq!((rig.run(300), rig.run(10_000), owning(&rig).len()), (1, 0, 12));
    }
}

#[test]
fn members_that_miss_the_first_ones_part_become_owners_only_once_that_is_stored() {
    let mut rig = rig();
    delay(&mut rig, 4, 4);
    assert_eq!(rig.run(2000), 1);
    rig.has_slow_names = true;
    rig.workers.iter_mut().for_each(|it| it.has_saved = Some(false));
    rig.workers[1..].iter_mut().for_each(|it| it.misses_first_part = true);
    assert_eq!(rig.run(10_000), 0);
    rig.workers[0].has_saved = Some(true);
    assert_eq!((rig.run(3000), rig.run(2000), owning(&rig).len()), (0, 1, 12));
}

#[test]
fn a_member_that_holds_up_checkpoints_is_evicted_although_handovers_come_every_second() {
    type Fault = fn(&mut Rig, usize);
    let faults: [(Fault, _); 2] = [
        (|rig, worker| rig.separate(&[Node::Worker(worker)], &[Node::Store]), 7),
        (
            |rig, worker| {
                rig.workers.iter_mut().for_each(|it| it.has_saved = Some(true));
                rig.workers[worker].fails_large_tests = true;
                (rig.workers[worker].has_saved, rig.workers[worker].small_tests_hang) =
                    (Some(false), true);
            },
            24,
        ),
    ];
    for (fault, seconds) in faults {
        let mut rig = rig();
        rig.read_delay = Duration::from_millis(120);
        let (team, victim) = (team_of(&rig, 0), 4);
        delay(&mut rig, victim, 6);
        assert_eq!(rig.run(1000), 1);
        fault(&mut rig, 2 * victim);
        let mut views = 0;
        for best in team.iter().cycle().take(seconds) {
            team.iter().for_each(|it| delay(&mut rig, *it, if it == best { 0 } else { 15 }));
            views += rig.run(1000);
        }
        assert!(2 * views as usize > seconds, "only {views} views");
        assert_eq!(rig.home().members.len(), 23, "after {seconds} s");
    }
}

#[test]
fn a_short_spell_of_mild_noise_is_not_worth_a_handover() {
    let mut rig = rig();
    // Round trips then take 3 ms, and 9 ms to the noisy machine.
    (0..12).for_each(|machine| delay(&mut rig, machine, 1));
    assert_eq!(rig.run(2000), 0);
    for machine in 0..6 {
        delay(&mut rig, machine, 7);
        assert_eq!(rig.run(700), 0);
        delay(&mut rig, machine, 1);
        assert_eq!(rig.run(1500), 0);
    }
    delay(&mut rig, 0, 7);
    assert_eq!(rig.run(2000), 1);
}

#[test]
fn after_an_eviction_the_teams_stay_and_their_owners_keep_equal_loads() {
    for machines in [9, 12] {
        let mut rig = Rig::running_in_zones(2 * machines, 2, Some(3));
        rig.workers.iter_mut().for_each(|worker| worker.keeps_standbys = true);
        rig.announce_checkpoint();
        let mut rig = rig.quiet();
        let dead = (0..machines).find(|it| !team_of(&rig, 4).contains(it)).unwrap();
        [2 * dead, 2 * dead + 1].into_iter().for_each(|worker| rig.kill(worker));
        // The coordinators see that the shares are uneven.
        assert_eq!(rig.run(3000), 1);
        delay(&mut rig, 4, 4);
        assert_eq!((rig.run(1000), rig.run(40_000), owning(&rig).len()), (1, 0, machines / 3));
        let shares =
            BTreeSet::from_iter(rig.members().into_iter().map(|it| rig.owned(rig.view(), it)));
        assert!(shares.last().unwrap() - shares.first().unwrap() <= 6, "{shares:?}");
    }
}

#[test]
fn a_move_goes_on_through_handovers() {
    let mut rig = rig();
    let team = team_of(&rig, 0);
    rig.workers[23].leaving = true;
    rig.workers[22].preloads = false;
    rig.run(2000);
    let planned = rig.intent.as_ref().unwrap().fingerprint();
    for best in &team {
        team.iter().for_each(|it| delay(&mut rig, *it, if it == best { 0 } else { 6 }));
        assert_eq!((rig.run(2000), rig.home().number), (1, 1));
        assert_eq!(rig.intent.as_ref().unwrap().fingerprint(), planned);
    }
    rig.workers[22].preloads = true;
    assert_eq!((rig.run(250), rig.home().members.len()), (1, 23));
}

/// Round trips take 3 ms, and four machines are the owners. Returns one of those too.
fn narrow_and_distant() -> (Rig, usize) {
    let mut rig = rig();
    (0..12).for_each(|machine| delay(&mut rig, machine, if machine == 4 { 12 } else { 1 }));
    assert_eq!((rig.run(4000), owning(&rig).len()), (1, 4));
    let owner = owning(&rig).into_iter().find(|it| !team_of(&rig, 4).contains(it)).unwrap();
    (rig, owner)
}

#[test]
fn a_late_owner_goes_sooner_the_more_its_epochs_overrun() {
    let time_to_go = |took_micros| {
        let (mut rig, late) = narrow_and_distant();
        rig.pace = Pace { took_micros, work_micros: 20_000, steps: 3, calls: 9000, ..rig.pace };
        delay(&mut rig, late, 7);
        (1..=200).find(|_| rig.run(10) > 0).map(|ticks| 10 * ticks).unwrap()
    };
    let (usual, long) = (time_to_go(15_000), time_to_go(60_000));
    assert!(usual > 900 && long <= 550, "after {usual} and {long} ms");
}

#[test]
fn an_idle_cluster_chooses_the_machines_that_were_prompt_under_load() {
    let (mut rig, noisy) = narrow_and_distant();
    rig.busy_workers = 2.0;
    delay(&mut rig, noisy, 12);
    assert_eq!(rig.run(5000), 1);
    rig.busy_workers = 0.0;
    // Without calls its pings are the best of its team.
    delay(&mut rig, noisy, 0);
    assert_eq!(rig.run(5000), 0);
    let team = team_of(&rig, noisy);
    let owner = owning(&rig).into_iter().find(|it| team.contains(it)).unwrap();
    delay(&mut rig, owner, 12);
    assert_eq!(rig.run(2000), 1);
    assert!(owning(&rig).is_disjoint(&[noisy, owner].into()), "{:?}", owning(&rig));
}

#[test]
fn the_backlog_with_which_a_load_begins_does_not_widen_the_owners_but_a_lasting_one_does() {
    let mut rig = narrow_under(0.0, true);
    rig.has_short_epochs = true;
    let behind = Pace { took_micros: 10_000, work_micros: 25_000, calls: 2500, ..rig.pace };
    rig.pace = behind;
    assert_eq!(rig.run(400), 0);
    rig.pace.is_backlogged = false;
    assert_eq!(rig.run(2000), 0);
    rig.pace = behind;
    assert_eq!((rig.run(600), owning(&rig).len()), (1, 8));
}

#[test]
fn the_owners_narrow_again_once_they_have_done_far_more_than_their_limit_with_ease() {
    let mut rig = narrow_under(0.34, true);
    rig.pace.calls = 15_000;
    assert_eq!((rig.run(600), owning(&rig).len()), (1, 8));
    rig.pace = Pace { took_micros: 10_000, is_backlogged: false, calls: 7500, ..rig.pace };
    (rig.busy_workers, rig.has_short_epochs) = (2.0, true);
    assert_eq!((rig.run(3000), owning(&rig).len(), rig.run(20_000)), (1, 4, 0));
}

/// As recorded: a set-up begins slowly, and goes on much faster in long epochs. The load follows within seconds.
#[test]
fn the_limit_of_a_slow_start_does_not_keep_the_owners_wide_once_they_have_done_far_more() {
    let mut rig = narrow_under(0.34, true);
    rig.pace.calls = 17_000;
    assert_eq!((rig.run(600), owning(&rig).len()), (1, 8));
    rig.pace = Pace { is_backlogged: false, calls: 120_000, ..rig.pace };
    rig.busy_workers = 2.0;
    assert_eq!(rig.run(10_000), 0);
    rig.pace = Pace { took_micros: 10_000, work_micros: 20_000, calls: 2500, ..rig.pace };
    rig.has_short_epochs = true;
    assert_eq!((rig.run(4000), owning(&rig).len(), rig.run(20_000)), (1, 4, 0));
}

#[test]
fn however_busy_the_owners_are_a_late_machine_stays_out_while_two_of_its_team_are_prompt() {
    let mut rig = rig();
    delay(&mut rig, 4, 4);
    assert_eq!((rig.run(2000), owning(&rig).len()), (1, 4));
    rig.busy_workers = 14.0;
    assert_eq!((rig.run(5000), owning(&rig).len(), owning(&rig).contains(&4)), (1, 11, false));
}

#[test]
fn one_handover_leaves_out_a_silent_machine_although_its_workers_are_noticed_one_by_one() {
    let mut rig = Rig::running_in_zones(96, 8, Some(3));
    rig.workers.iter_mut().for_each(|worker| worker.keeps_standbys = true);
    rig.announce_checkpoint();
    rig.workers.iter_mut().for_each(|worker| worker.delay = Duration::from_millis(2));
    // The others could not carry twice this without a machine.
    rig.busy_workers = 40.0;
    assert_eq!(rig.run(3000), 0);
    rig.frozen = vec![Node::Worker(7)];
    assert!((0..20).any(|_| rig.run(10) == 1));
    assert_eq!(rig.members(), Vec::from_iter(8..96));
    rig.frozen.extend((0..7).map(Node::Worker));
    assert_eq!((rig.run(1000), rig.home().number), (0, 1));
}

/// The owners carry a load, in epochs that take this long. They answer pings later than the standbys do.
fn load(rig: &mut Rig, took_micros: u32) {
    rig.pace = Pace { took_micros, work_micros: 20_000, steps: 3, calls: 4000, ..rig.pace };
    (rig.busy_workers, rig.has_short_epochs) = (2.0, true);
}

fn narrow_and_loaded() -> (Rig, usize) {
    let (mut rig, owner) = narrow_and_distant();
    load(&mut rig, 15_000);
    owning(&rig).into_iter().for_each(|machine| delay(&mut rig, machine, 2));
    assert_eq!(rig.run(5000), 0);
    (rig, owner)
}

#[test]
fn under_load_a_late_owner_goes_within_three_epochs_and_no_other_does() {
    for phase in [0, 30, 60] {
        let (mut rig, late) = narrow_and_loaded();
        rig.run(phase);
        let before = owning(&rig);
        delay(&mut rig, late, 12);
        load(&mut rig, 60_000);
        assert_eq!(rig.run(180), 1);
        assert_eq!(Vec::from_iter(before.difference(&owning(&rig)).copied()), [late]);
    }
}

#[test]
fn long_epochs_count_against_an_owner_only_as_far_as_its_pings_explain_them() {
    let (mut rig, late) = narrow_and_loaded();
    load(&mut rig, 500_000);
    delay(&mut rig, late, 7);
    assert_eq!(rig.run(300), 0);
}

#[test]
fn a_machine_that_was_late_as_an_owner_is_not_the_next_heir_although_it_is_prompt_as_a_standby() {
    let (mut rig, first) = narrow_and_loaded();
    let team = team_of(&rig, first);
    let mut tried = BTreeSet::new();
    for _ in 0..2 {
        let owner = owning(&rig).into_iter().find(|it| team.contains(it)).unwrap();
        delay(&mut rig, owner, 12);
        load(&mut rig, 60_000);
        assert_eq!(rig.run(180), 1);
        delay(&mut rig, owner, 0);
        load(&mut rig, 15_000);
        assert_eq!(rig.run(4000), 0);
        tried.insert(owner);
    }
    assert!(tried.len() == 2 && owning(&rig).is_disjoint(&tried), "{:?}", owning(&rig));
}

#[test]
fn of_a_few_owners_one_that_freezes_goes_within_70_ms_and_so_does_the_next_at_once() {
    for phase in [0, 30, 60] {
        let (mut rig, _) = narrow_and_loaded();
        rig.run(phase);
        for machine in owning(&rig)
            .into_iter()
            .filter(|it| !team_of(&rig, 4).contains(it))
            .take(2)
            .collect::<Vec<_>>()
        {
            rig.frozen.extend([2 * machine, 2 * machine + 1].map(Node::Worker));
            assert_eq!(rig.run(70), 1);
            assert!(!owning(&rig).contains(&machine));
            // The rig's workers read a view only with their next round.
            rig.run(100);
        }
    }
}

#[test]
fn a_late_owner_goes_although_another_team_has_only_machines_that_are_as_late() {
    let (mut rig, late) = narrow_and_loaded();
    team_of(&rig, 4).into_iter().for_each(|machine| delay(&mut rig, machine, 12));
    rig.run(5000);
    delay(&mut rig, late, 12);
    assert_eq!((rig.run(1500), owning(&rig).contains(&late)), (1, false));
}

#[test]
fn replacing_a_late_owner_widens_nothing_although_it_has_made_the_load_look_larger() {
    let (mut rig, late) = narrow_and_loaded();
    delay(&mut rig, late, 12);
    load(&mut rig, 60_000);
    rig.busy_workers = 4.0;
    assert_eq!((rig.run(1000), owning(&rig).len()), (1, 4));
}

#[test]
fn the_eviction_of_a_silent_machine_is_one_view_and_changes_no_owner() {
    let (mut rig, silent) = narrow_and_loaded();
    rig.frozen.extend([2 * silent, 2 * silent + 1].map(Node::Worker));
    assert_eq!(rig.run(1000), 1);
    let before = rig.view().clone();
    assert_eq!((rig.run(20_000), rig.home().members.len()), (1, 22));
    assert!(rig.view().has_owners_of(&before));
}

/// As recorded on shared hosts: pings that are not quite twice the usual ones, and epochs that are.
#[test]
fn a_mildly_late_owner_goes_only_if_the_epochs_show_it() {
    let (mut rig, late) = narrow_and_loaded();
    delay(&mut rig, late, 4);
    assert_eq!(rig.run(5000), 0);
    load(&mut rig, 32_000);
    assert_eq!((rig.run(500), owning(&rig).contains(&late), rig.run(5000)), (1, false, 0));
}

#[test]
fn an_heir_is_not_charged_for_the_long_epochs_of_its_backlog() {
    let (mut rig, late) = narrow_and_loaded();
    let team = team_of(&rig, late);
    delay(&mut rig, late, 12);
    load(&mut rig, 100_000);
    assert!((0..30).any(|_| rig.run(10) == 1));
    let heir = owning(&rig).into_iter().find(|it| team.contains(it)).unwrap();
    delay(&mut rig, heir, 8);
    rig.has_short_epochs = false;
    assert_eq!((rig.run(400), rig.run(600)), (0, 1));
}

/// Returns the two machines of a team whose third cannot take over.
fn two_of_a_team() -> (Rig, [usize; 2]) {
    let (mut rig, owner) = narrow_and_loaded();
    let others = Vec::from_iter(team_of(&rig, owner).into_iter().filter(|it| *it != owner));
    rig.workers[2 * others[1]..][..2].iter_mut().for_each(|it| it.is_loading_standbys = true);
    assert_eq!(rig.run(500), 0);
    (rig, [owner, others[0]])
}

/// As recorded: whichever of them is the owner is late, and stalls twice a second. Returns the number of handovers.
fn take_bad_turns(rig: &mut Rig, pair: [usize; 2], seconds: u32) -> u64 {
    let mut handovers = 0;
    for tick in 0..100 * seconds {
        let owner = pair.into_iter().find(|it| owning(rig).contains(it)).unwrap();
        pair.into_iter().for_each(|it| delay(rig, it, if it == owner { 16 } else { 2 }));
        match tick % 50 {
            0 => rig.frozen = [2 * owner, 2 * owner + 1].map(Node::Worker).into(),
            8 => rig.frozen.clear(),
            _ => {}
        }
        handovers += rig.run(10);
    }
    handovers
}

#[test]
fn two_bad_machines_do_not_keep_handing_over_to_each_other() {
    let (mut rig, pair) = two_of_a_team();
    load(&mut rig, 60_000);
    let handovers = take_bad_turns(&mut rig, pair, 20);
    assert!((2..=4).contains(&handovers), "{handovers} handovers");
    assert_eq!(rig.home().number, 1);
}

#[test]
fn a_machine_that_has_failed_its_turn_still_takes_over_from_one_that_stops() {
    let (mut rig, pair) = two_of_a_team();
    load(&mut rig, 60_000);
    assert_eq!(take_bad_turns(&mut rig, pair, 3), 2);
    rig.frozen = [2 * pair[0], 2 * pair[0] + 1].map(Node::Worker).into();
    assert_eq!((rig.run(200), rig.home().number), (1, 1));
    assert!(owning(&rig).contains(&pair[1]));
}

#[test]
fn a_machine_that_has_failed_its_turn_rests_no_longer_once_calls_pile_up() {
    let (mut rig, pair) = two_of_a_team();
    load(&mut rig, 60_000);
    assert_eq!(take_bad_turns(&mut rig, pair, 3), 2);
    assert_eq!((rig.run(1000), owning(&rig).contains(&pair[1])), (0, false));
    rig.pace = Pace { is_backlogged: true, work_micros: 200_000, ..rig.pace };
    rig.run(1500);
    assert!(owning(&rig).contains(&pair[1]), "{:?}", owning(&rig));
}

#[test]
fn a_team_of_two_bad_machines_turns_to_its_third_as_soon_as_that_has_the_copies() {
    let (mut rig, pair) = two_of_a_team();
    load(&mut rig, 60_000);
    assert_eq!(take_bad_turns(&mut rig, pair, 3), 2);
    rig.workers.iter_mut().for_each(|it| it.is_loading_standbys = false);
    assert_eq!(rig.run(500), 1);
    assert!(owning(&rig).is_disjoint(&pair.into()), "{:?}", owning(&rig));
}

#[test]
fn on_quiet_machines_a_frozen_owner_is_not_evicted_because_its_heir_rests() {
    let (mut rig, [first, second]) = two_of_a_team();
    assert_eq!(rig.run(30_000), 0);
    load(&mut rig, 60_000);
    for (late, prompt) in [(first, second), (second, first)] {
        delay(&mut rig, late, 16);
        delay(&mut rig, prompt, 1);
        assert!((0..150).any(|_| rig.run(10) == 1));
    }
    delay(&mut rig, second, 1);
    assert_eq!(rig.run(1000), 0);
    rig.frozen = [2 * first, 2 * first + 1].map(Node::Worker).into();
    assert_eq!((rig.run(200), rig.home().number, owning(&rig).contains(&second)), (1, 1, true));
}
