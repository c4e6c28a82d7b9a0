//! Who sends to whom in each hop of a step.
//!
//! The first worker on each machine is its *hub*, and the others are that hub's *spokes*. Only hubs
//! send across the network, and they are arranged in a grid. A worker that is alone on its machine
//! is its own hub, and a few hubs form a grid of one row, so most clusters skip some of the four
//! hops.

use std::ops::Range;

use epochwright_engine::WorkerIndex;

use super::Hop;
use crate::View;

/// Up to this many hubs, one hop with more frames is faster than two hops with fewer.
const MAX_HUBS_IN_ONE_ROW: usize = 24;
/// The same limit where hubs have spokes. It is higher, because each hub then saves its spokes
/// their frames.
const MAX_SHARED_HUBS_IN_ONE_ROW: usize = 32;
/// A machine with more workers gets several hubs, so that no hub's load grows with the size of
/// its machine.
const MAX_WORKERS_PER_HUB: usize = 16;

/// One worker's routes in one view.
#[derive(Clone, Debug)]
pub struct Routes {
    me: WorkerIndex,
    /// For each worker, the number of its hub.
    hub_of: Vec<usize>,
    /// The worker index of each hub, in ascending order.
    hubs: Vec<WorkerIndex>,
    grid: Grid,
    has_network: bool,
    /// By hop, and in ascending order.
    receivers: [Vec<WorkerIndex>; 5],
    senders: [Vec<WorkerIndex>; 5],
}

/// The members whose reports make up one part of each cut. The first of them sends it to the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Gathering {
    pub(crate) members: Range<WorkerIndex>,
    /// The part's place among all `count`.
    pub(crate) number: u16,
    pub(crate) count: u16,
}

/// Filled row by row. The last row may be short, and then borrows the relays that it lacks from
/// the row above.
#[derive(Clone, Copy, Debug)]
struct Grid {
    places: usize,
    columns: usize,
}

impl Grid {
    /// The place in the column of `to` that receives batches from `from`.
    fn relay(self, from: usize, to: usize) -> usize {
        let relay = from - from % self.columns + to % self.columns;
        if relay < self.places { relay } else { relay - self.columns }
    }
}

impl Routes {
    pub fn of(view: &View, me: WorkerIndex) -> Self {
        Self::new(&Vec::from_iter(view.members.iter().map(|member| member.machine())), me)
    }

    /// `machines` has each worker's machine. Workers share a hub only if they are adjacent in that
    /// list.
    pub(crate) fn new(machines: &[impl PartialEq], me: WorkerIndex) -> Self {
        let has_network = machines.iter().any(|machine| *machine != machines[0]);
        let largest = if has_network { MAX_WORKERS_PER_HUB } else { 1 };
        let (mut hub_of, mut hubs) = (Vec::new(), Vec::new());
        for spokes in machines.chunk_by(PartialEq::eq).flat_map(|all| all.chunks(largest)) {
            hubs.push(hub_of.len() as WorkerIndex);
            hub_of.extend(spokes.iter().map(|_| hubs.len() - 1));
        }
        let places = hubs.len();
        let row =
            if places < hub_of.len() { MAX_SHARED_HUBS_IN_ONE_ROW } else { MAX_HUBS_IN_ONE_ROW };
        let columns = if places <= row { places } else { (places - 1).isqrt() + 1 };
        let grid = Grid { places, columns };

        let here = hub_of[usize::from(me)];
        let (receivers, senders) = if hubs[here] == me {
            let others = |linked: &dyn Fn(usize) -> bool| {
                let places = (0..places).filter(|&other| other != here && linked(other));
                Vec::from_iter(places.map(|other| hubs[other]))
            };
            let spokes = Vec::from_iter((0..).zip(&hub_of).filter_map(|(worker, spokes)| {
                (*spokes == here && worker != me).then_some(worker)
            }));
            let row_out = others(&|other| grid.relay(here, other) == other);
            let row_in = others(&|other| grid.relay(other, here) == here);
            let column = others(&|other| other % columns == here % columns);
            let receivers = [vec![], row_out, column.clone(), spokes.clone(), vec![]];
            (receivers, [spokes, row_in, column, vec![], vec![]])
        } else {
            let hub = || vec![hubs[here]];
            ([hub(), vec![], vec![], vec![], vec![]], [vec![], vec![], vec![], hub(), vec![]])
        };
        Self { me, hub_of, hubs, grid, has_network, receivers, senders }
    }

