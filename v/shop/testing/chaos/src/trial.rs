//! Injects one named fault alone and times it. This is the failover benchmark.

use std::fmt;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use larkspur_bench::Report;
use serde::Serialize;

use crate::catalogue::{Fault, Target};
use crate::injection::{Damage, Injection};
use crate::load::{Load, Traffic};
use crate::observer::Status;
use crate::promises::Evidence;
use crate::round::{PROMISED, Rejoin, Round, resumed};
use crate::testbed::Testbed;

/// The time of undisturbed load before the fault, as a baseline, and after the workers are back.
const CALM: Duration = Duration::from_secs(4);
const TIMELINE: Duration = Duration::from_millis(100);
/// A shorter gap between commits is not a pause.
const PAUSE_MS: u64 = 500;

/// The results of one trial. Times are in milliseconds, and `None` means never.
#[derive(Serialize)]
pub(crate) struct Trial {
    /// The load's report. It includes the timeline to which the next two fields refer.
    load: Report,
    fault_at_s: f64,
    healed_at_s: f64,
    fault: &'static str,
    injections: Vec<String>,
    /// From the fault to the first commit of a call first sent after it.
    resumed_ms: Option<u64>,
    /// The longest wait for a commit from the fault to the healing, and after the next commit.
    longest_gap_ms: u64,
    longest_gap_after_healing_ms: u64,
    p99_before_ms: f64,
    p99_during_ms: f64,
    p99_after_healing_ms: f64,
    /// From the fault until its victim owned no partitions.
    evicted_ms: Option<u64>,
    /// These four fields cover the time from the fault to the healing.
    views: u64,
    evicted: Vec<String>,
    epochs_checkpointed: u64,
    fewest_and_most_partitions: [u32; 2],
    /// From the healing until every worker owned partitions.
    whole_again_ms: Option<u64>,
    met_target: Option<bool>,
}

/// Runs one trial under its own load. Each `turn` picks different victims.
pub(crate) fn run(
    testbed: &mut Testbed,
    traffic: &Traffic,
    fault: &'static Fault,
    turn: usize,
    hold: Duration,
    evidence: &mut Evidence,
) -> anyhow::Result<Trial> {
    let injections = fault.injections(testbed.manifest(), turn);
    let injections =
        injections.filter(|injections| Damage::of(injections, testbed.manifest()).is_fair());
    let injections =
        injections.with_context(|| format!("{} needs --replicated or more nodes", fault.name))?;
    let last_harm = injections.iter().map(|injection| injection.after).max().unwrap_or_default();
    let load = Load::start(testbed, traffic, CALM + last_harm + hold + PROMISED + CALM, TIMELINE)?;
    testbed.sleep(CALM)?;
    let mut round = Round::play(testbed, &load, injections, hold)?;
    round.await_workers(testbed)?;
    testbed.sleep(CALM)?;
    let mut reports = load.finish(testbed)?;
    round.await_replicas(testbed)?;
    round.await_even_shares(testbed)?;
    evidence.add(std::slice::from_ref(&round), &reports);

    let mut views = testbed.observer.views_after(round.status_before.view);
    views.retain(|(_, status)| status.view <= round.status_during.view);
    let mut trial = Trial::measure(fault, &round, &views, reports.swap_remove(0));
    trial.met_target = round.is_survivable.then(|| trial.meets(fault.target)).flatten();
    Ok(trial)
}

