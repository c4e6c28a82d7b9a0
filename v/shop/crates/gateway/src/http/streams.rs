//! Runs the HTTP/2 streams of a connection within its task.
//!
//! Any one stream keeps all of its connection's tables alive. In a task of its own it would do so after
//! the connection was closed, until a busy thread came round to it.

use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

type Stream = BoxFuture<'static, ()>;

/// The streams that hyper has begun, or `None` once the connection is to be closed. hyper goes through
/// all the requests that have arrived before it returns.
pub(super) struct NewStreams(Arc<Mutex<Option<Vec<Stream>>>>);

impl NewStreams {
    pub(super) fn new() -> Self {
        Self(Arc::new(Mutex::new(Some(Vec::new()))))
    }

    pub(super) fn executor(&self) -> Executor {
        Executor(Arc::downgrade(&self.0))
    }

    pub(super) fn close(&self) {
        self.0.lock().take();
    }

    /// Adds them to `running`, and runs all of those. Returns false after [`Self::close`].
    pub(super) fn run(
        &self,
        running: &mut FuturesUnordered<Stream>,
        context: &mut Context<'_>,
    ) -> bool {
        let Some(new) = self.0.lock().as_mut().map(std::mem::take) else { return false };
        running.extend(new);
        while running.poll_next_unpin(context) == Poll::Ready(Some(())) {}
        true
    }
}

/// Each stream holds a clone of this, so a strong reference would make a cycle.
#[derive(Clone)]
pub(super) struct Executor(Weak<Mutex<Option<Vec<Stream>>>>);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Executor {
    fn execute(&self, stream: F) {
        if let Some(new) = self.0.upgrade()
            && let Some(new) = &mut *new.lock()
        {
            new.push(Box::pin(stream));
        }
    }
}

#[cfg(test)]
mod tests {
    use hyper::rt::Executor;

    use super::*;

    #[test]
    fn a_stream_that_never_ran_ends_with_its_connection() {
        let (streams, memory) = (NewStreams::new(), Arc::new(()));
        let held = (streams.executor(), memory.clone());
        streams.executor().execute(async move { drop(held) });
        drop(streams);
        assert_eq!(Arc::strong_count(&memory), 1);
    }
}
