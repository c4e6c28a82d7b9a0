//! Logs, a store and a network in memory, which do at once whatever is not held.

mod effects;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Display;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_assembly::{Assembly, Part, Receipt};
use epochwright_cluster::worker::{Effect, Event, Identity, LogSpace, Now, Settings, Worker};
use epochwright_cluster::{
    ControlLog, ControlRecord, Drain, Feed, HeldReplies, Intent, Member, Preview, ReadBatch,
    Subscription, Transfer, View, ViewNumber, next_view, version_hash,
};
use epochwright_engine::{
    Action, Application, Batch, BatchWriter, Call, Engine, Epoch, GatewayId, Partition,
    PartitionId, Request, Secret, WorkerIndex,
};

/// It decides who answers which call, so another would change the transcripts.
const SECRET: Secret = Secret::new(1_093_492_367);
const SHARDS: usize = 2;
const PARTITIONS: u32 = 4;

type Image = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Default)]
pub(crate) struct World {
    /// The parts that the log's leader holds, and the size of its largest record.
    pub(crate) leader: Option<Assembly>,
    pub(crate) max_cut_bytes: Option<usize>,
    pub(crate) transcript: String,
    pub(crate) held: BTreeSet<String>,
    pub(crate) store: BTreeMap<(ViewNumber, Epoch, PartitionId), Image>,
    /// By offset in the control log.
    pub(crate) attachments: BTreeMap<u64, Bytes>,
    pub(crate) garbling: Option<(String, String)>,
    pub(crate) is_store_taken: bool,
    /// Whether workers count all the time that passes as work.
    pub(crate) is_busy: bool,
    /// For each record that an epoch took.
    pub(crate) waits: Vec<Duration>,
    pub(crate) has_no_copies: bool,
    millis: u64,
    nodes: BTreeMap<String, Node>,
    members: BTreeMap<String, Member>,
    incarnations: u64,
    control: Stream,
    decided: ControlLog,
    shards: [Stream; SHARDS],
    previewed: Vec<Preview>,
    /// By ticket.
    ids: Vec<String>,
    /// The effects that were held, and whose they are.
    delayed: Vec<(String, Effect)>,
    broken: BTreeSet<(String, String)>,
    /// By the number of each partition's request, who has asked, and how many answers are missing.
    transfers: Vec<Rc<(String, Transfer, Cell<usize>)>>,
}

#[derive(Default)]
struct Stream {
    first: u64,
    records: Vec<Bytes>,
}

struct Node {
    worker: Worker,
    frozen: bool,
    events: VecDeque<Event>,
    control: Option<u64>,
    readers: BTreeMap<u16, (ViewNumber, u64)>,
    peers: BTreeMap<WorkerIndex, Member>,
    feed: Feed,
    replies: HeldReplies<Bytes>,
    subscriptions: BTreeMap<Member, Subscription>,
    /// The view, and the snapshot that its next one builds on.
    saving: (ViewNumber, (ViewNumber, Epoch)),
}

impl World {
    pub(crate) fn start(&mut self, name: &str, code: Arc<dyn Application>, settings: &Settings) {
        self.incarnations += 1;
        let address = format!("{}:{name}", name.trim_end_matches(char::is_numeric));
        let member = Member {
            name: name.into(),
            incarnation: self.incarnations,
            address,
            machine: None,
            zone: None,
            version: version_hash(code.version()),
        };
        self.members.insert(name.into(), member.clone());
        let application_version = code.version().into();
        let identity = Identity {
            member,
            application_version,
            shards: SHARDS as u16,
            is_log_replicated: true,
            seed: 0,
        };
        let engine = Engine::new(code, Box::new(epochwright_engine::Unmonitored));
        let worker = Worker::new(identity, settings.clone(), engine, Default::default());
        let (frozen, events, control, readers, peers, subscriptions, saving) = Default::default();
        let (feed, replies) = (Feed::new(usize::MAX), HeldReplies::default());
        let node = Node {
            worker,
            frozen,
            events,
            control,
            readers,
            peers,
            feed,
            replies,
            subscriptions,
            saving,
        };
        self.nodes.insert(name.into(), node);
    }