impl Trial {
    fn measure(
        fault: &'static Fault,
        round: &Round,
        views: &[(SystemTime, Status)],
        load: Report,
    ) -> Self {
        let millis = |time: Duration| time.as_millis() as u64;
        let (began, healed) = (round.first_harm.before, round.healing.before);
        let (before, during) = (&round.status_before, &round.status_during);
        let flowing = healed + load.resumed_after(healed).unwrap_or_default() + TIMELINE;
        let victims = || round.injections.iter().flat_map(|injection| &injection.nodes);
        let is_evicted = |status: &Status| victims().any(|v| before.lists(v) && !status.lists(v));
        let eviction = views.iter().find(|(_, status)| is_evicted(status));
        let workers = before.workers.iter().map(|worker| worker.name.clone());
        Self {
            fault_at_s: load.seconds_into_load(began),
            healed_at_s: load.seconds_into_load(healed),
            fault: fault.name,
            injections: round.injections.iter().map(Injection::to_string).collect(),
            resumed_ms: resumed(&load, round.last_harm).map(millis),
            longest_gap_ms: millis(load.longest_gap_between(began, healed)),
            longest_gap_after_healing_ms: millis(load.longest_gap_after(flowing)),
            // Calls that were due just before the fault are affected by it too.
            p99_before_ms: load.p99_ms_between(began - CALM, began - Duration::from_secs(1)),
            p99_during_ms: load.p99_ms_between(began, healed),
            p99_after_healing_ms: load.p99_ms_between(healed, SystemTime::now()),
            evicted_ms: eviction.and_then(|(at, _)| at.duration_since(began).ok()).map(millis),
            views: during.view - before.view,
            evicted: workers.filter(|w| views.iter().any(|(_, view)| !view.lists(w))).collect(),
            epochs_checkpointed: during.checkpoint_epoch.saturating_sub(before.checkpoint_epoch),
            fewest_and_most_partitions: during.balance(),
            whole_again_ms: match round.rejoin {
                Rejoin::Whole { after, .. } => Some(millis(after)),
                Rejoin::NotAwaited | Rejoin::Never => None,
            },
            met_target: None,
            load,
        }
    }

    fn meets(&self, target: Target) -> Option<bool> {
        let within = |time: Option<u64>, limit| time.is_some_and(|time| time <= limit);
        let resumes = |limit| within(self.resumed_ms, limit) && self.longest_gap_ms <= limit;
        let is_unnoticed = resumes(PAUSE_MS) && self.views == 0;
        Some(match target {
            Target::Resumes(seconds) => resumes(seconds * 1000),
            Target::Evicted(seconds) => within(self.evicted_ms, seconds * 1000) && self.views == 1,
            Target::Unnoticed => is_unnoticed,
            Target::Checkpoints => is_unnoticed && self.epochs_checkpointed > 0,
            Target::PromisesOnly => return None,
        })
    }
}

/// A line for each fault, with its trials side by side.
pub(crate) fn table(trials: &[Trial]) -> String {
    type Cell = fn(&Trial) -> String;
    fn time(time: Option<u64>) -> String {
        time.map_or("-".into(), |time| time.to_string())
    }
    let columns: [(_, Cell); _] = [
        ("resumed", |trial| time(trial.resumed_ms)),
        ("longest gap", |trial| trial.longest_gap_ms.to_string()),
        ("evicted in", |trial| time(trial.evicted_ms)),
        ("p99 before", |trial| format!("{:.0}", trial.p99_before_ms)),
        ("p99 during", |trial| format!("{:.0}", trial.p99_during_ms)),
        ("p99 healed", |trial| format!("{:.0}", trial.p99_after_healing_ms)),
        ("refused", |trial| trial.load.refused.to_string()),
        ("met", |trial| trial.met_target.map_or("-", |met| if met { "yes" } else { "NO" }).into()),
    ];
    let mut table =
        format!("| fault (times in ms) | {} |\n", columns.map(|(name, _)| name).join(" | "));
    table += &format!("|---{}|", "|---".repeat(columns.len()));
    for alike in trials.chunk_by(|a, b| a.fault == b.fault) {
        let cells = columns.map(|(_, cell)| Vec::from_iter(alike.iter().map(cell)).join(", "));
        table += &format!("\n| {} | {} |", alike[0].fault, cells.join(" | "));
    }
    table
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let time = |time: Option<u64>| time.map_or("never".into(), |time| format!("{time} ms"));
        let Self { fault, longest_gap_ms: gap, p99_before_ms, p99_during_ms, views, .. } = self;
        let [fewest, most] = self.fewest_and_most_partitions;
        write!(f, "{fault}: resumed in {}, longest gap {gap} ms, ", time(self.resumed_ms))?;
        write!(f, "p99 {p99_before_ms:.0} -> {p99_during_ms:.0} ms, {views} views")?;
        if !self.evicted.is_empty() {
            write!(f, ", evicted {}", self.evicted.join(" "))?;
        }
        if let Some(evicted) = self.evicted_ms {
            write!(f, " in {evicted} ms")?;
        }
        write!(f, ", {fewest}-{most} partitions each; once healed, ")?;
        let (whole, gap) = (time(self.whole_again_ms), self.longest_gap_after_healing_ms);
        write!(f, "whole in {whole}, longest gap {gap} ms")?;
        self.met_target
            .map_or(Ok(()), |met| write!(f, "; target {}", if met { "met" } else { "MISSED" }))
    }
}
