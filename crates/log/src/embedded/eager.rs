//! A task that another thread can run too, instead of waiting until the runtime's thread has woken up.

use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};

use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture};
use parking_lot::Mutex;
use tokio::runtime::Handle;

/// Dropping it does not end the task.
pub(super) struct EagerTask {
    state: Weak<Mutex<State>>,
    runtime: Handle,
}

struct State {
    work: Fuse<BoxFuture<'static, ()>>,
    /// The work always gets the task's own waker, so the runtime goes on wherever another thread stops.
    waker: Option<Waker>,
}

impl EagerTask {
    pub(super) fn spawn(runtime: &Handle, work: impl Future<Output = ()> + Send + 'static) -> Self {
        let state = Arc::new(Mutex::new(State { work: work.boxed().fuse(), waker: None }));
        let task = EagerTask { state: Arc::downgrade(&state), runtime: runtime.clone() };
        runtime.spawn(poll_fn(move |context| {
            let State { work, waker } = &mut *state.lock();
            *waker = Some(context.waker().clone());
            if work.is_terminated() { Poll::Ready(()) } else { work.poll_unpin(context) }
        }));
        task
    }

    /// Does on this thread all that the task can do without waiting, unless it is running.
    pub(super) fn run_here(&self) {
        if let Some(state) = self.state.upgrade()
            && let Some(State { work, waker: Some(waker) }) = state.try_lock().as_deref_mut()
        {
            let _inside = self.runtime.enter();
            if work.poll_unpin(&mut Context::from_waker(waker)).is_ready() {
                waker.wake_by_ref();
            }
        }
    }
}
