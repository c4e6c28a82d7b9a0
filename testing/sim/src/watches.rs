//! The usual run, with gateways that share reads and serve watches by the production rules.
//!
//! Every value that a watcher or a reader gets is checked as a read: against the serial run at its
//! position, and against what had been answered before it began. Whenever a gateway takes a value for
//! current, that is checked too, at the newest epoch whose changes it has noted. And some seconds after the
//! last call, each watcher must have the last value.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::shared_reads::{Delivery, Outputs, SharedReads};
use epochwright_cluster::{ControlRecord, ReadBatch, ViewNumber};
use epochwright_engine::testing::OwnedCall;
use epochwright_engine::{Answer, BatchWriter, Client, Epoch, GatewayId, Position, Reply};
use futures::future::{join, join_all};

use crate::clients::GATEWAYS;
use crate::log::Stream;
use crate::network::Node;
use crate::reads::Read;
use crate::scheduler::Scope;
use crate::worker::machine_of;
use crate::world::World;
use crate::{Run, scenario};

const WATCHERS: usize = 12;
/// Long enough for a gateway whose cuts never come, and for a run that was lost to be given up.
const CATCH_UP_TIME: Duration = Duration::from_secs(8);

/// One process of a gateway.
pub(crate) struct Watching {
    shared: SharedReads,
    /// It marks this process's tickets.
    client: Client,
    /// Both readers and watchers, by number.
    members: BTreeMap<u64, Member>,
    view: ViewNumber,
    /// The last accepted epoch whose changes it has noted.
    noted: Epoch,
    follower: Option<Rc<Scope>>,
}

struct Member {
    call: OwnedCall,
    /// No value of it may be before this.
    known: Option<Position>,
    /// Encoded.
    value: Option<Vec<u8>>,
}

/// Runs one seed. `trace` prints what happens.
pub fn watches(seed: u64, trace: bool) -> Run {
    let configure = |world: &mut World| {
        // Without outputs in the cuts, every watch runs again after every epoch.
        if !seed.is_multiple_of(8) {
            world.config.settings.first_recorded_epoch = 0;
            world.config.settings.attached_output_bytes =
                [1000, 4 << 20][seed as usize % 8 / 2 % 2];
        }
    };
    let play = async |world: Rc<World>| {
        let is_over = Cell::new(false);
        let gateways = (0..GATEWAYS).map(|index| world.serve_watches(index, &is_over));
        let last_check = async {
            world.check_last_values().await;
            is_over.set(true);
        };
        join(scenario::play_and_then(Rc::clone(&world), last_check), join_all(gateways)).await;
    };
    // Every kind of application in turn, half of them with frequent handovers.
    let kind = [0, crate::MAP_SEEDS, crate::COUNTING_SEEDS][seed as usize % 3];
    let owners = [0, crate::ROOMY_SEEDS | crate::HANDOVER_SEEDS][seed as usize / 3 % 2];
    crate::simulate(seed | kind | owners, trace, configure, play)
}

/// The gateways that have watches, by index.
pub(crate) type WatchingGateways = RefCell<BTreeMap<usize, Watching>>;

