//! Switches changes on and off in blocks of 16 epochs, alike on all machines, so that least squares can separate them.
#![allow(clippy::all)]
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub const ALL: u32 = 0;
pub const DIRECT: u32 = 1;
pub const LATE_FEEDS: u32 = 2;
pub const LAZY: u32 = 3;
pub const WIDE: u32 = 4;
pub const UNPINNED: u32 = 5;

pub static EPOCH: AtomicU64 = AtomicU64::new(0);
fn mask(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}
static MASKS: LazyLock<[u64; 2]> = LazyLock::new(|| [mask("FLIPS", u64::MAX), mask("FLIPS_ON", 0)]);

pub fn at(epoch: u64, bit: u32) -> bool {
    let mut x = (epoch / 16 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    let x = (x ^ x >> 31) & MASKS[0] | MASKS[1];
    x & 0x41 != 0 && (bit == ALL || x >> bit & 1 == 1)
}
pub fn on(bit: u32) -> bool {
    at(EPOCH.load(Relaxed), bit)
}
pub fn set(epoch: u64) {
    EPOCH.store(epoch, Relaxed);
}