    pub(crate) fn kill(&mut self, name: &str) {
        self.nodes.remove(name);
        self.delayed.retain(|(owner, _)| owner != name);
    }

    pub(crate) fn freeze(&mut self, name: &str, frozen: bool) {
        self.node(name).frozen = frozen;
    }

    pub(crate) fn propose(&mut self, names: &[&str]) {
        let members = names.iter().map(|name| self.members[*name].clone()).collect();
        let view = next_view(self.decided.view(), members, PARTITIONS, SECRET);
        self.append(ControlRecord::View(view).encode().into());
    }

    /// The first stores every partition, and the others have standbys of all.
    fn team(&self, names: &[&str]) -> View {
        let members = Vec::from_iter(names.iter().map(|name| self.members[*name].clone()));
        let mut view = next_view(None, members.clone(), PARTITIONS, SECRET);
        let all = |nth: usize| vec![nth.min(names.len() - 1) as u16; PARTITIONS as usize];
        (view.number, view.members) = (self.decided.view_number() + 1, members);
        (view.placement.owners, view.standbys, view.second_standbys) = (all(0), all(1), all(2));
        view
    }

    pub(crate) fn propose_team(&mut self, names: &[&str], owner: Option<String>) {
        let owner = names.iter().position(|it| Some(*it) == owner.as_deref());
        let first_owners = owner.map(|it| vec![it as u16; PARTITIONS as usize]).unwrap_or_default();
        self.append(ControlRecord::View(View { first_owners, ..self.team(names) }).encode().into());
    }

    pub(crate) fn intend_team(&mut self, names: &[&str], ready: bool) {
        let view = View { teams: vec![0; names.len()], ..self.team(names) };
        self.append(ControlRecord::Intent(Intent { view, ready }).encode().into());
    }

    pub(crate) fn hand_over(&mut self, heir: &str) {
        let heir = self.decided.home().unwrap().index_of(&self.members[heir]).unwrap();
        let (number, owners) = (self.decided.view_number() + 1, vec![heir; PARTITIONS as usize]);
        let handover = epochwright_cluster::Handover { number, owners, reason: String::new() };
        self.append(ControlRecord::Handover(handover).encode().into());
    }

    pub(crate) fn go_back(&mut self) {
        let mut view = self.decided.checkpoint().unwrap().view.clone();
        view.number = self.decided.view_number() + 1;
        self.append(ControlRecord::View(view).encode().into());
    }

    pub(crate) fn intend(&mut self, names: &[&str], ready: bool) {
        let members = names.iter().map(|name| self.members[*name].clone()).collect();
        let view = next_view(self.decided.view(), members, PARTITIONS, SECRET);
        self.append(ControlRecord::Intent(Intent { view, ready }).encode().into());
    }

    pub(crate) fn drain(&mut self, version: &str) {
        let drain = Drain { version: version_hash(version) };
        self.append(ControlRecord::Drain(drain).encode().into());
    }

    pub(crate) fn stop(&mut self, name: &str) {
        self.tell(name, Event::ShutdownRequested);
    }

    pub(crate) fn call(&mut self, shard: usize, ids: &[&str]) {
        let record = self.record(ids);
        self.shards[shard].records.push(record);
    }

    pub(crate) fn call_anew(&mut self) {
        self.call(0, &[&format!("call-{}", self.ids.len())]);
    }

    pub(crate) fn preview(&mut self, ids: &[&str]) {
        let record = self.record(ids);
        self.preview_record(record);
    }

    pub(crate) fn preview_large(&mut self, id: &str) {
        let arguments = format!("{{{}}}", " ".repeat(300_000));
        let record = self.calls_with("add", arguments.as_bytes(), &[id]);
        self.preview_record(record);
    }

    fn preview_record(&mut self, record: Bytes) {
        let earliest = self.shards[0].records.len() as u64;
        let preview = Preview { shard: 0, earliest, record };
        self.previewed.push(preview);
        self.send_preview_again();
    }

