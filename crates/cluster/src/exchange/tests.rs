use std::collections::BTreeMap;

use bytes::Bytes;
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

/// The workers whose summaries were merged, once for each merge.
type Merged = Vec<WorkerIndex>;

impl Merge for Merged {
    fn merge(&mut self, other: &Self) {
        self.extend(other);
    }
}

/// Three epochs, each step with its epoch. The later two begin with a hand-out.
const SEQUENCE: [(u64, u32); 8] = [(1, 1), (1, 2), (1, 3), (2, 0), (2, 1), (3, 0), (3, 1), (3, 2)];
const STEPS: u32 = SEQUENCE.len() as u32;

fn message_batch(step: u32, from: WorkerIndex, to: WorkerIndex) -> Bytes {
    let empty = (step + u32::from(from + to)).is_multiple_of(3);
    if empty { Bytes::new() } else { format!("{step}:{from}>{to}").into() }
}

/// Each worker's machine, where a machine has up to `most` of them.
fn machines(workers: u16, most: usize, random: &mut StdRng) -> Vec<usize> {
    let spokes = |machine| vec![machine; random.random_range(1..=most)];
    (0..).flat_map(spokes).take(workers.into()).collect()
}

/// Some machines have several readers, and some none.
fn reads(worker: WorkerIndex) -> bool {
    worker % 5 == 3
}

struct Peer {
    exchange: Exchange<Merged>,
    mailbox: Mailbox<Merged>,
    step: u32,
}

impl Peer {
    fn step_id(&self) -> StepId {
        let (epoch, step) = SEQUENCE[self.step as usize - 1];
        StepId { view: 1, epoch, step }
    }

    /// The messages of this step between this worker and another.
    fn message_batch(&self, from: WorkerIndex, to: WorkerIndex) -> Option<Bytes> {
        let is_near = [from, to].iter().all(|it| self.exchange.routes.shares_hub(*it));
        let is_sent = !self.step_id().is_hand_out() || from == to || is_near && reads(from);
        is_sent.then(|| message_batch(self.step, from, to))
    }

    fn begin_next(&mut self, wire: &mut Vec<Frame<Merged>>) {
        self.step += 1;
        if self.step <= STEPS {
            let (me, all) = (self.exchange.routes.me(), 0..self.exchange.routes.workers());
            let message_batches =
                all.filter_map(|to| Some((to, self.message_batch(me, to)?))).collect();
            let step = self.step_id();
            self.exchange.begin_step(step, message_batches, vec![me], |frame| wire.push(frame));
        }
    }

