//! Bugs in failure detection. No answer depends on it, so they cost only time. The timed scenarios of the
//! simulator and of the coordinators must find them.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "detection",
    finder: Finder::Tests(
        "--package epochwright-cluster --package epochwright-sim --lib --test coordinator",
    ),
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a worker that holds up the others is not evicted",
        edits: &[("cluster/src/coordinator/detector/mod.rs", "found.extend(self.waits.examine(now, health));", "self.waits.examine(now, health);")],
    },
    Mutant {
        bug: "the first worker is blamed when the log takes no appends from anyone",
        edits: &[("cluster/src/coordinator/detector/waits.rs", "waits && quiet < timeout", "waits")],
    },
    Mutant {
        bug: "waiting workers of any version restart a cluster that has lost its members",
        edits: &[("cluster/src/coordinator/versions.rs", "commonest.filter(|_| allows_any)", "commonest.filter(|_| allows_any || true)")],
    },
    Mutant {
        bug: "a coordinator forces a view whose load is slow",
        edits: &[("cluster/src/coordinator/moves.rs", "(self.intent.ready && fits) ||", "fits ||")],
    },
    Mutant {
        bug: "a stalled step does not hasten pings and heartbeats",
        edits: &[("cluster/src/health/liveness.rs", "(condition.step > 0)", "false")],
    },
    Mutant {
        bug: "every peer counts as one that no step waits for",
        edits: &[("cluster/src/health/liveness.rs", "!view.members.contains(it);", "!view.members.contains(it) || true;")],
    },
    Mutant {
        bug: "one prober is enough for a quick eviction",
        edits: &[("cluster/src/coordinator/detector/probes.rs", "nth_back(1)", "nth_back(0)")],
    },
    Mutant {
        bug: "a prober that hears a worker does not clear it",
        edits: &[("cluster/src/coordinator/detector/probes.rs", "lasted.min(report.silence + health.unheard_for(prober))", "lasted")],
    },
    Mutant {
        bug: "a coordinator that hears a minority evicts quickly",
        edits: &[("cluster/src/coordinator/detector/probes.rs", "2 * audible.count()", "99 * audible.count()")],
    },
    Mutant {
        bug: "a recovering worker is evicted quickly",
        edits: &[("cluster/src/coordinator/heartbeats.rs", "(activity == Activity::Running)", "true")],
    },
    Mutant {
        bug: "stalls do not lengthen timeouts",
        edits: &[("cluster/src/coordinator/detector/mod.rs", ".max(NOISE_FACTOR * self.noise.level)", "")],
    },
    Mutant {
        bug: "false alarms do not lengthen timeouts",
        edits: &[("cluster/src/coordinator/detector/mod.rs", "self.recoveries.are_common(case)", "false")],
    },
    Mutant {
        bug: "the workers of one machine are evicted one by one",
        edits: &[("cluster/src/coordinator/detector/mod.rs", "*level >= 0.5", "*level >= 1.0")],
    },
    Mutant {
        bug: "the spokes of a silent hub go on reading the control log slowly",
        edits: &[("cluster/src/worker/control_relay.rs", "hub.incarnation == peer", "false")],
    },
    Mutant {
        bug: "an evicted worker that has not recovered delays finding a worker without the log",
        edits: &[("cluster/src/coordinator/detector/recoveries.rs", "it.member.incarnation == worker", "it.beat > 0")],
    },
    Mutant {
        bug: "failures that overlap each count as an episode",
        edits: &[("cluster/src/coordinator/detector/recoveries.rs", "*since >= episodes.last_ended", "true")],
    },
    Mutant {
        bug: "a slow CPU probe is not compared with new probes of the others",
        edits: &[("cluster/src/health/liveness.rs", " || self.is_cpu_probe_wanted", "")],
    },
    Mutant {
        bug: "a starved engine does not start a CPU probe",
        edits: &[("cluster/src/health/liveness.rs", "self.starved > self.cpu_probe_began ||", "")],
    },
    Mutant {
        bug: "a worker that wakes from a pause waits for its next heartbeat",
        edits: &[("cluster/src/health/liveness.rs", " || has_woken", "")],
    },
    Mutant {
        bug: "a spare is let back on the strength of an old CPU probe",
        edits: &[("cluster/src/health/liveness.rs", "condition.activity == Activity::Spare", "false")],
    },
    Mutant {
        bug: "a spare waits for any checkpoint",
        edits: &[("cluster/src/coordinator/moves.rs", "is_overdue && ", "false && ")],
    },
    Mutant {
        bug: "a worker that passes for a moment is a witness",
        edits: &[("cluster/src/coordinator/detector/witnesses.rs", "within > (now - start).mul_f32(slack)", "failure.end == now")],
    },
    Mutant {
        bug: "one witness counts for as much as many",
        edits: &[("cluster/src/coordinator/detector/witnesses.rs", "timeout * rest / witnesses", "timeout")],
    },
    Mutant {
        bug: "a worker that has missed a probe is never a witness",
        edits: &[("cluster/src/coordinator/detector/witnesses.rs", "=> WITNESS_SLACK", "=> 0.0")],
    },
    Mutant {
        bug: "a late upload is blamed although nobody has written as much",
        edits: &[("cluster/src/coordinator/detector/saves.rs", "passed == 0", "false")],
    },
    Mutant {
        bug: "a worker that still commits is evicted although the others lack room",
        edits: &[("cluster/src/coordinator/change.rs", "room(faults) < Room::Enough", "false")],
    },
    Mutant {
        bug: "a worker that is only busy is left out",
        edits: &[("cluster/src/coordinator/detector/slowness.rs", "> TUNING.detection.held_back))", "> 0.0))")],
    },
    Mutant {
        bug: "a laggard returns while it is still slow",
        edits: &[("cluster/src/coordinator/laggards.rs", "!baseline.has_recovered(member)", "false")],
    },
    Mutant {
        bug: "a slow worker is evicted although others have its partitions",
        edits: &[("cluster/src/coordinator/change.rs", "!self.owners.can_spare(now, &health, member)", "!(self.owners.can_spare(now, &health, member) && false)")],
    },
    Mutant {
        bug: "a late owner's long epochs widen the owners",
        edits: &[("cluster/src/coordinator/demand.rs", "* round_trip)", "* round_trip * 0.0)")],
    },
];
