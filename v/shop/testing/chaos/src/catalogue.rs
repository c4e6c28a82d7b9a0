//! The catalogue of named faults.

use std::time::Duration;

use epochwright_local::Manifest;
use epochwright_local::Role::{self, Coordinator, Gateway, Log, Store, Support, Worker};

use crate::injection::Action::{self, Delay, Freeze, Kill, Throttle};
use crate::injection::Direction::{self, Both, Callers, Incoming, Outgoing};
use crate::injection::Disk::{Empty, Old, Own};
use crate::injection::Injection;

pub(crate) struct Fault {
    pub name: &'static str,
    pub target: Target,
    /// How long a trial keeps the fault in place.
    pub seconds: u64,
    injections: fn(&VictimPicker) -> Vec<Injection>,
}

/// What the cluster aims for, which is much stricter than what it guarantees.
#[derive(Clone, Copy)]
pub(crate) enum Target {
    /// Commits resume within this many seconds, and never pause for longer.
    Resumes(u64),
    /// The victim loses its partitions within this many seconds, and does not get them back.
    Evicted(u64),
    /// No view changes, and commits do not pause.
    Unnoticed,
    /// The same, and checkpoints go on too.
    Checkpoints,
    PromisesOnly,
}

use Target::{Checkpoints, Evicted, PromisesOnly, Resumes, Unnoticed};

/// A delay that falls into the recovery from a kill, which begins within 100 ms.
const DURING_RECOVERY: Duration = Duration::from_millis(120);

#[rustfmt::skip]
pub(crate) const CATALOGUE: &[Fault] = &[
    fault("kill-worker", Resumes(2), 8, |c| c.one(Worker, Kill(Own))),
    fault("wipe-worker", Resumes(2), 8, |c| c.one(Worker, Kill(Empty))),
    fault("old-disk-worker", Resumes(2), 8, |c| c.one(Worker, Kill(Old))),
    fault("freeze-worker", Resumes(3), 8, |c| c.one(Worker, Freeze)),
    fault("kill-two-workers", Resumes(2), 8, |c| vec![injection(Kill(Own), c.some(Worker, 2))]),
    fault("kill-during-recovery", Resumes(2), 8, |c| {
        let second = Injection { after: DURING_RECOVERY, ..injection(Kill(Own), c.next(Worker)) };
        [c.one(Worker, Kill(Own)), vec![second]].concat()
    }),
    fault("cut-worker", Resumes(3), 8, |c| c.isolate(Worker, Both)),
    fault("cut-worker-outgoing", Resumes(3), 8, |c| c.isolate(Worker, Outgoing)),
    fault("cut-worker-incoming", Resumes(3), 8, |c| c.isolate(Worker, Incoming)),
    fault("cut-between-workers", Resumes(3), 8, |c| c.cut(Worker, c.next(Worker), Both)),
    fault("cut-worker-from-log", Resumes(3), 8, |c| c.cut(Worker, c.all(Log), Both)),
    fault("cut-worker-from-store", Resumes(3), 12, |c| c.cut(Worker, c.all(Support), Both)),
    fault("cut-worker-from-one-log", Resumes(3), 8, |c| c.cut(Worker, c.some(Log, 1), Both)),
    fault("cut-worker-from-coordinators", Checkpoints, 15, |c| c.cut(Worker, c.all(Coordinator), Both)),
    fault("cut-worker-from-gateways", Resumes(3), 12, |c| c.cut(Worker, c.all(Gateway), Both)),
    fault("split-workers", Resumes(3), 8, |c| {
        let mut side = c.all(Worker);
        let peers = side.split_off(side.len() / 2);
        vec![injection(Action::Cut { peers, loses: Both }, side)]
    }),
    fault("throttle-worker", Evicted(10), 25, |c| c.one(Worker, Throttle)),
    fault("delay-worker", Evicted(10), 25, |c| c.one(Worker, Delay)),
    // For a load that keeps one worker, or all of them, busy.
    fault("nothing", Checkpoints, 20, |_| Vec::new()),

    fault("kill-coordinators", Checkpoints, 60, |c| c.every(Coordinator, Kill(Own))),
    fault("freeze-coordinators", Checkpoints, 60, |c| c.every(Coordinator, Freeze)),
    fault("cut-coordinator", Checkpoints, 15, |c| c.isolate(Coordinator, Both)),
    fault("kill-coordinator-and-worker", Resumes(2), 8, |c| {
        [c.one(Coordinator, Kill(Own)), c.one(Worker, Kill(Own))].concat()
    }),

    fault("kill-gateway", Checkpoints, 8, |c| c.one(Gateway, Kill(Own))),
    fault("freeze-gateway", Checkpoints, 8, |c| c.one(Gateway, Freeze)),
    fault("cut-gateway", Checkpoints, 8, |c| c.isolate(Gateway, Both)),

    fault("kill-log", Resumes(5), 10, |c| c.one(Log, Kill(Own))),
    fault("freeze-log", Resumes(5), 10, |c| c.one(Log, Freeze)),
    fault("wipe-log", Resumes(5), 10, |c| c.one(Log, Kill(Empty))),
    fault("old-disk-log", Resumes(5), 10, |c| c.one(Log, Kill(Old))),
    fault("old-disk-log-stale-majority", PromisesOnly, 15, |c| stale_majority(c.all(Log))),
    fault("cut-log", Resumes(5), 10, |c| c.isolate(Log, Both)),
    fault("cut-log-inbound", Resumes(5), 10, |c| c.isolate(Log, Callers)),
    fault("no-log-majority", PromisesOnly, 10, |c| vec![injection(Kill(Own), c.some(Log, 2))]),

    fault("kill-store", Unnoticed, 10, |c| c.one(Store, Kill(Own))),
    fault("freeze-store", Unnoticed, 10, |c| c.one(Store, Freeze)),
    fault("wipe-store", Unnoticed, 10, |c| c.one(Store, Kill(Empty))),
    fault("old-disk-store", Unnoticed, 10, |c| c.one(Store, Kill(Old))),
    fault("old-disk-store-stale-majority", PromisesOnly, 15, |c| stale_majority(c.all(Store))),
    fault("cut-store", Unnoticed, 10, |c| c.isolate(Store, Both)),
    fault("kill-store-support", Unnoticed, 10, |c| c.one(Support, Kill(Own))),
    fault("freeze-store-support", Unnoticed, 10, |c| c.one(Support, Freeze)),
    fault("old-disk-store-support", Unnoticed, 10, |c| c.one(Support, Kill(Old))),
    fault("store-down", Unnoticed, 20, |c| c.every(Store, Kill(Own))),

    fault("freeze-everything", PromisesOnly, 10, |c| vec![injection(Freeze, c.everyone())]),
    fault("kill-everything", PromisesOnly, 2, |c| vec![injection(Kill(Own), c.everyone())]),
];

