//! The usual run with an application that leaves dropped data behind, and an operator who erases it.
//!
//! As `purge` does, the operator finds that data in a checkpoint, and appends erasures to the input.
//! They must change no reply, and a recovery must repeat them exactly, or its digests differ. After
//! the faults, they must leave nothing of that data, also when all workers are then lost.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::Purpose;
use epochwright_engine::testing::RandomApplication;
use futures::future::join;

use crate::deletions::Command;
use crate::log::Stream;
use crate::network::Node;
use crate::store::at_once;
use crate::world::World;
use crate::{Run, nemesis, scenario};

/// Runs one seed. `trace` prints what happens.
pub fn erasures(seed: u64, trace: bool) -> Run {
    let reshape = |world: &mut World| {
        let kinds = [RandomApplication::with_deletions, RandomApplication::with_maps];
        world.application = Arc::new(kinds[seed as usize % 2](seed / 2).littering());
    };
    let play = async |world: Rc<World>| {
        let purges = async {
            while world.is_fault_period() {
                world.sleep_random(0..500).await;
                erase(&world).await;
            }
        };
        let last_purge = async {
            let _watchdog = scenario::start_watchdog(&world, Duration::from_secs(180));
            while erase(&world).await {}
            (0..world.size.get()).for_each(|index| world.kill_worker(index, true));
            nemesis::resize(&world, world.size.get());
            scenario::settle(&world).await;
            if erase(&world).await {
                world.fail("erased data has come back".into());
            }
            scenario::audit(&world).await;
        };
        join(scenario::play_and_then(Rc::clone(&world), last_purge), purges).await;
    };
    crate::simulate(seed, trace, reshape, play)
}

/// Asks to erase what a new checkpoint has, and returns whether there was anything.
async fn erase(world: &Rc<World>) -> bool {
    let command = Command::new(world);
    let checkpoint = command.checkpoint_from(command.last_cut().0, &Purpose::Checkpoints).await;
    let (snapshots, ids) = (world.direct_snapshots(), Vec::from_iter(0..world.config.partitions));
    let partitions = at_once(snapshots.load_without_values(&checkpoint, &ids));
    let records = world.application.leftovers().erasures(&partitions.expect("it is the newest"));
    for record in &records {
        world.count("records of erasures");
        world.append(Node::Coordinator(0), Stream::Shard(0), record.clone().into()).await;
    }
    command.lease(Purpose::Released).await;
    !records.is_empty()
}

#[test]
fn erasures_change_no_reply_and_survive_recoveries() {
    let survey = crate::survey_of(erasures, 0..16, usize::MAX);
    assert_eq!(survey.failures, Default::default());
    assert!(survey.counts["records of erasures"] >= 16);
}
