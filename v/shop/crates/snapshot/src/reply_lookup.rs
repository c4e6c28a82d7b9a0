//! Looks up cold replies in the store by their request IDs.
//!
//! A reply is in one of its partition's runs, and each run's index names the only block that could
//! hold it. The biggest runs are the most likely. So a large batch of IDs is searched in those
//! first, and in twice as many runs each round. A small batch is searched in all runs at once.
//!
//! Replies can be large. So each lookup reserves memory for the large blocks that it reads, and
//! then for its reply. It is deferred if that memory is not available.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use epochwright_engine::{ReplyLookup, expiry};

use crate::fetch::Extent;
use crate::manifest::StackId;
use crate::name::ObjectName;
use crate::policy::runs;
use crate::segment::{Blocks, Segment, block_bytes};
use crate::{Error, Writer};

/// The runs of each stack of replies, biggest first.
type Runs = BTreeMap<StackId, Vec<Vec<Segment>>>;

fn stack_of(lookup: &ReplyLookup) -> StackId {
    StackId { partition: lookup.partition, kind: expiry::reply_kind(&lookup.id) }
}

/// A two-generation cache of recently used indexes and blocks.
#[derive(Default)]
pub(crate) struct Cache {
    young: BTreeMap<Extent, Bytes>,
    young_bytes: u64,
    old: BTreeMap<Extent, Bytes>,
}

impl Cache {
    fn get(&mut self, extent: Extent, generation_bytes: u64) -> Option<Bytes> {
        if let Some(bytes) = self.old.remove(&extent) {
            self.insert(extent, bytes, generation_bytes);
        }
        self.young.get(&extent).cloned()
    }

    /// A damaged object must be read anew, since it may be put back.
    fn forget(&mut self, object: &str) {
        let object = ObjectName::parse(object);
        for generation in [&mut self.young, &mut self.old] {
            generation.retain(|extent, _| Some(extent.object) != object);
        }
    }

    fn insert(&mut self, extent: Extent, bytes: Bytes, generation_bytes: u64) {
        if self.young_bytes > generation_bytes {
            (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
        }
        self.young_bytes += extent.bytes;
        self.young.insert(extent, bytes);
    }
}

impl Writer {
    /// Fills in each reply that is found in a checkpoint that this writer has inherited or stored.
    pub async fn look_up_replies(
        &self,
        mut lookups: Vec<ReplyLookup>,
    ) -> Result<Vec<ReplyLookup>, Error> {
        loop {
            let runs = self.reply_runs(&lookups);
            match self.search(&runs, &mut lookups).await {
                // The segments were merged meanwhile, and clean-up has deleted the inputs.
                Err(Error::Missing { object }) if !self.names(&object) => {}
                Ok(()) => return Ok(lookups),
                Err(error) => {
                    if let Error::Corrupt { object, .. } = &error {
                        self.cache.lock().forget(object);
                    }
                    return Err(error);
                }
            }
        }
    }

    pub(crate) fn names(&self, object: &str) -> bool {
        self.state.lock().manifest.objects.keys().any(|name| name.to_string() == object)
    }

    fn reply_runs(&self, lookups: &[ReplyLookup]) -> Runs {
        let (state, mut all) = (self.state.lock(), Runs::new());
        for id in lookups.iter().map(stack_of) {
            all.entry(id).or_insert_with(|| {
                let stack = state.manifest.partitions[&id.partition].get(&id.kind);
                let mut runs =
                    Vec::from_iter(stack.into_iter().flat_map(|s| runs(s).map(Vec::from)));
                runs.sort_by_key(|run| Reverse(block_bytes(run)));
                runs
            });
        }
        all
    }

    async fn search(&self, runs: &Runs, lookups: &mut [ReplyLookup]) -> Result<(), Error> {
        let (mut searched, mut width) =
            (0, self.snapshots.tuning.first_round_blocks.div_ceil(lookups.len().max(1)));
        let is_open = |(_, it): &(usize, &ReplyLookup)| it.reply.is_none() && !it.is_deferred;
        while runs.values().any(|runs| runs.len() > searched) {
            let mut seekers: BTreeMap<Segment, Vec<usize>> = BTreeMap::new();
            for (at, lookup) in lookups.iter().enumerate().filter(is_open) {
                let second = expiry::of(&lookup.id);
                for segment in runs[&stack_of(lookup)].iter().skip(searched).take(width).flatten() {
                    if segment.expiry.zip(second).is_none_or(|(it, second)| it.spans(second)) {
                        seekers.entry(*segment).or_default().push(at);
                    }
                }
            }
            self.search_segments(&seekers, lookups).await?;
            (searched, width) = (searched + width, 2 * width);
        }
        Ok(())
    }

    /// Searches segments. Each comes with the positions of the lookups that it may answer.
    async fn search_segments(
        &self,
        seekers: &BTreeMap<Segment, Vec<usize>>,
        lookups: &mut [ReplyLookup],
    ) -> Result<(), Error> {
        let indexes = self.read(seekers.keys().map(Segment::index)).await?;
        let mut candidates: BTreeMap<usize, Vec<Extent>> = BTreeMap::new();
        for (segment, seekers) in seekers {
            let index = segment.decode_index(&indexes[&segment.index()])?;
            for &at in seekers {
                let id = &lookups[at].id[..];
                let block = index.get(index.partition_point(|block| &block.last[1..] < id));
                if let Some(block) = block.filter(|block| &block.first[1..] <= id) {
                    let (object, offset, bytes) = (segment.object, block.offset, block.bytes);
                    candidates.entry(at).or_default().push(Extent { object, offset, bytes });
                }
            }
        }
        let usual = 2 * self.snapshots.tuning.block_bytes;
        candidates.retain(|at, blocks| {
            let large = blocks.iter().map(|block| block.bytes).filter(|bytes| *bytes > usual);
            lookups[*at].reserve(large.sum::<u64>() as usize)
        });
        let blocks = self.read(candidates.values().flatten().copied()).await?;
        for (at, extents) in candidates {
            let (lookup, mut found) = (&mut lookups[at], None);
            for extent in extents {
                let block = Blocks::open(extent, &blocks[&extent])?;
                let mut entries = block.entries();
                while let Some((key, reply)) =
                    entries.next()?.filter(|(key, _)| key[1..] <= *lookup.id)
                {
                    if key[1..] == lookup.id {
                        found = reply.map(Vec::from);
                    }
                }
            }
            if lookup.reserve(found.as_ref().map_or(0, Vec::len)) {
                lookup.reply = found;
            }
        }
        Ok(())
    }

    async fn read(
        &self,
        extents: impl Iterator<Item = Extent>,
    ) -> Result<BTreeMap<Extent, Bytes>, Error> {
        let tuning = &self.snapshots.tuning;
        let (mut read, mut lacking) = (BTreeMap::new(), Vec::new());
        for extent in extents {
            match self.cache.lock().get(extent, tuning.slice_bytes) {
                Some(bytes) => drop(read.insert(extent, bytes)),
                None => lacking.push(extent),
            }
        }
        lacking.sort_unstable();
        lacking.dedup();
        let fetched = self.snapshots.fetch_across(&lacking, 4 * tuning.block_bytes).await?;
        for (extent, bytes) in lacking.into_iter().zip(fetched) {
            // Copy the bytes, so that the cache does not keep the rest of the response alive.
            let bytes = Bytes::copy_from_slice(&bytes);
            self.cache.lock().insert(extent, bytes.clone(), tuning.slice_bytes);
            read.insert(extent, bytes);
        }
        Ok(read)
    }
}
