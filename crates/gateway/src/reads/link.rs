//! The connection to one worker, which carries reads and their replies.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use epochwright_cluster::{Handshake, Member};
use epochwright_engine::GatewayId;
use epochwright_link::Links;
use futures::{SinkExt, TryStreamExt};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::codec::{FramedRead, FramedWrite};
use tokio_util::task::AbortOnDropHandle;

use crate::links::{Decoder, LinkEvent, dial};
use crate::tuning::TUNING;

pub(super) struct WorkerLink {
    pub(super) member: Member,
    /// Backpressure bounds this queue, and a link that cannot write is closed.
    queue: mpsc::UnboundedSender<Bytes>,
    is_down: Arc<AtomicBool>,
    _task: AbortOnDropHandle<()>,
}

struct Connector {
    workers: Links,
    handshake: Handshake,
    member: Member,
    queue: mpsc::UnboundedReceiver<Bytes>,
    is_down: Arc<AtomicBool>,
    events: mpsc::Sender<LinkEvent>,
}

impl WorkerLink {
    pub(super) fn open(
        workers: &Links,
        gateway: GatewayId,
        member: Member,
        events: &mpsc::Sender<LinkEvent>,
    ) -> Self {
        let ((queue, queued), is_down) = (mpsc::unbounded_channel(), Arc::<AtomicBool>::default());
        let connector = Connector {
            workers: workers.clone(),
            handshake: Handshake::Reads(gateway, member.incarnation),
            member: member.clone(),
            queue: queued,
            is_down: is_down.clone(),
            events: events.clone(),
        };
        Self {
            member,
            queue,
            is_down,
            _task: AbortOnDropHandle::new(tokio::spawn(connector.run())),
        }
    }

    /// A new link is usable until it fails. After that it is usable again once the worker has sent
    /// a frame.
    pub(super) fn is_usable(&self) -> bool {
        !self.is_down.load(Relaxed)
    }

    pub(super) fn send(&self, frame: Bytes) {
        let _ = self.queue.send(frame);
    }
}

impl Connector {
    async fn run(mut self) {
        loop {
            let Err(error) = self.connect().await;
            tracing::debug!(worker = self.member.name, %error, "cannot send reads");
            let was_down = self.is_down.swap(true, Relaxed);
            while self.queue.try_recv().is_ok() {}
            if !was_down {
                let _ = self.events.send(LinkEvent::Changed).await;
            }
            sleep(TUNING.links.redial_pause).await;
        }
    }

    async fn connect(&mut self) -> io::Result<Infallible> {
        let dialling = dial(&self.workers, &self.handshake, &self.member.address);
        let link = timeout(TUNING.links.dial_timeout, dialling).await??.into_parts();
        let (incoming, outgoing) = tokio::io::split(link.io);
        let mut outgoing = FramedWrite::new(outgoing, link.codec.clone());
        let mut incoming =
            FramedRead::with_capacity(incoming, link.codec, link.read_buf.capacity());
        let sending = async {
            loop {
                let frame = self.queue.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
                timeout(TUNING.replies.deadline, outgoing.send(frame)).await??;
            }
        };
        let receiving = async {
            let mut decoder = Decoder::default();
            loop {
                let received = incoming.read_buffer().len();
                let frame = match timeout(TUNING.links.silence_timeout, incoming.try_next()).await {
                    // Part of a long frame has arrived, so the worker is not silent.
                    Err(_) if incoming.read_buffer().len() > received => continue,
                    frame => frame??.ok_or(io::ErrorKind::UnexpectedEof)?,
                };
                self.is_down.store(false, Relaxed);
                if let Some(event) = decoder.take(&frame.freeze())? {
                    let _ = self.events.send(event).await;
                }
            }
        };
        tokio::select! {
            failed = sending => failed,
            failed = receiving => failed,
        }
    }
}
