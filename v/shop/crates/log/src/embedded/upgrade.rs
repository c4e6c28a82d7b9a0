//! Binds the files of a log of format 1 to that log, so that no other log takes them for its own.
//!
//! Only the checksum of each file's first frame changes. That is one write within a sector, so a crash
//! leaves each file bound or unbound, and the upgrade can be run again.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;

use super::frame;
use super::log_path::LogPath;

/// More than any first frame has.
const FIRST_FRAME_BYTES: u64 = 1 << 20;

/// Binds the file at this unbound path, or all in the folder. A damaged file is left as it is.
pub(super) fn bind(path: &LogPath, nonce: u64) -> io::Result<()> {
    match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Ok(metadata) if metadata.is_dir() => fs::read_dir(path)?
            .try_for_each(|entry| bind(&path.child(&entry?.file_name().to_string_lossy()), nonce)),
        found => found.and_then(|_| bind_file(path, &path.of_log(nonce))),
    }
}

fn bind_file(unbound: &LogPath, bound: &LogPath) -> io::Result<()> {
    let (file, mut start) = (File::options().read(true).write(true).open(unbound)?, Vec::new());
    (&file).take(FIRST_FRAME_BYTES).read_to_end(&mut start)?;
    // One that is already bound is written again, since the last attempt's sync may have failed.
    for path in [unbound, bound] {
        let mut contents = start.clone();
        path.toggle_binding(&mut contents);
        if frame::decode(&mut contents.clone().into()).is_some() {
            bound.toggle_binding(&mut contents);
            file.write_all_at(&contents[..frame::HEADER_BYTES], 0)?;
            return file.sync_data();
        }
    }
    Ok(())
}
