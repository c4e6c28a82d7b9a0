//! Finds the address that a request without a token counts against.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use hyper::HeaderMap;
use ipnet::IpNet;

/// Each proxy appends the address that it heard from, and a client can write anything before that. So the client
/// is the last one that is no trusted proxy. With IPv6 it can choose the lower 64 bits.
pub(super) fn of_client(peer: IpAddr, headers: &HeaderMap, proxies: &[IpNet]) -> IpAddr {
    let lines = headers.get_all("x-forwarded-for").into_iter().rev();
    let mut earlier = lines.flat_map(|line| line.as_bytes().rsplit(|byte| *byte == b','));
    let mut client = peer.to_canonical();
    while proxies.iter().any(|network| network.contains(&client))
        && let Some(address) = earlier.next().and_then(parse)
    {
        client = address.to_canonical();
    }
    match client {
        IpAddr::V4(_) => client,
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
    }
}

fn parse(text: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(text).ok()?.trim();
    text.parse().or_else(|_| text.parse().map(|with_port: SocketAddr| with_port.ip())).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_trusted_proxy_can_name_the_client() {
        let proxies = ["10.0.0.0/8".parse().unwrap()];
        for (peer, lines, client) in [
            ("192.0.2.1", &["192.0.2.2"][..], "192.0.2.1"),
            ("10.0.0.1", &[], "10.0.0.1"),
            ("10.0.0.1", &["192.0.2.3, 192.0.2.2"], "192.0.2.2"),
            ("::ffff:10.0.0.1", &["192.0.2.3", "192.0.2.2:80", "10.0.0.2"], "192.0.2.2"),
            ("10.0.0.1", &["192.0.2.3, unknown"], "10.0.0.1"),
            ("10.0.0.1", &["2001:db8:1:2:3::4"], "2001:db8:1:2::"),
        ] {
            let mut headers = HeaderMap::new();
            lines.iter().for_each(|it| _ = headers.append("x-forwarded-for", it.parse().unwrap()));
            assert_eq!(of_client(peer.parse().unwrap(), &headers, &proxies).to_string(), client);
        }
    }
}
