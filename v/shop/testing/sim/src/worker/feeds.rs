//! A standby's connection to an owner's feed. It is made again whenever a message is lost or damaged.

use bytes::Bytes;
use epochwright_cluster::worker::Event;
use epochwright_cluster::{Member, Subscription};
use futures::channel::oneshot;

use super::{Host, machine_of};
use crate::network::{NetworkFault, Node};

pub(super) async fn follow(host: Host, owner: Member, mut subscription: Subscription) {
    let (world, here, there) = (&host.world, host.process.node, Node::Worker(machine_of(&owner)));
    loop {
        world.get_through(here, there).await;
        connection(&host, &owner, &mut subscription).await;
        world.sleep_random(20..200).await;
    }
}

async fn connection(host: &Host, owner: &Member, subscription: &mut Subscription) -> Option<()> {
    let (world, here) = (&host.world, host.process.node);
    let live = || world.live_worker(machine_of(owner)).filter(|it| it.member == *owner);
    let mut served = Subscription::decode(&subscription.encode()).expect("it arrives as it left");
    loop {
        let process = live()?;
        let next = || {
            let output = process.feed.borrow().next(&mut served)?;
            Some(served.message(&output))
        };
        let messages = Vec::from_iter(std::iter::from_fn(next));
        if messages.is_empty() {
            let (wake, woken) = oneshot::channel();
            process.subscribers.borrow_mut().push(wake);
            woken.await.ok()?;
            continue;
        }
        let time = world.transit(process.node, here)?;
        let stops =
            [NetworkFault::NoFeed(process.node), NetworkFault::NoFrames(process.node, here)];
        if stops.into_iter().any(|it| world.has_trouble(it)) {
            return None;
        }
        world.scheduler.sleep(time).await;
        live()?;
        for mut message in messages {
            if world.is_fault_period() && world.one_in(200) {
                let at = world.below(message.len());
                message[at] ^= 1;
            }
            let parts = subscription.receive(&Bytes::from(message)).ok()?;
            host.tell(Event::Fed(owner.incarnation, parts));
        }
    }
}
