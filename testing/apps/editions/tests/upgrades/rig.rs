//! A cluster of the first edition, and clients that count.

use std::fs;
use std::io::{BufRead, BufReader, Lines};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use epochwright_infra::Cluster;
use epochwright_local::{Process, http_client};
use serde_json::{Value, json};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(120);
pub(crate) const OPTIONS: &[&str] = &["--workers", "2", "--partitions", "8", "--no-restart"];

pub(crate) struct Rig {
    pub cluster: Cluster,
    pub client: Client,
    dir: TempDir,
}

/// A process that ends with the test.
pub(crate) struct Started(pub Child);

impl Drop for Started {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// A command, and its output.
pub(crate) struct Running {
    process: Started,
    said: Lines<BufReader<ChildStdout>>,
}

impl Running {
    pub(crate) fn await_line(&mut self, text: &str) {
        assert!(self.said.any(|line| line.unwrap().contains(text)), "it never said {text}");
    }

    pub(crate) fn finish(mut self) -> Result<(), String> {
        let status = eventually("the command to end", || self.process.0.try_wait().unwrap());
        let error = std::io::read_to_string(self.process.0.stderr.take().unwrap()).unwrap();
        if status.success() { Ok(()) } else { Err(error) }
    }
}

impl Rig {
    pub(crate) fn start() -> Self {
        Self::start_with(&[])
    }

