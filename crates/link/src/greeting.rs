//! The number of the protocols between nodes, which both ends of every link exchange first.
//!
//! Nodes with different numbers never read each other's messages. There is no negotiation: workers
//! run in lockstep and must agree on every byte, so supporting two numbers would mean two engines.
//!
//! Each end then names the folder of the `up` that has started it, if one has. A copy of a running cluster's
//! folder has the addresses and the secrets of that cluster's nodes, and nothing else would keep the two apart.

use std::io::{self, ErrorKind};
use std::sync::LazyLock;

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::Link;

/// Raise it with any change to what nodes send each other, directly or through the log, or to how
/// they act on it. The test `protocol` in `testing/fuzz` notices most changes of format.
pub const PROTOCOL: u32 = 11;

/// The variable in which `up` gives its nodes a number for its folder.
pub const FOLDER_VARIABLE: &str = "EPOCHWRIGHT_UP_FOLDER";

/// It is 0 in a process that `up` has not started.
pub(crate) static FOLDER: LazyLock<u64> = LazyLock::new(|| {
    std::env::var(FOLDER_VARIABLE).ok().and_then(|it| it.parse().ok()).unwrap_or(0)
});

/// The greeting begins with this and the number, big-endian. That much of it must never change.
const MAGIC: [u8; 4] = *b"EPWR";

pub(crate) async fn exchange(mut link: Link, folder: u64) -> io::Result<Link> {
    link.write_all(&[&MAGIC[..], &PROTOCOL.to_be_bytes(), &folder.to_be_bytes()].concat()).await?;
    link.flush().await?;
    let mut greeting = [[0; 4]; 2];
    link.read_exact(greeting.as_flattened_mut()).await?;
    let problem = match (greeting[0], u32::from_be_bytes(greeting[1])) {
        (MAGIC, PROTOCOL) => match link.read_u64().await? {
            theirs if theirs == folder || theirs == 0 || folder == 0 => return Ok(link),
            _ => "the other node belongs to the cluster of another folder, as the original of a copy does".into(),
        },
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

#[tokio::test]
async fn the_nodes_of_two_folders_refuse_each_other() {
    use tokio::net::{TcpListener, TcpStream};

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    for (one, other, may_meet) in [(1, 1, true), (0, 2, true), (0, 0, true), (1, 2, false)] {
        let dialled =
            Link::plain(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
        let accepted = Link::plain(listener.accept().await.unwrap().0);
        let ends = tokio::join!(exchange(dialled, one), exchange(accepted, other));
        assert_eq!([ends.0.is_ok(), ends.1.is_ok()], [may_meet; 2], "{one} and {other}");
    }
}
