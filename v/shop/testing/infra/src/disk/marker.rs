//! The disk marker, which proves from the disk alone that it is the one that a replica last wrote
//! to.
//!
//! The kernel sets a file's change time, and no copy can preserve it. The marker records the change
//! time of a sentinel file that is never written again. Only a rollback below the file system
//! preserves change times, and that needs a new mount or a reboot, so the marker also identifies
//! the mount and the boot.
//!
//! Three cases are not detected: a virtual machine that is restored together with its memory, a
//! file system that rolls back while mounted, and a remount of a file system that `/sys/fs` does
//! not list by device, such as Btrfs.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use epochwright_local::folder::{read_json, write_json};
use nix::sys::stat::{major, minor};
use serde::{Deserialize, Serialize};

use super::Trust;

const MARKER_FILE: &str = "seal.json";
const SENTINEL_FILE: &str = "stamp";

/// How far preallocating space may put a file's change time ahead of its modification time.
const SLACK: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct DiskMarker {
    stamped: SystemTime,
    mount: Mount,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Mount {
    boot: String,
    /// The inode of the file system's entry in `/sys/fs`, which each mount creates anew. A mount ID
    /// would not work, because it differs in every mount namespace.
    instance: Option<u64>,
}

pub(super) fn apply(data: &Path) -> anyhow::Result<()> {
    let sentinel = data.join(SENTINEL_FILE);
    fs::write(&sentinel, "Touching or copying this file marks the folder as a copy.\n")?;
    File::open(&sentinel)?.sync_all()?;
    let marker = DiskMarker { stamped: changed(&sentinel.metadata()?), mount: Mount::of(data)? };
    write_json(&data.join(MARKER_FILE), &marker)
}

/// Makes the disk count as a copy until it is marked again.
pub(super) fn revoke(data: &Path) -> io::Result<()> {
    epochwright_disk::remove(&data.join(SENTINEL_FILE))
}

pub(super) fn examine(data: &Path) -> io::Result<Trust> {
    if !data.try_exists()? || fs::read_dir(data)?.next().is_none() {
        return Ok(Trust::Empty);
    }
    let (Ok(Some(marker)), Ok(sentinel)) =
        (read_json::<DiskMarker>(&data.join(MARKER_FILE)), data.join(SENTINEL_FILE).metadata())
    else {
        return Ok(Trust::Copied);
    };
    if changed(&sentinel) != marker.stamped || was_handled(data, marker.stamped)? {
        // The next write would erase the evidence, so remove the sentinel to remember it.
        revoke(data)?;
        return Ok(Trust::Copied);
    }
    Ok(if marker.mount == Mount::of(data)? { Trust::Intact } else { Trust::Rebooted })
}

/// Detects the restores that do not touch the sentinel: a folder that was set aside and is renamed
/// back, and `rsync`, which copies only what differs. Both leave a file's change time later than
/// its modification time. The daemons do that too when they rename files, but not to their folders
/// or to the files that they append to.
fn was_handled(data: &Path, since: SystemTime) -> io::Result<bool> {
    let is_appended_to =
        |path: &Path| path.ends_with("block") || path.extension().is_some_and(|end| end == "log");
    let appended =
        files(data)?.into_iter().filter(|(path, it)| !it.is_dir() && is_appended_to(path));
    let folders = [data.metadata()?, data.join("..").metadata()?];
    for file in appended.map(|(_, file)| file).chain(folders) {
        let slack = if file.is_dir() { Duration::ZERO } else { SLACK };
        if changed(&file) > since.max(file.modified()? + slack) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// `dir`, and every file and folder under it.
pub(super) fn files(dir: &Path) -> io::Result<Vec<(PathBuf, Metadata)>> {
    let mut found = vec![(dir.to_owned(), dir.metadata()?)];
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            found.extend(files(&entry.path())?);
        } else {
            found.push((entry.path(), entry.metadata()?));
        }
    }
    Ok(found)
}

pub(super) fn changed(file: &Metadata) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::new(file.ctime() as u64, file.ctime_nsec() as u32)
}

impl Mount {
    fn of(path: &Path) -> io::Result<Mount> {
        let device = path.metadata()?.dev();
        let instance = || {
            let device = format!("/sys/dev/block/{}:{}", major(device), minor(device));
            let device = fs::read_link(device).ok()?;
            let mut kinds = fs::read_dir("/sys/fs").ok()?.flatten();
            kinds
                .find_map(|kind| Some(kind.path().join(device.file_name()?).metadata().ok()?.ino()))
        };
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        Ok(Mount { boot, instance: instance() })
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// Marks `node/data`, copies it to `old`, writes more as a daemon would, and runs `script`.
    fn after(script: &str) -> Trust {
        let dir = tempfile::tempdir().unwrap();
        let run = |script: &str| {
            let status = Command::new("sh").args(["-ec", script]).current_dir(&dir).status();
            assert!(status.unwrap().success(), "{script}");
        };
        let data = dir.path().join("node/data");
        run("mkdir -p node/data/topic; echo 1 > node/data/topic/0.log");
        apply(&data).unwrap();
        run("cp -a node old; cd node/data; echo 2 >> topic/0.log; echo 2 > a; sleep 0.2; mv a b");
        run(script);
        let trust = examine(&data).unwrap();
        run("touch node/more");
        assert_eq!(examine(&data).unwrap(), trust, "a second look after `{script}`");
        trust
    }

    #[test]
    fn being_written_to_and_copied_from_leaves_a_disk_intact() {
        assert_eq!(after("true"), Trust::Intact);
    }

    #[test]
    fn every_way_to_put_a_copy_back_is_noticed() {
        for script in [
            "rm -r node; mv old node",
            "rm -r node/*; cp -a old/. node",
            "cp -a old/. node",
            "cp -r old/. node",
            "cp -a old/data/topic/0.log node/data/topic",
            "mv node aside; mv aside node",
            "mv node/data aside; mv aside node/data",
        ] {
            assert_eq!(after(script), Trust::Copied, "{script}");
        }
        assert_eq!(after("rm -r node/*"), Trust::Empty);
    }

    #[test]
    fn a_marker_from_another_boot_proves_less() {
        let script = r#"sed -i 's/"boot": "/&earlier/' node/data/seal.json"#;
        assert_eq!(after(script), Trust::Rebooted);
    }
}
