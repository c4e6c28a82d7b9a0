//! Finds the damage at which Kafka would cut a log short when it starts.
//!
//! Kafka rereads each log from its recovery point, and deletes everything from the first bad batch
//! on, with all later segments. That is right for a write that a crash interrupted, which was never
//! acknowledged. Anywhere else it deletes acknowledged records, and if the node is then elected, the
//! other replicas delete them too. So a damaged disk must be treated like an old one.
//!
//! Without a reboot, a crash leaves only one kind of bad batch: the last of the last segment, which
//! ends early and lies beyond the high watermark. Damage to a batch's length can pass for that, but
//! only within the last few seconds, for which Kafka has not noted a high watermark yet.
//!
//! Gaps between offsets are ignored, because compacted topics have them.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use bytes::Buf;

use super::log::batches;
use super::log_server::{HIGH_WATERMARKS, is_log, noted_offsets};

const RECOVERY_POINTS: &str = "recovery-point-offset-checkpoint";

/// A damaged segment or log in `data`, if there is one. Kafka must not be running.
pub(super) fn find(data: &Path) -> io::Result<Option<PathBuf>> {
    let notes = [RECOVERY_POINTS, HIGH_WATERMARKS].map(|file| noted_offsets(data, file));
    for entry in fs::read_dir(data)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let [from, confirmed] = notes.each_ref().map(|all| all.get(&name).copied().unwrap_or(0));
        if is_log(&name)
            && let Some(damaged) = find_in_log(&data.join(name), from, confirmed)?
        {
            return Ok(Some(damaged));
        }
    }
    Ok(None)
}

fn find_in_log(folder: &Path, from: i64, confirmed: i64) -> io::Result<Option<PathBuf>> {
    let mut bases = Vec::new();
    for entry in fs::read_dir(folder)? {
        let file = entry?.file_name().to_string_lossy().into_owned();
        bases.extend(file.strip_suffix(".log").and_then(|base| base.parse::<i64>().ok()));
    }
    bases.sort();
    // A topic of events can hold a day of them, so skip the segments that Kafka skips.
    let skipped = bases.partition_point(|&base| base <= from).saturating_sub(1);
    let mut end = 0;
    for base in &bases[skipped..] {
        let segment = folder.join(format!("{base:020}.log"));
        let bytes = fs::read(&segment)?;
        let mut rest = &bytes[..];
        end = *base;
        for batch in batches(&bytes) {
            (end, rest) = (batch.end, &rest[batch.bytes.len()..]);
        }
        let is_torn = bases.last() == Some(base) && ends_early(rest);
        if !rest.is_empty() && !is_torn {
            return Ok(Some(segment));
        }
    }
    Ok((end < confirmed).then(|| folder.to_owned()))
}

/// Whether a batch is shorter than its header says.
fn ends_early(mut batch: &[u8]) -> bool {
    let size = batch.try_get_i64().and_then(|_offset| batch.try_get_u32());
    !size.is_ok_and(|size| size as usize <= batch.len())
}

#[cfg(test)]
mod tests {
    use super::super::log::tests::segment;
    use super::*;

    /// Looks at a log with records 0 to 2 in one segment and 3 to 5 in another, after `change`.
    fn is_damaged(from: i64, confirmed: i64, change: impl FnOnce(&mut [Vec<u8>; 2])) -> bool {
        let data = tempfile::tempdir().unwrap();
        let (folder, mut segments) =
            (data.path().join("a-b-0"), [0, 3].map(|at| segment(at, "111")));
        change(&mut segments);
        fs::create_dir(&folder).unwrap();
        for (base, bytes) in [0, 3].into_iter().zip(segments) {
            fs::write(folder.join(format!("{base:020}.log")), bytes).unwrap();
        }
        for (file, offset) in [(RECOVERY_POINTS, from), (HIGH_WATERMARKS, confirmed)] {
            fs::write(data.path().join(file), format!("0\n1\na-b 0 {offset}\n")).unwrap();
        }
        find(data.path()).unwrap().is_some()
    }

    #[test]
    fn what_a_crash_can_leave_is_no_damage() {
        let next = segment(6, "1");
        for size in 0..=next.len() {
            assert!(!is_damaged(0, 6, |[_, last]| last.extend(&next[..size])), "{size} bytes");
        }
        assert!(!is_damaged(0, 3, |[_, last]| last.clear()));
    }

    #[test]
    fn only_the_last_segment_may_be_torn_and_only_beyond_the_high_watermark() {
        assert!(is_damaged(0, 0, |[first, _]| first.extend(&segment(0, "1")[..40])));
        assert!(is_damaged(0, 6, |[_, last]| _ = last.pop()));
        assert!(is_damaged(0, 6, |[_, last]| last[8] ^= 1));
    }

    #[test]
    fn a_bad_checksum_is_damage_wherever_kafka_would_reread_it() {
        assert!(is_damaged(0, 0, |[_, last]| *last.last_mut().unwrap() ^= 1));
        assert!(is_damaged(6, 0, |[_, last]| last[40] ^= 1));
        assert!(is_damaged(2, 0, |[first, _]| first[40] ^= 1));
        assert!(!is_damaged(3, 6, |[first, _]| first[40] ^= 1));
    }
}