    fn run(&mut self, wire: &mut Vec<Frame<Merged>>) {
        if self.step == 0 && self.mailbox.has_begun(1, 1) {
            self.begin_next(wire);
        }
        loop {
            self.exchange.relay(&mut self.mailbox, |frame| wire.push(frame));
            let Some(mut got) = self.exchange.deliver(&mut self.mailbox) else { return };
            let (me, all) = (self.exchange.routes.me(), 0..self.exchange.routes.workers());
            got.summary.sort_unstable();
            let merged = all.clone().filter(|it| *it == me || !self.step_id().is_hand_out());
            assert_eq!(got.summary, Vec::from_iter(merged));
            assert_eq!(
                got.message_batches,
                Vec::from_iter(
                    all.filter_map(|from| Some((from, self.message_batch(from, me)?)))
                        .filter(|it| !it.1.is_empty())
                )
            );
            self.begin_next(wire);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// One worker begins, and the others when they hear of it. Frames arrive in any order, some
    /// twice, and some are lost with their link, which comes back only when nothing else is moving.
    #[test]
    fn every_message_batch_and_summary_arrives_exactly_once(
        workers in 1..110_u16,
        most in proptest::sample::select(&[1, 3, 8, 40]),
        seed: u64,
    ) {
        let mut random = StdRng::seed_from_u64(seed);
        let machines = machines(workers, most, &mut random);
        let mut peers = Vec::from_iter((0..workers).map(|me| Peer {
            exchange: Exchange::new(Routes::new(&machines, me).with_readers(reads)),
            mailbox: Mailbox::default(),
            step: 0,
        }));
        let (mut wire, mut broken) = (Vec::new(), Vec::new());
        peers.iter_mut().for_each(|peer| peer.mailbox.enter(1));
        let first = &mut peers[random.random_range(..usize::from(workers))];
        first.begin_next(&mut wire);
        first.run(&mut wire);
        loop {
            while !wire.is_empty() {
                let frame = wire.swap_remove(random.random_range(..wire.len()));
                if random.random_bool(0.05) {
                    broken.push((frame.from, frame.to));
                    continue;
                }
                let mut bytes = Vec::new();
                frame.encode(&mut bytes);
                let peer = &mut peers[usize::from(frame.to)];
                peer.mailbox.put(Frame::decode(&bytes.into()).unwrap());
                peer.run(&mut wire);
                if random.random_bool(0.05) {
                    wire.push(frame);
                }
            }
            let Some((from, to)) = broken.pop() else { break };
            wire.extend(peers[usize::from(from)].exchange.sent_to(to).cloned());
        }
        prop_assert!(peers.iter().all(|peer| peer.step > STEPS));
    }

    #[test]
    fn frames_grow_with_the_square_root_and_links_are_mutual(
        workers in 25..1100_u16,
        most in proptest::sample::select(&[1, 3, 8, 40, 1100]),
        me: u16,
        seed: u64,
    ) {
        let machines = machines(workers, most, &mut StdRng::seed_from_u64(seed));
        let routes = Routes::new(&machines, me % workers);
        let hops = [Hop::ToHub, Hop::Row, Hop::Column, Hop::FromHub].into_iter();
        let frames: usize = hops.map(|hop| routes.receivers(hop).len()).sum();
        let square_root = 2 * usize::from(workers.isqrt());
        let bound = if most == 1 { square_root } else { square_root.max(31) + 15 };
        prop_assert!(frames <= bound);
        for other in routes.neighbours() {
            prop_assert!(Routes::new(&machines, other).neighbours().contains(&routes.me()));
        }
    }

    #[test]
    fn decoding_survives_any_bytes(bytes: Vec<u8>) {
        let _ = Frame::<Merged>::decode(&bytes.into());
    }
}

#[test]
fn a_spoke_has_its_calls_after_one_hop_and_waits_for_no_other_spoke_but_the_reader() {
    let (machines, step) = ([0, 0, 0, 0, 1], StepId { view: 0, epoch: 1, step: StepId::HAND_OUT });
    let (mut mailboxes, mut exchanges) = (Vec::new(), BTreeMap::new());
    mailboxes.resize_with(machines.len(), Mailbox::default);
    let mut begin = |me, message_batches| {
        let mut exchange = Exchange::new(Routes::new(&machines, me).with_readers(reads));
        let send = |frame: Frame<Merged>| mailboxes[usize::from(frame.to)].put(frame);
        exchange.begin_step(step, message_batches, vec![], send);
        exchanges.insert(me, exchange);
        let done = exchanges.iter_mut().filter_map(|(worker, exchange)| {
            Some((*worker, exchange.deliver(&mut mailboxes[usize::from(*worker)])?.message_batches))
        });
        Vec::from_iter(done)
    };
    let calls = Bytes::from_static(b"calls");
    assert_eq!([begin(0, vec![]), begin(1, vec![])], [[], []]);
    assert_eq!(begin(3, vec![(1, calls.clone())]), [(1, vec![(3, calls)]), (3, vec![])]);
    assert_eq!(begin(2, vec![]), [(0, vec![]), (2, vec![])]);
}

#[test]
fn frames_wait_for_their_view_unless_a_newer_one_is_seen() {
    let frame = |view| {
        let step = StepId { view, epoch: 7, step: 1 };
        Frame {
            step,
            hop: Hop::Row,
            from: 1,
            to: 0,
            summary: std::sync::Arc::new(Merged::new()),
            message_batches: Vec::new(),
        }
    };
    let mut mailbox = Mailbox::default();
    mailbox.enter(2);
    for view in [1, 2, 3, 4, 3] {
        mailbox.put(frame(view));
    }
    assert_eq!([1, 2, 3, 4].map(|view| mailbox.has_begun(view, 7)), [false, true, false, true]);
    mailbox.enter(4);
    assert_eq!([2, 4].map(|view| mailbox.has_begun(view, 7)), [false, true]);
}

/// The most frames that one worker sends in a step, and how many cross the network in all.
fn frames_of_a_step(workers: u16, on_each_machine: u16) -> (usize, usize) {
    let machines = Vec::from_iter((0..workers).map(|worker| worker / on_each_machine));
    let start = |me| {
        let (mut exchange, mut wire) = (Exchange::new(Routes::new(&machines, me)), Vec::new());
        let message_batches = (0..workers).map(|to| (to, Bytes::from_static(b"outbox"))).collect();
        let (step, mut mailbox) = (StepId { view: 0, epoch: 1, step: 2 }, Mailbox::default());
        exchange.begin_step(step, message_batches, vec![me], |frame| wire.push(frame));
        exchange.relay(&mut mailbox, |frame| wire.push(frame));
        ((exchange, mailbox), wire)
    };
    let (mut peers, wires): (Vec<_>, Vec<_>) = (0..workers).map(start).unzip();
    let (mut wire, mut sent, mut done) = (wires.concat(), vec![0; workers.into()], 0);
    let mut crossings = 0;
    while let Some(frame) = wire.pop() {
        sent[usize::from(frame.from)] += 1;
        crossings += usize::from(frame.from / on_each_machine != frame.to / on_each_machine);
        let (exchange, mailbox) = &mut peers[usize::from(frame.to)];
        mailbox.put(frame);
        exchange.relay(mailbox, |frame| wire.push(frame));
        done += u16::from(exchange.deliver(mailbox).is_some());
    }
    assert_eq!(done, workers);
    (sent.into_iter().max().unwrap(), crossings)
}

#[test]
fn a_step_of_a_thousand_workers_takes_62_frames_from_each() {
    let most = [12, 24, 48, 96, 256, 1000].map(|workers| frames_of_a_step(workers, 1).0);
    assert_eq!(most, [11, 23, 12, 18, 30, 62]);
}

#[test]
fn two_machines_exchange_one_frame_a_step_however_many_workers_they_have() {
    assert_eq!(frames_of_a_step(96, 8), (11 + 7, 12 * 11));
    assert_eq!(frames_of_a_step(96, 3), (31 + 2, 32 * 31));
}
