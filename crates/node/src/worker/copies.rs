//! The connections on which workers get [copies of partitions](CopyRequest) from each other.
//!
//! They run on the main thread. Partitions are read and built on that runtime's blocking threads, since those of
//! the store may all be waiting for it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::worker::Event;
use epochwright_cluster::{CopyRequest, Handshake, Image, Loan, ProgressCounter, Transfer};
use epochwright_engine::{Epoch, PartitionId};
use epochwright_link::{Link, Links};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Mutex, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout};

use super::frames;
use super::inbox::{Inbox, InboxMessage, Task};
use crate::tuning::TUNING;

/// A copy is sent in pieces of this size, so that no frame of a step waits long behind it.
const PIECE_BYTES: usize = 64 << 10;
/// A peer that has waited this long for one copy to begin should try another source.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// One partition that a peer has asked for.
pub(super) struct Wanted {
    partition: PartitionId,
    least: Epoch,
    answer: oneshot::Sender<Image>,
}

/// The engine thread's end of both directions.
pub(super) struct Copies {
    links: Links,
    inbox: Inbox,
    transfer: Option<Task>,
    count: u64,
    unanswered: BTreeMap<u64, oneshot::Sender<Image>>,
}

impl Copies {
    pub(super) fn new(links: Links, inbox: Inbox) -> Self {
        Self { links, inbox, transfer: None, count: 0, unanswered: BTreeMap::new() }
    }

    pub(super) fn begin(&mut self, transfer: Transfer, progress: ProgressCounter) {
        let links = self.links.clone();
        self.transfer = Some(self.inbox.spawn(|inbox| async move {
            let (transfer, began, mut sizes) = (Arc::new(transfer), Instant::now(), Vec::new());
            let error = receive(&links, &inbox, &transfer, &progress, &mut sizes).await.err();
            tracing::info!(
                from = transfer.source.name,
                asked = transfer.request.partitions.len(),
                partitions = sizes.len(),
                bytes = sizes.iter().sum::<usize>(),
                rate = transfer.request.rate,
                took = ?began.elapsed(),
                error = error.as_ref().map(tracing::field::display),
                "copied standbys"
            );
            let (number, has_failed) = (transfer.number, error.is_some());
            inbox.tell(Event::TransferEnded { number, has_failed }).await;
        }));
    }

    pub(super) fn cancel(&mut self) {
        self.transfer = None;
    }

    pub(super) fn note(&mut self, Wanted { partition, least, answer }: Wanted) -> Event {
        self.count += 1;
        self.unanswered.insert(self.count, answer);
        Event::CopyWanted { number: self.count, partition, least }
    }

    pub(super) fn lend(&mut self, number: u64, loan: Option<Loan>) {
        let answer = self.unanswered.remove(&number).expect("a request is answered once");
        let Some(loan) = loan else { return };
        self.inbox.detach(|inbox| async move {
            let image = spawn_blocking(|| loan.into_image()).await.expect("it reads any partition");
            inbox.tell(Event::LoanEnded).await;
            image.map(|image| answer.send(image));
        });
    }
}

/// Adds the size of each copy's message to `sizes`.
async fn receive(
    links: &Links,
    inbox: &Inbox,
    transfer: &Arc<Transfer>,
    progress: &ProgressCounter,
    sizes: &mut Vec<usize>,
) -> io::Result<()> {
    let (source, patience) = (&transfer.source, TUNING.network.link_timeout);
    let mut link = timeout(TUNING.network.dial_timeout, links.dial(&source.address)).await??;
    frames::write(&mut link, &Handshake::Copies(source.incarnation).encode()).await?;
    frames::write_long(&mut link, &transfer.request.encode()).await?;
    loop {
        let length = match timeout(patience, link.read_u64()).await? {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(()),
            length => length?,
        };
        let (mut rest, mut message) = ((&mut link).take(length), Vec::new());
        while rest.limit() > 0 {
            message.reserve(PIECE_BYTES);
            if timeout(patience, rest.read_buf(&mut message)).await?? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            progress.advance();
        }
        if !message.is_empty() {
            let (bytes, transfer) = (message.len(), Arc::clone(transfer));
            let copy = spawn_blocking(move || transfer.receive(&message)).await?;
            inbox.tell(Event::Copied(copy.map_err(io::Error::other)?)).await;
            sizes.push(bytes);
        }
    }
}

/// Serves one request. All peers take turns, which bounds this worker's memory and the rate at which it sends.
/// `turns` has the time at which the next piece is due.
pub(super) async fn serve(
    mut link: Link,
    inbox: Inbox,
    turns: Arc<Mutex<Instant>>,
) -> io::Result<()> {
    let asked = timeout(TUNING.network.handshake_timeout, frames::read_long(&mut link)).await??;
    let request = CopyRequest::decode(&asked).map_err(io::Error::other)?;
    let mut end = Instant::now();
    for &partition in &request.partitions {
        let mut making = pin!(async {
            let (turn, (answer, answered)) = (turns.lock().await, oneshot::channel());
            let wanted = Wanted { partition, least: request.least, answer };
            inbox.send(InboxMessage::CopyWanted(wanted)).await;
            let image = answered.await.ok()?;
            Some((turn, spawn_blocking(|| image.into_message()).await.ok()?))
        });
        let began = Instant::now();
        let made = loop {
            match timeout(Handshake::KEEPALIVE, &mut making).await {
                Ok(made) => break made,
                Err(elapsed) if began.elapsed() > LONGEST_WAIT => return Err(elapsed.into()),
                Err(_) => send(&mut link, &0_u64.to_be_bytes()).await?,
            }
        };
        let Some((mut due, message)) = made else { continue };
        send(&mut link, &(message.len() as u64).to_be_bytes()).await?;
        for piece in message.chunks(PIECE_BYTES) {
            wait_until(*due).await;
            end = Instant::now().max(*due) + request.time_for(piece.len());
            *due = end;
            send(&mut link, piece).await?;
        }
    }
    // The peer then asks the next source.
    wait_until(end).await;
    link.shutdown().await
}

/// A timer is late by up to a millisecond, which would slow many small copies down.
async fn wait_until(due: Instant) {
    if due > Instant::now() + Duration::from_millis(2) {
        sleep_until(due).await;
    }
}

async fn send(link: &mut Link, bytes: &[u8]) -> io::Result<()> {
    let sending = async {
        link.write_all(bytes).await?;
        link.flush().await
    };
    timeout(TUNING.network.link_timeout, sending).await?
}
