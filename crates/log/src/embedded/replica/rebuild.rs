//! The folder `rebuilding`, which exists from when a replica has lost its data until it has caught up.
//!
//! It keeps a damaged replica from passing for a new one, so that three of them never found a new log.
//! It also holds the damaged files, in case they turn out to be the last copy, while there is room.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use crate::embedded::folder::{Lock, sync_parent};

const NAME: &str = "rebuilding";

pub(super) fn is_under_way(dir: &Path) -> io::Result<bool> {
    dir.join(NAME).try_exists()
}

pub(super) fn begin(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir.join(NAME))?;
    sync_parent(&dir.join(NAME))
}

/// Moves all of a stopped replica's files out of the way.
pub(super) fn set_aside(dir: &Path) -> io::Result<()> {
    begin(dir)?;
    let _lock = Lock::await_release(dir)?;
    let place = dir.join(NAME).join(format!("damaged-{}", fs::read_dir(dir.join(NAME))?.count()));
    fs::create_dir_all(&place)?;
    for entry in fs::read_dir(dir)? {
        let name = entry?.file_name();
        if name != NAME && name != "lost+found" {
            fs::rename(dir.join(&name), place.join(name))?;
        }
    }
    sync_parent(&place.join(NAME))?;
    place.ancestors().take(2).try_for_each(sync_parent)
}

/// Deletes the damaged files. The rebuilding is still under way.
pub(super) fn discard(dir: &Path) -> io::Result<()> {
    fs::read_dir(dir.join(NAME))?.try_for_each(|entry| fs::remove_dir_all(entry?.path()))
}

pub(super) fn finish(dir: &Path) -> io::Result<()> {
    match fs::remove_dir_all(dir.join(NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| sync_parent(&dir.join(NAME))),
    }
}
