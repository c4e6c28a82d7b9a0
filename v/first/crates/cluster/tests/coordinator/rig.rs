//! Two real coordinators, and workers of which only the `Liveness` is real, on one clock.

use std::time::Duration;

use epochwright_cluster::coordinator::{Coordinator, Settings};
use epochwright_cluster::{
    Activity, Condition, ControlLog, ControlRecord, Cut, Effort, Liveness, Member, Service, View,
};

const TICK: Duration = Duration::from_millis(20);
const RECOVERY: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Node {
    Worker(usize),
    Coordinator(usize),
    Log,
    Store,
}

pub(crate) struct Worker {
    member: Member,
    liveness: Liveness,
    view: u64,
    beat: u64,
    dead: bool,
    pub(crate) delay: Duration,
    pub(crate) engine_share: f64,
    pub(crate) sprint_share: f64,
    pub(crate) stuck: Option<Activity>,
}

pub(crate) struct Rig {
    now: Duration,
    pub(crate) workers: Vec<Worker>,
    pub(crate) frozen: Vec<Node>,
    pub(crate) cuts: Vec<[Node; 2]>,
    /// Each with the number of records that it has read.
    coordinators: Vec<(Coordinator, usize)>,
    records: Vec<ControlRecord>,
    log: ControlLog,
    view_began: Duration,
    incarnations: u64,
}

impl Rig {
    pub(crate) fn empty(expected_workers: usize) -> Self {
        let settings = Settings { partitions: 1024, expected_workers: Some(expected_workers) };
        let coordinator = |_| {
            let mut coordinator = Coordinator::new(settings);
            coordinator.open(0..0);
            (coordinator, 0)
        };
        Self {
            now: Duration::ZERO,
            workers: Vec::new(),
            frozen: Vec::new(),
            cuts: Vec::new(),
            coordinators: (0..2).map(coordinator).collect(),
            records: Vec::new(),
            log: ControlLog::default(),
            view_began: Duration::ZERO,
            incarnations: 0,
        }
    }

    pub(crate) fn running(workers: usize) -> Self {
        let mut rig = Self::empty(workers);
        (0..workers).for_each(|worker| rig.start(worker));
        rig.run(2000);
        assert_eq!((rig.view().number, rig.members().len()), (1, workers));
        rig
    }

    pub(crate) fn start(&mut self, index: usize) {
        self.incarnations += 1;
        let (name, address) = (index.to_string(), format!("host:{index}"));
        let member = Member { name, incarnation: self.incarnations, address };
        let worker = Worker {
            liveness: Liveness::new(member.clone()),
            member,
            view: 0,
            beat: 0,
            dead: false,
            delay: Duration::ZERO,
            engine_share: 1.0,
            sprint_share: 1.0,
            stuck: None,
        };
        self.workers.splice(index..(index + 1).min(self.workers.len()), [worker]);
    }

    pub(crate) fn kill(&mut self, index: usize) {
        let worker = &mut self.workers[index];
        worker.dead = true;
        for (coordinator, _) in &mut self.coordinators {
            coordinator.disconnected(worker.member.incarnation, worker.beat);
        }
    }

    pub(crate) fn separate(&mut self, these: &[Node], those: &[Node]) {
        self.cuts.extend(these.iter().flat_map(|a| those.iter().map(|b| [*a, *b])));
    }

    pub(crate) fn view(&self) -> &View {
        self.log.view().expect("there is a view")
    }

    pub(crate) fn members(&self) -> Vec<usize> {
        let mut members: Vec<usize> = self.view().members.iter().map(index).collect();
        members.sort_unstable();
        members
    }

    /// Returns the number of new views.
    pub(crate) fn run(&mut self, millis: u64) -> u64 {
        let (end, before) = (self.now + Duration::from_millis(millis), self.log.view_number());
        while self.now < end {
            self.now += TICK;
            if self.now.subsec_millis().is_multiple_of(100) {
                (0..self.workers.len()).for_each(|worker| self.beat(worker));
                self.cut_if_whole();
            }
            (0..self.coordinators.len()).for_each(|coordinator| self.poll(coordinator));
        }
        self.log.view_number() - before
    }

