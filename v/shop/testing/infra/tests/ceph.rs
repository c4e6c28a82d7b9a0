//! The test store keeps every object while its nodes fail.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use epochwright_infra::ceph::TestStore;
use epochwright_infra::get;
use epochwright_local::{http_client, wait_until};
use reqwest::blocking::Response;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};

const TIMEOUT: Duration = Duration::from_secs(120);

/// Writes objects, and remembers how many were confirmed.
struct Client {
    bucket: Bucket,
    credentials: Credentials,
    saved: usize,
    started: Instant,
}

impl Client {
    fn new(store: &TestStore) -> anyhow::Result<Self> {
        let address = store.address();
        let field = |name| address.split(name).nth(1)?.split([',', '&', '?']).next();
        let field = |name| field(name).with_context(|| format!("no {name} in {address}"));
        let (endpoint, bucket) = (field("endpoint=")?.parse()?, field("s3://")?.to_owned());
        let keys = std::fs::read_to_string(field("credentials=")?)?;
        let key = |name| keys.lines().find_map(|line| line.strip_prefix(name)).context("no key");
        Ok(Self {
            bucket: Bucket::new(endpoint, UrlStyle::Path, bucket, "us-east-1")?,
            credentials: Credentials::new(
                key("aws_access_key_id = ")?,
                key("aws_secret_access_key = ")?,
            ),
            saved: 0,
            started: Instant::now(),
        })
    }

