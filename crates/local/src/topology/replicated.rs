//! The replicas of a topology's log and store.

use std::net::SocketAddr;

use anyhow::ensure;
use epochwright_log::embedded::are_replicas_healthy;
use tracing::info;

use super::{Storage, TopologyBuilder};
use crate::folder::{LogPorts, QuorumPorts};
use crate::launcher::{Build, Launcher, LauncherRequest, OSD_PORTS};
use crate::manifest::Role;
use crate::readiness::Check;

impl LogPorts {
    fn ports(self) -> [u16; 3] {
        let (Self::Embedded(ports) | Self::Kafka(ports)) = self;
        ports
    }
}

impl TopologyBuilder<'_> {
    pub(super) fn choose_quorum_ports(&mut self) -> anyhow::Result<QuorumPorts> {
        Ok(QuorumPorts {
            log: LogPorts::Embedded(self.take_three()?),
            monitors: self.take_three()?,
        })
    }

    fn take_three(&mut self) -> anyhow::Result<[u16; 3]> {
        Ok([self.ports.take(1)?, self.ports.take(1)?, self.ports.take(1)?])
    }

    pub(super) fn reserve_quorum_ports(&mut self, ports: QuorumPorts) -> anyhow::Result<()> {
        let log = ports.log.ports();
        let (first, last) = (log[0], ports.monitors[2]);
        for port in log.into_iter().chain(ports.monitors) {
            ensure!(
                self.ports.reserve(port),
                "port {port} is in use, and this cluster's log and store cannot move from \
                 ports {first} to {last}; free it, or choose a --port outside those"
            );
        }
        if !self.ports.spans(first) {
            info!(
                "the log and Ceph's monitors stay on the ports of the first run, {first} to {last}"
            );
        }
        Ok(())
    }

    pub(super) fn replicated(
        &mut self,
        build: Build,
        ports: QuorumPorts,
    ) -> anyhow::Result<Storage> {
        let launcher = &Launcher::find(self.args.launcher.as_deref(), build)?;
        let (mut osds, mut gateways) = (Vec::new(), Vec::new());
        for index in 0..ports.monitors.len() {
            osds.push(self.free_address(&format!("store-{index}"), OSD_PORTS)?);
            gateways.push(self.free_address(&format!("store-gateway-{index}"), 1)?);
        }
        let key_file = self.security.protect_store(self.dir)?;
        let prepared = launcher.prepare(self.args.tools.clone(), self.dir, &gateways, key_file)?;
        let log = self.embedded_replicas(ports.log.ports());
        let monitors = self.addresses("store-monitor", ports.monitors);
        self.ceph(launcher, [&monitors, &osds, &gateways], &prepared.tools);
        let size = |index| {
            crate::launcher::osd_mib(&self.dir.join(format!("store-{index}")), self.args.store_gib)
        };
        let store_mib = (0..3).map(size).min();
        Ok(Storage { log, store: prepared.store, store_mib })
    }

    fn embedded_replicas(&mut self, ports: [u16; 3]) -> String {
        let addresses = self.addresses("log", ports);
        let (replicas, links) = (list(&addresses), self.security.links.clone());
        for (index, listen) in addresses.iter().enumerate() {
            let options = ["--listen", &listen.to_string(), "--replicas", &replicas];
            self.add_log(&format!("log-{index}"), &options);
        }
        let address = format!("embedded://{replicas}");
        let are_healthy = move || are_replicas_healthy(&links, &replicas);
        let mut check = Check::new("all three log replicas", are_healthy);
        check.needs_own_release = true;
        self.replica_checks.push(check);
        address
    }

    fn ceph(
        &mut self,
        launcher: &Launcher,
        [monitors, osds, gateways]: [&[SocketAddr]; 3],
        tools: &str,
    ) {
        let add = |builder: &mut Self, name: &str, role, listen: SocketAddr, words: &[&str]| {
            let (listen, monitors) = (listen.to_string(), list(monitors));
            let site = ["--listen", &listen, "--monitors", &monitors, "--tools", tools];
            let words = [&["ceph"], words, &site].concat();
            builder.add_running(&launcher.0, name, role, &words, Some("--dir"));
        };
        for (index, &monitor) in monitors.iter().enumerate() {
            add(self, &format!("store-monitor-{index}"), Role::Support, monitor, &["mon"]);

            let (name, gib) = (format!("store-{index}"), self.args.store_gib.to_string());
            add(self, &name, Role::Store, osds[index], &["osd", "--name", &name, "--gib", &gib]);

            let (name, listen) = (format!("store-gateway-{index}"), gateways[index]);
            let words: &[&str] = if index == 0 { &["gateway", "--first"] } else { &["gateway"] };
            add(self, &name, Role::Support, listen, words);
            self.replica_checks.push(Check::answers(&name, format!("http://{listen}")));
        }
        let (tools, dir, monitors) = (tools.into(), self.dir.into(), monitors.into());
        let key_file = self.security.store_key.clone();
        let request = LauncherRequest::IsStoreComplete { tools, dir, monitors, key_file };
        self.replica_checks.push(launcher.check("all three store replicas", request));
    }

    fn addresses(&self, kind: &str, ports: [u16; 3]) -> [SocketAddr; 3] {
        std::array::from_fn(|index| self.address(&format!("{kind}-{index}"), ports[index]))
    }
}

