//! The numbers in the rule of [the cluster's time](crate::time).

use std::time::Duration;

pub(crate) struct Time {
    /// Two clocks agree if they differ by no more than this, and a message about the time is fresh if
    /// it took no longer. It is half of what is promised, and longer than the gap between idle epochs.
    pub(crate) tolerance: Duration,
    /// A longer jump needs an operator. A stop over a long weekend does not.
    pub(crate) max_jump: Duration,
    /// Machines that have left count until the others' clocks have been right for this long.
    pub(crate) machine_memory: Duration,
    /// For how long an operator's confirmation and a coordinator's answer count. It outlasts a slow epoch.
    pub(crate) word_lifetime: Duration,
}

pub(super) const TIME: Time = Time {
    tolerance: Duration::from_secs(1),
    max_jump: Duration::from_secs(7 * 86_400),
    machine_memory: Duration::from_secs(600),
    word_lifetime: Duration::from_secs(30),
};
