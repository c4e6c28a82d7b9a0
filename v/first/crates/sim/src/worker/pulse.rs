//! Pings, probes and heartbeats. A ping's fate is decided as it is sent, which keeps a seed cheap.

use std::rc::Rc;

use epochwright_cluster::{Effort, Heartbeat, Service};

use super::{Host, Process, machine_of};
use crate::coordinator::Word;
use crate::network::Node;
use crate::world::World;

pub(super) async fn beat(Host { world, process }: Host) {
    loop {
        let heartbeat = listen(&world, &process);
        process.beat.set(heartbeat.beat);
        tell_coordinators(&world, &process, || Word::Heartbeat(heartbeat.clone()));
        world.scheduler.sleep(Heartbeat::INTERVAL).await;
    }
}

pub(super) fn hang_up(world: &World, process: &Process) {
    let (incarnation, beat) = (process.member.incarnation, process.beat.get());
    tell_coordinators(world, process, || Word::Closed { incarnation, beat });
}

fn listen(world: &World, me: &Process) -> Heartbeat {
    let (now, mut liveness) = (world.scheduler.now(), me.liveness.borrow_mut());
    let peers = Vec::from_iter(liveness.watched().map(|peer| (peer.incarnation, machine_of(peer))));
    for (incarnation, machine) in peers {
        let peer = Rc::clone(&world.workers.borrow()[&machine]);
        let Some(round_trip) = world.round_trip(me.node, peer.node) else { continue };
        let is_gone = peer.scope.has_ended() || peer.member.incarnation != incarnation;
        if is_gone && peer.has_power.get() {
            liveness.peer_refused(incarnation);
        } else if !is_gone && !peer.scope.is_paused() {
            liveness.peer_answered(now, incarnation, round_trip);
        }
    }
    for (service, node) in [(Service::Log, Node::Log), (Service::Store, Node::Store)] {
        if world.round_trip(me.node, node).is_some() {
            liveness.service_answered(now, service);
        }
    }
    if let Some(round_trip) = world.round_trip(me.node, Node::Coordinator(0)) {
        liveness.coordinator_answered(now, round_trip);
    }
    let effort = Effort { cpu: Heartbeat::INTERVAL / me.slowdown.get(), wall: Heartbeat::INTERVAL };
    liveness.worked(now, effort);
    liveness.sprinted(now, effort);
    liveness.heartbeat(now, me.condition.get())
}

fn tell_coordinators(world: &World, me: &Process, word: impl Fn() -> Word) {
    for (index, coordinator) in world.coordinators.borrow().iter() {
        let (inbox, word) = (coordinator.inbox.clone(), word());
        world.send(me.node, Node::Coordinator(*index), move || drop(inbox.unbounded_send(word)));
    }
}
