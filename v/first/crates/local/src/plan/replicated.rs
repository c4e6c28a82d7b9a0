//! The part of a plan that is Kafka and Ceph.

use std::net::SocketAddr;

use anyhow::ensure;
use tracing::info;

use super::{Planner, Storage};
use crate::folder::QuorumPorts;
use crate::manifest::Role;
use crate::readiness::Check;
use crate::{ceph, kafka};

/// One for clients, and the next for the controller.
const KAFKA_PORTS: u16 = 2;

impl Planner<'_> {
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

    pub(super) fn replicated(&mut self, ports: QuorumPorts) -> anyhow::Result<Storage> {
        let tools = std::path::absolute(&self.args.tools.dir)?;
        std::thread::scope(|scope| {
            let ceph = scope.spawn(|| ceph::install(&tools));
            kafka::install(&tools)?;
            ceph.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })?;
        let tools = tools.display().to_string();
        Ok(Storage {
            log: self.kafka(ports.kafka, &tools),
            store: self.ceph(ports.monitors, &tools)?,
        })
    }

    fn kafka(&mut self, ports: [u16; 3], tools: &str) -> String {
        let peers = list(&self.addresses("log", ports));
        for index in 0..ports.len() {
            let id = index.to_string();
            let words = ["kafka", "--node-id", &id, "--peers", &peers, "--tools", tools];
            self.add(&format!("log-{index}"), Role::Log, &words, Some("--dir"));
        }
        self.checks.push(Check::kafka_in_sync(&peers));
        format!("kafka://{peers}")
    }

    fn ceph(&mut self, monitor_ports: [u16; 3], tools: &str) -> anyhow::Result<String> {
        let monitors = self.addresses("store-monitor", monitor_ports);
        let mut gateways = Vec::new();
        let add = |planner: &mut Self, name: &str, role, listen: SocketAddr, words: &[&str]| {
            let (listen, monitors) = (listen.to_string(), list(&monitors));
            let site = ["--listen", &listen, "--monitors", &monitors, "--tools", tools];
            planner.add(name, role, &[&["ceph"], words, &site].concat(), Some("--dir"));
        };
        for (index, &monitor) in monitors.iter().enumerate() {
            add(self, &format!("store-monitor-{index}"), Role::Support, monitor, &["mon"]);

            let (name, gib) = (format!("store-{index}"), self.args.store_gib.to_string());
            let listen = self.free_address(&name, ceph::OSD_PORTS)?;
            add(self, &name, Role::Store, listen, &["osd", "--name", &name, "--gib", &gib]);

            let name = format!("store-gateway-{index}");
            let listen = self.free_address(&name, 1)?;
            let words: &[&str] = if index == 0 { &["gateway", "--first"] } else { &["gateway"] };
            add(self, &name, Role::Support, listen, words);
            self.checks.push(Check::answers(&name, format!("http://{listen}")));
            gateways.push(listen);
        }
        let toolbox = ceph::Toolbox::open(tools.as_ref(), self.dir, &monitors)?;
        self.checks
            .push(Check::new("all three store replicas", move || toolbox.all_replicas().is_some()));
        Ok(ceph::store_address(&gateways))
    }

    fn addresses(&self, kind: &str, ports: [u16; 3]) -> [SocketAddr; 3] {
        std::array::from_fn(|index| self.address(&format!("{kind}-{index}"), ports[index]))
    }
}

fn list(addresses: &[SocketAddr]) -> String {
    addresses.iter().map(SocketAddr::to_string).collect::<Vec<_>>().join(",")
}
