//! A coordinator's process.

use std::cell::RefCell;
use std::rc::Rc;

use epochwright_cluster::ControlRecord;
use epochwright_cluster::coordinator::{Coordinator, Reason, Settings};
use futures::StreamExt;
use futures::channel::mpsc;

use crate::log::Stream;
use crate::network::Node;
use crate::scheduler::Scope;
use crate::time::CoordinatorTime;
use crate::worker::machine_of;
use crate::world::World;

/// What arrives on a worker's connection.
#[allow(clippy::large_enum_variant, reason = "nearly all are heartbeats")]
pub(crate) enum Received {
    Heartbeat(epochwright_cluster::Heartbeat),
    Closed { incarnation: u64, beat: u64 },
}

pub(crate) struct Process {
    pub(crate) scope: Rc<Scope>,
    pub(crate) inbox: mpsc::UnboundedSender<Received>,
    pub(crate) time: RefCell<CoordinatorTime>,
    node: Node,
    coordinator: RefCell<Coordinator>,
}

impl World {
    /// Kills the one before it, if any.
    pub(crate) fn start_coordinator(self: &Rc<Self>, index: usize) {
        let expected_workers = (!self.one_in(4)).then(|| self.size.get());
        let secret = self.secrets[index % self.secrets.len()];
        let settings = Settings {
            partitions: self.config.partitions,
            secret,
            expected_workers,
            starts_any_version: false,
        };
        let (inbox, words) = mpsc::unbounded();
        let (node, coordinator) = (Node::Coordinator(index), Coordinator::new(settings).into());
        let process = Rc::new(Process {
            scope: Rc::default(),
            inbox,
            time: RefCell::default(),
            node,
            coordinator,
        });
        let handles = || (Rc::clone(self), Rc::clone(&process));
        self.scheduler.spawn_in(&process.scope, listen(handles(), words));
        self.scheduler.spawn_in(&process.scope, follow(handles()));
        self.scheduler.spawn_in(&process.scope, propose(handles()));
        if let Some(former) = self.coordinators.borrow_mut().insert(index, process) {
            former.scope.end();
        }
    }
}

async fn listen(
    (world, me): (Rc<World>, Rc<Process>),
    mut words: mpsc::UnboundedReceiver<Received>,
) {
    while let Some(word) = words.next().await {
        let mut coordinator = me.coordinator.borrow_mut();
        match word {
            Received::Heartbeat(heartbeat) => {
                let (member, rests) = (heartbeat.member.clone(), heartbeat.self_check.rests);
                coordinator.heartbeat(world.scheduler.now(), heartbeat);
                if let Some(bytes) = coordinator.wants_large_test(member.incarnation)
                    && let Some(worker) = world.live_worker(machine_of(&member))
                {
                    worker.liveness.borrow_mut().large_test_wanted(bytes);
                }
                if rests
                    && coordinator.wants_store_probes()
                    && let Some(worker) = world.live_worker(machine_of(&member))
                {
                    let to = Node::Worker(machine_of(&member));
                    world.send(me.node, to, move || {
                        worker.liveness.borrow_mut().store_probes_wanted()
                    });
                }
            }
            Received::Closed { incarnation, beat } => coordinator.disconnected(incarnation, beat),
        }
    }
}

async fn follow((world, me): (Rc<World>, Rc<Process>)) {
    loop {
        let bounds = world.bounds(me.node, Stream::Control).await;
        let mut offset = bounds.start;
        me.coordinator.borrow_mut().open(bounds);
        while let Ok(records) = world.read(me.node, Stream::Control, offset).await {
            for record in records {
                let record = ControlRecord::decode(&record).expect("the log damages nothing");
                me.coordinator.borrow_mut().record(world.scheduler.now(), offset, &record);
                offset += 1;
            }
        }
    }
}

async fn propose((world, me): (Rc<World>, Rc<Process>)) {
    loop {
        let interval = me.coordinator.borrow().poll_interval();
        world.scheduler.sleep(interval).await;
        let proposal = me.coordinator.borrow_mut().poll(world.scheduler.now());
        if let Some(proposal) = proposal {
            world.trace(format_args!("{:?}: proposes {proposal}", me.node));
            if proposal.reason == Reason::FailedUpgrade {
                world.count("handovers taken back");
            }
            drop(world.append(me.node, Stream::Control, proposal.record.encode().into()));
        }
    }
}
