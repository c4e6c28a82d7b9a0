//! The files beside Kafka's records, which have no checksums.
//!
//! Kafka believes them. For one wrong bit it sets a log aside, deletes its records as trimmed, or
//! refuses to start. So Kafka gets none of them unchecked:
//!
//! - What follows from the records is made anew before every start: the lists of offsets, the vote,
//!   the epochs of trimmed records, and any index that does not match its segment.
//! - The rest must agree with checksummed records, or else the disk is damaged: the node's identity,
//!   each log's topic ID and its list of epochs.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use bytes::Buf;
use epochwright_disk::remove;
use serde_json::json;

use super::damage::{COMPACTION_POINTS, RECOVERY_POINTS};
use super::leadership::Leadership;
use super::log::{
    CONTROLLERS, EPOCHS, Epochs, TOPIC_ID, batches, file_names, segment_base, snapshot_end,
    topic_id_file,
};
use super::log_server::{Election, HIGH_WATERMARKS, VOTE, election, is_log, noted_offsets};
use super::{CLUSTER_ID, IDENTITY, directory_id, registration};
use crate::disk::lengths;

/// Without this file, a log starts with its first segment.
const START_OFFSETS: &str = "log-start-offset-checkpoint";

const CONTROLLERS_ID: u128 = 1;

/// Positions in a batch's header.
const ATTRIBUTES_AT: usize = 22;
const IS_CONTROL: u8 = 0x20;
const MAX_TIMESTAMP_AT: usize = 35;

/// A file on node `me`'s disk that the records contradict. Kafka must not be running.
pub(super) fn find(data: &Path, me: usize) -> anyhow::Result<Option<PathBuf>> {
    let leadership = Leadership::read(data)?;
    if !has_identity(data, me, &leadership) {
        return Ok(Some(data.join(IDENTITY)));
    }
    if election(data).is_none() {
        return Ok(Some(data.join(CONTROLLERS).join(VOTE)));
    }
    let known = leadership.folders().map(|(name, id)| (name, topic_id_file(id).into_bytes()));
    let known: BTreeSet<_> = known.collect();
    for name in file_names(data)?.into_iter().filter(|name| is_log(name)) {
        let folder = data.join(&name);
        let is_named = match fs::read(folder.join(TOPIC_ID)) {
            _ if name == CONTROLLERS => true,
            Ok(id) => known.contains(&(name, id)),
            // Kafka notes the ID before the first record.
            Err(_) => lengths::of(&folder, super::log::segment_base)? == (0, 0),
        };
        let damaged = if is_named { find_in_log(&folder)? } else { Some(folder.join(TOPIC_ID)) };
        if damaged.is_some() {
            return Ok(damaged);
        }
    }
    Ok(None)
}

/// Whether the disk names itself as the controllers do.
pub(super) fn has_identity(data: &Path, me: usize, leadership: &Leadership) -> bool {
    let settings = |text: &str| {
        BTreeSet::from_iter(text.lines().filter(|line| !line.starts_with('#')).map(str::to_owned))
    };
    let found = fs::read_to_string(data.join(IDENTITY)).unwrap_or_default();
    leadership.voters.get(&me).is_some_and(|id| settings(&found) == settings(&identity(me, *id)))
}

pub(super) fn identity(me: usize, directory: u128) -> String {
    let directory = directory_id(directory);
    format!("version=1\ncluster.id={CLUSTER_ID}\nnode.id={me}\ndirectory.id={directory}\n")
}

