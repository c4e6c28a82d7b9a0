//! How the two ends of a connection come to share memory.
//!
//! Each binds a Unix socket with a random abstract name, and tells the other that name and a secret over
//! the connection, which is authenticated. Each then sends the other a datagram with the secret, a new
//! ring and its doorbell. So memory is shared only with the node at the other end. If either datagram does
//! not arrive, for any reason, both keep to the connection. That is what happens to containers with
//! networks of their own.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use nix::sys::socket::{ControlMessage, ControlMessageOwned, MsgFlags, UnixAddr, recvmsg, sendmsg};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::doorbell::Bell;
use super::ring::{self, Reader, Writer};
use super::{Doorbell, SharedLink};

/// A socket's name, or a secret.
type Random = [u8; 16];

impl SharedLink {
    /// Both ends of `connection` must call this, and get the same answer. It fails only if the connection
    /// does. The caller must apply a timeout.
    pub async fn offer(
        connection: &mut (impl AsyncRead + AsyncWrite + Unpin),
        doorbell: Option<&Doorbell>,
    ) -> io::Result<Option<Self>> {
        let ours @ [name, secret]: [Random; 2] = rand::random();
        let socket = bind(name);
        let mut theirs = ours;
        trade(connection, theirs.as_flattened_mut()).await?;
        let sent = socket.and_then(|socket| {
            let doorbell = doorbell.ok_or(ErrorKind::Unsupported)?;
            Ok((send(&socket, theirs, doorbell)?, socket))
        });
        // After this, the other end's datagram is here or will never come.
        trade(connection, &mut [0]).await?;
        let link = sent.and_then(|(inbound, socket)| {
            let [ring, bell, event] = receive(&socket, secret)?;
            Ok(Self { inbound, outbound: Writer::map(&ring)?, peer: Bell::map(&bell, event)? })
        });
        let link = link.inspect_err(|error| tracing::debug!(%error, "cannot share memory")).ok();
        let mut has_link = [u8::from(link.is_some())];
        trade(connection, &mut has_link).await?;
        Ok(link.filter(|_| has_link == [1]))
    }
}

/// Sends `bytes`, and replaces them with the other end's.
async fn trade(
    connection: &mut (impl AsyncRead + AsyncWrite + Unpin),
    bytes: &mut [u8],
) -> io::Result<()> {
    connection.write_all(bytes).await?;
    connection.flush().await?;
    connection.read_exact(bytes).await.map(drop)
}

fn bind(name: Random) -> io::Result<UnixDatagram> {
    let socket = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(printable(name))?)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

fn printable(name: Random) -> String {
    format!("epochwright-{:032x}", u128::from_le_bytes(name))
}

fn send(
    socket: &UnixDatagram,
    [name, secret]: [Random; 2],
    doorbell: &Doorbell,
) -> io::Result<Reader> {
    let (ring, [bell, event]) = (ring::create()?, doorbell.parts());
    let files = [ring.as_fd(), bell, event].map(|file| file.as_raw_fd());
    sendmsg(
        socket.as_raw_fd(),
        &[IoSlice::new(&secret)],
        &[ControlMessage::ScmRights(&files)],
        MsgFlags::empty(),
        Some(&UnixAddr::new_abstract(printable(name).as_bytes())?),
    )?;
    Reader::map(&ring)
}

/// Anyone on the machine can send to the socket. A datagram without the secret only spoils this offer.
#[allow(unsafe_code, reason = "nix returns received files as bare numbers")]
fn receive(socket: &UnixDatagram, secret: Random) -> io::Result<[OwnedFd; 3]> {
    // Room for the most that a datagram can carry, so that none is received without being closed.
    let (mut body, mut control) = (Random::default(), nix::cmsg_space!([RawFd; 253]));
    let (mut parts, flags) = ([IoSliceMut::new(&mut body)], MsgFlags::MSG_CMSG_CLOEXEC);
    let datagram = recvmsg::<()>(socket.as_raw_fd(), &mut parts, Some(&mut control), flags)?;
    let numbers = datagram.cmsgs()?.flat_map(|message| match message {
        ControlMessageOwned::ScmRights(numbers) => numbers,
        _ => Vec::new(),
    });
    // SAFETY: The kernel has just opened these for this process, and nothing else knows them.
    let files = Vec::from_iter(numbers.map(|number| unsafe { OwnedFd::from_raw_fd(number) }));
    files.try_into().ok().filter(|_| body == secret).ok_or(ErrorKind::InvalidData.into())
}
