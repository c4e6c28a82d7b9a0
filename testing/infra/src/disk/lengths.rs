//! A running note of how long each of a daemon's logs is, which shows if one has since lost its end.
//!
//! A peer that was in sync shows that too. But if the only other copy of the newest records is away, a
//! disk that has lost them looks like one that never had them.
//!
//! The note is in [`memory`]. A disk needs both peers if its note is gone or unreadable, or if its node
//! was killed just after a truncation.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use tracing::warn;

use super::{NodeDir, Trust, memory};
use crate::daemon::Lifetime;

const NOTE: &str = "lengths.json";

const INTERVAL: Duration = Duration::from_millis(10);
/// With many logs, the pause after a pass is this many times as long as the pass, up to a limit.
const IDLE_FACTOR: u32 = 20;
const MAX_INTERVAL: Duration = Duration::from_millis(500);

/// The number and the size of a log's last file.
type Length = (i64, u64);
pub(crate) type Lengths = BTreeMap<String, Length>;

/// Finds the length of each log in a node's `data` folder.
pub(crate) type Measure = fn(&Path) -> io::Result<Lengths>;

/// The length of the log in `folder` whose files have a `number`.
pub(crate) fn of(folder: &Path, number: fn(&str) -> Option<i64>) -> io::Result<Length> {
    let mut last = None;
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        last = last.max(name.to_str().and_then(number).map(|number| (number, name)));
    }
    last.map_or(Ok((0, 0)), |(number, name)| Ok((number, folder.join(name).metadata()?.len())))
}

/// Unless the note shows that no log has become shorter, the disk counts as it would after a reboot,
/// also if this start is interrupted.
pub(crate) fn examine(node_dir: &mut NodeDir, measure: Measure) -> io::Result<()> {
    if node_dir.trust != Trust::Intact {
        return Ok(());
    }
    let note = place(node_dir).unwrap_or_default();
    let now = measure(&node_dir.data()).unwrap_or_default();
    let has_shrunk = |(name, was): &(String, Length)| now.get(name).unwrap_or(&(0, 0)) < was;
    match serde_json::from_slice::<Lengths>(&fs::read(&note).unwrap_or_default()) {
        Ok(noted) => {
            let Some((name, _)) = noted.into_iter().find(has_shrunk) else { return Ok(()) };
            warn!("{name} is shorter than it was, so this disk needs the other two");
            fs::remove_file(note)?;
        }
        Err(_) => warn!("cannot read {}, so this disk needs the other two", note.display()),
    }
    node_dir.trust = Trust::Rebooted;
    Ok(())
}

fn place(node_dir: &NodeDir) -> io::Result<PathBuf> {
    Ok(memory::folder(&node_dir.dir)?.join(NOTE))
}

/// Begins a new note, and returns the task that keeps it.
pub(crate) fn keep(node_dir: &NodeDir, measure: Measure) -> impl FnOnce(&Lifetime) + use<> {
    let (note, data) = (Note::begin(node_dir, measure), node_dir.data());
    if let Err(error) = &note {
        warn!("the next start will need the other two replicas: {error}");
        let _ = place(node_dir).and_then(fs::remove_file);
    }
    move |lifetime: &Lifetime| {
        let Ok(mut note) = note else { return };
        while lifetime.lasts() {
            let start = Instant::now();
            let _ = measure(&data).and_then(|lengths| note.update(lengths));
            sleep((start.elapsed() * IDLE_FACTOR).clamp(INTERVAL, MAX_INTERVAL));
        }
    }
}

struct Note {
    file: File,
    seen: Lengths,
    noted: Lengths,
    written: String,
}

impl Note {
    fn begin(node_dir: &NodeDir, measure: Measure) -> io::Result<Note> {
        let draft = place(node_dir)?.with_extension("new");
        let (file, written) = (File::create(&draft)?, String::new());
        let (seen, noted) = (Lengths::new(), Lengths::new());
        let mut note = Note { file, seen, noted, written };
        note.update(measure(&node_dir.data())?)?;
        fs::rename(draft, place(node_dir)?)?;
        Ok(note)
    }

    fn update(&mut self, now: Lengths) -> io::Result<()> {
        // A log that was cut keeps its old length until it grows again. If the daemon did not cut it,
        // that append leaves a hole, which counts as damage.
        let next = |(name, &length): (&String, &Length)| {
            let has_grown = self.seen.get(name).is_none_or(|&seen| length > seen);
            let kept = self.noted.get(name).filter(|_| !has_grown);
            (name.clone(), kept.copied().unwrap_or(length))
        };
        self.noted = now.iter().map(next).collect();
        self.seen = now;
        // One write replaces the whole note. JSON ignores the spaces that cover a longer one.
        let mut text = serde_json::to_string(&self.noted)?;
        text.push_str(&" ".repeat(self.written.len().saturating_sub(text.len())));
        if text != self.written {
            self.file.write_all_at(text.as_bytes(), 0)?;
            self.written = text;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    fn measure(data: &Path) -> io::Result<Lengths> {
        Ok([("log".into(), of(data, |name| name.parse().ok())?)].into())
    }

    fn node(dir: &TempDir) -> NodeDir {
        NodeDir { dir: dir.path().into(), trust: Trust::Intact, uptime: None }
    }

    fn put(dir: &TempDir, number: i64, bytes: &str) {
        fs::create_dir_all(node(dir).data()).unwrap();
        fs::write(node(dir).data().join(number.to_string()), bytes).unwrap();
    }

    fn noted() -> (TempDir, Note) {
        let dir = tempfile::tempdir().unwrap();
        put(&dir, 9, "123");
        let note = Note::begin(&node(&dir), measure).unwrap();
        (dir, note)
    }

    fn is_trusted(dir: &TempDir) -> bool {
        let mut node = node(dir);
        examine(&mut node, measure).unwrap();
        node.trust == Trust::Intact
    }

    #[test]
    fn a_log_may_grow_but_not_shrink() {
        let (dir, _) = noted();
        assert!(is_trusted(&dir));
        put(&dir, 10, "");
        assert!(is_trusted(&dir));
        let (dir, _) = noted();
        put(&dir, 9, "12");
        assert!(!is_trusted(&dir));
        // Merely opening a monitor's database begins a new file.
        put(&dir, 10, "");
        assert!(!is_trusted(&dir));
    }

    #[test]
    fn a_disk_without_its_note_is_in_doubt() {
        let (dir, _) = noted();
        fs::write(place(&node(&dir)).unwrap(), "{").unwrap();
        assert!(!is_trusted(&dir));
        fs::remove_file(place(&node(&dir)).unwrap()).unwrap();
        assert!(!is_trusted(&dir));
    }

    #[test]
    fn a_log_that_is_cut_beside_the_daemon_is_in_doubt_until_it_grows() {
        for (states, is_sound) in [(["1", "1"], false), (["1", "12"], true)] {
            let (dir, mut note) = noted();
            for bytes in states {
                put(&dir, 9, bytes);
                note.update(measure(&node(&dir).data()).unwrap()).unwrap();
            }
            assert_eq!(is_trusted(&dir), is_sound);
        }
    }
}
