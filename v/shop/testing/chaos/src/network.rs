//! A private network for the cluster, whose links can be cut and delayed.
//!
//! Each node gets a namespace, joined by a veth pair to a router. The router is an unnamed
//! namespace that this process moves into, along with the clients and `up`. It has no outside
//! route, so no packet reaches the machine's network, and its links and rules disappear with the
//! process. Only the nodes' namespaces have names and need to be deleted.

use std::collections::BTreeSet;
use std::fmt::Write as _;
use std::io::Write as _;
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use nix::sched::{CloneFlags, unshare};

use crate::delay;

const ROUTER: Ipv4Addr = Ipv4Addr::new(10, 213, 0, 1);
const SUBNET: &str = "10.213.0.0/16";
const MTU: u16 = 9000;
/// A namespace's name is this prefix, the owner's process ID and the node's name.
const NAMESPACE_PREFIX: &str = "epochwright-";
/// The routing table that leads into the delay line.
const DELAY_TABLE: u32 = 100;
/// The first ephemeral port in a new namespace. Nodes listen below it.
const FIRST_PICKED_PORT: u16 = 32768;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Ports {
    All,
    Listening,
}

pub(crate) struct Network {
    nodes: Vec<String>,
}

impl Network {
    /// Moves this thread, and all that it starts from now on, into the router's namespace.
    /// An error says what is missing.
    pub(crate) fn enter() -> anyhow::Result<Self> {
        for (program, flag) in [("ip", "-Version"), ("nft", "--version")] {
            ensure!(
                Command::new(program).arg(flag).output().is_ok(),
                "they need `{program}`; install the packages iproute2 and nftables"
            );
        }
        ensure!(Path::new("/dev/net/tun").exists(), "they need /dev/net/tun");
        unshare(CloneFlags::CLONE_NEWNET).context("they need root, for network namespaces")?;
        delete_orphans();
        Ok(Self { nodes: Vec::new() })
    }

    /// Makes a host for each node, and returns the options that tell `up` of them.
    pub(crate) fn build(&mut self, nodes: Vec<String>) -> anyhow::Result<Vec<String>> {
        self.nodes = nodes;
        // Delayed packets come back in through a different link than their sender's.
        for (setting, value) in
            [("ip_forward", "1"), ("conf/all/rp_filter", "0"), ("conf/default/rp_filter", "0")]
        {
            std::fs::write(Path::new("/proc/sys/net/ipv4").join(setting), value)?;
        }
        delay::start(MTU)?;
        ip(&format!("link set lo up\nroute add default dev {} table {DELAY_TABLE}", delay::LINK))?;
        // The namespaces are beyond loopback, but nothing outside them can connect.
        let mut options = vec!["--insecure".to_owned()];
        for node in &self.nodes {
            let (namespace, link, address) = (namespace(node), self.link(node), self.address(node));
            ip(&format!(
                "netns add {namespace}
                 link add name {link} mtu {MTU} type veth peer name eth0 mtu {MTU} netns {namespace}
                 address add {ROUTER}/32 dev {link}
                 link set {link} up
                 route add {address}/32 dev {link}"
            ))?;
            let inside = format!(
                "link set lo up
                 address add {address}/32 dev eth0
                 link set eth0 up
                 route add {SUBNET} via {ROUTER} dev eth0 onlink"
            );
            feed("ip", &["-netns", &namespace, "-batch", "-"], &inside)?;
            options.extend(["--host".to_owned(), format!("{node}={address}@{namespace}")]);
        }
        self.drop_only(&BTreeSet::new())?;
        Ok(options)
    }

    /// Silently drops the packets from the first node to those ports of the second, and no others.
    pub(crate) fn drop_only(&self, paths: &BTreeSet<(&str, &str, Ports)>) -> anyhow::Result<()> {
        let mut script = "add table ip chaos
             add chain ip chaos cuts { type filter hook forward priority 0; }
             flush chain ip chaos cuts\n"
            .to_owned();
        for (from, to, ports) in paths {
            let (from, to) = (self.address(from), self.address(to));
            write!(script, "add rule ip chaos cuts ip saddr {from} ip daddr {to}")?;
            if *ports == Ports::Listening {
                write!(script, " th dport lt {FIRST_PICKED_PORT}")?;
            }
            writeln!(script, " drop")?;
        }
        feed("nft", &["--file", "-"], &script)
    }

    /// Starts or stops sending a node's packets through the delay line.
    pub(crate) fn set_delayed(&self, node: &str, delayed: bool) -> anyhow::Result<()> {
        let verb = if delayed { "add" } else { "delete" };
        ip(&format!("rule {verb} iif {} table {DELAY_TABLE}", self.link(node)))
    }

    fn index(&self, node: &str) -> usize {
        self.nodes.iter().position(|name| name == node).expect("every node has a host")
    }

    fn address(&self, node: &str) -> Ipv4Addr {
        Ipv4Addr::from_bits(ROUTER.to_bits() + 1 + self.index(node) as u32)
    }

    fn link(&self, node: &str) -> String {
        format!("node{}", self.index(node))
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        for node in &self.nodes {
            let _ = ip(&format!("netns delete {}", namespace(node)));
        }
    }
}

fn namespace(node: &str) -> String {
    format!("{NAMESPACE_PREFIX}{}-{node}", std::process::id())
}

/// Deletes the namespaces of runs that were killed outright.
fn delete_orphans() {
    for entry in std::fs::read_dir("/run/netns").into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        let owner = name.strip_prefix(NAMESPACE_PREFIX).and_then(|rest| rest.split_once('-'));
        let owner = owner.and_then(|(pid, _)| pid.parse::<u32>().ok());
        if owner.is_some_and(|pid| !Path::new(&format!("/proc/{pid}")).exists()) {
            let _ = ip(&format!("netns delete {name}"));
        }
    }
}

fn ip(script: &str) -> anyhow::Result<()> {
    feed("ip", &["-batch", "-"], script)
}

fn feed(program: &str, arguments: &[&str], script: &str) -> anyhow::Result<()> {
    let mut command = Command::new(program);
    // Run it in its own process group, so that a second Ctrl-C does not interrupt the clean-up.
    command.args(arguments).process_group(0).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run {program}"))?;
    writeln!(child.stdin.take().expect("it was piped"), "{script}")?;
    let output = child.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} failed: {}\n{script}", complaint.trim());
    Ok(())
}
