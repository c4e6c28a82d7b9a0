//! The socket on which `up` receives `scale` and `upgrade` requests.
//!
//! A request is one line of JSON. So is the answer, which is sent when the work is done. Anyone who
//! may write to the cluster's folder may send a request.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;

use anyhow::{Context, anyhow};
use serde::{Deserialize, Serialize};

use crate::Program;
use crate::tuning::TUNING;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Scale(u16),
    /// With the hash of the program's version.
    Upgrade(Program, u64),
}

impl Request {
    pub(crate) fn make(&self, dir: &Path) -> anyhow::Result<()> {
        let mut up = at_socket(dir, |path| UnixStream::connect(path))
            .with_context(|| crate::manifest::not_running(dir))?;
        up.write_all(format!("{}\n", serde_json::to_string(self)?).as_bytes())?;
        let answer: Result<(), String> =
            read_line(&up).context("the cluster stopped before the change was complete")?;
        answer.map_err(|error| anyhow!(error))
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

    pub(crate) fn take(&self) -> Option<(Request, Caller)> {
        let (socket, _) = self.0.accept().ok()?;
        socket.set_read_timeout(Some(TUNING.startup.request_timeout)).ok()?;
        Some((read_line(&socket)?, Caller(socket)))
    }
}

impl Caller {
    /// Whether the caller is still waiting for the answer.
    pub(crate) fn is_connected(&self) -> bool {
        // Test by writing a space, which JSON allows before the answer.
        (&self.0).write_all(b" ").is_ok()
    }

    pub(crate) fn answer(mut self, outcome: &anyhow::Result<()>) {
        let answer = outcome.as_ref().map_err(|error| format!("{error:#}"));
        // The caller may have stopped waiting.
        let _ = writeln!(self.0, "{}", serde_json::json!(answer));
    }
}

fn read_line<T: serde::de::DeserializeOwned>(socket: &UnixStream) -> Option<T> {
    let mut line = String::new();
    BufReader::new(socket).read_line(&mut line).ok()?;
    serde_json::from_str(&line).ok()
}

/// A socket's path is limited to about 100 bytes, so it is reached through the folder's file
/// descriptor.
fn at_socket<T>(dir: &Path, open: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let dir = File::open(dir)?;
    open(format!("/proc/self/fd/{}/up.socket", dir.as_raw_fd()).as_ref())
}