/// A damaged list of epochs or snapshot in a log's folder. Kafka may be running.
pub(super) fn find_in_log(folder: &Path) -> io::Result<Option<PathBuf>> {
    let files = file_names(folder)?;
    for snapshot in files.iter().filter(|file| snapshot_end(file).is_some()) {
        if !is_whole_snapshot(&fs::read(folder.join(snapshot))?) {
            return Ok(Some(folder.join(snapshot)));
        }
    }
    if !files.iter().any(|file| file == EPOCHS) {
        return Ok(None);
    }
    let (text, listed) = (fs::read(folder.join(EPOCHS))?, Epochs::read(folder, 0).listed);
    let is_in_order = listed.is_sorted_by(|one, next| one.0 < next.0 && one.1 <= next.1);
    // A trim shortens the list. It keeps the segments under another name for some seconds.
    let first = files.iter().find_map(|file| segment_base(file));
    let lacks_start = listed.first().zip(first).is_some_and(|(&(_, start), base)| start < base)
        && !files.iter().any(|file| file.ends_with(".deleted"));
    let is_sound = text.is_empty() || text == epoch_list(&listed).as_bytes() && is_in_order;
    Ok((!is_sound || lacks_start).then(|| folder.join(EPOCHS)))
}

/// A snapshot of the controllers' log begins and ends with a control batch.
fn is_whole_snapshot(bytes: &[u8]) -> bool {
    let batches: Vec<_> = batches(bytes).collect();
    batches.iter().map(|batch| batch.bytes.len()).sum::<usize>() == bytes.len()
        && matches!(&batches[..], [_, .., last] if last.bytes[ATTRIBUTES_AT] & IS_CONTROL != 0)
}

/// Offsets from the segment's first, each with a position in it. Zeros fill the unused space.
fn index_entries(mut index: &[u8]) -> impl Iterator<Item = (i64, usize)> {
    std::iter::from_fn(move || Some((index.try_get_u32().ok()?, index.try_get_u32().ok()?)))
        .take_while(|&entry| entry != (0, 0))
        .map(|(offset, position)| (offset.into(), position as usize))
}

/// Makes anew what follows from the records. Call this last before Kafka starts.
pub(super) fn rebuild(data: &Path, me: usize) -> anyhow::Result<()> {
    let (mut ends, mut unlisted) = (BTreeMap::new(), BTreeSet::new());
    for name in file_names(data)?.into_iter().filter(|name| is_log(name)) {
        let folder = data.join(&name);
        if Epochs::read(&folder, 0).listed.is_empty() {
            unlisted.insert(name.clone());
        } else if name != CONTROLLERS {
            list_trimmed_epochs(&folder)?;
        }
        ends.insert(name, drop_wrong_indexes(&folder)?);
    }
    for file in [HIGH_WATERMARKS, RECOVERY_POINTS, COMPACTION_POINTS] {
        let mut noted = noted_offsets(data, file);
        // Kafka lists the epochs again of all that it recovers.
        noted.retain(|name, _| file != RECOVERY_POINTS || !unlisted.contains(name));
        let line = |(name, offset): (String, i64)| {
            let (topic, index) = name.rsplit_once('-')?;
            Some(format!("{topic} {index} {}\n", offset.clamp(0, *ends.get(&name)?)))
        };
        replace(&data.join(file), &list(noted.into_iter().filter_map(line).collect()))?;
    }
    // Without the mark of a clean shutdown, Kafka indexes each last segment again.
    for file in [START_OFFSETS, registration::MARK] {
        remove(&data.join(file))?;
    }
    if let Some(election) = election(data) {
        let folder = data.join(CONTROLLERS);
        replace(&folder.join(VOTE), &abstaining_vote(election.last_epoch(me)))?;
        replace(&folder.join(TOPIC_ID), &topic_id_file(CONTROLLERS_ID))?;
    }
    Ok(())
}

/// Trimmed records count again while their segment exists, so their epochs must be listed again.
/// Kafka drops an epoch that begins at the log's end. A follower that is then left with none cuts its
/// log to the noted high watermark, which is seconds old, and may be elected afterwards.
fn list_trimmed_epochs(folder: &Path) -> io::Result<()> {
    let listed = Epochs::read(folder, 0).listed;
    let Some(&(first_epoch, trimmed_to)) = listed.first() else { return Ok(()) };
    let mut epochs = Vec::new();
    for file in file_names(folder)? {
        if segment_base(&file).is_some_and(|base| base < trimmed_to) {
            let bytes = fs::read(folder.join(file))?;
            let trimmed = batches(&bytes).take_while(|batch| batch.first < trimmed_to);
            epochs.extend(trimmed.map(|batch| (batch.epoch, batch.first)));
        }
    }
    // No checksum covers a batch's epoch.
    epochs.retain(|(epoch, _)| (0..=first_epoch).contains(epoch));
    epochs.extend(&listed);
    epochs.dedup_by(|next, kept| next.0 <= kept.0);
    if epochs == listed { Ok(()) } else { replace(&folder.join(EPOCHS), &epoch_list(&epochs)) }
}

