//! A cluster of the rogue application in which dead nodes are not restarted, and a client for it.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use epochwright_infra::Cluster;
use epochwright_local::{Process, http_client};
use serde_json::{Value, json};
use tempfile::TempDir;

const WAIT_LIMIT: Duration = Duration::from_secs(120);
const NO_HELPERS: (&str, &str) = ("EPOCHWRIGHT_HELPERS", "0");
const TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Rig {
    pub cluster: Cluster,
    pub client: Client,
    revived: Vec<Started>,
    dir: TempDir,
}

#[derive(Clone)]
pub(crate) struct Client(String);

/// A worker that a test started with options of its own.
pub(crate) struct Started(pub Child);

impl Rig {
    pub(crate) fn start(workers: usize) -> Self {
        Self::start_with(workers, &[])
    }

    /// For a vice that must strike the worker itself.
    pub(crate) fn without_helpers(workers: usize) -> Self {
        Self::start_program(env!("CARGO_BIN_EXE_rogue"), workers, &[], &[NO_HELPERS])
    }

    /// Starts a dead worker again, without helpers.
    pub(crate) fn revive(&mut self, name: &str) {
        let worker = Started::by(self.command(name).env_clear().envs([NO_HELPERS]));
        self.revived.push(worker);
    }

    pub(crate) fn start_with(workers: usize, more_options: &[&str]) -> Self {
        Self::start_program(env!("CARGO_BIN_EXE_rogue"), workers, more_options, &[])
    }

    pub(crate) fn start_program(
        program: &str,
        workers: usize,
        more_options: &[&str],
        environment: &[(&str, &str)],
    ) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let options = ["--workers", &workers.to_string(), "--partitions", "8", "--no-restart"];
        let options = [&options, more_options].concat();
        let cluster = Cluster::start_with(program, dir.path(), &options, environment).unwrap();
        Self {
            client: Client(cluster.manifest().gateways[0].clone()),
            cluster,
            revived: Vec::new(),
            dir,
        }
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub(crate) fn process(&self, name: &str) -> &Process {
        self.cluster.manifest().process(name).unwrap()
    }

    pub(crate) fn command(&self, name: &str) -> Command {
        let (program, arguments) = self.process(name).command.split_first().unwrap();
        let mut command = Command::new(program);
        command.args(arguments);
        command
    }

    pub(crate) fn log(&self, name: &str) -> String {
        fs::read_to_string(&self.process(name).log_file).unwrap()
    }

    /// Starts a node that must stop by itself, and returns its final output.
    pub(crate) fn final_output(&self, name: &str, command: &mut Command) -> String {
        let (before, mut node) = (self.log(name).len(), Started::by(command));
        assert!(!eventually("it to stop", || node.0.try_wait().unwrap()).success());
        self.log(name)[before..].split_once("error: ").unwrap().1.into()
    }

    /// Waits until all that has been answered is in a checkpoint.
    pub(crate) fn await_checkpoint(&self) {
        let epoch =
            self.client.call(&format!("{:?}", Instant::now()), "", "time")["position"][0].as_u64();
        eventually("a checkpoint", || {
            (self.client.status()?["checkpoint_epoch"].as_u64() >= epoch).then_some(())
        });
    }
}

impl Started {
    pub(crate) fn by(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }
}

impl Drop for Started {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

pub(crate) fn line(id: &str, key: &str, function: &str, args: Value) -> Value {
    json!({"id": id, "entity": "rogue", "key": format!("k{key}"), "function": function, "args": args})
}

impl Client {
    /// Sends the lines once, and returns their replies if all are final.
    pub(crate) fn attempt(&self, lines: &[Value]) -> Option<Vec<Value>> {
        let body = String::from_iter(lines.iter().map(|line| format!("{line}\n")));
        let request = http_client(TIMEOUT).post(format!("{}/v1/batch", self.0));
        let text = request.body(body).send().ok()?.error_for_status().ok()?.text().ok()?;
        let replies: Vec<Value> = text.lines().map(|reply| reply.parse().unwrap()).collect();
        let to = |line: &Value| replies.iter().find(|reply| reply["id"] == line["id"]).cloned();
        lines.iter().map(|line| to(line).filter(|reply| reply["outcome"] != "retry")).collect()
    }

    pub(crate) fn insist(&self, lines: &[Value]) -> Vec<Value> {
        eventually("final replies", || self.attempt(lines))
    }

    pub(crate) fn call(&self, id: &str, key: &str, function: &str) -> Value {
        self.insist(&[line(id, key, function, json!({}))]).remove(0)
    }

    pub(crate) fn status(&self) -> Option<Value> {
        get(&format!("{}/v1/status", self.0))?.parse().ok()
    }

    pub(crate) fn await_workers(&self, count: usize) {
        eventually("workers", || {
            (self.status()?["workers"].as_array()?.len() == count).then_some(())
        });
    }
}

pub(crate) fn get(url: &str) -> Option<String> {
    epochwright_infra::get(url, TIMEOUT).ok()
}

pub(crate) fn signal(pid: impl ToString, name: &str) {
    let pid = nix::unistd::Pid::from_raw(pid.to_string().parse().unwrap());
    nix::sys::signal::kill(pid, name.parse::<nix::sys::signal::Signal>().unwrap()).unwrap();
}

pub(crate) fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(outcome) = attempt() {
            return outcome;
        }
        assert!(start.elapsed() < WAIT_LIMIT, "waited {WAIT_LIMIT:?} for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
