//! A store that fails when told to, counts its traffic, and checks that no name is reused.

use std::collections::{BTreeMap, VecDeque};

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_snapshot::{Error, Listed, MemoryStore, ObjectStore, Part};
use parking_lot::Mutex;

/// What becomes of one call.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Fate {
    Succeeds,
    Lost,
    AnswerLost,
    /// Fails, and takes effect at the next [`Unreliable::deliver_late_calls`].
    Late,
}

#[derive(Default)]
pub(crate) struct Unreliable {
    pub objects: MemoryStore,
    /// For the next calls. Those after them succeed.
    pub fates: Mutex<VecDeque<Fate>>,
    pub traffic: Mutex<Traffic>,
    late: Mutex<Vec<(String, Option<Bytes>)>>,
    checksums: Mutex<BTreeMap<String, u32>>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Traffic {
    pub gets: u64,
    pub read: u64,
    pub written: u64,
    pub biggest_put: u64,
}

impl Unreliable {
    pub(crate) async fn deliver_late_calls(&self) {
        let late = std::mem::take(&mut *self.late.lock());
        for (name, bytes) in late {
            self.apply(&name, bytes).await;
        }
    }

    fn answer<T>(&self, answer: Result<T, Error>) -> Result<T, Error> {
        match self.fates.lock().pop_front() {
            None | Some(Fate::Succeeds) => answer,
            Some(fate) => Err(Error::unavailable(format!("{fate:?}"))),
        }
    }

    async fn change(&self, name: &str, bytes: Option<Bytes>) -> Result<(), Error> {
        let fate = self.fates.lock().front().copied();
        match fate {
            None | Some(Fate::Succeeds | Fate::AnswerLost) => self.apply(name, bytes).await,
            Some(Fate::Late) => self.late.lock().push((name.to_owned(), bytes)),
            Some(Fate::Lost) => {}
        }
        self.answer(Ok(()))
    }

    async fn apply(&self, name: &str, bytes: Option<Bytes>) {
        match bytes {
            Some(bytes) => self.objects.put(name, bytes).await.unwrap(),
            None => self.objects.delete(name).await.unwrap(),
        }
    }
}

#[async_trait]
impl ObjectStore for Unreliable {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        let checksum = crc32fast::hash(&bytes);
        let first = *self.checksums.lock().entry(name.to_owned()).or_insert(checksum);
        assert_eq!(checksum, first, "{name} was given to two different objects");
        {
            let mut traffic = self.traffic.lock();
            traffic.written += bytes.len() as u64;
            traffic.biggest_put = traffic.biggest_put.max(bytes.len() as u64);
        }
        self.change(name, Some(bytes)).await
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        let bytes = self.answer(self.objects.get(name, part).await)?;
        let mut traffic = self.traffic.lock();
        traffic.gets += 1;
        traffic.read += bytes.len() as u64;
        Ok(bytes)
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        self.answer(self.objects.list().await)
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.change(name, None).await
    }
}
