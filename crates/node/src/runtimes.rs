//! Ends an asynchronous runtime without waiting long for a thread that is stuck, as in a name lookup.
//!
//! Tokio's own ways to do that detach its threads just while they exit. In glibc, `pthread_detach` can
//! then read a stack that has been unmapped, and the process dies of SIGSEGV (journal/bugs/U20.md).

use std::sync::mpsc;
use std::time::Duration;
use std::{mem, thread};

use tokio::runtime::Runtime;

const PATIENCE: Duration = Duration::from_millis(100);

pub(crate) fn end(runtime: Runtime) {
    let (running, ended) = mpsc::channel::<()>();
    // Dropping the runtime joins its threads. Dropping this thread's handle would detach it.
    mem::forget(thread::Builder::new().spawn(move || drop((runtime, running))));
    let _ = ended.recv_timeout(PATIENCE);
}