    fn reaches(&self, a: Node, b: Node) -> bool {
        let is_dead = |node| matches!(node, Node::Worker(i) if self.workers[i].dead);
        [a, b].iter().all(|node| !self.frozen.contains(node) && !is_dead(*node))
            && !self.cuts.iter().any(|cut| *cut == [a, b] || *cut == [b, a])
    }

    fn beat(&mut self, i: usize) {
        let (me, now) = (Node::Worker(i), self.now);
        if !self.reaches(me, me) {
            return;
        }
        for (service, node) in [(Service::Log, Node::Log), (Service::Store, Node::Store)] {
            if self.reaches(me, node) {
                self.workers[i].liveness.service_answered(now, service);
            }
        }
        if self.reaches(me, Node::Log) && self.workers[i].view < self.log.view_number() {
            self.workers[i].view = self.log.view_number();
            self.workers[i].liveness.set_view(now, self.log.view().expect("there is a view"));
        }
        for peer in self.workers[i].liveness.watched().cloned().collect::<Vec<_>>() {
            let other = &self.workers[index(&peer)];
            let round_trip = Duration::from_millis(1) + self.workers[i].delay + other.delay;
            if other.dead || other.member != peer {
                self.workers[i].liveness.peer_refused(peer.incarnation);
            } else if self.reaches(me, Node::Worker(index(&peer))) {
                self.workers[i].liveness.peer_answered(now, peer.incarnation, round_trip);
            }
        }
        let listeners = [0, 1].map(|c| self.reaches(me, Node::Coordinator(c)));
        let worker = &mut self.workers[i];
        let effort = |share| Effort { cpu: 5 * TICK.mul_f64(share), wall: 5 * TICK };
        let activity = match self.log.view().and_then(|view| view.index_of(&worker.member)) {
            Some(_) => worker.stuck.unwrap_or(Activity::Running),
            None => Activity::Spare,
        };
        if activity == Activity::Running {
            worker.liveness.worked(now, effort(worker.engine_share));
        }
        if activity == Activity::Spare || self.coordinators[0].0.wants_sprints() {
            worker.liveness.sprinted(now, effort(worker.sprint_share));
        }
        worker.liveness.coordinator_answered(now, Duration::from_millis(1) + worker.delay);
        let condition = Condition { view: worker.view, activity, ..Condition::default() };
        let heartbeat = worker.liveness.heartbeat(now, condition);
        worker.beat = heartbeat.beat;
        for ((coordinator, _), _) in self.coordinators.iter_mut().zip(listeners).filter(|c| c.1) {
            coordinator.heartbeat(now, heartbeat.clone());
        }
    }

    fn cut_if_whole(&mut self) {
        let Some(view) = self.log.view() else { return };
        let is_whole = view.members.iter().all(|member| {
            let (worker, node) = (&self.workers[index(member)], Node::Worker(index(member)));
            let peers = view.members.iter().map(|peer| Node::Worker(index(peer)));
            worker.member == *member
                && worker.stuck.is_none()
                && peers.chain([Node::Log]).all(|peer| self.reaches(node, peer))
        });
        if is_whole && self.now >= self.view_began + RECOVERY {
            self.append(ControlRecord::Cut(Cut {
                view: view.number,
                epoch: self.records.len() as u64,
                previous: self.log.last_hash(),
                ends: Vec::new(),
                stamp: Default::default(),
                plan: Default::default(),
                digest: 0,
                application: 0,
                most_epochs: 1,
                checkpoint: None,
            }));
        }
    }

    fn poll(&mut self, index: usize) {
        let me = Node::Coordinator(index);
        if !self.reaches(me, Node::Log) {
            return;
        }
        let (coordinator, read) = &mut self.coordinators[index];
        for (offset, record) in self.records.iter().enumerate().skip(*read) {
            coordinator.record(self.now, offset as u64, record);
        }
        *read = self.records.len();
        if let Some(proposal) = coordinator.poll(self.now) {
            println!("{:?} {me:?}: view {}, {}", self.now, proposal.view.number, proposal.reason);
            self.view_began = self.now;
            self.append(ControlRecord::View(proposal.view));
        }
    }

    fn append(&mut self, record: ControlRecord) {
        self.log.accept(self.records.len() as u64, &record);
        self.records.push(record);
    }
}

fn index(member: &Member) -> usize {
    member.name.parse().expect("a worker's name is its index")
}
