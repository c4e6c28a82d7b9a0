//! One watch, which gives its newest value and never one from before the client's own calls.

use std::marker::PhantomData;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::watch_stream::{Command, Newest};
use crate::{Call, Client, Error, Outcome, Reply};

/// A value that is older than one of the client's calls is usually replaced within this time.
const REPLACEMENT_WAIT: Duration = Duration::from_millis(50);

/// The values of a read as they change. All watches of a client share one connection, which is opened again
/// whenever it breaks. Dropping a watch ends it.
pub struct Watch<T> {
    client: Client,
    read: Call,
    newest: watch::Receiver<Newest>,
    /// What it gave last.
    shown: Option<Reply>,
    /// No value with an earlier position is given without a check.
    floor: Option<Vec<i64>>,
    result: PhantomData<fn() -> T>,
}

impl<T> Watch<T> {
    pub(crate) fn new(client: Client, read: Call) -> Self {
        let (sender, newest) = watch::channel(None);
        let _ = client.watches.send(Command::Start(read.clone(), sender));
        Self { client, read, newest, shown: None, floor: None, result: PhantomData }
    }

    /// The present value at first, and then each newer one that differs. A slow caller skips values. Each
    /// shows all of this client's calls that had been answered when it was asked for.
    ///
    /// After [`Error::Aborted`] the watch goes on. So it does after [`Error::Unreachable`], which says that
    /// it has had no connection for the client's timeout. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<T, Error>
    where
        T: DeserializeOwned,
    {
        self.next_reply().await?.into_result()
    }

    /// Like [`next`](Self::next), but gives the whole reply with its position, also for an abort.
    pub async fn next_reply(&mut self) -> Result<Reply, Error> {
        self.client.gateways.check_process()?;
        // A clone, so that a value counts as seen only once it is returned.
        let (mut newest, mut is_floor_set) = (self.newest.clone(), false);
        let closed = |_| Error::Usage("the client's runtime has stopped".into());
        loop {
            newest.changed().await.map_err(closed)?;
            let Some(reply) = newest.borrow_and_update().clone() else { continue };
            let reply = match reply {
                Ok(reply) if reply.outcome == Outcome::Rejected => return Err(reply.rejection()),
                Err(error @ Error::Rejected(_)) => return Err(error),
                Err(error) => {
                    (self.newest, self.shown) = (newest, None);
                    return Err(error);
                }
                Ok(reply) if self.shown.as_ref().is_some_and(|it| is_same(it, &reply)) => continue,
                Ok(reply) => reply,
            };
            // Only once, or a busy client would never get a value.
            if !std::mem::replace(&mut is_floor_set, true) {
                self.floor = self.floor.take().max(self.client.last_call.lock().clone());
            }
            let mut later = newest.clone();
            let position = tokio::select! {
                biased;
                position = self.confirm(&reply) => position?,
                Ok(()) = later.changed() => continue,
            };
            (self.newest, self.floor, self.shown) = (newest, position.clone(), Some(reply.clone()));
            return Ok(Reply { position, ..reply });
        }
    }

    /// Takes back the last value, which Python's caller never got.
    #[doc(hidden)]
    pub fn repeat(&mut self) {
        self.shown = None;
        self.newest.mark_changed();
    }

    /// Returns once this value is known to hold at or after the floor, with that position. A call that has
    /// not changed it brings no other, so it takes a read to tell.
    async fn confirm(&self, value: &Reply) -> Result<Option<Vec<i64>>, Error> {
        if value.position >= self.floor {
            return Ok(value.position.clone());
        }
        loop {
            sleep(REPLACEMENT_WAIT).await;
            let read = self.client.send(self.read.clone()).await?;
            if read.outcome == Outcome::Rejected {
                return Err(read.rejection());
            } else if is_same(&read, value) {
                return Ok(read.position);
            }
        }
    }
}

impl<T> Drop for Watch<T> {
    fn drop(&mut self) {
        let _ = self.client.watches.send(Command::Stop(self.read.id().into()));
    }
}

fn is_same(one: &Reply, other: &Reply) -> bool {
    one.error == other.error
        && one.result.as_ref().map(|it| it.get()) == other.result.as_ref().map(|it| it.get())
}
