//! Switches that change every 16 epochs, for one measurement.
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
pub(crate) static EPOCH: AtomicU64 = AtomicU64::new(0);
pub(crate) static LEADS: AtomicU64 = AtomicU64::new(0);
pub(crate) fn at(epoch: u64, bit: u32) -> bool {
    let mut x = (epoch / 16 + 1).wrapping_mul(0x9e3779b97f4a7c15);
    x = (x ^ x >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d049bb133111eb);
    epoch > 0 && (x ^ x >> 31) >> bit & 1 == 1
}
pub(crate) fn on(bit: u32) -> bool {
    at(EPOCH.load(Relaxed), bit)
}
pub(crate) fn set(epoch: u64, leads: bool) {
    EPOCH.store(epoch, Relaxed);
    LEADS.store(leads.into(), Relaxed);
}
pub(crate) fn micros() -> u128 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_micros()
}
