//! An operator who changes the application's version. All versions behave alike, so that one oracle
//! can check them. This tests that a quiesced cut keeps its promise, and that a failed upgrade can
//! be rolled back.

use std::cell::Cell;
use std::rc::Rc;

use epochwright_cluster::{ControlRecord, Drain, version_hash};
use epochwright_engine::Epoch;

use crate::log::Stream;
use crate::nemesis::resize;
use crate::network::Node;
use crate::world::World;

#[derive(Default)]
pub(crate) struct Releases {
    running: Cell<u32>,
    newest: Cell<u32>,
    /// The last quiesced cut that the operator saw. No version may halt on any cut up to it.
    quiesced_at: Cell<Epoch>,
}

impl Releases {
    pub(crate) fn running(&self) -> String {
        self.running.get().to_string()
    }
}

fn hash(release: u32) -> u64 {
    version_hash(&release.to_string())
}

pub(crate) async fn upgrade(world: &Rc<World>) {
    let releases = &world.releases;
    releases.newest.update(|newest| newest + 1);
    let next = releases.newest.get();
    let drain = ControlRecord::Drain(Drain { successor: Some(hash(next)) }).encode();
    let quiesced = || world.log.borrow().control.last_cut().filter(|c| c.quiesced).map(|c| c.epoch);

    let dies = world.scheduler.now() + world.millis(0..if world.one_in(3) { 200 } else { 4000 });
    let quiesced_at = loop {
        drop(world.append(Node::Coordinator(0), Stream::Control, drain.clone().into()));
        world.sleep_random(0..200).await;
        match quiesced() {
            Some(epoch) => break epoch,
            None if world.scheduler.now() > dies => return world.count("upgrades given up"),
            None => {}
        }
    };
    releases.quiesced_at.set(quiesced_at);
    if !world.one_in(4) {
        // Usually for so long that the drain request expires, and sometimes just as it does.
        world.sleep_random(1900..4000).await;
    }
    world.count("upgrades");
    switch(world, next);
}

/// Follows the advice of a worker that cannot replay `epoch`: starts the previous version again.
pub(crate) fn go_back(world: &Rc<World>, epoch: Epoch) {
    if epoch <= world.releases.quiesced_at.get() {
        return world.fail(format!("epoch {epoch} must be replayed, though the view had quiesced"));
    }
    world.count("upgrades taken back");
    let ran = world.log.borrow().control.last_cut().map(|cut| cut.application);
    let previous = (0..=world.releases.newest.get()).find(|&release| Some(hash(release)) == ran);
    switch(world, previous.expect("some release made the last cut"));
}

fn switch(world: &Rc<World>, release: u32) {
    let size = world.size.get();
    resize(world, 0);
    world.releases.running.set(release);
    resize(world, size);
}
