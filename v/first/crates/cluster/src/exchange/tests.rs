use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

/// The workers whose facts were merged, each as often as it was.
type Roll = Vec<WorkerIndex>;

impl Merge for Roll {
    fn merge(&mut self, other: &Self) {
        self.extend(other);
    }
}

const STEPS: u32 = 3;

fn parcel(step: u32, from: WorkerIndex, to: WorkerIndex) -> Bytes {
    let empty = (step + u32::from(from + to)).is_multiple_of(3);
    if empty { Bytes::new() } else { format!("{step}:{from}>{to}").into() }
}

struct Peer {
    exchange: Exchange<Roll>,
    mailbox: Mailbox<Roll>,
    step: u32,
}

impl Peer {
    fn begin_next(&mut self, wire: &mut Vec<Frame<Roll>>) {
        self.step += 1;
        if self.step <= STEPS {
            let (me, workers) = (self.exchange.routes.me(), self.exchange.routes.workers());
            let parcels = (0..workers).map(|to| parcel(self.step, me, to)).collect();
            let step = StepId { view: 1, epoch: 1, step: self.step };
            self.exchange.post(step, parcels, vec![me], |frame| wire.push(frame));
        }
    }

    fn run(&mut self, wire: &mut Vec<Frame<Roll>>) {
        loop {
            self.exchange.relay(&mut self.mailbox, |frame| wire.push(frame));
            let Some(mut got) = self.exchange.deliver(&mut self.mailbox) else { return };
            let (me, all) = (self.exchange.routes.me(), 0..self.exchange.routes.workers());
            got.facts.sort_unstable();
            assert_eq!(got.facts, Vec::from_iter(all.clone()));
            assert_eq!(got.parcels, Vec::from_iter(all.map(|from| parcel(self.step, from, me))));
            self.begin_next(wire);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// Frames arrive in any order, some twice, and some are lost with their link, which comes back
    /// only when nothing else is moving.
    #[test]
    fn every_parcel_and_fact_arrives_exactly_once(workers in 1..110_u16, seed: u64) {
        let mut random = StdRng::seed_from_u64(seed);
        let mut peers = Vec::from_iter((0..workers).map(|me| Peer {
            exchange: Exchange::new(Routes::new(workers, me)),
            mailbox: Mailbox::default(),
            step: 0,
        }));
        let (mut wire, mut broken) = (Vec::new(), Vec::new());
        for peer in &mut peers {
            peer.mailbox.enter(1);
            peer.begin_next(&mut wire);
            peer.run(&mut wire);
        }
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
    fn frames_grow_with_the_square_root_and_links_are_mutual(workers in 25..1100_u16, me: u16) {
        let routes = Routes::new(workers, me % workers);
        let frames = routes.receivers(Hop::Row).len() + routes.receivers(Hop::Column).len();
        prop_assert!(frames <= 2 * usize::from(workers.isqrt()));
        for other in routes.neighbours() {
            prop_assert!(Routes::new(workers, other).neighbours().contains(&routes.me()));
        }
    }

    #[test]
    fn decoding_survives_any_bytes(bytes: Vec<u8>) {
        let _ = Frame::<Roll>::decode(&bytes.into());
    }
}

#[test]
fn frames_wait_for_their_view_unless_a_newer_one_is_seen() {
    let frame = |view| {
        let step = StepId { view, epoch: 7, step: 1 };
        Frame { step, hop: Hop::Row, from: 1, to: 0, facts: Roll::new(), parcels: Vec::new() }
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
