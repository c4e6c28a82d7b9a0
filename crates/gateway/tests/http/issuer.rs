//! An OpenID Connect issuer on loopback, which can change its keys and go down.

use std::sync::Arc;
use std::time::SystemTime;

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair};
use http_body_util::Full;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;

pub(crate) fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

pub(crate) struct Key {
    pub(crate) header: Header,
    pub(crate) secret: EncodingKey,
}

impl Key {
    pub(crate) fn new(id: &str) -> Self {
        let pair =
            EcdsaKeyPair::generate_pkcs8(&ECDSA_P256_SHA256_FIXED_SIGNING, &SystemRandom::new());
        let header = Header { kid: Some(id.into()), ..Header::new(Algorithm::ES256) };
        Self { header, secret: EncodingKey::from_ec_der(pair.unwrap().as_ref()) }
    }

    pub(crate) fn listed(&self) -> Value {
        let mut jwk = Jwk::from_encoding_key(&self.secret, self.header.alg).unwrap();
        jwk.common.key_id = self.header.kid.clone();
        json!(jwk)
    }

    pub(crate) fn sign(&self, claims: &Value) -> String {
        jsonwebtoken::encode(&self.header, claims, &self.secret).unwrap()
    }
}

#[derive(Default)]
pub(crate) struct State {
    pub(crate) keys: Vec<Value>,
    pub(crate) document: Value,
    pub(crate) is_down: bool,
    pub(crate) requests: usize,
}

pub(crate) struct Issuer {
    pub(crate) url: String,
    pub(crate) key: Key,
    pub(crate) state: Arc<Mutex<State>>,
}

impl Issuer {
    pub(crate) async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, key) = (format!("http://{}", listener.local_addr().unwrap()), Key::new("first"));
        let document = json!({"issuer": url, "jwks_uri": format!("{url}/keys")});
        let keys = vec![json!({"kty": "unheard of"}), key.listed()];
        let state = Arc::new(Mutex::new(State { keys, document, ..State::default() }));
        let served = state.clone();
        let service = service_fn(move |request: hyper::Request<_>| {
            let mut state = served.lock();
            state.requests += 1;
            std::future::ready(match request.uri().path() {
                _ if state.is_down => Err("it is down"),
                "/.well-known/openid-configuration" => Ok(respond(&state.document)),
                "/keys" => Ok(respond(&json!({"keys": state.keys}))),
                _ => Err("no such path"),
            })
        });
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(
                    http1::Builder::new().serve_connection(TokioIo::new(socket), service.clone()),
                );
            }
        });
        Self { url, key, state }
    }

    /// Good claims with these changes, of which `null` removes one.
    pub(crate) fn claims(&self, subject: &str, changes: Value) -> Value {
        let mut claims =
            json!({"iss": self.url, "aud": "shop", "sub": subject, "exp": now() + 3600});
        let all = claims.as_object_mut().unwrap();
        all.extend(changes.as_object().cloned().unwrap());
        all.retain(|_, value| !value.is_null());
        claims
    }

    pub(crate) fn token(&self, subject: &str, changes: Value) -> String {
        self.key.sign(&self.claims(subject, changes))
    }
}

fn respond(body: &Value) -> hyper::Response<Full<bytes::Bytes>> {
    hyper::Response::new(Full::from(body.to_string()))
}
