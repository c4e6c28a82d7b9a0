//! Reads large values by key, for a worker that has dropped them or was loaded without them.
//!
//! Nothing is pinned against compaction and clean-up. A value that is not in memory has not changed
//! since the newest announced checkpoint. So it is the newest entry under its key in the writer's
//! own manifest, wherever compaction has moved it, and clean-up keeps everything that this manifest
//! names. The [value indexes](crate::value_index) then find it with one ranged read, and its hash
//! is checked. Since only the right value has that hash, a search can pass over damaged segments.
//!
//! For the same reason it can begin with the indexes that are known, and even with [hints](crate::hints) alone.
//! An inherited stack may have hundreds of others, which are read newest first, and only until the value is found.
//!
//! A request costs as much as reading tens of kilobytes. So a short value can be fetched with its
//! neighbours, which lets a new owner get many short values in few requests.

use std::sync::Arc;

use bytes::Bytes;
use epochwright_engine::{Absent, Found, PartitionId, Secret, kind};

use crate::fetch::Extent;
use crate::segment::{Blocks, Segment};
use crate::value_index::{ValueIndex, key_hash};
use crate::{Error, Part, Snapshots, Writer};

impl Writer {
    /// Returns the value, and perhaps some of its neighbours. The neighbours may be out of date.
    ///
    /// This reports corruption if the value was overwritten after it was requested. So before the
    /// caller believes that error, it must check that the value is still absent.
    pub async fn fetch_value(
        &self,
        wanted: &Absent,
        with_neighbours: bool,
    ) -> Result<Vec<Found>, Error> {
        loop {
            let stack = self.values_of(wanted.partition).expect("the manifest has the partition");
            if let Some(found) = self.seek_while_learning(&stack, wanted, with_neighbours).await? {
                return Ok(found);
            }
            let mut found = self.seek(&stack, wanted, with_neighbours, |_| false).await;
            if found.as_ref().is_err_and(|error| !error.is_outage()) {
                // Segments were merged meanwhile, and clean-up may have deleted the inputs.
                if !self.names_all(&stack) {
                    continue;
                }
                // An object may have been put back, or a hint was wrong.
                found = self.seek(&stack, wanted, false, ValueIndex::is_doubtful).await;
            }
            return found;
        }
    }

    /// The segments of a partition's large values, if it stores that partition.
    pub(crate) fn values_of(&self, partition: PartitionId) -> Option<Vec<Segment>> {
        let manifest = &self.state.lock().manifest;
        Some(manifest.partitions.get(&partition)?.get(&kind::FIELD).cloned().unwrap_or_default())
    }

    /// Returns `None` once all of the stack's indexes are known. Only one lookup reads a partition's
    /// indexes, while the others wait to see what it has learnt.
    async fn seek_while_learning(
        &self,
        stack: &[Segment],
        wanted: &Absent,
        with_neighbours: bool,
    ) -> Result<Option<Vec<Found>>, Error> {
        let (indexes, mut tried) = (&self.snapshots.value_indexes, None);
        let unknown = |known: &[Option<_>]| {
            let unknown = stack.iter().zip(known).rev().filter(|(_, known)| known.is_none());
            Vec::from_iter(unknown.take(self.snapshots.tuning.parallel_requests).map(|it| *it.0))
        };
        // Compaction makes the cache forget the segments that it replaces, so this could otherwise go on for ever.
        for _ in 0..stack.len() {
            let known = indexes.known(stack);
            let next = unknown(&known);
            if next.is_empty() {
                break;
            }
            let block = self.snapshots.newest_block(&self.secret, &known, wanted, with_neighbours);
            if let Some(block) = block.filter(|it| tried.replace(*it) != Some(*it))
                && let Some(found) = self.snapshots.try_block(block, wanted).await?
            {
                return Ok(Some(found));
            }
            let _turn = indexes.turn(wanted.partition).await;
            if next == unknown(&indexes.known(stack)) {
                self.snapshots.for_indexes().value_indexes(self.secret, &next).await?;
            }
        }
        Ok(None)
    }

