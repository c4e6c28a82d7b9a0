//! Values in a worker's folder that outlive its process, and are written without a system call.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::num::NonZero;
use std::path::Path;

use nix::sys::mman::{MapFlags, ProtFlags, mmap};

/// # Safety
///
/// `T` must be all atomic integers, so that any bytes are valid, whoever else writes them.
#[allow(unsafe_code)]
pub(super) unsafe fn map<T>(folder: &Path, name: &str) -> io::Result<&'static T> {
    let bytes = NonZero::new(size_of::<T>()).expect("it has an integer");
    std::fs::create_dir_all(folder)?;
    let path = folder.join(name);
    let mut file =
        File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    // Write the whole file now, so that a full disk shows as an error here and not as a signal
    // later.
    let mut content = Vec::new();
    file.read_to_end(&mut content)?;
    content.resize(bytes.get(), 0);
    file.rewind()?;
    file.write_all(&content)?;
    let access = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
    // SAFETY: the mapping is aligned to a page, lies within the file and is never unmapped.
    Ok(unsafe { mmap(None, bytes, access, MapFlags::MAP_SHARED, file, 0)?.cast().as_ref() })
}
