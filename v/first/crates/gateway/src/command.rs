//! The `gateway` subcommand.

use std::env::{self, VarError};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use epochwright_engine::Application;
use epochwright_log::LogAddress;
use futures::FutureExt;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio::sync::oneshot;

use crate::{Token, serve};

const TOKEN_VARIABLE: &str = "EPOCHWRIGHT_TOKEN";
/// More threads than a gateway has work for only wake each other up.
const MOST_DEFAULT_THREADS: usize = 4;
/// Room for a crowd of clients that connect at once, as they do when another gateway dies.
const WAITING_CONNECTIONS: u32 = 4096;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Where to serve HTTP
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// The log: embedded://HOST:PORT or kafka://HOST:PORT,HOST:PORT
    #[arg(long)]
    log: LogAddress,
    /// A file with the bearer token that clients must send [default: $EPOCHWRIGHT_TOKEN, or none]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// How many threads serve clients [default: one a core, up to 4]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

impl Args {
    /// Serves until the process is ended. A gateway holds nothing that must be saved first.
    pub fn run(self, application: Arc<dyn Application>) -> anyhow::Result<()> {
        let token = self.token()?;
        let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
        if let Err(error) = setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files) {
            tracing::warn!(%error, "cannot raise the limit on open files; see `ulimit -n`");
        }
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = self.threads.map_or(cores.min(MOST_DEFAULT_THREADS), usize::from);
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(threads).thread_name("gateway").enable_all();

        runtime.build()?.block_on(async {
            let listener = listen(&self.listen).await.with_context(|| {
                format!("cannot listen on {}; choose another --listen", self.listen)
            })?;
            tracing::info!(address = %listener.local_addr()?, "the gateway is listening");
            let (connected, log) = oneshot::channel();
            let log = log.map(|log| log.expect("serving stops if connecting fails"));
            let serving = serve(listener, application, log, token).map(anyhow::Ok);
            let connecting = async {
                let _ = connected.send(epochwright_log::connect(&self.log).await?);
                Ok(())
            };
            tokio::try_join!(serving, connecting).map(drop)
        })
    }

    fn token(&self) -> anyhow::Result<Option<Token>> {
        let secret = match (&self.token_file, env::var(TOKEN_VARIABLE)) {
            (Some(file), _) => std::fs::read_to_string(file)
                .with_context(|| format!("cannot read the token from {}", file.display()))?,
            (None, Ok(secret)) => secret,
            (None, Err(VarError::NotPresent)) => return Ok(None),
            (None, Err(VarError::NotUnicode(_))) => anyhow::bail!("{TOKEN_VARIABLE} must be UTF-8"),
        };
        Token::new(&secret).map(Some)
    }
}

async fn listen(address: &str) -> anyhow::Result<TcpListener> {
    let address = lookup_host(address).await?.next().context("the host has no address")?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket.listen(WAITING_CONNECTIONS)?)
}
