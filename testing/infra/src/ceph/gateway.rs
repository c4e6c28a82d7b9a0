//! Prepares an S3 gateway. The first gateway also creates the store's user and bucket.

use std::io::{Seek, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use epochwright_local::{http_client, wait_until};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use serde_json::Value;

use super::cli::{CephCli, output};
use super::garbage::DATA_POOL;
use super::{Keys, REPLICAS};
use crate::daemon::kill_with_parent;

const BUCKET: &str = "epochwright";
const ACCESS_KEY: &str = "epochwright";
/// For a store without [`Keys`]. Ceph's own ports are then open, so a secret would protect nothing.
const PUBLIC_KEY: &str = "not-a-secret";

/// Where the monitors note the user's secret key, so that no gateway serves with an old one.
const SECRET_IN_USE: &str = "s3-secret";

/// The key that is set once the bucket exists. Gateways that start together on an empty store would
/// each create their own zone, so all but the first wait for it.
const BUCKET_READY: &str = "furnished";

/// With at least this many, the fullest OSD holds about a quarter more than the mean.
const GROUPS_PER_OSD: usize = 64;

const BUCKET_TIMEOUT: Duration = Duration::from_secs(120);

/// The `--store` address of the store behind these gateways. It names a credentials file that this
/// function writes in `dir`.
pub(crate) fn store_address(
    gateways: &[SocketAddr],
    dir: &Path,
    keys: Option<&Keys>,
) -> anyhow::Result<String> {
    let (file, secret) = (dir.join("store.credentials"), secret_key(keys));
    let keys = format!("aws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {secret}\n");
    epochwright_link::write_secret(&file, &keys)?;
    let endpoints: Vec<_> = gateways.iter().map(|address| format!("http://{address}")).collect();
    let endpoints = endpoints.join(",");
    Ok(format!("s3://{BUCKET}?endpoint={endpoints}&credentials={}", file.display()))
}

/// Only the first gateway is given the number of `osds`.
pub(super) fn prepare(
    cli: &CephCli,
    listen: SocketAddr,
    osds: Option<usize>,
) -> anyhow::Result<Command> {
    while cli.get_value::<bool>(BUCKET_READY)?.is_none() {
        if let Some(osds) = osds
            && cli.has_all_replicas()
        {
            if osds > REPLICAS {
                create_data_pool(cli, osds);
            }
            create_user(cli)?;
            use_secret_key(cli)?;
            create_bucket(cli, listen)?;
            cli.set_value(BUCKET_READY, &true)?;
            break;
        }
        std::thread::sleep(Duration::from_millis(500));
    }
    use_secret_key(cli)?;
    Ok(daemon(cli, listen))
}

fn secret_key(keys: Option<&Keys>) -> String {
    keys.map_or(PUBLIC_KEY.into(), Keys::s3_secret)
}

/// Replaces the user's record, since any other way would put the key on a command line.
fn use_secret_key(cli: &CephCli) -> anyhow::Result<()> {
    let secret = secret_key(cli.keys.as_ref());
    if cli.get_value(SECRET_IN_USE)?.unwrap_or(PUBLIC_KEY.to_owned()) == secret {
        return Ok(());
    }
    cli.set_value(SECRET_IN_USE, &"unknown")?;
    let metadata = |verb| {
        let mut command = cli.program("radosgw-admin");
        command.args(["metadata", verb, &format!("user:{BUCKET}")]);
        command
    };
    let read = || anyhow::Ok(serde_json::from_str::<Value>(&output(&mut metadata("get"))?)?);
    let (mut user, mut input) = (read()?, tempfile::tempfile_in(&cli.dir)?);
    *user.pointer_mut("/data/keys/0/secret_key").context("the S3 user has no key")? =
        secret.as_str().into();
    write!(input, "{user}")?;
    input.rewind()?;
    if let Err(error) = output(metadata("put").stdin(input)) {
        // Another gateway may have done the same at the same moment.
        anyhow::ensure!(read()?["data"]["keys"] == user["data"]["keys"], error);
    }
    cli.set_value(SECRET_IN_USE, &secret)
}

/// With the few placement groups of `ceph.conf`, some OSDs would be full while others were empty.
fn create_data_pool(cli: &CephCli, osds: usize) {
    while cli.osd_map().is_none_or(|map| map.up().len() < osds) {
        std::thread::sleep(Duration::from_millis(500));
    }
    let groups = (osds * GROUPS_PER_OSD / REPLICAS).next_power_of_two().to_string();
    cli.ask(&["osd", "pool", "create", DATA_POOL, &groups, &groups]);
    cli.ask(&["osd", "pool", "application", "enable", DATA_POOL, "rgw"]);
}

fn create_user(cli: &CephCli) -> anyhow::Result<()> {
    let user = |words: &[&str]| {
        output(cli.program("radosgw-admin").arg("user").args(words).args(["--uid", BUCKET]))
    };
    let keys = ["--access-key", ACCESS_KEY, "--secret", PUBLIC_KEY];
    let created = user(&[&["create", "--display-name", BUCKET], &keys[..]].concat());
    // An earlier attempt may have got this far.
    created.or_else(|error| user(&["info"]).or(Err(error))).map(drop)
}

/// A bucket can only be created through S3, so this runs a temporary gateway.
fn create_bucket(cli: &CephCli, listen: SocketAddr) -> anyhow::Result<()> {
    let (bucket, credentials) = bucket(listen, cli.keys.as_ref())?;
    let url = bucket.create_bucket(&credentials).sign(2 * BUCKET_TIMEOUT);

    // If it outlived this launcher, `up` would take it for the node, and nobody would finish the job.
    let mut gateway = kill_with_parent(daemon(cli, listen).arg("--log-to-stderr=false")).spawn()?;
    wait_until(BUCKET_TIMEOUT, || {
        TcpStream::connect(listen).is_ok() || !matches!(gateway.try_wait(), Ok(None))
    });
    let outcome = http_client(BUCKET_TIMEOUT).put(url.as_str()).body("").send();
    gateway.kill()?;
    gateway.wait()?;
    outcome
        .and_then(|response| response.error_for_status())
        .map(drop)
        .context("cannot create the bucket")
}

pub(super) fn bucket(
    gateway: SocketAddr,
    keys: Option<&Keys>,
) -> anyhow::Result<(Bucket, Credentials)> {
    let endpoint = format!("http://{gateway}").parse()?;
    let bucket = Bucket::new(endpoint, UrlStyle::Path, BUCKET, "us-east-1")?;
    Ok((bucket, Credentials::new(ACCESS_KEY, secret_key(keys))))
}

fn daemon(cli: &CephCli, listen: SocketAddr) -> Command {
    let mut command = cli.program("radosgw");
    command.args(["--foreground", "--rgw-data"]).arg(&cli.dir);
    command.arg(format!("--rgw-frontends=beast endpoint={listen} tcp_nodelay=1"));
    command
}
