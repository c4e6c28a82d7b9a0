//! The timeouts and thresholds of `up`, each with its reason.

use std::time::Duration;

pub(crate) struct Tuning {
    pub(crate) autoscaler: AutoscalerTuning,
    pub(crate) supervisor: SupervisorTuning,
    pub(crate) startup: StartupTuning,
}

/// Autoscaling. Loads are fractions of a worker's time. Workers wait for each other at every step
/// and also serve sockets, so they are saturated long before 1.
pub(crate) struct AutoscalerTuning {
    /// Above this load the cluster grows, before latency starts to rise.
    pub(crate) too_busy: f64,
    /// The load that a resize aims for. It is well inside the two limits, so that sizes do not
    /// oscillate.
    pub(crate) target: f64,
    /// Below this load the cluster shrinks.
    pub(crate) too_idle: f64,
    /// Short, because too few workers cost latency, but long enough to ignore a burst.
    pub(crate) grow_after: Duration,
    /// Longer, because spare workers only cost CPU and the load may return.
    pub(crate) shrink_after: Duration,
    /// Workers report their load about once a second, so more readings would show nothing new.
    pub(crate) reading_interval: Duration,
    /// When a resize is reported as failed. Moving large partitions can take minutes.
    pub(crate) resize_timeout: Duration,
    /// The autoscaler takes back a shrink that has taken this long. It is less than `resize_timeout`.
    pub(crate) shrink_timeout: Duration,
    /// It does so sooner if there has been no epoch for this long.
    pub(crate) stalled_after: Duration,
    /// For how long it then keeps more workers than it had asked for. The state may shrink too.
    pub(crate) failed_size_pause: Duration,
}

/// Restarting and stopping nodes.
pub(crate) struct SupervisorTuning {
    /// The delay before a restart. It doubles with each early death, so that a broken node does not
    /// spin.
    pub(crate) first_restart_delay: Duration,
    /// Bounds that delay, so that a node returns soon after its problem is fixed.
    pub(crate) max_restart_delay: Duration,
    /// How often to look for a dead node that someone restarted. Each search reads all of `/proc`.
    pub(crate) search_interval: Duration,
    /// A node that ran this long before it died is not failing to start.
    pub(crate) steady_after: Duration,
    /// After this many early deaths in a row, a node is reported as failing.
    pub(crate) max_early_deaths: u32,
    /// The time between SIGTERM and SIGKILL. It is short because every node is safe to kill, and
    /// Ceph may wait for a quorum that is stopping too.
    pub(crate) stop_grace: Duration,
    /// How long a stop first waits for the attempts of actions.
    pub(crate) runner_grace: Duration,
    /// How long a killed process may take to exit. It may be waiting for a disk.
    pub(crate) exit_timeout: Duration,
    /// How often nodes are polled. It bounds the time to notice a death or a signal.
    pub(crate) tick: Duration,
}

/// Starting a cluster, and requests to it.
pub(crate) struct StartupTuning {
    /// How long an `up` that was just killed may take to release the folder's lock.
    pub(crate) lock_timeout: Duration,
    /// How long a process that was just killed may take to release its ports.
    pub(crate) port_release_timeout: Duration,
    /// Bounds one HTTP request, so that a frozen gateway does not stall the supervisor for long.
    pub(crate) check_timeout: Duration,
    /// How often a condition is polled. It is small next to the waits themselves.
    pub(crate) poll_interval: Duration,
    /// How often a slow start logs what it is waiting for.
    pub(crate) progress_interval: Duration,
    /// How long a cluster that can commit waits for its last replicas before it is announced. Fault
    /// tests need all replicas, but a missing one must not keep clients out.
    pub(crate) replica_timeout: Duration,
    /// How long a caller may take to send its request. The supervisor is blocked meanwhile.
    pub(crate) request_timeout: Duration,
}

pub(crate) const TUNING: Tuning = Tuning {
    autoscaler: AutoscalerTuning {
        too_busy: 0.35,
        target: 0.25,
        too_idle: 0.12,
        grow_after: Duration::from_secs(5),
        shrink_after: Duration::from_secs(20),
        reading_interval: Duration::from_secs(1),
        resize_timeout: Duration::from_secs(300),
        shrink_timeout: Duration::from_secs(290),
        stalled_after: Duration::from_secs(10),
        failed_size_pause: Duration::from_secs(3600),
    },
    supervisor: SupervisorTuning {
        first_restart_delay: Duration::from_millis(100),
        max_restart_delay: Duration::from_secs(3),
        search_interval: Duration::from_millis(250),
        steady_after: Duration::from_secs(10),
        max_early_deaths: 5,
        stop_grace: Duration::from_secs(2),
        runner_grace: Duration::from_secs(15),
        exit_timeout: Duration::from_secs(30),
        tick: Duration::from_millis(50),
    },
    startup: StartupTuning {
        lock_timeout: Duration::from_secs(2),
        port_release_timeout: Duration::from_secs(3),
        check_timeout: Duration::from_secs(1),
        poll_interval: Duration::from_millis(20),
        progress_interval: Duration::from_secs(5),
        replica_timeout: Duration::from_secs(20),
        request_timeout: Duration::from_millis(500),
    },
};
