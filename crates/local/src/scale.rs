//! The `scale` command, and the socket on which `up` hears it.
//!
//! A request is one line with a number. The answer comes when the work is done: one line, which is
//! empty unless something went wrong. Whoever may write to the cluster's folder may ask.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::value_parser;

use crate::size::MOST_WORKERS;

const REQUEST_PATIENCE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct ScaleArgs {
    /// The folder that `up` is running in
    #[arg(long)]
    dir: PathBuf,
    /// How many workers there should be
    #[arg(long, value_parser = value_parser!(u16).range(1..=i64::from(MOST_WORKERS)))]
    workers: u16,
}

/// Returns when the partitions have moved, and `cluster.json` is up to date.
pub fn run(ScaleArgs { dir, workers }: &ScaleArgs) -> anyhow::Result<()> {
    let mut up = at_socket(dir, |path| UnixStream::connect(path)).with_context(|| {
        format!("no cluster is running in {}; start one with `up`", dir.display())
    })?;
    up.write_all(format!("{workers}\n").as_bytes())?;
    let mut answer = String::new();
    let heard = BufReader::new(up).read_line(&mut answer);
    ensure!(heard.is_ok_and(|bytes| bytes > 0), "the cluster stopped before it had been resized");
    match answer.trim_end() {
        "" => Ok(()),
        error => bail!("{error}"),
    }
}

/// Requests wait in the socket's backlog until they are taken.
pub(crate) struct Requests(UnixListener);

pub(crate) struct Caller(UnixStream);

impl Requests {
    /// The folder must be locked, since this replaces the socket of an earlier run.
    pub(crate) fn open(dir: &Path) -> anyhow::Result<Self> {
        let listener = at_socket(dir, |path| {
            let _ = std::fs::remove_file(path);
            UnixListener::bind(path)
        });
        let listener = listener.with_context(|| format!("cannot listen in {}", dir.display()))?;
        listener.set_nonblocking(true)?;
        Ok(Self(listener))
    }

    pub(crate) fn take(&self) -> Option<(u16, Caller)> {
        let (socket, _) = self.0.accept().ok()?;
        socket.set_read_timeout(Some(REQUEST_PATIENCE)).ok()?;
        let mut line = String::new();
        BufReader::new(&socket).read_line(&mut line).ok()?;
        let workers = line.trim().parse().ok().filter(|n| (1..=MOST_WORKERS).contains(n))?;
        Some((workers, Caller(socket)))
    }
}

impl Caller {
    pub(crate) fn answer(mut self, outcome: &anyhow::Result<()>) {
        let error = outcome.as_ref().err().map(|error| format!("{error:#}").replace('\n', " "));
        // It may have given up waiting.
        let _ = writeln!(self.0, "{}", error.unwrap_or_default());
    }
}

/// A socket's path is limited to about 100 bytes, so it is reached through the open folder.
fn at_socket<T>(dir: &Path, open: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let dir = File::open(dir)?;
    open(format!("/proc/self/fd/{}/up.socket", dir.as_raw_fd()).as_ref())
}
