//! Reads large values by key, for a worker that has dropped them or was loaded without them.
//!
//! Nothing is pinned against compaction and clean-up. A value that is not in memory has not changed
//! since the newest announced checkpoint. So it is the newest entry under its key in the writer's
//! own manifest, wherever compaction has moved it, and clean-up keeps everything that this manifest
//! names. The [value indexes](crate::value_index) then find it with one ranged read, and its hash
//! is checked. Since only the right value has that hash, a search can pass over damaged segments.
//!
//! A request costs as much as reading tens of kilobytes. So a short value can be fetched with its
//! neighbours, which lets a new owner get many short values in few requests.

use std::sync::Arc;

use bytes::Bytes;
use epochwright_engine::{Absent, Found, kind};

use crate::fetch::Extent;
use crate::segment::{Blocks, Segment};
use crate::value_index::{ValueIndex, key_hash};
use crate::{Error, Writer};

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
            let stacks = |state: &crate::writer::State| {
                state.manifest.partitions[&wanted.partition].get(&kind::FIELD).cloned()
            };
            let stack = stacks(&self.state.lock()).unwrap_or_default();
            let mut found = self.seek(&stack, wanted, with_neighbours, |_| false).await;
            if found.as_ref().is_err_and(|error| !error.is_outage()) {
                // Segments were merged meanwhile, and clean-up may have deleted the inputs.
                if !self.names_all(&stack) {
                    continue;
                }
                // An object may have been put back.
                found = self.seek(&stack, wanted, false, |it| it.damage.is_some()).await;
            }
            return found;
        }
    }

    async fn seek(
        &self,
        stack: &[Segment],
        wanted: &Absent,
        with_neighbours: bool,
        doubted: fn(&ValueIndex) -> bool,
    ) -> Result<Vec<Found>, Error> {
        let (snapshots, hash) = (&self.snapshots, key_hash(&self.secret, &wanted.key));
        let window = if with_neighbours { snapshots.tuning.neighbourhood_bytes() } else { 1 };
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
        let (bytes, wanted) = (self.snapshots.get_without_mirror(extent).await?, wanted.clone());
        self.snapshots.spawner.run(move || decode(extent, &bytes, &wanted)).await
    }

    /// Only one lookup reads a partition's indexes, while the others wait for it.
    async fn value_indexes_of(
        &self,
        wanted: &Absent,
        stack: &[Segment],
        doubted: fn(&ValueIndex) -> bool,
    ) -> Result<Vec<Arc<ValueIndex>>, Error> {
        let turns = Arc::clone(self.state.lock().index_reads.entry(wanted.partition).or_default());
        let _turn = turns.lock().await;
        self.snapshots.read_value_indexes(self.secret, stack, doubted).await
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
