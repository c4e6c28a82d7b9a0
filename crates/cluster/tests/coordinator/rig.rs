//! Two real coordinators, and workers of which only the `Liveness` is real, on one clock.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwright_cluster::coordinator::{Coordinator, Settings};
use epochwright_cluster::{
    Activity, Checkpoint, CheckpointPart, Condition, ControlLog, ControlRecord, Cut, EngineState,
    Intent, Liveness, Load, Member, Pace, PartitionSet, Service, TUNING, Upgrade, View, Wait,
};
use epochwright_engine::Secret;

const TICK: Duration = Duration::from_millis(10);
/// How often workers probe the services, and cuts come.
const ROUND: Duration = Duration::from_millis(100);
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
    /// When each ping was sent that waits for a frozen peer.
    asked: BTreeMap<u64, Duration>,
    cpu_probe_ends: Option<Duration>,
    pub(crate) delay: Duration,
    pub(crate) oversleep: Duration,
    pub(crate) engine_share: f64,
    pub(crate) cpu_probe_share: f64,
    /// How long after a view it first reports its load in that view.
    pub(crate) load_delay: Duration,
    pub(crate) stuck: Option<Activity>,
    pub(crate) wait: Wait,
    pub(crate) leaving: bool,
    pub(crate) preloads: bool,
    pub(crate) keeps_standbys: bool,
    pub(crate) is_loading_standbys: bool,
    /// It is ready only for an intent in which it gains nothing.
    pub(crate) reads_hang: bool,
    /// What its engine's thread is doing. Unless it is responsive, there are no cuts.
    pub(crate) engine: EngineState,
    /// No intent that has it as a member fits in its memory.
    pub(crate) lacks_memory: bool,
    /// Half of its memory.
    pub(crate) state_bytes: u64,
    pub(crate) misses_checkpoint: bool,
    pub(crate) needs_its_share: bool,
    pub(crate) misses_first_part: bool,
    pub(crate) doubts_time: bool,
    /// Whether it has saved its part of a checkpoint that is in flight.
    pub(crate) has_saved: Option<bool>,
    pub(crate) part_bytes: u64,
    /// Its part is late because the store is slow for that one name. Otherwise the fault is the worker's.
    pub(crate) has_slow_part: bool,
    pub(crate) is_input_stopped: bool,
    /// Its small tests of the store, which write an object of its own, get no answer.
    pub(crate) small_tests_hang: bool,
    /// Its large tests of the store run out of time.
    pub(crate) fails_large_tests: bool,
    /// So do those of more bytes than this.
    pub(crate) max_upload: u64,
    large_test_ends: Option<Duration>,
    holds: PartitionSet,
    /// The sizes of those that it has begun.
    pub(crate) large_tests: Vec<u64>,
    /// Nobody can connect to it, although its own connections work.
    pub(crate) drops_connections: bool,
    /// The newest view of another cluster, whose log it follows.
    pub(crate) foreign_view: Option<View>,
}

pub(crate) struct Rig {
    now: Duration,
    pub(crate) workers: Vec<Worker>,
    pub(crate) frozen: Vec<Node>,
    pub(crate) cuts: Vec<[Node; 2]>,
    /// Some of the names that a survey of the store tries are slow.
    pub(crate) has_slow_names: bool,
    /// The log answers probes and reads, but takes no record from anyone.
    pub(crate) is_log_read_only: bool,
    /// Coordinators read each view and handover this late, and so after the workers.
    pub(crate) read_delay: Duration,
    /// When the newest of those was appended, and its offset.
    last_change: (Duration, usize),
    /// Each with the number of records that it has read.
    coordinators: Vec<(Coordinator, usize)>,
    settings: Settings,
    records: Vec<ControlRecord>,
    log: ControlLog,
    view_began: Duration,
    /// The epoch, which stalls in the middle of a step while any member is unreachable.
    epoch: u64,
    checkpoints: u64,
    pub(crate) intent: Option<Intent>,
    /// The version of the workers that are started from now on.
    pub(crate) version: u64,
    /// A request that is being repeated.
    pub(crate) upgrade: Option<Upgrade>,
    /// A second command's request, which comes between those of the first.
    pub(crate) rival_upgrade: Option<Upgrade>,
    incarnations: u64,
    workers_a_machine: usize,
    /// Machines are dealt over this many zones.
    zones: Option<usize>,
    /// The work of each partition. If it is set every engine is busy, and otherwise none is.
    pub(crate) work: Option<Vec<f32>>,
    /// The size of the state, of which each member holds an equal share.
    pub(crate) held_bytes: u64,
    /// What the cuts say of the work of all owners together.
    pub(crate) busy_workers: f32,
    /// The part of that which functions take, if it is not all.
    pub(crate) running_workers: Option<f32>,
    pub(crate) pace: Pace,
    /// Cuts come with every tick, and not only with every round.
    pub(crate) has_short_epochs: bool,
    /// That of all evictions.
    pub(crate) evidence: Vec<String>,
}

