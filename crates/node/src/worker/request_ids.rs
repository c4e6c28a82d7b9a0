//! Lists request IDs for an `import`, since neither that nor its gateway need have access to the store.
//!
//! It works as an operator's command does, from a fresh checkpoint of all partitions. The engine has no part in it.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, ensure};
use epochwright_cluster::{Checkpoint, Handshake};
use epochwright_link::Link;
use epochwright_log::Log;
use epochwright_snapshot::{Insistent, StoreAddress};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc};
use tokio::time::timeout;

use super::frames;
use crate::remote::{Cluster, EARLIER_RELEASE};
use crate::tuning::TUNING;

pub(super) struct IdLister {
    /// Empty until the worker has connected.
    pub(super) log: OnceLock<Arc<dyn Log>>,
    store: StoreAddress,
    threads: Handle,
    /// One listing at a time bounds the memory.
    turn: Mutex<()>,
}

impl IdLister {
    pub(super) fn new(store: StoreAddress, threads: Handle) -> Arc<Self> {
        Arc::new(Self { log: OnceLock::new(), store, threads, turn: Mutex::default() })
    }

    /// Answers a [`Handshake::RequestIds`]. After a failure it closes the link, and the `import` asks again.
    pub(super) async fn serve(self: Arc<Self>, mut link: Link, prefix: String) -> Option<()> {
        let (out, mut frames) = mpsc::channel(1);
        self.threads.clone().spawn(async move {
            if let Err(error) = self.list(&prefix, &out).await
                && !out.is_closed()
            {
                tracing::warn!("cannot list the rows that an import has run: {error:#}");
            }
        });
        loop {
            let frame = timeout(Handshake::KEEPALIVE, frames.recv()).await;
            let frame = frame.unwrap_or_else(|_| Some(" ".into()))?;
            timeout(TUNING.remote.outage_timeout, frames::write(&mut link, &frame))
                .await
                .ok()?
                .ok()?;
        }
    }

    async fn list(&self, prefix: &str, out: &mpsc::Sender<Vec<u8>>) -> anyhow::Result<()> {
        let _turn = self.turn.lock().await;
        out.send("[".into()).await?;
        let log = self.log.get().context("the log does not answer")?;
        let cluster = Cluster::follow(Arc::clone(log), self.store.clone());
        let cluster = timeout(TUNING.remote.connect_timeout, cluster).await??;
        ensure!(!cluster.control.borrow().is_legacy(), EARLIER_RELEASE);
        let pinned = cluster.pin_checkpoint().await?;
        let sent = send_ids(&cluster, &pinned.checkpoint, prefix, out).await;
        pinned.lease.release().await;
        sent?;
        out.send("[]]".into()).await?;
        Ok(out.send(Vec::new()).await?)
    }
}

async fn send_ids(
    cluster: &Cluster,
    checkpoint: &Checkpoint,
    prefix: &str,
    out: &mpsc::Sender<Vec<u8>>,
) -> anyhow::Result<()> {
    let snapshots = cluster.snapshots().await?.through(Insistent);
    let mut listing = snapshots.request_ids(checkpoint, prefix).await?;
    while let Some(ids) = listing.more().await? {
        ensure!(!out.is_closed(), "nobody waits for them");
        if !ids.is_empty() {
            out.send([serde_json::to_vec(&ids)?, ",".into()].concat()).await?;
        }
    }
    Ok(())
}
