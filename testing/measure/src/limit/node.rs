//! One machine's part in the limit. One thread serves all sockets, and another writes and syncs.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{Seek, Write};
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::future::try_join_all;
use futures::stream::select_all;
use futures::{Stream, StreamExt};
use tokio::net::{TcpListener, TcpStream};

use super::wire::{self, Batch, Message, Part, Sender};
use super::{CALL_BYTES, REPLY_BYTES, Route};
use crate::counters::Counters;

const COUNTERS_EVERY: Duration = Duration::from_millis(250);

pub(crate) struct Node {
    listener: std::net::TcpListener,
    file: File,
}

enum DiskJob {
    /// Where a gateway's acknowledgements go, until it has left.
    Gateway(u64, Option<Sender>),
    Record {
        gateway: u64,
        number: u64,
        bytes: usize,
    },
}

impl Node {
    pub(crate) fn new(listener: std::net::TcpListener, dir: &Path) -> anyhow::Result<Self> {
        let file = tempfile::tempfile_in(dir)
            .with_context(|| format!("cannot create a file in {}", dir.display()))?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener, file })
    }

    /// Starts a node that lasts as long as this process, and returns its address.
    pub(crate) fn on_loopback(dir: &Path) -> anyhow::Result<String> {
        let node = Self::new(std::net::TcpListener::bind("127.0.0.1:0")?, dir)?;
        let address = node.listener.local_addr()?.to_string();
        std::thread::spawn(|| node.serve().expect("a node on loopback keeps serving"));
        Ok(address)
    }

    pub(crate) fn serve(self) -> anyhow::Result<()> {
        let (disk, jobs) = mpsc::channel();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut writer = runtime.spawn_blocking(move || write_and_sync(self.file, &jobs));
        runtime.block_on(async move {
            let listener = TcpListener::from_std(self.listener)?;
            loop {
                tokio::select! {
                    accepted = listener.accept() => tokio::spawn(converse(accepted?.0, disk.clone())),
                    ended = &mut writer => return ended?.context("cannot write or sync"),
                };
            }
        })
    }
}

async fn converse(socket: TcpStream, disk: mpsc::Sender<DiskJob>) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    let (incoming, outgoing) = socket.into_split();
    let (mut incoming, back) = (wire::messages(incoming), wire::sender(outgoing));
    let Some(Message::Play(part)) = incoming.next().await else { return Ok(()) };
    if let Err(error) = play(part, incoming, &back, &disk).await {
        back.send(Message::Failed(format!("{error:#}")).frame(0))?;
    }
    Ok(())
}

async fn play(
    part: Part,
    mut incoming: impl Stream<Item = Message> + Unpin,
    back: &Sender,
    disk: &mpsc::Sender<DiskJob>,
) -> anyhow::Result<()> {
    let ready = || back.send(Message::Ready.frame(0));
    match part {
        Part::Gateway(route) => gateway(route, incoming, back).await?,
        Part::Worker(replicas) => {
            let replicas = senders(&replicas, || Part::Replica).await?;
            ready()?;
            while let Some(record @ Message::Record { bytes, .. }) = incoming.next().await {
                let frame = record.frame(bytes);
                replicas.iter().try_for_each(|replica| replica.send(frame.clone()))?;
            }
        }
        Part::Replica => {
            ready()?;
            while let Some(Message::Record { gateway, number, bytes }) = incoming.next().await {
                disk.send(DiskJob::Record { gateway, number, bytes })?;
            }
        }
        Part::Acknowledge(gateway) => {
            disk.send(DiskJob::Gateway(gateway, Some(back.clone())))?;
            ready()?;
            incoming.next().await;
            disk.send(DiskJob::Gateway(gateway, None))?;
        }
        Part::ReportCounters => {
            ready()?;
            loop {
                back.send(Message::Counters(Counters::read()?).frame(0))?;
                tokio::time::sleep(COUNTERS_EVERY).await;
            }
        }
    }
    Ok(())
}