impl Rig {
    pub(crate) fn empty(expected_workers: usize) -> Self {
        let settings = Settings {
            partitions: 1024,
            secret: Secret::PUBLIC,
            expected_workers: Some(expected_workers),
            starts_any_version: false,
        };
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
            is_log_read_only: false,
            read_delay: Duration::ZERO,
            last_change: (Duration::ZERO, 0),
            coordinators: (0..2).map(coordinator).collect(),
            settings,
            records: Vec::new(),
            log: ControlLog::default(),
            view_began: Duration::ZERO,
            epoch: 0,
            checkpoints: 0,
            intent: None,
            version: 0,
            upgrade: None,
            rival_upgrade: None,
            has_slow_names: false,
            incarnations: 0,
            workers_a_machine: usize::MAX,
            zones: None,
            work: None,
            held_bytes: 0,
            busy_workers: 0.0,
            running_workers: None,
            pace: Pace::default(),
            has_short_epochs: false,
            evidence: Vec::new(),
        }
    }

    pub(crate) fn running(workers: usize) -> Self {
        Self::running_on_machines(workers, usize::MAX)
    }

    pub(crate) fn running_on_machines(workers: usize, workers_a_machine: usize) -> Self {
        Self::running_in_zones(workers, workers_a_machine, None)
    }

    pub(crate) fn running_in_zones(
        workers: usize,
        workers_a_machine: usize,
        zones: Option<usize>,
    ) -> Self {
        let mut rig = Self { workers_a_machine, zones, ..Self::empty(workers) };
        (0..workers).for_each(|worker| rig.start(worker));
        rig.run(2000);
        assert_eq!((rig.view().number, rig.members().len()), (1, workers));
        rig
    }

    /// Runs until the coordinators have seen that the machines are quiet.
    pub(crate) fn quiet(mut self) -> Self {
        assert_eq!(self.run(12_000), 0);
        self
    }

    pub(crate) fn start(&mut self, index: usize) {
        self.incarnations += 1;
        let (name, address) =
            (index.to_string(), format!("host-{}:{index}", index / self.workers_a_machine));
        let member = Member {
            zone: self.zones.map(|zones| (index / self.workers_a_machine % zones).to_string()),
            name,
            incarnation: self.incarnations,
            address,
            machine: None,
            version: self.version,
        };
        let worker = Worker {
            liveness: Liveness::new(member.clone()),
            member,
            view: 0,
            beat: 0,
            dead: false,
            asked: BTreeMap::new(),
            cpu_probe_ends: None,
            delay: Duration::ZERO,
            oversleep: Duration::ZERO,
            engine_share: 1.0,
            cpu_probe_share: 1.0,
            load_delay: Duration::ZERO,
            stuck: None,
            wait: Wait::default(),
            leaving: false,
            preloads: true,
            keeps_standbys: false,
            is_loading_standbys: false,
            reads_hang: false,
            lacks_memory: false,
            misses_checkpoint: false,
            needs_its_share: false,
            misses_first_part: false,
            doubts_time: false,
            has_saved: None,
            part_bytes: 0,
            has_slow_part: false,
            is_input_stopped: false,
            small_tests_hang: false,
            fails_large_tests: false,
            max_upload: u64::MAX,
            large_test_ends: None,
            holds: PartitionSet::default(),
            large_tests: Vec::new(),
            state_bytes: 1 << 30,
            drops_connections: false,
            foreign_view: None,
            engine: EngineState::Responsive,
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

    /// It starts afresh, once the log has been trimmed up to a new checkpoint.
    pub(crate) fn restart_coordinator(&mut self, index: usize) {
        let start = self.records.len();
        // A reader begins at a checkpoint that a later one names.
        self.announce_checkpoint();
        self.run(2000);
        self.announce_checkpoint();
        let mut coordinator = Coordinator::new(self.settings);
        coordinator.open(start as u64..self.records.len() as u64);
        self.coordinators[index] = (coordinator, start);
    }

    pub(crate) fn advance_recovery(&self, index: usize) {
        self.workers[index].liveness.progress().advance();
    }

    pub(crate) fn advance_preload(&self, index: usize) {
        self.workers[index].liveness.progress().of_standbys().advance();
    }

    /// How many partitions this view gives that worker.
    pub(crate) fn owned(&self, view: &View, index: usize) -> usize {
        view.placement.owned_by(view.index_of(&self.workers[index].member).unwrap()).count()
    }

    pub(crate) fn separate(&mut self, these: &[Node], those: &[Node]) {
        self.cuts.extend(these.iter().flat_map(|a| those.iter().map(|b| [*a, *b])));
    }

    pub(crate) fn view(&self) -> &View {
        self.log.view().expect("there is a view")
    }

    pub(crate) fn home(&self) -> &View {
        self.log.home().expect("there is a view")
    }

    /// Those of the newest view.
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
            let is_round = self.now.subsec_millis().is_multiple_of(ROUND.subsec_millis());
            let is_whole = self.is_whole();
            self.epoch += u64::from(is_whole);
            (0..self.workers.len()).for_each(|worker| self.tick(worker, is_round));
            if (is_round || self.has_short_epochs) && is_whole {
                self.cut(None);
            }
            if let Some(upgrade) = if is_round { self.upgrade } else { self.rival_upgrade } {
                self.append(ControlRecord::Upgrade(upgrade));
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

    fn tick(&mut self, i: usize, is_round: bool) {
        let (me, now) = (Node::Worker(i), self.now);
        if !self.reaches(me, me) {
            return;
        }
        let is_round = is_round || self.workers[i].beat == 0;
        if is_round {
            self.measure(i);
        }
        let worker = &mut self.workers[i];
        let activity = match self.log.home().and_then(|view| view.index_of(&worker.member)) {
            Some(_) => worker.stuck.unwrap_or(Activity::Running),
            None => Activity::Spare,
        };
        let owned = |view: &View| {
            let me = view.index_of(&worker.member);
            BTreeSet::from_iter(me.into_iter().flat_map(|me| view.placement.owned_by(me)))
        };
        let gains = |it: &Intent| {
            let mut held = owned(&it.view);
            held.extend(it.view.standbys_of(&worker.member).filter(|_| worker.keeps_standbys));
            !held.is_subset(&owned(self.log.view().unwrap()))
        };
        let prepared =
            self.intent.as_ref().filter(|it| worker.preloads && !(worker.reads_hang && gains(it)));
        let prepared = prepared.map(Intent::fingerprint);
        let (view, leaving) = (worker.view, worker.leaving);
        let (epoch, step) = if activity == Activity::Running { (self.epoch, 1) } else { (0, 0) };
        let condition =
            Condition { view, activity, epoch, step, leaving, prepared, ..Condition::default() };
        let is_planned =
            self.intent.as_ref().and_then(|it| it.view.index_of(&worker.member)).is_some();
        let (lacks_memory, state_bytes) = (worker.lacks_memory && is_planned, worker.state_bytes);
        let misses_checkpoint = worker.misses_checkpoint;
        let condition = Condition { lacks_memory, state_bytes, misses_checkpoint, ..condition };
        let epoch = self.checkpoints + 1;
        let part = |is_saved| CheckpointPart { epoch, bytes: worker.part_bytes, is_saved };
        let condition = Condition { checkpoint: worker.has_saved.map(part), ..condition };
        let condition = Condition { wait: worker.wait, memory_bytes: 2 * state_bytes, ..condition };
        let condition = Condition { is_input_stopped: worker.is_input_stopped, ..condition };
        // A spare keeps what it had.
        if let Some(view) =
            self.log.home().filter(|_| worker.keeps_standbys && activity != Activity::Spare)
        {
            let held = owned(view).into_iter().chain(view.standbys_of(&worker.member));
            worker.holds = held.fold(PartitionSet::default(), PartitionSet::with);
        }
        let condition = Condition {
            keeps_standbys: worker.keeps_standbys,
            needs_its_share: worker.needs_its_share,
            misses_first_part: worker.misses_first_part,
            doubts_time: worker.doubts_time,
            holds: if worker.keeps_standbys && !worker.is_loading_standbys {
                worker.holds
            } else {
                PartitionSet::default()
            },
            ..condition
        };
        worker.liveness.set_has_gateway(!worker.drops_connections);
        worker.liveness.engine_seen(now, worker.engine);
        let tick = worker.liveness.tick(now, condition);
        if worker.cpu_probe_ends.take_if(|end| *end <= now).is_some() {
            worker.liveness.cpu_probe_finished(1.0 / worker.cpu_probe_share as f32);
        }
        if tick.cpu_probe {
            let length = TUNING.detection.cpu_probe.div_f64(worker.cpu_probe_share);
            worker.cpu_probe_ends = Some(now + length.min(TUNING.detection.pulse));
        }
        let hangs = |bytes| worker.fails_large_tests || bytes > worker.max_upload;
        if worker.large_test_ends.take_if(|end| *end <= now).is_some() {
            worker.liveness.large_test_finished(!hangs(*worker.large_tests.last().unwrap()));
        }
        if worker.has_slow_part {
            worker.liveness.slow_name_found(now);
        }
        if tick.survey {
            worker.liveness.survey_finished(!self.has_slow_names);
        }
        if let Some(bytes) = tick.large_test {
            let (bytes, timeout) = TUNING.detection.large_test(bytes);
            worker.large_test_ends = Some(now + if hangs(bytes) { timeout } else { ROUND });
            worker.large_tests.push(bytes);
        }
        if tick.store_test && !self.workers[i].small_tests_hang && self.reaches(me, Node::Store) {
            self.workers[i].liveness.store_tested(now, true);
        }
        if tick.ping || is_round {
            self.ping(i);
        }
        if tick.heartbeat || is_round {
            let heartbeat = self.workers[i].liveness.heartbeat(now, condition);
            self.workers[i].beat = heartbeat.beat;
            for c in 0..self.coordinators.len() {
                if self.reaches(me, Node::Coordinator(c)) {
                    self.coordinators[c].0.heartbeat(now, heartbeat.clone());
                    let wanted =
                        self.coordinators[c].0.wants_large_test(heartbeat.member.incarnation);
                    wanted.inspect(|bytes| self.workers[i].liveness.large_test_wanted(*bytes));
                }
            }
        }
    }

    fn ping(&mut self, i: usize) {
        let liveness = &self.workers[i].liveness;
        let peers = liveness.watched().filter(|peer| liveness.is_turn_of(peer.incarnation));
        for peer in Vec::from_iter(peers.cloned()) {
            let other = &self.workers[index(&peer)];
            let round_trip = Duration::from_millis(1) + self.workers[i].delay + other.delay;
            if other.dead || other.member != peer {
                self.workers[i].liveness.peer_refused(peer.incarnation);
            } else if other.drops_connections {
                continue;
            } else if self.reaches(Node::Worker(i), Node::Worker(index(&peer))) {
                let waited =
                    self.workers[i].asked.remove(&peer.incarnation).map(|at| self.now - at);
                let waited = waited.filter(|it| it.as_secs() == 0).unwrap_or_default();
                self.workers[i].liveness.peer_answered(peer.incarnation, round_trip + waited);
            } else if self.frozen.contains(&Node::Worker(index(&peer))) {
                self.workers[i].asked.entry(peer.incarnation).or_insert(self.now);
            }
        }
    }

    fn measure(&mut self, i: usize) {
        let (me, now) = (Node::Worker(i), self.now);
        for (service, node) in [(Service::Log, Node::Log), (Service::Store, Node::Store)] {
            if self.reaches(me, node) {
                self.workers[i].liveness.service_answered(now, service);
            }
        }
        if let Some(view) = self.workers[i].foreign_view.clone() {
            self.workers[i].view = view.number;
            self.workers[i].liveness.set_view(now, &view);
        } else if self.reaches(me, Node::Log) && self.workers[i].view < self.log.view_number() {
            self.workers[i].view = self.log.view_number();
            self.workers[i].liveness.set_view(now, self.log.home().expect("there is a view"));
            self.workers[i].liveness.set_owners(self.log.view().expect("there is a view"));
        }
        let worker = &mut self.workers[i];
        let activity = match self.log.view().and_then(|view| view.index_of(&worker.member)) {
            Some(_) => worker.stuck.unwrap_or(Activity::Running),
            None => Activity::Spare,
        };
        if activity == Activity::Running {
            let ran = ROUND.mul_f64(worker.engine_share);
            worker.liveness.worked(now, ran, ROUND - ran);
        }
        worker.liveness.overslept(now, worker.oversleep);
        let wants_cpu_probe = self.coordinators[0].0.wants_cpu_probes();
        worker
            .liveness
            .coordinator_answered(Duration::from_millis(1) + worker.delay, wants_cpu_probe);
        if let Some(view) = self.log.view()
            && let Some(me) = view.index_of(&worker.member)
            && now >= self.view_began + worker.load_delay
        {
            let owned = |work: &Vec<f32>| {
                view.placement.owned_by(me).map(|id| (id, work[id as usize])).collect()
            };
            let (busy, work) =
                self.work.as_ref().map(|work| (1.0, owned(work))).unwrap_or_default();
            let held_bytes = self.held_bytes / view.members.len() as u64;
            worker.liveness.set_load(Load { view: view.number, busy, held_bytes, work });
        }
    }

    fn is_whole(&self) -> bool {
        let Some(view) = self.log.view() else { return false };
        view.members.iter().all(|member| {
            let (worker, node) = (&self.workers[index(member)], Node::Worker(index(member)));
            let peers = view.members.iter().map(|peer| Node::Worker(index(peer)));
            worker.member == *member
                && worker.stuck.is_none()
                && worker.engine == EngineState::Responsive
                && peers.chain([Node::Log]).all(|peer| self.reaches(node, peer))
        })
    }

    pub(crate) fn announce_checkpoint(&mut self) {
        self.checkpoints += 1;
        self.cut(Some(Checkpoint {
            epoch: self.records.len() as u64 - 1,
            view: self.home().clone(),
        }));
    }

    fn cut(&mut self, checkpoint: Option<Checkpoint>) {
        let view = self.view();
        let metadata = checkpoint.as_ref().map(|_| self.log.metadata(self.records.len() as u64));
        if self.now >= self.view_began + RECOVERY {
            self.append(ControlRecord::Cut(Cut {
                view: view.number,
                epoch: self.records.len() as u64,
                previous: self.log.last_hash(),
                application: view.version(),
                max_epochs: 1,
                busy_permille: (self.busy_workers * 1000.0) as u32,
                pace: Pace {
                    run_micros: (self.running_workers.unwrap_or(self.busy_workers) * 1e5) as u32,
                    ..self.pace
                },
                checkpoint,
                metadata: metadata.unwrap_or_default(),
                ..Cut::default()
            }));
        }
    }

    fn poll(&mut self, index: usize) {
        let me = Node::Coordinator(index);
        if !self.reaches(me, Node::Log) {
            return;
        }
        let (coordinator, read) = &mut self.coordinators[index];
        let (changed, offset) = self.last_change;
        let end = if self.now < changed + self.read_delay {
            offset.max(*read)
        } else {
            self.records.len()
        };
        for (offset, record) in self.records[..end].iter().enumerate().skip(*read) {
            coordinator.record(self.now, offset as u64, record);
        }
        *read = end;
        if let Some(proposal) = coordinator.poll(self.now) {
            println!("{:?} {me:?}: {proposal} {:?}", self.now, proposal.evidence);
            self.evidence.extend(proposal.evidence);
            self.append(proposal.record);
        }
    }

    fn append(&mut self, record: ControlRecord) {
        if self.is_log_read_only {
            return;
        }
        let counts = self.log.accept(self.records.len() as u64, &record);
        if counts && matches!(record, ControlRecord::View(_) | ControlRecord::Handover(_)) {
            self.last_change = (self.now, self.records.len());
        }
        self.records.push(record.clone());
        match record {
            ControlRecord::View(_) if counts => (self.view_began, self.intent) = (self.now, None),
            ControlRecord::Handover(_) if counts => self.intent = self.log.intent().cloned(),
            ControlRecord::Intent(it) if counts && it.ready => {
                self.append(ControlRecord::View(it.view))
            }
            ControlRecord::Intent(intent) if counts => self.intent = Some(intent),
            _ => {}
        }
    }
}

fn index(member: &Member) -> usize {
    member.name.parse().expect("a worker's name is its index")
}
