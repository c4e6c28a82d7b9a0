//! Prepares for many connections, and binds a port that a previous process may still hold.
//!
//! A killed process keeps its sockets until the kernel has freed its memory, which can take
//! seconds. A supervisor may start the next process sooner.

use std::io::{self, ErrorKind};

use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::resource::{Resource, getrlimit};
use nix::unistd::close;
use tokio::time::{Instant, sleep};

use crate::tuning::TUNING;

/// Makes room in the kernel for this many open files, or as many as are allowed. Otherwise the table doubles when it is
/// full, which blocks each thread that opens a file or a connection for tens of milliseconds, or longer on a busy host.
pub fn grow_file_table(files: usize) {
    let allowed = getrlimit(Resource::RLIMIT_NOFILE).map_or(usize::MAX, |(now, _)| now as usize);
    let last = FcntlArg::F_DUPFD(files.min(allowed).saturating_sub(1) as i32);
    let _ = fcntl(io::stderr(), last).and_then(close);
}

/// Repeats `bind` for as long as `address` is in use, up to a timeout.
pub async fn when_port_is_free<T, F>(address: &str, bind: impl Fn() -> F) -> io::Result<T>
where
    F: Future<Output = io::Result<T>>,
{
    let (deadline, mut has_warned) = (Instant::now() + TUNING.bind_timeout, false);
    loop {
        match bind().await {
            Err(error) if error.kind() == ErrorKind::AddrInUse && Instant::now() < deadline => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        address,
                        "the port is in use; waiting up to {:?} for it",
                        TUNING.bind_timeout
                    );
                }
                sleep(TUNING.bind_retry_pause).await;
            }
            bound => return bound,
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_port_is_awaited_but_not_for_ever() {
        let predecessor = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = predecessor.local_addr().unwrap().to_string();
        let listen = || when_port_is_free(&address, || TcpListener::bind(&address));
        assert_eq!(listen().await.unwrap_err().kind(), ErrorKind::AddrInUse);

        let die = async {
            sleep(TUNING.bind_timeout / 2).await;
            drop(predecessor);
        };
        tokio::join!(listen(), die).0.unwrap();
    }
}
