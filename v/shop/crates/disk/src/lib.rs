//! Changes to files and folders that survive a power cut, and [reading text](read_text).
//!
//! Syncing a file saves its contents, but not its name. A name that was added, replaced or removed is
//! safe only once its folder has been synced too. Each change here returns after both, and blocks.
//!
//! They sync even if they find nothing to change, since a process that made the same change may have
//! died before its own sync.

mod text;

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::Path;

pub use text::{read_text, read_unmarked};

/// The mode of a file that only its owner may read.
pub const PRIVATE: u32 = 0o600;
/// The mode of a file that anyone may read.
pub const PUBLIC: u32 = 0o644;

/// Saves the fact that `path` exists, or that it does not.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

/// Creates a folder and its missing ancestors, so that only their owner may enter them.
pub fn create_folder(path: &Path) -> io::Result<()> {
    create_folder_with_mode(path, 0o700)
}

pub fn create_folder_with_mode(path: &Path, mode: u32) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(mode).create(path)?;
    let path = path.canonicalize()?;
    let device = path.metadata()?.dev();
    for ancestor in path.ancestors().skip(1) {
        match File::open(ancestor) {
            Ok(folder) if folder.metadata()?.dev() != device => break,
            // A file system that is read-only may be unable to sync, and has nothing to lose.
            Ok(folder) => ignoring(
                &[ErrorKind::InvalidInput, ErrorKind::ReadOnlyFilesystem],
                folder.sync_all(),
            )?,
            // We did not make a folder that we may not read.
            Err(error) => ignoring(&[ErrorKind::PermissionDenied], Err(error))?,
        }
    }
    Ok(())
}

/// Replaces `path` atomically. Whoever could read the file still can, also if root replaces it: it keeps
/// its owner, group and mode. A new file gets `mode`, and belongs to the owner of its folder.
pub fn replace(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let draft = path.with_added_extension("draft");
    ignoring(&[ErrorKind::NotFound], fs::remove_file(&draft))?;
    let mut file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
    // Only root may give a file away, so for anyone else that fails, and the file stays theirs.
    match path.metadata() {
        Ok(old) => {
            _ = fchown(&file, Some(old.uid()), None);
            if fchown(&file, None, Some(old.gid())).is_ok() {
                file.set_permissions(old.permissions())?;
            }
        }
        Err(_) => _ = fchown(&file, Some(folder_of(path).metadata()?.uid()), None),
    }
    file.write_all(contents)?;
    publish(&file, &draft, path)
}

/// Gives `file`, which was written under the name `draft`, its final name.
pub fn publish(file: &File, draft: &Path, path: &Path) -> io::Result<()> {
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_name(path)
}

/// Succeeds also if there is no such file.
pub fn remove(path: &Path) -> io::Result<()> {
    ignoring(&[ErrorKind::NotFound], fs::remove_file(path))?;
    ignoring(&[ErrorKind::NotFound], sync_name(path))
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."))
}

fn ignoring(kinds: &[ErrorKind], outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if kinds.contains(&error.kind()) { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, chown};

    use super::*;

    #[test]
    fn whoever_could_read_a_file_can_read_its_replacement() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("tokens");
        let access = || file.metadata().map(|it| (it.uid(), it.gid(), it.mode() & 0o777)).unwrap();
        // Without root, this checks only the modes.
        _ = chown(&folder, Some(4242), None);
        replace(&file, b"old", PRIVATE).unwrap();
        assert_eq!((access().0, access().2), (folder.path().metadata().unwrap().uid(), PRIVATE));

        _ = chown(&file, Some(4343), Some(4444));
        fs::set_permissions(&file, fs::Permissions::from_mode(0o640)).unwrap();
        let before = access();
        replace(&file, b"new", PRIVATE).unwrap();
        assert_eq!((access(), fs::read(&file).unwrap()), (before, b"new".into()));
    }
}
