//! What can be wrong with a member, what shows it, and for how long that must last.

use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::Member;
use crate::tuning::TUNING;

/// The timeout for a worker that nobody hears, on quiet machines.
const SILENCE: Duration = Duration::from_millis(70);

/// Why a worker is evicted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// Its process has ended.
    Dead,
    /// Some node that must reach it cannot.
    Silent,
    /// It runs, but the others wait for something that it does not get done.
    Blocking(Cause),
    /// Its partitions do not fit in its memory, and all other members have much more.
    TooSmall,
    /// It answers pings much later than the others, or gets much less CPU time.
    Slow,
}

/// What does not work for a worker that blocks the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    Engine,
    Network,
    Log,
    StoreReads,
    StoreWrites,
}

impl Fault {
    pub(crate) const ENGINE: Self = Self::Blocking(Cause::Engine);
    pub(super) const LOG: Self = Self::Blocking(Cause::Log);
    pub(super) const STORE_READS: Self = Self::Blocking(Cause::StoreReads);
    pub(super) const STORE_WRITES: Self = Self::Blocking(Cause::StoreWrites);

    pub(crate) fn is_about_store(self) -> bool {
        self == Self::STORE_READS || self == Self::STORE_WRITES
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Blocking(cause) => write!(f, "BlockingOn{cause:?}"),
            _ => write!(f, "{self:?}"),
        }
    }
}

/// What shows a fault. The more it could have an innocent cause, the longer it must last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Evidence {
    /// A connection to it was refused.
    Refusal,
    /// No process hears from it.
    Silence,
    /// A peer's pings go unanswered.
    BrokenLink,
    /// The same, but all such peers are in one other zone, which may be the one that is being cut off.
    DisputedLink,
    /// It fails a test that every worker takes.
    Probe,
    /// The others wait for it, and no work explains that.
    Wait,
    /// A checkpoint waits for it, and it is not seen to pass small tests of the store.
    Save,
    /// A checkpoint waits for it, although another member has written as much.
    Upload,
    /// The others wait for it, but it may be in long work that another would have to repeat.
    LongWork,
    /// Its load does not advance, whatever it says that it waits for.
    Load,
}

impl fmt::Display for Evidence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Refusal => "it has refused connections",
            Self::Silence => "no node has heard from it",
            Self::BrokenLink => "pings between it and a peer have failed",
            Self::DisputedLink => "pings between it and one other zone have failed",
            Self::Probe => "it has failed probes that others pass",
            Self::Wait => "the others have waited for it",
            Self::Save => "its part of a checkpoint and its small test writes have been late",
            Self::Upload => "its part of a checkpoint has been later than a peer's test",
            Self::LongWork => "its work has shown no progress",
            Self::Load => "its load has shown no progress",
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Symptom {
    pub(crate) fault: Fault,
    pub(crate) evidence: Evidence,
}

impl Symptom {
    /// Its usual timeout, and the longest.
    pub(super) fn timeouts(self) -> RangeInclusive<Duration> {
        let tuning = &TUNING.detection;
        let blocking = |times| times * tuning.blocking..=times * tuning.blocking;
        match (self.evidence, self.fault) {
            (Evidence::Refusal, _) => Duration::ZERO..=Duration::ZERO,
            (Evidence::Silence, _) => SILENCE..=tuning.broken_link,
            (Evidence::BrokenLink, _) => tuning.broken_link..=tuning.broken_link,
            // A zone's links do not all fail at once. The later ones show which zone it is.
            (Evidence::DisputedLink, _) => 3 * tuning.broken_link..=3 * tuning.broken_link,
            // Longer than one stall affects the mean of the pings, and than three CPU probes take.
            (Evidence::Probe, Fault::Slow) => tuning.broken_link..=2 * tuning.blocking,
            // Shorter than the pause between its attempts to load.
            (Evidence::Probe, Fault::TooSmall) => {
                2 * tuning.failed_probes..=2 * tuning.failed_probes
            }
            // Commits stop without the log, and go on without the store.
            (Evidence::Probe, Fault::LOG) => tuning.failed_probes..=tuning.blocking,
            (Evidence::Probe, _) => tuning.failed_probes..=4 * tuning.blocking,
            (Evidence::Wait, _) => blocking(1),
            // Longer than a write waits for a gateway of the store that has failed.
            (Evidence::Save | Evidence::Upload, _) => blocking(2),
            (Evidence::LongWork, _) => blocking(3),
            (Evidence::Load, _) => blocking(5),
        }
    }

    pub(crate) fn lets_epochs_run(self) -> bool {
        matches!(self.fault, Fault::Slow | Fault::STORE_WRITES) && !self.is_stall()
    }

    /// Whether calls can commit for as long as it lasts. They are refused once checkpoints are far behind.
    pub(crate) fn is_bearable(self) -> bool {
        self.lets_epochs_run() && self.evidence < Evidence::Save
    }

    /// Whether nothing commits meanwhile, and its timing begins anew in each view.
    pub(super) fn is_stall(self) -> bool {
        matches!(self.fault, Fault::Blocking(_))
            && matches!(self.evidence, Evidence::Wait | Evidence::LongWork)
    }

    /// Whether it concerns objects that no other worker asks for meanwhile.
    pub(super) fn is_about_own_objects(self) -> bool {
        match self.fault {
            Fault::STORE_READS => self.evidence > Evidence::Wait,
            Fault::STORE_WRITES => self.evidence >= Evidence::Wait,
            _ => false,
        }
    }

    /// Whether a single request to the store, and its retry, can cause it.
    pub(super) fn may_be_one_request(self) -> bool {
        self.fault.is_about_store() && self.evidence >= Evidence::Upload
    }
}

/// A symptom that a member has now.
pub(super) struct Finding<'a> {
    pub(super) member: &'a Member,
    pub(super) symptom: Symptom,
    /// Its start, if probers have timed it. Otherwise it counts from when it was first found.
    pub(super) began: Option<Duration>,
    /// The last progress. No earlier time counts.
    pub(super) progressed: Duration,
}

impl<'a> Finding<'a> {
    pub(super) fn new(member: &'a Member, fault: Fault, evidence: Evidence) -> Self {
        let symptom = Symptom { fault, evidence };
        Self { member, symptom, began: None, progressed: Duration::ZERO }
    }

    pub(super) fn not_before(self, progressed: Duration) -> Self {
        Self { progressed, ..self }
    }
}
