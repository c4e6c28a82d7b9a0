//! Runs in which workers have the memory for standbys, and the faults that aim at those.
//!
//! In other runs memory is often short, so standbys come and go, and most recoveries need the store.

use std::rc::Rc;

use futures::future::join;

use crate::network::{NetworkFault, Node};
use crate::worker::machine_of;
use crate::world::World;
use crate::{ROOMY_SEEDS, Run, nemesis};

/// Runs one seed of a sequence that takes every kind of run and of application in turn.
pub fn standbys(seed: u64, trace: bool) -> Run {
    crate::mixed_from(ROOMY_SEEDS, seed, trace)
}

pub(crate) async fn strike(world: &Rc<World>) {
    let Some(view) = world.log.borrow().control.members() else { return };
    let partition = world.below(view.placement.owners.len()) as u32;
    let Some((owner, standby)) = view.owner_of(partition).zip(view.standby_of(partition)) else {
        return;
    };
    let (owner, standby) = (machine_of(owner), machine_of(standby));
    let kill = |worker| world.kill_worker(worker, !world.one_in(3));
    match world.below(3) {
        0 => {
            world.count("owners lost with their standby");
            [owner, standby].into_iter().for_each(kill);
        }
        1 => {
            world.count("heirs lost before they have standbys");
            kill(owner);
            nemesis::await_recovery(world).await;
            world.sleep_random(0..200).await;
            kill(standby);
        }
        _ => {
            world.count("owners lost while their standbys are behind");
            let starve = nemesis::trouble(world, vec![NetworkFault::NoFeed(Node::Worker(owner))]);
            let die = async {
                world.sleep_random(0..600).await;
                kill(owner);
            };
            join(starve, die).await;
        }
    }
    nemesis::last(world).await;
    for worker in [owner, standby].into_iter().filter(|worker| *worker < world.size.get()) {
        world.start_worker(worker);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use epochwright_cluster::worker::Settings;
    use futures::future::join_all;

    use super::*;
    use crate::scenario::{self, RunConfig};

    const WORKERS: usize = 6;

    /// Strikes a busy cluster of three zones once all its standbys are ready.
    fn with_standbys(strike: impl AsyncFn(&Rc<World>) + Copy + 'static) {
        with_standbys_for(8, strike);
    }

    fn with_standbys_for(seconds: u64, strike: impl AsyncFn(&Rc<World>) + Copy + 'static) {
        with_seeds(0..4, seconds, strike);
    }

    fn with_seeds(
        seeds: std::ops::Range<u64>,
        seconds: u64,
        strike: impl AsyncFn(&Rc<World>) + Copy + 'static,
    ) {
        for seed in seeds {
            let configure = |world: &mut World| {
                world.config = RunConfig {
                    workers: WORKERS,
                    hosts: WORKERS,
                    zones: Some(3),
                    partitions: 24,
                    has_room: true,
                    damages_redos: false,
                    work_factor: 1,
                    fault_period: Duration::ZERO,
                    settings: Settings::default(),
                    ..world.config.clone()
                };
                world.size.set(WORKERS);
                world.bad_calls = crate::worker::BadCalls::default();
            };
            let play = async move |world: Rc<World>| {
                let _watchdog = scenario::start_watchdog(&world, scenario::REJOIN_TIMEOUT);
                nemesis::resize(&world, WORKERS);
                world.start_coordinator(0);
                scenario::settle(&world).await;
                let end = world.scheduler.now() + Duration::from_secs(seconds);
                let faults = async {
                    world.sleep_random(1000..2000).await;
                    for worker in world.workers.borrow().values() {
                        assert_eq!(worker.standbys.get().ready, 4);
                    }
                    strike(&world).await;
                    world.network.borrow_mut().troubles.clear();
                    nemesis::resize(&world, WORKERS);
                };
                join(join_all((0..3).map(|client| world.act_as_client(client, end))), faults).await;
                scenario::settle(&world).await;
                scenario::audit(&world).await;
                scenario::conclude(&world).await;
            };
            assert_eq!(crate::simulate(seed, false, configure, play).failure, None, "seed {seed}");
        }
    }

    /// Waits for a cut by so many members, and checks that they loaded nothing. Returns whether they took
    /// any writes from the log.
    async fn await_swap(world: &World, members: usize) -> bool {
        let running = || {
            let control = &world.log.borrow().control;
            let view = control.view().filter(|view| view.members.len() == members)?;
            (control.last_cut()?.view == view.number).then(|| view.clone())
        };
        while running().is_none() {
            world.sleep_random(1..5).await;
        }
        let members = running().unwrap().members.into_iter();
        let times =
            members.map(|it| world.live_worker(machine_of(&it)).unwrap().last_recovery.get());
        let times = Vec::from_iter(times);
        assert!(times.iter().all(|it| it.loaded_partitions == 0), "{times:#?}");
        assert!(times.iter().any(|it| it.promoted_partitions > 0), "{times:#?}");
        times[0].redone_epochs > 0
    }

    fn add_trouble(world: &World, trouble: fn(Node) -> NetworkFault) {
        let troubles = (0..WORKERS).map(Node::Worker).map(trouble);
        world.network.borrow_mut().troubles.extend(troubles);
    }

    #[test]
    fn a_zone_fails_over_while_the_store_hangs() {
        with_standbys(async |world| {
            add_trouble(world, NetworkFault::StuckStore);
            [0, 3].into_iter().for_each(|worker| world.kill_worker(worker, true));
            await_swap(world, WORKERS - 2).await;
        });
    }

    fn members(world: &World) -> Vec<usize> {
        world.log.borrow().control.view().unwrap().members.iter().map(machine_of).collect()
    }

    async fn await_members(world: &World, count: usize) {
        while members(world).len() != count {
            world.sleep_random(1..2).await;
        }
    }

    /// Checks that cuts resume within two seconds of the loss of these workers.
    async fn lose(world: &World, lost: &[usize]) {
        lose_for(2, world, lost).await;
    }

    async fn lose_for(seconds: u64, world: &World, lost: &[usize]) {
        let mut survivors = members(world);
        survivors.retain(|it| !lost.contains(it));
        lost.iter().for_each(|worker| world.kill_worker(*worker, false));
        let limit = world.scheduler.now() + Duration::from_secs(seconds);
        let has_resumed = || {
            let control = &world.log.borrow().control;
            control.last_cut().unwrap().view == control.view_number()
        };
        // A worker that stood by may join them.
        let is_right = |members: Vec<usize>| {
            survivors.iter().all(|it| members.contains(it))
                && !lost.iter().any(|it| members.contains(it))
        };
        while !is_right(members(world)) || !has_resumed() {
            assert!(world.scheduler.now() < limit, "commits wait for the store");
            world.sleep_random(1..5).await;
        }
    }

    /// The store hangs from the moment of the planned view, so nothing is loaded after that.
    async fn lose_a_zone_after_the_view_of(world: &World, count: usize) {
        await_members(world, count).await;
        let troubles = (0..2 * WORKERS).map(Node::Worker).map(NetworkFault::StuckStore);
        world.network.borrow_mut().troubles.extend(troubles);
        let latest = if world.one_in(2) { 5 } else { 500 };
        world.sleep_random(0..latest).await;
        let zone = world.below(3);
        lose(world, &Vec::from_iter(members(world).into_iter().filter(|it| it % 3 == zone))).await;
    }

    #[test]
    fn a_zone_fails_over_without_the_store_just_after_a_handover() {
        with_standbys(async |world| {
            let slow = world.live_worker(2).unwrap();
            slow.slowdown.set(2);
            lose_a_zone_after_the_view_of(world, WORKERS - 1).await;
            slow.slowdown.set(1);
        });
    }

    #[test]
    fn a_zone_fails_over_without_the_store_just_after_an_eviction() {
        for is_paused in [false, true] {
            with_standbys_for(20, async move |world| {
                add_trouble(world, NetworkFault::StuckStore);
                let evicted = world.live_worker(2).unwrap();
                if is_paused {
                    evicted.scope.pause()
                } else {
                    evicted.slowdown.set(10)
                }
                await_members(world, WORKERS - 1).await;
                world.sleep_random(0..500).await;
                if is_paused {
                    evicted.scope.resume();
                }
                let zone = world.below(2);
                lose_for(5, world, &[zone, zone + 3]).await;
                for _ in 0..8 {
                    let epoch = || world.log.borrow().control.last_cut().unwrap().epoch;
                    let before = epoch();
                    world.sleep_random(1000..1001).await;
                    assert!(epoch() > before, "commits have stopped again");
                }
                evicted.slowdown.set(1);
            });
        }
    }

    async fn pause_until_evicted(world: &World, worker: usize) {
        let (count, process) = (members(world).len(), world.live_worker(worker).unwrap());
        process.scope.pause();
        await_members(world, count - 1).await;
        world.sleep_random(0..500).await;
        process.scope.resume();
    }

    #[test]
    fn the_last_member_and_an_evicted_worker_go_on_without_the_store() {
        with_standbys_for(14, async |world| {
            (3..WORKERS).for_each(|worker| world.request_shutdown(worker));
            await_members(world, 3).await;
            world.sleep_random(1000..1500).await;
            add_trouble(world, NetworkFault::StuckStore);
            pause_until_evicted(world, 2).await;
            lose_for(7, world, &[world.below(2)]).await;
        });
    }

    #[test]
    fn an_evicted_worker_is_taken_back_although_nobody_has_reached_the_store_for_long() {
        with_standbys_for(14, async |world| {
            add_trouble(world, |worker| NetworkFault::BrokenLink(worker, Node::Store));
            world.sleep_random(4000..4500).await;
            pause_until_evicted(world, 2).await;
            let zone = world.below(2);
            lose_for(5, world, &[zone, zone + 3]).await;
        });
    }

    #[test]
    fn neither_a_handover_nor_the_failover_after_it_needs_the_store() {
        with_standbys(async |world| {
            add_trouble(world, NetworkFault::StuckStore);
            let (slow, began) = (world.live_worker(2).unwrap(), world.scheduler.now());
            slow.slowdown.set(2);
            await_members(world, WORKERS - 1).await;
            assert!(world.scheduler.now() - began < Duration::from_secs(3));
            lose_a_zone_after_the_view_of(world, WORKERS - 1).await;
            slow.slowdown.set(1);
        });
    }

    #[test]
    fn a_zone_fails_over_without_the_store_just_after_a_return() {
        with_standbys_for(16, async |world| {
            world.live_worker(2).unwrap().slowdown.set(2);
            await_members(world, WORKERS - 1).await;
            world.live_worker(2).unwrap().slowdown.set(1);
            lose_a_zone_after_the_view_of(world, WORKERS).await;
        });
    }

    #[test]
    fn a_zone_fails_over_without_the_store_just_after_a_resize() {
        for size in [WORKERS - 2, WORKERS + 3] {
            with_standbys(async move |world| {
                (size..WORKERS).for_each(|worker| world.request_shutdown(worker));
                (WORKERS..size).for_each(|worker| world.start_worker(worker));
                lose_a_zone_after_the_view_of(world, size).await;
            });
        }
    }

    #[test]
    fn a_zone_fails_over_in_two_parts_while_nobody_reaches_the_store() {
        with_standbys(async |world| {
            add_trouble(world, |worker| NetworkFault::BrokenLink(worker, Node::Store));
            world.sleep_random(4000..4500).await;
            lose(world, &[0]).await;
            lose(world, &[3]).await;
        });
    }

    #[test]
    fn a_zone_fails_over_in_two_parts_without_the_store_just_after_a_handover() {
        with_standbys(async |world| {
            add_trouble(world, NetworkFault::StuckStore);
            let slow = world.live_worker(2).unwrap();
            slow.slowdown.set(2);
            await_members(world, WORKERS - 1).await;
            lose(world, &[1]).await;
            lose(world, &[4]).await;
            slow.slowdown.set(1);
        });
    }

    #[test]
    fn a_zone_that_is_cut_off_link_by_link_takes_only_its_own_workers() {
        let digits = (0..256).map(|n| [1, 4, 16, 64].map(|unit| n / unit % 4));
        for order in digits.filter(|order| (0..4).all(|place| order.contains(&place))) {
            with_standbys_for(4, async move |world| {
                // The second coordinator is in the lost zone, and keeps the log.
                world.start_coordinator(1);
                world.sleep_random(500..1000).await;
                let zone = world.below(3);
                let (lost, kept): (Vec<_>, Vec<_>) = (0..WORKERS).partition(|it| it % 3 == zone);
                for outside in order.map(|place| Node::Worker(kept[place])) {
                    let inside =
                        lost.iter().copied().map(Node::Worker).chain([Node::Coordinator(1)]);
                    let links = inside.flat_map(|it| [(it, outside), (outside, it)]);
                    let cuts = links.map(|(from, to)| NetworkFault::BrokenLink(from, to));
                    world.network.borrow_mut().troubles.extend(cuts);
                    world.sleep_random(200..550).await;
                }
                while members(world).iter().any(|it| lost.contains(it)) {
                    assert!(kept.iter().all(|it| members(world).contains(it)), "{order:?}");
                    world.sleep_random(1..5).await;
                }
                assert_eq!(members(world).len(), kept.len(), "{order:?}");
                await_swap(world, kept.len()).await;
            });
        }
    }

    #[test]
    fn single_links_of_a_zone_may_fail_in_any_order() {
        with_seeds(0..60, 4, async |world| {
            // The second coordinator is in the lost zone, and keeps the log.
            world.start_coordinator(1);
            world.sleep_random(500..1000).await;
            let zone = world.below(3);
            let (lost, kept): (Vec<_>, Vec<_>) = (0..WORKERS).partition(|it| it % 3 == zone);
            let [inside, outside] = [(&lost, 1), (&kept, 0)].map(|(workers, coordinator)| {
                let workers = workers.iter().copied().map(Node::Worker);
                Vec::from_iter(workers.chain([Node::Coordinator(coordinator)]))
            });
            let pairs = inside.iter().flat_map(|a| outside.iter().map(|b| [(*a, *b), (*b, *a)]));
            let mut links = Vec::from_iter(pairs.flatten());
            let gap = world.millis(100..2000) / links.len() as u32;
            while !links.is_empty() || members(world).iter().any(|it| lost.contains(it)) {
                if !links.is_empty() {
                    let (from, to) = links.swap_remove(world.below(links.len()));
                    world.network.borrow_mut().troubles.push(NetworkFault::BrokenLink(from, to));
                }
                world.scheduler.sleep(gap).await;
                assert!(kept.iter().all(|it| members(world).contains(it)), "{gap:?} apart");
            }
        });
    }

    /// Loses a random zone's members one by one.
    async fn lose_a_zone_in_parts(world: &World) {
        let zone = world.below(3);
        while let Some(worker) = members(world).into_iter().find(|it| it % 3 == zone) {
            lose(world, &[worker]).await;
            world.sleep_random(0..2500).await;
        }
    }

    #[test]
    fn a_zone_crumbles_around_a_handover_and_a_return_while_the_store_hangs() {
        with_standbys_for(16, async |world| {
            add_trouble(world, NetworkFault::StuckStore);
            let slow = world.live_worker(2).unwrap();
            let falter = async {
                slow.slowdown.set(2);
                world.sleep_random(1500..8000).await;
                slow.slowdown.set(1);
            };
            let crumble = async {
                world.sleep_random(0..6000).await;
                lose_a_zone_in_parts(world).await;
            };
            join(falter, crumble).await;
        });
    }

    #[test]
    fn a_zone_crumbles_while_a_growth_waits_for_the_store() {
        with_standbys_for(12, async |world| {
            (WORKERS..WORKERS + 3).for_each(|worker| world.start_worker(worker));
            world.sleep_random(0..1500).await;
            let troubles = (0..2 * WORKERS).map(Node::Worker).map(NetworkFault::StuckStore);
            world.network.borrow_mut().troubles.extend(troubles);
            world.sleep_random(0..3000).await;
            lose_a_zone_in_parts(world).await;
        });
    }

    /// Odd seeds have no copies from peers.
    fn with_copies(seconds: u64, strike: impl AsyncFn(&Rc<World>) + Copy + 'static) {
        [0, 2, 4].into_iter().for_each(|seed| with_seeds(seed..seed + 1, seconds, strike));
    }

    #[test]
    fn half_of_the_workers_leave_while_the_store_hangs() {
        with_copies(8, async |world| {
            add_trouble(world, NetworkFault::StuckStore);
            world.sleep_random(1000..3000).await;
            let limit = world.scheduler.now() + Duration::from_secs(3);
            (WORKERS / 2..WORKERS).for_each(|worker| world.request_shutdown(worker));
            while (WORKERS / 2..WORKERS).any(|it| world.live_worker(it).is_some()) {
                assert!(world.scheduler.now() < limit, "the move waits for the store");
                world.sleep_random(1..5).await;
            }
            lose(world, &[world.below(WORKERS / 2)]).await;
        });
    }

    #[test]
    fn zones_are_lost_one_after_the_other_while_the_store_hangs() {
        with_copies(8, async |world| {
            add_trouble(world, NetworkFault::StuckStore);
            lose(world, &[0, 3]).await;
            world.sleep_random(1000..1500).await;
            lose(world, &[1, 4]).await;
        });
    }

    #[test]
    fn a_worker_that_was_away_for_long_has_its_copies_again_while_the_store_hangs() {
        with_copies(22, async |world| {
            let worker = world.live_worker(2).unwrap();
            let held =
                Vec::from_iter((0..24).filter(|id| worker.condition.get().holds.contains(*id)));
            worker.scope.pause();
            world.sleep_random(12_000..13_000).await;
            add_trouble(world, NetworkFault::StuckStore);
            worker.scope.resume();
            world.sleep_random(4000..4001).await;
            let holds = worker.condition.get().holds;
            assert!(held.len() == 8 && held.iter().all(|id| holds.contains(*id)), "{held:?}");
        });
    }

    #[test]
    fn standbys_that_are_behind_catch_up_from_the_log() {
        with_standbys(async |world| {
            add_trouble(world, NetworkFault::StuckStore);
            add_trouble(world, NetworkFault::NoFeed);
            // The usual clients may write to none of that worker's partitions in this second.
            let request = |n| crate::checker::ClientRequest {
                id: format!("behind-{n}"),
                call: Some(world.application.random_call(&mut world.rng.borrow_mut())),
            };
            let failure = async {
                world.sleep_random(1000..1100).await;
                world.kill_worker(1, true);
                assert!(await_swap(world, WORKERS - 1).await, "they were not behind");
                world.network.borrow_mut().troubles.clear();
            };
            join(world.send_until_answered((0..60).map(request).collect()), failure).await;
        });
    }

    #[test]
    fn a_worker_that_was_evicted_by_mistake_gets_its_partitions_back_without_a_load() {
        with_standbys(async |world| {
            let worker = world.live_worker(2).unwrap();
            worker.scope.pause();
            await_swap(world, WORKERS - 1).await;
            worker.scope.resume();
            while world.log.borrow().control.view().unwrap().members.len() < WORKERS {
                assert!(!worker.has_loaded.get());
                world.sleep_random(1..5).await;
            }
            await_swap(world, WORKERS).await;
        });
    }
}
