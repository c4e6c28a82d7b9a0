//! A store in a folder. A PUT writes `name#n`, syncs it, renames it and syncs the folder.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use object_store::local::LocalFileSystem;

use super::adapter::Adapter;
use crate::ObjectStore;
use crate::name::ObjectName;
use crate::tuning::BACKEND;

pub(super) fn open(path: &Path) -> io::Result<Arc<dyn ObjectStore>> {
    create_durably(path)?;
    remove_abandoned_puts(path)?;
    Ok(Arc::new(Adapter(LocalFileSystem::new_with_prefix(path)?.with_fsync(true))))
}

fn create_durably(path: &Path) -> io::Result<()> {
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(path)?;
    path.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Deletes the temporary files of PUTs that crashed. No listing shows them, so clean-up would never
/// find them.
fn remove_abandoned_puts(path: &Path) -> io::Result<()> {
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let file_name = entry.file_name();
        let staged = file_name.to_str().and_then(|name| ObjectName::parse(name.split_once('#')?.0));
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if staged.is_some() && age() > Some(BACKEND.abandoned_put_age) {
            // Another process may have deleted it first.
            fs::remove_file(entry.path()).ok();
        }
    }
    Ok(())
}