impl World {
    fn watching(&self, index: usize) -> std::cell::RefMut<'_, Watching> {
        std::cell::RefMut::map(self.watching.borrow_mut(), |it| it.get_mut(&index).unwrap())
    }

    fn last_epoch(&self) -> Epoch {
        self.log.borrow().control.last_cut().map_or(0, |cut| cut.epoch)
    }

    async fn serve_watches(self: &Rc<Self>, index: usize, is_over: &Cell<bool>) {
        let audit = Vec::from_iter(self.application.audit());
        let (mut clients, mut numbers) = ((1 + index as u16..).step_by(GATEWAYS).map(Client), 0..);
        let (mut calls, is_deaf) = (Vec::<OwnedCall>::new(), self.one_in(8));
        while !is_over.get() {
            if !self.watching.borrow().contains_key(&index)
                || self.is_fault_period() && self.one_in(1000)
            {
                self.start_watching(index, clients.next().unwrap());
            }
            if self.is_fault_period() && self.one_in(4) {
                calls.push(match self.below(4) {
                    0 => audit[self.below(audit.len())].clone(),
                    1 if !calls.is_empty() => {
                        calls[calls.len() - 1 - self.below(calls.len().min(20))].clone()
                    }
                    _ => self.application.random_call(&mut self.rng.borrow_mut()),
                });
                self.come_and_go(index, numbers.next().unwrap(), calls.last().unwrap());
            }
            self.follow_changes(index, is_deaf);
            self.send_runs(index);
            if self.one_in(8) {
                self.check_current_values(index);
            }
            self.sleep_random(0..if self.is_fault_period() { 10 } else { 100 }).await;
        }
        self.watching.borrow_mut().remove(&index).and_then(|it| it.follower).inspect(|it| it.end());
    }

    fn start_watching(&self, index: usize, client: Client) {
        let shared = SharedReads::new(self.below(1 << 32) as u64, Duration::from_secs(5));
        let (members, view, noted, follower) = Default::default();
        let new = Watching { shared, client, members, view, noted, follower };
        self.watching
            .borrow_mut()
            .insert(index, new)
            .and_then(|it| it.follower)
            .inspect(|it| it.end());
    }

    fn come_and_go(&self, index: usize, number: u64, call: &OwnedCall) {
        let Watching { shared, client, members, .. } = &mut *self.watching(index);
        let known = self.checker.borrow().highest;
        members.insert(number, Member { call: call.clone(), known, value: None });
        match self.one_in(3) {
            true => shared.read(number, call.borrow(), *client),
            false => shared.watch(number, call.borrow(), *client),
        }
        let leavers = match self.one_in(200) {
            true => members.len(),
            false => usize::from(shared.watchers() > WATCHERS),
        };
        for _ in 0..leavers {
            let leaver = *members.keys().nth(self.below(members.len())).unwrap();
            members.remove(&leaver);
            shared.unwatch(leaver);
        }
    }

    /// As a real gateway does, it reads the outputs only while it has watchers.
    fn follow_changes(self: &Rc<Self>, index: usize, is_deaf: bool) {
        let Watching { shared, follower, noted, .. } = &mut *self.watching(index);
        if shared.watchers() == 0 {
            follower.take().inspect(|it| it.end());
            *noted = 0;
        } else if follower.is_none() && !is_deaf {
            let offset = self.log.borrow().control.next_offset();
            *noted = self.last_epoch();
            shared.note_changes(*noted, None, self.scheduler.now());
            self.scheduler.spawn_in(
                follower.insert(Rc::default()),
                Rc::clone(self).read_outputs(index, offset),
            );
        }
    }

    async fn read_outputs(self: Rc<Self>, index: usize, mut offset: u64) {
        let mut outputs = Outputs::default();
        while let Ok(records) = self.read(Node::Gateway(index), Stream::Control, offset).await {
            for bytes in records {
                if let Ok(ControlRecord::Cut(cut)) = ControlRecord::decode(&bytes) {
                    let (log, gateway) = (self.log.borrow(), &mut *self.watching(index));
                    let attachment = log.attachments.get(&offset).cloned().unwrap_or_default();
                    let changed = outputs.changed_by(&cut, &attachment);
                    self.count(match changed {
                        Some(_) => "watches: cuts with known changes",
                        None => "watches: cuts with unknown changes",
                    });
                    gateway.shared.note_changes(cut.epoch, changed, self.scheduler.now());
                    if log.cuts.get(&cut.epoch).is_some_and(|(view, _)| *view == cut.view) {
                        gateway.noted = gateway.noted.max(cut.epoch);
                    }
                }
                offset += 1;
            }
        }
        self.count("watches: outputs that were trimmed");
        self.watching(index).follower = None;
    }

    fn send_runs(self: &Rc<Self>, index: usize) {
        let (gateway, log) = (&mut *self.watching(index), self.log.borrow());
        gateway.shared.advance(self.scheduler.now());
        let Some(view) = log.staffed_view() else { return };
        if std::mem::replace(&mut gateway.view, view.number) != view.number {
            gateway.shared.send_all_again();
        }
        gateway.shared.send(|request| {
            self.count("watches: runs");
            let mut batch = BatchWriter::new(GatewayId(index as u64));
            batch.push(request);
            let reads = ReadBatch::decode(ReadBatch::encode(view.number, batch.finish())).unwrap();
            let worker = machine_of(&view.members[self.below(view.members.len())]);
            let world = Rc::clone(self);
            self.send(Node::Gateway(index), Node::Worker(worker), move || {
                world.live_worker(worker).inspect(|process| process.read(reads));
            });
        });
    }

    /// Takes a reply to a shared run, once its gateway has released it.
    pub(crate) fn pass_to_watchers(&self, reply: Reply<'_>) {
        let mut all = self.watching.borrow_mut();
        let client = Client::of_ticket(reply.ticket);
        let Some(gateway) = all.values_mut().find(|it| it.client == client) else { return };
        let Some(delivery) = gateway.shared.answer(reply, self.scheduler.now()) else { return };
        let Delivery { answer, watchers, .. } = &delivery;
        let position = match *answer {
            Answer::Committed { position, .. } | Answer::Aborted { position, .. } => Some(position),
            Answer::NotReadOnly => None,
            _ if watchers.is_empty() => {
                return delivery.readers().for_each(|it| _ = gateway.members.remove(&it));
            }
            _ => return self.fail(format!("a watcher got {answer:?}")),
        };
        if delivery.readers().len() + watchers.len() > 1 {
            self.count("watches: answers that were shared");
        }
        let mut encoded = Vec::new();
        Reply { ticket: 0, answer: *answer }.write(&mut encoded);
        let mut checker = self.checker.borrow_mut();
        for number in delivery.readers().chain(watchers.iter().copied()) {
            let Some(member) = gateway.members.get_mut(&number) else { continue };
            if position.is_some() && position < member.known {
                self.fail(format!("a stale value is at {position:?}, before {:?}", member.known));
            }
            let reply = Some((encoded.clone(), self.last_epoch()));
            checker.reads.push(Read::new(member.call.clone(), member.known, reply));
            if member.value.replace(encoded.clone()).is_some() {
                self.count("watches: later values");
            }
            member.known = position;
            if position.is_none() || !watchers.contains(&number) {
                gateway.members.remove(&number);
            }
        }
        checker.highest = checker.highest.max(position);
    }

    fn check_current_values(&self, index: usize) {
        let Watching { shared, members, noted, .. } = &*self.watching(index);
        for (_, member) in members.iter().filter(|(number, _)| shared.is_current(**number)) {
            if member.known.is_some_and(|position| position.epoch < *noted) {
                self.count("watches: values that stayed current");
                self.expect_value(member, *noted..=*noted);
            }
        }
    }

    async fn check_last_values(&self) {
        let calm = self.last_epoch();
        self.scheduler.sleep(CATCH_UP_TIME).await;
        // Reads of the time then get `retry`.
        if self.clocks.borrow().still_stamps.is_empty() {
            for member in self.watching.borrow().values().flat_map(|it| it.members.values()) {
                self.count("watches: last values");
                self.expect_value(member, calm..=self.last_epoch());
            }
            let waiting = |it: &Watching| {
                it.members.values().filter(|it| it.value.is_some()).count() < it.shared.watchers()
            };
            if self.watching.borrow().values().any(waiting) {
                self.fail("a watcher never got a value".into());
            }
        }
    }

    /// The member's value must be what its read gives after one of these epochs.
    fn expect_value(&self, member: &Member, epochs: RangeInclusive<Epoch>) {
        if let Some(value) = member.value.clone() {
            let read = Read::new(member.call.clone(), None, Some((value, *epochs.end())));
            self.checker.borrow_mut().reads.push(Read { still_holds: Some(epochs), ..read });
        }
    }
}
