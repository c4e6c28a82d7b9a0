//! The threads that serve client connections, and the thread that dispatches reads.
//!
//! Each thread has its own event loop, and a connection never moves. So a reply is delivered
//! without waking another thread, and the dispatcher never queues behind connections.

use std::io;
use std::thread;

use epochwright_engine::Engine;
use tokio::runtime::{Builder, Handle};

/// Starts `count` threads, which last as long as the process.
pub(crate) fn start(name: &str, count: usize) -> io::Result<Vec<Handle>> {
    let start = |_| {
        // The console decodes entities on the runtime's blocking threads.
        let runtime = Builder::new_current_thread()
            .thread_stack_size(Engine::DECODER_STACK_BYTES)
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        let serve = move || runtime.block_on(std::future::pending::<()>());
        thread::Builder::new().name(name.into()).spawn(serve).map(|_| handle)
    };
    (0..count).map(start).collect()
}
