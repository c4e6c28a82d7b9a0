//! The threads that serve clients' connections, and the one that dispatches reads.
//!
//! Each has an event loop of its own, and a connection stays where it began. So a reply is dealt
//! out without waking another thread, and the dispatcher never stands in line behind connections.

use std::io;
use std::thread;

use tokio::runtime::{Builder, Handle};

/// They last as long as the process.
pub(crate) fn start(name: &str, count: usize) -> io::Result<Vec<Handle>> {
    let start = |_| {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        let serve = move || runtime.block_on(std::future::pending::<()>());
        thread::Builder::new().name(name.into()).spawn(serve).map(|_| handle)
    };
    (0..count).map(start).collect()
}