/// Kafka rebuilds a segment's indexes if they are missing. Returns the log's end.
fn drop_wrong_indexes(folder: &Path) -> io::Result<i64> {
    let bases = Vec::from_iter(file_names(folder)?.iter().filter_map(|file| segment_base(file)));
    let mut end = 0;
    for &base in &bases {
        let file = |kind: &str| folder.join(format!("{base:020}.{kind}"));
        let (bytes, mut size, mut newest) = (fs::read(file("log"))?, 0, None);
        let mut starts = Vec::new();
        end = base;
        for batch in batches(&bytes) {
            starts.push((size, batch.first));
            newest = newest.max((&batch.bytes[MAX_TIMESTAMP_AT..]).try_get_i64().ok());
            (size, end) = (size + batch.bytes.len(), batch.end);
        }
        let read = |kind| fs::read(file(kind)).unwrap_or_default();
        let (index, times) = (read("index"), read("timeindex"));
        let is_right = |(offset, position)| {
            let batch = starts.binary_search_by_key(&position, |&(position, _)| position);
            batch.is_ok_and(|at| (starts[at].1..end).contains(&(base + offset)))
        };
        // The last time decides when the segment is deleted.
        let last_time = times.rchunks_exact(12).next().map(|mut entry| entry.get_i64());
        let are_right = index_entries(&index).filter(|&it| is_right(it)).count() * 8 == index.len()
            && times.len() % 12 == 0
            && last_time == newest;
        if !are_right && bases.last() != Some(&base) {
            ["index", "timeindex"].iter().try_for_each(|kind| remove(&file(kind)))?;
        }
    }
    Ok(end)
}

impl Election {
    /// The last epoch in which node `me` must not vote. A controller that is told that it leads,
    /// without knowing it, stops. So an epoch that it led is ended.
    pub(super) fn last_epoch(self, me: usize) -> i32 {
        self.leader_epoch.saturating_add((self.leader_id == me as i32).into())
    }
}

/// The controller may have forgotten a vote, so it must not vote in any election that has already
/// begun. Its vote file therefore says that it voted for a node that does not exist.
pub(super) fn abstaining_vote(epoch: i32) -> String {
    let vote = json!({
        "data_version": 1,
        "leaderEpoch": epoch,
        "leaderId": -1,
        "votedId": 3,
        "votedDirectoryId": directory_id(rand::random()),
    });
    vote.to_string()
}

pub(super) fn epoch_list(epochs: &[(i32, i64)]) -> String {
    list(epochs.iter().map(|(epoch, start)| format!("{epoch} {start}\n")).collect())
}

/// Kafka's lists begin with a version and their length.
fn list(lines: Vec<String>) -> String {
    format!("0\n{}\n{}", lines.len(), lines.concat())
}

/// Replaces a file atomically and durably.
pub(super) fn replace(path: &Path, text: &str) -> io::Result<()> {
    epochwright_disk::replace(path, text.as_bytes(), 0o644)
}

#[cfg(test)]
mod tests {
    use super::super::leadership::tests::{created, log_of};
    use super::super::log::tests::segment;
    use super::super::log_server::DiskInventory;
    use super::*;

    const FIRST: &str = "a-0/00000000000000000000.log";

    fn disk(files: &[(&str, &[u8])]) -> tempfile::TempDir {
        let data = tempfile::tempdir().unwrap();
        let controllers = format!("{CONTROLLERS}/{:020}.log", 0);
        let records = log_of(&created("a", 7));
        for (file, bytes) in [(&controllers[..], &records[..])].iter().chain(files) {
            fs::create_dir_all(data.path().join(file).parent().unwrap()).unwrap();
            fs::write(data.path().join(file), bytes).unwrap();
        }
        data
    }

