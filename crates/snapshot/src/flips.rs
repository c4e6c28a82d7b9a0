//! Switches for an experiment: how encoders give way to engines.
#![allow(missing_docs)]

use std::cell::Cell;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// 0: not at all. 1: a thread of idle priority. 2: they yield. 3: they sleep.
pub static WAY: AtomicU8 = AtomicU8::new(0);
pub static IDLE: std::sync::OnceLock<Box<dyn crate::Spawner>> = std::sync::OnceLock::new();
thread_local!(static LAST: Cell<Option<Instant>> = const { Cell::new(None) });

pub(crate) fn give_way() {
    if LAST.get().is_some_and(|it| it.elapsed() > Duration::from_micros(100)) {
        match WAY.load(Relaxed) {
            2 => std::thread::yield_now(),
            3 => std::thread::sleep(Duration::from_micros(300)),
            _ => {}
        }
        LAST.set(Some(Instant::now()));
    }
}

pub(crate) async fn run<T: Send + 'static>(
    usual: &dyn crate::Spawner,
    kind: &'static str,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let way = WAY.load(Relaxed);
    let spawner = IDLE.get().filter(|_| way == 1).map_or(usual, |it| &**it);
    spawner
        .run(move || {
            let began = Instant::now();
            LAST.set(Some(began));
            let done = work();
            LAST.set(None);
            let at = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
            eprintln!("XW {kind} {way} {at} {}", began.elapsed().as_micros());
            done
        })
        .await
}
