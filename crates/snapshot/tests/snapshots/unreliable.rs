//! A store that fails when told to, counts its traffic, and checks that no name is reused.

use std::collections::{BTreeMap, VecDeque};

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_snapshot::{Error, Listed, MemoryStore, ObjectStore, Part};
use futures::channel::oneshot;
use parking_lot::Mutex;

/// The outcome of one call to the store.
#[derive(Clone, Copy, Debug)]
pub(crate) enum CallOutcome {
    Succeeds,
    Lost,
    AnswerLost,
    /// Fails, and takes effect at the next [`Unreliable::deliver_late_calls`].
    Late,
}

#[derive(Default)]
pub(crate) struct Unreliable {
    pub objects: MemoryStore,
    /// The outcomes of the next calls. Later calls succeed.
    pub outcomes: Mutex<VecDeque<CallOutcome>>,
    pub traffic: Mutex<Traffic>,
    /// The next read waits for this.
    pub gate: Mutex<Option<oneshot::Receiver<()>>>,
    /// The next delete of an object, not of an index, waits for this.
    pub delete_gate: Mutex<Option<oneshot::Receiver<()>>>,
    /// Each of the next listings leaves out the names that begin with one of these, or none.
    pub omissions: Mutex<VecDeque<Option<&'static str>>>,
    late: Mutex<Vec<(String, Option<Bytes>)>>,
    checksums: Mutex<BTreeMap<String, u32>>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Traffic {
    pub gets: u64,
    pub read: u64,
    pub written: u64,
    /// The part of that which went to mirrors.
    pub mirrored: u64,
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
        match self.outcomes.lock().pop_front() {
            None | Some(CallOutcome::Succeeds) => answer,
            Some(call_outcome) => Err(Error::unavailable(format!("{call_outcome:?}"))),
        }
    }

    async fn change(&self, name: &str, bytes: Option<Bytes>) -> Result<(), Error> {
        let call_outcome = self.outcomes.lock().front().copied();
        match call_outcome {
            None | Some(CallOutcome::Succeeds | CallOutcome::AnswerLost) => {
                self.apply(name, bytes).await
            }
            Some(CallOutcome::Late) => self.late.lock().push((name.to_owned(), bytes)),
            Some(CallOutcome::Lost) => {}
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
        let checksum = crc_fast::crc32_iso_hdlc(&bytes);
        let first = *self.checksums.lock().entry(name.to_owned()).or_insert(checksum);
        assert_eq!(checksum, first, "{name} was given to two different objects");
        {
            let mut traffic = self.traffic.lock();
            traffic.written += bytes.len() as u64;
            traffic.mirrored += if name.starts_with("mirror-") { bytes.len() as u64 } else { 0 };
            traffic.biggest_put = traffic.biggest_put.max(bytes.len() as u64);
        }
        self.change(name, Some(bytes)).await
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        let gate = self.gate.lock().take();
        if let Some(gate) = gate {
            gate.await.ok();
        }
        let bytes = self.answer(self.objects.get(name, part).await)?;
        let mut traffic = self.traffic.lock();
        traffic.gets += 1;
        traffic.read += bytes.len() as u64;
        Ok(bytes)
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        let mut listed = self.answer(self.objects.list().await)?;
        if let Some(omitted) = self.omissions.lock().pop_front().flatten() {
            listed.retain(|object| !object.name.starts_with(omitted));
        }
        Ok(listed)
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        let gate = self.delete_gate.lock().take_if(|_| name.starts_with('v'));
        if let Some(gate) = gate {
            gate.await.ok();
        }
        self.change(name, None).await
    }
}
