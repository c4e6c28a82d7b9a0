//! What a topic remembers of the newest record that it has dropped: its offset and its digest.
//!
//! A reader that had reached that record can then still check that it was reading this topic, and not
//! a later state that was lost when the topic was put back from a copy.

use std::io;

use crate::embedded::log_path::LogPath;
use crate::embedded::writer::Writer;
use crate::embedded::{folder, frame};
use crate::{Digest, Offset, digest};

/// Two of them, since a note is stored before its trim, which may then fail.
type Notes = Vec<(Offset, Digest)>;

const FILE: &str = "dropped";

/// The digest of the record at `offset`, if it has been noted. This call blocks.
pub(super) fn find(topic: &LogPath, offset: Offset) -> io::Result<Option<Digest>> {
    Ok(load(topic)?.into_iter().find(|(at, _)| *at == offset).map(|(_, digest)| digest))
}

fn load(topic: &LogPath) -> io::Result<Notes> {
    let file = topic.child(FILE);
    if file.try_exists()? { folder::load(&file) } else { Ok(Notes::new()) }
}

/// Notes the record before `first`, if a trim to there would drop it. This call blocks.
pub(super) fn note(topic: &LogPath, writer: &Writer, first: Offset) -> io::Result<()> {
    let (kept, read) = {
        let confirmed = writer.confirmed.borrow();
        let kept = confirmed.bounds();
        let Some(last) = first.checked_sub(1).filter(|it| kept.contains(it)) else { return Ok(()) };
        (kept, confirmed.plan_read(last).map_err(io::Error::other)?)
    };
    let record = frame::decode(&mut read()?.0).ok_or(io::ErrorKind::InvalidData)?;
    let mut notes = load(topic).unwrap_or_default();
    notes.retain(|(offset, _)| offset + 1 == kept.start);
    notes.push((record.offset, digest(&record.bytes)));
    folder::save(&topic.child(FILE), &notes)
}
