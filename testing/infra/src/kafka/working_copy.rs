//! Copies three brokers' data, so that Kafka can run on the copies and cut no confirmed record off.
//!
//! Kafka may elect a replica that has lost the end of its log, and then cuts the other two to match. So a
//! replica whose records a longer one also has is copied from that one. Replicas that have forked are left to
//! Kafka, which knows their leaders.
//!
//! Kafka also believes its indexes and its lists of offsets, which have no checksums. They are left out, and
//! it makes them anew.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use bytes::Buf;

/// The controllers' own log, of which each node keeps its own copy, with its vote.
const CONTROLLERS: &str = "__cluster_metadata-0";
const IDENTITY: &str = "meta.properties";

pub(super) fn make(brokers: &[PathBuf; 3], copies: &[PathBuf; 3]) -> anyhow::Result<()> {
    let mut partitions = BTreeSet::new();
    for (broker, copy) in brokers.iter().zip(copies) {
        ensure!(
            broker.join(IDENTITY).exists(),
            "{} has no data; run the earlier release's `up` until it is ready, which refills it",
            broker.display()
        );
        copy_files(broker, copy, |name| [IDENTITY, "bootstrap.checkpoint"].contains(&name))?;
        copy_files(&broker.join(CONTROLLERS), &copy.join(CONTROLLERS), |_| true)?;
        let is_partition = |name: &String| {
            name != CONTROLLERS
                && name.rsplit('-').next().is_some_and(|it| it.parse::<u32>().is_ok())
        };
        partitions.extend(names(broker)?.into_iter().filter(is_partition));
    }
    for name in partitions {
        let folders = brokers.each_ref().map(|broker| broker.join(&name));
        let replicas = [batches(&folders[0])?, batches(&folders[1])?, batches(&folders[2])?];
        for (node, copy) in copies.iter().enumerate() {
            let is_needed = |file: &str| {
                file.ends_with(".log")
                    || ["partition.metadata", "leader-epoch-checkpoint"].contains(&file)
            };
            copy_files(&folders[source(&replicas, node)], &copy.join(&name), is_needed)?;
        }
    }
    Ok(())
}

/// A replica's intact batches: by the offset after each, its leader's epoch and its checksum.
type Batches = BTreeMap<i64, (i32, u32)>;

/// The longest replica that continues this one.
fn source(replicas: &[Batches; 3], node: usize) -> usize {
    let continues = |other: &usize| {
        let (last, other) = (replicas[node].last_key_value(), &replicas[*other]);
        // The other may have been trimmed beyond this one's end.
        last.is_none_or(|(end, batch)| {
            other.get(end) == Some(batch) || other.keys().next().is_some_and(|first| first > end)
        })
    };
    let end = |other: &usize| (replicas[*other].keys().next_back(), *other == node);
    (0..3).filter(continues).max_by_key(end).unwrap_or(node)
}

/// Reads up to the first batch that is torn, damaged or missing.
fn batches(folder: &Path) -> io::Result<Batches> {
    let mut batches = Batches::new();
    for segment in names(folder)?.iter().filter(|name| name.ends_with(".log")) {
        let bytes = fs::read(folder.join(segment))?;
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let follows = |first| batches.keys().next_back().is_none_or(|end| *end == first);
            match next_batch(&mut rest) {
                Some((first, end, batch)) if follows(first) => batches.insert(end, batch),
                _ => return Ok(batches),
            };
        }
    }
    Ok(batches)
}

/// Its first offset, the offset after it, and its epoch and checksum.
fn next_batch(rest: &mut &[u8]) -> Option<(i64, i64, (i32, u32))> {
    let (first, length) = (rest.try_get_i64().ok()?, rest.try_get_u32().ok()?);
    let mut batch = rest.split_off(..length as usize)?;
    let (epoch, _magic) = (batch.try_get_i32().ok()?, batch.try_get_u8().ok()?);
    let checksum = batch.try_get_u32().ok().filter(|it| *it == crc_fast::crc32_iscsi(batch))?;
    let (_attributes, last) = (batch.try_get_u16().ok()?, batch.try_get_u32().ok()?);
    Some((first, first.checked_add(i64::from(last) + 1)?, (epoch, checksum)))
}

/// A folder that is missing has none.
fn names(folder: &Path) -> io::Result<BTreeSet<String>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeSet::new()),
        entries => entries?.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect(),
    }
}

fn copy_files(from: &Path, to: &Path, is_needed: impl Fn(&str) -> bool) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for name in names(from)?.iter().filter(|name| is_needed(name)) {
        fs::copy(from.join(name), to.join(name))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_is_replaced_only_by_one_that_continues_it() {
        // Each letter is a batch, and a dot one that was trimmed.
        let sources = |replicas: [&str; 3]| {
            let kept = |text: &str| {
                let batches = (1..).zip(text.chars()).filter(|it| it.1 != '.');
                batches.map(|(end, letter)| (end, (0, letter.into()))).collect()
            };
            [0, 1, 2].map(|node| source(&replicas.map(kept), node))
        };
        assert_eq!(sources(["abc", "abc", "..c"]), [0, 1, 2]);
        assert_eq!(sources(["a", "abc", ""]), [1, 1, 1]);
        assert_eq!(sources(["a", "abc", "..cd"]), [2, 2, 2]);
        assert_eq!(sources(["abx", "abcd", "ab"]), [0, 1, 1]);
    }
}
