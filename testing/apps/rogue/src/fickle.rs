//! Functions whose results differ each time that they run, or in each process.

use std::collections::{HashMap, HashSet};
use std::fs::OpenOptions;
use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use epochwright::{Result, SortedMap, abort, entity, functions};

/// `main` fills it, so it is the same in a second run.
pub(crate) static PROCESS: LazyLock<u32> = LazyLock::new(std::process::id);
static RUNS: AtomicU64 = AtomicU64::new(0);

#[entity]
pub struct Fickle {
    seen: String,
    balance: i64,
    tally: SortedMap<u64, u64>,
}

/// Each run gets another number.
fn below(limit: usize) -> usize {
    RandomState::new().hash_one(0) as usize % limit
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

    /// Writes about so many bytes ten times a second, for ever.
    pub fn keep_filling(&mut self, bytes: usize) {
        self.fill("/dev/null", bytes);
        self.balance += 1;
        self.after(Duration::from_millis(100)).keep_filling(bytes);
    }

    pub fn fill_others_later(&mut self, runs: String, others: u32) {
        self.after(Duration::ZERO).fill_others(runs, others);
    }

    /// Writes about 900 kB to each.
    pub fn fill_others(&mut self, runs: String, others: u32) -> Result<()> {
        self.balance += 1;
        (0..others).try_for_each(|key| self.entity::<Fickle>(&key.to_string()).fill(&runs, 900_000))
    }

    /// Pays a random sum to each, and returns and emits the sums. It does so again `later` times.
    pub fn pay(&mut self, to: Vec<String>, asks: bool, later: u8) -> Result<Vec<(String, i64)>> {
        let mut sums = Vec::new();
        for key in HashSet::<&String>::from_iter(&to) {
            let (payee, mut sum) = (self.entity::<Fickle>(key), below(3) as i64);
            if asks {
                sum = payee.take_some()?;
            } else {
                payee.credit(sum)?;
            }
            self.balance -= sum;
            sums.push((key.clone(), sum));
        }
        self.emit("payments", &sums);
        if later > 0 {
            self.after(Duration::ZERO).pay(to, asks, later - 1);
        }
        Ok(sums)
    }

    pub fn take_some(&mut self) -> Result<i64> {
        if below(20) == 0 {
            return abort("moody", "not this time");
        }
        let sum = below(3) as i64;
        self.balance += sum;
        Ok(sum)
    }

    pub fn credit(&mut self, sum: i64) {
        self.balance += sum;
    }

    pub fn balance(&self) -> i64 {
        self.balance
    }

    pub fn open_tally(&mut self, entries: u64) {
        (0..entries).for_each(|key| self.tally.insert(key, 0));
    }

    /// Each run goes to other entries of the map.
    pub fn walk(&mut self) -> u64 {
        let mut last = 0;
        for _ in 0..8 {
            let key = below(self.tally.len()) as u64;
            last = self.tally.get(key).unwrap_or_default() + 1;
            self.tally.insert(key, last);
        }
        last
    }

    pub fn walk_in(&self, others: &[String]) -> Result<u64> {
        others.iter().map(|key| self.entity::<Fickle>(key).walk()).sum()
    }

    pub fn length(&self) -> usize {
        self.seen.len()
    }

    pub fn recall(&self) -> String {
        self.seen.clone()
    }
}
