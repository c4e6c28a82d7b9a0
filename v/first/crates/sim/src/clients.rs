//! Clients, with as much of a gateway as it takes to append a batch and hear its replies.

use std::rc::Rc;
use std::time::Duration;

use epochwright_engine::testing::OwnedCall;
use epochwright_engine::{Answer, BatchWriter, GatewayId, Reply, Request};

use crate::judge::Question;
use crate::log::Stream;
use crate::network::Node;
use crate::world::World;

pub(crate) const GATEWAYS: usize = 2;
const POLL: Duration = Duration::from_millis(25);

impl World {
    /// Sends batches of new calls, repeats, reused IDs and lookups until `end`.
    pub(crate) async fn act_as_client(self: &Rc<Self>, client: usize, end: Duration) {
        let mut ids = (0..).map(|number| format!("{client}-{number}"));
        while self.scheduler.now() < end {
            let size = 1 + self.below(self.shape.batch_calls);
            let batch = ids.by_ref().take(size).map(|id| self.draw_question(id)).collect();
            self.insist(batch).await;
            // Often at once, which is where the order of real time is at risk.
            if !self.one_in(3) {
                self.linger(0..800).await;
            }
        }
    }

    /// Sends the questions again and again, until each has been answered.
    pub(crate) async fn insist(self: &Rc<Self>, questions: Vec<Question>) {
        let mut open = Vec::from_iter(questions.into_iter().map(|question| (question, Vec::new())));
        while !open.is_empty() {
            let gateway = self.below(GATEWAYS);
            let mut batch = BatchWriter::new(GatewayId(gateway as u64));
            for (question, tickets) in &mut open {
                let ticket = self.judge.borrow_mut().sent(question);
                tickets.push(ticket);
                let call = question.call.as_ref().map(OwnedCall::borrow);
                batch.push(&Request { ticket, id: &question.id, call });
            }
            let shard = Stream::Shard(self.below(self.shape.shards.into()) as u16);
            drop(self.append(Node::Gateway(gateway), shard, batch.finish().into()));

            let patience = self.scheduler.now() + self.millis(20..2500);
            while !open.is_empty() && self.scheduler.now() < patience {
                self.scheduler.sleep(POLL).await;
                let judge = self.judge.borrow();
                open.retain(|(_, tickets)| !tickets.iter().any(|t| judge.is_answered(*t)));
            }
        }
    }

    /// Takes replies as they leave a worker.
    pub(crate) fn reply(self: &Rc<Self>, from: Node, gateway: GatewayId, replies: &[u8]) {
        self.witness(replies);
        let mut tickets = Vec::new();
        for reply in Reply::read_all(replies) {
            let reply = reply.expect("a worker writes whole replies");
            self.trace(format_args!("{from:?}: {reply:?}"));
            self.count(match reply.answer {
                Answer::Committed { .. } => "replies: committed",
                Answer::Aborted { .. } => "replies: aborted",
                Answer::IdReused => "replies: ID reused",
                Answer::NotFound => "replies: not found",
                Answer::Unfinished => "replies: unfinished",
                Answer::Shed => "replies: shed",
            });
            if let Err(broken) = self.judge.borrow_mut().replied(&reply) {
                self.fail(broken);
            }
            tickets.extend((reply.answer != Answer::Shed).then_some(reply.ticket));
        }
        let world = Rc::clone(self);
        self.send(from, Node::Gateway(gateway.0 as usize), move || {
            tickets.into_iter().for_each(|ticket| world.judge.borrow_mut().heard(ticket));
        });
    }

    fn draw_question(&self, id: String) -> Question {
        let call = Some(self.application.random_call(&mut self.dice.borrow_mut()));
        // Mostly a recent one, which may still be running.
        let choose = |count: usize| count - 1 - self.below(count.min(1 << self.below(10)));
        match (self.below(10), self.judge.borrow().earlier(choose).cloned()) {
            (0, Some(repeated)) => repeated,
            (1, Some(Question { id, .. })) => Question { id, call },
            (2, Some(Question { id, .. })) => Question { id, call: None },
            _ => Question { id, call },
        }
    }
}