async fn senders(addresses: &[String], part: impl Fn() -> Part) -> anyhow::Result<Vec<Sender>> {
    let links =
        try_join_all(addresses.iter().map(|address| wire::connect(address, part()))).await?;
    Ok(links.into_iter().map(|(_, outgoing)| wire::sender(outgoing)).collect())
}

/// Makes one record of all calls that have come, and sends the records to the workers in turn.
async fn gateway(
    route: Route,
    incoming: impl Stream<Item = Message> + Unpin,
    load: &Sender,
) -> anyhow::Result<()> {
    let (gateway, quorum) = (rand::random(), route.replicas.len() / 2 + 1);
    let replicas = route.replicas.iter().map(|it| wire::connect(it, Part::Acknowledge(gateway)));
    let (acknowledgements, _open): (Vec<_>, Vec<_>) =
        try_join_all(replicas).await?.into_iter().unzip();
    let mut acknowledgements = select_all(acknowledgements);
    let workers = senders(&route.workers, || Part::Worker(route.replicas.clone())).await?;
    load.send(Message::Ready.frame(0))?;

    let calls = |batches: &[Batch]| batches.iter().map(|batch| batch.calls).sum::<usize>();
    let (mut incoming, mut number) =
        (incoming.ready_chunks(1024), u64::from(rand::random::<u16>()));
    // By record, its calls and how many replicas have synced it.
    let mut held = HashMap::new();
    loop {
        tokio::select! {
            messages = incoming.next() => {
                let Some(messages) = messages else { return Ok(()) };
                let mut batches = Vec::new();
                for message in messages {
                    let Message::Calls(more) = message else { bail!("unexpected {message:?}") };
                    batches.extend(more);
                }
                let bytes = calls(&batches) * CALL_BYTES;
                let record = Message::Record { gateway, number, bytes }.frame(bytes);
                workers[number as usize % workers.len()].send(record)?;
                held.insert(number, (batches, 0));
                number += 1;
            }
            message = acknowledgements.next() => {
                let Some(Message::Synced(numbers)) = message else { bail!("the replicas have gone") };
                let mut durable = Vec::new();
                for number in numbers {
                    let Some((batches, copies)) = held.get_mut(&number) else { continue };
                    *copies += 1;
                    if *copies == quorum {
                        durable.append(batches);
                        held.remove(&number);
                    }
                }
                if !durable.is_empty() {
                    let bytes = calls(&durable) * REPLY_BYTES;
                    load.send(Message::Calls(durable).frame(bytes))?;
                }
            }
        }
    }
}

/// Each sync takes all records that wait.
fn write_and_sync(mut file: File, jobs: &mpsc::Receiver<DiskJob>) -> std::io::Result<()> {
    let (mut gateways, mut buffer) = (HashMap::new(), Vec::new());
    while let Ok(first) = jobs.recv() {
        let (mut written, mut size) = (BTreeMap::<u64, Vec<u64>>::new(), 0);
        for job in std::iter::once(first).chain(jobs.try_iter()) {
            match job {
                DiskJob::Gateway(gateway, Some(sender)) => _ = gateways.insert(gateway, sender),
                DiskJob::Gateway(gateway, None) => _ = gateways.remove(&gateway),
                DiskJob::Record { gateway, number, bytes } => {
                    written.entry(gateway).or_default().push(number);
                    size += bytes;
                }
            }
        }
        if gateways.is_empty() {
            file.set_len(0)?;
            file.rewind()?;
            continue;
        }
        wire::pad(&mut buffer, size);
        file.write_all(&buffer[..size])?;
        file.sync_data()?;
        for (gateway, numbers) in written {
            // A gateway may leave once two other replicas have answered.
            let _ = gateways.get(&gateway).map(|it| it.send(Message::Synced(numbers).frame(0)));
        }
    }
    Ok(())
}
