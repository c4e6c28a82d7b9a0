//! A replicated store on its own, for tests.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use epochwright_local::launcher::{DEFAULT_STORE_GIB, OSD_PORTS};
use epochwright_local::ports::Ports;
use epochwright_local::{processes, wait_until};
use nix::sys::signal::Signal;
use tempfile::TempDir;

use super::cli::output;
use super::{CephCli, CephNode, NodeArgs, REPLICAS, crash, health};
use crate::Lease;
use crate::daemon::Spawned;
use crate::tools::{self, Tools};

const TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// A store in a temporary folder, on free ports. Dropping it kills and deletes everything.
///
/// Its nodes are `mon-N`, `osd-N` and `s3-N`, for N from 0 to 2. There may be more OSDs. As under
/// `up`, a node that ends by itself is restarted, and that is printed. One that the test kills stays dead.
pub struct TestStore {
    nodes: Vec<Node>,
    gateways: Vec<SocketAddr>,
    address: String,
    cli: CephCli,
    dir: TempDir,
    _ports: Lease,
}

struct Node {
    name: String,
    spec: CephNode,
    state: Arc<Mutex<State>>,
}

enum State {
    Dead,
    Preparing,
    Running(Spawned),
}

impl TestStore {
    /// Installs Ceph if needed, starts it, and waits until its bucket can be used.
    pub fn start() -> anyhow::Result<Self> {
        Self::with_osds(REPLICAS)
    }

    /// Like [`start`](Self::start), with `count` OSDs, three of which hold each object.
    pub fn with_osds(count: usize) -> anyhow::Result<Self> {
        Self::in_zones(&vec![None; count])
    }

    /// Has one OSD for each of these.
    fn in_zones(zones: &[Option<&str>]) -> anyhow::Result<Self> {
        // A replica that waits says why only here.
        #[cfg(test)]
        let _ = tracing_subscriber::fmt().with_test_writer().try_init();
        let count = zones.len();
        let (dir, lease) = (tempfile::tempdir()?, Lease::acquire()?);
        let tools = Tools { dir: tools::default_dir() };
        let mut ports = Ports::from(lease.first);
        let mut addresses = |count, width| -> anyhow::Result<Vec<SocketAddr>> {
            (0..count).map(|_| Ok((Ipv4Addr::LOCALHOST, ports.take(width)?).into())).collect()
        };
        let (monitors, gateways) = (addresses(REPLICAS, 1)?, addresses(REPLICAS, 1)?);
        let osds = addresses(count, OSD_PORTS)?;

        let mut nodes = Vec::new();
        for index in 0..count {
            let mut add = |kind, listen, spec: &dyn Fn(NodeArgs) -> CephNode| {
                let name = format!("{kind}-{index}");
                let (monitors, tools) = (monitors.clone(), tools.clone());
                let (dir, insecure) = (dir.path().join(&name), Default::default());
                let zone = zones[index].map(String::from);
                let site =
                    NodeArgs { dir, listen, monitors, zone, key_file: None, tools, insecure };
                nodes.push(Node {
                    name,
                    spec: spec(site),
                    state: Arc::new(Mutex::new(State::Dead)),
                });
            };
            add("osd", osds[index], &|site| CephNode::Osd {
                site,
                name: index.to_string(),
                gib: DEFAULT_STORE_GIB,
            });
            if index < REPLICAS {
                add("mon", monitors[index], &CephNode::Mon);
                add("s3", gateways[index], &|site| CephNode::Gateway {
                    site,
                    first: index == 0,
                    osds: REPLICAS,
                });
            }
        }
        let cli = CephCli::open(&tools.dir, dir.path(), &monitors, None)?;
        let address = super::store_address(&gateways, dir.path(), None)?;
        let mut store = Self { nodes, gateways, address, cli, dir, _ports: lease };
        store.revive()?;
        for gateway in &store.gateways {
            let answers =
                || crate::get(&format!("http://{gateway}"), Duration::from_secs(1)).is_ok();
            ensure!(wait_until(TIMEOUT, answers), "{gateway} is silent\n{}", store.logs());
        }
        // The third monitor joins last, and cannot if a test has killed one of the others by then.
        store.await_all_monitors()?;
        Ok(store)
    }

