//! A store in a folder. A PUT writes `name#n`, syncs it, renames it and syncs the folder.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use object_store::local::LocalFileSystem;

use super::adapter::Adapter;
use crate::ObjectStore;
use crate::name::ObjectName;

/// Other processes share the folder, so a younger file may still be on its way.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);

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

/// A crash in a PUT leaves a file that no listing shows, and so no clean-up would find.
fn remove_abandoned_puts(path: &Path) -> io::Result<()> {
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let file_name = entry.file_name();
        let staged = file_name.to_str().and_then(|name| ObjectName::parse(name.split_once('#')?.0));
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if staged.is_some() && age() > Some(ABANDONED_AFTER) {
            // Another process may have been first.
            fs::remove_file(entry.path()).ok();
        }
    }
    Ok(())
}
