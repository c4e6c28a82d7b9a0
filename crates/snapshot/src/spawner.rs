//! Runs the CPU-heavy work: sorting, merging and checksums.

use futures::channel::oneshot;

pub trait Spawner: Send + Sync + 'static {
    /// Runs `work`, now or later. The work takes tens of milliseconds of CPU time, and never
    /// blocks.
    fn spawn(&self, work: Box<dyn FnOnce() + Send>);

    /// Work that runs the application's code may take much longer. It calls this as it advances.
    fn advanced(&self) {}

    /// Work that no call waits for calls this often. It may let other threads run first.
    fn give_way(&self) {}
}

/// Runs the work at once, on the caller's thread.
#[derive(Clone, Copy, Debug)]
pub struct InlineSpawner;

impl Spawner for InlineSpawner {
    fn spawn(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}

impl dyn Spawner {
    /// Returns what such work calls for each entry.
    pub(crate) fn giving_way(&self) -> impl FnMut() {
        const ENTRIES: u64 = 64;
        let mut entries = 0_u64;
        move || {
            entries += 1;
            if entries.is_multiple_of(ENTRIES) {
                self.give_way();
            }
        }
    }

    pub(crate) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, result) = oneshot::channel();
        self.spawn(Box::new(move || {
            if !sender.is_canceled() {
                sender.send(work()).ok();
            }
        }));
        result.await.expect("snapshot work panicked, or its spawner dropped it")
    }
}
