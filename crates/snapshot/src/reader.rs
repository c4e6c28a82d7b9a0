//! Finds old replies and large values for the owner of some partitions.
//!
//! An owner that stores its partitions itself reads by its writer's manifest. After a
//! [handover](epochwright_cluster::Handover) others may store them, so it reads by their manifests of the
//! newest announced checkpoint. Memory drops only what that checkpoint has.

use std::sync::Arc;

use epochwright_cluster::Checkpoint;
use epochwright_engine::{Absent, Epoch, Found, PartitionId, ReplyLookup};
use parking_lot::Mutex;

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
    partitions: Vec<PartitionId>,
    newest: Mutex<Arc<Checkpoint>>,
    /// The last checkpoint whose manifests were needed. Nothing is ever written with them.
    opened: futures::lock::Mutex<Option<(Epoch, Writer)>>,
}

impl Writer {
    pub fn reader(&self) -> Reader {
        Reader(Source::Own(Box::new(self.clone())))
    }
}

impl Snapshots {
    /// It reads nothing until it is asked for something.
    pub fn reader_from(&self, newest: Checkpoint, partitions: Vec<PartitionId>) -> Reader {
        // This worker's writer keeps the indexes of other partitions.
        let snapshots = Self { value_indexes: Default::default(), ..self.clone() };
        let (newest, opened) = (Mutex::new(Arc::new(newest)), Default::default());
        Reader(Source::Announced(Arc::new(Announced { snapshots, partitions, newest, opened })))
    }
}

impl Reader {
    /// Call it with each announcement, before asking for anything that only that checkpoint has.
    pub fn follow(&self, newest: Checkpoint) {
        if let Source::Announced(announced) = &self.0 {
            *announced.newest.lock() = Arc::new(newest);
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
            let checkpoint = Arc::clone(&announced.newest.lock());
            let found = async { read(announced.open(&checkpoint).await?).await }.await;
            // Clean-up may have deleted what only an older checkpoint names.
            if found.is_ok() || announced.newest.lock().epoch == checkpoint.epoch {
                return found;
            }
        }
    }
}

impl Announced {
    async fn open(&self, checkpoint: &Checkpoint) -> Result<Writer, Error> {
        let mut opened = self.opened.lock().await;
        if let Some((_, writer)) = opened.as_ref().filter(|(epoch, _)| *epoch >= checkpoint.epoch) {
            return Ok(writer.clone());
        }
        let manifest =
            self.snapshots.through(Sceptical).inherit(checkpoint, &self.partitions).await?;
        let writer = self.snapshots.writer(&checkpoint.view, 0, manifest, checkpoint.epoch);
        Ok(opened.insert((checkpoint.epoch, writer)).1.clone())
    }
}
