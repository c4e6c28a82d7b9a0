//! The embedded log's server: starting it, stopping it, and accepting connections.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochwright_link::{Links, grow_file_table, when_port_is_free};
use nix::sys::socket::{self, Backlog};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::folder::{Folder, Kind};
use super::lone::Lone;
use super::replica::{REPLICAS, Replica};
use super::requests::{Backend, Requests};
use super::settings::{Replication, ServerArgs, Settings};
use super::stale_copy::StaleCopyAlarm;
use super::store::Store;
use crate::tuning::TUNING;
use crate::{DEFAULT_SHARDS, LogAddress};

/// Serves until the process is killed, which is safe at any moment. On SIGTERM, a leader first hands over.
pub fn serve(args: ServerArgs) -> anyhow::Result<()> {
    let settings = args.settings()?;
    grow_file_table(TUNING.embedded.expected_files);
    let threads = if settings.replication.is_some() { TUNING.replica.threads } else { 4 };
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    runtime.block_on(async {
        let (opened, replica) = watch::channel(Weak::<Replica>::new());
        tokio::spawn(async {
            loop {
                if crate::flip::on(3) {
                    tokio::task::yield_now().await;
                } else {
                    sleep(Duration::from_millis(10)).await;
                }
            }
        });
        let mut terminations = signal(SignalKind::terminate())?;
        tokio::spawn(async move {
            terminations.recv().await;
            let replica = replica.borrow().upgrade();
            if let Some(replica) = replica {
                let _ = timeout(TUNING.timeout, replica.leave()).await;
            }
            std::process::exit(0)
        });
        let mut server = Server::open(&settings, false).await?;
        loop {
            opened.send_replace(server.replica.as_ref().map(Arc::downgrade).unwrap_or_default());
            tracing::info!(address = %server.address(), dir = %settings.dir.display(), "serving the log");
            // Only a replica's task ever ends.
            server.tasks.join_next().await.transpose()?;
            let is_damaged = server.close().await;
            server = loop {
                match Server::open(&settings, is_damaged).await {
                    Ok(server) => break server,
                    Err(error) => tracing::error!(%error, "cannot start again yet"),
                }
                sleep(TUNING.embedded.heartbeat).await;
            };
        }
    })
}

/// A running server. Dropping it stops it.
pub struct Server {
    address: SocketAddr,
    tasks: JoinSet<()>,
    replica: Option<Arc<Replica>>,
    folder: Arc<Folder>,
}

impl Server {
    /// Recovers the lone log in `dir`, or creates one with `shards` shards, and then listens.
    pub async fn start(listen: &str, dir: &Path, shards: u16) -> io::Result<Server> {
        Self::open(&Settings::lone(listen, dir, shards), false).await
    }

    /// Opens replica `number` of a log in `dir`, or creates it, and listens on its own one of the `addresses`.
    pub async fn start_replica(
        links: &Links,
        addresses: &[String; REPLICAS],
        number: usize,
        dir: &Path,
    ) -> io::Result<Server> {
        let replication = Replication { number, addresses: addresses.clone(), replaces: None };
        let lone = Settings::lone(&addresses[number], dir, DEFAULT_SHARDS);
        let settings = Settings { links: links.clone(), replication: Some(replication), ..lone };
        Self::open(&settings, false).await
    }

    async fn open(settings: &Settings, is_damaged: bool) -> io::Result<Server> {
        let Settings { links, listen, dir, event_retention, .. } = settings.clone();
        let settings = settings.clone();
        let open = move || {
            let backend = match &settings.replication {
                None => Backend::Lone(Arc::new(Lone::new(Store::open(&settings, Kind::Lone)?))),
                Some(it) => Backend::Replica(Arc::new(Replica::open(&settings, it, is_damaged)?)),
            };
            let alarm = match &backend {
                Backend::Lone(_) => StaleCopyAlarm::open(&settings.dir)?.into(),
                Backend::Replica(replica) => replica.alarm.clone(),
            };
            Ok((backend, alarm))
        };
        let (backend, alarm) = spawn_blocking(open)
            .await?
            .map_err(|error| explain(error, format!("cannot open the log in {}", dir.display())))?;
        let listener = when_port_is_free(&listen, || TcpListener::bind(&listen))
            .await
            .map_err(|error| explain(error, format!("cannot listen on {listen}")))?;
        // All clients come to a new leader at once. One that finds the queue full would try again after a second.
        socket::listen(&listener, Backlog::MAXCONN)?;
        let (store, replica) = match &backend {
            Backend::Lone(lone) => (lone.store.clone(), None),
            Backend::Replica(replica) => (replica.store().clone(), Some(replica.clone())),
        };
        let (address, folder) = (listener.local_addr()?, store.folder.clone());
        let mut tasks = JoinSet::new();
        if let Backend::Lone(lone) = &backend {
            tasks.spawn(lone.clone().watch_room());
        }
        let requests = Requests { links, backend, alarm, event_retention, filling: ().into() };
        tasks.spawn(accept(listener, Arc::new(requests)));
        tasks.spawn(async move { match store.topics.close_unused().await {} });
        if let Some(replica) = replica.clone() {
            tasks.spawn(async move { replica.run().await });
        }
        Ok(Server { address, tasks, replica, folder })
    }

    pub fn address(&self) -> LogAddress {
        LogAddress::Embedded(self.address.to_string())
    }

    /// Stops, and waits until the folder and the port are free.
    pub async fn stop(self) {
        self.close().await;
    }

    /// Also returns whether this is a replica that has found itself damaged.
    async fn close(mut self) -> bool {
        self.tasks.shutdown().await;
        let is_damaged = match self.replica.take() {
            Some(replica) => replica.stop().await,
            None => false,
        };
        // Each thread that writes holds the folder until its last write has finished.
        while Arc::get_mut(&mut self.folder).is_none() {
            sleep(Duration::from_millis(1)).await;
        }
        is_damaged
    }
}

fn explain(error: io::Error, context: String) -> io::Error {
    io::Error::new(error.kind(), format!("{context}: {error}"))
}

async fn accept(listener: TcpListener, requests: Arc<Requests>) {
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                connections.spawn(requests.clone().serve(socket));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(TUNING.embedded.reconnect_pause).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}
