//! Which process holds each of the three seats. These rules have no IO.
//!
//! Raft's members are always 0, 1 and 2. A replacement takes over its predecessor's number, and is
//! then a replica that has lost its disk. The predecessor must never count again, or two majorities
//! could exist. So each replica that passes the guard raises its seat's generation, and a peer that has
//! learnt of that refuses all earlier ones. The replica needs the answers of both peers before it
//! takes part, so by then both do.
//!
//! The address alone would not do. A name can be given to a new machine while the old one runs, and a
//! machine can go back to a former folder, whose witness knows nothing of the time in between.

use serde::{Deserialize, Serialize};

pub(crate) const REPLICAS: usize = 3;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Seat {
    pub(super) generation: u64,
    pub(super) address: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Seats {
    /// The addresses on the last command line.
    configured: [String; REPLICAS],
    pub(super) held: [Seat; REPLICAS],
}

impl Seats {
    pub(super) fn new(configured: [String; REPLICAS]) -> Seats {
        Seats {
            held: configured.clone().map(|address| Seat { generation: 0, address }),
            configured,
        }
    }

    /// It grows with each change of a holder.
    pub(super) fn generations(&self) -> u64 {
        self.held.iter().map(|seat| seat.generation).sum()
    }

    /// Whether these are the last addresses in another order, which would give a replica another's seat.
    pub(super) fn are_reordered(&self, configured: &[String; REPLICAS]) -> bool {
        *configured != self.configured && configured.iter().all(|it| self.configured.contains(it))
    }

    /// The addresses on the last command line whose seats may have gone to others since. A seat's first
    /// holder has the generation 1 until it passes the guard again, and any successor has a later one.
    pub(super) fn superseded(&self) -> impl Iterator<Item = (usize, String)> {
        let configured = self.configured.iter().cloned().enumerate();
        configured.filter(|(number, address)| {
            *address != self.held[*number].address && self.held[*number].generation > 1
        })
    }

    /// An address on the command line overrides one that was learnt only if it has been edited.
    pub(super) fn configure(&mut self, own: usize, configured: [String; REPLICAS]) {
        for (number, (seat, address)) in self.held.iter_mut().zip(&configured).enumerate() {
            if *address != self.configured[number] && *address != seat.address {
                seat.address.clone_from(address);
                seat.generation += u64::from(number == own);
            }
        }
        self.configured = configured;
    }

    /// Returns whether `claim` now holds the seat.
    pub(super) fn learn(&mut self, number: usize, claim: &Seat) -> bool {
        if claim.generation > self.held[number].generation {
            self.held[number] = claim.clone();
        }
        self.held[number] == *claim
    }

    /// Claims this replica's seat from the `holder` that a peer knows.
    pub(super) fn succeed(&mut self, own: usize, holder: &Seat) {
        let seat = &mut self.held[own];
        seat.generation = seat.generation.max(holder.generation + 1);
    }

    /// Parts this replica from all that have held its seat. Both peers must have accepted its claim.
    pub(super) fn renew(&mut self, own: usize) {
        self.held[own].generation += 1;
    }
}
