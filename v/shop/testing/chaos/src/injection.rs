//! The faults that can be injected into nodes, and which combinations a cluster should survive.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use epochwright_local::{Manifest, Role};

#[derive(Clone, Debug)]
pub(crate) struct Injection {
    pub action: Action,
    pub nodes: Vec<String>,
    /// When the fault is injected, from the start of the round.
    pub after: Duration,
    /// How long the fault lasts, if it is healed before the rest of the round.
    pub lasts: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Action {
    Kill(Disk),
    Freeze,
    Throttle,
    Delay,
    Cut { peers: Vec<String>, loses: Direction },
}

/// The disk that a killed node comes back with.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Disk {
    Own,
    Empty,
    /// A copy from the start of the run.
    Old,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Direction {
    Both,
    Outgoing,
    Incoming,
    /// Only traffic to the node's listening ports, so the connections that it opens still work.
    Callers,
}

impl Injection {
    pub(crate) fn loses_data(&self) -> bool {
        matches!(self.action, Action::Kill(Disk::Empty | Disk::Old))
    }

    /// A replica that nobody can reach still fetches and stores records, and so helps make a majority.
    fn leaves_a_follower(&self) -> bool {
        matches!(self.action, Action::Cut { loses: Direction::Callers, .. })
    }

    pub(crate) fn needs_network(&self) -> bool {
        matches!(self.action, Action::Delay | Action::Cut { .. })
    }
}

/// The state in which a set of simultaneous injections leaves a cluster.
pub(crate) struct Damage<'a> {
    manifest: &'a Manifest,
    injections: &'a [Injection],
}

impl<'a> Damage<'a> {
    pub(crate) fn of(injections: &'a [Injection], manifest: &'a Manifest) -> Self {
        Self { manifest, injections }
    }

    /// Whether commits must resume without any healing.
    pub(crate) fn is_survivable(&self) -> bool {
        let can_move_partitions = self.spared(Role::Worker) > 0
            && self.spared(Role::Coordinator) > 0
            && self.hit(Role::Store) + self.hit(Role::Support) <= 1;
        self.spared(Role::Log) > self.hit(Role::Log)
            && self.spared(Role::Gateway) > 0
            && (self.hit(Role::Worker) == 0 || can_move_partitions)
    }

    /// The same, once the faults that end by themselves have ended. A replica that has lost its disk
    /// still counts as missing then, since it has yet to catch up.
    pub(crate) fn is_survivable_in_the_end(&self) -> bool {
        let remains = |injection: &&Injection| {
            let alone = Damage::of(std::slice::from_ref(injection), self.manifest);
            injection.lasts.is_none() || injection.loses_data() && alone.touches_replicas()
        };
        let remaining = Vec::from_iter(self.injections.iter().filter(remains).cloned());
        Damage::of(&remaining, self.manifest).is_survivable()
    }

    /// Whether the log has no majority, so that nothing may commit.
    pub(crate) fn stops_the_log(&self) -> bool {
        let gone = self.count(Role::Log, |injection| !injection.leaves_a_follower());
        2 * gone >= self.manifest.with_role(Role::Log).count() || self.spared(Role::Log) == 0
    }

    pub(crate) fn touches_replicas(&self) -> bool {
        [Role::Log, Role::Store, Role::Support].into_iter().any(|role| self.hit(role) > 0)
    }

    /// Whether no node gets two faults, and no more data is lost than the contract allows.
    pub(crate) fn is_fair(&self) -> bool {
        let losses = |role| self.count(role, Injection::loses_data);
        let mut seen = BTreeSet::new();
        self.injections.iter().flat_map(|injection| &injection.nodes).all(|node| seen.insert(node))
            && losses(Role::Log) <= self.manifest.with_role(Role::Log).count() / 2
            && losses(Role::Store) <= 1
    }

    fn hit(&self, role: Role) -> usize {
        self.count(role, |_| true)
    }

    fn spared(&self, role: Role) -> usize {
        self.manifest.with_role(role).count() - self.hit(role)
    }

    fn count(&self, role: Role, counts: fn(&Injection) -> bool) -> usize {
        let is_hit = |name| {
            self.injections
                .iter()
                .any(|injection| counts(injection) && injection.nodes.contains(name))
        };
        self.manifest.with_role(role).filter(|node| is_hit(&node.name)).count()
    }
}

impl fmt::Display for Injection {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let list = |nodes: &[String]| match nodes.len() {
            ..=6 => nodes.join(" "),
            many => format!("{many} nodes"),
        };
        let nodes = list(&self.nodes);
        match &self.action {
            Action::Kill(Disk::Own) => write!(f, "kill {nodes}"),
            Action::Kill(Disk::Empty) => write!(f, "kill and wipe {nodes}"),
            Action::Kill(Disk::Old) => write!(f, "kill {nodes}, to return with an old disk"),
            Action::Freeze => write!(f, "freeze {nodes}"),
            Action::Throttle => write!(f, "leave {nodes} a tenth of a CPU"),
            Action::Delay => write!(f, "delay the packets of {nodes}"),
            Action::Cut { peers, loses } => {
                let arrow = match loses {
                    Direction::Both => "<->",
                    Direction::Outgoing => "->",
                    Direction::Incoming => "<-",
                    Direction::Callers => "<- connections opened by",
                };
                write!(f, "cut {nodes} {arrow} {}", list(peers))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_are_owed_once_the_store_is_back_although_a_worker_is_still_down() {
        let process = |role: &str, n| serde_json::json!({"name": format!("{role}-{n}"), "role": role, "pid": 1, "command": [], "data_dir": null, "log_file": ""});
        let roles = ["worker", "coordinator", "gateway", "log", "store"];
        let processes =
            Vec::from_iter(roles.iter().flat_map(|it| [0, 1, 2].map(|n| process(it, n))));
        let manifest = serde_json::json!({"gateways": [], "processes": processes});
        let manifest: Manifest = serde_json::from_value(manifest).unwrap();
        let kill = |nodes: &[&str], lasts| {
            let nodes = nodes.iter().map(|it| it.to_string()).collect();
            Injection { action: Action::Kill(Disk::Own), nodes, after: Duration::ZERO, lasts }
        };
        for outage in [Some(Duration::from_secs(60)), None] {
            let injections =
                [kill(&["store-0", "store-1", "store-2"], outage), kill(&["worker-0"], None)];
            let damage = Damage::of(&injections, &manifest);
            assert!(!damage.is_survivable());
            assert_eq!(damage.is_survivable_in_the_end(), outage.is_some());
        }
    }
}
