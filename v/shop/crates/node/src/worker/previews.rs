//! Receives a gateway's previews of the records that it is appending.

use std::io;

use epochwright_cluster::Preview;
use epochwright_cluster::worker::Event;
use epochwright_link::Link;
use tokio::io::{AsyncReadExt, BufReader};
use tokio::time::timeout;

use super::inbox::Inbox;
use super::timing::ORIGIN;
use crate::tuning::TUNING;

pub(super) async fn receive(socket: Link, inbox: &Inbox) -> io::Result<()> {
    let mut socket = BufReader::new(socket);
    loop {
        let preview = timeout(TUNING.network.preview_idle_timeout, read(&mut socket)).await??;
        inbox.tell(Event::Preview { preview, read_at: ORIGIN.elapsed() }).await;
    }
}

async fn read(socket: &mut BufReader<Link>) -> io::Result<Preview> {
    let length = socket.read_u32().await? as usize;
    if length > Preview::MAX_ENCODED_BYTES {
        return Err(io::Error::other("the frame is too long to be a preview"));
    }
    let mut frame = vec![0; length];
    socket.read_exact(&mut frame).await?;
    Preview::decode(&frame).map_err(io::Error::other)
}
