//! Functions whose results differ each time that they run, or in each process.

use std::collections::{HashMap, HashSet};
use std::fs::OpenOptions;
use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use epochwright::{Result, entity, functions};

/// `main` fills it, so it is the same in a second run.
pub(crate) static PROCESS: LazyLock<u32> = LazyLock::new(std::process::id);
static RUNS: AtomicU64 = AtomicU64::new(0);

#[entity]
pub struct Fickle {
    seen: String,
}

#[functions]
impl Fickle {
    pub fn note(&mut self, source: &str) -> String {
        self.seen = match source {
            "hasher" => format!("{:?}", HashSet::<u8>::from_iter(0..20)),
            "clock" => format!("{:?}", SystemTime::now()),
            "environment" => std::env::var("ROGUE_MOOD").unwrap_or_default(),
            "file" => std::fs::read_to_string("/proc/self/stat").unwrap(),
            "counter" => RUNS.fetch_add(u64::from(*PROCESS), Ordering::Relaxed).to_string(),
            "process" => PROCESS.to_string(),
            "address" => format!("{:p}", &RUNS),
            _ => unreachable!("no such source"),
        };
        self.seen.clone()
    }

    /// Has other entities note it too, and keeps what they return.
    pub fn share(&mut self, source: &str, with: &[String]) -> Result<String> {
        let own = self.note(source);
        let each = with.iter().map(|key| self.entity::<Fickle>(key).note(source));
        self.seen = each.collect::<Result<Vec<_>>>()?.join("|") + "|" + &own;
        Ok(self.seen.clone())
    }

    /// Each run passes other bytes, and gets others back.
    pub fn relay(&self, to: &str, counts: HashMap<String, u8>) -> Result<HashMap<String, u8>> {
        self.entity::<Fickle>(to).echo(counts)
    }

    pub fn echo(&mut self, counts: HashMap<String, u8>) -> HashMap<String, u8> {
        self.seen = format!("{counts:?}");
        counts
    }

    /// Each run calls another entity. Returns its key, and what it has noted.
    pub fn scatter(&self) -> Result<(String, String)> {
        let key = format!("{:?}", SystemTime::now());
        let seen = self.entity::<Fickle>(&key).note("clock")?;
        Ok((key, seen))
    }

    /// Counts its runs in a file, and writes about so many bytes that do not compress well.
    pub fn fill(&mut self, runs: &str, bytes: usize) {
        let mut file = OpenOptions::new().create(true).append(true).open(runs).unwrap();
        file.write_all(b".").unwrap();
        let hasher = RandomState::new();
        self.seen = String::from_iter((0..bytes / 19).map(|n| hasher.hash_one(n).to_string()));
    }

    pub fn length(&self) -> usize {
        self.seen.len()
    }

    pub fn recall(&self) -> String {
        self.seen.clone()
    }
}
