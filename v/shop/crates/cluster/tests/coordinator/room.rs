//! No eviction leaves workers that cannot hold the state. Each worker has 2 GiB.

use std::time::Duration;

use crate::rig::Node::{Log, Store, Worker};
use crate::rig::Rig;
use crate::stalls::hold_up_checkpoint;

fn holding(mebibytes: u64) -> Rig {
    let mut rig = Rig::running(4);
    rig.held_bytes = mebibytes << 20;
    rig.quiet()
}

#[test]
fn a_worker_that_still_commits_stays_until_the_others_have_room() {
    let faults: [fn(&mut Rig); _] = [
        |rig| rig.separate(&[Store], &[Worker(3)]),
        |rig| rig.workers[3].delay = Duration::from_millis(100),
    ];
    for fault in faults {
        let mut rig = holding(3500);
        fault(&mut rig);
        assert_eq!(rig.run(60_000), 0);
        rig.start(4);
        assert_eq!((rig.run(5000), rig.members()), (2, vec![0, 1, 2, 4]));
    }
}

#[test]
fn a_worker_that_stops_commits_goes_if_the_others_may_manage() {
    let mut rig = holding(3500);
    rig.frozen = vec![Worker(3)];
    assert_eq!(rig.run(150), 1);
}

#[test]
fn workers_that_are_cut_off_keep_a_state_that_the_rest_cannot_hold() {
    let mut rig = holding(3500);
    rig.separate(&[Log], &[Worker(1), Worker(2), Worker(3)]);
    assert_eq!(rig.run(60_000), 0);
    rig.start(4);
    assert_eq!((rig.run(2000), rig.members()), (1, vec![0, 4]));
}

/// Calls are refused once too much is unsaved.
#[test]
fn a_worker_that_stops_checkpoints_goes_if_the_others_may_manage() {
    for (mebibytes, views) in [(3500, 1), (6500, 0)] {
        let mut rig = holding(mebibytes);
        rig.separate(&[Store], &[Worker(3)]);
        hold_up_checkpoint(&mut rig, 3);
        assert_eq!(rig.run(16_000), views);
    }
}