    pub(crate) fn send_preview_again(&mut self) {
        for name in Vec::from_iter(self.nodes.keys().cloned()) {
            let preview = self.previewed.last().unwrap().clone();
            self.tell(&name, Event::Preview { preview, read_at: Duration::ZERO });
        }
    }

    pub(crate) fn land(&mut self, number: usize) {
        self.shards[0].records.push(self.previewed[number - 1].record.clone());
    }

    pub(crate) fn read_time(&mut self, name: &str) {
        let batch = Batch::verify(self.calls_to("time", &["time"])).unwrap();
        self.tell(name, Event::Reads(ReadBatch { view: self.decided.view_number(), batch }));
    }

    pub(crate) fn call_other(&mut self, function: &str, shard: usize, id: &str) {
        let record = self.calls_to(function, &[id]);
        self.shards[shard].records.push(record);
    }

    fn record(&mut self, ids: &[&str]) -> Bytes {
        self.calls_to("add", ids)
    }

    fn calls_to(&mut self, function: &str, ids: &[&str]) -> Bytes {
        self.calls_with(function, b"{}", ids)
    }

    fn calls_with(&mut self, function: &str, arguments: &[u8], ids: &[&str]) -> Bytes {
        let mut batch = BatchWriter::new(GatewayId(0));
        for id in ids {
            let call = Call { entity: "counter", key: "c", function, arguments };
            batch.push(&Request { ticket: self.ids.len() as u64, id, action: Action::Run(call) });
            self.ids.push(id.to_string());
        }
        batch.finish().into()
    }

    pub(crate) fn damage_input(&mut self) {
        self.shards[0].records.last_mut().unwrap().truncate(20);
    }

    /// Replaces the last record of shard 0 with the one before it.
    pub(crate) fn replace_output(&mut self) {
        let [.., before, last] = &mut self.shards[0].records[..] else { panic!("too few records") };
        *last = before.clone();
    }

    pub(crate) fn lose_held(&mut self) {
        self.delayed.clear();
    }

    pub(crate) fn report_log_space(&mut self, space: LogSpace) {
        for name in Vec::from_iter(self.members.keys().cloned()) {
            self.tell(&name, Event::LogSpace(space));
        }
    }

    pub(crate) fn refuse_work(&mut self) {
        for (name, effect) in std::mem::take(&mut self.delayed) {
            if let Effect::AppendPart { part: Part { cut, is_work: true, .. }, round } = effect {
                self.tell(
                    &name,
                    Event::PartAnswered { cut, round, receipt: Some(Receipt::Refused) },
                );
            }
        }
    }

    pub(crate) fn fail_appends(&mut self, landing: &[&str]) {
        for (number, (name, effect)) in (1..).zip(std::mem::take(&mut self.delayed)) {
            let Effect::AppendPart { part, round } = effect else { panic!("not an append") };
            let cut = part.cut;
            if landing.contains(&number.to_string().as_str()) {
                self.add_part(part);
            }
            self.tell(&name, Event::PartAnswered { cut, round, receipt: None });
        }
    }

    pub(crate) fn set_link(&mut self, one: &str, other: &str, up: bool) {
        for (from, to) in [(one, other), (other, one)] {
            if up {
                self.broken.remove(&(from.into(), to.into()));
                self.tell(from, Event::Connected(self.members[to].clone()));
            } else {
                self.broken.insert((from.into(), to.into()));
            }
        }
    }

    pub(crate) fn report_preparation(&mut self, name: &str) {
        let is_prepared = self.nodes[name].worker.condition().prepared.is_some();
        self.say(name, format!("is {}prepared", if is_prepared { "" } else { "not " }));
    }

    pub(crate) fn status(&mut self) {
        for name in Vec::from_iter(self.nodes.keys().cloned()) {
            let worker = &self.nodes[&name].worker;
            let held = Vec::from_iter(worker.engine().partitions().map(Partition::id));
            let it = worker.condition();
            let line =
                format!("{:?}, view {}, epoch {}, holds {held:?}", it.activity, it.view, it.epoch);
            let replicas = Vec::from_iter(worker.replicas().map(Partition::id));
            let replicas =
                (!replicas.is_empty()).then(|| format!(", has replicas of {replicas:?}"));
            self.say(&name, line + &replicas.unwrap_or_default());
        }
    }

