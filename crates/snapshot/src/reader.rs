//! Finds old replies and large values for the owner of some partitions.
//!
//! An owner that stores its partitions itself reads by its writer's manifest. After a
//! [handover](epochwright_cluster::Handover) others may store them, so it reads by their manifests of the
//! newest announced checkpoint. Memory drops only what that checkpoint has.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochwright_cluster::Checkpoint;
use epochwright_engine::{Absent, Found, PartitionId, ReplyLookup};
use parking_lot::Mutex;

use crate::reply_lookup::Cache;
use crate::{Error, Sceptical, Snapshots, Writer};

#[derive(Clone)]
pub struct Reader(Source);

#[derive(Clone)]
enum Source {
    Own(Box<Writer>),
    Announced(Arc<Announced>),
}

struct Announced {
    snapshots: Snapshots,
    newest: Mutex<Arc<Scope>>,
    /// The last manifests that were needed. Nothing is ever written with them.
    opened: Mutex<Option<(Arc<Scope>, Writer)>>,
    /// Held while manifests are read.
    opening: futures::lock::Mutex<()>,
}

/// Where to look, and for which partitions. Those only grow, so that a search can outlast its partition's move.
struct Scope {
    checkpoint: Checkpoint,
    partitions: BTreeSet<PartitionId>,
}

impl Scope {
    fn covers(&self, other: &Self) -> bool {
        self.checkpoint.epoch >= other.checkpoint.epoch
            && self.partitions.len() >= other.partitions.len()
    }
}

/// What the readers of announced checkpoints have cached. Objects never change, so it outlasts checkpoints and views.
#[derive(Clone, Default)]
pub(crate) struct ReadBefore {
    replies: Arc<Mutex<Cache>>,
}

impl Writer {
    pub fn reader(&self) -> Reader {
        Reader(Source::Own(Box::new(self.clone())))
    }
}

impl Snapshots {
    /// It reads nothing until it is asked for something.
    pub fn reader_from(&self, newest: Checkpoint, partitions: Vec<PartitionId>) -> Reader {
        let snapshots = Self { value_indexes: self.value_indexes.for_reader(), ..self.clone() };
        let scope = Scope { checkpoint: newest, partitions: partitions.into_iter().collect() };
        let (newest, (opened, opening)) = (Mutex::new(Arc::new(scope)), Default::default());
        Reader(Source::Announced(Arc::new(Announced { snapshots, newest, opened, opening })))
    }
}

impl Reader {
    /// Call it with each announcement and for new partitions, before asking for anything that needs them.
    pub fn follow(&self, checkpoint: Checkpoint, more: &[PartitionId]) {
        if let Source::Announced(announced) = &self.0 {
            let mut newest = announced.newest.lock();
            let partitions = newest.partitions.iter().chain(more).copied().collect();
            *newest = Arc::new(Scope { checkpoint, partitions });
        }
    }

    /// As [`Writer::look_up_replies`].
    pub async fn look_up_replies(
        &self,
        lookups: &[ReplyLookup],
    ) -> Result<Vec<ReplyLookup>, Error> {
        self.read(|writer| async move { writer.look_up_replies(lookups.to_vec()).await }).await
    }

    /// As [`Writer::fetch_value`].
    pub async fn fetch_value(
        &self,
        wanted: &Absent,
        with_neighbours: bool,
    ) -> Result<Vec<Found>, Error> {
        if let Source::Announced(announced) = &self.0
            && let Some(found) = announced.guess_value(wanted, with_neighbours).await?
        {
            return Ok(found);
        }
        self.read(|writer| async move { writer.fetch_value(wanted, with_neighbours).await }).await
    }

    async fn read<T, F>(&self, read: impl Fn(Writer) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let announced = match &self.0 {
            Source::Own(writer) => return read(Writer::clone(writer)).await,
            Source::Announced(announced) => announced,
        };
        loop {
            let scope = Arc::clone(&announced.newest.lock());
            let found = async { read(announced.open(&scope).await?).await }.await;
            // Clean-up may have deleted what only an older checkpoint names.
            if found.is_ok() || announced.newest.lock().checkpoint.epoch == scope.checkpoint.epoch {
                return found;
            }
        }
    }
}

impl Announced {
    /// Most values stay where they are, so manifests are read only for one that is not where the hints say.
    /// Without hints, the manifests of an older checkpoint serve as such.
    async fn guess_value(
        &self,
        wanted: &Absent,
        with_neighbours: bool,
    ) -> Result<Option<Vec<Found>>, Error> {
        let (indexes, newest) = (&self.snapshots.value_indexes, Arc::clone(&self.newest.lock()));
        let outdated = self.opened.lock().clone().filter(|(it, _)| !it.covers(&newest));
        let stack = outdated.and_then(|(_, writer)| writer.values_of(wanted.partition));
        let mut known = indexes.known(&stack.unwrap_or_default());
        known.extend(indexes.hints.lock().of_partition(wanted.partition));
        let secret = &newest.checkpoint.view.secret;
        self.snapshots.guess_value(secret, &known, wanted, with_neighbours).await
    }

    async fn open(&self, scope: &Arc<Scope>) -> Result<Writer, Error> {
        let _opening = self.opening.lock().await;
        if let Some((_, writer)) = self.opened.lock().as_ref().filter(|(it, _)| it.covers(scope)) {
            return Ok(writer.clone());
        }
        let (checkpoint, partitions) = (&scope.checkpoint, scope.partitions.iter().copied());
        let partitions = Vec::from_iter(partitions);
        let manifest = self.snapshots.through(Sceptical).inherit(checkpoint, &partitions).await?;
        let mut writer = self.snapshots.writer(&checkpoint.view, 0, manifest, checkpoint.epoch);
        writer.cache = Arc::clone(&self.snapshots.read_before.replies);
        Ok(self.opened.lock().insert((Arc::clone(scope), writer)).1.clone())
    }
}
