//! Clients, with as much of a gateway as it takes to append a batch and hear its replies.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_cluster::{Preview, Readers, View, first_call};
use epochwright_engine::testing::OwnedCall;
use epochwright_engine::{
    Action, Answer, Backlog, Batch, BatchWriter, GatewayId, Reply, Request, Router, Trend,
};

use crate::checker::ClientRequest;
use crate::log::Stream;
use crate::network::Node;
use crate::worker::machine_of;
use crate::world::World;
use crate::{poison, reads};

pub(crate) const GATEWAYS: usize = 2;
/// No burst begins after this many, since each call costs the run time.
const HOT_CALLS_A_RUN: usize = 2000;
const POLL: Duration = Duration::from_millis(25);

impl World {
    /// Sends batches of new calls, repeats, reused IDs and lookups until `end`.
    pub(crate) async fn act_as_client(self: &Rc<Self>, client: usize, end: Duration) {
        let mut ids = (0..).map(|number| self.give_lifetime(format!("{client}-{number}")));
        while self.scheduler.now() < end {
            let size = 1 + self.below(self.config.batch_calls);
            let batch = ids.by_ref().take(size).map(|id| self.draw_request(id)).collect();
            self.send_until_answered(batch).await;
            // The next batch often follows at once, which tests the real-time order hardest.
            if !self.one_in(3) {
                self.sleep_random(0..800).await;
            }
        }
    }

    /// Sends a few bursts of calls, each in one batch and so to one epoch. A burst's calls share a
    /// root, a function, both or neither. Most of the calls that they make go to the application's
    /// hot entities.
    pub(crate) async fn send_hot_bursts(self: &Rc<Self>, end: Duration) {
        let (most, mut sent) = (self.config.hot_calls, 0);
        let draw = || self.application.random_call(&mut self.rng.borrow_mut());
        while sent < (4 * most).min(HOT_CALLS_A_RUN) && self.scheduler.now() < end {
            self.sleep_random(0..1000).await;
            let (model, size, shared) = (draw(), most - self.below(most / 2), self.below(6));
            let vary = |OwnedCall { entity, key, function, arguments }| match shared {
                0 => OwnedCall { entity, function, arguments, ..model.clone() },
                1 => OwnedCall { arguments, ..model.clone() },
                2 | 3 => OwnedCall { key, arguments, ..model.clone() },
                _ => OwnedCall { entity, key, function, arguments },
            };
            let request = |n| ClientRequest {
                id: self.give_lifetime(format!("hot-{n}")),
                call: Some(vary(draw())),
            };
            self.count("bursts at a hot key");
            self.send_until_answered((sent..sent + size).map(request).collect()).await;
            sent += size;
        }
    }

    /// Sends the requests again and again, until each has been answered.
    pub(crate) async fn send_until_answered(self: &Rc<Self>, requests: Vec<ClientRequest>) {
        let mut open = Vec::from_iter(requests.into_iter().map(|request| (request, Vec::new())));
        while !open.is_empty() {
            let gateway = self.below(GATEWAYS);
            let mut batch = BatchWriter::new(GatewayId(gateway as u64));
            if self.is_fault_period() && self.one_in(4) {
                let (age, throttled) = (self.millis(0..8000), self.below(1000) as u32);
                let trend =
                    [Trend::Steady, Trend::Growing, Trend::Overloaded][throttled as usize % 3];
                batch.set_backlog(Backlog { age, trend, throttled });
            }
            for (request, tickets) in &mut open {
                let ticket = self.checker.borrow_mut().sent(request, self.cluster_time());
                if tickets.is_empty() {
                    self.checker.borrow_mut().note_hashes(&request.id, &self.secrets);
                }
                tickets.push(ticket);
                self.poison
                    .tickets
                    .borrow_mut()
                    .extend((request.id == poison::ID).then_some(ticket));
                let call = request.call.as_ref().map(OwnedCall::borrow);
                let action = call.map_or(Action::Lookup, Action::Run);
                batch.push(&Request { ticket, id: &request.id, action });
            }
            for (shard, record) in self.route(batch.finish().into()) {
                self.submit(Node::Gateway(gateway), shard, record);
            }

            let deadline = self.scheduler.now() + self.millis(20..2500);
            while !open.is_empty() && self.scheduler.now() < deadline {
                self.scheduler.sleep(POLL).await;
                let checker = self.checker.borrow();
                open.retain(|(_, tickets)| !tickets.iter().any(|t| checker.is_answered(*t)));
                let mut newest = open.iter().filter_map(|(_, tickets)| tickets.last());
                if newest.any(|ticket| self.asked_again.borrow().contains(ticket)) {
                    break;
                }
            }
        }
    }

    /// Mostly divides a record among shards that are read on its calls' machines. Otherwise it goes to any shard,
    /// as it does from a gateway that has yet to read the newest view.
    fn route(&self, record: Bytes) -> Vec<(u16, Bytes)> {
        let any = self.below(self.config.shards.into()) as u16;
        let view = self
            .log
            .borrow()
            .staffed_view()
            .filter(|_| !self.one_in(self.config.strays_one_in))
            .cloned();
        let Some(view) = view else { return [(any, record)].into() };
        let readers = Readers::of(&view, self.config.shards, true);
        let router = self.router(&view);
        let (batch, mut records) =
            (Batch::verify(record).expect("a whole record"), BTreeMap::new());
        for request in batch.requests() {
            let near = request.action.call().map_or(&[][..], |it| readers.near(router.owner(&it)));
            let reader = near.iter().cycle().nth(any.into()).unwrap_or(&any);
            let record =
                records.entry(*reader).or_insert_with(|| BatchWriter::new(batch.gateway()));
            record.set_backlog(batch.backlog());
            record.push(&request);
        }
        records
            .into_iter()
            .map(|(to, record)| (readers.shard(to), record.finish().into()))
            .collect()
    }

