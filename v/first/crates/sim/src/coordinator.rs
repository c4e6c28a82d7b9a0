//! A coordinator's process.

use std::cell::RefCell;
use std::rc::Rc;

use epochwright_cluster::ControlRecord;
use epochwright_cluster::coordinator::{Coordinator, Proposal, Settings};
use futures::StreamExt;
use futures::channel::mpsc;

use crate::log::Stream;
use crate::network::Node;
use crate::scheduler::Scope;
use crate::world::World;

/// What arrives on a worker's connection.
pub(crate) enum Word {
    Heartbeat(epochwright_cluster::Heartbeat),
    Closed { incarnation: u64, beat: u64 },
}

pub(crate) struct Process {
    pub(crate) scope: Rc<Scope>,
    pub(crate) inbox: mpsc::UnboundedSender<Word>,
    node: Node,
    coordinator: RefCell<Coordinator>,
}

impl World {
    /// Kills the one before it, if any.
    pub(crate) fn start_coordinator(self: &Rc<Self>, index: usize) {
        let expected_workers = (!self.one_in(4)).then(|| self.size.get());
        let settings = Settings { partitions: self.shape.partitions, expected_workers };
        let (inbox, words) = mpsc::unbounded();
        let (node, coordinator) = (Node::Coordinator(index), Coordinator::new(settings).into());
        let process = Rc::new(Process { scope: Rc::default(), inbox, node, coordinator });
        let handles = || (Rc::clone(self), Rc::clone(&process));
        self.scheduler.spawn_in(&process.scope, listen(handles(), words));
        self.scheduler.spawn_in(&process.scope, follow(handles()));
        self.scheduler.spawn_in(&process.scope, propose(handles()));
        if let Some(former) = self.coordinators.borrow_mut().insert(index, process) {
            former.scope.end();
        }
    }
}

async fn listen((world, me): (Rc<World>, Rc<Process>), mut words: mpsc::UnboundedReceiver<Word>) {
    while let Some(word) = words.next().await {
        let mut coordinator = me.coordinator.borrow_mut();
        match word {
            Word::Heartbeat(heartbeat) => coordinator.heartbeat(world.scheduler.now(), heartbeat),
            Word::Closed { incarnation, beat } => coordinator.disconnected(incarnation, beat),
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
        world.scheduler.sleep(Coordinator::POLL_INTERVAL).await;
        let proposal = me.coordinator.borrow_mut().poll(world.scheduler.now());
        if let Some(Proposal { view, reason }) = proposal {
            world.trace(format_args!("{:?}: proposes view {}: {reason}", me.node, view.number));
            drop(world.append(me.node, Stream::Control, ControlRecord::View(view).encode().into()));
        }
    }
}
