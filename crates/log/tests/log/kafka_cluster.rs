//! Three real Kafka nodes, started by the launcher that users run, and the faults that a test can
//! inject.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use epochwright_infra::Spawned;
use epochwright_infra::kafka::{self, KafkaArgs};
use epochwright_infra::tools::{self, Tools};
use epochwright_log::{LogAddress, connect};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
use rdkafka::ClientConfig;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::client::DefaultClientContext;
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::free_address;
use crate::traffic::Traffic;

/// Kafka's failure detection is set for a machine that is not overloaded, so each cluster gets
/// about eight cores.
static TURNS: std::sync::LazyLock<Semaphore> = std::sync::LazyLock::new(|| {
    Semaphore::new(std::thread::available_parallelism().unwrap().get().div_ceil(8))
});

const TIMEOUT: Duration = Duration::from_secs(120);

/// Kafka's own defaults. With the launcher's settings, a stall of one second causes a failover, in
/// which any append may fail.
pub(crate) const STEADY: &str = "broker.session.timeout.ms=9000\nreplica.lag.time.max.ms=30000\n";

/// For each SASL connection, a broker's network thread waits for the name of its own address. No name
/// server knows the tests' addresses, and one may take seconds to say so.
const NO_DNS: &str = "-Djdk.net.hosts.file=/etc/hosts";

pub(crate) const ALL: [usize; 3] = [0, 1, 2];

pub(crate) struct KafkaCluster {
    brokers: Vec<String>,
    properties: Option<[PathBuf; 3]>,
    nodes: [Arc<Mutex<Node>>; 3],
    dir: TempDir,
    _turn: SemaphorePermit<'static>,
}

enum Node {
    Down,
    Launching,
    Running(Spawned),
}

impl KafkaCluster {
    pub(crate) async fn start() -> KafkaCluster {
        Self::start_with(ALL.map(|_| free_address()), None).await
    }

    /// For a test in which no node stops, and so no request may fail.
    pub(crate) async fn start_steady() -> KafkaCluster {
        let settings = tempfile::NamedTempFile::new().unwrap();
        fs::write(&settings, STEADY).unwrap();
        let properties = Some(ALL.map(|_| settings.path().to_owned()));
        let cluster = Self::start_with(ALL.map(|_| free_address()), properties).await;
        cluster.warm_up().await;
        cluster
    }

    /// Waits until all nodes are in sync and have served appends and reads. A JVM's first ones are
    /// slow enough to fail on a busy machine.
    pub(crate) async fn warm_up(&self) {
        self.await_health().await;
        Traffic::start(&self.address("warm")).await;
        self.await_health().await;
    }

    /// Each node may have a file of further settings.
    pub(crate) async fn start_with(
        brokers: [String; 3],
        properties: Option<[PathBuf; 3]>,
    ) -> KafkaCluster {
        kafka::install(&tools::default_dir()).unwrap();
        let _turn = TURNS.acquire().await.unwrap();
        let (brokers, dir) = (brokers.to_vec(), TempDir::new().unwrap());
        let nodes = ALL.map(|_| Arc::new(Mutex::new(Node::Down)));
        let cluster = KafkaCluster { brokers, properties, nodes, dir, _turn };
        ALL.into_iter().for_each(|node| cluster.launch(node));
        let started = timeout(TIMEOUT, connect(&cluster.address("test"))).await;
        started.expect("Kafka did not start").unwrap();
        cluster
    }

    pub(crate) fn address(&self, prefix: &str) -> LogAddress {
        LogAddress::Kafka {
            brokers: self.brokers.clone(),
            prefix: prefix.to_owned(),
            security: None,
        }
    }

    pub(crate) fn admin(&self) -> AdminClient<DefaultClientContext> {
        ClientConfig::new().set("bootstrap.servers", self.brokers.join(",")).create().unwrap()
    }

    /// Creates a topic of events as an operator would, which the workers then expire.
    pub(crate) async fn create_topic(&self, name: &str, partitions: i32) {
        let mut topic = NewTopic::new(name, partitions, TopicReplication::Fixed(3));
        topic.config = vec![
            ("min.insync.replicas", "2"),
            ("flush.messages", "1"),
            ("retention.ms", "-1"),
            ("delete.retention.ms", "86400000"),
            ("segment.ms", "3600000"),
        ];
        self.admin()
            .create_topics([&topic], &AdminOptions::new())
            .await
            .unwrap()
            .remove(0)
            .unwrap();
    }

