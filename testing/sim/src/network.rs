//! Delays, broken links, and requests whose outcome is unknown.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;

use crate::world::World;

/// A machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Node {
    Worker(usize),
    Coordinator(usize),
    Gateway(usize),
    Log,
    Store,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NetworkFault {
    /// Nothing gets from the first to the second.
    BrokenLink(Node, Node),
    /// Added to all that it sends or receives.
    Delay(Node, Duration),
    /// This percentage of its messages is lost.
    Loss(Node, usize),
    /// It can read no shard, as if it could not reach their leaders, but still reaches the control log.
    NoInput(Node),
    /// The same, but the leaders still answer its probes, so no coordinator learns of it.
    StuckInput(Node),
    /// Its reads of the control log never finish, although its probes do.
    StuckControl(Node),
    /// Its appends fail, although its probes and reads work. With the log, all appends fail.
    NoAppends(Node),
    /// Its parts of cuts arrive seconds late, and are not answered.
    LateParts(Node),
    /// No frame gets between these two, although pings do.
    NoFrames(Node, Node),
    /// Its outputs reach the log, but no standby.
    NoFeed(Node),
    /// It cannot write to the store, although it can read. With the store, nobody can.
    ReadOnlyStore(Node),
    /// Only its probes of the store are answered.
    StuckStore(Node),
    /// Of its writes to the store, only the small tests work.
    NoUploads(Node),
}

#[derive(Default)]
pub(crate) struct Network {
    pub(crate) troubles: Vec<NetworkFault>,
    /// When each node's last request reaches the log, which takes them in order.
    last_arrivals: BTreeMap<Node, Duration>,
}

impl World {
    pub(crate) fn has_trouble(&self, trouble: NetworkFault) -> bool {
        self.network.borrow().troubles.contains(&trouble)
    }

    pub(crate) fn can_write_to_store(&self, node: Node) -> bool {
        let read_only = [node, Node::Store].map(NetworkFault::ReadOnlyStore);
        !read_only
            .into_iter()
            .chain([NetworkFault::StuckStore(node)])
            .any(|it| self.has_trouble(it))
    }

    /// How long a message takes if it is sent now, or `None` if it is lost.
    pub(crate) fn transit(&self, from: Node, to: Node) -> Option<Duration> {
        let is_end = |node| node == from || node == to;
        let mut time = match from.max(to) {
            Node::Log => self.config.log_latency,
            Node::Store => self.config.store_latency,
            _ => self.config.latency,
        };
        time = time * (1 + self.below(16) as u32) / 8;
        if self.one_in(200) {
            time *= 10;
        }
        for trouble in &self.network.borrow().troubles {
            match *trouble {
                NetworkFault::BrokenLink(a, b) if (a, b) == (from, to) => return None,
                NetworkFault::Loss(node, percent) if is_end(node) && self.below(100) < percent => {
                    return None;
                }
                NetworkFault::Delay(node, delay) if is_end(node) => time += delay,
                _ => {}
            }
        }
        Some(time)
    }

    pub(crate) fn round_trip(&self, from: Node, to: Node) -> Option<Duration> {
        Some(self.transit(from, to)? + self.transit(to, from)?)
    }

    /// Calls `arrive` when a message that is sent now arrives, if it does.
    pub(crate) fn send(&self, from: Node, to: Node, arrive: impl FnOnce() + 'static) {
        if let Some(time) = self.transit(from, to) {
            self.scheduler.after(time, arrive);
        }
    }

    /// Waits until a message has got through, sending it again as often as it takes.
    pub(crate) async fn get_through(&self, from: Node, to: Node) {
        loop {
            match self.transit(from, to) {
                Some(time) => return self.scheduler.sleep(time).await,
                None => self.sleep_random(20..200).await,
            }
        }
    }

    /// Sends a request at once. If the result is `None`, it was performed, or will be seconds from
    /// now, or never will.
    pub(crate) fn request<T: 'static, P: FnOnce() -> T + 'static>(
        self: &Rc<Self>,
        from: Node,
        to: Node,
        perform: P,
    ) -> impl Future<Output = Option<T>> + use<T, P> {
        let (answer, answered) = oneshot::channel();
        let world = Rc::clone(self);
        match self.transit(from, to) {
            Some(time) => self.scheduler.after(self.in_order(from, to, time), move || {
                let result = perform();
                world.send(to, from, move || answer.send(result).unwrap_or_default());
            }),
            None if self.one_in(2) => self.scheduler.after(self.millis(0..4000), move || {
                world.count("requests that took effect late");
                perform();
            }),
            None => drop(answer),
        }
        let world = Rc::clone(self);
        async move {
            let result = answered.await.ok();
            if result.is_none() {
                world.sleep_random(5..500).await;
            }
            result
        }
    }

    fn in_order(&self, from: Node, to: Node, time: Duration) -> Duration {
        if to != Node::Log {
            return time;
        }
        let (now, mut network) = (self.scheduler.now(), self.network.borrow_mut());
        let arrival = network.last_arrivals.entry(from).or_default();
        *arrival = (now + time).max(*arrival);
        *arrival - now
    }
}
