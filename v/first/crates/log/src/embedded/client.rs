//! The embedded log as its clients see it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::appender::Appender;
use super::folder::Identity;
use super::frame;
use super::wire::{self, Action, HEARTBEAT, RECONNECT_PAUSE, Request};
use crate::address::Setback;
use crate::feed::Feed;
use crate::{Log, LogError, Offset, PATIENCE, Record, Stream};

struct Client {
    server: Arc<str>,
    identity: Identity,
    appenders: BTreeMap<Stream, Appender>,
    runtime: Handle,
}

pub(crate) async fn connect(server: &str) -> Result<Arc<dyn Log>, Setback> {
    let identity: Identity =
        ask(server, &Request::Identify).await.map_err(|e| Setback::NotYet(e.to_string()))?;
    let (server, runtime) = (Arc::<str>::from(server), Handle::current());
    let appenders = Stream::all(identity.shards)
        .map(|stream| {
            let request = Request::Use(identity, stream, Action::Append);
            (stream, Appender::start(&runtime, server.clone(), request))
        })
        .collect();
    Ok(Arc::new(Client { server, identity, appenders, runtime }))
}

#[async_trait]
impl Log for Client {
    fn shards(&self) -> u16 {
        self.identity.shards
    }

    fn append(
        &self,
        stream: Stream,
        record: Bytes,
    ) -> BoxFuture<'static, Result<Offset, LogError>> {
        self.appenders[&stream].append(record)
    }

    fn read(&self, stream: Stream, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        let (mut feed, records) = Feed::open(stream, from);
        let (server, identity) = (self.server.clone(), self.identity);
        self.runtime.spawn(async move {
            while !feed.is_abandoned() {
                match follow(&server, identity, &mut feed).await {
                    Ok(()) | Err(LogError::Unavailable(_)) => sleep(RECONNECT_PAUSE).await,
                    Err(error) => return feed.fail(error).await,
                }
            }
        });
        records
    }

    async fn bounds(&self, stream: Stream) -> Result<Range<Offset>, LogError> {
        ask(&self.server, &Request::Use(self.identity, stream, Action::Bounds)).await
    }

    async fn trim(&self, stream: Stream, first: Offset) -> Result<(), LogError> {
        ask(&self.server, &Request::Use(self.identity, stream, Action::Trim { first })).await
    }
}

async fn ask<T: DeserializeOwned>(server: &str, request: &Request) -> Result<T, LogError> {
    let exchange = async {
        let (mut incoming, _outgoing) = wire::dial(server, request).await?;
        incoming.answer().await
    };
    timeout(PATIENCE, exchange).await.map_err(LogError::unavailable)?
}

/// Feeds a reader from one connection, until either goes away.
async fn follow(server: &str, identity: Identity, feed: &mut Feed) -> Result<(), LogError> {
    let request = Request::Use(identity, feed.stream(), Action::Read { from: feed.next() });
    let (mut incoming, _outgoing) = wire::dial(server, &request).await?;
    while !feed.is_abandoned() {
        let answer = timeout(3 * HEARTBEAT, incoming.answer::<Bytes>()).await;
        let mut frames = answer.map_err(LogError::unavailable)??;
        feed.deliver(std::iter::from_fn(|| frame::decode(&mut frames)).collect()).await?;
        if !frames.is_empty() {
            let (stream, offset) = (feed.stream(), feed.next());
            return Err(LogError::Corrupt(format!(
                "record {offset} of {stream} fails its checksum"
            )));
        }
    }
    Ok(())
}
