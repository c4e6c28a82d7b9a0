//! The number of the protocols between nodes, which both ends of every link exchange first.
//!
//! Nodes with different numbers never read each other's messages. There is no negotiation: workers
//! run in lockstep and must agree on every byte, so supporting two numbers would mean two engines.

use std::io::{self, ErrorKind};

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::Link;

/// Raise it with any change to what nodes send each other, directly or through the log, or to how
/// they act on it. The test `protocol` in `testing/fuzz` notices most changes of format.
pub const PROTOCOL: u32 = 10;

/// The greeting is this and the number, big-endian. Its form must never change.
const MAGIC: [u8; 4] = *b"EPWR";

pub(crate) async fn exchange(mut link: Link) -> io::Result<Link> {
    link.write_all(&[MAGIC, PROTOCOL.to_be_bytes()].concat()).await?;
    link.flush().await?;
    let mut greeting = [[0; 4]; 2];
    link.read_exact(greeting.as_flattened_mut()).await?;
    let problem = match (greeting[0], u32::from_be_bytes(greeting[1])) {
        (MAGIC, PROTOCOL) => return Ok(link),
        (MAGIC, theirs) => format!(
            "the other node speaks protocol {theirs}, and this one speaks protocol {PROTOCOL}; all \
             nodes need releases of Epochwright with the same protocol"
        ),
        _ => format!(
            "the other end sent no protocol number, and this node speaks protocol {PROTOCOL}; \
             check the address, and that both or neither have --credentials"
        ),
    };
    Err(io::Error::new(ErrorKind::Unsupported, problem))
}