    pub(crate) fn start_with(environment: &[(&str, &str)]) -> Self {
        // A program identifies itself by its real path, and `target` may be a link.
        let parent = fs::canonicalize(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let dir = tempfile::tempdir_in(parent).unwrap();
        for edition in ["first", "second", "flawed", "forgetful", "reverted", "dying"] {
            fs::hard_link(env!("CARGO_BIN_EXE_editions"), dir.path().join(edition)).unwrap();
        }
        let cluster =
            Cluster::start_with(&dir.path().join("first"), dir.path(), OPTIONS, environment)
                .unwrap();
        Self { client: Client(cluster.manifest().gateways[0].clone()), cluster, dir }
    }

    pub(crate) fn program(&self, edition: &str) -> PathBuf {
        self.dir.path().join(edition)
    }

    /// The copy of this edition, which must be the only one that `up` has kept.
    pub(crate) fn only_copy(&self, edition: &str) -> PathBuf {
        let builds = fs::read_dir(self.dir.path().join("builds")).unwrap();
        let copies = Vec::from_iter(builds.map(|build| build.unwrap().path().join(edition)));
        assert!(copies.len() == 1 && copies[0].exists(), "{copies:?}");
        copies[0].clone()
    }

    pub(crate) fn process(&self, name: &str) -> &Process {
        self.cluster.manifest().process(name).unwrap()
    }

    /// Runs an upgrade, and returns its output or its error.
    pub(crate) fn upgrade(&self, edition: &str) -> Result<String, String> {
        self.run(edition, &["upgrade"])
    }

    pub(crate) fn run(&self, edition: &str, words: &[&str]) -> Result<String, String> {
        let mut command = Command::new(self.program(edition));
        let output = command.args(words).arg("--dir").arg(self.dir.path()).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    /// Starts a command as for separately started nodes.
    pub(crate) fn begin(&self, edition: &str, subcommand: &str) -> Running {
        let [log, store] =
            ["--log", "--store"].map(|it| self.process("worker-0").option(it).unwrap());
        self.begin_with(edition, &[subcommand, "--log", log, "--store", store])
    }

    pub(crate) fn begin_with(&self, edition: &str, words: &[&str]) -> Running {
        let mut command = Command::new(self.program(edition));
        command.args(words).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut process = Started(command.spawn().unwrap());
        Running { said: BufReader::new(process.0.stdout.take().unwrap()).lines(), process }
    }

    /// Drains the cluster, and waits until the workers have quiesced.
    pub(crate) fn hold(&self) -> Running {
        let mut drain = self.begin("first", "drain");
        drain.await_line("have quiesced");
        drain
    }

    /// Starts a worker beside those of `up`, as a container would: with an address of its own.
    pub(crate) fn add_worker(&self, edition: &str, number: u8) -> Started {
        let (name, mut command) = (format!("added-{number}"), Command::new(self.program(edition)));
        command.args(["worker", "--name", &name, "--listen", &format!("127.0.1.{number}:0")]);
        for option in ["--log", "--store", "--coordinators"] {
            command.args([option, self.process("worker-0").option(option).unwrap()]);
        }
        command.arg("--data-dir").arg(self.dir.path().join(&name));
        command.arg("--log-file").arg(self.dir.path().join(name + ".log"));
        Started(command.env("EPOCHWRIGHT_MACHINE", "host").spawn().unwrap())
    }

    /// Waits until an added worker has logged `text`.
    pub(crate) fn await_log(&self, number: u8, text: &str) {
        let log = || fs::read_to_string(self.dir.path().join(format!("added-{number}.log"))).ok();
        eventually(text, || log()?.contains(text).then_some(()));
    }

    pub(crate) fn replace_workers(&self, edition: &str) -> [Started; 2] {
        let names = ["worker-0", "worker-1"];
        names.iter().for_each(|name| self.cluster.kill(name).unwrap());
        names.map(|name| {
            let arguments = &self.process(name).command[1..];
            Started(Command::new(self.program(edition)).args(arguments).spawn().unwrap())
        })
    }

    /// Starts one more gateway, which `up` does not replace.
    pub(crate) fn add_gateway(&self, edition: &str) -> (Started, Client) {
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
        let log = self.process("worker-0").option("--log").unwrap();
        let mut command = Command::new(self.program(edition));
        command.args(["gateway", "--log", log, "--listen", &address]);
        (Started(command.spawn().unwrap()), Client(format!("http://{address}")))
    }

    pub(crate) fn worker_logs(&self) -> String {
        let log = |name| fs::read_to_string(&self.process(name).log_file).unwrap();
        log("worker-0") + &log("worker-1")
    }
}

#[derive(Clone)]
pub(crate) struct Client(String);

impl Client {
    /// The response's status, or `None` if there is none.
    pub(crate) fn is_ready(&self) -> Option<bool> {
        let response = http_client(TIMEOUT).get(format!("{}/readyz", self.0)).send();
        Some(response.ok()?.status().is_success())
    }

    /// Sends a call once, and returns its reply if that is final.
    pub(crate) fn attempt(
        &self,
        id: &str,
        key: &str,
        function: &str,
        args: &Value,
    ) -> Option<Value> {
        let call =
            json!({"id": id, "entity": "counter", "key": key, "function": function, "args": args});
        let request = http_client(Duration::from_secs(1)).post(format!("{}/v1/batch", self.0));
        let response = request.body(call.to_string()).send().ok()?.error_for_status().ok()?;
        let reply: Value = response.text().ok()?.parse().ok()?;
        (reply["outcome"] != "retry").then_some(reply)
    }

    pub(crate) fn call(&self, id: &str, key: &str, function: &str, args: &Value) -> Value {
        eventually("a final reply", || self.attempt(id, key, function, args))
    }

    /// Adds to a counter. Returns the count, and the edition that incremented it.
    pub(crate) fn add(&self, id: &str, key: &str) -> (u64, u8) {
        let reply = self.call(id, key, "add", &json!({}));
        serde_json::from_value(reply["result"].clone()).unwrap_or_else(|_| panic!("{reply}"))
    }

    /// Starts clients that add to one counter without a break.
    pub(crate) fn load(&self) -> Load {
        let stop = Arc::new(AtomicBool::new(false));
        let run = |n| {
            let (client, stop) = (self.clone(), Arc::clone(&stop));
            thread::spawn(move || {
                let turns = (0..).take_while(|_| !stop.load(Ordering::Relaxed));
                turns.map(|turn| client.add(&format!("{n}-{turn}"), "busy")).collect()
            })
        };
        let load = Load { client: self.clone(), clients: (0..8).map(run).collect(), stop };
        let mut probes = (0..).map(|n| self.add(&format!("probe-{n}"), "quiet"));
        probes.nth(10);
        load
    }
}

pub(crate) struct Load {
    client: Client,
    clients: Vec<JoinHandle<Vec<(u64, u8)>>>,
    stop: Arc<AtomicBool>,
}

impl Load {
    /// Checks that every call counted once. Returns the editions in order, each with its calls.
    pub(crate) fn finish(self) -> Vec<(u8, usize)> {
        self.stop.store(true, Ordering::Relaxed);
        let mut results = Vec::from_iter(self.clients.into_iter().flat_map(|c| c.join().unwrap()));
        results.push(self.client.add("last", "busy"));
        results.sort_unstable();
        assert!(
            results.iter().map(|(count, _)| *count).eq(1..=results.len() as u64),
            "{results:?}"
        );
        results.chunk_by(|a, b| a.1 == b.1).map(|run| (run[0].1, run.len())).collect()
    }
}

pub(crate) fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(outcome) = attempt() {
            return outcome;
        }
        assert!(start.elapsed() < TIMEOUT, "waited {TIMEOUT:?} for {what}");
        thread::sleep(Duration::from_millis(20));
    }
}
