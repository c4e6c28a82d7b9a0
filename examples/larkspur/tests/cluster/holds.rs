//! Holds on a real cluster, with every timer and event checked against a serial model.

use std::ops::ControlFlow;
use std::sync::mpsc;
use std::time::Duration;

use larkspur_bench::{Options, Phase, Workload};

use crate::start;

#[test]
fn timers_run_once_through_a_lost_worker_and_a_restart_on_other_workers() {
    let (_dir, mut cluster) = start(&["--workers", "3", "--no-restart"]);
    let mut options = Options::new(cluster.manifest().gateways.clone());
    (options.rate, options.read_rate, options.duration) = (600, 100, Duration::from_secs(6));
    (options.scale.hold_seconds, options.seed) = (4, Some(1));

    let (passed, seconds) = mpsc::channel();
    let load = std::thread::spawn(move || {
        larkspur_bench::run(Workload::Hold, &options, move |progress| {
            let _ =
                (progress.phase == Phase::Load).then(|| passed.send(progress.elapsed.as_secs()));
            ControlFlow::Continue(())
        })
    });
    seconds.iter().find(|second| *second >= 2).unwrap();
    cluster.kill("worker-1").unwrap();
    seconds.iter().find(|second| *second >= 4).unwrap();
    cluster.kill_everything().unwrap();
    cluster.start_again(&["--workers", "2"]).unwrap();

    let report = load.join().unwrap().unwrap();
    assert!(report.passed(), "{report}");
    let holds = report.check.unwrap().holds.unwrap();
    assert!(holds.confirmed > 100 && holds.lapsed > 100 && holds.failed_timers > 0, "{holds:?}");
}
