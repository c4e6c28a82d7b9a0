//! Loads a partition although some of its replies are lost.
//!
//! Without the hashes of their IDs, their calls could run again. An owner that learns of such a loss still has
//! the hashes in memory. It stores them as [spare IDs](kind::SPARE_IDS), with the objects that they stand for.
//! If no owner could, the partition is told that it lacks IDs, and admits no ID that may be one of them.

use epochwright_engine::{Malformed, Secret, expiring_hash, id_hash, kind};

use crate::manifest::Stacks;
use crate::mend::decode;
use crate::name::ObjectName;
use crate::segment::Segment;
use crate::{Error, Snapshots};

/// The stored form of what the engine gives as spare IDs. They include all IDs in `stack`.
pub(crate) fn spare_ids(stack: &[Segment], ids: &[u8]) -> Vec<u8> {
    let objects = Vec::from_iter(stack.iter().map(|it| it.object));
    [&postcard::to_stdvec(&objects).expect("a vector takes any write"), ids].concat()
}

/// What is left of the hashes of some segments.
#[derive(Default)]
pub(crate) struct Salvaged {
    pub hashes: Vec<u8>,
    /// The segments whose IDs may not be among them.
    pub unknown: Vec<Segment>,
}

impl Snapshots {
    /// The same snapshots, for loads of the newest checkpoint. An object of an older one may have been
    /// cleaned away, so other loads accept only a loss that an owner has recorded.
    pub fn recovering(&self) -> Self {
        Self { is_recovering: true, ..self.clone() }
    }

    /// Finds the hashes of `unreadable`, which are segments of one kind of reply, in some other way.
    pub(crate) async fn salvage_ids(
        &self,
        secret: Secret,
        stacks: &Stacks,
        kind: u8,
        unreadable: Vec<Segment>,
    ) -> Result<Salvaged, Error> {
        let (mut salvaged, mut lost) = (Salvaged::default(), Vec::new());
        for segment in unreadable {
            match self.hash_again(secret, kind, segment).await {
                Ok(hashes) => salvaged.hashes.extend(hashes),
                Err(error) if error.is_outage() => return Err(error),
                Err(damage) => lost.push((segment, damage)),
            }
        }
        if lost.is_empty() {
            return Ok(salvaged);
        }
        let (objects, ids) = match self.read_spare_ids(stacks, kind).await {
            Err(error) if error.is_transient() => return Err(error),
            spare => spare.unwrap_or_default(),
        };
        salvaged.hashes.extend(ids.iter().skip(1));
        for (segment, damage) in lost {
            match objects.contains(&segment.object) {
                true if ids.first() == Some(&1) => {}
                false if !self.is_recovering || damage.is_transient() => return Err(damage),
                _ => salvaged.unknown.push(segment),
            }
        }
        Ok(salvaged)
    }

    async fn hash_again(
        &self,
        secret: Secret,
        kind: u8,
        segment: Segment,
    ) -> Result<Vec<u8>, Error> {
        let bytes = self.get(segment.blocks()).await?;
        let hash = move || {
            let keys = decode(segment.blocks(), &bytes)?.into_keys();
            Ok(match kind {
                kind::REPLY => keys.flat_map(|key| id_hash(&secret, &key[1..])).collect(),
                _ => keys.filter_map(|key| expiring_hash(&secret, &key[1..])).flatten().collect(),
            })
        };
        self.spawner.run(hash).await
    }

    async fn read_spare_ids(
        &self,
        stacks: &Stacks,
        kind: u8,
    ) -> Result<(Vec<ObjectName>, Vec<u8>), Error> {
        let stack = Vec::from_iter(stacks.get(&kind::SPARE_IDS).map(Vec::as_slice));
        let mut spare = Default::default();
        for batch in self.batches(stack, self.tuning.slice_bytes).await? {
            for slice in self.fill(batch).await? {
                slice.merge(|(key, value)| {
                    if let Some(value) = value.filter(|_| key == [kind::SPARE_IDS, kind]) {
                        let (objects, ids) =
                            postcard::take_from_bytes(value).map_err(|_| Malformed("spare IDs"))?;
                        spare = (objects, ids.to_vec());
                    }
                    Ok(())
                })?;
            }
        }
        Ok(spare)
    }
}