    async fn seek(
        &self,
        stack: &[Segment],
        wanted: &Absent,
        with_neighbours: bool,
        doubted: fn(&ValueIndex) -> bool,
    ) -> Result<Vec<Found>, Error> {
        let (hash, window) =
            (key_hash(&self.secret, &wanted.key), self.snapshots.window(with_neighbours));
        let mut damage = None;
        for value_index in self.value_indexes_of(wanted, stack, doubted).await?.iter().rev() {
            for block in Vec::from_iter(value_index.find(hash)) {
                let found = match self.read_values(value_index.around(block, window), wanted).await
                {
                    // The damage may be a neighbour's.
                    Err(Error::Corrupt { .. }) if with_neighbours => {
                        self.read_values(block, wanted).await
                    }
                    found => found,
                };
                match found {
                    Ok(Some(found)) => return Ok(found),
                    Ok(None) => {}
                    Err(error) if error.is_transient() => return Err(error),
                    // If a newer segment has lost the value, this one is only out of date.
                    Err(error) => return Err(damage.unwrap_or(error)),
                }
            }
            damage = damage.or_else(|| value_index.damage.clone());
        }
        let newest = stack.last().map_or("of this partition".into(), |it| it.object.to_string());
        Err(damage
            .unwrap_or(Error::corrupt(newest, "neither it nor an older object has a large field")))
    }

    async fn read_values(
        &self,
        extent: Extent,
        wanted: &Absent,
    ) -> Result<Option<Vec<Found>>, Error> {
        let bytes = self.snapshots.for_values().get_without_mirror(extent).await?;
        let wanted = wanted.clone();
        self.snapshots.spawner.run(move || decode(extent, &bytes, &wanted)).await
    }

    async fn value_indexes_of(
        &self,
        wanted: &Absent,
        stack: &[Segment],
        doubted: fn(&ValueIndex) -> bool,
    ) -> Result<Vec<Arc<ValueIndex>>, Error> {
        let known = self.snapshots.value_indexes.known(stack);
        if known.iter().all(|it| it.as_deref().is_some_and(|it| !doubted(it))) {
            return Ok(known.into_iter().flatten().collect());
        }
        let _turn = self.snapshots.value_indexes.turn(wanted.partition).await;
        self.snapshots.for_indexes().read_value_indexes(self.secret, stack, doubted).await
    }
}

impl Snapshots {
    /// Looks in the newest of these indexes that has the key. That takes one request at most, whatever their age.
    pub(crate) async fn guess_value(
        &self,
        secret: &Secret,
        known: &[Option<Arc<ValueIndex>>],
        wanted: &Absent,
        with_neighbours: bool,
    ) -> Result<Option<Vec<Found>>, Error> {
        match self.newest_block(secret, known, wanted, with_neighbours) {
            Some(extent) => self.try_block(extent, wanted).await,
            None => Ok(None),
        }
    }

    fn newest_block(
        &self,
        secret: &Secret,
        known: &[Option<Arc<ValueIndex>>],
        wanted: &Absent,
        with_neighbours: bool,
    ) -> Option<Extent> {
        let (hash, window) = (key_hash(secret, &wanted.key), self.window(with_neighbours));
        known.iter().flatten().rev().find_map(|it| Some(it.around(it.find(hash).next()?, window)))
    }

    fn window(&self, with_neighbours: bool) -> u64 {
        if with_neighbours { self.tuning.neighbourhood_bytes() } else { 1 }
    }

    /// The block may be out of date or deleted, so this neither repairs nor reports damage.
    async fn try_block(
        &self,
        extent: Extent,
        wanted: &Absent,
    ) -> Result<Option<Vec<Found>>, Error> {
        let Snapshots { store, spawner, .. } = self.for_values();
        let (name, part) = (extent.object.to_string(), Part::Range(extent.offset..extent.end()));
        match store.get_confirmed(&name, part).await {
            Ok(bytes) if bytes.len() as u64 == extent.bytes => {
                let wanted = wanted.clone();
                Ok(spawner.run(move || decode(extent, &bytes, &wanted)).await.unwrap_or(None))
            }
            Err(error) if error.is_outage() => Err(error),
            _ => Ok(None),
        }
    }
}

/// Returns `None` if no entry has the wanted key.
fn decode(extent: Extent, bytes: &Bytes, wanted: &Absent) -> Result<Option<Vec<Found>>, Error> {
    let blocks = Blocks::open(extent, bytes)?;
    let (mut entries, mut found, mut has_key) = (blocks.entries(), Vec::new(), false);
    while let Some((key, value)) = entries.next()? {
        has_key |= *key == *wanted.key;
        found.extend(value.map(|value| Found::new(key, value)));
    }
    if has_key && !found.iter().any(|found| wanted.matches(found)) {
        return Err(Error::corrupt(extent.object, "a large field does not match its hash"));
    }
    Ok(has_key.then_some(found))
}
