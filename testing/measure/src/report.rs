//! The tables, in Markdown.

use anyhow::Context;
use serde::Deserialize;
use serde_json::Value;

use crate::analysis::{
    Attempt, CAUSES, Interval, Lateness, Marks, Moment, TimeSpent, Timeline, USES, max, mean, min,
    quantile,
};
use crate::counters::{Counters, on_own_clock, rate};
use crate::recording::Recording;

pub(crate) fn tables(recording: &Recording) -> anyhow::Result<String> {
    let bench: Value =
        serde_json::from_str(&recording.bench).context("the benchmark printed no report")?;
    let mut text = beside_the_limit(&bench, recording) + &calls(&bench);
    if let Some(timeline) = Timeline::new(&recording.traces) {
        let lateness = Lateness::of_each_step(&timeline);
        text += &(phases(&timeline) + &uses(&timeline) + &causes(&lateness));
        text += &(owners(&timeline, &lateness, recording) + &views(&timeline, recording));
        text += &moments(&bench, &timeline, recording).unwrap_or_default();
    } else if !recording.traces.is_empty() {
        text += "\nThe workers' traces share no whole epoch.\n";
    }
    Ok(text + &machines(recording))
}

/// Every epoch, for finding out what happened in one slow moment.
pub(crate) fn epochs(recording: &Recording) -> anyhow::Result<String> {
    let timeline =
        Timeline::new(&recording.traces).context("the workers' traces share no whole epoch")?;
    let row = |attempt: &Attempt| {
        let began = attempt.began();
        let step = |step: usize| {
            let sent = |machine: &usize| {
                max(attempt.machines[machine].iter().map(|part| part.steps[step].sent()))
            };
            let last = attempt.machines.keys().max_by(|a, b| sent(a).total_cmp(&sent(b)))?;
            let delivered = attempt.marks(|part| part.steps[step].delivered).last;
            let [sent, delivered] = [sent(last), delivered].map(|it| number(it - began));
            Some(format!("{} {sent} to {delivered}", timeline.machines[*last]))
        };
        let figures = [
            attempt.applied() - began,
            attempt.marks(|part| part.confirmed).half - attempt.applied(),
            max(attempt.machines.keys().map(|&it| stolen(&timeline, recording, it, attempt))),
        ];
        format!(
            "{:.3} | {} | {} | {} | {} | {}",
            (began - timeline.attempts[0].began()) / 1e3,
            attempt.view,
            attempt.epoch,
            attempt.parts().map(|it| it.runs).sum::<u64>(),
            numbers(figures),
            Vec::from_iter((0..attempt.steps).filter_map(step)).join("; "),
        )
    };
    let note = "For each step, who sent last and when, and when the last had it delivered.";
    let head =
        "second | view | epoch | runs | length, ms | wait for its cut | most cores stolen | steps";
    Ok(table("Epochs", note, head, timeline.attempts.iter().map(row)))
}

/// `head` and each of the rows have their cells divided by ` | `.
fn table(title: &str, note: &str, head: &str, rows: impl IntoIterator<Item = String>) -> String {
    let rule = "--:|".repeat(head.matches('|').count());
    let rows = String::from_iter(rows.into_iter().map(|row| format!("| {row} |\n")));
    format!("\n### {title}\n\n{note}\n\n| {head} |\n|---|{rule}\n{rows}")
}

fn number(value: f64) -> String {
    match value.abs() {
        20.0.. => format!("{value:.0}"),
        0.0.. => format!("{:.1}", (value * 10.0).round() / 10.0 + 0.0),
        _ => String::new(),
    }
}

fn numbers(values: impl IntoIterator<Item = f64>) -> String {
    Vec::from_iter(values.into_iter().map(number)).join(" | ")
}

fn percent(share: f64) -> String {
    if share.is_nan() { String::new() } else { format!("{}%", number(share * 100.0)) }
}

fn float(value: &Value) -> f64 {
    value.as_f64().unwrap_or(f64::NAN)
}

