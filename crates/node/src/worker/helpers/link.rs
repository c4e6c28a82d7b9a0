//! The socket between a worker and one of its helpers.

use std::io::{self, BufReader, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use nix::libc;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) enum Frame {
    /// A helper's first frame, with its application's version.
    Ready(String),
    /// One of the engine's messages. From a helper, it comes with the time that its function has taken.
    Message(#[serde(with = "serde_bytes")] Vec<u8>, Duration),
    /// The worker has given up the run. The helper sends the same back once it is idle.
    Abandoned,
    OverLimit,
}

pub(super) struct Link(BufReader<UnixStream>);

pub(super) fn send(mut socket: &UnixStream, frame: &Frame) -> io::Result<()> {
    let mut bytes = vec![0; 4];
    epochwright_engine::append(&mut bytes, frame);
    let length = u32::try_from(bytes.len() - 4).map_err(io::Error::other)?;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    socket.write_all(&bytes)
}

impl Link {
    pub(super) fn new(socket: UnixStream) -> Self {
        Self(BufReader::new(socket))
    }

    pub(super) fn socket(&self) -> &UnixStream {
        self.0.get_ref()
    }

    pub(super) fn send(&self, frame: &Frame) -> io::Result<()> {
        send(self.socket(), frame)
    }

    pub(super) fn receive(&mut self) -> io::Result<Frame> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
        self.0.read_exact(&mut bytes)?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }

    /// Waits until a frame begins or the link ends, and returns false if neither has happened.
    pub(super) fn is_ready_within(&self, time: Duration) -> bool {
        !self.0.buffer().is_empty() || has_event(self.socket(), libc::POLLIN, time)
    }

    /// Whether the other process has yet to read something, and so has had no CPU since that was sent.
    #[allow(unsafe_code)]
    pub(super) fn has_unread(&self) -> bool {
        let mut bytes: libc::c_int = 0;
        // SAFETY: this request writes one integer.
        unsafe { libc::ioctl(self.socket().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
        bytes > 0
    }
}

pub(super) fn is_closed(socket: &UnixStream) -> bool {
    has_event(socket, 0, Duration::ZERO)
}

/// A socket's own timeout counts in the kernel's ticks, which are longer than a step.
#[allow(unsafe_code)]
fn has_event(socket: &UnixStream, events: libc::c_short, time: Duration) -> bool {
    let (mut polled, end) =
        (libc::pollfd { fd: socket.as_raw_fd(), events, revents: 0 }, Instant::now() + time);
    loop {
        let left = end.saturating_duration_since(Instant::now()).as_micros().div_ceil(1000);
        // SAFETY: it is given one descriptor.
        match unsafe { libc::poll(&raw mut polled, 1, left.try_into().unwrap_or(-1)) } {
            ..0 if io::Error::last_os_error().kind() == io::ErrorKind::Interrupted => {}
            ready => return ready != 0,
        }
    }
}
