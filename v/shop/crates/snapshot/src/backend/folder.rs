//! A store in a folder. A PUT writes `name#n`, syncs it, renames it and syncs the folder.
//!
//! A crash in a PUT leaves that file behind, with users' data in it. The `object_store` crate hides
//! such files, so listing and deleting are done here. Clean-up then finds them like any other garbage.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use async_trait::async_trait;
use bytes::Bytes;
use object_store::local::LocalFileSystem;
use tokio::task::spawn_blocking;

use super::adapter::Adapter;
use crate::{Error, Listed, ObjectStore, Part};

struct Folder {
    path: PathBuf,
    objects: Adapter<LocalFileSystem>,
}

pub(super) fn open(path: &Path) -> io::Result<Arc<dyn ObjectStore>> {
    epochwright_disk::create_folder(path)?;
    let objects = Adapter(LocalFileSystem::new_with_prefix(path)?.with_fsync(true));
    Ok(Arc::new(Folder { path: path.canonicalize()?, objects }))
}

#[async_trait]
impl ObjectStore for Folder {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.objects.put(name, bytes).await
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        self.objects.get(name, part).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        let path = self.path.clone();
        let listed = spawn_blocking(move || list(&path)).await.map_err(Error::unavailable)?;
        listed.map_err(Error::unavailable)
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        let path = self.path.join(name);
        let removed = spawn_blocking(move || epochwright_disk::remove(&path)).await;
        removed.map_err(Error::unavailable)?.map_err(Error::unavailable)
    }
}

fn list(folder: &Path) -> io::Result<Vec<Listed>> {
    let mut listed = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        match (entry.file_name().into_string(), entry.metadata()) {
            (Ok(name), Ok(file)) if !file.is_dir() => {
                listed.push(Listed { name, bytes: file.len() })
            }
            (_, Err(error)) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(listed)
}
