//! Where sorting, merging and checksums run.

use futures::channel::oneshot;

pub trait Spawner: Send + Sync + 'static {
    /// Runs `work`, now or later. It computes for tens of milliseconds, and never waits.
    fn spawn(&self, work: Box<dyn FnOnce() + Send>);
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
