//! Times are in milliseconds since the call arrived.

use super::*;
use crate::in_flight::TICKETS_EACH;

const RECORD: u64 = 5;

fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// The stages of two calls that are queued at 1, sent at 3 and answered at 100, by epoch 9. The
/// replying worker runs that epoch from 40 to 70, and the gateway reads the next cut at 90.
fn stages(appended: u64, heard: &[Timing<u64>], steps: &[u64]) -> String {
    let start = Instant::now();
    let at = |time| start + millis(time);
    let (mut timer, histograms) = (CallTimer::default(), Histograms::new());
    let mut submission = SubmissionTimes::new(at(0), at(1));
    submission.sent(RECORD, at(3));
    submission.appended(at(appended));
    heard.iter().for_each(|timing| timer.record_timing(&timing.clone().map(at), 1 << 20, at(95)));
    let steps = steps.iter().copied().map(at).collect();
    let epoch = EpochTimes { epoch: 9, began: at(40), steps, applied: at(70) };
    [(8, 60), (10, 90), (10, 95)]
        .into_iter()
        .for_each(|(epoch, time)| timer.cut_read(epoch, at(time)));
    (0..2).for_each(|_| timer.answered(RECORD + 1, &mut submission, &epoch, at(100)));
    timer.finish(&histograms, at(100));

    let json = histograms.json();
    let sum = |counts: &serde_json::Value| -> u64 {
        counts.as_array().unwrap().iter().map(|count| count.as_u64().unwrap()).sum()
    };
    assert_eq!(sum(&json["calls"]), 2);
    let means = json["stages"].as_array().unwrap().iter();
    let means = Vec::from_iter(means.map(|stage| sum(&stage["micros_by_total"]) / 2000));
    assert_eq!(means.iter().sum::<u64>(), 100);
    let named = STAGES.iter().zip(means).filter(|(_, mean)| *mean > 0);
    Vec::from_iter(named.map(|(name, mean)| format!("{name} {mean}"))).join(", ")
}

fn taken(epoch: Epoch, read: u64, at: u64) -> Timing<u64> {
    Timing::Taken { epoch, at, records: vec![(RECORD * TICKETS_EACH + 3, read)] }
}

#[test]
fn each_stage_gets_its_own_time() {
    let heard = [taken(9, 17, 38)];
    assert_eq!(
        stages(12, &heard, &[45, 51, 66]),
        "gateway 1, append_wait 2, input_append 9, input_read 5, epoch_wait 21, \
         step_1 7, step_2 6, step_3 15, apply 4, cut_append 20, reply 10"
    );
}

#[test]
fn a_deferred_call_whose_appends_were_read_before_they_were_acknowledged() {
    assert_eq!(
        stages(30, &[taken(8, 17, 20)], &[41, 42, 43, 44, 45, 46, 47, 48, 70]),
        "gateway 1, append_wait 2, input_append 14, epoch_wait 3, deferred 20, step_1 1, step_2 1, \
         step_3 1, step_4 1, step_5 1, step_6 1, step_7 1, step_8+ 23, cut_append 20, reply 10"
    );
}

#[test]
fn a_lost_report_loses_no_time() {
    assert_eq!(
        stages(12, &[], &[70]),
        "gateway 1, append_wait 2, input_append 9, input_read 28, step_1 30, cut_append 20, reply 10"
    );
}

#[test]
fn a_workers_clock_is_followed_whatever_it_reads_and_a_slow_frame_does_not_move_it() {
    let (start, mut clock) = (Instant::now(), WorkerClock::default());
    let mut delay = |sent, received| {
        let sent = Duration::from_secs(1_000_000_000) + millis(sent);
        let frame =
            TimingFrame { sent, timing: Timing::Taken { epoch: 0, at: sent, records: Vec::new() } };
        let now = start + millis(received);
        let Some(Timing::Taken { at, .. }) = clock.convert(frame, now) else { panic!() };
        (now - at).as_secs_f64().mul_add(1e3, 0.5) as u64
    };
    assert_eq!([delay(0, 9), delay(10, 11), delay(20, 51), delay(60, 61)], [0, 0, 30, 0]);
    // Its clock loses 5 ms in a minute.
    assert_eq!(delay(60_000, 60_006), 0);
}
