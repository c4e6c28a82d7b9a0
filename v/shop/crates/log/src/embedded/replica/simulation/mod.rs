//! Simulates the rules that are ours: the guard, the witness's comparison, founding a log, and seats.
//!
//! Messages are lost, delayed and reordered. Processes crash and reboot, return with empty, old and
//! damaged disks, and are replaced while they still run. No committed entry may ever change, and once
//! the faults end, the log must commit again. `cargo xtask mutants --only replicas` plants bugs in it.

mod process;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::process::{Disk, Message, Process};
use super::command::LogId;
use super::seats::{REPLICAS, Seat, Seats};

const MAX_MACHINES: usize = 5;

/// A machine's address is its place in the world's list.
struct Machine {
    process: Process,
    /// It counts the process's starts and its rounds of questions. Either voids the answers that it awaits.
    life: u32,
    configured: Seats,
    old_copy: Option<Disk>,
    /// It has lost data, and has not caught up since.
    has_lost: bool,
}

struct Packet {
    from: usize,
    to: usize,
    seat: Seat,
    askers_life: u32,
    is_answer: bool,
    message: Message,
}

struct World {
    seed: u64,
    random: StdRng,
    machines: Vec<Machine>,
    /// The newest machine for each seat.
    holders: [usize; REPLICAS],
    network: Vec<Packet>,
    /// One bit for each pair of machines that cannot talk.
    cut_links: u32,
    committed: Vec<LogId>,
    has_lost_two: bool,
    /// Set once two empty replicas want one seat. Either may displace the other, which is the loss of a disk.
    spares_disks: bool,
}

impl World {
    fn new(seed: u64) -> World {
        let (random, holders) = (StdRng::seed_from_u64(seed), [0, 1, 2]);
        let (machines, network, cut_links, committed, has_lost_two, spares_disks) =
            Default::default();
        let mut world = World {
            seed,
            random,
            machines,
            holders,
            network,
            cut_links,
            committed,
            has_lost_two,
            spares_disks,
        };
        (0..REPLICAS).for_each(|number| world.add_machine(number));
        world
    }

    fn add_machine(&mut self, number: usize) {
        self.holders[number] = self.machines.len();
        let configured = Seats::new(self.holders.map(|machine| machine.to_string()));
        let process = Process::start(number, Disk::empty(configured.clone()), None);
        self.machines.push(Machine {
            process,
            life: 0,
            configured,
            old_copy: None,
            has_lost: true,
        });
    }

    fn act(
        &mut self,
        at: usize,
        action: impl FnOnce(&mut Process) -> Option<Message>,
    ) -> Option<Message> {
        let machine = &mut self.machines[at];
        let round = machine.process.round;
        let message = action(&mut machine.process);
        machine.life += u32::from(machine.process.round != round);
        machine.process.settle();
        // A new replica that has heard of no election is as empty as one that has lost its disk.
        machine.has_lost &= !machine.process.is_whole() || machine.process.disk.vote.is_none();
        let entries = machine.process.committed();
        let agrees = entries.iter().zip(&self.committed).all(|(new, old)| new == old);
        assert!(agrees, "seed {}: a committed entry was replaced", self.seed);
        self.committed.extend(entries.iter().skip(self.committed.len()));
        message
    }

    fn broadcast(&mut self, from: usize, action: impl FnOnce(&mut Process) -> Option<Message>) {
        let Some(message) = self.act(from, action) else { return };
        let Machine { process, life, .. } = &self.machines[from];
        for peer in (0..REPLICAS).filter(|&peer| peer != process.number) {
            let to = process.disk.seats.held[peer].address.parse().unwrap();
            let (seat, message) = (process.seat().clone(), message.clone());
            self.network.push(Packet {
                from,
                to,
                seat,
                askers_life: *life,
                is_answer: false,
                message,
            });
        }
    }

    fn deliver(&mut self) {
        let chosen = self.random.random_range(0..self.network.len());
        let Packet { from, to, seat, askers_life, is_answer, message } =
            self.network.swap_remove(chosen);
        let (sender, receiver) = (self.machines[from].process.number, &self.machines[to]);
        let is_awaited = receiver.life == askers_life
            && receiver.process.disk.seats.held[sender].address == seat.address;
        let is_cut = self.cut_links >> (from.min(to) * MAX_MACHINES + from.max(to)) & 1 == 1;
        if is_cut || (is_answer && !is_awaited) {
            return;
        }
        let before = receiver.process.disk.clone();
        let answer = self.act(to, |process| match is_answer || process.learn(sender, &seat) {
            true => process.receive(sender, message),
            false => Some(Message::Replaced(process.disk.seats.held[sender].clone())),
        });
        if let Some(message) = answer {
            let seat = self.machines[to].process.seat().clone();
            // The worst moment to forget a promise is right after it.
            let odds = if matches!(message, Message::Granted(_)) { 2 } else { 30 };
            let are_safe = self.machines.iter().all(|machine| !machine.has_lost);
            if are_safe
                && !self.spares_disks
                && self.holders.contains(&to)
                && self.random.random_ratio(1, odds)
            {
                self.restart(to, Some(before), true);
            }
            self.network.push(Packet {
                from: to,
                to: from,
                seat,
                askers_life,
                is_answer: true,
                message,
            });
        }
    }

