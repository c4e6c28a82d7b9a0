//! How soon real workers under load recover from a silent machine, and admit a spare.

use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::worker::Pressure;
use epochwright_cluster::{EngineState, shard_reader};
use futures::future::{join, join_all};

use crate::network::{NetworkFault, Node};
use crate::scenario::{self, RunConfig};
use crate::world::World;
use crate::{nemesis, worker};

const WORKERS: usize = 6;
/// Each client is idle for most of the time, so it takes this many to keep epochs running.
const CLIENTS: usize = 40;

/// Plays `trouble` on six workers with quick networks, and checks every promise afterwards.
fn under_load(hosts: usize, seconds: u64, trouble: impl AsyncFnOnce(&Rc<World>) + 'static) {
    let configure = |world: &mut World| {
        world.config = RunConfig {
            workers: WORKERS,
            hosts,
            partitions: 16,
            latency: Duration::from_micros(300),
            log_latency: Duration::from_millis(3),
            store_latency: Duration::from_millis(3),
            settings: Default::default(),
            snapshots: Default::default(),
            work_factor: 1,
            damages_redos: false,
            ..world.config.clone()
        };
        world.size.set(WORKERS);
        world.bad_calls = worker::BadCalls::default();
    };
    let play = async move |world: Rc<World>| {
        nemesis::resize(&world, WORKERS);
        world.start_coordinator(0);
        scenario::settle(&world).await;
        // A new coordinator starts with long timeouts.
        world.scheduler.sleep(Duration::from_secs(12)).await;
        let end = world.scheduler.now() + Duration::from_secs(seconds);
        let trouble = async {
            world.sleep_random(500..501).await;
            trouble(&world).await;
        };
        join(join_all((0..CLIENTS).map(|client| world.act_as_client(client, end))), trouble).await;
        scenario::conclude(&world).await;
    };
    assert_eq!(crate::simulate(0, false, configure, play).failure, None);
}

fn members(world: &World) -> Vec<usize> {
    let log = world.log.borrow();
    log.control.view().unwrap().members.iter().map(|it| it.name.parse().unwrap()).collect()
}

async fn within(world: &World, millis: u64, what: &str, is_done: impl Fn() -> bool) {
    let limit = world.scheduler.now() + Duration::from_millis(millis);
    while !is_done() {
        assert!(world.scheduler.now() < limit, "{what} took over {millis} ms");
        world.sleep_random(1..2).await;
    }
}

#[test]
fn cuts_resume_within_250_ms_of_a_freeze_or_a_power_cut() {
    // On three machines of two, the first worker, a hub, a worker behind a hub, and a whole machine.
    for (hosts, places) in [(1, 0..1), (1, 3..4), (3, 0..1), (3, 2..3), (3, 3..4), (3, 0..2)] {
        for is_freeze in [true, false] {
            let places = places.clone();
            under_load(hosts, 2, async move |world| {
                let next = world.log.borrow().control.view_number() + 1;
                for &victim in &members(world)[places.clone()] {
                    match world.live_worker(victim) {
                        Some(worker) if is_freeze => worker.scope.pause(),
                        _ => world.kill_worker(victim, false),
                    }
                }
                let last_cut_view = || world.log.borrow().control.last_cut().map(|cut| cut.view);
                within(world, 250, "the pause", || last_cut_view() == Some(next)).await;
                assert_eq!(members(world).len(), WORKERS - places.len());
            });
        }
    }
}

#[test]
fn the_spokes_of_a_frozen_hub_read_its_eviction_as_soon_as_others_do() {
    for hub in [0, 3] {
        under_load(2, 2, async move |world| {
            let next = world.log.borrow().control.view_number() + 1;
            world.live_worker(members(world)[hub]).unwrap().scope.pause();
            within(world, 250, "the eviction", || members(world).len() < WORKERS).await;
            let has_read = |index| world.live_worker(index).unwrap().condition.get().view == next;
            within(world, 20, "reading it", || members(world).into_iter().all(has_read)).await;
        });
    }
}