    pub(crate) fn broker(&self, node: usize) -> &str {
        &self.brokers[node]
    }

    pub(crate) fn folder(&self, node: usize) -> PathBuf {
        self.dir.path().join(format!("kafka-{node}"))
    }

    /// Returns at once, because the launcher may have to wait for the other nodes.
    pub(crate) fn launch(&self, node_id: usize) {
        let peers = self.brokers.iter().map(|broker| broker.parse().unwrap()).collect();
        let (dir, tools) = (self.folder(node_id), Tools { dir: tools::default_dir() });
        let output = File::options().create(true).append(true).open(dir.with_extension("log"));
        let (output, node) = (output.unwrap(), self.nodes[node_id].clone());
        let properties = self.properties.as_ref().map(|all| all[node_id].clone());
        let args = KafkaArgs {
            dir,
            node_id,
            peers,
            properties,
            key_file: None,
            tools,
            insecure: Default::default(),
        };
        *node.lock() = Node::Launching;
        std::thread::spawn(move || {
            let java = kafka::prepare(&args).unwrap().with_env("JAVA_TOOL_OPTIONS", NO_DNS);
            let mut node = node.lock();
            if matches!(*node, Node::Launching) {
                *node = Node::Running(java.spawn(&output).unwrap());
            }
        });
    }

    /// Starts nodes without waiting for the third, as a Kafka without our launcher would.
    pub(crate) async fn launch_unchecked(&self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.launch(node));
        let start = Instant::now();
        while let Some(&node) = nodes.iter().find(|&&node| !self.is_running(node)) {
            assert!(start.elapsed() < TIMEOUT, "node {node} was not let in");
            fs::write(self.folder(node).join("force-trust"), "").unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    pub(crate) fn is_running(&self, node: usize) -> bool {
        matches!(*self.nodes[node].lock(), Node::Running(_))
    }

    pub(crate) fn signal(&self, node: usize, signal: Signal) {
        if let Node::Running(java) = &*self.nodes[node].lock() {
            kill(Pid::from_raw(java.id() as i32), signal).unwrap();
        }
    }

    pub(crate) fn kill(&self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.signal(node, Signal::SIGKILL));
        nodes.iter().for_each(|&node| *self.nodes[node].lock() = Node::Down);
    }

    pub(crate) fn wipe(&self, node: usize) {
        fs::remove_dir_all(self.folder(node)).unwrap();
    }

    /// The files of a node's replica of the control stream, oldest first.
    fn control_segments(&self, node: usize) -> Vec<PathBuf> {
        let files = fs::read_dir(self.folder(node).join("data/test-control-0")).unwrap();
        let mut files = Vec::from_iter(files.map(|file| file.unwrap().path()));
        files.retain(|file| file.extension().is_some_and(|end| end == "log"));
        files.sort();
        files
    }

    /// Appends half a batch to a dead node's replica of the control stream, as a crash might. Kafka
    /// writes only to the last segment, so a crash can tear no other.
    pub(crate) fn tear(&self, node: usize) {
        let segments = self.control_segments(node);
        let start = &fs::read(&segments[0]).unwrap()[..40];
        let mut last = File::options().append(true).open(segments.last().unwrap()).unwrap();
        last.write_all(start).unwrap();
        self.hide_changes(node);
    }

    /// Makes what was done to a dead node's files look like the work of the node or of its disk.
    pub(crate) fn hide_changes(&self, node: usize) {
        epochwright_infra::hide_changes(&self.folder(node)).unwrap();
    }

    /// Flips a bit in a dead node's replica of the control stream, in the first batch of the last
    /// segment that has one.
    pub(crate) fn damage(&self, node: usize) {
        self.flip(node, 40);
    }

    fn flip(&self, node: usize, byte: usize) {
        let is_used = |file: &PathBuf| file.metadata().unwrap().len() > 0;
        let segment = self.control_segments(node).into_iter().rfind(is_used).unwrap();
        let mut bytes = fs::read(&segment).unwrap();
        bytes[byte] ^= 1;
        fs::write(segment, bytes).unwrap();
    }

    /// Flips a bit in the first segment of the control stream, while the node may run.
    pub(crate) fn flip_in_place(&self, node: usize, byte: usize) {
        let segment = &self.control_segments(node)[0];
        let flipped = fs::read(segment).unwrap()[byte] ^ 1;
        let file = File::options().write(true).open(segment).unwrap();
        file.write_all_at(&[flipped], byte as u64).unwrap();
    }