/// These take too long to be drawn at random.
pub(crate) const LONG_FAULTS: &[Fault] = &[
    // The store returns just as a worker and its backup are lost, so `resumed` is timed from that
    // moment.
    fault("store-down-then-two-workers", PromisesOnly, 25, |c| {
        let outage = Duration::from_secs(60);
        let workers = c.all(Worker);
        let pair = workers.iter().step_by(workers.len().div_ceil(2).max(1)).cloned().collect();
        vec![
            Injection { lasts: Some(outage), ..injection(Kill(Own), c.all(Store)) },
            Injection { after: outage, ..injection(Kill(Empty), pair) },
        ]
    }),
    // The same, but every worker is lost, and starts again at once with an empty disk.
    fault("store-down-then-all-workers", PromisesOnly, 25, |c| {
        let (outage, moment) = (Duration::from_secs(60), Duration::from_millis(200));
        vec![
            Injection { lasts: Some(outage), ..injection(Kill(Own), c.all(Store)) },
            Injection {
                after: outage,
                lasts: Some(moment),
                ..injection(Kill(Empty), c.all(Worker))
            },
        ]
    }),
];

const fn fault(
    name: &'static str,
    target: Target,
    seconds: u64,
    injections: fn(&VictimPicker) -> Vec<Injection>,
) -> Fault {
    Fault { name, target, seconds, injections }
}

impl Fault {
    pub(crate) fn named(name: &str) -> Option<&'static Self> {
        CATALOGUE.iter().chain(LONG_FAULTS).find(|fault| fault.name == name)
    }

    /// The fault's injections, with the victims that `turn` picks. `None` if the cluster has no
    /// such nodes.
    pub(crate) fn injections(&self, manifest: &Manifest, turn: usize) -> Option<Vec<Injection>> {
        let injections = (self.injections)(&VictimPicker { manifest, turn });
        let has_victims = |injection: &Injection| match &injection.action {
            Action::Cut { peers, .. } => !peers.is_empty() && !injection.nodes.is_empty(),
            _ => !injection.nodes.is_empty(),
        };
        injections.iter().all(has_victims).then_some(injections)
    }

    pub(crate) fn needs_network(&self) -> bool {
        let nobody = Manifest::default();
        (self.injections)(&VictimPicker { manifest: &nobody, turn: 0 })
            .iter()
            .any(Injection::needs_network)
    }
}

/// Picks victims. The nodes of each role take turns.
struct VictimPicker<'a> {
    manifest: &'a Manifest,
    turn: usize,
}

impl VictimPicker<'_> {
    fn everyone(&self) -> Vec<String> {
        self.manifest.processes.iter().map(|node| node.name.clone()).collect()
    }

    /// The nodes of a role, starting with the one whose turn it is.
    fn all(&self, role: Role) -> Vec<String> {
        let mut names: Vec<_> = self.manifest.with_role(role).map(|n| n.name.clone()).collect();
        let first = self.turn.checked_rem(names.len()).unwrap_or(0);
        names.rotate_left(first);
        names
    }

    fn some(&self, role: Role, count: usize) -> Vec<String> {
        self.all(role).into_iter().take(count).collect()
    }

    fn next(&self, role: Role) -> Vec<String> {
        self.all(role).into_iter().skip(1).take(1).collect()
    }

    fn one(&self, role: Role, action: Action) -> Vec<Injection> {
        vec![injection(action, self.some(role, 1))]
    }

    fn every(&self, role: Role, action: Action) -> Vec<Injection> {
        vec![injection(action, self.all(role))]
    }

    fn cut(&self, role: Role, peers: Vec<String>, loses: Direction) -> Vec<Injection> {
        self.one(role, Action::Cut { peers, loses })
    }

    fn isolate(&self, role: Role, loses: Direction) -> Vec<Injection> {
        self.cut(role, self.everyone(), loses)
    }
}

/// Creates a stale majority. One replica misses some writes and then returns. The second returns
/// with an old disk. The third, which is now the only one with those writes, is frozen.
fn stale_majority(replicas: Vec<String>) -> Vec<Injection> {
    let (behind, moment) = (Duration::from_secs(8), Duration::from_millis(200));
    let replica = |index| replicas.iter().skip(index).take(1).cloned().collect();
    vec![
        Injection { lasts: Some(behind + moment), ..injection(Freeze, replica(1)) },
        Injection { after: behind, lasts: Some(moment), ..injection(Kill(Old), replica(0)) },
        Injection { after: behind, ..injection(Freeze, replica(2)) },
    ]
}

fn injection(action: Action, nodes: Vec<String>) -> Injection {
    Injection { action, nodes, after: Duration::ZERO, lasts: None }
}
