//! What an epoch wrote on one worker, for whoever must get to the same state without running it.

use serde::{Deserialize, Serialize};

use crate::{Partition, PartitionId};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Writes {
    /// Each partition that was written, and the length of its part of `entries`.
    lengths: Vec<(PartitionId, usize)>,
    #[serde(with = "serde_bytes")]
    entries: Vec<u8>,
}

impl Writes {
    pub(crate) fn take<'a>(partitions: impl Iterator<Item = &'a mut Partition>) -> Self {
        let partitions = Vec::from_iter(partitions);
        let bytes = partitions.iter().map(|partition| partition.recent_bytes()).sum();
        let (mut lengths, mut entries) = (Vec::new(), Vec::with_capacity(bytes));
        for partition in partitions {
            let start = entries.len();
            partition.copy_recent_changes(&mut entries);
            lengths
                .extend((entries.len() > start).then(|| (partition.id(), entries.len() - start)));
        }
        entries.shrink_to_fit();
        Self { lengths, entries }
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        self.entries.len() + size_of_val(&self.lengths[..])
    }

    /// Each partition's part, as [`Engine::redo`](crate::Engine::redo) takes it.
    pub fn by_partition(&self) -> impl Iterator<Item = (PartitionId, &[u8])> {
        let mut rest = &self.entries[..];
        self.lengths.iter().map_while(move |&(id, length)| Some((id, rest.split_off(..length)?)))
    }
}
