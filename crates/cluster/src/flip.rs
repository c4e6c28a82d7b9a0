//! Switches changes on and off in blocks of 16 epochs, alike on all machines, so that least squares can separate them.
#![allow(clippy::all)]
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub const DIRECT: u32 = 0;
pub const COMPRESS: u32 = 1;
pub const SPACING: u32 = 2;
pub const FEEDS: u32 = 3;
pub const SPIN: u32 = 4;
pub const SLICE: u32 = 5;
pub const PIN: u32 = 6;
pub const LAZY: u32 = 7;
pub const LATE_FEEDS: u32 = 8;

pub static EPOCH: AtomicU64 = AtomicU64::new(0);
fn mask(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}
static MASKS: LazyLock<[u64; 2]> = LazyLock::new(|| [mask("FLIPS", u64::MAX), mask("FLIPS_ON", 0)]);

pub fn at(epoch: u64, bit: u32) -> bool {
    let mut x = (epoch / 16 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    ((x ^ x >> 31) & MASKS[0] | MASKS[1]) >> bit & 1 == 1
}
pub fn on(bit: u32) -> bool {
    at(EPOCH.load(Relaxed), bit)
}
pub fn set(epoch: u64) {
    EPOCH.store(epoch, Relaxed);
}
