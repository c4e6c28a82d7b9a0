//! Tells whoever waits for a transfer that it is still advancing.
//!
//! The `object_store` crate lies between the two, and passes nothing through. But it runs the HTTP exchange
//! within its caller's future, so a task-local value reaches it.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::BodyExt;
use object_store::PutPayload;
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpResponseBody};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::tuning::BACKEND;

/// When a transfer last moved on by a step.
#[derive(Clone, Default)]
pub(super) struct Advance(Arc<Mutex<Option<Instant>>>);

tokio::task_local! {
    static WATCHER: Advance;
}

impl Advance {
    /// Notes the steps of all transfers that `request` makes.
    pub(super) fn watch<F: Future>(&self, request: F) -> impl Future<Output = F::Output> + use<F> {
        WATCHER.scope(self.clone(), request)
    }

    /// That of the request which is running.
    pub(super) fn current() -> Self {
        WATCHER.try_with(Self::clone).unwrap_or_default()
    }

    pub(super) fn step(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub(super) fn last(&self) -> Option<Instant> {
        *self.0.lock()
    }
}

pub(super) async fn execute(
    client: &HttpClient,
    request: HttpRequest,
) -> Result<HttpResponse, HttpError> {
    let (advance, mut received) = (Advance::current(), 0);
    if request.body().content_length() > BACKEND.step_bytes {
        return upload(client, request, &advance).await;
    }
    Ok(client.execute(request).await?.map(|body| {
        HttpResponseBody::new(body.map_frame(move |frame| {
            received += frame.data_ref().map_or(0, Bytes::len);
            if received >= BACKEND.step_bytes {
                received = 0;
                advance.step();
            }
            frame
        }))
    }))
}

/// A request's body can only be a list of buffers, and nothing is called as they leave. But the connection
/// shares the few that it is about to write. So each step begins with a byte in a buffer of its own, and the
/// first of those that is shared shows how far the upload has come.
async fn upload(
    client: &HttpClient,
    request: HttpRequest,
    advance: &Advance,
) -> Result<HttpResponse, HttpError> {
    let (head, body) = request.into_parts();
    let body = body.collect().await?.to_bytes();
    let buffers = |step: &[u8]| [Bytes::copy_from_slice(&step[..1]), body.slice_ref(&step[1..])];
    let payload = PutPayload::from_iter(body.chunks(BACKEND.step_bytes).flat_map(buffers));
    let mut sending = pin!(client.execute(HttpRequest::from_parts(head, payload.clone().into())));
    let mut before = None;
    loop {
        if let Ok(response) = timeout(BACKEND.hedge_delay, &mut sending).await {
            return response;
        }
        let now = payload.iter().step_by(2).position(|first_byte| !first_byte.is_unique());
        // What leaves before the first look has only filled the sockets' buffers.
        if std::mem::replace(&mut before, now).is_some_and(|before| Some(before) != now) {
            advance.step();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use object_store::ClientOptions;
    use object_store::client::{HttpConnector, ReqwestConnector};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn transfers_show_their_steps_before_they_end() {
        for bytes in [0, 64 << 20] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let options = ClientOptions::new().with_allow_http(true).with_timeout_disabled();
            let client = ReqwestConnector::default().connect(&options).unwrap();
            let request = http::Request::put(format!("http://{}", listener.local_addr().unwrap()));
            let (request, advance) =
                (request.body(vec![0; bytes].into()).unwrap(), Advance::default());
            let serving = async {
                let (mut socket, mut step) =
                    (listener.accept().await?.0, vec![0; BACKEND.step_bytes]);
                if bytes == 0 {
                    socket.read_u8().await?;
                    socket
                        .write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 99999999\r\n\r\n")
                        .await?;
                }
                for _ in (0..800).take_while(|_| advance.last().is_none()) {
                    match bytes {
                        0 => socket.write_all(&step).await?,
                        _ => drop(socket.read_exact(&mut step).await?),
                    }
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
                std::io::Result::Ok(())
            };
            tokio::select! {
                served = serving => served.unwrap(),
                ended = advance.watch(async { execute(&client, request).await?.into_body().bytes().await }) => panic!("{ended:?}"),
            }
            assert!(advance.last().is_some(), "with a body of {bytes} bytes");
        }
    }
}
