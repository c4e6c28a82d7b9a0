//! The connections on which workers get copies of partitions from each other.

use epochwright_cluster::worker::Event;
use epochwright_cluster::{CopyRequest, Loan, ProgressCounter, Transfer};
use futures::channel::oneshot;

use super::{Host, machine_of};
use crate::copies::{COPYING, LENDING};
use crate::network::NetworkFault;

pub(super) async fn transfer(host: Host, transfer: Transfer, progress: ProgressCounter) {
    let Transfer { source, request, .. } = &transfer;
    let (world, here) = (&host.world, host.process.node);
    world.trace(format_args!("{here:?}: asks {} for {request:?}", source.name));
    let receiving = host.during(COPYING, receive(&host, &transfer, &progress));
    let has_failed = world.config.has_copies && receiving.await.is_none();
    if has_failed {
        world.count("transfers that failed");
        world.sleep_random(0..1000).await;
    }
    host.tell(Event::TransferEnded { number: transfer.number, has_failed });
}

async fn receive(host: &Host, transfer: &Transfer, progress: &ProgressCounter) -> Option<()> {
    let (world, here) = (&host.world, host.process.node);
    let live = || {
        world.live_worker(machine_of(&transfer.source)).filter(|it| it.member == transfer.source)
    };
    let request = CopyRequest::decode(&transfer.request.encode()).expect("it arrives as it left");
    let there = live()?.node;
    world.scheduler.sleep(world.transit(here, there)?).await;
    for partition in request.partitions {
        let (source, (answer, answered)) = (live()?, oneshot::channel());
        let number = {
            let mut answers = source.copy_answers.borrow_mut();
            answers.push(Some(answer));
            answers.len() as u64 - 1
        };
        let wanted = Event::CopyWanted { number, partition, least: request.least };
        source.inbox.unbounded_send(wanted).ok();
        let patience = world.millis(3000..3001);
        let Ok(mut message) = world.scheduler.timeout(patience, answered).await? else {
            world.count("copies that were declined");
            continue;
        };
        // As if it were large, so that checkpoints and views pass meanwhile.
        if world.is_fault_period() && world.one_in(10) {
            world.sleep_random(0..1500).await;
        }
        world.scheduler.sleep(world.transit(there, here)?).await;
        (!world.has_trouble(NetworkFault::NoFrames(there, here))).then_some(())?;
        if world.is_fault_period() && world.one_in(100) {
            let at = world.below(message.len());
            message[at] ^= 1;
        }
        let copy = world.unless_disk_is_lost(&host.process, || transfer.receive(&message))?;
        host.tell(Event::Copied(copy.ok()?));
        progress.advance();
        world.count("copies from peers");
    }
    Some(())
}

pub(super) async fn lend(host: Host, number: u64, loan: Option<Loan>) {
    let world = &host.world;
    let answer = host.process.copy_answers.borrow_mut()[number as usize].take();
    let (answer, Some(loan)) = (answer.expect("a request is answered once"), loan) else { return };
    let longest = if world.is_fault_period() && world.one_in(4) { 60 } else { 2 };
    host.during(LENDING, world.sleep_random(0..longest)).await;
    let Some(image) = world.unless_disk_is_lost(&host.process, || loan.into_image()) else {
        return;
    };
    match image {
        Some(image) => drop(answer.send(image.into_message())),
        None => world.count("loans that were recalled"),
    }
    host.tell(Event::LoanEnded);
}