    pub(crate) fn pass(&mut self, millis: u64) {
        for (name, effect) in std::mem::take(&mut self.delayed) {
            self.carry_out(&name, effect);
        }
        for _ in 0..millis {
            self.millis += 1;
            for node in self.nodes.values_mut().filter(|_| self.is_busy) {
                node.worker.worked(Duration::from_millis(1));
            }
            let names = Vec::from_iter(self.nodes.keys().cloned());
            while names.iter().filter(|name| self.next_step(name)).count() > 0 {}
        }
    }

    fn read_feeds(&mut self, name: &str) {
        let Some(node) = self.nodes.get_mut(name).filter(|_| !self.held.contains("feeds")) else {
            return;
        };
        let mut subscriptions = std::mem::take(&mut node.subscriptions);
        for (owner, subscription) in &mut subscriptions {
            while let Some(node) = self.nodes.get(&owner.name)
                && self.members[&owner.name] == *owner
                && let Some(output) = node.feed.next(subscription)
            {
                let parts = subscription.receive(&subscription.message(&output).into()).unwrap();
                self.tell(name, Event::Fed(owner.incarnation, parts));
            }
        }
        self.node(name).subscriptions = subscriptions;
    }

    /// Returns whether the worker did anything.
    fn next_step(&mut self, name: &str) -> bool {
        self.read_feeds(name);
        let Some(node) = self.nodes.get_mut(name).filter(|node| !node.frozen) else { return false };
        if !self.held.contains(name) {
            node.read_control(&self.control);
        }
        node.read_shards(&self.shards, Duration::from_millis(self.millis));
        let now = Now { elapsed: Duration::from_millis(self.millis), unix_micros: self.millis };
        let reported_view = node.worker.condition().view;
        let heard = node.events.drain(..).map(|event| node.worker.handle(now, event)).count();
        let wake = node.worker.advance(now);
        let effects = Vec::from_iter(std::iter::from_fn(|| node.worker.next_effect()));
        let condition = node.worker.condition();
        assert!(
            condition.view == reported_view || condition.sent.is_none(),
            "{name} began a step in a view before it could report that view"
        );
        let busy = heard > 0 || !effects.is_empty() || wake == Ok(Some(now.elapsed));
        effects.into_iter().for_each(|effect| self.carry_out(name, effect));
        if let Err(halt) = wake {
            // The advice that follows the first sentence would only make the transcript long.
            let text = halt.to_string();
            self.say(
                name,
                format!(
                    "HALTS: {}",
                    text.split([',', '(']).next().unwrap().split(". ").next().unwrap().trim()
                ),
            );
            self.kill(name);
        }
        busy
    }

    fn tell(&mut self, name: &str, event: Event) {
        if let Some(node) = self.nodes.get_mut(name) {
            node.events.push_back(event);
        }
    }

    fn node(&mut self, name: &str) -> &mut Node {
        self.nodes.get_mut(name).expect("a running worker")
    }

    fn say(&mut self, who: &str, what: impl Display) {
        self.transcript += &format!("{who}: {what}\n");
    }
}

impl Node {
    fn read_control(&mut self, log: &Stream) {
        if self.control.take_if(|next| *next < log.first).is_some() {
            self.events.push_back(Event::ControlTrimmed);
        }
        let Some(next) = &mut self.control else { return };
        for bytes in &log.records[*next as usize..] {
            self.events.push_back(Event::Control { offset: *next, bytes: bytes.clone() });
            *next += 1;
        }
    }

    fn read_shards(&mut self, shards: &[Stream], read_at: Duration) {
        self.readers.retain(|&shard, &mut (view, ref mut next)| {
            let log = &shards[usize::from(shard)];
            if *next < log.first {
                self.events.push_back(Event::InputLost { view, shard, detail: "trimmed".into() });
                return false;
            }
            for bytes in &log.records[*next as usize..] {
                let (offset, bytes) = (*next, bytes.clone());
                self.events.push_back(Event::Input { view, shard, offset, bytes, read_at });
                *next += 1;
            }
            true
        });
    }
}
