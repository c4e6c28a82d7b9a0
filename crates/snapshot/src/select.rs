//! Loads only some entities of a checkpoint, for an export or the console.
//!
//! An entity's entries lie together in each segment, under its type and its key. So the indexes show
//! which blocks to read, and exporting the seats does not read the wallets' profiles.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochwright_cluster::{Checkpoint, View};
use epochwright_engine::{Partition, PartitionId, Selection};
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::detour::Detour;
use crate::manifest::Manifest;
use crate::mend::Wanted;
use crate::segment::{IndexedBlock, Segment};
use crate::slice::{Piece, Slice, pack};
use crate::{Error, Snapshots};

/// One checkpoint, with all of its manifests.
pub struct CheckpointReader {
    snapshots: Snapshots,
    view: View,
    manifest: Manifest,
}

impl Snapshots {
    /// Reading fails with [`Error::Missing`] if clean-up overtakes it, unless the checkpoint is pinned.
    pub async fn reader(&self, checkpoint: &Checkpoint) -> Result<CheckpointReader, Error> {
        let all = Vec::from_iter(0..checkpoint.view.placement.owners.len() as PartitionId);
        let manifest = self.inherit(checkpoint, &all).await?;
        Ok(CheckpointReader { snapshots: self.clone(), view: checkpoint.view.clone(), manifest })
    }
}

impl CheckpointReader {
    /// The partitions from `first` on, in groups that are worth one [`load`](Self::load). Each comes with
    /// the most stored bytes that its load can read.
    pub fn groups(
        &self,
        selection: &Selection,
        first: PartitionId,
    ) -> Vec<(Vec<PartitionId>, u64)> {
        let bytes =
            |id: &PartitionId| self.stacks(*id, selection).flatten().map(Segment::bytes).sum();
        let ids = self.manifest.partitions.range(first..).map(|(id, _)| *id).collect();
        let groups = pack(ids, self.snapshots.tuning.slice_bytes, bytes).into_iter();
        groups.map(|group| (group.clone(), group.iter().map(bytes).sum())).collect()
    }

    /// Returns these partitions with only the selected entities in them, and no replies.
    pub async fn load(
        &self,
        ids: &[PartitionId],
        selection: &Selection,
    ) -> Result<Vec<Partition>, Error> {
        self.load_around_damage(ids, selection, None).await
    }

    /// The same, but an entity that has lost a large value is left out. It also returns their keys.
    pub async fn load_surviving(
        &self,
        ids: &[PartitionId],
        selection: &Selection,
    ) -> Result<(Vec<Partition>, Vec<String>), Error> {
        let lost = Mutex::default();
        let partitions = self.load_around_damage(ids, selection, Some(&lost)).await?;
        let selection = selection.clone().except(&lost.into_inner());
        Ok((partitions, selection.exceptions(&self.view.secret).collect()))
    }

    async fn load_around_damage(
        &self,
        ids: &[PartitionId],
        selection: &Selection,
        lost: Option<&Mutex<BTreeSet<Vec<u8>>>>,
    ) -> Result<Vec<Partition>, Error> {
        let mut error = match self.load_selected(ids, selection).await {
            Err(error) if !error.is_transient() => error,
            loaded => return loaded,
        };
        let partitions = ids.iter().map(|id| (*id, self.manifest.partitions[id].clone())).collect();
        let manifest = Manifest { partitions, ..Manifest::default() };
        let kinds = selection.kinds();
        let mut detour = Detour::new(&self.snapshots, &self.view, manifest)
            .for_kinds(|kind| kinds.contains(&kind));
        loop {
            detour.avoid(error, Wanted { selection: Some(selection), lost }).await?;
            let rest =
                selection.clone().except(&lost.map(|it| it.lock().clone()).unwrap_or_default());
            let (snapshots, manifest) = (detour.snapshots.clone(), detour.manifest.clone());
            let mended = Self { snapshots, view: self.view.clone(), manifest };
            match mended.load_selected(ids, &rest).await {
                Err(next) => error = next,
                loaded => return loaded,
            }
        }
    }

    async fn load_selected(
        &self,
        ids: &[PartitionId],
        selection: &Selection,
    ) -> Result<Vec<Partition>, Error> {
        let stacks = ids
            .iter()
            .enumerate()
            .flat_map(|(at, id)| self.stacks(*id, selection).map(move |it| (at, it)));
        let stacks = Vec::from_iter(stacks);
        let indexes =
            Vec::from_iter(stacks.iter().flat_map(|(_, stack)| *stack).map(Segment::index));
        let mut indexes = self.snapshots.fetch(&indexes).await?.into_iter();
        let mut slices = Vec::new();
        for (at, stack) in stacks {
            let mut pieces = Vec::new();
            for (segment, index) in stack.iter().zip(&mut indexes) {
                pieces.extend(selected_pieces(segment, &segment.decode_index(&index)?, selection));
            }
            slices.push(Slice { stack: at, from: Vec::new(), until: None, pieces });
        }

        let mut slices = self.snapshots.fill(slices).await?.into_iter().peekable();
        let (selection, partitions) = (Arc::new(selection.clone()), self.manifest.partitions.len());
        let builds = ids.iter().enumerate().map(|(at, id)| {
            let own = Vec::from_iter(std::iter::from_fn(|| slices.next_if(|it| it.stack == at)));
            let (mut partition, selection) =
                (Partition::empty(*id, self.view.secret), Arc::clone(&selection));
            self.snapshots.spawner.run(move || {
                // An entry that is not selected may be an old one, whose successor's block was left out.
                for slice in own {
                    slice.merge(|(key, value)| match value {
                        Some(value) if selection.contains(key) => partition.restore(key, value),
                        _ => Ok(()),
                    })?;
                }
                partition.restore_old_ids(&[], partitions);
                Ok(partition)
            })
        });
        try_join_all(builds).await
    }

    fn stacks(&self, id: PartitionId, selection: &Selection) -> impl Iterator<Item = &[Segment]> {
        let stacks = &self.manifest.partitions[&id];
        selection.kinds().into_iter().filter_map(|kind| stacks.get(&kind).map(Vec::as_slice))
    }
}

/// One piece for each stretch of blocks that may have selected entries.
fn selected_pieces(segment: &Segment, index: &[IndexedBlock], selection: &Selection) -> Vec<Piece> {
    let mut pieces: Vec<Piece> = Vec::new();
    for block in index.iter().filter(|block| selection.may_overlap(block.first, block.last)) {
        match pieces.last_mut() {
            Some(last) if last.extent.end() == block.offset => last.extent.bytes += block.bytes,
            _ => {
                let extent = segment.block(block);
                pieces.push(Piece { segment: *segment, extent, bytes: bytes::Bytes::new() });
            }
        }
    }
    pieces
}
