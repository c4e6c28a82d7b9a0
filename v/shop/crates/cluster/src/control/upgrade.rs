//! How a cluster changes from one version of the application to another.
//!
//! All members of a view run one version, and the *cluster's version* is that of the last cut.
//! Workers of any other version stay spares, however long they wait, until an operator asks for
//! theirs with an [`Upgrade`]. The change is then a planned view in which every member is new:
//!
//! 1. A coordinator appends an intent. The new workers make standbys of their partitions, and check every
//!    stored field against their schema. They also check what each later checkpoint changes.
//! 2. When the intent is ready and a checkpoint was quick, worker 0 has the members
//!    [drain](super::drain). It appends the view behind the cut that says that they have quiesced.
//! 3. The new workers apply and check the last checkpoint. Their first cut changes the cluster's
//!    version.
//!
//! Until that cut the old workers keep their partitions, and any failure in the new view leads back
//! to them.
//!
//! No answer depends on these records, or on the drain. A worker installs no partition of another
//! version that it has not checked, and replays no epoch in which another version ran a call.

use serde::{Deserialize, Serialize};

/// An operator's request for another version. It is only advice, and expires unless it is repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrade {
    /// The request applies only while this is the cluster's version, so a late copy undoes nothing.
    pub from: u64,
    pub to: u64,
    /// How many new workers to wait for, if not as many as there are members.
    pub workers: Option<u16>,
    /// The old workers have been stopped, so the new ones should start without a handover.
    pub is_stopped: bool,
}

/// Why a worker could not take over. It appends this as it stops, for the operator's command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeRefusal {
    pub version: u64,
    pub reason: String,
}

impl UpgradeRefusal {
    /// The reason may quote a stored value, so it is shortened to fit any log.
    pub fn new(version: u64, mut reason: String) -> Self {
        reason.truncate(reason.floor_char_boundary(8 << 10));
        Self { version, reason }
    }
}
