//! Three replicas of the embedded log as processes, and what a test can do to them.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use epochwright_log::embedded::witness_path;
use epochwright_log::{Log, LogAddress, ReplicaState, connect};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::{TempDir, tempdir};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use crate::bad_machine::{build_faults, eventually};
use crate::free_address;
use crate::slow_link::SlowLink;

pub(crate) struct Replicas {
    dir: TempDir,
    pub(crate) addresses: [String; 3],
    pub(crate) servers: [Option<Child>; 3],
}

impl Replicas {
    pub(crate) fn stopped() -> Replicas {
        let (dir, addresses) = (tempdir().unwrap(), [(); 3].map(|()| free_address()));
        build_faults(&dir.path().join("faults.so"));
        Replicas { dir, addresses, servers: Default::default() }
    }

    pub(crate) async fn start() -> Replicas {
        let mut replicas = Replicas::stopped();
        (0..3).for_each(|number| replicas.run(number));
        replicas.await_health().await;
        replicas
    }

    pub(crate) fn address(&self) -> LogAddress {
        LogAddress::Embedded(self.addresses.join(","))
    }

    pub(crate) async fn client(&self) -> Arc<dyn Log> {
        let address = self.address();
        timeout(Duration::from_secs(60), connect(&address)).await.expect("a leader").unwrap()
    }

    fn machine(&self, number: usize) -> PathBuf {
        let machine = self.dir.path().join(&self.addresses[number]);
        fs::create_dir_all(&machine).unwrap();
        machine
    }

    /// A place for a log's folder that no replica has used.
    pub(crate) fn spare_folder(&self) -> PathBuf {
        self.dir.path().join("spare/log")
    }

    pub(crate) fn folder(&self, number: usize) -> PathBuf {
        self.machine(number).join("log")
    }

    /// A process with a command line of its own, on a machine without faults.
    pub(crate) fn spawn(listen: &str, replicas: &[String], number: usize, folder: &Path) -> Child {
        Replicas::listening(listen, replicas, number, folder).spawn().unwrap()
    }

    fn listening(listen: &str, replicas: &[String], number: usize, folder: &Path) -> Command {
        let mut server = freezable(env!("CARGO_BIN_EXE_embedded-log"));
        server.args(["--listen", listen, "--replicas", &replicas.join(",")]);
        server.args(["--replica", &number.to_string(), "--dir"]).arg(folder);
        server.kill_on_drop(true);
        server
    }

    pub(crate) fn run(&mut self, number: usize) {
        self.run_with(number, &[]);
    }

    pub(crate) fn run_with(&mut self, number: usize, options: &[&str]) {
        self.servers[number] = Some(self.command(number).args(options).spawn().unwrap());
    }

    /// Returns the file to which it logs.
    pub(crate) fn run_with_output(&mut self, number: usize) -> PathBuf {
        let output = self.machine(number).join("output");
        let server = self.command(number).env("EMBEDDED_LOG_OUTPUT", &output).spawn().unwrap();
        self.servers[number] = Some(server);
        output
    }

    fn command(&self, number: usize) -> Command {
        let mut server = freezable(env!("CARGO_BIN_EXE_embedded-log"));
        server.args(["--listen", &self.addresses[number], "--replicas", &self.addresses.join(",")]);
        server.arg("--dir").arg(self.folder(number));
        self.with_faults(number, &mut server).kill_on_drop(true);
        server
    }

