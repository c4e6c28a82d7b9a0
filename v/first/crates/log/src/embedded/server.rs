//! The embedded log's server: its command line and its connections.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use bytes::Bytes;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use super::folder::{Folder, Identity};
use super::wire::{self, Action, HEARTBEAT, Incoming, Outgoing, RECONNECT_PAUSE, Request};
use super::writer::Writer;
use crate::{DEFAULT_SHARDS, LogAddress, LogError, Offset, PATIENCE, Stream};

/// How many appends of one connection may await their acknowledgement.
const MAX_UNANSWERED: usize = 4096;

#[derive(clap::Args)]
pub struct ServerArgs {
    /// The address to listen on
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// The folder that holds the log
    #[arg(long)]
    dir: PathBuf,
    /// How many shards a new log's input gets; an existing log keeps its own
    #[arg(long, default_value_t = DEFAULT_SHARDS, value_parser = clap::value_parser!(u16).range(1..=256))]
    shards: u16,
}

/// Serves until the process is ended, which is safe at any moment.
pub fn serve(args: ServerArgs) -> io::Result<()> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?.block_on(
        async {
            let server = Server::start(&args.listen, &args.dir, args.shards).await?;
            tracing::info!(address = %server.address(), dir = %args.dir.display(), "serving the log");
            std::future::pending().await
        },
    )
}

/// A running server. Dropping it stops it.
pub struct Server {
    address: SocketAddr,
    acceptor: JoinSet<()>,
    writers: Vec<thread::JoinHandle<()>>,
}

struct Streams {
    identity: Identity,
    writers: BTreeMap<Stream, Writer>,
}

impl Server {
    /// Recovers the log in `dir`, or creates one with `shards` shards, and then listens.
    pub async fn start(listen: &str, dir: &Path, shards: u16) -> io::Result<Server> {
        let path = dir.to_owned();
        let (streams, writers) = spawn_blocking(move || Streams::open(&path, shards))
            .await?
            .map_err(|error| explain(error, format!("cannot open the log in {}", dir.display())))?;
        let listener = TcpListener::bind(listen)
            .await
            .map_err(|error| explain(error, format!("cannot listen on {listen}")))?;
        let address = listener.local_addr()?;
        let mut acceptor = JoinSet::new();
        acceptor.spawn(accept(listener, Arc::new(streams)));
        Ok(Server { address, acceptor, writers })
    }

    pub fn address(&self) -> LogAddress {
        LogAddress::Embedded(self.address.to_string())
    }

    /// Stops, and waits until the folder and the port are free.
    pub async fn stop(mut self) {
        self.acceptor.shutdown().await;
        for writer in self.writers {
            let _ = spawn_blocking(|| writer.join()).await;
        }
    }
}

fn explain(error: io::Error, context: String) -> io::Error {
    io::Error::new(error.kind(), format!("{context}: {error}"))
}

impl Streams {
    fn open(dir: &Path, shards: u16) -> io::Result<(Streams, Vec<thread::JoinHandle<()>>)> {
        let folder = Arc::new(Folder::open(dir, shards)?);
        let mut streams = Streams { identity: folder.identity, writers: BTreeMap::new() };
        let mut threads = Vec::new();
        let recovered: Vec<_> = Stream::all(folder.identity.shards)
            .map(|stream| Ok((stream, folder.recover(stream)?)))
            .collect::<io::Result<_>>()?;
        for (stream, files) in recovered {
            let (writer, thread) = Writer::start(folder.clone(), stream, files)?;
            streams.writers.insert(stream, writer);
            threads.push(thread);
        }
        Ok((streams, threads))
    }

    fn writer(&self, expected: Identity, stream: Stream) -> Result<&Writer, LogError> {
        if expected != self.identity {
            let message = "it was replaced by another at the same address; restore its folder";
            return Err(LogError::Corrupt(message.into()));
        }
        self.writers.get(&stream).ok_or_else(|| LogError::Corrupt(format!("it has no {stream}")))
    }
}

async fn accept(listener: TcpListener, streams: Arc<Streams>) {
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                connections.spawn(converse(socket, streams.clone()));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(RECONNECT_PAUSE).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

/// Serves one connection. An error only says why it ended.
async fn converse(socket: TcpStream, streams: Arc<Streams>) -> Result<(), LogError> {
    let (mut incoming, mut outgoing) = wire::split(socket)?;
    let request = timeout(PATIENCE, incoming.receive()).await.map_err(LogError::unavailable)??;
    let Request::Use(identity, stream, action) = request else {
        return outgoing.answer(Ok(streams.identity)).await;
    };
    let writer = match streams.writer(identity, stream) {
        Ok(writer) => writer,
        Err(error) => return outgoing.answer::<()>(Err(error)).await,
    };
    match action {
        Action::Append => take_appends(writer, incoming, outgoing).await,
        Action::Read { from } => {
            let error = send_records(writer, from, &mut outgoing).await;
            outgoing.answer(error).await
        }
        Action::Bounds => {
            let bounds: wire::Bounds = writer.confirmed.borrow().bounds();
            outgoing.answer(Ok(bounds)).await
        }
        Action::Trim { first } => outgoing.answer(writer.trim(first).await).await,
    }
}

async fn take_appends(
    writer: &Writer,
    mut incoming: Incoming,
    mut outgoing: Outgoing,
) -> Result<(), LogError> {
    let (unanswered, mut outcomes) = mpsc::channel(MAX_UNANSWERED);
    let receive = async {
        while unanswered.send(writer.enqueue(incoming.receive().await?).await).await.is_ok() {}
        Ok(())
    };
    let acknowledge = async {
        while let Some(outcome) = outcomes.recv().await {
            outgoing.answer(outcome.await).await?;
        }
        Ok(())
    };
    tokio::try_join!(receive, acknowledge).map(drop)
}

async fn send_records(
    writer: &Writer,
    mut next: Offset,
    outgoing: &mut Outgoing,
) -> Result<(), LogError> {
    let mut confirmed = writer.confirmed.clone();
    loop {
        let news = confirmed.wait_for(|confirmed| confirmed.bounds().end > next);
        let read = match timeout(HEARTBEAT, news).await {
            Ok(confirmed) => Some(confirmed.map_err(LogError::unavailable)?.plan_read(next)?),
            Err(_) => None,
        };
        let mut frames = Bytes::new();
        if let Some(read) = read {
            (frames, next) =
                spawn_blocking(read).await.map_err(LogError::unavailable)?.map_err(|error| {
                    LogError::Corrupt(format!("cannot read offset {next}: {error}"))
                })?;
        }
        outgoing.answer(Ok(frames)).await?;
    }
}