fn beside_the_limit(bench: &Value, recording: &Recording) -> String {
    let run = ["p50_ms", "p99_ms"].map(|name| float(&bench["committed"][name]));
    let limits =
        Vec::from_iter(recording.limits.iter().map(|(when, it)| (when, [it.p50_ms, it.p99_ms])));
    let times = [0, 1].map(|it| run[it] / min(limits.iter().map(|(_, limit)| limit[it])));
    let mut rows = vec![format!("**committed calls** | {}", numbers(run))];
    rows.extend(
        limits.iter().map(|(when, limit)| format!("the limit, {when} | {}", numbers(*limit))),
    );
    rows.push(format!("**times the lowest limit** | {}", numbers(times)));
    let note = format!(
        "{} at {} calls a second for {} s. {} calls were refused at first, {} lost a connection, and the longest time without a commit was {} ms. {}",
        bench["workload"],
        bench["rate"],
        number(float(&bench["duration_s"])),
        bench["refused"],
        bench["lost"],
        bench["committed"]["longest_gap_ms"],
        if bench["check"]["passed"] == true {
            "The check passed."
        } else {
            "**The check did not pass.**"
        },
    );
    table("How long it took", &note, "ms | p50 | p99", rows)
}

fn calls(bench: &Value) -> String {
    let breakdown = &bench["breakdown"];
    let Some(stages) = breakdown["stages"].as_array() else { return String::new() };
    let stages = stages
        .iter()
        .chain([&breakdown["total"]])
        .filter(|it| float(&it["slowest_calls_ms"]) > 0.0 || float(&it["mean_ms"]) > 0.0);
    let rows = stages.map(|stage| {
        let times = ["p50_ms", "mean_ms", "slowest_calls_ms"].map(|name| float(&stage[name]));
        format!("{} | {}", stage["name"].as_str().unwrap_or_default(), numbers(times))
    });
    let note = format!(
        "From a call's arrival in its gateway. The last two columns add up. At the client, the mean was {} ms.",
        number(float(&breakdown["client_mean_ms"]))
    );
    table("Single calls", &note, "stage, ms | median | mean | slowest 1%", rows)
}

fn phases(timeline: &Timeline) -> String {
    let all = &timeline.attempts;
    let lengths = Vec::from_iter(all.iter().map(|it| it.applied() - it.began()));
    let long = quantile(&lengths, 0.99);
    let row = |name: String, marks: &dyn Fn(&Attempt) -> Option<Marks>| {
        let times = Vec::from_iter(all.iter().zip(&lengths).filter_map(|(attempt, length)| {
            let Marks { half, most, last } = marks(attempt).filter(|it| !it.last.is_nan())?;
            let began = attempt.began();
            Some(([half - began, most - began, last - began, last - most], *length >= long))
        }));
        let median =
            |it: usize| quantile(&Vec::from_iter(times.iter().map(|(times, _)| times[it])), 0.5);
        let slowest = |it: usize| mean(times.iter().filter(|it| it.1).map(|(times, _)| times[it]));
        let share = times.len() as f64 / all.len() as f64;
        let name = if share < 0.9 { format!("{name} (in {})", percent(share)) } else { name };
        (share >= 0.01)
            .then(|| format!("{name} | {}", numbers((0..4).map(median).chain((0..3).map(slowest)))))
    };
    let mut rows = vec![row("begun".into(), &|it| Some(it.marks(|part| part.began)))];
    for step in 0..all.iter().map(|it| it.steps).max().unwrap_or(0) {
        let name = |what| format!("step {} {what}", step + 1);
        rows.push(row(name("sent"), &|it| {
            (step < it.steps).then(|| it.marks(|part| part.steps[step].sent()))
        }));
        rows.push(row(name("delivered"), &|it| {
            (step < it.steps).then(|| it.marks(|part| part.steps[step].delivered))
        }));
    }
    rows.push(row("applied".into(), &|it| Some(it.marks(|part| part.applied))));
    rows.push(row("cut queued for the log".into(), &|it| Some(it.marks(|part| part.cut))));
    rows.push(row("cut read".into(), &|it| Some(it.marks(|part| part.confirmed))));
    let note = format!(
        "When half, 90% and the last of the {} had finished, since the first worker began the epoch. \
         The first four figures are medians over {} epochs, and the others are means over the longest 1%. \
         The mean epoch had {} workers on {}.",
        if timeline.is_one_machine { "workers" } else { "machines" },
        all.len(),
        number(mean(all.iter().map(|it| it.parts().count() as f64))),
        match timeline.is_one_machine {
            true => "one machine".into(),
            false => number(mean(all.iter().map(|it| it.machines.len() as f64))) + " machines",
        },
    );
    let head = "phase, ms | half | 90% | last | tail | longest 1%: half | 90% | last";
    table("Phases of an epoch", &note, head, rows.into_iter().flatten())
}