    /// Saves enough objects to touch most placement groups, then reads back all so far.
    fn write_and_check(&mut self, when: &str) -> anyhow::Result<()> {
        let contents = |index: usize| format!("object {index};").repeat(1000);
        let (credentials, began) = (Some(&self.credentials), Instant::now());
        for index in self.saved..self.saved + 24 {
            let url = self.bucket.put_object(credentials, &index.to_string()).sign(TIMEOUT);
            // A new connection each time, as `get` makes.
            let response = http_client(TIMEOUT).put(url).body(contents(index)).send();
            response.and_then(Response::error_for_status).context(when.to_owned())?;
            self.saved += 1;
        }
        println!("{:5.1?}: {when}, writes took {:.1?}", self.started.elapsed(), began.elapsed());
        for index in 0..self.saved {
            let url = self.bucket.get_object(credentials, &index.to_string()).sign(TIMEOUT);
            let response = get(url.as_str(), TIMEOUT);
            let body = response.with_context(|| format!("object {index}, {when}"))?;
            ensure!(body == contents(index), "{index}, {when}");
        }
        Ok(())
    }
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
fn daemons_that_crash_while_a_new_replica_joins_come_back() -> anyhow::Result<()> {
    let mut store = TestStore::start()?;
    let mut client = Client::new(&store)?;
    client.write_and_check("at first")?;
    store.kill("osd-2")?;
    fs::remove_dir_all(store.data_dir("osd-2")?)?;
    store.revive()?;
    ensure!(wait_until(TIMEOUT, || store.thaw("osd-2").is_ok()), "the new replica did not start");
    ["osd-0", "mon-0", "s3-1"].into_iter().try_for_each(|node| store.abort(node))?;
    client.write_and_check("after the crashes")?;
    store.await_caught_up()?;
    let are_back = || ["mon-0", "s3-1"].into_iter().all(|node| store.thaw(node).is_ok());
    ensure!(wait_until(TIMEOUT, are_back), "a monitor or a gateway did not come back");
    Ok(())
}

#[test]
#[ignore = "slow: runs Ceph"]
fn a_frozen_replica_or_an_old_copy_of_one_loses_nothing() -> anyhow::Result<()> {
    let mut store = TestStore::start()?;
    let mut client = Client::new(&store)?;
    client.write_and_check("at first")?;

    store.freeze("osd-0")?;
    client.write_and_check("with a frozen replica")?;
    store.back_up("osd-0")?;
    store.await_caught_up()?;
    client.write_and_check("after the thaw")?;

    store.restore("osd-0")?;
    store.revive()?;
    client.write_and_check("with a copy taken since the replica last started")?;
    store.await_caught_up()?;

    lose_objects_while_their_last_copy_is_away(&mut store, &mut client)?;
    client.write_and_check("with an older copy, after the one good replica was away")
}

#[test]
#[ignore = "slow: runs Ceph"]
fn a_copy_taken_since_the_last_start_is_not_believed() -> anyhow::Result<()> {
    let mut store = TestStore::start()?;
    let mut client = Client::new(&store)?;
    client.write_and_check("at first")?;
    store.back_up("osd-0")?;
    lose_objects_while_their_last_copy_is_away(&mut store, &mut client)?;
    client.write_and_check("after the one good replica was away")?;
    store.await_caught_up()
}

/// Only osd-0 and osd-2 get some objects. Then osd-2 goes down, and osd-0 returns from its backup.
fn lose_objects_while_their_last_copy_is_away(
    store: &mut TestStore,
    client: &mut Client,
) -> anyhow::Result<()> {
    store.kill("osd-1")?;
    client.write_and_check("with a dead replica")?;
    store.freeze("osd-2")?;
    store.restore("osd-0")?;
    store.revive()?;
    store.await_answering(1)?;
    // Time for the two that lack the objects to agree that there are none, if they were going to.
    std::thread::sleep(Duration::from_secs(15));
    ensure!(store.answering() < 2, "the old disk answers without having caught up");
    store.thaw("osd-2")
}

/// No disk can prove that it is current, and the old disk has more than the one that is merely
/// behind.
#[test]
#[ignore = "slow: runs Ceph"]
fn a_store_is_moved_with_one_disk_old_and_one_behind() -> anyhow::Result<()> {
    let mut store = TestStore::start()?;
    let mut client = Client::new(&store)?;
    ["osd-1", "mon-1"].into_iter().try_for_each(|node| store.kill(node))?;
    client.write_and_check("with a dead replica")?;
    ["osd-0", "mon-0"].into_iter().try_for_each(|node| store.back_up(node))?;
    client.write_and_check("after the backup")?;
    ["osd-0", "mon-0", "osd-2", "mon-2"].into_iter().try_for_each(|node| store.kill(node))?;
    ["osd-1", "mon-1", "osd-2", "mon-2"].into_iter().try_for_each(|node| store.back_up(node))?;
    for index in 0..3 {
        store.restore(&format!("osd-{index}"))?;
        store.restore(&format!("mon-{index}"))?;
    }
    store.revive()?;
    store.await_caught_up()?;
    client.write_and_check("after the move")
}

/// The copies carry the times at which they were made, and the good disks are copied first. The
/// good OSD is then frozen as it starts, which leaves the other two on their own.
#[test]
#[ignore = "slow: runs Ceph"]
fn a_move_drops_the_file_times_and_the_good_replica_is_late() -> anyhow::Result<()> {
    let mut store = TestStore::start()?;
    let mut client = Client::new(&store)?;
    client.write_and_check("at first")?;
    ["osd-1", "mon-1"].into_iter().try_for_each(|node| store.kill(node))?;
    client.write_and_check("with a dead replica")?;
    ["osd-0", "mon-0"].into_iter().try_for_each(|node| store.back_up(node))?;
    client.write_and_check("after the backup")?;
    ["osd-0", "mon-0", "osd-2", "mon-2"].into_iter().try_for_each(|node| store.kill(node))?;
    ["osd-1", "mon-1", "osd-2", "mon-2"].into_iter().try_for_each(|node| store.back_up(node))?;
    for node in ["osd-2", "mon-2", "osd-0", "mon-0", "osd-1", "mon-1"] {
        store.restore(node)?;
        store.drop_file_times(node)?;
    }
    store.revive()?;
    let start = Instant::now();
    while store.freeze("osd-2").is_err() {
        ensure!(start.elapsed() < TIMEOUT, "the good replica did not start");
        std::thread::sleep(Duration::from_millis(10));
    }
    store.await_answering(2)?;
    // Time for the two that lack the objects to agree that there are none, if they were going to.
    std::thread::sleep(Duration::from_secs(12));
    store.thaw("osd-2")?;
    store.await_caught_up()?;
    store.kill("osd-2")?;
    client.write_and_check("after the move, without the good replica")
}

/// No disk can prove that it is current, as after a power cut. One is old, and another was behind.
#[test]
#[ignore = "slow: runs Ceph"]
fn five_osds_return_together_and_then_one_returns_empty() -> anyhow::Result<()> {
    let mut store = TestStore::with_osds(5)?;
    let mut client = Client::new(&store)?;
    store.await_answering(5)?;
    store.await_caught_up()?;
    store.kill("osd-1")?;
    store.back_up("osd-0")?;
    client.write_and_check("after the backup")?;
    let osds = ["osd-0", "osd-1", "osd-2", "osd-3", "osd-4"];
    let nodes = || osds.into_iter().chain(["mon-0", "mon-1", "mon-2"]);
    nodes().try_for_each(|node| store.kill(node))?;
    nodes().skip(1).try_for_each(|node| store.back_up(node))?;
    nodes().try_for_each(|node| store.restore(node))?;
    store.revive()?;
    store.await_caught_up()?;

    store.kill("osd-4")?;
    fs::remove_dir_all(store.data_dir("osd-4")?)?;
    client.write_and_check("after the return, without one OSD")?;
    store.revive()?;
    store.await_answering(5)?;
    store.await_caught_up()?;
    client.write_and_check("after that OSD returned empty")
}
