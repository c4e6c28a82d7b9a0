//! The Kafka and Ceph nodes of a topology.

use std::net::SocketAddr;

use anyhow::ensure;
use tracing::info;

use super::{Storage, TopologyBuilder};
use crate::folder::QuorumPorts;
use crate::launcher::{KAFKA_PORTS, Launcher, LauncherRequest, OSD_PORTS};
use crate::manifest::Role;
use crate::readiness::Check;

impl TopologyBuilder<'_> {
    pub(super) fn choose_quorum_ports(&mut self) -> anyhow::Result<QuorumPorts> {
        let mut three = |width| -> anyhow::Result<_> {
            Ok([self.ports.take(width)?, self.ports.take(width)?, self.ports.take(width)?])
        };
        Ok(QuorumPorts { kafka: three(KAFKA_PORTS)?, monitors: three(1)? })
    }

    pub(super) fn reserve_quorum_ports(&mut self, ports: QuorumPorts) -> anyhow::Result<()> {
        let kafka = ports.kafka.into_iter().flat_map(|first| first..first + KAFKA_PORTS);
        let (first, last) = (ports.kafka[0], ports.monitors[2]);
        for port in kafka.chain(ports.monitors) {
            ensure!(
                self.ports.reserve(port),
                "port {port} is in use, and this cluster's Kafka and Ceph cannot move from \
                 ports {first} to {last}; free it, or choose a --port outside those"
            );
        }
        if !self.ports.spans(first) {
            info!(
                "Kafka and Ceph's monitors stay on the ports of the first run, {first} to {last}"
            );
        }
        Ok(())
    }

    pub(super) fn replicated(
        &mut self,
        launcher: &Launcher,
        ports: QuorumPorts,
    ) -> anyhow::Result<Storage> {
        let (mut osds, mut gateways) = (Vec::new(), Vec::new());
        for index in 0..ports.monitors.len() {
            osds.push(self.free_address(&format!("store-{index}"), OSD_PORTS)?);
            gateways.push(self.free_address(&format!("store-gateway-{index}"), 1)?);
        }
        let prepared = launcher.prepare(self.args.tools.clone(), self.dir, &gateways)?;
        let log = self.kafka(launcher, ports.kafka, &prepared.tools);
        let monitors = self.addresses("store-monitor", ports.monitors);
        self.ceph(launcher, [&monitors, &osds, &gateways], &prepared.tools);
        Ok(Storage { log, store: prepared.store })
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
