//! Connections that a client opens before it needs them.

use std::time::Duration;

use epochwright_log::embedded::Server;
use epochwright_log::{Stream, connect};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::timeout;

use crate::conformance::{numbered, read};

/// Forwards connections, and reports each once its client has sent more than the greeting of eight bytes.
async fn forward(listener: TcpListener, to: String, opened: mpsc::UnboundedSender<AbortHandle>) {
    loop {
        let (mut near, _) = listener.accept().await.unwrap();
        let (mut far, mut bytes) = (TcpStream::connect(&to).await.unwrap(), [0; 8]);
        near.read_exact(&mut bytes).await.unwrap();
        far.write_all(&bytes).await.unwrap();
        far.read_exact(&mut bytes).await.unwrap();
        near.write_all(&bytes).await.unwrap();
        near.peek(&mut bytes).await.unwrap();
        let copying = tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        opened.send(copying.abort_handle()).unwrap();
    }
}

#[tokio::test]
async fn they_serve_readers_and_appends_and_broken_ones_are_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start("127.0.0.1:0", dir.path(), 2).await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = format!("embedded://{}", listener.local_addr().unwrap());
    let (to, (opened, mut seen)) =
        (server.address().to_string().replace("embedded://", ""), mpsc::unbounded_channel());
    let door = tokio::spawn(forward(listener, to, opened));
    let mut next = async || timeout(Duration::from_secs(60), seen.recv()).await.unwrap().unwrap();
    let log = connect(&address.parse().unwrap()).await.unwrap();
    next().await;

    log.open_ahead(1);
    next().await.abort();
    assert_eq!(log.append(Stream::Shard(0), numbered(0)).await, Ok(0));

    // The append's connection, and three more. The client has had the first two for a while when it opens the third.
    next().await;
    for count in 1..=3 {
        log.open_ahead(count);
        next().await;
    }
    door.abort();
    assert_eq!(read(&*log, Stream::Shard(0), 0, 1).await[0].bytes, numbered(0));
    assert_eq!(log.append(Stream::Shard(1), numbered(1)).await, Ok(0));
}