    fn with_faults<'a>(&self, number: usize, server: &'a mut Command) -> &'a mut Command {
        server
            .env("LD_PRELOAD", self.dir.path().join("faults.so"))
            .env("FAULTS", self.machine(number))
    }

    /// Three replicas that reach each other, and are reached, only through `link`.
    pub(crate) async fn start_behind(link: &SlowLink) -> Replicas {
        Replicas::start_behind_each([link; 3]).await
    }

    /// Each is reached only through its own link.
    pub(crate) async fn start_behind_each(links: [&SlowLink; 3]) -> Replicas {
        let mut replicas = Replicas::stopped();
        for (number, link) in links.into_iter().enumerate() {
            let (listen, addresses) = (free_address(), &replicas.addresses);
            link.forward(&addresses[number], &listen).await;
            let mut server =
                Replicas::listening(&listen, addresses, number, &replicas.folder(number));
            replicas.servers[number] =
                Some(replicas.with_faults(number, &mut server).spawn().unwrap());
        }
        replicas.await_health().await;
        replicas
    }

    pub(crate) async fn kill(&mut self, number: usize) {
        let mut server = self.servers[number].take().unwrap();
        assert_eq!(server.try_wait().unwrap(), None, "replica {number} has stopped by itself");
        server.kill().await.unwrap();
    }

    /// Kills the replica, and takes from its machine what a reboot takes.
    pub(crate) async fn switch_off(&mut self, number: usize) {
        self.kill(number).await;
        fs::remove_file(witness_path(&self.folder(number))).ok();
    }

    pub(crate) async fn lose_disk(&mut self, number: usize) {
        self.kill(number).await;
        fs::remove_dir_all(self.folder(number)).unwrap();
    }

    pub(crate) fn signal(&self, number: usize, signal: Signal) {
        kill(pid(self.servers[number].as_ref().unwrap()), signal).unwrap();
    }

    /// Switches one of the faults of `bad_machine.c`.
    pub(crate) fn set(&self, number: usize, fault: &str, is_on: bool) {
        let path = self.machine(number).join(fault);
        if is_on { fs::write(path, "") } else { fs::remove_file(path) }.unwrap();
    }

    /// Waits until all three are up to date. Returns the leader, and then the followers.
    pub(crate) async fn await_health(&self) -> [usize; 3] {
        let (log, mut leader) = (self.client().await, None);
        eventually("three healthy replicas", async || {
            let replicas = log.replicas();
            leader = replicas.iter().position(|replica| replica.state == ReplicaState::Leader);
            leader.is_some() && replicas.iter().all(|replica| replica.state.is_healthy())
        })
        .await;
        [0, 1, 2].map(|step| (leader.unwrap() + step) % 3)
    }

    /// Long enough for many elections.
    pub(crate) async fn assert_no_leader(&self) {
        sleep(Duration::from_millis(500)).await;
        let address = self.address();
        assert!(
            timeout(Duration::from_secs(2), connect(&address)).await.is_err(),
            "one was elected"
        );
    }
}

impl Drop for Replicas {
    fn drop(&mut self) {
        self.servers = Default::default();
        for machine in fs::read_dir(&self.dir).unwrap() {
            fs::remove_file(witness_path(&machine.unwrap().path().join("log"))).ok();
        }
    }
}

/// A program that a test may freeze. It has its own process group, since the kernel hangs up on a frozen
/// member of the test's group when the shell that started the test exits. So it dies with the test's thread.
pub(crate) fn freezable(program: &str) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL", program]).process_group(0);
    command
}

pub(crate) fn pid(server: &Child) -> Pid {
    Pid::from_raw(server.id().unwrap() as i32)
}

pub(crate) fn copy(from: &Path, to: &Path) {
    fs::remove_dir_all(to).ok();
    assert!(
        std::process::Command::new("cp").arg("-a").args([from, to]).status().unwrap().success()
    );
}

/// The files under `path` that contain `bytes`.
pub(crate) fn files_with(path: &Path, bytes: &[u8]) -> Vec<PathBuf> {
    let has_them = |contents: Vec<u8>| contents.windows(bytes.len()).any(|it| it == bytes);
    match path.read_dir() {
        Ok(entries) => entries.flatten().flat_map(|it| files_with(&it.path(), bytes)).collect(),
        Err(_) => Vec::from_iter(fs::read(path).is_ok_and(has_them).then(|| path.to_owned())),
    }
}
