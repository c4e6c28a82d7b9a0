//! How gateways tell each other what their turnstiles see: through the first member of the view.
//!
//! Rumours bear on speed only. One that is lost is not told again, and a gateway that hears none
//! judges by what it sees itself.

use std::io;

use bytes::Bytes;
use epochwright_cluster::{Greeting, Member, Rumour};
use epochwright_link::Links;
use futures::{SinkExt, StreamExt, TryStreamExt};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::limits;
use crate::links::{LinkEvent, dial};

pub(crate) async fn maintain(
    workers: Links,
    mut view: watch::Receiver<Vec<Member>>,
    mut ours: watch::Receiver<Rumour>,
    events: mpsc::Sender<LinkEvent>,
) {
    loop {
        let host = view.borrow_and_update().first().cloned();
        let visit = async {
            if let Some(Member { name: worker, address, .. }) = host
                && let Err(error) = exchange(&workers, &address, &mut ours, &events).await
            {
                tracing::debug!(worker, %error, "cannot hear the other gateways");
            }
            sleep(limits::DIALLING).await;
        };
        tokio::select! {
            () = visit => {}
            Ok(()) = view.changed() => {}
        }
    }
}

async fn exchange(
    workers: &Links,
    host: &str,
    ours: &mut watch::Receiver<Rumour>,
    events: &mpsc::Sender<LinkEvent>,
) -> io::Result<()> {
    let link = timeout(limits::DIALLING, dial(workers, &Greeting::Grapevine, host)).await??;
    let (mut to, mut from) = link.split::<Bytes>();
    let tell = async {
        while ours.changed().await.is_ok() {
            let frame = ours.borrow_and_update().encode();
            to.send(frame.into()).await?;
        }
        Ok(())
    };
    let listen = async {
        while let Some(frame) = timeout(limits::SILENT_GRAPEVINE, from.try_next()).await?? {
            if !frame.is_empty() {
                let rumour = Rumour::decode(&frame).map_err(io::Error::other)?;
                let _ = events.send(LinkEvent::Rumour(rumour)).await;
            }
        }
        Err(io::ErrorKind::UnexpectedEof.into())
    };
    tokio::select! {
        ended = tell => ended,
        ended = listen => ended,
    }
}
