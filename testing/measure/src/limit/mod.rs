//! The least time in which these machines could answer a durable call.
//!
//! A call passes a gateway and one worker, does no work, and is answered once two of three replicas have
//! synced it. That is five trips over the network and one sync, with the real number of bytes:
//!
//! ```text
//! load -> gateway -> worker -> each replica -> gateway -> load
//! ```
//!
//! Each machine runs a [`Node`], which can play any part and has no settings. The first message on a
//! connection names the part, so the load alone decides which machines take part.

mod load;
mod node;
mod wire;

pub(crate) use load::{Latency, Route, measure, watch_counters};
pub(crate) use node::Node;

/// The bytes of a purchase, and of its reply.
const CALL_BYTES: usize = 100;
const REPLY_BYTES: usize = 60;

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn every_call_is_answered_and_a_missing_machine_is_named() {
        let dir = tempfile::tempdir().unwrap();
        let nodes =
            |count| Vec::from_iter((0..count).map(|_| Node::on_loopback(dir.path()).unwrap()));
        let mut route = Route { gateways: nodes(2), workers: nodes(2), replicas: nodes(3) };
        let latency = measure(&route, 10_000, Duration::from_millis(300)).unwrap();
        assert_eq!(latency.calls, 3000);
        assert!(0.0 < latency.p50_ms && latency.p50_ms <= latency.p99_ms);

        // It takes the port, but refuses connections.
        let closed = tokio::net::TcpSocket::new_v4().unwrap();
        closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        route.workers[1] = closed.local_addr().unwrap().to_string();
        let error = measure(&route, 10_000, Duration::from_millis(300)).unwrap_err();
        assert!(format!("{error:#}").contains(&route.workers[1]), "{error:#}");
    }
}
