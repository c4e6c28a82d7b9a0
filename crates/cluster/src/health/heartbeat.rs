//! What a worker tells the coordinators, ten times a second and more often in a stall.

use std::time::Duration;

use epochwright_engine::{Epoch, Malformed, PartitionId};
use serde::{Deserialize, Serialize};

use crate::{CheckpointPart, EngineState, Member, Position, StoreTest, ViewNumber, Wait};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activity {
    /// Not a member of the newest view that it knows.
    #[default]
    Spare,
    Loading,
    /// It has too little memory for the partitions that this view gives it. Evicting it would not
    /// help.
    OutOfMemory,
    Replaying,
    /// It runs epochs, or stands by since a handover has left it no partition.
    Running,
    /// It cannot go on in this view, for example because frames were lost, and needs a new one.
    NeedsView,
}

/// A set of partitions. It cannot tell those whose numbers are a multiple of 1,024 apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionSet([u64; 16]);

impl PartitionSet {
    pub fn with(mut self, id: PartitionId) -> Self {
        self.0[id as usize / 64 % 16] |= 1 << (id % 64);
        self
    }

    pub(crate) fn without(mut self, id: PartitionId) -> Self {
        self.0[id as usize / 64 % 16] &= !(1 << (id % 64));
        self
    }

    pub fn contains(&self, id: PartitionId) -> bool {
        self.0[id as usize / 64 % 16] & (1 << (id % 64)) != 0
    }
}

/// What a worker's state machine is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// The newest view that it has read, or 0.
    pub view: ViewNumber,
    pub activity: Activity,
    pub epoch: Epoch,
    /// The step of the next epoch that it is in while running, or 0.
    pub step: u32,
    /// It has been told to stop, and waits for a view without it.
    pub leaving: bool,
    /// The fingerprint of the intent that it is ready for.
    pub prepared: Option<u64>,
    /// It holds all the standbys that the view gives it, or is loading them.
    pub keeps_standbys: bool,
    /// Of the partitions that it should have, those that it could run without the store.
    pub holds: PartitionSet,
    /// It has too little memory for what the current intent gives it.
    pub lacks_memory: bool,
    /// Its memory for state.
    pub state_bytes: u64,
    /// All of its memory.
    pub memory_bytes: u64,
    /// It is running, and knows that the store has lost part of the newest checkpoint.
    pub misses_checkpoint: bool,
    /// It is running, and some member has told it that it reaches neither the log nor a coordinator.
    pub is_anyone_cut_off: bool,
    /// It should own the partitions that it stores, to repair them or to hold input back for them.
    pub needs_its_share: bool,
    /// It has stored its part of the home view's first checkpoint, and has just failed to find the first member's.
    pub misses_first_part: bool,
    /// Its wall clock does not bear out the cluster's time, so it has something to say in the vote on that.
    pub doubts_time: bool,
    pub wait: Wait,
    /// The last hop whose frames it has sent in this view.
    pub sent: Option<Position>,
    /// The offset of the next record that it needs from the control log, once it has caught up.
    pub read: Option<u64>,
    pub checkpoint: Option<CheckpointPart>,
    /// Its last epoch could take no new calls. Only its own tests of the store depend on that.
    #[serde(skip)]
    pub is_input_stopped: bool,
    /// It is a member of a cluster that has long been idle. Only its own probes of the store depend on that.
    #[serde(skip)]
    pub is_at_rest: bool,
}

impl Condition {
    /// Whether it recovers, and has sent no step after which any member could run a call.
    pub(crate) fn is_redoing(&self) -> bool {
        matches!(self.activity, Activity::Loading | Activity::Replaying)
            && self.sent.is_none_or(|(step, _)| step.epoch == 0)
    }
}

/// What one worker has heard of another, by pinging it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeReport {
    pub incarnation: u64,
    /// The time since the first unanswered ping, without any pause of the prober itself.
    pub silence: Duration,
    /// Nothing listens at its address, or another process does.
    pub refused: bool,
    /// The mean of the recent round trips.
    pub round_trip: Option<Duration>,
    /// The newest of those.
    pub last_round_trip: Option<Duration>,
}

/// What a worker has measured of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SelfCheck {
    /// One of its last three probes of the log was answered.
    pub reaches_log: bool,
    pub reaches_store: bool,
    /// The very last one was not, or late. That is no fault, but shows that the service is flaky.
    pub has_missed_log_probe: bool,
    pub has_missed_store_probe: bool,
    pub has_missed_store_test: bool,
    /// It leaves out most probes of the store, so it only assumes that it still reaches that.
    pub rests: bool,
    pub store_test: StoreTest,
    /// The test that a coordinator has asked for during the checkpoint in flight, or the recovery.
    pub large_test: StoreTest,
    /// It fails if this worker has found a slow name, among many that it has tried or as that of its own part.
    pub survey: StoreTest,
    /// No gateway is connected to it.
    pub lacks_gateway: bool,
    pub engine: EngineState,
    /// Its [`ProgressCounter`](crate::ProgressCounter).
    pub progress: u64,
    /// The same for the standbys that it loads as a member.
    pub standby_progress: u64,
    /// Its engine has just spent most of its working time waiting for a CPU, or half its timers were late.
    pub starved: bool,
    /// The share of the last half second or so in which it was ready to run, and did not.
    pub lost_time: f32,
    /// Wall time divided by CPU time in its last CPU probe, a short loop that is the same on every
    /// worker.
    pub cpu_probe_slowdown: Option<f32>,
    /// The round trip to the nearest coordinator.
    pub round_trip: Option<Duration>,
}

/// What a member had to do in the last second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub view: ViewNumber,
    /// The fraction of the time that its engine was busy.
    pub busy: f32,
    /// The memory that any owner of its partitions would need for them.
    pub held_bytes: u64,
    /// The work per second of each partition that had any.
    pub work: Vec<(PartitionId, f32)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub member: Member,
    /// A sequence number, so that a heartbeat that was delayed on an old connection can be ignored.
    pub beat: u64,
    /// Of the newest home view that it has read, or 0. A worker of another cluster has read other views.
    pub view_fingerprint: u64,
    pub condition: Condition,
    pub self_check: SelfCheck,
    pub load: Load,
    /// Reports on the members that this worker probes.
    pub peers: Vec<ProbeReport>,
    /// The cluster's time, if that is [news](crate::time::CarriedTime::news).
    pub time: Option<crate::time::TimeNews>,
}

impl Heartbeat {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(frame).map_err(|_| Malformed("heartbeat"))
    }

    /// Its view and progress, if it is recovering.
    pub(crate) fn recovery(&self) -> Option<(ViewNumber, u64)> {
        matches!(self.condition.activity, Activity::Loading | Activity::Replaying)
            .then_some((self.condition.view, self.self_check.progress))
    }

    pub(crate) fn report_on(&self, member: &Member) -> Option<&ProbeReport> {
        self.peers.iter().find(|peer| peer.incarnation == member.incarnation)
    }
}

/// A coordinator's answer to a heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatAnswer {
    pub wants_cpu_probe: bool,
    /// Some worker has missed a probe of the store, so none should rest.
    pub wants_store_probes: bool,
    /// The size of a late part, for which this member should test the store.
    pub wants_large_test: Option<u64>,
    /// The cluster's time, if this coordinator [carries](crate::time::CarriedTime) it.
    pub time: Option<u64>,
}

impl HeartbeatAnswer {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(frame).map_err(|_| Malformed("answer to a heartbeat"))
    }
}
