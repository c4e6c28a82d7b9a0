//! Aligns the machines' clocks, by assuming that the quickest frame between two takes as long each way.
//!
//! Drift is ignored. It was at most 20 µs a second where we measured it.

use std::collections::{BTreeMap, HashMap};

use epochwright_cluster::{StepId, Trace, TraceRecord, ViewNumber};

/// Which trace each member of each view has, by its index there.
pub(super) type Members = HashMap<(ViewNumber, u16), usize>;

pub(super) fn members(traces: &[Trace]) -> Members {
    let mut members = Members::new();
    for (worker, trace) in traces.iter().enumerate() {
        for (_, record) in &trace.records {
            if let TraceRecord::Sent { step, from, .. } = record {
                members.insert((step.view, *from), worker);
            }
        }
    }
    members
}

/// What to take from each clock's microseconds. `clock_of` numbers the traces' clocks from 0.
pub(super) fn offsets(traces: &[Trace], members: &Members, clock_of: &[usize]) -> Vec<f64> {
    // The first time at which each frame was sent and received.
    let mut frames = BTreeMap::<(StepId, usize, usize), [Option<u64>; 2]>::new();
    for (me, trace) in traces.iter().enumerate() {
        for &(at, record) in &trace.records {
            let (step, peer, end) = match record {
                TraceRecord::Sent { step, to, .. } => (step, to, 0),
                TraceRecord::Received { step, from } => (step, from, 1),
                _ => continue,
            };
            if let Some(&peer) = members.get(&(step.view, peer))
                && clock_of[peer] != clock_of[me]
            {
                let (from, to) = if end == 0 { (me, peer) } else { (peer, me) };
                frames.entry((step, from, to)).or_default()[end].get_or_insert(at);
            }
        }
    }
    let clocks = clock_of.iter().max().map_or(0, |last| last + 1);
    let mut least = vec![vec![f64::NAN; clocks]; clocks];
    for ((_, from, to), ends) in frames {
        if let [Some(sent), Some(received)] = ends {
            let least = &mut least[clock_of[from]][clock_of[to]];
            *least = least.min(received as f64 - sent as f64);
        }
    }

    // Each clock takes the median of what the clocks that are known already say about it.
    let mut offsets = vec![f64::NAN; clocks];
    let estimate = |offsets: &[f64], of: usize| {
        let says = |by: usize| offsets[by] + (least[by][of] - least[of][by]) / 2.0;
        super::quantile(&Vec::from_iter((0..clocks).map(says).filter(|it| !it.is_nan())), 0.5)
    };
    for _ in 0..clocks {
        let unknown = || (0..clocks).filter(|&clock| offsets[clock].is_nan());
        let reached = unknown().map(|it| (it, estimate(&offsets, it))).find(|it| !it.1.is_nan());
        let (clock, offset) = reached.unwrap_or_else(|| {
            // No frame ties it to the others, so take it that their traces began together.
            let clock = unknown().next().expect("each round settles one");
            let own = traces.iter().zip(clock_of).filter(|(_, it)| **it == clock);
            (
                clock,
                own.filter_map(|(it, _)| it.records.first()).map(|it| it.0).min().unwrap_or(0)
                    as f64,
            )
        });
        offsets[clock] = offset;
    }
    offsets
}
