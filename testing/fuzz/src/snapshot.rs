//! Everything that reads a checkpoint. The input is the checkpoint's object, on top of a valid
//! earlier checkpoint.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use epochwright_cluster::{Checkpoint, View};
use epochwright_engine::{
    Changes, Malformed, Partition, PartitionId, Placement, ReplyLookup, Secret,
};
use epochwright_snapshot::{
    Error, InlineSpawner, MemoryStore, ObjectStore, Part, Sink, Snapshots, Tuning,
};
use futures::executor::block_on;

/// So small that a few hundred bytes are cut into slices, and compacted.
const TUNING: Tuning = Tuning { slice_bytes: 96, ..Tuning::TINY };
const BLOCK_HEADER_BYTES: usize = 8;
const FOOTER_BYTES: usize = 9;

/// The names and contents of two checkpoints' objects.
static SOUND: LazyLock<Vec<(String, Bytes)>> = LazyLock::new(|| block_on(write()).unwrap());

/// A partition without its table of old IDs, which accepts any bytes and takes milliseconds to
/// build.
struct Rows(Partition);

impl Sink for Rows {
    fn empty(id: PartitionId, secret: Secret) -> Self {
        Self(Partition::empty(id, secret))
    }

    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed> {
        self.0.restore(key, value)
    }
}

fn view(number: u64) -> View {
    View {
        number,
        members: Vec::new(),
        placement: Placement::even(1, 1),
        secret: Secret::PUBLIC,
        standbys: Vec::new(),
        follows_outage: false,
        teams: Vec::new(),
        second_standbys: Vec::new(),
        first_owners: Vec::new(),
    }
}

fn open() -> (Arc<MemoryStore>, Snapshots) {
    let store = Arc::new(MemoryStore::default());
    (store.clone(), Snapshots::new(store, Arc::new(InlineSpawner), TUNING))
}

async fn write() -> Result<Vec<(String, Bytes)>, Error> {
    let (store, snapshots) = open();
    let writer = snapshots.resume(&view(1), 0, None).await?;
    for epoch in 1..=2 {
        let mut changes = Changes::default();
        for key in 0..4 {
            changes.put(
                &[b'e', 1, 0, 0, 0, b'w', key * epoch],
                &[0, 0, 0, 0, 8, 1, 2, 3, 4, 5, 6, 7, 8],
            );
            changes.put(&[b'r', key, epoch], &[key; 20]);
        }
        changes.delete(&[b'e', 1, 0, 0, 0, b'w', 10]);
        changes.put(&[b'h', 1, 0, 0, 0, b'w', 0, epoch, 0, 0, 0], &[0; 36]);
        changes.share(vec![b'f', 1, 0, 0, 0, b'w', 0, epoch, 0, 0, 0], Some([epoch; 50].into()));
        writer.stage(epoch.into(), vec![(0, changes)]).await.store().await?;
    }
    let mut objects = Vec::new();
    for object in store.list().await? {
        objects.push((object.name.clone(), store.get(&object.name, Part::Last(u64::MAX)).await?));
    }
    objects.sort();
    Ok(objects)
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    vec![SOUND[1].1.to_vec()]
}

pub(crate) fn run(input: &[u8]) -> bool {
    let [(earlier, sound), (name, _)] = &SOUND[..] else { unreachable!() };
    let (store, snapshots) = open();
    let checkpoint = Checkpoint { epoch: 2, view: view(1) };
    let read = async {
        store.put(earlier, sound.clone()).await?;
        store.put(name, fix_checksums(name, input.to_vec()).into()).await?;
        let loaded = snapshots.load::<Rows>(&checkpoint, &[0]).await;
        let lean = snapshots.load_without_values::<Rows>(&checkpoint, &[0]).await;
        let writer = snapshots.resume(&view(2), 0, Some(&checkpoint)).await?;
        let lookup = |id: [u8; 2]| ReplyLookup { id: id[..].into(), ..ReplyLookup::default() };
        let replies_looked_up =
            writer.look_up_replies([[0, 1], [2, 2], [9, 9]].map(lookup).into()).await;
        if let Some(mut compaction) = writer.compaction() {
            while compaction.step().await?.is_some() {}
        }
        snapshots.clean(&checkpoint).await?;
        loaded.and(lean).and(replies_looked_up)
    };
    block_on(read).is_ok()
}

/// Corrects the checksum of each block, as far as the blocks' lengths are valid.
fn fix_checksums(name: &str, mut object: Vec<u8>) -> Vec<u8> {
    let (mut start, size) = (0, object.len());
    while let Some((header, rest)) = object[start..].split_first_chunk_mut::<BLOCK_HEADER_BYTES>()
        && let Some(body) = rest.get(..u32::from_le_bytes(header[..4].try_into().unwrap()) as usize)
    {
        let end = start + BLOCK_HEADER_BYTES + body.len();
        let offset = if end + FOOTER_BYTES == size { u64::MAX } else { start as u64 };
        let covered = [name.as_bytes(), &offset.to_le_bytes(), body].concat();
        let salt = if offset == u64::MAX { 0 } else { Secret::PUBLIC.hash(&[0; 8]) as u32 };
        header[4..].copy_from_slice(&(crc_fast::crc32_iso_hdlc(&covered) ^ salt).to_le_bytes());
        start = end;
    }
    object
}