fn uses(timeline: &Timeline) -> String {
    let TimeSpent { until_most, in_tails } = TimeSpent::new(timeline);
    let [most, tails] = [until_most, in_tails].map(|it| it.iter().sum::<f64>());
    let rows = USES.iter().enumerate().map(|(it, name)| {
        format!("{name} | {} | {}", percent(until_most[it] / most), percent(in_tails[it] / tails))
    });
    let note = format!(
        "Until 90% had sent each step or applied the epoch, and from then until the last had. Those tails were {} of the time.",
        percent(tails / (most + tails))
    );
    table(
        "What the owners' engine threads did",
        &note,
        "share of their time | up to 90% | in the tails",
        rows,
    )
}

fn causes(steps: &[Lateness]) -> String {
    let worst = quantile(&Vec::from_iter(steps.iter().map(Lateness::total)), 0.99);
    let row = |name: &str, of: &dyn Fn(&Lateness) -> f64| {
        let worst = steps.iter().filter(|it| it.total() >= worst);
        format!("{name} | {}", numbers([mean(steps.iter().map(of)), mean(worst.map(of))]))
    };
    let rows = CAUSES.iter().enumerate().map(|(it, name)| row(name, &|step| step.causes[it]));
    let rows = rows.chain([row("**behind by**", &Lateness::total)]);
    let note = "How far the last to send in a step was behind the mean, and what it had more of.";
    table("Why the last ones were last", note, "ms | mean step | worst 1%", rows)
}

/// The cores that a machine's host took from it while it took part in an attempt.
fn stolen(timeline: &Timeline, recording: &Recording, machine: usize, attempt: &Attempt) -> f64 {
    let time = timeline.on_clock_of(machine, attempt.began()..attempt.applied());
    let counters = recording.machines.get(&timeline.machines[machine]);
    counters.map_or(f64::NAN, |it| rate(&it.counters, time, |it| it.stolen))
}

/// The mean of a figure over these attempts, by their lengths.
fn over_time<'a>(
    attempts: impl Iterator<Item = &'a Attempt> + Clone,
    of: impl Fn(&Attempt) -> f64,
) -> f64 {
    let length = |it: &Attempt| it.applied() - it.began();
    mean(attempts.clone().map(|it| of(it) * length(it))) / mean(attempts.map(length))
}

fn owners(timeline: &Timeline, steps: &[Lateness], recording: &Recording) -> String {
    let mut rows = Vec::from_iter(timeline.machines.iter().enumerate().map(|(machine, name)| {
        let own = timeline.attempts.iter().filter(|it| it.machines.contains_key(&machine));
        let last =
            Vec::from_iter(steps.iter().filter(|it| it.machine == machine).map(Lateness::total));
        let runs =
            mean(own.clone().map(|it| it.machines[&machine].iter().map(|it| it.runs as f64).sum()));
        let usual =
            mean(own.clone().map(|it| {
                it.parts().map(|it| it.runs as f64).sum::<f64>() / it.machines.len() as f64
            }));
        let row = format!(
            "{name} | {} | {} | {} | {:.2} | {}",
            percent(own.clone().count() as f64 / timeline.attempts.len() as f64),
            percent(last.len() as f64 / steps.len() as f64),
            number(mean(last.iter().copied())),
            runs / usual,
            number(over_time(own, |it| stolen(timeline, recording, machine, it))),
        );
        (last.len(), row.replace("NaN", ""))
    }));
    rows.sort_by_key(|(last, _)| std::cmp::Reverse(*last));
    let note = "Its work is the transactions and visits that it ran, against the mean owner's. Cores are stolen by its host, here while it was an owner.";
    let head = "name | owner in | last in | by, ms | its work | cores stolen";
    table("Who was last", note, head, rows.into_iter().map(|(_, row)| row))
}

fn views(timeline: &Timeline, recording: &Recording) -> String {
    let (start, mut ended) = (timeline.attempts[0].began(), f64::NAN);
    let rows = timeline.attempts.chunk_by(|a, b| a.view == b.view).map(|attempts| {
        let first = &attempts[0];
        let pause = first.began() - std::mem::replace(&mut ended, timeline.view_ends[&first.view]);
        let lengths = Vec::from_iter(attempts.iter().map(|it| it.applied() - it.began()));
        let stolen = |&machine: &usize| {
            over_time(attempts.iter(), |it| stolen(timeline, recording, machine, it))
        };
        let figures = [
            pause,
            lengths[0],
            quantile(&lengths, 0.5),
            quantile(&lengths, 1.0),
            max(first.machines.keys().map(stolen)),
        ];
        format!(
            "{} | {:.1} | {} | {} | {} | {}",
            first.view,
            (first.began() - start) / 1e3,
            first.parts().count(),
            first.machines.len(),
            attempts.len(),
            numbers(figures),
        )
    });
    let note = "A pause lasts from the last epoch of one view to the first new epoch of the next.";
    let head = "view | from second | workers | machines | epochs | pause, ms | first epoch | median | longest | most cores stolen from an owner";
    table("Views", note, head, rows)
}

