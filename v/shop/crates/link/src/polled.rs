//! A connection for a thread that polls its own sockets, and must never block.

use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;

use rustls::Connection;

use crate::tuning::TUNING;

/// A link that behaves like a non-blocking socket under an edge-triggered poll: a read that does
/// not fill its buffer has consumed all input. There are two differences. The link may start with
/// input already buffered, and written bytes are sent only once [`flush`](Write::flush) succeeds.
#[derive(Debug)]
pub struct PolledLink {
    socket: BufReader<TcpStream>,
    session: Option<Box<Connection>>,
}

impl PolledLink {
    pub(crate) fn new(socket: TcpStream, session: Option<Connection>) -> Self {
        let capacity = if session.is_some() { TUNING.ciphertext_buffer_bytes } else { 0 };
        Self { socket: BufReader::with_capacity(capacity, socket), session: session.map(Box::new) }
    }

    /// The socket, for setting options and registering with a poll.
    pub fn socket(&self) -> &TcpStream {
        self.socket.get_ref()
    }
}

impl Read for PolledLink {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(session) = &mut self.session else { return self.socket.get_mut().read(buffer) };
        let mut filled = 0;
        while filled < buffer.len() {
            let progress = match session.reader().read(&mut buffer[filled..]) {
                Ok(0) => break,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    session.read_tls(&mut self.socket).map(|_| 0)
                }
                decrypted => decrypted,
            };
            match progress {
                Ok(0) => session.process_new_packets().map(drop).map_err(io::Error::other)?,
                Ok(count) => filled += count,
                // The next read reports the end of the stream or the error again.
                Err(_) if filled > 0 => break,
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }
}

impl Write for PolledLink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        match &mut self.session {
            None => self.socket.get_mut().write(bytes),
            Some(session) => session.writer().write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(session) = self.session.as_mut().filter(|session| session.wants_write()) {
            session.write_tls(self.socket.get_mut())?;
        }
        Ok(())
    }
}
