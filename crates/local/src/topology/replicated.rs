//! The replicas of a topology's log and store.

use std::net::SocketAddr;

use anyhow::ensure;
use epochwright_log::embedded::are_replicas_healthy;
use tracing::info;

use super::{Storage, TopologyBuilder};
use crate::folder::{LogKind, LogPorts, QuorumPorts};
use crate::launcher::{KAFKA_PORTS, Launcher, LauncherRequest, OSD_PORTS};
use crate::manifest::Role;
use crate::readiness::Check;

impl TopologyBuilder<'_> {
    pub(super) fn choose_quorum_ports(&mut self) -> anyhow::Result<QuorumPorts> {
        let mut three = |width| -> anyhow::Result<_> {
            Ok([self.ports.take(width)?, self.ports.take(width)?, self.ports.take(width)?])
        };
        let log = match self.args.replicated_log.unwrap_or_default() {
            LogKind::Kafka => LogPorts::Kafka(three(KAFKA_PORTS)?),
            LogKind::Embedded => LogPorts::Embedded(three(1)?),
        };
        Ok(QuorumPorts { log, monitors: three(1)? })
    }

    pub(super) fn reserve_quorum_ports(&mut self, ports: QuorumPorts) -> anyhow::Result<()> {
        let (log, width) = match ports.log {
            LogPorts::Kafka(ports) => (ports, KAFKA_PORTS),
            LogPorts::Embedded(ports) => (ports, 1),
        };
        let (first, last) = (log[0], ports.monitors[2]);
        for port in log.into_iter().flat_map(|first| first..first + width).chain(ports.monitors) {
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
        launcher: &Launcher,
        ports: QuorumPorts,
    ) -> anyhow::Result<Storage> {
        ensure!(
            self.args.event_retention.is_none() || ports.log.kind() != LogKind::Kafka,
            "--event-retention cannot be used with Kafka; set each topic's delete.retention.ms"
        );
        let (mut osds, mut gateways) = (Vec::new(), Vec::new());
        for index in 0..ports.monitors.len() {
            osds.push(self.free_address(&format!("store-{index}"), OSD_PORTS)?);
            gateways.push(self.free_address(&format!("store-gateway-{index}"), 1)?);
        }
        let prepared = launcher.prepare(self.args.tools.clone(), self.dir, &gateways)?;
        let log = match ports.log {
            LogPorts::Kafka(ports) => self.kafka(launcher, ports, &prepared.tools),
            LogPorts::Embedded(ports) => self.embedded_replicas(ports),
        };
        let monitors = self.addresses("store-monitor", ports.monitors);
        self.ceph(launcher, [&monitors, &osds, &gateways], &prepared.tools);
        Ok(Storage { log, store: prepared.store })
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
        self.replica_checks.push(Check::new("all three log replicas", are_healthy));
        address
    }

    fn kafka(&mut self, launcher: &Launcher, ports: [u16; 3], tools: &str) -> String {
        let peers = list(&self.addresses("log", ports));
        for index in 0..ports.len() {
            let id = index.to_string();
            let mut words = vec!["kafka", "--node-id", &id, "--peers", &peers, "--tools", tools];
            words.extend(self.args.no_kafka_watchdog.then_some("--no-watchdog"));
            self.add_running(
                &launcher.0,
                &format!("log-{index}"),
                Role::Log,
                &words,
                Some("--dir"),
            );
        }
        let address = format!("kafka://{peers}");
        let request = LauncherRequest::IsLogComplete { peers };
        self.replica_checks.push(launcher.check("all three log replicas", request));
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
        let request = LauncherRequest::IsStoreComplete { tools, dir, monitors };
        self.replica_checks.push(launcher.check("all three store replicas", request));
    }

    fn addresses(&self, kind: &str, ports: [u16; 3]) -> [SocketAddr; 3] {
        std::array::from_fn(|index| self.address(&format!("{kind}-{index}"), ports[index]))
    }
}

fn list(addresses: &[SocketAddr]) -> String {
    addresses.iter().map(SocketAddr::to_string).collect::<Vec<_>>().join(",")
}