fn list(addresses: &[SocketAddr]) -> String {
    addresses.iter().map(SocketAddr::to_string).collect::<Vec<_>>().join(",")
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use clap::Parser;

    use super::*;
    use crate::Program;
    use crate::up::{Purpose, UpArgs};

    #[derive(Parser)]
    struct Arguments {
        #[arg(long, global = true, default_value_t = 0)]
        memory_reserve: u32,
        #[command(subcommand)]
        up: Up,
    }

    #[derive(clap::Subcommand)]
    enum Up {
        Up(UpArgs),
    }

    /// The command line of a worker whose program prints this `help`.
    fn worker_command(help: &str) -> Vec<String> {
        let dir = tempfile::tempdir().unwrap();
        let launcher = dir.path().join("launcher");
        // A file that this process had written could still be open in a child of another thread.
        let script = "#!/bin/sh\necho '{\"tools\":\"/tools\",\"store\":\"s3://store\"}'";
        let mut write = Command::new("sh");
        write.args(["-c", r#"echo "$0" >"$1" && chmod +x "$1""#, script]).arg(&launcher);
        assert!(write.status().unwrap().success());
        // Among the ports of outgoing connections, a busy machine has no ten free ones in a row.
        let port = "--port=10700";
        let launcher = format!("--launcher={}", launcher.display());
        let Up::Up(args) = Arguments::parse_from(["app", "up", "--replicated", port, &launcher]).up;
        let arguments = ["-c", &format!("echo {help}")].map(String::from).into();
        let program = Program { path: "sh".into(), arguments };
        let mut builder = TopologyBuilder::new(&args, dir.path(), program.clone()).unwrap();
        let build = Build { is_launcher: false, s3: true, has_actions: false };
        let ports = builder.choose_quorum_ports().unwrap();
        let storage = builder.replicated(build, ports).unwrap();
        builder.worker(0, &storage, "127.0.0.1:1").unwrap();
        let mut command = builder.processes.pop().unwrap().command;
        program.omit_unknown_options([&mut command]);
        command
    }

    #[test]
    fn a_run_that_only_recovers_does_not_wait_for_replicas_that_may_be_of_another_release() {
        let dir = tempfile::tempdir().unwrap();
        let Up::Up(args) = Arguments::parse_from(["app", "up", "--replicated"]).up;
        let program = Program { path: "sh".into(), arguments: Vec::new() };
        let mut builder = TopologyBuilder::new(&args, dir.path(), program).unwrap();
        builder.embedded_replicas([1, 2, 3]);
        let awaited = |run: Purpose| builder.replica_checks.iter().any(|it| run.awaits(it));
        assert_eq!([Purpose::Recover, Purpose::Serve { version: 1 }].map(awaited), [false, true]);
    }

    #[test]
    fn a_program_of_an_earlier_release_gets_no_option_that_came_later() {
        for option in ["--store-limit", "--cgroup-shares"] {
            let gets_it = |help| worker_command(help).iter().any(|it| it.starts_with(option));
            assert_eq!(["--store", option].map(gets_it), [false, true], "{option}");
        }
        // These cannot be omitted.
        let command = worker_command("");
        let options = Vec::from_iter(command.into_iter().filter(|it| it.starts_with("--")));
        let oldest =
            "--name --listen --log --store --coordinators --metrics-listen --data-dir --log-file";
        assert_eq!(options.join(" "), oldest);
    }
}
