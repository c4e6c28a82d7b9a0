//! The embedded log's server: its command line and its connections.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_link::{Links, SecurityArgs, when_port_is_free};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use super::folder::{Folder, Identity};
use super::stale_copy::{Ends, StaleCopyAlarm, Starts};
use super::topics::{Threads, TopicServer};
use super::wire::{self, Action, Incoming, Outgoing, Request};
use super::writer::Writer;
use crate::tuning::TUNING;
use crate::{DEFAULT_RETENTION, DEFAULT_SHARDS, LogAddress, LogError, Offset, Stream};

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
    /// How long a topic keeps an event
    #[arg(long, value_name = "DURATION", default_value_t = DEFAULT_RETENTION.into())]
    event_retention: humantime::Duration,
    #[command(flatten)]
    security: SecurityArgs,
}

/// Serves until the process is killed, which is safe at any moment.
pub fn serve(args: ServerArgs) -> anyhow::Result<()> {
    let links = args.security.links_listening_on(&args.listen)?;
    tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?.block_on(
        async {
            let server = Server::start_over(links, &args.listen, &args.dir, args.shards, *args.event_retention).await?;
            tracing::info!(address = %server.address(), dir = %args.dir.display(), "serving the log");
            std::future::pending().await
        },
    )
}

/// A running server. Dropping it stops it.
pub struct Server {
    address: SocketAddr,
    acceptor: JoinSet<()>,
    writers: Threads,
    folder: Arc<Folder>,
}

struct Streams {
    identity: Identity,
    writers: BTreeMap<Stream, Writer>,
    topics: TopicServer,
    starts: Starts,
    alarm: StaleCopyAlarm,
}

impl Server {
    /// Recovers the log in `dir`, or creates one with `shards` shards, and then listens.
    pub async fn start(listen: &str, dir: &Path, shards: u16) -> io::Result<Server> {
        Self::start_over(Links::default(), listen, dir, shards, DEFAULT_RETENTION).await
    }

    async fn start_over(
        links: Links,
        listen: &str,
        dir: &Path,
        shards: u16,
        event_retention: Duration,
    ) -> io::Result<Server> {
        let path = dir.to_owned();
        let (streams, writers, folder) =
            spawn_blocking(move || Streams::open(&path, shards, event_retention)).await?.map_err(
                |error| explain(error, format!("cannot open the log in {}", dir.display())),
            )?;
        let listener = when_port_is_free(listen, || TcpListener::bind(listen))
            .await
            .map_err(|error| explain(error, format!("cannot listen on {listen}")))?;
        let address = listener.local_addr()?;
        let mut acceptor = JoinSet::new();
        let streams = Arc::new(streams);
        acceptor.spawn(accept(listener, links, streams.clone()));
        acceptor.spawn(async move { match streams.topics.close_unused().await {} });
        Ok(Server { address, acceptor, writers, folder })
    }

    pub fn address(&self) -> LogAddress {
        LogAddress::Embedded(self.address.to_string())
    }

    /// Stops, and waits until the folder and the port are free.
    pub async fn stop(mut self) {
        self.acceptor.shutdown().await;
        let writers = std::mem::take(&mut *self.writers.lock());
        for writer in writers {
            let _ = spawn_blocking(|| writer.join()).await;
        }
        // A connection that was aborted, or its blocking work, may still hold the folder.
        while Arc::get_mut(&mut self.folder).is_none() {
            tokio::time::sleep(TUNING.embedded.reconnect_pause).await;
        }
    }
}

fn explain(error: io::Error, context: String) -> io::Error {
    io::Error::new(error.kind(), format!("{context}: {error}"))
}

