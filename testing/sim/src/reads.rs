//! Clients that read, and the contract's promises to them.
//!
//! A reader sends to any live worker, whether or not that owns the entity or is still a member, and
//! often knows no view at all. So an evicted worker is asked as often as its successor.

use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::ReadBatch;
use epochwright_engine::testing::{Oracle, OwnedCall};
use epochwright_engine::{
    Action, Answer, BatchWriter, Epoch, GatewayId, Position, Reply, Request, Stamp,
};

use crate::checker::decode;
use crate::clients::GATEWAYS;
use crate::network::Node;
use crate::worker::machine_of;
use crate::world::World;

/// Reads have the tickets from this one on.
pub(crate) const FIRST_TICKET: u64 = 1 << 40;

/// One attempt at a read.
pub(crate) struct Read {
    pub(crate) call: OwnedCall,
    /// The highest position that any reply had had when it was sent.
    pub(crate) known: Option<Position>,
    /// The encoded reply, with the last accepted epoch when it was released.
    pub(crate) reply: Option<(Vec<u8>, Epoch)>,
    /// A watcher still had that reply after these epochs, so it must be right after one of them.
    pub(crate) still_holds: Option<std::ops::RangeInclusive<Epoch>>,
}

impl Read {
    pub(crate) fn new(
        call: OwnedCall,
        known: Option<Position>,
        reply: Option<(Vec<u8>, Epoch)>,
    ) -> Self {
        Self { call, known, reply, still_holds: None }
    }

    /// The epochs after which it may have run, if it has a final reply.
    pub(crate) fn epochs(&self) -> Option<std::ops::RangeInclusive<Epoch>> {
        let (reply, accepted) = self.reply.as_ref()?;
        Some(match decode(reply) {
            _ if let Some(epochs) = &self.still_holds => epochs.clone(),
            Answer::Committed { position, .. } | Answer::Aborted { position, .. } => {
                position.epoch..=position.epoch
            }
            _ => self.known.map_or(1, |known| known.epoch)..=*accepted,
        })
    }

    /// Its random numbers depend on when it arrived, which was at one of these `times`.
    pub(crate) fn check(&self, oracle: &Oracle, times: &[u64], stamp: Stamp) -> Result<(), String> {
        let answer = decode(&self.reply.as_ref().expect("it has epochs").0);
        let check = |time: &u64| oracle.check_read(self.call.borrow(), *time, stamp, &answer);
        check(&stamp.time).or_else(|wrong| times.iter().find_map(|it| check(it).ok()).ok_or(wrong))
    }
}

impl World {
    /// Reads until `end`. Afterwards it goes on until its last reads have been answered.
    pub(crate) async fn act_as_reader(self: &Rc<Self>, end: Duration) {
        let audit = Vec::from_iter(self.application.audit());
        let draw = || match self.one_in(3) {
            true => audit[self.below(audit.len())].clone(),
            false => self.application.random_call(&mut self.rng.borrow_mut()),
        };
        let mut open = Vec::new();
        while self.scheduler.now() < end || !open.is_empty() {
            if self.scheduler.now() < end {
                open = (0..=self.below(8)).map(|_| draw()).collect();
            }
            let first = self.send_reads(&open);
            // The next read often follows at once, which tests the real-time order hardest.
            self.sleep_random(0..if self.one_in(2) && self.is_fault_period() { 5 } else { 300 })
                .await;
            if self.scheduler.now() >= end {
                self.sleep_random(1000..2000).await;
                let (checker, mut tickets) = (self.checker.borrow(), first..);
                open.retain(|_| tickets.next().is_some_and(|at| checker.reads[at].reply.is_none()));
            }
        }
    }