    /// The store's `s3://` address.
    pub fn address(&self) -> String {
        self.address.clone()
    }

    pub fn data_dir(&mut self, name: &str) -> anyhow::Result<&Path> {
        Ok(&self.node(name)?.spec.site().dir)
    }

    pub fn kill(&mut self, name: &str) -> anyhow::Result<()> {
        self.node(name).map(Node::kill)
    }

    pub fn freeze(&mut self, name: &str) -> anyhow::Result<()> {
        self.signal(name, Signal::SIGSTOP)
    }

    pub fn thaw(&mut self, name: &str) -> anyhow::Result<()> {
        self.signal(name, Signal::SIGCONT)
    }

    /// Makes a node's daemon crash, as a failed assertion does.
    pub fn abort(&mut self, name: &str) -> anyhow::Result<()> {
        self.signal(name, Signal::SIGABRT)
    }

    /// Starts every node that is dead. Returns at once, because they may have to wait for others.
    pub fn revive(&mut self) -> anyhow::Result<()> {
        self.revive_only(|_| true)
    }

    fn revive_only(&mut self, is_chosen: impl Fn(&str) -> bool) -> anyhow::Result<()> {
        let chosen = self.nodes.iter_mut().filter(|node| is_chosen(&node.name));
        for node in chosen.filter(|node| matches!(*node.state(), State::Dead)) {
            let log_file = node.log_file(&self.dir);
            let log = File::options().create(true).append(true).open(&log_file)?;
            // The thread of an earlier start keeps the old state, which stays dead.
            node.state = Arc::new(Mutex::new(State::Preparing));
            let (spec, state) = (node.spec.clone(), node.state.clone());
            std::thread::spawn(move || supervise(&spec, &state, &log, &log_file));
        }
        Ok(())
    }

    /// Copies a node's folder while the node is frozen, as a disk snapshot would.
    pub fn back_up(&mut self, name: &str) -> anyhow::Result<()> {
        let is_running = self.freeze(name).is_ok();
        let dir = self.data_dir(name)?;
        let mut copy = Command::new("cp");
        output(copy.args(["-a", "--sparse=always"]).arg(dir).arg(dir.with_extension("old")))?;
        if is_running { self.thaw(name) } else { Ok(()) }
    }

    /// Kills a node, and puts a copy of its backup in place of its folder.
    pub fn restore(&mut self, name: &str) -> anyhow::Result<()> {
        self.kill(name)?;
        let dir = self.data_dir(name)?;
        fs::remove_dir_all(dir)?;
        let mut copy = Command::new("cp");
        output(copy.args(["-a", "--sparse=always"]).arg(dir.with_extension("old")).arg(dir))?;
        Ok(())
    }

    /// Sets the times of a dead node's files to now, as a careless copy would.
    pub fn drop_file_times(&mut self, name: &str) -> anyhow::Result<()> {
        let mut find = Command::new("find");
        output(find.arg(self.data_dir(name)?).args(["-exec", "touch", "-h", "{}", "+"])).map(drop)
    }

    /// Waits until every object has three up-to-date copies.
    pub fn await_caught_up(&self) -> anyhow::Result<()> {
        let caught_up = wait_until(TIMEOUT, || health::all_caught_up(&self.cli));
        ensure!(caught_up, "the replicas did not catch up\n{}", self.logs());
        Ok(())
    }

    /// How many replicas answer, whether or not they have any object.
    pub fn answering(&self) -> usize {
        health::answering(&self.cli)
    }

    pub fn await_answering(&self, replicas: usize) -> anyhow::Result<()> {
        let answering = wait_until(TIMEOUT, || self.answering() >= replicas);
        ensure!(answering, "fewer than {replicas} replicas answer\n{}", self.logs());
        Ok(())
    }

