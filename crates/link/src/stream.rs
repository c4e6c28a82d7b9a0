//! A connection on a tokio runtime.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};

use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio_rustls::TlsStream;

use crate::PolledLink;

/// A connection to another node. Written bytes may stay in a buffer until they are flushed.
#[derive(Debug)]
pub struct Link(Stream);

#[derive(Debug)]
enum Stream {
    Plain(TcpStream),
    Tls(Box<TlsStream<TcpStream>>),
}

impl Link {
    pub(crate) fn plain(socket: TcpStream) -> Self {
        Self(Stream::Plain(socket))
    }

    pub(crate) fn tls(stream: TlsStream<TcpStream>) -> Self {
        Self(Stream::Tls(Box::new(stream)))
    }

    pub(crate) fn peer_certificate(&self) -> Option<&CertificateDer<'static>> {
        let Stream::Tls(stream) = &self.0 else { return None };
        stream.get_ref().1.peer_certificates()?.first()
    }

    /// For setting its options.
    pub fn socket(&self) -> &TcpStream {
        match &self.0 {
            Stream::Plain(socket) => socket,
            Stream::Tls(stream) => stream.get_ref().0,
        }
    }

    /// Moves the link to `runtime`, so that it no longer depends on its previous runtime.
    pub fn move_to(&mut self, runtime: &Handle) -> io::Result<()> {
        let socket = match &mut self.0 {
            Stream::Plain(socket) => socket,
            Stream::Tls(stream) => stream.get_mut().0,
        };
        let _inside = runtime.enter();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    /// Detaches the link from its runtime, keeping any buffered bytes.
    pub fn into_polled(self) -> io::Result<PolledLink> {
        let (socket, session) = match self.0 {
            Stream::Plain(socket) => return Ok(PolledLink::new(socket.into_std()?, None)),
            Stream::Tls(stream) => match *stream {
                TlsStream::Client(stream) => {
                    let (socket, session) = stream.into_inner();
                    (socket, session.into())
                }
                TlsStream::Server(stream) => {
                    let (socket, session) = stream.into_inner();
                    (socket, session.into())
                }
            },
        };
        Ok(PolledLink::new(socket.into_std()?, Some(session)))
    }
}

macro_rules! delegate {
    ($link:ident.$method:ident($($argument:expr),*)) => {
        match &mut $link.get_mut().0 {
            Stream::Plain(socket) => Pin::new(socket).$method($($argument),*),
            Stream::Tls(stream) => Pin::new(stream).$method($($argument),*),
        }
    };
}

impl AsyncRead for Link {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        delegate!(self.poll_read(cx, buffer))
    }
}

impl AsyncWrite for Link {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        delegate!(self.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        delegate!(self.poll_write_vectored(cx, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        delegate!(self.poll_flush(cx))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        delegate!(self.poll_shutdown(cx))
    }
}