    fn inventory(files: &[(&str, &[u8])]) -> DiskInventory {
        DiskInventory::take(disk(files).path(), || Ok(())).unwrap()
    }

    #[test]
    fn kafka_gets_only_offsets_that_its_records_bear_out() {
        let data = disk(&[
            (FIRST, &segment(0, "111")),
            (START_OFFSETS, b"0\n1\na 0 900\n"),
            (HIGH_WATERMARKS, b"0\n3\na 0 900\n\xff 0 1\n"),
        ]);
        rebuild(data.path(), 0).unwrap();
        assert!(!data.path().join(START_OFFSETS).exists());
        assert_eq!(fs::read(data.path().join(HIGH_WATERMARKS)).unwrap(), b"0\n1\na 0 3\n");
    }

    #[test]
    fn every_record_that_kafka_gets_has_its_epoch_listed() {
        let whole = [(1, 0), (2, 2), (4, 5)];
        for (listed, expected) in [
            (&[(4, 6)][..], &whole[..]),
            (&[(7, 6)], &[(1, 0), (2, 2), (4, 5), (7, 6)]),
            (&[(2, 4), (4, 5)], &whole),
            (&whole, &whole),
        ] {
            let data = disk(&[
                (FIRST, &segment(0, "112")),
                ("a-0/00000000000000000003.log", &segment(3, "224")),
                ("a-0/leader-epoch-checkpoint", epoch_list(listed).as_bytes()),
            ]);
            let folder = data.path().join("a-0");
            rebuild(data.path(), 0).unwrap();
            assert_eq!(Epochs::read(&folder, 0).listed, expected, "from {listed:?}");
            assert_eq!(find_in_log(&folder).unwrap(), None);
            assert_eq!(super::super::damage::find_in_log(&folder, 6, false).unwrap(), None);
        }
    }

    #[test]
    fn only_an_index_that_matches_its_segment_is_kept() {
        for (position, time, is_kept) in [(61, 0, true), (60, 0, false), (61, 1, false)] {
            let index = "a-0/00000000000000000000.index";
            let data = disk(&[
                (FIRST, &segment(0, "11")),
                (index, &[0, 0, 0, 1, 0, 0, 0, position]),
                ("a-0/00000000000000000000.timeindex", &[0, 0, 0, 0, 0, 0, 0, time, 0, 0, 0, 1]),
                ("a-0/00000000000000000002.log", b""),
            ]);
            rebuild(data.path(), 0).unwrap();
            assert_eq!(data.path().join(index).exists(), is_kept, "{position}, {time}");
        }
    }

    #[test]
    fn a_replica_with_another_topic_id_is_no_replica() {
        for (id, belongs) in [(7, true), (6, false)] {
            let id = topic_id_file(id);
            let found =
                inventory(&[(FIRST, &segment(0, "1")), ("a-0/partition.metadata", id.as_bytes())]);
            assert_eq!(found.logs["a-0"].belongs_to(found.topic_ids["a-0"]), belongs);
        }
    }

    #[test]
    fn a_file_that_cannot_be_read_does_not_hide_the_disk() {
        let vote = format!("{CONTROLLERS}/{VOTE}");
        let found = inventory(&[(&vote, b"z"), (&format!("{FIRST}/in-a-folder"), b"")]);
        assert!(found.election.is_none() && found.logs["a-0"].is_damaged);
        assert!(!found.logs[CONTROLLERS].is_damaged);
    }

    #[test]
    fn a_compacted_log_continues_one_that_is_not() {
        let offsets = |bytes: &[u8]| {
            let segment = ("__consumer_offsets-0/00000000000000000000.log", bytes);
            let list = ("__consumer_offsets-0/leader-epoch-checkpoint", &b"0\n2\n1 0\n2 2\n"[..]);
            inventory(&[segment, list]).logs.remove("__consumer_offsets-0").unwrap()
        };
        let compacted = offsets(&[segment(1, "1"), segment(4, "22")].concat());
        assert!(compacted.end == 6 && compacted.continues(&offsets(&segment(0, "11222"))));
    }
}
