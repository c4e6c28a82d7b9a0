//! The process group of the nodes, for an `up` without a terminal.
//!
//! Scripts, `timeout` and `kill %1` signal a whole process group. If the nodes were in that of `up`,
//! SIGTERM would end the log before the last checkpoint. So they have a group of their own. But whoever
//! kills the group of `up` outright means the nodes too, and no process can pass on SIGKILL.
//!
//! So two shells wait on pipes. The *canary* stays in the group of `up`, and ignores the signals that
//! `up` catches. The *leader* of the nodes' group kills that group once the canary has gone. The canary
//! also ends when `up` and all its nodes have, so killing only `up` still leaves the nodes running.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicI32, Ordering};

use crate::interrupt;

/// The group's ID, or 0 if this process has made none.
static ID: AtomicI32 = AtomicI32::new(0);

/// While this exists, new nodes join the group.
pub(crate) struct NodeGroup {
    shells: [Child; 2],
    /// The canary's input, which every node inherits and none writes.
    _inherited: OwnedFd,
}

impl NodeGroup {
    pub(crate) fn create() -> io::Result<Self> {
        let shell = |script| {
            let mut command = Command::new("/bin/sh");
            command.args(["-c", script]).stdout(Stdio::null()).stderr(Stdio::null());
            command
        };
        let ((from_nodes, to_canary), (from_canary, to_leader)) = (io::pipe()?, io::pipe()?);
        let canary =
            shell("trap '' INT TERM; read _").stdin(from_nodes).stdout(to_leader).spawn()?;
        let leader = shell("read _; kill -KILL 0").stdin(from_canary).process_group(0).spawn()?;
        // Unlike the original, a duplicate stays open in children.
        let _inherited = nix::unistd::dup(&to_canary)?;
        ID.store(leader.id().cast_signed(), Ordering::Relaxed);
        Ok(Self { shells: [leader, canary], _inherited })
    }
}

impl Drop for NodeGroup {
    fn drop(&mut self) {
        ID.store(0, Ordering::Relaxed);
        for shell in &mut self.shells {
            let _ = shell.kill().and_then(|()| shell.wait());
        }
    }
}

/// Keeps a new node from the signals that ask `up` to stop, which then stops the nodes in order.
pub(crate) fn shield(node: &mut Command) {
    let id = ID.load(Ordering::Relaxed);
    if id != 0 || interrupt::is_interactive() {
        node.process_group(id);
    }
}
