//! Who reads the input in a view.
//!
//! Each shard has a *reader*, whose number is the shard's. An epoch needs no opening if each call is read on its
//! root's machine, but the number of shards is fixed. So a machine that has none of those readers gets an *extra* one.
//! It reads a shard that another machine reads too, and takes the records whose first call has its root here.
//! The shard's own reader takes all others. Workers and gateways conclude that alike from the view and the record.
//!
//! A cut lists its input by reader. It has one end for each shard, which is the lowest of its readers' ends.

use epochwright_engine::{Action, Batch, Call, WorkerIndex};

use crate::View;
use crate::exchange::Routes;

/// The log sends a shard to each of its readers. A view that would need more gets no extra ones.
pub(crate) const MAX_READERS_PER_SHARD: usize = 4;
/// A call's place in an epoch's order has a byte for its reader.
const MAX_READERS: usize = 256;

#[derive(Clone, Debug)]
pub struct Readers {
    shards: u16,
    /// By the reader's number.
    workers: Vec<WorkerIndex>,
    /// For each worker, the readers from which its calls reach it without an opening.
    near: Vec<Vec<u16>>,
}

impl Readers {
    /// The view must have members.
    pub fn of(view: &View, shards: u16) -> Self {
        Self::new(Routes::of(view, 0).hub_numbers(), shards)
    }

    /// `hubs` has the number of each worker's hub.
    fn new(hubs: &[usize], shards: u16) -> Self {
        let hub_of = |worker: WorkerIndex| hubs[usize::from(worker)];
        let mut workers =
            Vec::from_iter((0..shards).map(|it| shard_reader(it, shards.into(), hubs.len())));
        for worker in (0..hubs.len() as WorkerIndex).rev() {
            if workers.iter().all(|it| hub_of(*it) != hub_of(worker)) {
                workers.push(worker);
            }
        }
        if crate::is_off("extra")
            || workers.len() > MAX_READERS.min(MAX_READERS_PER_SHARD * usize::from(shards))
        {
            workers.truncate(shards.into());
        }
        let near = |hub: &usize| {
            (0..).zip(&workers).filter(|it| hub_of(*it.1) == *hub).map(|it| it.0).collect()
        };
        Self { shards, near: hubs.iter().map(near).collect(), workers }
    }

    pub fn count(&self) -> u16 {
        self.workers.len() as u16
    }

    pub fn shard(&self, reader: u16) -> u16 {
        reader % self.shards
    }

    pub fn worker(&self, reader: u16) -> WorkerIndex {
        self.workers[usize::from(reader)]
    }

    /// The readers on that worker's machine.
    pub fn near(&self, worker: WorkerIndex) -> &[u16] {
        &self.near[usize::from(worker)]
    }

    pub fn are_on_every_machine(&self) -> bool {
        self.near.iter().all(|near| !near.is_empty())
    }

    /// The reader that takes a record of `shard`, given the owner of its first call's root.
    pub fn taker(&self, shard: u16, first_root: Option<WorkerIndex>) -> u16 {
        let near = first_root.map_or(&[][..], |owner| self.near(owner));
        near.iter().copied().find(|reader| self.shard(*reader) == shard).unwrap_or(shard)
    }

    pub(crate) fn is_shared(&self, shard: u16) -> bool {
        shard + self.shards < self.count()
    }

    /// The readers that this worker runs.
    pub(crate) fn at(&self, worker: WorkerIndex) -> impl Iterator<Item = u16> {
        (0..self.count()).filter(move |reader| self.worker(*reader) == worker)
    }
}

/// The call that decides which reader takes a record.
pub fn first_call(record: &Batch) -> Option<Call<'_>> {
    record.requests().find_map(|request| match request.action {
        Action::Run(call) => Some(call),
        _ => None,
    })
}

/// A shard's own reader. They are spread evenly, from the last worker down, since worker 0 has the cuts to write.
pub fn shard_reader(shard: u16, shards: usize, workers: usize) -> WorkerIndex {
    (workers - 1 - usize::from(shard) * workers / shards) as WorkerIndex
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn each_machine_has_a_reader_that_takes_the_records_for_it(
            sizes in vec(1..=16_usize, 1..=24),
            shards in 8..=200_u16,
        ) {
            let hubs = sizes.iter().enumerate().flat_map(|(hub, size)| vec![hub; *size]);
            let hubs = Vec::from_iter(hubs);
            let readers = Readers::new(&hubs, shards);
            assert!(readers.are_on_every_machine());
            for worker in 0..hubs.len() as WorkerIndex {
                let read = readers.at(worker).map(|it| readers.shard(it));
                assert!(read.is_sorted_by(|a, b| a < b), "it reads a shard twice");
                for &reader in readers.near(worker) {
                    assert_eq!(hubs[usize::from(readers.worker(reader))], hubs[usize::from(worker)]);
                    assert_eq!(readers.taker(readers.shard(reader), Some(worker)), reader);
                }
            }
        }
    }

    #[test]
    fn a_shard_has_at_most_four_readers() {
        let count = |machines, shards| Readers::new(&Vec::from_iter(0..machines), shards).count();
        assert_eq!([4, 8, 9, 32, 33].map(|machines| count(machines, 8)), [8, 8, 9, 32, 8]);
        assert_eq!([256, 257].map(|machines| count(machines, 100)), [256, 100]);
    }
}