fn moments(bench: &Value, timeline: &Timeline, recording: &Recording) -> Option<String> {
    const MOST: usize = 8;
    let intervals = Vec::<Interval>::deserialize(&bench["timeline"]).ok()?;
    let counters_of = |machine: usize| {
        let only = recording.machines.values().next().filter(|_| timeline.is_one_machine);
        only.or(recording.machines.get(&timeline.machines[machine])).map(|it| &it.counters)
    };
    let clock = counters_of(0)?;
    let row = |Moment { due, p50_ms, p99_ms }| {
        let unix = |seconds: f64| float(&bench["started_at_unix_ms"]) + seconds * 1e3;
        let under_way = unix(due.start)..unix(due.end) + p50_ms;
        let time = on_own_clock(clock, &under_way)?;
        let attempts = Vec::from_iter(timeline.attempts.iter().filter(|it| {
            let own = timeline.on_clock_of(0, it.began()..it.applied());
            own.start < time.end && time.start < own.end
        }));
        let is_first = |it: &&&Attempt| {
            timeline.attempts[0].view != it.view
                && timeline.attempts.iter().find(|other| other.view == it.view).map(|it| it.epoch)
                    == Some(it.epoch)
        };
        let views = Vec::from_iter(attempts.iter().filter(is_first).map(|it| it.view.to_string()));
        let longest = |of: fn(&Attempt) -> f64| max(attempts.iter().map(|it| of(it)));
        let stolen = |counters: &Vec<Counters>| {
            on_own_clock(counters, &under_way).map(|time| rate(counters, time, |it| it.stolen))
        };
        let owners =
            attempts.iter().flat_map(|it| it.machines.keys()).flat_map(|it| counters_of(*it));
        let by_role = ["log", "gateway", "load"].map(|role| {
            let machines = recording.machines.values().filter(|it| it.role == role);
            let each = machines.flat_map(|it| stolen(&it.counters)).map(number);
            Vec::from_iter(each).join(", ")
        });
        let figures = [
            p50_ms,
            p99_ms,
            longest(|it| it.applied() - it.began()),
            longest(|it| it.marks(|part| part.confirmed).half - it.applied()),
            max(owners.flat_map(stolen)),
        ];
        let (views, by_role) = (views.join(", "), by_role.join(" | "));
        Some(format!(
            "{:.1} to {:.1} | {views} | {} | {by_role}",
            due.start,
            due.end,
            numbers(figures)
        ))
    };
    let moments = Moment::worst(&intervals, float(&bench["committed"]["p99_ms"]), MOST);
    let note = "The stretches whose p99 was furthest above the whole run's, and what happened while their calls were under way.";
    let head = "second | new views | p50, ms | p99 | longest epoch | longest wait for a cut | cores stolen: worst owner | log | gateways | load";
    Some(table("The slowest moments", note, head, moments.into_iter().filter_map(row)))
}

fn machines(recording: &Recording) -> String {
    let mut machines = Vec::from_iter(&recording.machines);
    machines.sort_by_key(|(name, it)| (&it.role, name.len()));
    let rows = machines.into_iter().map(|(name, machine)| {
        let rate = |of: fn(&Counters) -> f64| rate(&machine.counters, 0..u64::MAX, of);
        let cores = numbers([rate(|it| it.busy), rate(|it| it.stolen)]);
        format!(
            "{name} | {} | {cores} | {} | {}",
            machine.role,
            percent(rate(|it| it.disk)),
            numbers([rate(|it| it.sent) / 1e6, rate(|it| it.packets), rate(|it| it.resent)])
        )
    });
    table(
        "Machines",
        "Means over the load, for all of a machine's processes.",
        "name | role | cores busy | cores stolen | disk busy | MB/s sent | TCP packets a second | resent",
        rows,
    )
}
