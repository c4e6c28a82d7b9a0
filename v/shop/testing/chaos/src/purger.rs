//! An operator who exports the wallets and purges the cluster, again and again, while faults strike.
//!
//! A command may fail during an outage. What matters is that the load's checks still pass, although
//! every byte of the store is rewritten all the time, and that the commands work again afterwards.

use std::path::PathBuf;
use std::process::Stdio;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use epochwright_local::Program;

use crate::promises::Promise;

const COMMANDS: [&[&str]; 2] = [&["export", "--entity", "wallet"], &["purge"]];
/// After the faults, up to three commands must finish within this time.
const TIMEOUT: Duration = Duration::from_secs(180);
const TICK: Duration = Duration::from_millis(100);

/// Dropping it ends the command that is running.
pub(crate) struct Purger {
    faults_ended: mpsc::Sender<Instant>,
    thread: JoinHandle<Purges>,
}

#[derive(Default)]
struct Purges {
    finished: usize,
    failed: usize,
    /// The command that was running when the faults ended came to an end, and then both succeeded.
    worked_afterwards: bool,
}

impl Purger {
    pub(crate) fn start(program: Program, dir: PathBuf) -> Self {
        let (faults_ended, news) = mpsc::channel();
        let thread = thread::spawn(move || {
            let (mut purges, mut ended, mut since_end) = (Purges::default(), None::<Instant>, 0);
            for words in COMMANDS.iter().cycle() {
                let began_afterwards = ended.is_some();
                let mut command = program.command();
                command
                    .args(*words)
                    .arg("--dir")
                    .arg(&dir)
                    .stdout(Stdio::null())
                    .stderr(Stdio::null());
                let Ok(mut child) = command.spawn() else { break };
                let status = loop {
                    let is_abandoned = match news.recv_timeout(TICK) {
                        Ok(time) => ended.replace(time).is_some(),
                        Err(error) => error == RecvTimeoutError::Disconnected,
                    };
                    if is_abandoned || ended.is_some_and(|time| time.elapsed() > TIMEOUT) {
                        drop(child.kill().and_then(|()| child.wait()));
                        return purges;
                    } else if let Ok(Some(status)) = child.try_wait() {
                        break status;
                    }
                };
                *(if status.success() { &mut purges.finished } else { &mut purges.failed }) += 1;
                since_end += usize::from(began_afterwards);
                if began_afterwards && (!status.success() || since_end == COMMANDS.len()) {
                    purges.worked_afterwards = status.success();
                    break;
                }
            }
            purges
        });
        Self { faults_ended, thread }
    }

    pub(crate) fn finish(self) -> Promise {
        self.faults_ended.send(Instant::now()).ok();
        let Purges { finished, failed, worked_afterwards: kept } =
            self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        let evidence = format!("{finished} commands finished, and {failed} failed");
        Promise { promise: "Export and purge work after the faults", kept, evidence }
    }
}