#[test]
fn a_reader_that_cannot_read_its_shard_does_not_stop_cuts_for_long() {
    under_load(1, 20, async |world| {
        let view = world.log.borrow().control.view().unwrap().clone();
        let reader =
            members(world)[usize::from(shard_reader(0, world.config.shards.into(), WORKERS))];
        let has_run_a_preview = || world.live_worker(reader).unwrap().awaits_record.get();
        within(world, 5000, "a preview", has_run_a_preview).await;
        world.network.borrow_mut().troubles.push(NetworkFault::NoInput(Node::Worker(reader)));
        let last_cut = || world.log.borrow().control.last_cut().map(|cut| cut.epoch);
        for _ in 0..20 {
            world.sleep_random(500..501).await;
            let before = last_cut();
            within(world, 2500, "the next cut", || last_cut() > before).await;
        }
        assert_eq!(world.log.borrow().control.view_number(), view.number + 1, "it goes once");
        assert!(!members(world).contains(&reader));
        world.network.borrow_mut().troubles.clear();
    });
}

#[test]
fn a_stuck_reader_whose_probes_are_answered_does_not_stop_cuts_for_long() {
    under_load(1, 20, async |world| {
        let reader =
            members(world)[usize::from(shard_reader(0, world.config.shards.into(), WORKERS))];
        let has_run_a_preview = || world.live_worker(reader).unwrap().awaits_record.get();
        within(world, 5000, "a preview", has_run_a_preview).await;
        world.network.borrow_mut().troubles.push(NetworkFault::StuckInput(Node::Worker(reader)));
        let last_cut = || world.log.borrow().control.last_cut().map(|cut| cut.epoch);
        for _ in 0..20 {
            world.sleep_random(500..501).await;
            let before = last_cut();
            within(world, 2500, "the next cut", || last_cut() > before).await;
        }
        world.network.borrow_mut().troubles.clear();
    });
}

#[test]
fn a_spare_that_has_loaded_joins_within_five_seconds_however_slow_checkpoints_are() {
    for checkpoint_delay in [300, 10_000].map(Duration::from_millis) {
        under_load(1, 8, async move |world| {
            world.start_worker(WORKERS);
            let spare = world.live_worker(WORKERS).unwrap();
            world.checkpoint_delay.set(checkpoint_delay);
            within(world, 3000, "loading", || spare.condition.get().prepared.is_some()).await;
            let limit = if checkpoint_delay.as_secs() == 0 { 2500 } else { 5000 };
            within(world, limit, "joining", || members(world).contains(&WORKERS)).await;
            world.checkpoint_delay.set(Duration::ZERO);
        });
    }
}

#[test]
fn a_worker_with_a_tenth_of_a_cpu_leaves_within_one_and_a_half_seconds() {
    under_load(usize::MAX, 3, async |world| {
        let worker = world.live_worker(2).unwrap();
        worker.slowdown.set(10);
        within(world, 1500, "leaving", || !members(world).contains(&2)).await;
        assert_eq!(members(world).len(), WORKERS - 1);
        worker.slowdown.set(1);
    });
}

#[test]
fn a_machine_that_loses_half_of_its_time_is_left_out_within_three_seconds_and_returns() {
    // The first machine also writes the cuts.
    for places in [0..2, 2..4] {
        under_load(3, 12, async move |world| {
            let view = || world.log.borrow().control.view_number();
            let (before, slow) = (view(), members(world)[places].to_vec());
            let slow_down = |times| {
                slow.iter().for_each(|it| world.live_worker(*it).unwrap().slowdown.set(times));
            };
            slow_down(2);
            within(world, 3000, "the handover", || view() > before).await;
            world.sleep_random(6000..6001).await;
            let staying = members(world);
            assert!(staying.len() == 4 && slow.iter().all(|it| !staying.contains(it)));
            slow_down(1);
            within(world, 8000, "the return", || members(world).len() == WORKERS).await;
            assert_eq!(view(), before + 2);
        });
    }
}

