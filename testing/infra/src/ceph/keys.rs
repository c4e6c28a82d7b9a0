//! The keys of a store that needs authentication.
//!
//! All nodes of such a store have one file, with 64 random hexadecimal digits. The first half is the key of
//! every daemon and tool in Ceph's own protocol, cephx. The second is the secret key of the S3 user.
//!
//! Monitors read their key from a file. Each other node logs in as a monitor when it starts, and registers
//! itself. So a stopped store can be given a key, or another one, or be rid of it.

use std::path::Path;

use anyhow::Context;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;

#[derive(Clone)]
pub(crate) struct Keys {
    cephx: u128,
    s3: u128,
}

impl Keys {
    pub(crate) fn read(file: Option<&Path>) -> anyhow::Result<Option<Self>> {
        let Some(file) = file else { return Ok(None) };
        let text = epochwright_disk::read_text(file)
            .with_context(|| format!("cannot read {}", file.display()))?;
        let parse =
            |digits: &str| u128::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 32);
        let keys = text.trim().split_at_checked(32).and_then(|(a, b)| parse(a).zip(parse(b)));
        let (cephx, s3) =
            keys.with_context(|| format!("{} must hold 64 hexadecimal digits", file.display()))?;
        Ok(Some(Self { cephx, s3 }))
    }

    pub(super) fn s3_secret(&self) -> String {
        format!("{:032x}", self.s3)
    }

    /// A keyring that gives these of Ceph's entities every right.
    pub(super) fn keyring(&self, entities: &[&str]) -> String {
        // The cipher, which is AES; the time at which it was made; and its length.
        let head: [u8; 12] = [1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 16, 0];
        let key = BASE64_STANDARD.encode([&head[..], &self.cephx.to_be_bytes()].concat());
        let entry = |entity: &&str| {
            format!("[{entity}]\nkey = {key}\ncaps mon = \"allow *\"\ncaps osd = \"allow *\"\n")
        };
        entities.iter().map(entry).collect()
    }
}
