//! Sends each run of a read to the owner of its entity. Any worker can run any read, so those for an
//! unreachable worker go to another.

use std::collections::BTreeMap;

use epochwright_cluster::overload::Client;
use epochwright_cluster::shared_reads::SharedReads;
use epochwright_cluster::{ControlLog, ReadBatch, ViewNumber};
use epochwright_engine::{Application, BatchWriter, GatewayId, Router};
use epochwright_link::Links;
use tokio::sync::mpsc;

use super::link::WorkerLink;
use crate::links::LinkEvent;
use crate::tuning::TUNING;

pub(super) struct Workers {
    dialler: Links,
    gateway: GatewayId,
    events: mpsc::Sender<LinkEvent>,
    view: Option<(ViewNumber, Router)>,
    /// The links, by worker index.
    links: Vec<WorkerLink>,
    /// Those to former owners, which may be owners again after the next handover.
    idle_links: Vec<WorkerLink>,
}

impl Workers {
    pub(super) fn new(dialler: Links, events: mpsc::Sender<LinkEvent>) -> Self {
        let (gateway, view) = (GatewayId(rand::random()), None);
        Self { dialler, gateway, events, view, links: Vec::new(), idle_links: Vec::new() }
    }

    pub(super) fn follow_view(&mut self, control: &ControlLog, application: &dyn Application) {
        let Some(view) = control.view().cloned() else { return };
        let former = &mut self.idle_links;
        former.append(&mut self.links);
        self.links.extend(view.members.into_iter().map(|member| {
            let kept = former.extract_if(.., |link| link.member == member).next();
            kept.unwrap_or_else(|| {
                WorkerLink::open(&self.dialler, self.gateway, member, &self.events)
            })
        }));
        former.retain(|link| control.home().is_some_and(|it| it.members.contains(&link.member)));
        self.view = Some((view.number, Router::new(application, view.secret, view.placement)));
    }

    /// Sends the runs that are due, unless no worker is reachable. Returns how many they were.
    pub(super) fn send(&self, reads: &mut SharedReads) -> u64 {
        let (Some((view, router)), links) = (&self.view, &self.links) else { return 0 };
        let usable = Vec::from_iter((0..links.len()).filter(|at| links[*at].is_usable()));
        if usable.is_empty() {
            return 0;
        }
        // Clients take turns at a worker, a batch at a time.
        let (mut records, mut sent) = (BTreeMap::<(usize, Client), Option<BatchWriter>>::new(), 0);
        let send = |to: usize, record: BatchWriter| {
            links[to].send(ReadBatch::encode(*view, record.finish()))
        };
        reads.send(|request| {
            let owner = usize::from(request.action.call().map_or(0, |call| router.owner(&call)));
            let other = usable[request.ticket as usize % usable.len()];
            let to = if links[owner].is_usable() { owner } else { other };
            let record = records.entry((to, Client::of_ticket(request.ticket))).or_default();
            record.get_or_insert_with(|| BatchWriter::new(self.gateway)).push(request);
            if let Some(full) = record.take_if(|it| it.bytes() >= TUNING.links.read_batch_bytes) {
                send(to, full);
            }
            sent += 1;
        });
        for ((to, _), record) in records {
            record.into_iter().for_each(|record| send(to, record));
        }
        sent
    }
}
