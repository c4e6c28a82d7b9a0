//! Three real Kafka nodes, started by the launcher that users run, and the harm a test can do them.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_local::kafka::{self, KafkaArgs};
use epochwright_local::tools::{self, Tools};
use epochwright_log::{LogAddress, connect};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
use rdkafka::ClientConfig;
use rdkafka::admin::AdminClient;
use rdkafka::client::DefaultClientContext;
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::free_address;

/// Kafka's failure detection is set for a machine that is not overloaded, so each cluster gets
/// about eight cores.
static TURNS: std::sync::LazyLock<Semaphore> = std::sync::LazyLock::new(|| {
    Semaphore::new(std::thread::available_parallelism().unwrap().get().div_ceil(8))
});

const PATIENCE: Duration = Duration::from_secs(120);

pub(crate) const ALL: [usize; 3] = [0, 1, 2];

pub(crate) struct KafkaCluster {
    brokers: Vec<String>,
    nodes: [Arc<Mutex<Node>>; 3],
    dir: TempDir,
    _turn: SemaphorePermit<'static>,
}

enum Node {
    Down,
    Launching,
    Running(Child),
}

impl KafkaCluster {
    pub(crate) async fn start() -> KafkaCluster {
        kafka::install(&tools::default_dir()).unwrap();
        let _turn = TURNS.acquire().await.unwrap();
        let brokers = ALL.map(|_| free_address()).to_vec();
        let nodes = ALL.map(|_| Arc::new(Mutex::new(Node::Down)));
        let cluster = KafkaCluster { brokers, nodes, dir: TempDir::new().unwrap(), _turn };
        ALL.into_iter().for_each(|node| cluster.launch(node));
        let started = timeout(PATIENCE, connect(&cluster.address("test"))).await;
        started.expect("Kafka did not start").unwrap();
        cluster
    }

    pub(crate) fn address(&self, prefix: &str) -> LogAddress {
        LogAddress::Kafka { brokers: self.brokers.clone(), prefix: prefix.to_owned() }
    }

    pub(crate) fn admin(&self) -> AdminClient<DefaultClientContext> {
        ClientConfig::new().set("bootstrap.servers", self.brokers.join(",")).create().unwrap()
    }

    fn folder(&self, node: usize) -> PathBuf {
        self.dir.path().join(format!("kafka-{node}"))
    }

    /// Returns at once, because the launcher may have to wait for the other nodes.
    pub(crate) fn launch(&self, node_id: usize) {
        let peers = self.brokers.iter().map(|broker| broker.parse().unwrap()).collect();
        let (dir, tools) = (self.folder(node_id), Tools { dir: tools::default_dir() });
        let output = File::options().create(true).append(true).open(dir.with_extension("log"));
        let (output, node) = (output.unwrap(), self.nodes[node_id].clone());
        *node.lock() = Node::Launching;
        std::thread::spawn(move || {
            let mut java = kafka::prepare(&KafkaArgs { dir, node_id, peers, tools }).unwrap();
            java.stdout(output.try_clone().unwrap()).stderr(output);
            let mut node = node.lock();
            if matches!(*node, Node::Launching) {
                *node = Node::Running(java.spawn().unwrap());
            }
        });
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
        for &node in nodes {
            let was = std::mem::replace(&mut *self.nodes[node].lock(), Node::Down);
            if let Node::Running(mut java) = was {
                java.wait().unwrap();
            }
        }
    }

    pub(crate) fn wipe(&self, node: usize) {
        fs::remove_dir_all(self.folder(node)).unwrap();
    }

    /// Copies a node's folder while the node stands still, as a snapshot of its disk would.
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

    /// Waits until all three nodes hold every partition, and returns the control stream's leader.
    pub(crate) async fn await_health(&self) -> usize {
        let (admin, start) = (self.admin(), Instant::now());
        loop {
            assert!(start.elapsed() < PATIENCE, "a replica did not catch up");
            tokio::time::sleep(Duration::from_millis(100)).await;
            let fetch = || admin.inner().fetch_metadata(None, Duration::from_secs(1));
            let Ok(metadata) = tokio::task::block_in_place(fetch) else { continue };
            let mut partitions = metadata.topics().iter().flat_map(|topic| topic.partitions());
            let control = metadata.topics().iter().find(|topic| topic.name().ends_with("control"));
            if let Some(control) = control
                && partitions.all(|partition| partition.isr().len() == 3)
                && ALL.iter().all(|&node| std::net::TcpStream::connect(&self.brokers[node]).is_ok())
            {
                return control.partitions()[0].leader() as usize;
            }
        }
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
