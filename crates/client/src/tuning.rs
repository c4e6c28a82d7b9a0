//! The client's timeouts and sizes, each with its reason.

use std::time::Duration;

pub(crate) struct Tuning {
    /// The most calls in one batch. It is well below a gateway's limit of 10,000 lines.
    pub(crate) batch_calls: usize,
    /// The most bytes in one batch, so that resending one is cheap. A larger call is sent alone.
    /// With the lines' framing, it stays under the 1 MiB to which nginx limits a request by default.
    pub(crate) batch_bytes: usize,
    /// Beyond this many open requests, new calls queue, and batches grow.
    pub(crate) batches_in_flight: usize,
    /// The same for the retries that go to one gateway.
    pub(crate) retry_batches_in_flight: usize,
    /// After this long in the queue a batch leaves all the same, since the open requests may be
    /// waiting for something that it does not need. Their timeouts bound how many this adds.
    pub(crate) slot_wait: Duration,
    /// How long a call waits for others while an earlier batch is in flight.
    pub(crate) linger: Duration,
    /// Bounds the queue's memory. Beyond this many calls, callers wait in their own tasks.
    pub(crate) queued_calls: usize,
    /// How long a first attempt may get nothing from a gateway that the probes do not blame, such
    /// as one behind a load balancer. Sending twice is safe, so this is short.
    pub(crate) first_response_timeout: Duration,
    /// The same for retries. It outlasts the 5 s within which a live gateway answers every call.
    pub(crate) later_response_timeout: Duration,
    /// The bytes a second that a link is taken to carry until it has shown more.
    pub(crate) slowest_link: u64,
    /// Uploads of this many bytes get no extra time: the slowest link carries them within the timeouts.
    pub(crate) prompt_bytes: u64,
    /// A link that is full of uploads loses probes. So a large upload goes on for this long after its
    /// gateway is blamed, which leaves time for another probe.
    pub(crate) upload_grace: Duration,
    /// How long a gateway that failed is skipped while there are others.
    pub(crate) avoid_for: Duration,
    /// The pause before the first retry. It is short, because another gateway will probably work.
    pub(crate) first_backoff: Duration,
    /// The pause doubles up to this, which bounds the delay after an outage ends.
    pub(crate) max_backoff: Duration,
    /// After `overloaded`, the pause has doubled at least this often.
    pub(crate) doublings_in_overload: u32,
    /// Shorter than a gateway's idle timeout, so that the gateway never closes a connection that
    /// the client is about to reuse.
    pub(crate) idle_connection: Duration,
    /// How long a request waits before its gateway is probed, and the time between probes. Most
    /// calls are answered sooner, and cause no probe.
    pub(crate) probe_interval: Duration,
    /// The suspected gateway's head start over the others, so that a briefly busy one is not
    /// blamed.
    pub(crate) probe_head_start: Duration,
    /// The time that one probe may take, and the pause after one that failed.
    pub(crate) probe_timeout: Duration,
    /// A gateway sends something twice a second while it follows a topic. After this long without
    /// anything, the reader goes to another.
    pub(crate) event_silence: Duration,
    /// A stream that ends has no heartbeats, and is silent while the gateway replaces its reader of
    /// the log.
    pub(crate) event_silence_until_now: Duration,
}

pub(crate) const TUNING: Tuning = Tuning {
    batch_calls: 2_000,
    batch_bytes: 950_000,
    batches_in_flight: 64,
    retry_batches_in_flight: 16,
    slot_wait: Duration::from_millis(100),
    linger: Duration::from_millis(1),
    queued_calls: 10_000,
    first_response_timeout: Duration::from_secs(2),
    later_response_timeout: Duration::from_secs(7),
    slowest_link: 125_000,
    prompt_bytes: 250_000,
    upload_grace: Duration::from_secs(3),
    avoid_for: Duration::from_secs(5),
    first_backoff: Duration::from_millis(10),
    max_backoff: Duration::from_secs(1),
    doublings_in_overload: 5,
    idle_connection: Duration::from_secs(30),
    probe_interval: Duration::from_millis(80),
    probe_head_start: Duration::from_millis(140),
    probe_timeout: Duration::from_secs(1),
    event_silence: Duration::from_secs(3),
    event_silence_until_now: Duration::from_secs(10),
};
