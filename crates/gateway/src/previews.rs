//! Sends a [`Preview`] of each record to the worker that reads its shard, so that the epoch can
//! start before the append finishes. A preview that cannot be sent at once is dropped, because the
//! worker also gets the record from the log.

use std::io;

use epochwright_cluster::{Handshake, Member, Preview, shard_reader};
use epochwright_link::Links;
use futures::SinkExt;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::links::dial;
use crate::tuning::TUNING;

/// A queue for each shard.
pub(crate) struct Previews(Vec<mpsc::Sender<Preview>>);

impl Previews {
    pub(crate) fn start(
        tasks: &mut JoinSet<()>,
        workers: &Links,
        view: &watch::Receiver<Vec<Member>>,
        shards: u16,
    ) -> Self {
        let queues = (0..shards).map(|shard| {
            let (queue, previews) = mpsc::channel(1);
            tasks.spawn(follow_reader(workers.clone(), view.clone(), shard, shards, previews));
            queue
        });
        Self(queues.collect())
    }

    pub(crate) fn send(&self, preview: Preview) {
        if preview.record.len() <= Preview::MAX_RECORD_BYTES {
            let _ = self.0[usize::from(preview.shard)].try_send(preview);
        }
    }
}

async fn follow_reader(
    workers: Links,
    mut view: watch::Receiver<Vec<Member>>,
    shard: u16,
    shards: u16,
    mut previews: mpsc::Receiver<Preview>,
) {
    loop {
        let reader = {
            let members = view.borrow_and_update();
            let index = || usize::from(shard_reader(shard, shards.into(), members.len()));
            (!members.is_empty()).then(|| members[index()].clone())
        };
        let sending = async {
            if let Some(reader) = &reader
                && let Err(error) = send_to(&workers, reader, &mut previews).await
            {
                tracing::debug!(worker = reader.name, %error, "cannot send previews");
            }
            sleep(TUNING.links.redial_pause).await;
        };
        tokio::select! {
            () = sending => {}
            _ = async {
                let reads = |all: &Vec<Member>| (!all.is_empty()).then(|| all[usize::from(shard_reader(shard, shards.into(), all.len()))].clone());
                view.wait_for(|all| reads(all) != reader).await.is_ok()
            } => {}
        }
    }
}

/// Dials only when there is something to send. The first preview would arrive late, so it is
/// dropped.
async fn send_to(
    workers: &Links,
    reader: &Member,
    previews: &mut mpsc::Receiver<Preview>,
) -> io::Result<()> {
    let handshake = Handshake::Previews(reader.incarnation);
    let mut link =
        timeout(TUNING.links.dial_timeout, dial(workers, &handshake, &reader.address)).await??;
    while let Some(preview) = previews.recv().await {
        timeout(TUNING.links.silence_timeout, link.send(bytes::Bytes::from(preview.encode())))
            .await??;
    }
    Ok(())
}
