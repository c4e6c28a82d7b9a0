//! A [`CallSlot`] in a memory-mapped file. It outlives the process, and writing it needs no system
//! call.

use std::ops::Deref;
use std::path::Path;

use super::CallSlot;
use crate::worker::mapped_file;

pub(super) struct CrashMarker(&'static CallSlot);

impl CrashMarker {
    /// If the disk is full or broken, the marker is kept only in memory.
    pub(super) fn open(folder: &Path) -> Self {
        Self(map(folder).unwrap_or_else(|error| {
            tracing::warn!(
                "cannot write to --data-dir {} ({error}), so this worker cannot report a call that \
                 gets it killed",
                folder.display()
            );
            Box::leak(Box::default())
        }))
    }
}

impl Deref for CrashMarker {
    type Target = CallSlot;

    fn deref(&self) -> &CallSlot {
        self.0
    }
}

#[allow(unsafe_code)]
fn map(folder: &Path) -> std::io::Result<&'static CallSlot> {
    // SAFETY: a slot is all atomic integers.
    unsafe { mapped_file::map(folder, "running-call") }
}