    fn await_all_monitors(&self) -> anyhow::Result<()> {
        let all_vote = || {
            self.cli.try_ask(&["quorum_status"]).is_ok_and(|it| it.contains(r#""quorum":[0,1,2]"#))
        };
        ensure!(wait_until(TIMEOUT, all_vote), "a monitor does not vote\n{}", self.logs());
        Ok(())
    }

    fn node(&mut self, name: &str) -> anyhow::Result<&mut Node> {
        let found = self.nodes.iter_mut().find(|node| node.name == name);
        found.with_context(|| format!("the store has no node named {name}"))
    }

    fn signal(&mut self, name: &str, signal: Signal) -> anyhow::Result<()> {
        let State::Running(daemon) = &*self.node(name)?.state() else {
            bail!("{name} is not running");
        };
        processes::signal(daemon.id(), signal);
        Ok(())
    }

    fn logs(&self) -> String {
        self.nodes.iter().map(|node| crash::log_summary(&node.log_file(&self.dir)) + "\n").collect()
    }
}

/// Runs a node until the test kills it. Fails if it ends by itself, or cannot start.
fn run(spec: &CephNode, state: &Mutex<State>, log: &File) -> anyhow::Result<()> {
    let daemon = spec.prepare()?;
    if let state @ State::Preparing = &mut *lock(state) {
        *state = State::Running(daemon.spawn(log)?);
    }
    loop {
        match &mut *lock(state) {
            State::Running(daemon) => daemon.ensure_running()?,
            _ => return Ok(()),
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Restarts a node whenever it ends by itself, as `up` does, until the test kills it.
fn supervise(spec: &CephNode, state: &Mutex<State>, log: &File, log_file: &Path) {
    while let Err(error) = run(spec, state, log) {
        match &mut *lock(state) {
            State::Dead => return,
            state => *state = State::Preparing,
        }
        // Unlike `eprintln!`, this also shows in the output of a test that passes.
        let (node, summary) = (spec.site().dir.display(), crash::log_summary(log_file));
        let _ = writeln!(
            io::stderr(),
            "RESTARTING {node}, which stopped by itself: {error:#}\n{summary}"
        );
        std::thread::sleep(RESTART_DELAY);
        if matches!(*lock(state), State::Dead) {
            return;
        }
    }
}

fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Node {
    fn log_file(&self, dir: &TempDir) -> PathBuf {
        dir.path().join(format!("{}.log", self.name))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }

    fn kill(&mut self) {
        *self.state() = State::Dead;
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::os::unix::net::UnixStream;

    use nix::unistd::{Whence, lseek};
    use rusty_s3::S3Action;

    use super::super::{garbage, gateway, osd, watchdog};
    use super::*;
    use crate::daemon::Lifetime;

    #[test]
    #[ignore = "slow: starts Ceph"]
    fn a_dead_replica_is_marked_down_however_many_were_retired() {
        let mut store = TestStore::start().unwrap();
        store.await_caught_up().unwrap();
        // Each disk that is lost leaves such an id behind.
        for _ in 0..10 {
            store.cli.ask(&["osd", "new", &uuid::Uuid::new_v4().to_string()]);
        }
        store.kill("osd-0").unwrap();
        let is_marked_down = || {
            let counts = store.cli.ask(&["osd", "stat"]);
            serde_json::from_str::<serde_json::Value>(&counts).unwrap()["num_up_osds"] == 2
        };
        assert!(wait_until(Duration::from_secs(30), is_marked_down));
    }

    #[test]
    #[ignore = "slow: starts Ceph"]
    fn an_old_monitor_makes_no_majority_with_one_that_is_behind() -> anyhow::Result<()> {
        let mut store = TestStore::start()?;
        store.kill("mon-1")?;
        store.back_up("mon-0")?;
        store.cli.set_value("agreed", &"first")?;
        store.freeze("mon-2")?;
        store.restore("mon-0")?;
        store.revive()?;
        // This waits for a majority, long enough to get one if one is going to form.
        if let Ok(values) = store.cli.try_ask(&["config-key", "dump", "agreed"]) {
            ensure!(values.contains("first"), "the monitors forgot a value");
        }
        store.thaw("mon-2")?;
        ensure!(store.cli.get_value("agreed")? == Some("first".to_owned()));
        let all_vote = || store.cli.ask(&["quorum_status"]).contains(r#""quorum":[0,1,2]"#);
        ensure!(wait_until(TIMEOUT, all_vote), "the old monitor did not return");
        Ok(())
    }

    /// The old monitor's copy is written over its newer files, some of which then follow a gap.
    #[test]
    #[ignore = "slow: starts Ceph"]
    fn monitors_are_moved_without_their_file_times() -> anyhow::Result<()> {
        let mut store = TestStore::start()?;
        store.kill("mon-1")?;
        store.back_up("mon-0")?;
        store.cli.set_value("agreed", &"first")?;
        // Each start begins a new file.
        store.kill("mon-0")?;
        store.revive_only(|node| node == "mon-0")?;
        store.cli.set_value("later", &"second")?;
        ["mon-0", "mon-2"].into_iter().try_for_each(|node| store.kill(node))?;
        let mixed = store.data_dir("mon-0")?;
        output(Command::new("cp").arg("-a").arg(mixed.with_extension("old").join(".")).arg(mixed))?;
        ["mon-2", "mon-1", "mon-0"].into_iter().try_for_each(|node| store.drop_file_times(node))?;
        store.revive()?;
        let all_vote = || store.cli.ask(&["quorum_status"]).contains(r#""quorum":[0,1,2]"#);
        ensure!(wait_until(TIMEOUT, all_vote), "a monitor did not return");
        for monitor in ["mon-2", "mon-1"] {
            ensure!(store.cli.get_value("agreed")? == Some("first".to_owned()), "a value is lost");
            store.kill(monitor)?;
            store.revive_only(|node| node != monitor)?;
        }
        Ok(())
    }

    /// RocksDB takes a log that is cut short for one that a crash has torn.
    #[test]
    #[ignore = "slow: starts Ceph"]
    fn a_monitor_that_lost_its_tail_makes_no_majority_with_one_that_is_behind() -> anyhow::Result<()>
    {
        let mut store = TestStore::start()?;
        store.kill("mon-1")?;
        store.cli.set_value("agreed", &"only-on-two")?;
        store.cli.set_value("later", &"some more")?;
        ["mon-0", "mon-2"].into_iter().try_for_each(|node| store.kill(node))?;
        for file in fs::read_dir(store.data_dir("mon-0")?.join("data/store.db"))? {
            let (file, text) = (file?.path(), b"only-on-two");
            if let Some(at) = fs::read(&file)?.windows(text.len()).position(|it| it == text) {
                File::options().write(true).open(file)?.set_len(at as u64)?;
            }
        }
        crate::hide_changes(store.data_dir("mon-0")?)?;
        store.revive_only(|node| node != "mon-2")?;
        let has_started = wait_until(Duration::from_secs(8), || store.thaw("mon-0").is_ok());
        ensure!(!has_started, "the shortened monitor was trusted");
        store.revive()?;
        ensure!(store.cli.get_value("agreed")? == Some("only-on-two".to_owned()));
        let all_vote = || store.cli.ask(&["quorum_status"]).contains(r#""quorum":[0,1,2]"#);
        ensure!(wait_until(TIMEOUT, all_vote), "a monitor did not return");
        Ok(())
    }

    /// A failed sync of its folder leaves a database like this, whenever RocksDB opens it.
    #[test]
    #[ignore = "slow: starts Ceph"]
    fn monitors_return_after_a_write_error_on_each() -> anyhow::Result<()> {
        let mut store = TestStore::start()?;
        store.cli.set_value("agreed", &"before")?;
        for monitor in ["mon-0", "mon-1", "mon-2"] {
            store.kill(monitor)?;
            fs::write(store.data_dir(monitor)?.join("data/store.db/CURRENT"), "MANIFEST-009999\n")?;
        }
        store.revive()?;
        let has_quorum = || store.cli.try_ask(&["quorum_status"]).is_ok();
        ensure!(wait_until(TIMEOUT, has_quorum), "the monitors did not return");
        ensure!(store.cli.get_value("agreed")? == Some("before".to_owned()));
        Ok(())
    }

    /// One monitor's sync fails in a flush, and one in a compaction.
    #[test]
    #[ignore = "slow: starts Ceph"]
    fn two_monitors_return_after_a_failed_sync_of_a_new_table() -> anyhow::Result<()> {
        let mut store = TestStore::start()?;
        let library = store.dir.path().join("failing_sync.so");
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/src/ceph/failing_sync.c");
        output(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library))?;
        for (monitor, sound_syncs) in [("mon-0", "2"), ("mon-1", "1")] {
            store.kill(monitor)?;
            let daemon = store.node(monitor)?.spec.prepare()?.with_env("SOUND_SYNCS", sound_syncs);
            let daemon = daemon.with_env("LD_PRELOAD", &library.to_string_lossy());
            let socket = format!("{}/{monitor}.sock", store.dir.path().display());
            let daemon = daemon.with_env("CEPH_ARGS", &format!("--admin-socket={socket}"));
            let log = store.dir.path().join(format!("{monitor}.log"));
            let mut running = daemon.spawn(&File::create(log)?)?;
            store.cli.set_value(monitor, &"agreed")?;
            let has_failed = || {
                let _ = UnixStream::connect(&socket).and_then(|mut socket| {
                    socket.write_all(b"{\"prefix\": \"compact\"}\0")?;
                    io::copy(&mut socket, &mut io::sink())
                });
                running.ensure_running().is_err()
            };
            ensure!(wait_until(TIMEOUT, has_failed), "no sync failed\n{}", store.logs());
            // After an error RocksDB does this a second later, unless a write has ended the monitor by then.
            let files = fs::read_dir(store.data_dir(monitor)?.join("data/store.db"))?.flatten();
            let tables =
                files.map(|it| it.path()).filter(|it| it.extension() == Some("sst".as_ref()));
            fs::remove_file(tables.max().context("no table")?)?;
            drop(running);
            crate::await_stop(store.data_dir(monitor)?)?;
            crate::hide_changes(store.data_dir(monitor)?)?;
        }
        store.revive()?;
        store.await_all_monitors()?;
        ensure!(store.cli.get_values::<String>("mon-")?.len() == 2, "a value is lost");
        Ok(())
    }

    /// First the two only crash. Then the data file of one gets its earlier contents back, in place,
    /// as if the OSD had written them.
    #[test]
    #[ignore = "slow: starts Ceph"]
    fn an_osd_that_went_back_in_place_makes_no_majority_with_one_that_is_behind()
    -> anyhow::Result<()> {
        let mut store = TestStore::start()?;
        store.await_caught_up()?;
        let block = store.data_dir("osd-0")?.join("data/block");
        let old = store.dir.path().join("old-block");
        let copy = |from, to| output(Command::new("cp").arg("--sparse=always").args([from, to]));
        ["osd-0", "osd-1", "mon-0", "mon-1"].into_iter().try_for_each(|node| store.kill(node))?;
        copy(&block, &old)?;
        store.revive_only(|node| node.ends_with("-0"))?;
        rados(&store, &["create", "only-on-two"])?;
        ["osd-0", "osd-2"].into_iter().try_for_each(|node| store.kill(node))?;
        crate::await_stop(store.data_dir("osd-0")?)?;
        copy(&old, &block)?;
        crate::hide_changes(store.data_dir("osd-0")?)?;

        store.revive_only(|node| node != "osd-2")?;
        ensure!(wait_until(TIMEOUT, || store.thaw("osd-1").is_ok()), "{}", store.logs());
        let has_started = wait_until(Duration::from_secs(8), || store.thaw("osd-0").is_ok());
        ensure!(!has_started, "the old disk was trusted");
        store.revive()?;
        store.await_caught_up()?;
        rados(&store, &["stat", "only-on-two"]).map(drop)
    }

    /// A stall can have two OSDs report each other, and a slow disk can have both step back.
    #[test]
    #[ignore = "slow: starts Ceph"]
    fn two_osds_return_although_only_a_dead_one_counts_as_up() -> anyhow::Result<()> {
        let mut store = TestStore::start()?;
        store.await_caught_up()?;
        let live = ["osd-0", "osd-2"];
        ["osd-1", "osd-0", "osd-2"].into_iter().try_for_each(|node| store.freeze(node))?;
        store.kill("osd-1")?;
        for node in live {
            let id = fs::read_to_string(store.data_dir(node)?.join("data/whoami"))?;
            store.cli.ask(&["osd", "down", id.trim()]);
        }
        live.into_iter().try_for_each(|node| store.thaw(node))?;
        rados(&store, &["create", "only-on-two"]).map(drop)
    }

    /// Its placement groups then have peered, but do not serve.
    #[test]
    #[ignore = "slow: starts Ceph"]
    fn an_empty_osd_is_filled_from_the_only_one_that_is_up() -> anyhow::Result<()> {
        let mut store = TestStore::start()?;
        store.await_caught_up()?;
        rados(&store, &["create", "kept"])?;
        ["osd-1", "osd-2"].into_iter().try_for_each(|node| store.kill(node))?;
        fs::remove_dir_all(store.data_dir("osd-2")?)?;
        store.revive_only(|node| node == "osd-2")?;
        let has_two = || health::complete_copies(&store.cli) == Some(2);
        ensure!(wait_until(TIMEOUT, has_two), "the empty OSD was not filled\n{}", store.logs());
        rados(&store, &["stat", "kept"]).map(drop)
    }

    /// Flips a bit wherever the written parts of a file hold `text`.
    fn flip_all(file: &Path, text: &str) -> anyhow::Result<usize> {
        flip_where(file, text.as_bytes(), |_| true)
    }

    fn flip_where(file: &Path, text: &[u8], is_chosen: fn(usize) -> bool) -> anyhow::Result<usize> {
        let (file, mut end, mut flipped) =
            (File::options().read(true).write(true).open(file)?, 0, 0);
        while let Ok(start) = lseek(&file, end, Whence::SeekData) {
            end = lseek(&file, start, Whence::SeekHole)?;
            let mut bytes = vec![0; (end - start) as usize];
            file.read_exact_at(&mut bytes, start as u64)?;
            for at in (0..bytes.len()).filter(|&at| bytes[at..].starts_with(text) && is_chosen(at))
            {
                file.write_all_at(&[bytes[at] ^ 1], start as u64 + at as u64)?;
                flipped += 1;
            }
        }
        Ok(flipped)
    }

    /// Runs `rados` on a pool that the gateways have made.
    fn rados(store: &TestStore, words: &[&str]) -> anyhow::Result<String> {
        let mut rados = store.cli.program("rados");
        output(rados.args(["--rados-osd-op-timeout", "120", "--pool", ".rgw.root"]).args(words))
            .with_context(|| {
                format!("up: {:?}\n{}", store.cli.osd_map().map(|it| it.up()), store.logs())
            })
    }

    /// Ceph would drop the damaged writes, and then roll the one good replica back to match.
    #[test]
    #[ignore = "slow: starts Ceph"]
    fn a_damaged_write_ahead_log_makes_no_majority_with_a_replica_that_is_behind()
    -> anyhow::Result<()> {
        let mut store = TestStore::start()?;
        ["osd-1", "mon-1"].into_iter().try_for_each(|node| store.kill(node))?;
        rados(&store, &["create", "only-on-two"])?;
        store.cli.set_value("agreed", &"only-on-two")?;
        ["osd-0", "mon-0", "osd-2", "mon-2"].into_iter().try_for_each(|node| store.kill(node))?;
        ensure!(flip_all(&store.data_dir("osd-0")?.join("data/block"), "only-on-two")? > 0);
        let mut flipped = 0;
        for file in fs::read_dir(store.data_dir("mon-0")?.join("data/store.db"))? {
            flipped += flip_all(&file?.path(), "only-on-two")?;
        }
        ensure!(flipped > 0);
        for node in ["osd-0", "mon-0"] {
            crate::hide_changes(store.data_dir(node)?)?;
        }

        store.revive_only(|node| !["osd-2", "mon-2"].contains(&node))?;
        // Time for the two monitors to agree, if they were going to.
        let has_started = wait_until(Duration::from_secs(5), || store.thaw("mon-0").is_ok());
        ensure!(!has_started, "the damaged monitor was trusted");
        store.revive_only(|node| node == "mon-2")?;
        store.await_answering(1)?;
        std::thread::sleep(Duration::from_secs(5));
        ensure!(store.answering() < 2, "the damaged OSD was trusted");
        store.revive()?;
        store.await_caught_up()?;
        ensure!(store.cli.get_value("agreed")? == Some("only-on-two".to_owned()));
        rados(&store, &["stat", "only-on-two"]).map(drop)
    }

    #[test]
    #[ignore = "slow: starts Ceph"]
    fn an_osd_stays_out_while_its_disk_is_slow_and_the_others_can_spare_it() -> anyhow::Result<()> {
        let mut store = TestStore::start()?;
        store.await_caught_up()?;
        let cli = store.cli.clone();
        let id =
            fs::read_to_string(store.data_dir("osd-0")?.join("data/whoami"))?.trim().parse()?;
        let slow_sync = || std::thread::sleep(Duration::from_secs(1));
        let watch = |lifetime: &Lifetime| watchdog::keep(&cli, id, slow_sync, lifetime);
        Lifetime::during(watch, || {
            let is_up = || cli.osd_map().map(|map| map.up().contains(&id));
            ensure!(wait_until(TIMEOUT, || is_up() == Some(false)), "the slow OSD stays up");
            rados(&store, &["create", "without-the-slow-one"])?;
            store.kill("osd-1")?;
            ensure!(wait_until(TIMEOUT, || is_up() == Some(true)), "the slow OSD stays out");
            rados(&store, &["create", "with-the-slow-one"]).map(drop)
        })
    }

    #[test]
    #[ignore = "slow: starts Ceph"]
    fn no_two_copies_are_in_one_zone() -> anyhow::Result<()> {
        let mut store = TestStore::in_zones(&["a", "b", "c", "a"].map(Some))?;
        store.await_caught_up()?;
        let mut id = |name| -> anyhow::Result<u64> {
            Ok(fs::read_to_string(store.data_dir(name)?.join("data/whoami"))?.trim().parse()?)
        };
        let only_in_their_zones = [id("osd-1")?, id("osd-2")?];
        for object in 0..30 {
            let map = store.cli.ask(&["osd", "map", ".rgw.root", &object.to_string()]);
            let map: serde_json::Value = serde_json::from_str(&map)?;
            let copies: Vec<u64> = serde_json::from_value(map["up"].clone())?;
            ensure!(
                copies.len() == 3 && only_in_their_zones.iter().all(|it| copies.contains(it)),
                "{map}"
            );
        }
        Ok(())
    }

    /// This is the map after a power cut, if a new OSD had taken its place and had not booted.
    #[test]
    #[ignore = "slow: starts Ceph"]
    fn the_monitors_outlive_all_osds_while_one_is_new() -> anyhow::Result<()> {
        let mut store = TestStore::start()?;
        let id = osd::create(&store.cli, &store.dir.path().join("new"), 1)?.to_string();
        store.cli.ask(&["osd", "crush", "create-or-move", &id, "0.001", "root=default"]);
        ["osd-0", "osd-1", "osd-2"].into_iter().try_for_each(|node| store.kill(node))?;
        let are_down = || {
            let _ = store.cli.try_ask(&["osd", "down", "0", "1", "2"]);
            store.cli.osd_map().is_some_and(|map| map.up().is_empty())
        };
        ensure!(wait_until(Duration::from_secs(60), are_down), "{}", store.logs());
        Ok(())
    }

    #[test]
    #[ignore = "slow: starts Ceph"]
    fn a_full_store_collects_its_garbage() -> anyhow::Result<()> {
        let mut store = TestStore::start()?;
        let (bucket, keys) = gateway::bucket(store.gateways[0], None)?;
        let client = epochwright_local::http_client(TIMEOUT);
        ["s3-1", "s3-2"].into_iter().try_for_each(|node| store.kill(node))?;
        let put = bucket.put_object(Some(&keys), "large").sign(TIMEOUT);
        client.put(put).body(vec![1; 12 << 20]).send()?.error_for_status()?;
        let delete = bucket.delete_object(Some(&keys), "large").sign(TIMEOUT);
        client.delete(delete).send()?.error_for_status()?;
        store.kill("s3-0")?;
        let is_full = || store.cli.osd_map().map(|map| map.is_full());
        // On a slow machine the gateway may have collected it first, and the test then shows less.
        let mut admin = store.cli.program("radosgw-admin");
        let queued = output(admin.args(["gc", "list", "--include-all"]))?;
        for ratio in ["set-nearfull-ratio", "set-backfillfull-ratio", "set-full-ratio"] {
            store.cli.ask(&["osd", ratio, "0.0001"]);
        }
        ensure!(wait_until(TIMEOUT, || is_full() == Some(true)), "the store is not full");
        let stored =
            || output(store.cli.program("rados").args(["ls", "--pool", garbage::DATA_POOL]));
        let has_room = || {
            garbage::make_room(&store.cli, 0).inspect_err(|error| println!("{error:#}")).is_ok()
                && is_full() == Some(false)
                && stored().is_ok_and(|stored| !stored.lines().any(|part| queued.contains(part)))
        };
        ensure!(wait_until(TIMEOUT, has_room), "the store stays full");
        Ok(())
    }

    /// The OSD's superblock and maps are objects, whose data the usual check does not read.
    #[test]
    #[ignore = "slow: starts Ceph"]
    fn an_osd_that_keeps_failing_on_a_damaged_object_is_refilled() -> anyhow::Result<()> {
        let mut store = TestStore::start()?;
        store.await_caught_up()?;
        store.kill("osd-0")?;
        let data = store.data_dir("osd-0")?.join("data");
        // This moves the last small writes from the database to their places.
        let mut fsck = store.cli.tool("ceph-bluestore-tool", "--debug-bluestore=0");
        output(fsck.args(["fsck", "--deep", "1", "--path"]).arg(&data))?;
        // Both have the store's ID near the start of a block.
        let store_id = store.cli.store_id;
        ensure!(flip_where(&data.join("block"), store_id.as_bytes(), |at| at % 4096 < 16)? > 0);
        let _ = fs::remove_file(store.data_dir("osd-0")?.join("short-runs"));
        crate::hide_changes(store.data_dir("osd-0")?)?;
        let id = fs::read(data.join("whoami"))?;
        let log = store.dir.path().join("osd-0.log");
        // A crash repeats earlier lines, each after its number and `> `.
        let is_start = |line: &&str| line.contains("process ceph-osd") && !line.contains("> ");
        let starts = || {
            fs::read(&log).map(|it| String::from_utf8_lossy(&it).lines().filter(is_start).count())
        };
        let earlier_starts = starts()?;
        store.revive()?;
        // The new OSD's own start must not count.
        let mut old_starts = 0;
        let is_new = || {
            let (starts, now) = (starts().unwrap_or(0), fs::read(data.join("whoami")));
            if now.as_ref().is_ok_and(|now| *now == id) {
                old_starts = starts;
            }
            now.is_ok_and(|now| now != id)
        };
        ensure!(wait_until(TIMEOUT, is_new), "the OSD keeps its disk\n{}", store.logs());
        ensure!(old_starts >= earlier_starts + 2, "the usual check found the damage");
        store.await_answering(3)?;
        store.await_caught_up()
    }

    /// First one OSD is damaged beyond use. Then the last write is broken on all three, as when their
    /// file system was full.
    #[test]
    #[ignore = "slow: starts Ceph"]
    fn damaged_osds_need_no_operator() -> anyhow::Result<()> {
        let mut store = TestStore::start()?;
        store.await_caught_up()?;
        rados(&store, &["create", "kept"])?;
        store.kill("osd-0")?;
        let block =
            File::options().write(true).open(store.data_dir("osd-0")?.join("data/block"))?;
        block.write_all_at(&[0x55; 8192], 0)?;
        store.revive()?;
        store.await_answering(3)?;
        store.await_caught_up()?;

        rados(&store, &["create", "the-last-write"])?;
        for osd in ["osd-0", "osd-1", "osd-2"] {
            store.kill(osd)?;
        }
        for osd in ["osd-0", "osd-1", "osd-2"] {
            ensure!(flip_all(&store.data_dir(osd)?.join("data/block"), "the-last-write")? > 0);
            crate::hide_changes(store.data_dir(osd)?)?;
        }
        store.revive()?;
        store.await_answering(3)?;
        rados(&store, &["stat", "kept"]).map(drop)
    }
}
