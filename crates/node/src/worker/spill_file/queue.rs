//! Writes that wait in memory for their thread, since the kernel holds up whoever writes to a slow disk.
//!
//! They are made in order, so a block that is used again ends with its last bytes. One that fails stays here, where
//! readers find it, and is tried again. Nothing more is taken meanwhile.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use bytes::Bytes;
use epochwright_engine::{DiskError, Urgency, WriteKey};
use parking_lot::{Condvar, Mutex, MutexGuard};

/// The disk counts as busy while more than this waits. Optional writes get half of it.
const MAX_BYTES: usize = 8 << 20;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct WriteQueue {
    state: Mutex<State>,
    added: Condvar,
    ended: Condvar,
}

#[derive(Default)]
struct State {
    /// Some have been removed since.
    order: VecDeque<WriteKey>,
    /// One without bytes frees the space of its blocks.
    writes: HashMap<WriteKey, (Range<u32>, Bytes)>,
    bytes: usize,
    is_failing: bool,
}

impl State {
    fn remove(&mut self, key: &WriteKey) {
        self.bytes -= self.writes.remove(key).map_or(0, |(_, bytes)| bytes.len());
    }
}

impl WriteQueue {
    pub(super) fn start(
        mut write: impl FnMut(&WriteKey, Range<u32>, &[u8]) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Arc<Self>> {
        let queue = Arc::<Self>::default();
        let served = Arc::clone(&queue);
        thread::Builder::new().name("disk".into()).spawn(move || {
            loop {
                served.write_next(&mut write);
                crate::heap::release_own_pages();
            }
        })?;
        Ok(queue)
    }

    pub(super) fn is_ready(&self, urgency: Urgency) -> Result<(), DiskError> {
        let limit = if urgency == Urgency::Optional { MAX_BYTES / 2 } else { MAX_BYTES };
        let mut state = self.state.lock();
        let must_wait = |it: &mut State| it.bytes > limit && !it.is_failing;
        if urgency == Urgency::Waits {
            self.ended.wait_while(&mut state, must_wait);
        }
        match (state.is_failing, must_wait(&mut state)) {
            (true, _) => Err(DiskError::Failed),
            (_, true) => Err(DiskError::Busy),
            _ => Ok(()),
        }
    }

    pub(super) fn push(&self, key: WriteKey, blocks: Range<u32>, bytes: Bytes) {
        let mut state = self.state.lock();
        state.bytes += bytes.len();
        state.writes.insert(key, (blocks, bytes));
        state.order.push_back(key);
        self.added.notify_one();
    }

    /// The blocks and the bytes of a write that the file may lack.
    pub(super) fn get(&self, key: &WriteKey) -> Option<(Range<u32>, Bytes)> {
        self.state.lock().writes.get(key).cloned()
    }

    pub(super) fn remove(&self, key: &WriteKey) {
        self.state.lock().remove(key);
    }

    fn write_next(&self, write: impl FnOnce(&WriteKey, Range<u32>, &[u8]) -> io::Result<()>) {
        let mut state = self.state.lock();
        self.added.wait_while(&mut state, |it| it.order.is_empty());
        let key = state.order[0];
        let next = state.writes.get(&key).cloned();
        let written = MutexGuard::unlocked(&mut state, || {
            next.map_or(Ok(()), |(blocks, bytes)| write(&key, blocks, &bytes))
        });
        let was_failing = std::mem::replace(&mut state.is_failing, written.is_err());
        if written.is_ok() {
            state.order.pop_front();
            state.remove(&key);
        }
        drop(state);
        self.ended.notify_all();
        if let Err(error) = written {
            if !was_failing {
                tracing::warn!(%error, "cannot write to --data-dir");
            }
            thread::sleep(RETRY_PAUSE);
        }
    }
}

#[test]
fn a_write_that_hangs_or_fails_stays_readable_and_holds_back_the_next() {
    let (end, ends) = std::sync::mpsc::channel();
    let queue = WriteQueue::start(move |_, _, _| ends.recv().unwrap()).unwrap();
    queue.push([1; 16], 5..9, vec![7; MAX_BYTES + 1].into());
    assert_eq!(queue.is_ready(Urgency::Usual), Err(DiskError::Busy));
    end.send(Err(io::ErrorKind::StorageFull.into())).unwrap();
    assert_eq!(queue.is_ready(Urgency::Waits), Err(DiskError::Failed));
    assert_eq!(queue.get(&[1; 16]).map(|(blocks, bytes)| (blocks, bytes[0])), Some((5..9, 7)));
    end.send(Ok(())).unwrap();
    while queue.is_ready(Urgency::Usual).is_err() {
        thread::sleep(RETRY_PAUSE / 100);
    }
    assert_eq!(queue.get(&[1; 16]), None);
}