impl Streams {
    fn open(
        dir: &Path,
        shards: u16,
        retention: Duration,
    ) -> io::Result<(Streams, Threads, Arc<Folder>)> {
        let folder = Arc::new(Folder::open(dir, shards)?);
        let alarm = StaleCopyAlarm::open(dir)?;
        let threads = Threads::default();
        let (identity, topics) =
            (folder.identity, TopicServer::new(folder.clone(), threads.clone(), retention));
        let (mut writers, mut ends) = (BTreeMap::new(), BTreeMap::new());
        let recovered: Vec<_> = Stream::all(folder.identity.shards)
            .map(|stream| Ok((stream, folder.recover(stream)?)))
            .collect::<io::Result<_>>()?;
        for (stream, files) in recovered {
            let (writer, thread) = Writer::start(folder.clone(), stream.to_string(), files)?;
            ends.insert(stream, writer.confirmed.borrow().bounds().end);
            writers.insert(stream, writer);
            threads.lock().push(thread);
        }
        let starts = Starts::add(&folder.starts(), ends);
        Ok((Streams { identity, writers, topics, starts, alarm }, threads, folder))
    }

    /// Fails unless this is the log that the client knows, with all that the client has seen of it.
    fn check(&self, expected: Identity, seen: &Ends) -> Result<(), LogError> {
        if expected != self.identity {
            let message = "it was replaced by another at the same address; restore its folder";
            return Err(LogError::Corrupt(message.into()));
        }
        for (&stream, &(seen, run)) in seen {
            if self.starts.end_after(run, stream).is_some_and(|end| end < seen) {
                self.alarm.raise(stream, seen);
            }
        }
        if self.alarm.raised.is_cancelled() {
            return Err(self.alarm.error());
        }
        Ok(())
    }

    fn writer(&self, stream: Stream) -> Result<&Writer, LogError> {
        self.writers.get(&stream).ok_or_else(|| LogError::Corrupt(format!("it has no {stream}")))
    }
}

async fn accept(listener: TcpListener, links: Links, streams: Arc<Streams>) {
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                connections.spawn(serve_connection(socket, links.clone(), streams.clone()));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(TUNING.embedded.reconnect_pause).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

/// Serves one connection. An error only explains why the connection ended.
async fn serve_connection(
    socket: TcpStream,
    links: Links,
    streams: Arc<Streams>,
) -> Result<(), LogError> {
    let link = links.accept(socket).await.map_err(LogError::unavailable)?;
    let (mut incoming, mut outgoing) = wire::split(link);
    outgoing.send(&streams.starts.present()).await?;
    let (request, seen) =
        timeout(TUNING.timeout, incoming.receive()).await.map_err(LogError::unavailable)??;
    let (identity, stream, action) = match request {
        Request::Identify => return outgoing.answer(Ok(streams.identity)).await,
        Request::Use(identity, stream, action) => (identity, stream, action),
        Request::Topics(identity, request) => {
            let serve = async {
                streams.check(identity, &seen)?;
                streams.topics.serve(request, incoming, &mut outgoing).await
            };
            let Err(error) = serve.await else { return Ok(()) };
            return outgoing.answer::<()>(Err(error)).await;
        }
    };
    let writer = match streams.check(identity, &seen).and_then(|()| streams.writer(stream)) {
        Ok(writer) => writer,
        Err(error) => return outgoing.answer::<()>(Err(error)).await,
    };
    let served = streams.alarm.raised.run_until_cancelled(act(action, writer, incoming, outgoing));
    served.await.unwrap_or(Ok(()))
}

async fn act(
    action: Action,
    writer: &Writer,
    incoming: Incoming,
    mut outgoing: Outgoing,
) -> Result<(), LogError> {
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
        Action::Roll => outgoing.answer(writer.roll().await).await,
        Action::Trim { first } => outgoing.answer(writer.trim(first).await).await,
    }
}

async fn take_appends(
    writer: &Writer,
    mut incoming: Incoming,
    mut outgoing: Outgoing,
) -> Result<(), LogError> {
    let (unanswered, mut outcomes) = mpsc::channel(TUNING.embedded.max_group);
    let receive = async {
        while unanswered.send(writer.enqueue(vec![incoming.receive().await?]).await).await.is_ok() {
        }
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

pub(super) async fn send_records(
    writer: &Writer,
    mut next: Offset,
    outgoing: &mut Outgoing,
) -> Result<(), LogError> {
    let mut confirmed = writer.confirmed.clone();
    loop {
        let news = confirmed.wait_for(|confirmed| confirmed.bounds().end > next);
        let read = match timeout(TUNING.embedded.heartbeat, news).await {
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
