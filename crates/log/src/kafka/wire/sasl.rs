//! SASL's mechanisms PLAIN (RFC 4616) and SCRAM (RFC 5802), with librdkafka's `sasl.*` settings.

use anyhow::{Context, bail, ensure};
use kafka_protocol::messages::{SaslAuthenticateRequest, SaslHandshakeRequest};
use kafka_protocol::protocol::StrBytes;
use openssl::base64::{decode_block, encode_block};
use openssl::hash::{MessageDigest, hash};
use openssl::pkcs5::pbkdf2_hmac;
use openssl::pkey::PKey;
use openssl::sign::Signer;
use rdkafka::ClientConfig;

use super::Connection;

/// librdkafka has the same limit.
const MAX_ITERATIONS: usize = 1_000_000;

/// Its name, and its hash if it is a SCRAM.
pub(super) fn mechanism(config: &ClientConfig) -> anyhow::Result<(&str, Option<MessageDigest>)> {
    let mechanism = config.get("sasl.mechanisms").or(config.get("sasl.mechanism"));
    let mechanism = mechanism.context("sasl.mechanism is not set")?;
    let digest = match mechanism {
        "PLAIN" => None,
        "SCRAM-SHA-256" => Some(MessageDigest::sha256()),
        "SCRAM-SHA-512" => Some(MessageDigest::sha512()),
        _ => bail!("the mechanism {mechanism} is not supported for this"),
    };
    Ok((mechanism, digest))
}

pub(super) fn authenticate(broker: &mut Connection, config: &ClientConfig) -> anyhow::Result<()> {
    let setting = |name| config.get(name).with_context(|| format!("{name} is not set"));
    let (mechanism, digest) = mechanism(config)?;
    let (user, password) = (setting("sasl.username")?, setting("sasl.password")?);
    let hello = SaslHandshakeRequest::default();
    let code = broker.call(1, hello.with_mechanism(StrBytes::from_string(mechanism.into())))?;
    ensure!(code.error_code == 0, "Kafka refuses {mechanism}");
    let mut send = |message: String| {
        let request = SaslAuthenticateRequest::default().with_auth_bytes(message.into());
        let response = broker.call(1, request)?;
        ensure!(response.error_code == 0, "Kafka refuses the user or the password");
        Ok(String::from_utf8(response.auth_bytes.into())?)
    };
    match digest {
        None => send(format!("\0{user}\0{password}")).map(drop),
        Some(digest) => {
            let nonce = format!("{:032x}", rand::random::<u128>());
            scram(digest, user, password, &nonce, send)
        }
    }
}

/// `send` sends a message, and returns the answer.
fn scram(
    digest: MessageDigest,
    user: &str,
    password: &str,
    nonce: &str,
    mut send: impl FnMut(String) -> anyhow::Result<String>,
) -> anyhow::Result<()> {
    let hmac = |key: &[u8], text: &str| {
        Signer::new(digest, &*PKey::hmac(key)?)?.sign_oneshot_to_vec(text.as_bytes())
    };
    let first = format!("n={},r={nonce}", user.replace('=', "=3D").replace(',', "=2C"));
    let challenge = send(format!("n,,{first}"))?;
    let (both_nonces, iterations) = (field(&challenge, "r=")?, field(&challenge, "i=")?.parse()?);
    ensure!(both_nonces.starts_with(nonce) && iterations <= MAX_ITERATIONS, "a bad challenge");
    let (salt, mut salted) = (decode_block(field(&challenge, "s=")?)?, vec![0; digest.size()]);
    pbkdf2_hmac(password.as_bytes(), &salt, iterations, digest, &mut salted)?;

    let last = format!("c=biws,r={both_nonces}");
    let (transcript, key) = (format!("{first},{challenge},{last}"), hmac(&salted, "Client Key")?);
    let signature = hmac(&hash(digest, &key)?, &transcript)?;
    let proof = Vec::from_iter(key.iter().zip(signature).map(|(key, signature)| key ^ signature));
    let answer = send(format!("{last},p={}", encode_block(&proof)))?;
    let expected = hmac(&hmac(&salted, "Server Key")?, &transcript)?;
    ensure!(decode_block(field(&answer, "v=")?)? == expected, "the broker lacks the password");
    Ok(())
}

fn field<'a>(message: &'a str, name: &str) -> anyhow::Result<&'a str> {
    message.split(',').find_map(|it| it.strip_prefix(name)).context("that is not SCRAM")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The example of RFC 7677, with `answer` as the server's last message.
    fn exchange(answer: &str) -> anyhow::Result<()> {
        let (ours, theirs) = ("rOprNGfwEbeRWgbNEkqO", "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0");
        let proof = "dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";
        let mut script = [
            (
                format!("n,,n=user,r={ours}"),
                format!("r={ours}{theirs},s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096"),
            ),
            (format!("c=biws,r={ours}{theirs},p={proof}"), answer.into()),
        ]
        .into_iter();
        scram(MessageDigest::sha256(), "user", "pencil", ours, |sent| {
            let (expected, answer) = script.next().unwrap();
            assert_eq!(sent, expected);
            Ok(answer)
        })
    }

    #[test]
    fn scram_proves_the_password_both_ways() {
        exchange("v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=").unwrap();
        exchange("v=7rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=").unwrap_err();
    }
}
