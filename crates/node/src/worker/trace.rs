//! Records what the engine thread does and when, for as long as someone keeps asking for it.
//!
//! The first request starts the trace, and each one takes the records since the last. While nobody
//! asks, a hook costs one branch. The hooks see only what crosses the state machine's boundary, so the
//! protocol itself has none.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochwright_cluster::worker::{Effect, Observation, PeerFrame};
use epochwright_cluster::{Member, Stretch, Trace, TraceRecord, Work};
use nix::time::{ClockId, clock_gettime};
use parking_lot::Mutex;

/// A trace that nobody has asked for in this many microseconds ends, and its records are dropped.
const LEASE: u64 = 10_000_000;
/// A stretch of fewer microseconds counts as all CPU time, and a shorter absence as none. That saves most system calls.
const SHORT: u64 = 15;

/// The records that wait for the next request.
#[derive(Default)]
pub(super) struct TraceBuffer {
    is_on: AtomicBool,
    /// With the time of the last request.
    records: Mutex<(u64, Vec<(u64, TraceRecord)>)>,
}

impl TraceBuffer {
    pub(super) fn take(&self, me: &Member) -> Trace {
        let mut held = self.records.lock();
        self.is_on.store(true, Ordering::Relaxed);
        let room = Vec::with_capacity(held.1.len());
        let (_, records) = std::mem::replace(&mut *held, (micros(ClockId::CLOCK_MONOTONIC), room));
        Trace { worker: me.name.clone(), machine: me.machine().into(), records }
    }

    fn push(&self, at: u64, record: TraceRecord) {
        let (asked, records) = &mut *self.records.lock();
        if at > *asked + LEASE {
            self.is_on.store(false, Ordering::Relaxed);
            *records = Vec::new();
        } else {
            records.push((at, record));
        }
    }
}

/// The engine thread's side of a trace.
pub(super) struct Tracer {
    buffer: Arc<TraceBuffer>,
    /// The present stretch, while the trace is on.
    open: Option<(Work, ThreadClocks)>,
}

impl Tracer {
    pub(super) fn new(buffer: Arc<TraceBuffer>) -> Self {
        Self { buffer, open: None }
    }

    /// The thread turns to other work.
    #[inline]
    pub(super) fn turn_to(&mut self, next: Work) {
        if !self.buffer.is_on.load(Ordering::Relaxed) {
            self.open = None;
        } else if let Some((work, clocks)) = &mut self.open {
            let stretch = clocks.end(std::mem::replace(work, next));
            self.buffer.push(clocks.at, TraceRecord::Worked(stretch));
        } else {
            self.open = Some((next, ThreadClocks::start()));
        }
    }

    #[inline]
    pub(super) fn received(&self, frame: &PeerFrame) {
        self.record(|| Some(TraceRecord::Received { step: frame.step, from: frame.from }));
    }

    #[inline]
    pub(super) fn effect(&self, effect: &Effect) {
        self.record(|| match effect {
            &Effect::Send(PeerFrame { step, from, to, .. }) => {
                Some(TraceRecord::Sent { step, from, to })
            }
            Effect::AppendPart { part, .. } => Some(TraceRecord::Cut(part.cut.epoch)),
            Effect::Observe(Observation::Began { epoch, .. }) => Some(TraceRecord::Began(*epoch)),
            Effect::Observe(Observation::Step { step, .. }) => Some(TraceRecord::Delivered(*step)),
            Effect::Observe(Observation::Epoch { epoch, stats, .. }) => {
                Some(TraceRecord::Applied { epoch: *epoch, runs: stats.runs + stats.checks })
            }
            Effect::Observe(Observation::Confirmed { waited, .. }) => {
                Some(TraceRecord::Confirmed { waited: waited.as_micros() as u64 })
            }
            _ => None,
        });
    }

    #[inline]
    fn record(&self, record: impl FnOnce() -> Option<TraceRecord>) {
        if let Some(record) = self.open.as_ref().and_then(|_| record()) {
            self.buffer.push(micros(ClockId::CLOCK_MONOTONIC), record);
        }
    }
}

