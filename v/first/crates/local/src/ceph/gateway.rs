//! Preparing an S3 gateway, and with the first of them the store's user and bucket.

use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};

use super::toolbox::{Toolbox, output};
use crate::readiness::{http_client, wait_until};

const BUCKET: &str = "epochwright";
const ACCESS_KEY: &str = "epochwright";
const SECRET_KEY: &str = "not-a-secret";

/// Set once the bucket exists. Gateways that start together on an empty store each make a zone of
/// their own, so all but the first wait for this.
const FURNISHED: &str = "furnished";

const BUCKET_PATIENCE: Duration = Duration::from_secs(120);

/// The store behind these gateways, as a worker's `--store`.
pub fn store_address(gateways: &[SocketAddr]) -> String {
    let endpoints: Vec<_> = gateways.iter().map(|address| format!("http://{address}")).collect();
    let endpoints = endpoints.join(",");
    format!("s3://{BUCKET}?endpoint={endpoints}&access_key={ACCESS_KEY}&secret_key={SECRET_KEY}")
}

pub(super) fn prepare(
    toolbox: &Toolbox,
    listen: SocketAddr,
    first: bool,
) -> anyhow::Result<Command> {
    while toolbox.recall::<bool>(FURNISHED)?.is_none() {
        if first && toolbox.all_replicas().is_some() {
            create_user(toolbox)?;
            create_bucket(toolbox, listen)?;
            toolbox.remember(FURNISHED, &true)?;
            break;
        }
        std::thread::sleep(Duration::from_millis(500));
    }
    Ok(daemon(toolbox, listen))
}

fn create_user(toolbox: &Toolbox) -> anyhow::Result<()> {
    let user = |words: &[&str]| {
        output(toolbox.program("radosgw-admin").arg("user").args(words).args(["--uid", BUCKET]))
    };
    let keys = ["--access-key", ACCESS_KEY, "--secret", SECRET_KEY];
    let created = user(&[&["create", "--display-name", BUCKET], &keys[..]].concat());
    // An earlier attempt may have got this far.
    created.or_else(|error| user(&["info"]).or(Err(error))).map(drop)
}

/// Only S3 can make a bucket, so this runs a gateway for as long as that takes.
fn create_bucket(toolbox: &Toolbox, listen: SocketAddr) -> anyhow::Result<()> {
    let endpoint = format!("http://{listen}").parse()?;
    let bucket = Bucket::new(endpoint, UrlStyle::Path, BUCKET, "us-east-1")?;
    let credentials = Credentials::new(ACCESS_KEY, SECRET_KEY);
    let url = bucket.create_bucket(&credentials).sign(2 * BUCKET_PATIENCE);

    let mut gateway = daemon(toolbox, listen).spawn()?;
    wait_until(BUCKET_PATIENCE, || {
        TcpStream::connect(listen).is_ok() || !matches!(gateway.try_wait(), Ok(None))
    });
    let outcome = http_client(BUCKET_PATIENCE).put(url.as_str()).send_empty();
    gateway.kill()?;
    gateway.wait()?;
    outcome.map(drop).context("cannot create the bucket")
}

fn daemon(toolbox: &Toolbox, listen: SocketAddr) -> Command {
    let mut command = toolbox.program("radosgw");
    command.args(["--foreground", "--rgw-data"]).arg(&toolbox.dir);
    command.arg(format!("--rgw-frontends=beast endpoint={listen} tcp_nodelay=1"));
    command
}
