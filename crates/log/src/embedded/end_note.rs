//! Detects that one topic's folder was replaced by an older copy, while the rest of the log was not.
//!
//! Workers forget an event once the log has confirmed it, so only the log can know that it is missing.
//! It notes each topic's end in a file outside the topic's folder, before it confirms an append. The
//! note is not synced, so after a power cut it can be behind, but never ahead.

use std::fs::{self, File};
use std::io::{self, ErrorKind};

use super::folder::{damage, sync_parent};
use super::log_path::LogPath;
use super::{frame, segment};
use crate::Offset;

pub(super) struct EndNote {
    path: LogPath,
    file: File,
}

impl EndNote {
    /// For a topic that starts from nothing, as after an operator has deleted it.
    pub(super) fn remove(path: &LogPath) -> io::Result<()> {
        match fs::remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| sync_parent(path)),
        }
    }

    /// How far the topic is known to have reached.
    pub(super) fn read(path: &LogPath) -> io::Result<Offset> {
        let mut contents = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
            contents => contents?,
        };
        path.toggle_binding(&mut contents);
        // A power cut may have left the file empty.
        Ok(frame::decode(&mut contents.into()).map_or(0, |frame| frame.offset))
    }

    /// Fails if the topic in `folder` once reached beyond `end`.
    pub(super) fn check(path: &LogPath, folder: &LogPath, end: Offset) -> io::Result<()> {
        let noted = Self::read(path)?;
        if noted <= end {
            return Ok(());
        }
        Err(damage(folder, format!("it lacks {} acknowledged events", noted - end)))
    }

    pub(super) fn open(path: LogPath, end: Offset) -> io::Result<Self> {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        let note = Self { path, file };
        note.write(end).map(|()| note)
    }

    /// Every record before `end` must be synced.
    pub(super) fn write(&self, end: Offset) -> io::Result<()> {
        segment::confirm(&self.file, &self.path, end)
    }
}
