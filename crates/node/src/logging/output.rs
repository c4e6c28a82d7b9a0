//! Writes the runtime's log lines on a thread of its own, so that a stalled pipe or disk stops no node.
//!
//! Whoever logs waits briefly for the line to be written, so a process that dies next has said why. Once a
//! line is late, nobody waits until the thread has caught up. Lines beyond a limit are dropped and counted.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use crate::tuning::TUNING;

static UNWRITTEN_BYTES: AtomicUsize = AtomicUsize::new(0);
static DROPPED_LINES: AtomicUsize = AtomicUsize::new(0);
static IS_BEHIND: AtomicBool = AtomicBool::new(false);

struct Line {
    text: Vec<u8>,
    /// Dropping it wakes the thread that logged the line.
    _written: Sender<()>,
}

/// Takes one whole line in each write.
pub(super) struct Output(Sender<Line>);

impl Output {
    pub(super) fn start() -> io::Result<Arc<Self>> {
        let (queue, queued) = mpsc::channel();
        let thread = thread::Builder::new().name("log-lines".into());
        thread.spawn(move || queued.iter().for_each(|line| write(&line)))?;
        Ok(Arc::new(Self(queue)))
    }
}

impl Write for &Output {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        if UNWRITTEN_BYTES.load(SeqCst) > TUNING.logging.queued_bytes {
            DROPPED_LINES.fetch_add(1, SeqCst);
            return Ok(text.len());
        }
        UNWRITTEN_BYTES.fetch_add(text.len(), SeqCst);
        let (_written, written) = mpsc::channel();
        self.0.send(Line { text: text.into(), _written }).map_err(io::Error::other)?;
        if !IS_BEHIND.load(SeqCst)
            && written.recv_timeout(TUNING.logging.patience) == Err(RecvTimeoutError::Timeout)
        {
            IS_BEHIND.store(true, SeqCst);
        }
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write(line: &Line) {
    // There is nowhere to report a failure, such as that of a full disk.
    let _ = io::stderr().write_all(&line.text);
    if UNWRITTEN_BYTES.fetch_sub(line.text.len(), SeqCst) == line.text.len() {
        let lines = DROPPED_LINES.swap(0, SeqCst);
        IS_BEHIND.store(lines > 0, SeqCst);
        if lines > 0 {
            tracing::warn!(lines, "dropped log lines, because standard error did not take them");
        }
    }
}

/// Waits a little for the lines that are late. It takes no lock, since a crashed call may hold any.
pub(crate) fn flush() {
    let began = Instant::now();
    while UNWRITTEN_BYTES.load(SeqCst) > 0 && began.elapsed() < TUNING.logging.flush_timeout {
        thread::sleep(Duration::from_millis(1));
    }
}
