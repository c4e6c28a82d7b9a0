//! Tests both logs against the same guarantees, and each against its own faults.

mod bad_machine;
mod conformance;
mod embedded;
mod embedded_process;
mod kafka;
mod kafka_cluster;
mod kafka_expiry;
mod kafka_security;
mod kafka_topics;
mod reader_memory;
mod topics;
mod traffic;

/// An address whose port, and the next two, stay free across a restart, because no other test uses
/// its host.
fn free_address() -> String {
    let [a, b] = rand::random::<[u8; 2]>();
    std::net::TcpListener::bind(format!("127.{a}.{b}.2:0"))
        .unwrap()
        .local_addr()
        .unwrap()
        .to_string()
}
