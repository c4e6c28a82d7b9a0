//! Made-up traces whose answers are known.

use epochwright_cluster::{StepId, Stretch, Trace, TraceRecord, Work};

use super::*;

/// Microseconds.
const WIRE: u64 = 1000;

/// Four machines with one worker each and clocks that are seconds apart. Each view has ten epochs of two
/// steps, among its owners. A step is 1 ms of computing, but machine 2 has no core for 4 ms more.
fn traces(views: &[&[usize]]) -> Vec<Trace> {
    let trace =
        |it| Trace { worker: format!("w{it}"), machine: format!("m{it}"), records: Vec::new() };
    let (mut traces, mut now) = (Vec::from_iter((0..4).map(trace)), 0);
    let length_on = |machine| if machine == 2 { 5000 } else { 1000 };
    let worked = |work, length: u64, ran| {
        let queued = if work == Work::Waiting { 0 } else { length as u32 - ran };
        TraceRecord::Worked(Stretch { work, length: length as u32, ran, queued, switched: true })
    };
    for (view, owners) in (1..).zip(views) {
        let step_length = owners.iter().map(|&it| length_on(it)).max().unwrap() + WIRE;
        for epoch in view * 10..view * 10 + 10 {
            for (me, &machine) in (0..).zip(*owners) {
                let mut note = |at, it| {
                    traces[machine].records.push((at + 7_000_000 * (4 - machine as u64), it))
                };
                let id = |step| StepId { view: view as _, epoch, step };
                note(now, TraceRecord::Sent { step: id(0), from: me, to: me });
                for step in 1..=2 {
                    let began = now + u64::from(step - 1) * step_length;
                    let sent = began + length_on(machine);
                    note(sent, worked(Work::Computing, length_on(machine), 1000));
                    note(
                        sent,
                        if step == 1 {
                            TraceRecord::Began(epoch)
                        } else {
                            TraceRecord::Delivered(id(1))
                        },
                    );
                    for (peer, &other) in (0..).zip(*owners).filter(|(peer, _)| *peer != me) {
                        note(sent, TraceRecord::Sent { step: id(step), from: me, to: peer });
                        let arrived = began + length_on(other) + WIRE;
                        note(arrived, TraceRecord::Received { step: id(step), from: peer });
                    }
                    note(began + step_length, worked(Work::Waiting, began + step_length - sent, 0));
                }
                let end = now + 2 * step_length;
                note(end, worked(Work::Computing, 0, 0));
                note(end, TraceRecord::Delivered(id(2)));
                note(end, TraceRecord::Applied { epoch, runs: 5 });
            }
            now += 2 * step_length;
        }
    }
    traces
}

fn rounded<const N: usize>(values: [f64; N]) -> [f64; N] {
    values.map(|it| (it * 100.0).round() / 100.0)
}

#[test]
fn clocks_are_aligned_across_views_with_different_owners() {
    let timeline = Timeline::new(&traces(&[&[0, 1], &[2, 1], &[3, 2]])).unwrap();
    assert_eq!(timeline.attempts.len(), 30);
    for pair in timeline.attempts.windows(2) {
        assert_eq!(rounded([pair[1].began()]), rounded([pair[0].applied()]));
    }
    assert_eq!(timeline.last_owners(), ["m2", "m3"]);
}

#[test]
fn the_slow_machine_is_the_tail_and_the_others_wait_for_it() {
    let timeline = Timeline::new(&traces(&[&[0, 1, 2, 3]])).unwrap();
    let attempt = &timeline.attempts[3];
    let Marks { half, most, last } = attempt.marks(|part| part.steps[0].sent());
    assert_eq!(rounded([half, most, last].map(|it| it - attempt.began())), [1.0, 1.0, 5.0]);

    // In each of the 20 steps. The slow machine's computing is spread over its 5 ms.
    let spent = TimeSpent::new(&timeline);
    let each = |sums: [f64; 10]| rounded(sums.map(|it| it / 20.0));
    assert_eq!(each(spent.until_most), [3.2, 0.0, 0.0, 0.0, 0.8, 0.0, 0.0, 3.0, 1.0, 0.0]);
    assert_eq!(each(spent.in_tails), [0.8, 0.0, 0.0, 0.0, 3.2, 0.0, 12.0, 0.0, 0.0, 0.0]);

    let steps = Lateness::of_each_step(&timeline);
    assert_eq!(steps.len(), 19);
    for step in steps {
        assert_eq!(
            (step.machine, rounded([step.total(), step.causes[1], step.causes[2]])),
            (2, [3.0, 0.0, 3.0])
        );
    }
}

#[test]
fn epochs_that_one_worker_did_not_trace_are_left_out() {
    let mut traces = traces(&[&[0, 1, 2]]);
    let length = traces[1].records.len();
    traces[1].records.drain(..length / 4);
    assert_eq!(Timeline::new(&traces).unwrap().attempts.len(), 7);
    assert!(Timeline::new(&[]).is_none());
}

#[test]
fn a_view_ends_with_its_last_epoch_although_a_worker_lost_the_end_of_its_trace() {
    let mut traces = traces(&[&[0, 1, 2], &[0, 1]]);
    let length = traces[2].records.len();
    traces[2].records.truncate(length / 2);
    let timeline = Timeline::new(&traces).unwrap();
    let next = timeline.attempts.iter().position(|it| it.view == 2).unwrap();
    assert_eq!(next, 5);
    assert_eq!(rounded([timeline.view_ends[&1]]), rounded([timeline.attempts[next].began()]));
}
