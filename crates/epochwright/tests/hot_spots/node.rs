//! An entity with one function for each kind of hard workload, and the clock that they advance.

use std::cell::Cell;
use std::hint::black_box;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use epochwright::{Result, abort, all, entity, functions};
use epochwright_engine::{Monitor, Running};

/// What one step of a scan takes.
pub(crate) const READ: Duration = Duration::from_micros(20);

thread_local! {
    /// The stack that `dig` needs in this process beyond what it is asked for, as for a cold cache.
    pub(crate) static EXTRA_KIB: Cell<usize> = const { Cell::new(0) };
    /// The same, but only until `dig` has once got that far, as for a cache that it fills.
    pub(crate) static FILLING_KIB: Cell<usize> = const { Cell::new(0) };
    /// Time passes only between steps, and where a function says so.
    pub(crate) static CLOCK: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static ISOLATED_RETRIES: Cell<bool> = const { Cell::new(false) };
}

pub(crate) struct Watch;

impl Monitor for Watch {
    fn elapsed(&self) -> Duration {
        CLOCK.get()
    }

    fn enter(&self, running: Running) {
        ISOLATED_RETRIES.set(running.is_isolated_retry);
    }
}

#[entity]
pub struct Node {
    value: u64,
    text: String,
    title: String,
}

#[functions]
impl Node {
    /// Emits the payment itself, or has the payee emit the amount or its new total.
    pub fn pay_aloud(&mut self, to: &str, emits: &str) -> Result<()> {
        if emits == "root" {
            self.emit("payments", 1);
        }
        self.entity::<Node>(to).add_aloud(emits)
    }

    pub fn add_aloud(&mut self, emits: &str) {
        self.value += 1;
        match emits {
            "amount" => self.emit("payments", 1),
            "total" => self.emit("payments", self.value),
            _ => {}
        }
    }

    /// Uses a field with `kib` of stack in use, and goes on even if that unwinds.
    pub fn dig(&mut self, kib: usize) {
        let top = 0u8;
        let bottom = (&raw const top).addr() - ((kib + EXTRA_KIB.get() + FILLING_KIB.get()) << 10);
        if catch_unwind(AssertUnwindSafe(|| descend(bottom, &mut || self.value += 1))).is_ok() {
            FILLING_KIB.set(0);
        }
    }

    pub fn dig_at(&self, other: &str, kib: usize) -> Result<()> {
        self.entity::<Node>(other).dig(kib)
    }

    pub fn add(&mut self, amount: u64) {
        self.value += amount;
    }

    pub fn get(&self) -> u64 {
        self.value
    }

    pub fn mix(&mut self, with: u64) -> u64 {
        self.value = (self.value * 31 + with + 1) % 1_000_003;
        self.value
    }

    pub fn pay(&mut self, to: &str) -> Result<()> {
        self.value += 1;
        self.entity::<Node>(to).add(1)
    }

    /// It reads, so its owner must run it.
    pub fn add_if_room(&mut self, amount: u64) {
        self.value = self.value.saturating_add(amount);
    }

    pub fn pay_if_room(&mut self, to: &str) -> Result<()> {
        self.entity::<Node>(to).add_if_room(1)
    }

    pub fn require_open(&self) -> Result<()> {
        if self.value > 0 { abort("closed", "") } else { Ok(()) }
    }

    pub fn enter(&mut self, gate: &str) -> Result<()> {
        self.value += 1;
        self.entity::<Node>(gate).require_open()
    }

    pub fn pay_and_abort(&mut self, to: &str) -> Result<()> {
        self.entity::<Node>(to).add(1)?;
        self.entity::<Node>(&format!("guard of {}", self.key())).refuse()
    }

    /// Its second run never comes to the payee.
    pub fn pay_if_allowed(&mut self, to: &str) -> Result<()> {
        self.entity::<Node>(&format!("guard of {}", self.key())).refuse()?;
        self.pay(to)
    }

    /// The next number, unless `size` have been taken.
    pub fn take(&mut self, size: u64) -> Option<u64> {
        (self.value < size).then(|| {
            self.value += 1;
            self.value
        })
    }

    /// Buys a number from the first pool that has one left. A key that ends in `!` cannot pay.
    pub fn buy(&mut self, size: u64) -> Result<u64> {
        let mut pool = 0;
        let number = loop {
            match self.entity::<Node>(&format!("pool {pool}")).take(size)? {
                Some(number) => break pool * size + number,
                None => pool += 1,
            }
        };
        self.entity::<Node>(&format!("card of {}", self.key())).charge()?;
        self.entity::<Node>(&format!("ticket {number}")).issue()?;
        Ok(number)
    }

    pub fn title(&self) -> String {
        self.title.clone()
    }

    pub fn rename(&mut self, title: String) {
        self.title = title;
    }

    /// Uses an answer of an entity that it also writes, as a purchase does with a show's price.
    pub fn visit(&mut self, show: &str) -> Result<()> {
        self.text = self.entity::<Node>(show).title()?;
        self.entity::<Node>(show).add(1)
    }

    pub fn charge(&mut self) -> Result<()> {
        if self.key().ends_with('!') {
            return abort("declined", "");
        }
        self.value += 1;
        Ok(())
    }

