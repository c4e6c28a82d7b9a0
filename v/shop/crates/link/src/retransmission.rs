//! Makes TCP send a lost packet again sooner.
//!
//! A step's message is usually the last packet in flight on its connection, so only a timer finds
//! that it was lost, and every worker waits meanwhile. Linux waits at least 200 ms by default.

use std::os::fd::AsRawFd;

use nix::libc;
use tokio::net::TcpStream;

use crate::tuning::TUNING;

/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;

/// Does nothing on a kernel that lacks the option.
#[allow(unsafe_code, reason = "no crate wraps this option yet")]
pub(crate) fn hasten(socket: &TcpStream) {
    let micros = TUNING.min_retransmission_timeout.as_micros() as libc::c_int;
    let (value, length) = ((&raw const micros).cast(), size_of_val(&micros) as libc::socklen_t);
    if cfg!(target_os = "linux") {
        // SAFETY: the socket is open, and `value` points to `length` bytes.
        unsafe {
            libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, length)
        };
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::{Link, Links};

    /// `None` on a kernel that lacks the option.
    #[allow(unsafe_code)]
    fn timeout_micros(link: Link) -> Option<libc::c_int> {
        let link = link.into_polled().unwrap();
        let (socket, mut micros, mut length) = (link.socket().as_raw_fd(), 0, 4);
        let value = (&raw mut micros).cast();
        // SAFETY: the socket is open, and `value` points to `length` bytes.
        let status = unsafe {
            libc::getsockopt(socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, &mut length)
        };
        (status == 0).then_some(micros)
    }

    #[tokio::test]
    async fn both_ends_of_a_link_have_the_short_timeout() {
        let (links, listener) = (Links::default(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let address = listener.local_addr().unwrap().to_string();
        let accepting = async { links.accept(listener.accept().await?.0).await };
        let ends = tokio::try_join!(links.dial(&address), accepting).unwrap();
        for micros in <[_; 2]>::from(ends).into_iter().filter_map(timeout_micros) {
            assert_eq!(micros as u128, TUNING.min_retransmission_timeout.as_micros());
        }
    }
}
