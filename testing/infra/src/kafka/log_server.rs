//! Serves this node's log files to the other nodes, both while the node
//! waits and while Kafka runs.
//!
//! Kafka's own protocol would not work here. A broker answers nothing until a majority of the
//! controllers is up, and the node that asks is being kept out of that majority.
//!
//! Invariant: an inventory either shows every acknowledged record that the disk held when it was
//! requested, or fails. Files that change meanwhile can only make it fail.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use epochwright_local::folder::read_json;
use epochwright_local::wait_until;
use serde::{Deserialize, Serialize};

use super::leadership::Leadership;
use super::log::{CONTROLLERS, EPOCHS, Log, Part, is_part};
use super::{Password, Peer, damage, notes};
use crate::daemon::Lifetime;

/// How long either side may be silent.
const TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
const MAX_REQUEST_BYTES: u64 = 1024;

/// The file in which a controller stores its epoch and its vote, beside its log.
pub(super) const VOTE: &str = "quorum-state";

/// Kafka writes this file every few seconds. If it is missing, there is only less proof.
pub(super) const HIGH_WATERMARKS: &str = "replication-offset-checkpoint";

#[derive(Serialize, Deserialize)]
enum Request {
    DiskInventory,
    File { log: String, file: String, size: u64 },
}

/// What a disk holds. Logs are identified by their folder names: `TOPIC-PARTITION`.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct DiskInventory {
    pub(super) logs: BTreeMap<String, Log>,
    pub(super) last_led: BTreeMap<String, i32>,
    pub(super) topic_ids: BTreeMap<String, u128>,
    pub(super) voters: BTreeMap<usize, u128>,
    pub(super) election: Option<Election>,
}

/// The latest election that a controller knows of, in the form in which it stores it.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Election {
    pub(super) leader_epoch: i32,
    pub(super) leader_id: i32,
}

pub(super) struct LogServer {
    listener: TcpListener,
    data: PathBuf,
    /// If there is one, a line with it must precede each request.
    password: Option<Password>,
}

impl LogServer {
    pub(super) fn open(me: &Peer, data: PathBuf) -> anyhow::Result<LogServer> {
        let address = me.log_server().resolve()?;
        // The previous server may outlive its node while it waits for a silent client, so retry.
        let mut bound = Err(io::ErrorKind::AddrInUse.into());
        wait_until(3 * TIMEOUT, || {
            bound = TcpListener::bind(address);
            !bound.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse)
        });
        let listener = bound.with_context(|| format!("cannot listen on {address}"))?;
        listener.set_nonblocking(true)?;
        Ok(LogServer { listener, data, password: me.password.clone() })
    }

    pub(super) fn serve(&self, lifetime: &Lifetime) {
        thread::scope(|scope| {
            while lifetime.lasts() {
                match self.listener.accept() {
                    // After a failure, the client will ask again.
                    Ok((socket, _)) => _ = scope.spawn(move || self.answer(&socket)),
                    Err(_) => thread::sleep(ACCEPT_PAUSE),
                }
            }
        });
    }

    fn answer(&self, mut socket: &TcpStream) -> anyhow::Result<()> {
        socket.set_read_timeout(Some(TIMEOUT))?;
        socket.set_write_timeout(Some(TIMEOUT))?;
        let mut lines = BufReader::new(socket.take(MAX_REQUEST_BYTES)).lines();
        let mut line = || lines.next().unwrap_or(Ok(String::new()));
        if let Some(password) = &self.password {
            // Hashes are compared in constant time.
            let [given, right] =
                [&line()?, password.reveal()].map(|it| blake3::hash(it.as_bytes()));
            ensure!(given == right, "that is not the password");
        }
        match serde_json::from_str(&line()?)? {
            Request::DiskInventory => {
                // A large disk takes long to read. Spaces show progress, and JSON ignores them.
                let inventory = DiskInventory::take(&self.data, || socket.write_all(b" "));
                let inventory = inventory.map_err(|error| format!("{error:#}"));
                socket.write_all(&serde_json::to_vec(&inventory)?)?;
            }
            Request::File { log, file, size } => {
                ensure!(is_log(&log) && is_part(&file), "that file is not served");
                io::copy(&mut File::open(self.data.join(log).join(file))?.take(size), &mut socket)?;
            }
        }
        Ok(())
    }
}

