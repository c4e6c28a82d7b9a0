//! Looks up cold replies in the store by their request IDs.
//!
//! A reply is in one of its partition's runs, and each run's index names the only block that could
//! hold it. The biggest runs are the most likely. So a large batch of IDs is searched in those
//! first, and in twice as many runs each round. A small batch is searched in all runs at once.
//!
//! Replies can be large. So each lookup reserves memory for the large blocks that it reads, and
//! then for its reply. It is deferred if that memory is not available.
//!
//! An ID has only one reply. So damage matters only to a lookup that finds none elsewhere.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use epochwright_engine::{ReplyLookup, expiry};

use crate::fetch::Extent;
use crate::manifest::StackId;
use crate::policy::runs;
use crate::segment::{Blocks, Segment, block_bytes};
use crate::{Error, Writer};

/// The runs of each stack of replies, biggest first.
type Runs = BTreeMap<StackId, Vec<Vec<Segment>>>;

/// What each lookup could not read, by its position.
type Damage = BTreeMap<usize, Error>;

fn stack_of(lookup: &ReplyLookup) -> StackId {
    StackId { partition: lookup.partition, kind: expiry::reply_kind(&lookup.id) }
}

/// Recently used indexes and blocks. They are apart, since a burst reads so many blocks that no index would stay.
#[derive(Default)]
pub(crate) struct Cache {
    indexes: Generations,
    blocks: Generations,
}

#[derive(Default)]
struct Generations {
    young: BTreeMap<Extent, Bytes>,
    young_bytes: u64,
    old: BTreeMap<Extent, Bytes>,
}

impl Generations {
    fn get(&mut self, extent: Extent, generation_bytes: u64) -> Option<Bytes> {
        if let Some(bytes) = self.old.remove(&extent) {
            self.insert(extent, bytes, generation_bytes);
        }
        self.young.get(&extent).cloned()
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
            match self.search(&runs, &mut lookups).await.map_err(Error::believed) {
                // The segments were merged meanwhile, and clean-up has deleted the inputs.
                Err(error)
                    if !error.is_transient()
                        && !runs.values().flatten().all(|run| self.names_all(run)) => {}
                searched => return searched.map(|()| lookups),
            }
        }
    }

    /// Whether the manifest still names the objects of all these segments.
    pub(crate) fn names_all(&self, segments: &[Segment]) -> bool {
        let manifest = &self.state.lock().manifest;
        segments.iter().all(|segment| manifest.objects.contains_key(&segment.object))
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
        let mut damage = Damage::new();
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
            self.search_segments(&seekers, lookups, &mut damage).await?;
            (searched, width) = (searched + width, 2 * width);
        }
        let mut open = lookups.iter().enumerate().filter(is_open);
        open.find_map(|(at, _)| damage.remove(&at)).map_or(Ok(()), Err)
    }

    /// Searches segments. Each comes with the positions of the lookups that it may answer.
    async fn search_segments(
        &self,
        seekers: &BTreeMap<Segment, Vec<usize>>,
        lookups: &mut [ReplyLookup],
        damage: &mut Damage,
    ) -> Result<(), Error> {
        let indexes = self.read(seekers.keys().map(Segment::index), |it| &mut it.indexes).await?;
        let mut candidates: BTreeMap<usize, Vec<Extent>> = BTreeMap::new();
        for (segment, seekers) in seekers {
            let index = indexes[&segment.index()].as_ref().map_err(Error::clone);
            let index = match index.and_then(|bytes| segment.decode_index(bytes)) {
                Ok(index) => index,
                Err(error) => {
                    damage.extend(seekers.iter().map(|at| (*at, error.clone())));
                    continue;
                }
            };
            for &at in seekers {
                let id = &lookups[at].id[..];
                let block = index.get(index.partition_point(|block| &block.last[1..] < id));
                if let Some(block) = block.filter(|block| &block.first[1..] <= id) {
                    candidates.entry(at).or_default().push(segment.block(block));
                }
            }
        }
        let usual = 2 * self.snapshots.tuning.block_bytes;
        candidates.retain(|at, blocks| {
            let large = blocks.iter().map(|block| block.bytes).filter(|bytes| *bytes > usual);
            lookups[*at].reserve(large.sum::<u64>() as usize)
        });
        let mut by_block: BTreeMap<Extent, Vec<usize>> = BTreeMap::new();
        for (at, extents) in &candidates {
            extents.iter().for_each(|extent| by_block.entry(*extent).or_default().push(*at));
        }
        let blocks = self.read(by_block.keys().copied(), |it| &mut it.blocks).await?;
        let mut found = BTreeMap::new();
        for (extent, seekers) in by_block {
            let bytes = blocks[&extent].as_ref().map_err(Error::clone);
            let block = bytes.and_then(|bytes| Blocks::open(extent, bytes));
            for at in seekers {
                match block
                    .as_ref()
                    .map_err(Error::clone)
                    .and_then(|it| reply_in(it, &lookups[at].id))
                {
                    Ok(reply) => found.extend(reply.map(|reply| (at, reply))),
                    Err(error) => drop(damage.insert(at, error)),
                }
            }
        }
        for at in candidates.into_keys() {
            let reply = found.remove(&at);
            if lookups[at].reserve(reply.as_ref().map_or(0, Vec::len)) {
                lookups[at].reply = reply;
            }
        }
        Ok(())
    }

    async fn read(
        &self,
        extents: impl Iterator<Item = Extent>,
        part: fn(&mut Cache) -> &mut Generations,
    ) -> Result<BTreeMap<Extent, Result<Bytes, Error>>, Error> {
        let tuning = &self.snapshots.tuning;
        let (mut read, mut lacking) = (BTreeMap::new(), Vec::new());
        for extent in extents {
            match part(&mut self.cache.lock()).get(extent, tuning.slice_bytes / 2) {
                Some(bytes) => drop(read.insert(extent, Ok(bytes))),
                None => lacking.push(extent),
            }
        }
        lacking.sort_unstable();
        lacking.dedup();
        let fetched =
            self.snapshots.for_replies().fetch_each(&lacking, 4 * tuning.block_bytes).await?;
        for (extent, bytes) in lacking.into_iter().zip(fetched) {
            // Copy the bytes, so that the cache does not keep the rest of the response alive.
            let bytes = bytes.map(|bytes| Bytes::copy_from_slice(&bytes));
            // What is damaged must be read anew, since it may be put back.
            if let Some(bytes) = bytes.as_ref().ok().filter(|bytes| extent.is_intact(bytes)) {
                part(&mut self.cache.lock()).insert(extent, bytes.clone(), tuning.slice_bytes / 2);
            }
            read.insert(extent, bytes);
        }
        Ok(read)
    }
}

fn reply_in(block: &Blocks, id: &[u8]) -> Result<Option<Vec<u8>>, Error> {
    let mut entries = block.entries();
    while let Some((key, reply)) = entries.next()?.filter(|(key, _)| key[1..] <= *id) {
        if key[1..] == *id {
            return Ok(reply.map(Vec::from));
        }
    }
    Ok(None)
}
