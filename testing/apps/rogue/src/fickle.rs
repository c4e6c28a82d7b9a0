//! Functions whose results differ each time that they run, or in each process.

use std::collections::HashSet;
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

    pub fn recall(&self) -> String {
        self.seen.clone()
    }
}
