//! Logs, a store and a network in memory, which do at once whatever is not held.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_cluster::worker::{
    Effect, Event, Identity, Now, Observation, Settings, Snapshot, Worker,
};
use epochwright_cluster::{Checkpoint, ControlLog, ControlRecord, Member, ViewNumber, next_view};
use epochwright_engine::{
    Answer, Application, BatchWriter, Call, Engine, Epoch, GatewayId, Partition, PartitionId,
    Reply, Request, Unmonitored, WorkerIndex,
};

const SHARDS: usize = 2;
const PARTITIONS: u32 = 4;

type Image = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Default)]
pub(crate) struct World {
    pub(crate) transcript: String,
    pub(crate) held: BTreeSet<String>,
    pub(crate) store: BTreeMap<(ViewNumber, Epoch, PartitionId), Image>,
    millis: u64,
    nodes: BTreeMap<String, Node>,
    members: BTreeMap<String, Member>,
    incarnations: u64,
    control: Stream,
    decided: ControlLog,
    shards: [Stream; SHARDS],
    /// By ticket.
    ids: Vec<String>,
    /// The effects that were held, and whose they are.
    delayed: Vec<(String, Effect)>,
    broken: BTreeSet<(String, String)>,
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
    /// The view, and the snapshot that its next one builds on.
    saving: (ViewNumber, (ViewNumber, Epoch)),
}

impl World {
    pub(crate) fn start(&mut self, name: &str, code: Arc<dyn Application>, settings: &Settings) {
        self.incarnations += 1;
        let member =
            Member { name: name.into(), incarnation: self.incarnations, address: name.into() };
        self.members.insert(name.into(), member.clone());
        let application_version = code.version().into();
        let identity = Identity { member, application_version, shards: SHARDS as u16, seed: 0 };
        let worker =
            Worker::new(identity, settings.clone(), Engine::new(code, Box::new(Unmonitored)));
        let (frozen, events, control, readers, peers, saving) = Default::default();
        let node = Node { worker, frozen, events, control, readers, peers, saving };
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
        let view = next_view(self.decided.view(), members, PARTITIONS);
        self.append(ControlRecord::View(view).encode().into());
    }

    pub(crate) fn call(&mut self, shard: usize, ids: &[&str]) {
        let mut batch = BatchWriter::new(GatewayId(0));
        for id in ids {
            let call = Call { entity: "counter", key: "c", function: "add", arguments: b"{}" };
            batch.push(&Request { ticket: self.ids.len() as u64, id, call: Some(call) });
            self.ids.push(id.to_string());
        }
        self.shards[shard].records.push(batch.finish().into());
    }

    pub(crate) fn damage_input(&mut self) {
        self.shards[0].records.last_mut().unwrap().truncate(20);
    }