impl DiskInventory {
    pub(super) fn take(
        data: &Path,
        mut progress: impl FnMut() -> io::Result<()>,
    ) -> anyhow::Result<DiskInventory> {
        let (mut inventory, mut leadership) = (DiskInventory::default(), Leadership::default());
        if !data.try_exists()? {
            return Ok(inventory);
        }
        let high_watermarks = noted_offsets(data, HIGH_WATERMARKS);
        for entry in fs::read_dir(data)?.collect::<Result<Vec<_>, _>>()? {
            let (folder, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
            if !is_log(&name) {
                continue;
            }
            let identify =
                || io::Result::Ok((folder.metadata()?.ino(), fs::read(folder.join(EPOCHS)).ok()));
            let (before, mut sent) = (identify()?, Ok(()));
            let confirmed = high_watermarks.get(&name).copied().unwrap_or(0);
            let has_gaps = damage::is_compacted(data, &name);
            let log = Log::read_with(&folder, confirmed, has_gaps, |file, bytes| {
                sent = progress();
                ensure!(sent.is_ok(), "the peer has gone");
                if name == CONTROLLERS { leadership.learn(file, bytes) } else { Ok(()) }
            });
            let log = log.and_then(|mut log| {
                log.is_damaged |= notes::find_in_log(&folder)?.is_some();
                Ok(log)
            });
            sent?;
            ensure!(identify()? == before, "{name} has just changed");
            let log = match log {
                Err(error) if is_not_found(&error) => bail!("{name} has just changed: {error:#}"),
                // What cannot be read is lost. That must not keep the other disks waiting.
                log => log.unwrap_or_else(|_| Log::unreadable()),
            };
            inventory.logs.insert(name, log);
        }
        (inventory.last_led, inventory.topic_ids) = (leadership.last_led(), leadership.topic_ids());
        (inventory.voters, inventory.election) = (leadership.voters, election(data));
        Ok(inventory)
    }
}

fn is_not_found(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::NotFound)
}

/// The latest election that the controller with this disk knows of, if that can be read.
pub(super) fn election(data: &Path) -> Option<Election> {
    read_json(&data.join(CONTROLLERS).join(VOTE)).ok().flatten()
}

/// Reads a file in which Kafka notes an offset for each log.
pub(super) fn noted_offsets(data: &Path, file: &str) -> BTreeMap<String, i64> {
    let notes = fs::read(data.join(file)).unwrap_or_default();
    let entry = |line: &str| {
        let (partition, offset) = line.rsplit_once(' ')?;
        Some((partition.replace(' ', "-"), offset.parse().ok()?))
    };
    String::from_utf8_lossy(&notes).lines().filter_map(entry).collect()
}

pub(super) fn is_log(name: &str) -> bool {
    let index = name.rsplit_once('-').map(|(_, index)| index.parse::<u32>());
    !name.contains('/') && index.is_some_and(|index| index.is_ok())
}

pub(super) fn inventory(peer: &Peer) -> anyhow::Result<DiskInventory> {
    let inventory: Result<DiskInventory, String> =
        serde_json::from_slice(&ask(peer, &Request::DiskInventory, TIMEOUT)?)?;
    let inventory = inventory.map_err(|error| anyhow!(error))?;
    let is_sound = |(name, log): (&String, &Log)| {
        is_log(name) && log.parts.iter().all(|part| is_part(&part.file))
    };
    ensure!(inventory.logs.iter().all(is_sound), "it names files that are no part of a log");
    Ok(inventory)
}

pub(super) fn borrow(peer: &Peer, log: &str, part: &Part) -> anyhow::Result<Vec<u8>> {
    let (file, size) = (part.file.clone(), part.size as u64);
    let bytes =
        ask(peer, &Request::File { log: log.to_owned(), file: file.clone(), size }, TIMEOUT)?;
    ensure!(Part::new(file, &bytes) == *part, "{} has changed at {peer}", part.file);
    Ok(bytes)
}

fn ask(peer: &Peer, request: &Request, timeout: Duration) -> anyhow::Result<Vec<u8>> {
    let mut socket = peer.log_server().connect(timeout)?;
    if let Some(password) = &peer.password {
        writeln!(socket, "{}", password.reveal())?;
    }
    socket.write_all((serde_json::to_string(request)? + "\n").as_bytes())?;
    let mut answer = Vec::new();
    socket.read_to_end(&mut answer)?;
    Ok(answer)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;
    use crate::daemon::kill_with_parent;

    /// Until a child process execs, it holds every socket of its parent.
    #[test]
    fn opens_while_other_threads_start_programs() {
        let start_programs = |lifetime: &Lifetime| {
            while lifetime.lasts() {
                kill_with_parent(&mut Command::new("true")).status().unwrap();
            }
        };
        Lifetime::during(start_programs, || {
            for host in 0..50_000 {
                let me = format!("127.{}.{}.3:12000", host / 256, host % 256).parse().unwrap();
                LogServer::open(&me, PathBuf::new()).unwrap();
            }
        });
    }
}
