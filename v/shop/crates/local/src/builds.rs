//! The copies of the application that `up` keeps in a cluster's folder.
//!
//! Only the version that ran an epoch can recover it, but people rebuild, edit and replace their
//! programs while a cluster runs or lies crashed. So the nodes run from a copy in `builds/VERSION`: of
//! the executable, or of the code that an interpreter has loaded.
//!
//! Invariants:
//! - A copy is durable before any worker of its version starts.
//! - It is removed only once another version has made a later cut. That version has recovered the
//!   state without it, and so can do that again.
//! - Nothing in a copy names the cluster's folder, which may be moved.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use nix::unistd::{AccessFlags, access};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::Program;
use crate::folder::{read_json, write_json};
use crate::program::{SOURCES, SOURCES_OPTION};

const FOLDER: &str = "builds";
/// It is written last, so a copy that has it is whole.
const RECORD_FILE: &str = "build.json";

#[derive(Serialize, Deserialize)]
struct Record {
    /// The name of the copy.
    file: String,
    /// What runs the copy, unless that is an executable.
    interpreter: Option<Program>,
}

/// Copies this process's program, whose version has this hash, into the cluster's folder `dir`.
/// Returns the program that its nodes should run, and a lock that keeps the copy from being removed.
pub(crate) fn keep_own(dir: &Path, version: u64) -> anyhow::Result<(Program, File)> {
    let folder = folder(&dir.canonicalize()?, version);
    let keep = || {
        let (lock, record) = (create_locked(&folder)?, copy_own(&folder)?);
        write_json(&folder.join(RECORD_FILE), &record).map(|()| (record, lock))
    };
    let (record, lock) =
        keep().with_context(|| format!("cannot copy this program to {}", folder.display()))?;
    if record.interpreter.is_none()
        && access(&folder.join(&record.file), AccessFlags::X_OK).is_err()
    {
        warn!(
            "programs cannot run from {}, so the nodes run this one's own file; do not replace it \
             until the cluster has stopped",
            folder.display()
        );
        return Ok((Program::own()?, lock));
    }
    Ok((record.program_in(&folder), lock))
}

fn create_locked(folder: &Path) -> io::Result<File> {
    loop {
        epochwright_disk::create_folder(folder)?;
        let lock = File::open(folder)?;
        lock.lock()?;
        // Whoever had the lock may have removed the folder.
        if folder.exists() {
            return Ok(lock);
        }
    }
}

fn copy_own(folder: &Path) -> io::Result<Record> {
    let own = Program::own()?;
    if let Some((file, bytes)) = SOURCES.get() {
        // The application's data files and settings are in it, and may hold secrets.
        epochwright_disk::replace(&folder.join(file), bytes, epochwright_disk::PRIVATE)?;
        return Ok(Record { file: file.clone(), interpreter: Some(own) });
    }
    let file = own.path.trim_end_matches(" (deleted)").rsplit('/').next().unwrap_or_default();
    let path = folder.join(file);
    if !path.exists() {
        // This is the running executable, even if a later build has taken its path.
        let draft = path.with_added_extension("draft");
        fs::copy("/proc/self/exe", &draft).inspect_err(|_| drop(fs::remove_file(&draft)))?;
        epochwright_disk::publish(&File::open(&draft)?, &draft, &path)?;
    }
    Ok(Record { file: file.into(), interpreter: None })
}

/// The copy of the version with this hash, if `dir` has one.
pub(crate) fn find(dir: &Path, version: u64) -> anyhow::Result<Option<Program>> {
    let folder = folder(dir, version);
    Ok(read_json::<Record>(&folder.join(RECORD_FILE))?.map(|record| record.program_in(&folder)))
}

/// Removes the other copies, except those of `upgrade` commands that are still running. Call this only
/// when `version` makes the cuts, and no other has workers.
pub(crate) fn keep_only(dir: &Path, version: u64) {
    let entries = fs::read_dir(dir.join(FOLDER)).into_iter().flatten().flatten();
    let versions = entries.filter_map(|entry| {
        let version = u64::from_str_radix(entry.file_name().to_str()?, 16).ok()?;
        (entry.path() == folder(dir, version)).then_some(version)
    });
    for other in versions.filter(|other| *other != version).map(|other| folder(dir, other)) {
        if let Ok(lock) = File::open(&other)
            && lock.try_lock().is_ok()
            && let Err(error) = fs::remove_dir_all(&other)
        {
            warn!("cannot remove {}, which is no longer needed: {error}", other.display());
        }
    }
}

fn folder(dir: &Path, version: u64) -> PathBuf {
    dir.join(FOLDER).join(format!("{version:016x}"))
}

impl Record {
    fn program_in(self, folder: &Path) -> Program {
        let path = folder.join(self.file);
        let Some(mut program) = self.interpreter else { return Program::from(&path) };
        program.arguments.push(format!("{SOURCES_OPTION}{}", path.display()));
        program
    }
}
