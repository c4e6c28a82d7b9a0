//! Tests the lone log and the replicated one against the same guarantees, and each against its own faults.

mod bad_machine;
mod conformance;
mod cuts;
mod embedded;
mod embedded_process;
mod erasure;
mod moving;
mod open_ahead;
mod probes;
mod replica_chaos;
mod replica_congestion;
mod replica_copies;
mod replica_disks;
mod replica_elections;
mod replica_limits;
mod replica_network;
mod replica_room;
mod replica_seats;
mod replica_transfers;
mod replicas;
mod replicated;
mod slow_link;
mod topic_gaps;
mod topics;
mod traffic;

/// An address whose port stays free across a restart, because no other test uses its host.
fn free_address() -> String {
    let [a, b] = rand::random::<[u8; 2]>();
    let listener = std::net::TcpListener::bind(format!("127.{a}.{b}.2:0")).unwrap();
    listener.local_addr().unwrap().to_string()
}
