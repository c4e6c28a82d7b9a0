//! Tests both logs against the same guarantees, and each against its own faults.

mod bad_machine;
mod conformance;
mod embedded;
mod embedded_process;
mod erasure;
mod kafka;
mod kafka_cluster;
mod kafka_erasure;
mod kafka_security;
mod kafka_topics;
mod moving;
mod reader_memory;
mod replica_chaos;
mod replica_congestion;
mod replica_disks;
mod replica_limits;
mod replica_network;
mod replica_room;
mod replica_seats;
mod replicas;
mod replicated;
mod slow_link;
mod topic_gaps;
mod topics;
mod traffic;

/// An address whose port, and the next two, stay free across a restart, because no other test uses
/// its host. No port is given twice, since Kafka refuses two listeners with one port on any hosts.
fn free_address() -> String {
    static GIVEN: parking_lot::Mutex<Vec<u16>> = parking_lot::Mutex::new(Vec::new());
    let mut given = GIVEN.lock();
    loop {
        let [a, b] = rand::random::<[u8; 2]>();
        let listener = std::net::TcpListener::bind(format!("127.{a}.{b}.2:0")).unwrap();
        let address = listener.local_addr().unwrap();
        if given.iter().all(|port| port.abs_diff(address.port()) > 2) {
            given.push(address.port());
            return address.to_string();
        }
    }
}