#[test]
fn a_worker_with_50_ms_of_delay_leaves_within_one_and_a_half_seconds() {
    under_load(usize::MAX, 3, async |world| {
        let delay = NetworkFault::Delay(Node::Worker(2), Duration::from_millis(25));
        world.network.borrow_mut().troubles.push(delay);
        within(world, 1500, "leaving", || !members(world).contains(&2)).await;
        assert_eq!(members(world).len(), WORKERS - 1);
    });
}

#[test]
fn a_worker_that_was_told_to_stop_stays_until_the_others_have_room() {
    for pressure in [Pressure::Short, Pressure::Full] {
        under_load(1, 1, async move |world| {
            let others = Vec::from_iter((0..WORKERS - 1).filter_map(|it| world.live_worker(it)));
            // With 16 partitions, the last worker's are shared among some of the others.
            others.iter().for_each(|worker| worker.set_pressure(pressure));
            world.request_shutdown(WORKERS - 1);
            world.scheduler.sleep(Duration::from_secs(130)).await;
            assert_eq!(members(world).len(), WORKERS);
            others.iter().for_each(|worker| worker.set_pressure(Pressure::Low));
            within(world, 35_000, "the move", || members(world).len() < WORKERS).await;
        });
    }
}

#[test]
fn a_coordinator_that_cannot_hear_the_first_worker_still_learns_of_a_lost_checkpoint() {
    under_load(1, 1, async |world| {
        let [first, other] = [0, 1].map(|place| members(world)[place]);
        let auditor = world.live_worker(first).unwrap();
        world.audits_fail.set(Some(true));
        within(world, 60_000, "an audit", || auditor.condition.get().misses_checkpoint).await;
        world.sleep_random(1000..1001).await;
        world.network.borrow_mut().troubles = vec![
            NetworkFault::BrokenLink(Node::Worker(first), Node::Coordinator(0)),
            NetworkFault::BrokenLink(Node::Worker(other), Node::Store),
        ];
        let view = world.log.borrow().control.view_number();
        world.sleep_random(20_000..20_001).await;
        assert_eq!(world.log.borrow().control.view_number(), view);
        world.network.borrow_mut().troubles.clear();
        world.audits_fail.set(Some(false));
    });
}

#[test]
fn workers_whose_uploads_hang_one_after_another_are_each_gone_in_time() {
    for index in [0, 1] {
        under_load(1, 1, async move |world| {
            for _ in 0..3 {
                // In a view's first checkpoint, the others wait for the part of the member at index 0.
                let victim = members(world)[index];
                world
                    .network
                    .borrow_mut()
                    .troubles
                    .push(NetworkFault::NoUploads(Node::Worker(victim)));
                within(world, 30_000, "the eviction", || !members(world).contains(&victim)).await;
            }
            world.network.borrow_mut().troubles.clear();
        });
    }
}

#[test]
fn two_workers_with_different_stalls_are_both_gone_in_time() {
    for state in [EngineState::Blocked, EngineState::Computing] {
        under_load(1, 1, async move |world| {
            // The last worker has the fewest partitions, so it inherits some.
            let [stuck, heir] = [1, WORKERS - 1].map(|place| members(world)[place]);
            let stuck = world.live_worker(stuck).unwrap();
            stuck.engine.set(state);
            world.sleep_random(300..301).await;
            world.network.borrow_mut().troubles =
                vec![NetworkFault::StuckStore(Node::Worker(heir))];
            let view = world.log.borrow().control.view_number();
            let last_view = || world.log.borrow().control.last_cut().map(|cut| cut.view);
            within(world, 30_000, "the recovery", || last_view() > Some(view)).await;
            assert_eq!(members(world).len(), WORKERS - 2);
            stuck.engine.set(EngineState::Responsive);
            world.network.borrow_mut().troubles.clear();
        });
    }
}

