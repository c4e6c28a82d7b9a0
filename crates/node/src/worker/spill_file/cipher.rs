//! AES in counter mode. No key is used for two writes, and the engine has its own checksums.

use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};
use epochwright_engine::WriteKey;

/// Encrypts or decrypts bytes that begin at the block `first`.
pub(super) fn apply(key: &WriteKey, first: u32, bytes: &mut [u8]) {
    let counter = u128::from(super::offset(first)) / AES_128.block_len() as u128;
    let context = EncryptionContext::Iv128(counter.to_be_bytes().into());
    let key = UnboundCipherKey::new(&AES_128, key).and_then(EncryptingKey::ctr);
    key.and_then(|key| key.less_safe_encrypt(bytes, context)).expect("all lengths are right");
}
