//! Random rounds with several faults at once, under one continuous load.

use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::catalogue::Fault;
use crate::injection::{Damage, Injection};
use crate::load::{Load, Traffic};
use crate::promises::Evidence;
use crate::round::{PROMISED, Round};
use crate::testbed::Testbed;

const TIMELINE: Duration = Duration::from_secs(1);

/// Starts rounds for `duration`, and returns the figures for the line of JSON.
pub(crate) fn run(
    testbed: &mut Testbed,
    traffic: &Traffic,
    faults: &[&Fault],
    duration: Duration,
    evidence: &mut Evidence,
) -> anyhow::Result<Value> {
    // The last round may take the promised time twice.
    let load = Load::start(testbed, traffic, duration + 3 * PROMISED, TIMELINE)?;
    let (mut rng, start) = (SmallRng::seed_from_u64(traffic.seed), Instant::now());
    let mut rounds = Vec::new();
    while start.elapsed() < duration {
        let injections = draw(testbed, faults, &mut rng);
        // A long fault outlasts timeouts and trims, and lets TCP back off.
        let longest = if rng.random_ratio(1, 8) { 25_000 } else { 6_000 };
        let hold = Duration::from_millis(rng.random_range(200..longest));
        let (is_hasty, pause) = (rng.random_ratio(1, 3), rng.random_range(0..2_000));
        let mut round = Round::play(testbed, &load, injections, hold)?;
        round.await_replicas(testbed)?;
        // Without this wait, the next fault hits workers that are still rejoining.
        if !(is_hasty && round.is_survivable) || start.elapsed() >= duration {
            round.await_workers(testbed)?;
        }
        rounds.push(round);
        testbed.sleep(Duration::from_millis(pause))?;
    }
    testbed.say("reading back and checking");
    let reports = load.finish(testbed)?;
    rounds.last_mut().map_or(Ok(()), |last| last.await_even_shares(testbed))?;
    evidence.add(&rounds, &reports);

    let describe = |round: &Round| {
        let waits: Option<Vec<_>> = reports.iter().map(|report| round.worst_wait(report)).collect();
        json!({
            "at_s": reports[0].seconds_into_load(round.first_harm.before),
            "faults": round.injections.iter().map(Injection::to_string).collect::<Vec<_>>(),
            "survivable": round.is_survivable,
            "worst_wait_ms": waits.into_iter().flatten().max().map(|wait| wait.as_millis()),
        })
    };
    Ok(json!({ "loads": reports, "rounds": rounds.iter().map(describe).collect::<Vec<_>>() }))
}

/// Draws one to three faults. The later ones hit during the recovery from the earlier ones.
fn draw(testbed: &Testbed, faults: &[&Fault], rng: &mut SmallRng) -> Vec<Injection> {
    let mut injections: Vec<Injection> = Vec::new();
    let mut after = Duration::ZERO;
    let mut attempts = rng.random_range(1..=3);
    while attempts > 0 || injections.is_empty() {
        let fault = faults.choose(rng).expect("there are faults");
        let turn = rng.random::<u16>().into();
        let Some(more) = fault.injections(testbed.manifest(), turn) else { continue };
        if fault.needs_network() && !testbed.has_network() {
            continue;
        }
        let more = more
            .into_iter()
            .map(|injection| Injection { after: after + injection.after, ..injection });
        let together: Vec<_> = injections.iter().cloned().chain(more).collect();
        if Damage::of(&together, testbed.manifest()).is_fair() {
            injections = together;
            after += Duration::from_millis(*[0, 100, 400, 1_200].choose(rng).expect("not empty"));
        }
        attempts -= 1;
    }
    injections
}
