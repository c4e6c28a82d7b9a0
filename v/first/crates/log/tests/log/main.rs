//! Both logs against the same promises, and each against its own faults.

mod conformance;
mod embedded;
mod kafka;
mod kafka_cluster;
mod traffic;

/// An address whose port, and the next, stay free across a restart: the host is ours alone.
fn free_address() -> String {
    let [a, b] = rand::random::<[u8; 2]>();
    std::net::TcpListener::bind(format!("127.{a}.{b}.2:0"))
        .unwrap()
        .local_addr()
        .unwrap()
        .to_string()
}