    /// Adds the hop of hand-outs, in which the workers that read input send to all others of their hub.
    ///
    /// The hub also exchanges a frame with each spoke. Its own tells a spoke that the epoch has begun. Theirs come
    /// behind their reports of the epoch before, so the hub sends its part of that cut before it runs any calls.
    pub(crate) fn with_readers(mut self, reads: impl Fn(WorkerIndex) -> bool) -> Self {
        let (me, hub) = (self.me, self.hub());
        let sends = |from, to| from == hub || to == hub || reads(from);
        let receivers = self.group().filter(|other| sends(me, *other)).collect();
        let senders = self.group().filter(|other| sends(*other, me)).collect();
        self.receivers[Hop::HandOut as usize] = receivers;
        self.senders[Hop::HandOut as usize] = senders;
        self
    }

    /// The other workers that have its hub, in order.
    pub(crate) fn group(&self) -> impl Iterator<Item = WorkerIndex> {
        let all = self.hub()..self.hub_of.len() as WorkerIndex;
        all.take_while(|it| self.shares_hub(*it)).filter(|it| *it != self.me)
    }

    /// All that this worker sends to or hears from in a step, in order. The relation is symmetric.
    pub fn neighbours(&self) -> Vec<WorkerIndex> {
        let in_steps = ..Hop::HandOut as usize;
        let mut all = [self.receivers[in_steps].concat(), self.senders[in_steps].concat()].concat();
        all.sort_unstable();
        all.dedup();
        all
    }

    /// This worker's hub, which may be the worker itself.
    pub(crate) fn hub(&self) -> WorkerIndex {
        self.hubs[self.hub_of[usize::from(self.me)]]
    }

    pub(super) fn hands_out_to(&self, worker: WorkerIndex) -> bool {
        worker == self.me || self.receivers(Hop::HandOut).contains(&worker)
    }

    /// Whether a hand-out can reach that worker from a reader here.
    pub(crate) fn shares_hub(&self, worker: WorkerIndex) -> bool {
        self.hub_of[usize::from(worker)] == self.hub_of[usize::from(self.me)]
    }

    /// For each worker, the number of its hub.
    pub(crate) fn hub_numbers(&self) -> &[usize] {
        &self.hub_of
    }

    /// The others whose hub this worker is.
    pub(crate) fn spokes(&self) -> &[WorkerIndex] {
        self.receivers(Hop::FromHub)
    }

    /// This worker's hub and its spokes, or all members if they share one machine.
    pub(crate) fn gathering(&self) -> Gathering {
        let (firsts, number) = match self.has_network {
            true => (&self.hubs[..], self.hub_of[usize::from(self.me)]),
            false => (&self.hubs[..1], 0),
        };
        let end = firsts.get(number + 1).copied().unwrap_or(self.hub_of.len() as WorkerIndex);
        Gathering {
            members: firsts[number]..end,
            number: number as u16,
            count: firsts.len() as u16,
        }
    }

    /// The first neighbour on the route to `to`, or `None` if `to` is this worker.
    pub(crate) fn toward(&self, to: WorkerIndex) -> Option<WorkerIndex> {
        let hops = [Hop::ToHub, Hop::Row, Hop::Column, Hop::FromHub];
        hops.into_iter().map(|hop| self.next(hop, to)).find(|next| *next != self.me)
    }

    pub(super) fn me(&self) -> WorkerIndex {
        self.me
    }

    #[cfg(test)]
    pub(super) fn workers(&self) -> u16 {
        self.hub_of.len() as u16
    }

    pub(super) fn receivers(&self, hop: Hop) -> &[WorkerIndex] {
        &self.receivers[hop as usize]
    }

    pub(super) fn senders(&self, hop: Hop) -> &[WorkerIndex] {
        &self.senders[hop as usize]
    }

    /// Where a batch for `to` that is now at this worker must be after `hop`.
    pub(super) fn next(&self, hop: Hop, to: WorkerIndex) -> WorkerIndex {
        let [here, there] = [self.me, to].map(|worker| self.hub_of[usize::from(worker)]);
        match hop {
            _ if to == self.me => to,
            Hop::ToHub => self.hubs[here],
            Hop::Row => self.hubs[self.grid.relay(here, there)],
            Hop::Column => self.hubs[there],
            Hop::FromHub | Hop::HandOut => to,
        }
    }
}