/// This thread's clocks at the start of a stretch, in microseconds.
struct ThreadClocks {
    at: u64,
    ran: u64,
    queued: u64,
    switches: u64,
    schedstat: Option<File>,
}

impl ThreadClocks {
    #[cold]
    fn start() -> Self {
        let mut clocks = Self {
            schedstat: File::open("/proc/thread-self/schedstat").ok(),
            at: micros(ClockId::CLOCK_MONOTONIC),
            ran: micros(ClockId::CLOCK_THREAD_CPUTIME_ID),
            queued: 0,
            switches: 0,
        };
        clocks.ask_scheduler();
        clocks
    }

    fn end(&mut self, work: Work) -> Stretch {
        let now = micros(ClockId::CLOCK_MONOTONIC);
        let length = now - std::mem::replace(&mut self.at, now);
        let total = match length < SHORT {
            true => self.ran + length,
            false => micros(ClockId::CLOCK_THREAD_CPUTIME_ID),
        };
        let ran = total.saturating_sub(std::mem::replace(&mut self.ran, total)).min(length);
        let (queued, switched) =
            if length - ran < SHORT { None } else { self.ask_scheduler() }.unwrap_or_default();
        let [length, ran, queued] = [length, ran, queued.min(length - ran)]
            .map(|micros| u32::try_from(micros).unwrap_or(u32::MAX));
        Stretch { work, length, ran, queued, switched }
    }

    /// The time in the run queue since the last call, and whether the thread was switched out.
    fn ask_scheduler(&mut self) -> Option<(u64, bool)> {
        let mut text = [0; 96];
        let length = self.schedstat.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut words = str::from_utf8(&text[..length]).ok()?.split_whitespace().skip(1);
        let mut number = || words.next()?.parse::<u64>().ok();
        let (queued, switches) = (number()? / 1000, number()?);
        Some((
            queued.saturating_sub(std::mem::replace(&mut self.queued, queued)),
            switches != std::mem::replace(&mut self.switches, switches),
        ))
    }
}

fn micros(clock: ClockId) -> u64 {
    clock_gettime(clock).map_or(0, |time| Duration::from(time).as_micros() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stretches(buffer: &TraceBuffer) -> Vec<Stretch> {
        let records = buffer.take(&Member::default()).records.into_iter();
        Vec::from_iter(records.map(|(_, record)| match record {
            TraceRecord::Worked(stretch) => stretch,
            other => panic!("{other:?}"),
        }))
    }

    #[test]
    fn only_what_follows_a_request_is_recorded_and_sleep_is_no_cpu_time() {
        let buffer = Arc::<TraceBuffer>::default();
        let mut tracer = Tracer::new(buffer.clone());
        tracer.turn_to(Work::Computing);
        tracer.turn_to(Work::Sending);
        assert_eq!(stretches(&buffer), []);

        tracer.turn_to(Work::Waiting);
        std::thread::sleep(Duration::from_millis(50));
        tracer.turn_to(Work::Receiving);
        let [slept] = stretches(&buffer)[..] else { panic!("one stretch has ended") };
        assert!(slept.work == Work::Waiting && slept.length >= 50_000, "{slept:?}");
        assert!(slept.ran < slept.length / 2, "{slept:?}");
        assert_eq!(stretches(&buffer), []);
    }

    #[test]
    fn a_trace_that_nobody_takes_ends_and_frees_its_records() {
        let buffer = TraceBuffer::default();
        buffer.take(&Member::default());
        let asked = buffer.records.lock().0;
        buffer.push(asked + LEASE, TraceRecord::Began(1));
        assert!(buffer.is_on.load(Ordering::Relaxed));
        buffer.push(asked + LEASE + 1, TraceRecord::Began(2));
        assert!(!buffer.is_on.load(Ordering::Relaxed));
        assert_eq!(buffer.records.lock().1.capacity(), 0);
    }
}