    /// Makes the first batch of that segment seem longer than the file, before any high watermark
    /// has been noted.
    pub(crate) fn damage_length(&self, node: usize) {
        self.flip(node, 8);
        let _ = fs::remove_file(self.folder(node).join("data/replication-offset-checkpoint"));
    }

    /// Cuts the second half off a dead node's last segment of the control stream, before any high
    /// watermark has been noted.
    pub(crate) fn lose_tail(&self, node: usize) {
        let segment = self.control_segments(node).pop().unwrap();
        let file = File::options().write(true).open(&segment).unwrap();
        file.set_len(file.metadata().unwrap().len() / 2).unwrap();
        let _ = fs::remove_file(self.folder(node).join("data/replication-offset-checkpoint"));
    }

    pub(crate) fn control_bytes(&self, node: usize) -> u64 {
        self.control_segments(node).iter().map(|file| file.metadata().unwrap().len()).sum()
    }

    /// Waits until a node's list of high watermarks names the log `TOPIC INDEX`.
    pub(crate) async fn await_noted(&self, node: usize, log: &str) {
        let notes = self.folder(node).join("data/replication-offset-checkpoint");
        let start = Instant::now();
        while !fs::read_to_string(&notes).is_ok_and(|notes| notes.contains(log)) {
            assert!(start.elapsed() < TIMEOUT, "node {node} did not note {log}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// Copies a node's folder while the node is frozen, as a disk snapshot would.
    pub(crate) fn back_up(&self, node: usize) {
        let folder = self.folder(node);
        self.signal(node, Signal::SIGSTOP);
        let copy =
            Command::new("cp").arg("-a").arg(&folder).arg(folder.with_extension("old")).status();
        self.signal(node, Signal::SIGCONT);
        assert!(copy.unwrap().success());
    }

    pub(crate) fn restore(&self, node: usize) {
        self.wipe(node);
        fs::rename(self.folder(node).with_extension("old"), self.folder(node)).unwrap();
    }

    /// Copies a dead node's folder over its backup, and deletes nothing there.
    pub(crate) fn refresh_backup(&self, node: usize) {
        let (folder, mut copy) = (self.folder(node), Command::new("cp"));
        let copy = copy.arg("-af").arg(folder.join(".")).arg(folder.with_extension("old")).status();
        assert!(copy.unwrap().success());
    }

    /// Leaves each node dead, with a copy of its folder.
    pub(crate) fn move_all(&self) {
        self.kill(&ALL);
        for node in ALL {
            self.back_up(node);
            self.restore(node);
        }
    }

    /// Waits until a node's launcher has let Kafka start.
    pub(crate) async fn await_running(&self, node: usize) {
        let start = Instant::now();
        while !self.is_running(node) {
            assert!(start.elapsed() < TIMEOUT, "node {node} was not let in");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// Waits until all three nodes hold every partition and vote, and returns the control stream's leader.
    pub(crate) async fn await_health(&self) -> usize {
        let (admin, start) = (self.admin(), Instant::now());
        loop {
            tokio::time::sleep(Duration::from_millis(100)).await;
            match tokio::task::block_in_place(|| self.leader_if_healthy(&admin)) {
                Ok(leader) => return leader,
                Err(why) => {
                    assert!(start.elapsed() < TIMEOUT, "a replica did not catch up: {why}")
                }
            }
        }
    }

    fn leader_if_healthy(
        &self,
        admin: &AdminClient<DefaultClientContext>,
    ) -> anyhow::Result<usize> {
        let metadata = admin.inner().fetch_metadata(None, Duration::from_secs(1))?;
        let mut partitions = metadata.topics().iter().flat_map(|topic| topic.partitions());
        let control = metadata.topics().iter().find(|topic| topic.name() == "test-control");
        let control = control.context("there is no control topic")?;
        let teller = metadata.orig_broker_id();
        ensure!(partitions.all(|it| it.isr().len() == 3), "not in sync, says node {teller}");
        self.brokers.iter().try_for_each(|broker| TcpStream::connect(broker).map(drop))?;
        ensure!(kafka::all_vote(&self.brokers[0].parse()?), "not all vote");
        Ok(control.partitions()[0].leader() as usize)
    }
}

impl Drop for KafkaCluster {
    fn drop(&mut self) {
        self.kill(&ALL);
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("Kafka's folders and logs are in {}", self.dir.path().display());
        }
    }
}
