//! Connections between workers. One that loses a frame is down until it has been made again.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use epochwright_cluster::Member;
use epochwright_cluster::worker::{Event, PeerFrame};
use epochwright_engine::WorkerIndex;

use super::{Host, machine_of};
use crate::network::Node;
use crate::scheduler::Scope;

#[derive(Default)]
pub(super) struct Links {
    by_index: BTreeMap<WorkerIndex, Rc<Link>>,
}

struct Link {
    peer: Member,
    machine: usize,
    is_up: Cell<bool>,
    scope: Rc<Scope>,
}

impl Links {
    pub(super) fn keep(&mut self, host: &Host, peers: Vec<(WorkerIndex, Member)>) {
        let mut former = Vec::from_iter(std::mem::take(&mut self.by_index).into_values());
        for (index, peer) in peers {
            let kept = former.extract_if(.., |link| link.peer == peer).next();
            let link = kept.unwrap_or_else(|| {
                let (machine, scope) = (machine_of(&peer), Scope::inside(&host.process.scope));
                let link = Rc::new(Link { peer, machine, is_up: false.into(), scope });
                link.connect(host);
                link
            });
            self.by_index.insert(index, link);
        }
        former.iter().for_each(|link| link.scope.end());
    }

    pub(super) fn send(&self, host: &Host, frame: &PeerFrame) {
        let link = &self.by_index[&frame.to];
        let peer = host.world.live_worker(link.machine);
        let Some(peer) = peer.filter(|peer| link.is_up.get() && peer.member == link.peer) else {
            return;
        };
        let Some(time) = host.world.transit(host.process.node, peer.node) else {
            host.world.count("broken links");
            return link.connect(host);
        };
        let mut bytes = Vec::new();
        frame.encode(&mut bytes);
        let sender = Rc::clone(&host.process.scope);
        host.world.scheduler.after(time, move || {
            // So a worker that dies in mid-step has reached only some of its peers.
            if !sender.has_ended() {
                let frame = PeerFrame::decode(&bytes.into()).expect("a frame arrives as it left");
                peer.inbox.unbounded_send(Event::Frame(frame)).ok();
            }
        });
    }
}

impl Link {
    fn connect(self: &Rc<Self>, host: &Host) {
        self.is_up.set(false);
        let link = Rc::clone(self);
        host.spawn(&self.scope, async move |host| {
            let (here, there) = (host.process.node, Node::Worker(link.machine));
            host.world.get_through(here, there).await;
            host.world.get_through(there, here).await;
            link.is_up.set(true);
            host.tell(Event::Connected(link.peer.clone()));
        });
    }
}
