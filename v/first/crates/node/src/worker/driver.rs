//! The engine thread's loop.

use std::io::ErrorKind;
use std::time::{Duration, Instant, SystemTime};

use anyhow::bail;
use epochwright_cluster::worker::{Effect, Event, Now, Observation, Worker};
use mio::{Events, Poll};
use tokio::sync::mpsc::Receiver;

use super::gateways::Gateways;
use super::inbox::{self, Arrival};
use super::logs::Logs;
use super::metrics::Metrics;
use super::peers::Peers;
use super::storage::Storage;
use crate::pulse::Pulse;

pub(super) struct Driver {
    pub(super) worker: Worker,
    pub(super) peers: Peers,
    pub(super) logs: Logs,
    pub(super) storage: Storage,
    pub(super) gateways: Gateways,
    pub(super) metrics: Metrics,
    pub(super) pulse: Pulse,
}

impl Driver {
    pub(super) fn run(
        mut self,
        mut poll: Poll,
        mut arrivals: Receiver<Arrival>,
    ) -> anyhow::Result<()> {
        let (origin, pulse) = (Instant::now(), self.pulse.clone());
        let mut ready = Events::with_capacity(256);
        let mut wake = Some(Duration::ZERO);
        loop {
            match poll.poll(&mut ready, wake.map(|at| at.saturating_sub(origin.elapsed()))) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
                _ => {}
            }
            let _working = pulse.working();
            let woken = now(origin);
            for link in ready.iter().filter(|event| event.token() != inbox::WAKER) {
                self.peers.serve(link, |frame| self.worker.handle(woken, Event::Frame(frame)));
            }
            // Whatever is sent after this count was taken wakes the poll again.
            for _ in 0..arrivals.len() {
                let Ok(arrival) = arrivals.try_recv() else { break };
                self.receive(woken, arrival)?;
            }
            wake = self.worker.advance(now(origin))?;
            while let Some(effect) = self.worker.next_effect() {
                self.carry_out(effect);
            }
            pulse.report(self.worker.condition());
        }
    }

    fn receive(&mut self, now: Now, arrival: Arrival) -> anyhow::Result<()> {
        match arrival {
            Arrival::Event(event) => self.worker.handle(now, event),
            Arrival::Link(peer, socket) => {
                self.peers.adopt(&peer, socket)?;
                self.worker.handle(now, Event::Connected(peer));
            }
            Arrival::TaskPanicked => bail!("one of the worker's tasks panicked, as shown above"),
        }
        Ok(())
    }

    fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::Send(frame) => self.peers.send(&frame),
            Effect::Link(peers) => self.peers.link(peers),
            Effect::Reply(replies) => self.gateways.send(replies),
            Effect::OpenControl => self.logs.open_control(),
            Effect::Append { view, attempt, record } => self.logs.append(view, attempt, record),
            Effect::ReadShard { view, shard, from } => self.logs.read_shard(view, shard, from),
            Effect::PauseShard { shard, paused } => self.logs.pause_shard(shard, paused),
            Effect::OpenSnapshots { view, me, from } => self.storage.open(view, me, from),
            Effect::Save(snapshot) => self.storage.save(snapshot),
            Effect::Load { checkpoint, partitions } => self.storage.load(checkpoint, partitions),
            Effect::CancelLoads => self.storage.cancel_loads(),
            Effect::Discard(partitions) => self.storage.discard(partitions),
            Effect::LeaveView => {
                self.logs.close_shards();
                self.storage.close();
            }
            Effect::Retire(horizon) => {
                self.logs.trim(horizon.control, horizon.shards);
                self.storage.clean(horizon.checkpoint);
            }
            Effect::Observe(observation) => self.observe(&observation),
        }
    }

    fn observe(&self, observation: &Observation) {
        self.metrics.record(observation);
        match observation {
            Observation::View(view) => {
                self.pulse.set_view(view);
                let activity = self.worker.condition().activity;
                tracing::info!(
                    view = view.number,
                    workers = view.members.len(),
                    ?activity,
                    "new view"
                );
            }
            Observation::Recovered(times) => tracing::info!(
                view = times.view,
                rollback = ?times.rollback,
                load = ?times.load,
                partitions = times.loaded_partitions,
                replay = ?times.replay,
                epochs = times.replayed_epochs,
                "recovered"
            ),
            _ => {}
        }
    }
}

fn now(origin: Instant) -> Now {
    let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { elapsed: origin.elapsed(), unix_micros: unix.as_micros() as u64 }
}
