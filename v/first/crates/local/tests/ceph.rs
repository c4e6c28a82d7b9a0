//! The test store keeps every object while its nodes fail.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use epochwright_local::ceph::TestStore;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};

const PATIENCE: Duration = Duration::from_secs(120);

/// Writes objects, and remembers how many were confirmed.
struct Client {
    bucket: Bucket,
    credentials: Credentials,
    http: ureq::Agent,
    saved: usize,
    started: Instant,
}

impl Client {
    fn new(store: &TestStore) -> anyhow::Result<Self> {
        let address = store.address();
        let field = |name| address.split(name).nth(1)?.split([',', '&', '?']).next();
        let field = |name| field(name).with_context(|| format!("no {name} in {address}"));
        let (endpoint, bucket) = (field("endpoint=")?.parse()?, field("s3://")?.to_owned());
        Ok(Self {
            bucket: Bucket::new(endpoint, UrlStyle::Path, bucket, "us-east-1")?,
            credentials: Credentials::new(field("access_key=")?, field("secret_key=")?),
            http: ureq::Agent::config_builder()
                .proxy(None)
                .timeout_global(Some(PATIENCE))
                .max_idle_connections(0)
                .build()
                .into(),
            saved: 0,
            started: Instant::now(),
        })
    }

    /// Saves enough objects to touch most placement groups, then reads back all so far.
    fn write_and_check(&mut self, when: &str) -> anyhow::Result<()> {
        let contents = |index: usize| format!("object {index};").repeat(1000);
        let (credentials, began) = (Some(&self.credentials), Instant::now());
        for index in self.saved..self.saved + 24 {
            let url = self.bucket.put_object(credentials, &index.to_string()).sign(PATIENCE);
            self.http.put(url.as_str()).send(contents(index)).context(when.to_owned())?;
            self.saved += 1;
        }
        println!("{:5.1?}: {when}, writes took {:.1?}", self.started.elapsed(), began.elapsed());
        for index in 0..self.saved {
            let url = self.bucket.get_object(credentials, &index.to_string()).sign(PATIENCE);
            let response = self.http.get(url.as_str()).call();
            let mut response = response.with_context(|| format!("object {index}, {when}"))?;
            ensure!(response.body_mut().read_to_string()? == contents(index), "{index}, {when}");
        }
        Ok(())
    }
}

fn copy_folder(from: &Path, to: &Path) -> anyhow::Result<()> {
    ensure!(
        Command::new("cp").args(["-a", "--sparse=always"]).args([from, to]).status()?.success()
    );
    Ok(())
}

#[test]
#[ignore = "slow: runs Ceph"]
fn objects_outlive_every_disk_that_they_were_written_to() -> anyhow::Result<()> {
    let mut store = TestStore::start()?;
    let mut client = Client::new(&store)?;
    client.write_and_check("at first")?;
    for index in 0..3 {
        for node in [format!("osd-{index}"), format!("mon-{index}")] {
            store.kill(&node)?;
            fs::remove_dir_all(store.data_dir(&node)?)?;
        }
        client.write_and_check(&format!("without replica {index}"))?;
        store.revive()?;
        client.write_and_check(&format!("as replica {index} returns empty"))?;
        store.await_caught_up()?;
    }
    client.write_and_check("at last")
}

#[test]
#[ignore = "slow: runs Ceph"]
fn a_frozen_replica_or_an_old_copy_of_one_loses_nothing() -> anyhow::Result<()> {
    let mut store = TestStore::start()?;
    let mut client = Client::new(&store)?;
    client.write_and_check("at first")?;

    let (disk, copies) = (store.data_dir("osd-0")?.to_owned(), tempfile::tempdir()?);
    let copy = copies.path().join("osd-0");
    let restore = |store: &mut TestStore| {
        store.kill("osd-0")?;
        fs::remove_dir_all(&disk)?;
        copy_folder(&copy, &disk)?;
        store.revive()
    };
    store.freeze("osd-0")?;
    client.write_and_check("with a frozen replica")?;
    copy_folder(&disk, &copy)?;
    store.thaw("osd-0")?;
    store.await_caught_up()?;
    client.write_and_check("after the thaw")?;

    restore(&mut store)?;
    client.write_and_check("with a copy taken since the replica last started")?;
    store.await_caught_up()?;

    // Only osd-0 and osd-2 get these objects. Then osd-2 goes, and osd-0 forgets them.
    store.kill("osd-1")?;
    client.write_and_check("with a dead replica")?;
    store.freeze("osd-2")?;
    restore(&mut store)?;
    // Time for the two that lack the objects to agree that there are none, if they were going to.
    std::thread::sleep(Duration::from_secs(10));
    store.thaw("osd-2")?;
    client.write_and_check("with an older copy, after the one good replica was away")
}