    fn router(&self, view: &View) -> Router {
        let application = crate::actions::extend(self, self.application.clone());
        Router::new(&*application, view.secret, view.placement.clone())
    }

    /// Appends a record, and mostly previews it too. Sometimes the gateway dies between the two.
    fn submit(self: &Rc<Self>, gateway: Node, shard: u16, record: Bytes) {
        let reader = self.log.borrow().staffed_view().map(|view| {
            let batch = Batch::verify(record.clone()).expect("a whole record");
            let root = first_call(&batch).map(|call| self.router(view).owner(&call));
            let readers = Readers::of(view, self.config.shards, true);
            let index = readers.worker(readers.taker(shard, root));
            machine_of(&view.members[usize::from(index)])
        });
        if let Some(reader) = reader.filter(|_| !self.one_in(4)) {
            let earliest = self.end_of(Stream::Shard(shard)).saturating_sub(self.below(4) as u64);
            let (world, preview) =
                (Rc::clone(self), Preview { shard, earliest, record: record.clone() });
            self.send(gateway, Node::Worker(reader), move || {
                if let Some(process) = world.live_worker(reader) {
                    process.preview(preview, world.scheduler.now());
                }
            });
            if self.is_fault_period() && self.one_in(30) {
                return;
            }
        }
        drop(self.append(gateway, Stream::Shard(shard), record));
    }

    /// Takes replies as soon as any gateway could release them.
    pub(crate) fn judge(&self, from: Node, replies: &[u8]) {
        self.add_to_fingerprint(replies);
        for reply in Reply::read_all(replies) {
            let reply = reply.expect("a worker writes whole replies");
            self.trace(format_args!("{from:?}: {reply:?}"));
            if is_of_shared_run(&reply) {
                continue;
            } else if reply.ticket >= reads::FIRST_TICKET {
                self.read_replied(reply).unwrap_or_else(|broken| self.fail(broken));
                continue;
            }
            self.count(match reply.answer {
                Answer::Committed { .. } => "replies: committed",
                Answer::Aborted { code: "set_aside", .. } => "replies: set aside",
                Answer::Aborted { .. } => "replies: aborted",
                Answer::IdReused => "replies: ID reused",
                Answer::IdExpired => "replies: ID expired",
                Answer::NotReadOnly => "replies: not read-only",
                Answer::NotFound => "replies: not found",
                Answer::Unfinished => "replies: unfinished",
                Answer::Shed => "replies: shed",
                Answer::Overloaded(_) => "replies: overloaded",
                Answer::ShortOfMemory => "replies: short of memory",
                Answer::TopicBlocked => "replies: topic blocked",
                Answer::TimeStandsStill => "replies: time stands still",
                Answer::IndexBuilding => "replies: index building",
                Answer::OtherVersion => "replies: other version",
                Answer::Sourced { .. } => "replies: with sources",
                Answer::Ready => "replies: ready",
                Answer::SendAgain => "replies: send again",
                Answer::Quarantined => "replies: quarantined",
            });
            if let Err(broken) = self.checker.borrow_mut().replied(&reply, self.cluster_time()) {
                self.fail(broken);
            }
            if matches!(reply.answer, Answer::SendAgain | Answer::Ready) {
                self.asked_again.borrow_mut().insert(reply.ticket);
            }
        }
    }

    /// Takes the replies that a client's gateway has released.
    pub(crate) fn pass_to_clients(&self, replies: &[u8]) {
        let shared = Reply::read_all(replies).flatten().filter(is_of_shared_run);
        shared.for_each(|reply| self.pass_to_watchers(reply));
        for reply in Reply::read_all(replies).flatten().filter(|it| it.ticket < reads::FIRST_TICKET)
        {
            let dropped = [
                Answer::Shed,
                Answer::TopicBlocked,
                Answer::TimeStandsStill,
                Answer::IndexBuilding,
                Answer::ShortOfMemory,
                Answer::SendAgain,
                Answer::Ready,
                Answer::Quarantined,
            ];
            let is_dropped =
                dropped.contains(&reply.answer) || matches!(reply.answer, Answer::Overloaded(_));
            if !is_dropped {
                self.checker.borrow_mut().heard(reply.ticket);
            }
        }
    }

    pub(crate) fn draw_request(&self, id: String) -> ClientRequest {
        let call = Some(self.application.random_call(&mut self.rng.borrow_mut()));
        // Mostly a recent one, which may still be running.
        let choose = |count: usize| count - 1 - self.below(count.min(1 << self.below(10)));
        let (roll, earlier) = (self.below(10), self.checker.borrow().earlier(choose).cloned());
        match (roll, earlier.filter(|it| it.id != poison::ID)) {
            (0, Some(repeated)) => repeated,
            (1, Some(ClientRequest { id, .. })) => ClientRequest { id, call },
            (2, Some(ClientRequest { id, .. })) => ClientRequest { id, call: None },
            _ => ClientRequest { id, call },
        }
    }
}

/// Only those of [`watches`](mod@crate::watches) have a client.
fn is_of_shared_run(reply: &Reply<'_>) -> bool {
    reply.ticket >> epochwright_engine::Client::TICKET_SHIFT != 0
}
