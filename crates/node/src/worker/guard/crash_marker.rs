//! A [`CallSlot`] in a memory-mapped file. It outlives the process, and writing it needs no system
//! call.

use std::fs::File;
use std::io::{Read, Seek, Write};
use std::num::NonZero;
use std::ops::Deref;
use std::path::Path;

use nix::sys::mman::{MapFlags, ProtFlags, mmap};

use super::CallSlot;

const BYTES: NonZero<usize> = NonZero::new(size_of::<CallSlot>()).unwrap();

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
    std::fs::create_dir_all(folder)?;
    let path = folder.join("running-call");
    let mut file =
        File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    // Write the whole file now, so that a full disk shows as an error here and not as a signal
    // later.
    let mut content = Vec::new();
    file.read_to_end(&mut content)?;
    content.resize(BYTES.get(), 0);
    file.rewind()?;
    file.write_all(&content)?;
    let access = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
    // SAFETY: the mapping is aligned to a page, lies within the file and is never unmapped. A slot
    // is all atomic integers, so any bytes are valid, whoever else writes them.
    Ok(unsafe { mmap(None, BYTES, access, MapFlags::MAP_SHARED, file, 0)?.cast().as_ref() })
}
