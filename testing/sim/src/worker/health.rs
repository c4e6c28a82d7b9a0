//! Pings, probes and heartbeats. Whether a ping is answered is decided when it is sent, which keeps
//! a run cheap.

use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::worker::Event;
use epochwright_cluster::{Heartbeat, Service, TUNING};

use super::{Host, Process, machine_of};
use crate::coordinator::Received;
use crate::network::{NetworkFault, Node};
use crate::world::World;

pub(super) async fn beat(Host { world, process }: Host) {
    loop {
        let (now, condition) = (world.scheduler.now(), process.condition.get());
        process.liveness.borrow_mut().engine_seen(now, process.engine.get());
        let tick = process.liveness.borrow_mut().tick(now, condition);
        process.tests_store.update(|it| it || tick.store_test);
        if tick.large_test.is_some() {
            let passes = world.can_write_to_store(process.node)
                && !world.has_trouble(NetworkFault::NoUploads(process.node))
                && world.round_trip(process.node, Node::Store).is_some();
            process.liveness.borrow_mut().large_test_finished(passes);
            if tick.survey {
                process.liveness.borrow_mut().survey_finished(passes);
            }
        }
        if tick.ping {
            ping(&world, &process);
        }
        if tick.cpu_probe {
            process.liveness.borrow_mut().cpu_probe_finished(process.slowdown.get() as f32);
        }
        for peer in tick.fallen_silent {
            process.inbox.unbounded_send(Event::PeerSilent(peer)).ok();
        }
        if let Some(is_cut_off) = tick.is_cut_off {
            process.inbox.unbounded_send(Event::CutOff(is_cut_off)).ok();
        }
        if tick.heartbeat {
            let heartbeat = listen(&world, &process);
            process.beat.set(heartbeat.beat);
            tell_coordinators(&world, &process, || Received::Heartbeat(heartbeat.clone()));
        }
        world.scheduler.sleep(tick.sleep).await;
    }
}

pub(super) fn hang_up(world: &World, process: &Process) {
    let (incarnation, beat) = (process.member.incarnation, process.beat.get());
    tell_coordinators(world, process, || Received::Closed { incarnation, beat });
}

fn ping(world: &World, me: &Process) {
    let mut liveness = me.liveness.borrow_mut();
    let peers = liveness.watched().filter(|peer| liveness.is_turn_of(peer.incarnation));
    let peers = Vec::from_iter(peers.map(|peer| (peer.incarnation, machine_of(peer))));
    let mut traffic = me.traffic.borrow_mut();
    (traffic.beats, traffic.pings) = (traffic.beats + 1, traffic.pings + peers.len() as u32);
    for (incarnation, machine) in peers {
        let peer = Rc::clone(&world.workers.borrow()[&machine]);
        let Some(round_trip) = world.round_trip(me.node, peer.node) else { continue };
        let is_gone = peer.scope.has_ended() || peer.member.incarnation != incarnation;
        if is_gone && peer.has_power.get() {
            liveness.peer_refused(incarnation);
        } else if !is_gone && !peer.scope.is_paused() {
            liveness.peer_answered(incarnation, round_trip);
        }
    }
}

fn listen(world: &World, me: &Process) -> Heartbeat {
    let (now, mut liveness) = (world.scheduler.now(), me.liveness.borrow_mut());
    for (service, node) in [(Service::Log, Node::Log), (Service::Store, Node::Store)] {
        let misses_a_leader = service == Service::Log
            && world.network.borrow().troubles.contains(&NetworkFault::NoInput(me.node));
        let round_trip = world.round_trip(me.node, node);
        let is_probed = liveness.begin_probe(now, service);
        if is_probed && service == Service::Store {
            me.store_probes.update(|count| count + 1);
        }
        if is_probed && round_trip.is_some() && !misses_a_leader {
            liveness.service_answered(now, service);
        }
        if service == Service::Store
            && me.tests_store.take()
            && round_trip.is_some_and(|it| 2 * it < TUNING.detection.overdue)
        {
            liveness.store_tested(now, world.can_write_to_store(me.node));
        }
    }
    if let Some(round_trip) = world.round_trip(me.node, Node::Coordinator(0)) {
        liveness.coordinator_answered(round_trip, true);
    }
    let wall = Duration::from_millis(100);
    let ran = wall / me.slowdown.get();
    liveness.worked(now, ran, wall - ran);
    liveness.heartbeat(now, me.condition.get())
}

fn tell_coordinators(world: &World, me: &Process, word: impl Fn() -> Received) {
    for (index, coordinator) in world.coordinators.borrow().iter() {
        let (inbox, word) = (coordinator.inbox.clone(), word());
        world.send(me.node, Node::Coordinator(*index), move || drop(inbox.unbounded_send(word)));
    }
}