#[test]
fn a_reader_without_the_log_and_the_coordinators_is_evicted_although_its_hub_relays_the_cuts() {
    under_load(3, 1, async |world| {
        let shards = world.config.shards.into();
        let reader = members(world)[usize::from(shard_reader(0, shards, WORKERS))];
        // Once the calls have ended, nothing else makes a cut wait for this worker.
        world.sleep_random(3000..3001).await;
        let cut_off = |node| NetworkFault::BrokenLink(Node::Worker(reader), node);
        world.network.borrow_mut().troubles = [Node::Log, Node::Coordinator(0)].map(cut_off).into();
        within(world, 20_000, "the eviction", || !members(world).contains(&reader)).await;
        world.network.borrow_mut().troubles.clear();
    });
}

#[test]
fn cuts_go_on_without_coordinators_although_a_worker_has_lost_the_log() {
    under_load(3, 25, async |world| {
        let shards = world.config.shards;
        let reads = |place| (0..shards).any(|it| shard_reader(it, shards.into(), WORKERS) == place);
        // The second worker of each machine gets the cuts from the first.
        let spoke = [1, 3, 5].into_iter().find(|place| !reads(*place)).expect("one has no shard");
        let members = members(world);
        let without_log =
            NetworkFault::BrokenLink(Node::Worker(members[usize::from(spoke)]), Node::Log);
        let unheard =
            |it: &usize| NetworkFault::BrokenLink(Node::Worker(*it), Node::Coordinator(0));
        let without_log_too = NetworkFault::BrokenLink(Node::Coordinator(0), Node::Log);
        world.network.borrow_mut().troubles =
            members.iter().map(unheard).chain([without_log, without_log_too]).collect();
        let epoch = || world.log.borrow().control.last_cut().map(|cut| cut.epoch);
        for _ in 0..20 {
            world.sleep_random(1000..1001).await;
            let before = epoch();
            within(world, 500, "the next cut", || epoch() > before).await;
        }
        world.network.borrow_mut().troubles.clear();
    });
}

#[test]
fn several_workers_without_the_log_and_the_coordinators_are_evicted_together() {
    under_load(3, 1, async |world| {
        world.sleep_random(3000..3001).await;
        // The second worker of each machine gets the cuts from the first.
        let spokes = [1, 3, 5].map(|place| members(world)[place]);
        let links = |it: &usize| {
            [Node::Log, Node::Coordinator(0)]
                .map(|node| NetworkFault::BrokenLink(Node::Worker(*it), node))
        };
        let view = world.log.borrow().control.view_number();
        world.network.borrow_mut().troubles = spokes.iter().flat_map(links).collect();
        let last_view = || world.log.borrow().control.last_cut().map(|cut| cut.view);
        within(world, 20_000, "the recovery", || last_view() > Some(view)).await;
        let members = members(world);
        assert!(members.len() == 3 && spokes.iter().all(|it| !members.contains(it)));
        world.network.borrow_mut().troubles.clear();
    });
}

#[test]
fn checkpoints_resume_although_the_store_does_not_return_for_one_worker() {
    under_load(3, 5, async |world| {
        let without_store = |it| NetworkFault::BrokenLink(Node::Worker(it), Node::Store);
        world.network.borrow_mut().troubles =
            members(world).into_iter().map(without_store).collect();
        world.sleep_random(10_000..10_001).await;
        let checkpoint = || world.log.borrow().control.checkpoint().map(|it| it.epoch);
        let before = checkpoint();
        world.network.borrow_mut().troubles.truncate(1);
        within(world, 20_000, "a checkpoint", || checkpoint() > before).await;
        assert_eq!(members(world).len(), WORKERS - 1);
        world.network.borrow_mut().troubles.clear();
    });
}