    /// Returns the number of the first.
    fn send_reads(self: &Rc<Self>, calls: &[OwnedCall]) -> usize {
        let (gateway, mut checker) = (self.below(GATEWAYS), self.checker.borrow_mut());
        let (first, known) = (checker.reads.len(), checker.highest);
        let mut batch = BatchWriter::new(GatewayId(gateway as u64));
        for (ticket, call) in (FIRST_TICKET + first as u64..).zip(calls) {
            batch.push(&Request { ticket, id: "", action: Action::Run(call.borrow()) });
            checker.reads.push(Read::new(call.clone(), known, None));
        }
        let view = if self.one_in(4) { self.log.borrow().control.view_number() } else { 0 };
        let reads = ReadBatch::decode(ReadBatch::encode(view, batch.finish()));
        // After the faults, a machine beyond the cluster's size is gone for good.
        let machines =
            if self.is_fault_period() { self.workers.borrow().len() } else { self.size.get() };
        let (world, worker) = (Rc::clone(self), self.below(machines.max(1)));
        // Only owners answer, and after the faults a gateway knows them.
        let log = self.log.borrow();
        let owners =
            log.control.view().filter(|_| log.control.is_handed_over() && !self.is_fault_period());
        let worker = owners.map_or(worker, |it| machine_of(&it.members[worker % it.members.len()]));
        self.send(Node::Gateway(gateway), Node::Worker(worker), move || {
            if let Some(process) = world.live_worker(worker) {
                process.read(reads.expect("a batch arrives as it left"));
            }
        });
        first
    }

    /// Takes the reply to a read, as soon as any gateway could release it.
    pub(crate) fn read_replied(&self, Reply { ticket, answer }: Reply<'_>) -> Result<(), String> {
        let (answer, _) = answer.without_sources().map_err(|error| error.to_string())?;
        let checker = &mut *self.checker.borrow_mut();
        let read = &mut checker.reads[(ticket - FIRST_TICKET) as usize];
        match answer {
            Answer::Committed { position, .. } | Answer::Aborted { position, .. } => {
                if read.known > Some(position) {
                    return Err(format!(
                        "a stale read is at {position:?}, before {:?}",
                        read.known
                    ));
                }
                checker.highest = checker.highest.max(Some(position));
                self.count("reads: answered");
            }
            Answer::NotReadOnly => self.count("reads: not read-only"),
            Answer::Shed
            | Answer::IndexBuilding
            | Answer::TimeStandsStill
            | Answer::SendAgain
            | Answer::Quarantined => {
                return Ok(());
            }
            _ => return Err(format!("{answer:?} is no answer to a read")),
        }
        let mut encoded = Vec::new();
        Reply { ticket, answer }.write(&mut encoded);
        let accepted = self.log.borrow().control.last_cut().map_or(0, |cut| cut.epoch);
        read.reply
            .replace((encoded, accepted))
            .map_or(Ok(()), |_| Err("a read got two replies".into()))
    }
}

#[test]
fn reads_in_a_long_outage_of_the_store_leave_the_room_for_cuts_to_the_calls() {
    use crate::{nemesis, network::NetworkFault, scenario};

    let configure = |world: &mut World| {
        (world.config.workers, world.config.work_factor) = (1, 1);
        world.config.settings = Default::default();
        world.config.settings.unsaved_cut_bytes = 2 << 20;
        world.config.log_latency = Duration::from_micros(300);
        world.size.set(1);
        world.bad_calls = Default::default();
    };
    let play = async |world: Rc<World>| {
        nemesis::resize(&world, 1);
        world.start_coordinator(0);
        scenario::settle(&world).await;
        world.scheduler.sleep(Duration::from_secs(2)).await;
        world.network.borrow_mut().troubles.push(NetworkFault::ReadOnlyStore(Node::Store));
        let read = Vec::from_iter(world.application.audit().take(1));
        let epoch = || world.log.borrow().control.last_cut().unwrap().epoch;
        for _ in 0..4 {
            for _ in 0..5000 {
                world.send_reads(&read);
                world.scheduler.sleep(Duration::from_millis(2)).await;
            }
            let _watchdog = scenario::start_watchdog(&world, Duration::from_secs(10));
            world
                .act_as_client(epoch() as usize, world.scheduler.now() + Duration::from_secs(1))
                .await;
        }
        assert!(epoch() > 15_000, "only {} epochs", epoch());
        assert!(world.checker.borrow().reads.iter().all(|read| read.reply.is_some()));
        world.kill_worker(0, true);
        world.network.borrow_mut().troubles.clear();
        nemesis::resize(&world, 1);
        scenario::settle(&world).await;
        scenario::audit(&world).await;
        scenario::conclude(&world).await;
    };
    assert_eq!(crate::simulate(0, false, configure, play).failure, None);
}