    pub(crate) fn fail_appends(&mut self, landing: &[&str]) {
        for (number, (name, effect)) in (1..).zip(std::mem::take(&mut self.delayed)) {
            let Effect::Append { view, attempt, record } = effect else { panic!("not an append") };
            if landing.contains(&number.to_string().as_str()) {
                self.append(record);
            }
            self.tell(&name, Event::AppendFailed { view, attempt });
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

    pub(crate) fn status(&mut self) {
        for name in Vec::from_iter(self.nodes.keys().cloned()) {
            let worker = &self.nodes[&name].worker;
            let held = Vec::from_iter(worker.engine().partitions().map(Partition::id));
            let it = worker.condition();
            let line =
                format!("{:?}, view {}, epoch {}, holds {held:?}", it.activity, it.view, it.epoch);
            self.say(&name, line);
        }
    }

    pub(crate) fn pass(&mut self, millis: u64) {
        for (name, effect) in std::mem::take(&mut self.delayed) {
            self.carry_out(&name, effect);
        }
        for _ in 0..millis {
            self.millis += 1;
            let names = Vec::from_iter(self.nodes.keys().cloned());
            while names.iter().filter(|name| self.turn(name)).count() > 0 {}
        }
    }

    /// Says whether the worker did anything.
    fn turn(&mut self, name: &str) -> bool {
        let Some(node) = self.nodes.get_mut(name).filter(|node| !node.frozen) else { return false };
        if !self.held.contains(name) {
            node.read_control(&self.control);
        }
        node.read_shards(&self.shards);
        let now = Now { elapsed: Duration::from_millis(self.millis), unix_micros: self.millis };
        let heard = node.events.drain(..).map(|event| node.worker.handle(now, event)).count();
        let wake = node.worker.advance(now);
        let effects = Vec::from_iter(std::iter::from_fn(|| node.worker.next_effect()));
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

    fn carry_out(&mut self, name: &str, effect: Effect) {
        let kind = match effect {
            Effect::Append { .. } => "appends",
            Effect::Save(_) => "saves",
            Effect::Load { .. } => "loads",
            _ => "",
        };
        if self.held.contains(kind) {
            return self.delayed.push((name.into(), effect));
        }
        match effect {
            Effect::OpenControl => {
                let bounds = self.control.first..self.control.records.len() as u64;
                self.node(name).control = Some(bounds.start);
                self.tell(name, Event::ControlOpened { bounds });
            }
            Effect::Append { record, .. } => self.append(record),
            Effect::ReadShard { view, shard, from } => {
                self.node(name).readers.insert(shard, (view, from));
            }
            Effect::LeaveView => self.node(name).readers.clear(),
            Effect::Link(peers) => self.node(name).peers = peers.into_iter().collect(),
            Effect::Send(frame) => {
                let to = self.node(name).peers[&frame.to].name.clone();
                if !self.broken.contains(&(name.into(), to.clone())) {
                    self.tell(&to, Event::Frame(frame));
                }
            }
            Effect::Reply(replies) => replies.into_iter().for_each(|(_, r)| self.reply(name, &r)),
            Effect::OpenSnapshots { view, from, .. } => {
                let from = from.map_or((0, 0), |from| (from.view.number, from.epoch));
                self.node(name).saving = (view.number, from);
            }
            Effect::Save(snapshot) => self.save(name, snapshot),
            Effect::Load { checkpoint, partitions } => self.load(name, &checkpoint, &partitions),
            Effect::Retire(horizon) => {
                let (epoch, control, shards) =
                    (horizon.checkpoint.epoch, horizon.control, horizon.shards);
                self.say(name, format!("retires all before checkpoint {epoch}, control {control}, shards {shards:?}"));
                self.store.retain(|&(_, stored, _), _| stored >= epoch);
                self.control.first = self.control.first.max(control);
                for (shard, first) in self.shards.iter_mut().zip(shards) {
                    shard.first = shard.first.max(first);
                }
            }
            Effect::Observe(Observation::Recovered(times)) => {
                let (view, epochs) = (times.view, times.replayed_epochs);
                self.say(name, format!("runs in view {view}, having replayed {epochs}"));
            }
            Effect::PauseShard { .. }
            | Effect::CancelLoads
            | Effect::Discard(_)
            | Effect::Observe(_) => {}
        }
    }

    fn append(&mut self, bytes: Bytes) {
        let (offset, record) = (self.control.records.len(), ControlRecord::decode(&bytes).unwrap());
        self.control.records.push(bytes);
        let counts = self.decided.accept(offset as u64, &record);
        let line = match record {
            ControlRecord::View(view) => {
                let owners = view.placement.owners.iter();
                let owners = Vec::from_iter(owners.map(|&i| &*view.members[usize::from(i)].name));
                format!("view {}, owners {}", view.number, owners.join(" "))
            }
            ControlRecord::Cut(cut) => {
                let news = cut.checkpoint.map(|c| format!(", announces checkpoint {}", c.epoch));
                format!(
                    "cut {} of view {}, ends {:?}{}",
                    cut.epoch,
                    cut.view,
                    cut.ends,
                    news.unwrap_or_default()
                )
            }
        };
        self.say(&format!("log {offset}"), line + if counts { "" } else { " (does not count)" });
    }

    fn reply(&mut self, name: &str, replies: &[u8]) {
        for reply in Reply::read_all(replies) {
            let Ok(Reply { ticket, answer: Answer::Committed { position, result } }) = reply else {
                panic!("{reply:?}");
            };
            let (id, result) = (&self.ids[ticket as usize], String::from_utf8_lossy(result));
            self.say(name, format!("answers {id} = {result}, from epoch {}", position.epoch));
        }
    }

    fn save(&mut self, name: &str, snapshot: Snapshot) {
        let ((view, base), epoch) = (self.node(name).saving, snapshot.epoch());
        for (id, changes) in snapshot.into_changes() {
            let mut image = self.store.get(&(base.0, base.1, id)).cloned().unwrap_or_default();
            for (key, value) in changes.iter() {
                match value {
                    Some(value) => image.insert(key.into(), value.into()),
                    None => image.remove(key),
                };
            }
            self.store.insert((view, epoch, id), image);
        }
        self.node(name).saving = (view, (view, epoch));
        self.say(name, format!("saves {epoch}"));
        self.tell(name, Event::Saved { view, epoch });
    }

    fn load(&mut self, name: &str, from: &Checkpoint, ids: &[PartitionId]) {
        let checkpoint = from.epoch;
        self.say(name, format!("loads {ids:?} from checkpoint {checkpoint}"));
        let partitions = ids.iter().map(|&id| {
            let mut partition = Partition::empty(id);
            for (key, value) in self.store.get(&(from.view.number, checkpoint, id))? {
                partition.restore(key, value).unwrap();
            }
            Some(partition)
        });
        let event = match partitions.collect() {
            Some(partitions) => Event::Loaded { checkpoint, partitions },
            None => Event::LoadFailed { checkpoint, detail: "an object is missing".into() },
        };
        self.tell(name, event);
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

    fn read_shards(&mut self, shards: &[Stream]) {
        self.readers.retain(|&shard, &mut (view, ref mut next)| {
            let log = &shards[usize::from(shard)];
            if *next < log.first {
                self.events.push_back(Event::InputLost { view, shard, detail: "trimmed".into() });
                return false;
            }
            for bytes in &log.records[*next as usize..] {
                let (offset, bytes) = (*next, bytes.clone());
                self.events.push_back(Event::Input { view, shard, offset, bytes });
                *next += 1;
            }
            true
        });
    }
}