    pub fn issue(&mut self) -> Result<()> {
        self.require_open()?;
        self.value = 1;
        Ok(())
    }

    /// Each call needs the whole of the one before.
    pub fn entangle(&mut self, other: &str) -> Result<u64> {
        self.value = self.entity::<Node>(other).mix(self.value)?;
        Ok(self.value)
    }

    /// Also reads an entity that every such call reads.
    pub fn entangle_by_rate(&mut self, other: &str) -> Result<u64> {
        self.value += self.entity::<Node>("rate").get()?;
        self.entangle(other)
    }

    pub fn gather(&self, count: u64) -> Result<u64> {
        Ok(all((0..count).map(|n| self.entity::<Node>(&n.to_string()).get()))?.iter().sum())
    }

    pub fn scan(&self, count: u64) -> Result<u64> {
        (0..count).map(|n| self.entity::<Node>(&n.to_string()).get()).sum()
    }

    /// Moves a cursor to the next node that holds something.
    pub fn advance(&mut self) -> Result<u64> {
        loop {
            self.value += 1;
            CLOCK.set(CLOCK.get() + READ);
            if self.entity::<Node>(&self.value.to_string()).get()? > 0 {
                return Ok(self.value);
            }
        }
    }

    /// Follows a linked list, whose next key cannot be guessed.
    pub fn chase(&self, hops: u64) -> Result<u64> {
        (0..hops).try_fold(0, |at: u64, _| self.entity::<Node>(&at.to_string()).get())
    }

    /// Takes a millisecond.
    pub fn toil(&mut self) -> u64 {
        CLOCK.set(CLOCK.get() + Duration::from_millis(1));
        self.mix(0)
    }

    pub fn work(&self, millis: u64) {
        CLOCK.set(CLOCK.get() + Duration::from_millis(millis));
    }

    /// Reads a path of nodes whose keys all depend on the pointer.
    pub fn follow(&self, hops: u64) -> Result<()> {
        let mut at = self.entity::<Node>("pointer").get()?;
        for _ in 0..hops {
            at = self.entity::<Node>(&format!("at {at}")).scramble()?;
        }
        Ok(())
    }

    pub fn scramble(&self) -> u64 {
        self.key().bytes().fold(0, |hash: u64, byte| hash.wrapping_mul(31) ^ u64::from(byte))
    }

    pub fn boast(&self, bytes: usize) -> String {
        "x".repeat(bytes)
    }

    /// Has other nodes write large values, by calls that are small and whose results are not used.
    pub fn plant(&self, on: u64, bytes: usize) -> Result<()> {
        (0..on).try_for_each(|n| self.entity::<Node>(&format!("{n} of {}", self.key())).grow(bytes))
    }

    /// Makes the same call to `other` whatever it holds, but is far larger once it holds something.
    pub fn swell(&self, other: &str) -> Result<()> {
        for _ in 0..14 * self.value {
            let text = self.entity::<Node>(self.key()).boast(4_000_000)?;
            assert!(!text.is_empty());
        }
        self.entity::<Node>(other).grow(15_000_000)
    }

    pub fn grow(&mut self, bytes: usize) {
        self.text = "x".repeat(bytes);
    }

    pub fn name(&mut self, bytes: usize) {
        self.title = "x".repeat(bytes);
    }

    pub fn title_bytes(&self) -> usize {
        self.title.len()
    }

    pub fn all_bytes(&self) -> usize {
        self.title.len() + self.text.len()
    }

    pub fn scan_titles(&self, count: u64) -> Result<usize> {
        (0..count).map(|n| self.entity::<Node>(&n.to_string()).title_bytes()).sum()
    }

    pub fn read_titles(&self, count: u64) -> Result<usize> {
        let titles = (0..count).map(|n| self.entity::<Node>(&n.to_string()).title_bytes());
        Ok(all(titles)?.iter().sum())
    }

    pub fn read_all(&self, of: &str) -> Result<usize> {
        self.entity::<Node>(of).all_bytes()
    }

    pub fn employ(&self, count: u64, millis: u64) -> Result<()> {
        (0..count).try_for_each(|n| self.entity::<Node>(&n.to_string()).work(millis))
    }

    pub fn complain(&self, bytes: usize) -> Result<()> {
        abort("refused", "x".repeat(bytes))
    }

    pub fn delegate(&self, to: &str) -> Result<u64> {
        self.entity::<Node>(to).toil()
    }

    pub fn refuse(&self) -> Result<()> {
        abort("refused", "always")
    }

    pub fn guarded(&self) -> Result<()> {
        assert!(ISOLATED_RETRIES.get());
        self.entity::<Node>("guard").refuse()?;
        std::process::abort()
    }

    pub fn recurse(&self) -> Result<()> {
        self.entity::<Node>(&format!("{}", self.random())).recurse()
    }
}

fn descend(address: usize, then: &mut dyn FnMut()) {
    let frame = black_box([0u8; 4096]);
    if frame.as_ptr().addr() < address {
        then()
    } else {
        descend(address, then)
    }
    black_box(&frame);
}
