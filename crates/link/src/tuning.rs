//! The timeouts and sizes of connections, each with its reason.

use std::time::Duration;

pub(crate) struct Tuning {
    /// Bounds how long an unauthenticated peer can hold a connection.
    pub(crate) handshake_timeout: Duration,
    /// The most unfinished handshakes at one port. It is half of the lowest usual limit on open
    /// files, and several for each worker of a large cluster.
    pub(crate) max_handshakes: usize,
    /// The least time between warnings about refused connections. Nodes redial many times a
    /// second, and outsiders as often as they like. An outage is logged once it has lasted this long.
    pub(crate) warning_interval: Duration,
    /// How often it is logged after that.
    pub(crate) outage_reminder: Duration,
    /// A sound name service answers in this time, and it is a small part of any dial's.
    pub(crate) lookup_patience: Duration,
    /// How long to wait for a port. A large process that was killed can hold it for seconds.
    pub(crate) bind_timeout: Duration,
    /// Short, because the wait adds to a restart's downtime.
    pub(crate) bind_retry_pause: Duration,
    /// How often certificates and tokens are checked for changes. A revocation must hold within a second.
    pub(crate) reload_interval: Duration,
    /// Nodes warn for this long before a certificate expires, or for a quarter of its life if that is less.
    pub(crate) expiry_notice: Duration,
    /// How often they repeat that warning.
    pub(crate) expiry_reminder: Duration,
    /// Without this buffer, rustls would read from the kernel 4 KiB at a time.
    pub(crate) ciphertext_buffer_bytes: usize,
    /// Each direction of a shared link. A larger message waits for its reader, and this much of a
    /// worker's memory may stay in use for each.
    pub(crate) ring_bytes: usize,
    /// TCP waits for an acknowledgement for at least this much longer than a round trip. It is a few
    /// of the kernel's ticks, and less than the silence that makes a worker suspect.
    pub(crate) min_retransmission_timeout: Duration,
}

pub(crate) const TUNING: Tuning = Tuning {
    handshake_timeout: Duration::from_secs(10),
    max_handshakes: 512,
    warning_interval: Duration::from_secs(10),
    outage_reminder: Duration::from_secs(60),
    lookup_patience: Duration::from_millis(50),
    bind_timeout: Duration::from_secs(15),
    bind_retry_pause: Duration::from_millis(10),
    reload_interval: Duration::from_millis(250),
    expiry_notice: Duration::from_secs(30 * 86_400),
    expiry_reminder: Duration::from_secs(3600),
    ciphertext_buffer_bytes: 64 << 10,
    ring_bytes: 1 << 20,
    min_retransmission_timeout: Duration::from_millis(20),
};