    fn restart(&mut self, at: usize, disk: Option<Disk>, keeps_witness: bool) {
        let Machine { process, life, has_lost, .. } = &mut self.machines[at];
        (*life, *has_lost) = (*life + 1, *has_lost || disk.is_some());
        let disk = disk.unwrap_or_else(|| process.disk.clone());
        *process = Process::start(process.number, disk, process.witness.filter(|_| keeps_witness));
    }

    fn empty_disk(&self, at: usize, is_rebuilding: bool) -> Option<Disk> {
        Some(Disk { is_rebuilding, ..Disk::empty(self.machines[at].configured.clone()) })
    }

    fn step(&mut self) {
        let any = self.random.random_range(0..self.machines.len());
        let coin = self.random.random();
        match self.random.random_range(0..100) {
            0..70 if !self.network.is_empty() => self.deliver(),
            0..80 => self.broadcast(any, |process| process.propose(coin)),
            80..88 => self.broadcast(any, |process| (!process.is_whole()).then_some(Message::Ask)),
            88..96 if !self.random.random_ratio(1, 1 + (self.seed % 3) as u32 * 2) => {}
            88..93 => self.broadcast(any, Process::stand),
            93..96 => self.cut_links = self.random.random::<u32>() & self.random.random::<u32>(),
            96 => self.machines[any].old_copy = Some(self.machines[any].process.disk.clone()),
            97 if self.random.random_ratio(1, 4) => {
                (0..self.machines.len()).for_each(|at| self.restart(at, None, false));
            }
            97 => self.restart(any, None, coin),
            _ if self.spares_disks => {}
            _ => self.lose_a_disk(coin),
        }
    }

    fn lose_a_disk(&mut self, coin: bool) {
        let number = self.random.random_range(0..REPLICAS);
        let [victim, second, third] =
            [0, 1, 2].map(|step| self.holders[(number + step) % REPLICAS]);
        let is_unsafe = |at: usize| self.machines[at].has_lost;
        if is_unsafe(second) || is_unsafe(third) {
            // Beyond what the log survives. It must then stop, instead of going on without entries.
            let is_known = self.machines[second].process.disk.is_rebuilding;
            if is_known && !self.has_lost_two && self.seed.is_multiple_of(4) {
                self.has_lost_two = true;
                self.restart(victim, self.empty_disk(victim, false), false);
            }
            return;
        }
        match self.random.random_range(0..8) {
            0..3 => self.restart(victim, self.empty_disk(victim, coin), false),
            3 if self.machines.len() < MAX_MACHINES => {
                self.spares_disks = self.machines[victim].has_lost;
                self.add_machine(number);
            }
            _ => self.restart(victim, self.machines[victim].old_copy.clone(), coin),
        }
    }

    fn heal(&mut self) {
        (self.cut_links, self.spares_disks) = (0, true);
        let before = self.committed.len();
        for _ in 0..200 {
            let at = self.random.random_range(0..self.machines.len());
            self.broadcast(at, |_| Some(Message::Ask));
            self.broadcast(at, |process| if process.leads() { None } else { process.stand() });
            for _ in 0..3 {
                self.broadcast(at, |process| process.propose(true));
                while !self.network.is_empty() {
                    self.deliver();
                }
            }
            let processes = || self.machines.iter().map(|machine| &machine.process);
            let are_whole = (0..REPLICAS)
                .all(|number| processes().any(|it| it.number == number && it.is_whole()));
            if are_whole && self.committed.len() > before {
                return;
            }
        }
        let state = || String::from_iter(self.machines.iter().map(|it| it.process.describe()));
        assert!(self.has_lost_two, "seed {}: the log is stuck\n{}", self.seed, state());
    }
}

#[test]
fn no_committed_entry_is_lost_and_the_log_goes_on() {
    let seeds = std::env::var("SEEDS").map_or(10_000, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let mut world = World::new(seed);
        (0..1500).for_each(|_| world.step());
        world.heal();
    }
}
