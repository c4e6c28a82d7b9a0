//! Sends a [`Preview`] of each record to the worker that will take it, so that the epoch can
//! start before the append finishes. A preview that cannot be sent soon is dropped, because the
//! worker also gets the record from the log.
//!
//! A connection outlasts the view for which it was made, since its worker may soon read a shard again.

use std::collections::BTreeMap;
use std::io;

use epochwright_cluster::{Handshake, Member, Preview};
use epochwright_link::Links;
use futures::SinkExt;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::links::dial;
use crate::tuning::TUNING;

pub(crate) struct Previews {
    workers: Links,
    shards: usize,
    /// By the worker's incarnation. A queue is closed when its connection has failed or fallen idle.
    queues: BTreeMap<u64, mpsc::Sender<Preview>>,
}

impl Previews {
    pub(crate) fn new(workers: Links, shards: u16) -> Self {
        Self { workers, shards: shards.into(), queues: BTreeMap::new() }
    }

    pub(crate) fn send(&mut self, reader: &Member, preview: Preview) {
        if preview.record.len() > Preview::MAX_RECORD_BYTES {
            return;
        }
        self.queues.retain(|_, queue| !queue.is_closed());
        let queue = self.queues.entry(reader.incarnation).or_insert_with(|| {
            let (queue, previews) = mpsc::channel(self.shards);
            tokio::spawn(serve(self.workers.clone(), reader.clone(), previews));
            queue
        });
        let _ = queue.try_send(preview);
    }
}

async fn serve(workers: Links, reader: Member, mut previews: mpsc::Receiver<Preview>) {
    if let Err(error) = send_to(&workers, &reader, &mut previews).await {
        tracing::debug!(worker = reader.name, %error, "cannot send previews");
        sleep(TUNING.links.redial_pause).await;
    }
}

async fn send_to(
    workers: &Links,
    reader: &Member,
    previews: &mut mpsc::Receiver<Preview>,
) -> io::Result<()> {
    let handshake = Handshake::Previews(reader.incarnation);
    let mut link =
        timeout(TUNING.links.dial_timeout, dial(workers, &handshake, &reader.address)).await??;
    while let Ok(Some(preview)) = timeout(TUNING.http.idle_timeout, previews.recv()).await {
        timeout(TUNING.links.silence_timeout, link.send(bytes::Bytes::from(preview.encode())))
            .await??;
    }
    Ok(())
}
