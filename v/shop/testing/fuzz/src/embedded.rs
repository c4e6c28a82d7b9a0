//! The embedded log: it recovers from a segment file, and then receives a request.
//!
//! The input consists of pieces, each with a length byte before it. The first piece is the request.
//! Each other piece is one of the file's frames, without its checksum and length. The remainder is
//! a torn tail.

use epochwright_link::Links;
use epochwright_log::embedded::Server;
use epochwright_log::{LogAddress, Stream, connect};
use futures::StreamExt;
use tokio::io::AsyncWriteExt;
use tokio::runtime::Builder;

const OFFSET_BYTES: usize = 8;

pub(crate) fn run(mut input: &[u8]) -> bool {
    let mut piece = || {
        let (length, rest) = input.split_first()?;
        let (piece, rest) = rest.split_at_checked(usize::from(*length))?;
        input = rest;
        Some(piece)
    };
    let (request, mut file) = (piece().unwrap_or_default(), Vec::new());
    while let Some(piece) = piece() {
        let length = piece.len().saturating_sub(OFFSET_BYTES) as u32;
        let checksummed = [&length.to_be_bytes(), piece].concat();
        file.extend(
            [&crc_fast::crc32_iso_hdlc(&checksummed).to_be_bytes()[..], &checksummed].concat(),
        );
    }
    file.extend(input);
    let name = format!("{}/{:020}.segment", Stream::Control, 0);

    let dir = tempfile::tempdir().unwrap();
    Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let start = || Server::start("127.0.0.1:0", dir.path(), 1);
        start().await.unwrap().stop().await;
        let segment = dir.path().join(name);
        // The log combines the first frame's checksum with a mask, which its own header reveals.
        let header = std::fs::read(&segment).unwrap();
        let unmasked = crc_fast::crc32_iso_hdlc(&header[4..]).to_be_bytes();
        let mask = unmasked.into_iter().zip(header).map(|(unmasked, masked)| unmasked ^ masked);
        file.iter_mut().zip(mask).for_each(|(checksum, mask)| *checksum ^= mask);
        std::fs::write(segment, file).unwrap();
        let Ok(server) = start().await else { return false };

        let LogAddress::Embedded(address) = server.address() else { unreachable!() };
        let mut socket = Links::default().dial(&address).await.unwrap();
        let frame = [&(request.len() as u32).to_be_bytes(), request].concat();
        socket.write_all(&frame).await.unwrap();

        // The log must be able to deliver every record that it claims to have.
        let log = connect(&server.address()).await.unwrap();
        let mut records = log.read(Stream::Control, 0);
        for offset in log.bounds(Stream::Control).await.unwrap() {
            assert_eq!(records.next().await.unwrap().unwrap().offset, offset);
        }
        server.stop().await;
        true
    })
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let frame = |offset: u64, record: &[u8]| {
        [&[(OFFSET_BYTES + record.len()) as u8][..], &offset.to_be_bytes(), record].concat()
    };
    vec![[&[6, 1, 7, 1, 0, 1, 0][..], &frame(2, b""), &frame(0, b"a"), &frame(1, b"bc")].concat()]
}
