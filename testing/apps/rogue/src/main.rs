//! An application that misbehaves on purpose, on a machine that does too.

#![allow(unsafe_code, unreachable_pub)]

mod chatty;
mod fickle;
mod gated;
mod helper;
mod machine;

use std::hint::black_box;
use std::sync::LazyLock;
use std::thread;
use std::time::Duration;

use chatty::Chatty;
use epochwright::{Result, application, entity, functions, value};
use fickle::Fickle;
use gated::Gated;
use helper::Helper;
use nix::sys::signal::{Signal, kill, raise};
use nix::time::ClockId;
use nix::unistd::Pid;

#[entity]
pub struct Rogue {
    count: i64,
    text: String,
}

#[functions]
impl Rogue {
    pub fn add(&mut self) -> i64 {
        self.count += 1;
        self.count
    }

    /// Counts up to the count of its own leader, which is never behind it.
    pub fn catch_up(&mut self) -> Result<i64> {
        let end = self.entity::<Rogue>(&format!("{}-leader", self.key())).look("none")?;
        while self.count != end {
            self.count = black_box(self.count + 1);
        }
        Ok(self.count)
    }

    pub fn time(&self) -> u64 {
        self.now()
    }

    pub fn add_later(&mut self, seconds: u64) {
        self.count += 1;
        self.after(Duration::from_secs(seconds)).add();
    }

    /// Adds 1, and then misbehaves.
    pub fn commit(&mut self, vice: &str) -> Result<()> {
        self.count += 1;
        indulge(vice);
        Ok(())
    }

    /// Adds 1 to the count that it found before it misbehaved.
    pub fn add_slowly(&mut self, vice: &str) -> i64 {
        let before = self.count;
        indulge(vice);
        self.count = before + 1;
        self.count
    }

    pub fn add_slowly_at_a_time(&mut self, vice: &str) -> i64 {
        self.text = self.now().to_string();
        self.add_slowly(vice)
    }

    /// Misbehaves, and changes nothing.
    pub fn look(&self, vice: &str) -> i64 {
        indulge(vice);
        self.count
    }

    /// Reads many entities, each only once the one before has answered, and then misbehaves.
    pub fn survey(&self, count: u32, vice: &str) -> Result<()> {
        for key in 0..count {
            self.entity::<Rogue>(&key.to_string()).look("none")?;
        }
        indulge(vice);
        Ok(())
    }

    /// Misbehaves, and then follows the keys that entities keep, which cannot be guessed.
    pub fn wander(&self, from: &str, vice: &str) -> Result<()> {
        indulge(vice);
        let mut key = from.to_owned();
        while !key.is_empty() {
            key = self.entity::<Rogue>(&key).kept()?;
        }
        Ok(())
    }

    /// Uses the result of an entity that misbehaves.
    pub fn consult(&self, vice: &str) -> Result<i64> {
        Ok(self.entity::<Rogue>("adviser").look(vice)? + self.entity::<Rogue>("tally").add()?)
    }

    /// A correct but slow function. It writes its process ID to `file`, so that a test can kill or
    /// freeze it while it runs.
    pub fn toil(&mut self, file: &str) -> i64 {
        std::fs::write(file, std::process::id().to_string()).unwrap();
        compute(Duration::from_millis(600));
        self.count += 1;
        self.count
    }

    pub fn gamble(&mut self) -> i64 {
        self.count = ClockId::CLOCK_MONOTONIC.now().unwrap().tv_nsec();
        self.count
    }

    pub fn keep(&mut self, text: String) {
        self.text = text;
    }

    pub fn kept(&self) -> String {
        self.text.clone()
    }
}

/// It is older than any call, as the threads of a library's pool are.
static POOL: LazyLock<Helper> = LazyLock::new(Helper::start);

fn compute(time: Duration) {
    let cpu = || Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap());
    let start = cpu();
    while cpu() - start < time {}
}

fn indulge(vice: &str) {
    match vice {
        "none" => {}
        "ponder" => compute(Duration::from_millis(20)),
        "nod" => thread::sleep(Duration::from_millis(20)),
        "doze" => thread::sleep(Duration::from_millis(600)),
        "spin" => loop {
            std::hint::spin_loop();
        },
        "block" => {
            let _held = std::io::stderr().lock();
            loop {
                thread::park();
            }
        }
        "hoard" => loop {
            black_box(vec![1u8; 1 << 20].leak());
            thread::sleep(Duration::from_micros(100));
        },
        "leak" => _ = thread::spawn(|| _ = black_box(vec![1u8; 420 << 20].leak())),
        "abort" => std::process::abort(),
        "exit" => std::process::exit(0),
        "overflow" => _ = descend(0),
        // SAFETY: none. This is meant to crash.
        "fault" => unsafe { black_box(std::ptr::dangling_mut::<u64>()).write_volatile(1) },
        "kill" => raise(Signal::SIGKILL).unwrap(),
        // SAFETY: it has no preconditions.
        "vanish" => unsafe { nix::libc::_exit(3) },
        "signal" => raise(Signal::SIGALRM).unwrap(),
        "interrupt" => raise(Signal::SIGINT).unwrap(),
        "signal the process" => {
            kill(Pid::this(), Signal::SIGABRT).unwrap();
            indulge("spin");
        }
        "be killed" => {
            let mut killer = std::process::Command::new("sh");
            _ = killer.args(["-c", "kill -9 $PPID"]).status();
        }
        "poison" => machine::doom(machine::die),
        "spin later" => machine::doom(std::hint::spin_loop),
        "sleep later" => machine::doom(thread::park),
        "wait for the pool" => {
            POOL.crash();
            loop {
                thread::park();
            }
        }
        "outlive the pool" => POOL.crash(),
        "outlive a thread" => Helper::start().crash(),
        "wait for the runtime" => machine::crash_main_thread_with_a_lock(),
        "overflow on a thread" => _ = thread::spawn(|| descend(0)).join(),
        _ => panic!("no such vice"),
    }
}

fn descend(depth: u64) -> u64 {
    let frame = black_box([depth; 512]);
    if black_box(true) { descend(depth + 1) + black_box(frame)[0] } else { 0 }
}

/// Its value can be nested almost as deeply as a function can read.
#[entity]
pub struct Chain {
    first: Link,
}

#[value]
#[derive(Default)]
pub struct Link {
    data: [[u64; 32]; 2],
    next: Option<Box<Link>>,
}

#[functions]
impl Chain {
    pub fn lengthen(&mut self, links: u32) {
        for _ in 0..links {
            let next = Some(Box::new(std::mem::take(&mut self.first)));
            self.first = Link { next, ..Link::default() };
        }
    }
}

#[entity]
pub struct Novelty {}

#[functions]
impl Novelty {
    pub fn nothing(&self) {}
}

fn main() -> std::process::ExitCode {
    machine::rig();
    // Small enough to be reached long before the limit on time, even on a slow machine.
    // SAFETY: there is no other thread yet.
    unsafe { std::env::set_var("EPOCHWRIGHT_CALL_MEMORY", "128") };
    LazyLock::force(&POOL);
    LazyLock::force(&fickle::PROCESS);
    let is_next_version = std::env::var_os("ROGUE_NEXT_VERSION").is_some();
    epochwright::main!(
        application = if is_next_version {
            application!(Rogue, Chain, Chatty, Fickle, Gated, Novelty)
        } else {
            application!(Rogue, Chain, Chatty, Fickle, Gated)
        }
    )
}
