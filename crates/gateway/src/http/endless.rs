//! Takes a connection of HTTP/1.1 from hyper, once its response is a stream of watches.
//!
//! Nothing will follow that response, and a gateway may have hundreds of thousands. hyper's buffers and tables
//! would be nine tenths of their memory. And it would not notice that a client has gone, whose watches count
//! against its limit until then.

use std::io;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use epochwright_link::Link;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::response::{Body, Response};
use crate::tuning::TUNING;

/// Marks such a response, among its extensions.
#[derive(Clone)]
pub(super) struct Endless;

/// Where a connection's response and its socket are left.
#[derive(Clone, Default)]
pub(super) struct Takeover(Arc<Mutex<ResponseAndSocket>>);

type ResponseAndSocket = (Option<Box<Response>>, Option<Link>);

impl Takeover {
    pub(super) fn begin(&self, response: Response) {
        self.0.lock().0 = Some(response.into());
    }

    /// If so, hyper's connection must be dropped.
    pub(super) fn has_begun(&self) -> bool {
        self.0.lock().0.is_some()
    }

    pub(super) fn return_socket(&self, socket: Option<Link>) {
        let (response, returned) = &mut *self.0.lock();
        *returned = socket.filter(|_| response.is_some());
    }

    /// Returns what writes the response, until that ends, its client goes, or `is_over`.
    pub(super) fn finish<F: Fn() -> bool>(
        &self,
        is_over: F,
    ) -> Option<impl Future<Output = io::Result<()>> + use<F>> {
        let (Some(response), Some(socket)) = std::mem::take(&mut *self.0.lock()) else {
            return None;
        };
        let mut head =
            b"HTTP/1.1 200 OK\r\nconnection: close\r\ntransfer-encoding: chunked\r\n".to_vec();
        for (name, value) in response.headers() {
            head.extend([name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"].concat());
        }
        head.extend(b"\r\n");
        Some(serve(socket, head.into(), response.into_body(), is_over))
    }
}

async fn serve(
    mut socket: Link,
    head: Bytes,
    mut body: Body,
    is_over: impl Fn() -> bool,
) -> io::Result<()> {
    write(&mut socket, head).await?;
    let (mut ignored, mut room) = ([0; 64], TUNING.http.part_bytes);
    while !is_over() {
        tokio::select! {
            biased;
            frame = body.frame() => {
                let Some(Ok(Ok(part))) = frame.map(|it| it.map(|it| it.into_data())) else { break };
                let size = Bytes::from(format!("{:x}\r\n", part.len()));
                write(&mut socket, size.chain(part).chain(&b"\r\n"[..])).await?;
            }
            read = socket.read(&mut ignored) => match read? {
                read if (1..room).contains(&read) => room -= read,
                _ => break,
            },
        }
    }
    drop(body);
    write(&mut socket, &b"0\r\n\r\n"[..]).await?;
    timeout(TUNING.http.part_timeout, socket.shutdown()).await?
}

async fn write(socket: &mut Link, mut text: impl Buf) -> io::Result<()> {
    while text.has_remaining() {
        let mut part = (&mut text).take(2 * TUNING.http.part_bytes);
        timeout(TUNING.http.part_timeout, socket.write_all_buf(&mut part)).await??;
    }
    timeout(TUNING.http.part_timeout, socket.flush()).await?
}
