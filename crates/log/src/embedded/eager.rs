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

#[tokio::test]
async fn another_thread_does_what_is_ready_and_the_runtime_goes_on_from_there() {
    use tokio::sync::mpsc::unbounded_channel;

    let ((order, mut orders), (report, mut reports)) = (unbounded_channel(), unbounded_channel());
    let task = EagerTask::spawn(&Handle::current(), async move {
        while let Some(()) = orders.recv().await {
            report.send(std::thread::current().id()).unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            report.send(std::thread::current().id()).unwrap();
        }
    });
    tokio::task::yield_now().await;
    order.send(()).unwrap();
    let other = std::thread::spawn(move || (task.run_here(), std::thread::current().id()).1);
    let other = other.join().unwrap();
    assert_eq!(reports.recv().await, Some(other));
    assert_eq!(reports.recv().await, Some(std::thread::current().id()));
    drop(order);
    assert_eq!(reports.recv().await, None);
}
