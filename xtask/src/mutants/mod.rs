//! Tests the tests: plants known bugs in copies of the sources, one at a time, and expects each to be found.
//!
//! Each file in `bugs` has the bugs of one area, and names the seeds or the tests that must find them.
//! A search stops at the first failure. That seed or test program then runs without the bug, and must pass.
//!
//! A copy needs minutes of CPU time for its first build, and seconds for each later one. So each copy
//! builds only one set of programs, and keeps its build folder from run to run.

mod bugs;
mod copy;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, ensure};

use self::copy::SourceCopy;

/// A copy mostly waits for one thread of the compiler, but its searches can use any number.
const CORES_PER_COPY: usize = 4;
/// A copy's first build costs about as much as this many bugs, so fewer do not earn another copy.
const BUGS_PER_COPY: usize = 7;

struct Area {
    name: &'static str,
    finder: Finder,
    mutants: &'static [Mutant],
}

struct Mutant {
    bug: &'static str,
    /// A file in `crates`, some text that occurs in it once, and what to put in its place.
    edits: &'static [(&'static str, &'static str, &'static str)],
}

#[derive(Clone, Copy)]
enum Finder {
    /// The simulator's runs with these flags, from this seed on.
    Seeds { flags: &'static str, first: u64 },
    /// The tests that these arguments of `cargo test` select.
    Tests(&'static str),
}

impl Finder {
    /// The arguments with which cargo builds its programs.
    fn build(self) -> String {
        match self {
            Self::Seeds { .. } => "build --package epochwright-sim".into(),
            Self::Tests(selection) => format!("test --no-run {selection}"),
        }
    }
}

#[derive(clap::Args)]
pub(crate) struct Mutants {
    /// Plant only the bugs whose area or description contains this text
    #[arg(long, value_name = "TEXT")]
    only: Option<String>,
    /// Plant only one part of the bugs, such as 2/6 for the second sixth
    #[arg(long, value_name = "K/N", default_value = "1/1", value_parser = parse_shard)]
    shard: (usize, usize),
    /// The most copies that build the same programs. Each takes 1 GB [default: a quarter of the cores]
    #[arg(long)]
    copies: Option<NonZeroUsize>,
    /// How many seeds may pass before a bug counts as not found
    #[arg(long, default_value_t = 2000)]
    seeds: u64,
}

fn parse_shard(text: &str) -> anyhow::Result<(usize, usize)> {
    let (part, parts) = text.split_once('/').context("it must look like 2/6")?;
    let (part, parts) = (part.parse()?, parts.parse()?);
    ensure!((1..=parts).contains(&part), "there is no part {part} of {parts}");
    Ok((part, parts))
}

type Planted = (&'static Area, &'static Mutant);

fn all() -> impl Iterator<Item = Planted> {
    bugs::AREAS.iter().flat_map(|area| area.mutants.iter().map(move |mutant| (area, mutant)))
}

impl Mutants {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let (started, chosen) = (Instant::now(), self.choose());
        ensure!(!chosen.is_empty(), "no planted bug was chosen");
        let mut queues = BTreeMap::<_, Vec<_>>::new();
        for &(area, mutant) in chosen.iter().rev() {
            queues.entry(area.finder.build()).or_default().push((area, mutant));
        }
        let cores = std::thread::available_parallelism()?.get();
        let copies = self.copies.map_or(cores.div_ceil(CORES_PER_COPY), NonZeroUsize::get);
        let queues = Vec::from_iter(queues.into_values().map(|it| (it.clone(), Mutex::new(it))));
        let missed = std::thread::scope(|threads| {
            let mut running = Vec::new();
            for (planted, queue) in &queues {
                let (area, this) = (planted[0].0, &self);
                let name = match area.finder {
                    Finder::Seeds { .. } => "simulator",
                    Finder::Tests(_) => area.name,
                };
                for number in 0..copies.min(planted.len().div_ceil(BUGS_PER_COPY)) {
                    let name = format!("{name}-{number}");
                    running.push(threads.spawn(move || this.work(&name, area.finder, queue)));
                }
            }
            let ended = running.into_iter().map(|it| it.join().expect("no copy panics"));
            ended.collect::<anyhow::Result<Vec<_>>>().map(|missed| missed.concat())
        })?;
        let (planted, found) = (chosen.len(), chosen.len() - missed.len());
        println!("\n{found} of {planted} planted bugs were found, in {:.0?}.", started.elapsed());
        ensure!(missed.is_empty(), "these were not:\n{}", missed.join("\n"));
        Ok(())
    }

    /// A shard is a stretch of neighbours, since those need the same builds.
    fn choose(&self) -> Vec<Planted> {
        let (text, (part, parts)) = (self.only.as_deref().unwrap_or(""), self.shard);
        let matches = |(area, it): &Planted| area.name.contains(text) || it.bug.contains(text);
        let chosen = Vec::from_iter(all().filter(matches));
        chosen[chosen.len() * (part - 1) / parts..chosen.len() * part / parts].to_vec()
    }

    /// Plants the bugs of a queue in one copy until none is left. Returns those that were not found.
    fn work(
        &self,
        name: &str,
        finder: Finder,
        queue: &Mutex<Vec<Planted>>,
    ) -> anyhow::Result<Vec<String>> {
        let folder = crate::target_dir()?.join("mutants").join(name);
        let mut copy = SourceCopy::new(&folder, finder)?;
        let (next, mut missed) = (|| queue.lock().expect("no copy panics").pop(), Vec::new());
        while let Some((area, mutant)) = next() {
            let (started, title) = (Instant::now(), format!("{}: {}", area.name, mutant.bug));
            let outcome = match copy.find(mutant, area.finder, self.seeds) {
                Ok(failure) => format!("{failure:.160}"),
                Err(error) => {
                    missed.push(title.clone());
                    format!("NOT FOUND: {error:#}")
                }
            };
            println!("{title} ({:.0?})\n    {outcome}", started.elapsed());
        }
        Ok(missed)
    }
}

/// Fails if a bug's edits no longer apply to the sources under `root`.
pub(crate) fn check_edits(root: &std::path::Path) -> anyhow::Result<()> {
    let errors = all().filter_map(|(_, mutant)| copy::edit(root, mutant).err());
    let errors = Vec::from_iter(errors.map(|error| format!("{error:#}")));
    ensure!(errors.is_empty(), "some bugs cannot be planted: {errors:#?}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    #[test]
    fn every_bug_can_be_planted_in_the_present_sources() {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
        check_edits(&root).unwrap();
    }

    #[test]
    fn the_shards_have_each_bug_once() {
        let shard = |part| Mutants { only: None, shard: (part, 7), copies: None, seeds: 0 };
        let chosen = (1..=7).flat_map(|part| shard(part).choose());
        assert!(chosen.map(|(_, it)| it.bug).eq(all().map(|(_, it)| it.bug)));
    }
}
