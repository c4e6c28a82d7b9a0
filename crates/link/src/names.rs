//! Finds the addresses of hosts, also while the name service is slow or down.
//!
//! The C library waits for seconds for a name server that is silent, which is longer than any dial waits.
//! So a lookup outlives the dial that began it, and a host's last addresses stand in for a lookup that is late
//! or has failed. Those may be another node's by now, which each protocol finds in its first exchange.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::Attempt;
use crate::tuning::TUNING;

/// The addresses of a host, with port 0.
pub async fn resolve(host: &str) -> io::Result<Vec<SocketAddr>> {
    static NAMES: Names = Names::new(|host| Ok((host, 0).to_socket_addrs()?.collect()));
    NAMES.resolve(host).await
}

/// The addresses of `HOST:PORT`.
pub(crate) async fn resolve_with_port(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (host, port) = parts.ok_or_else(|| io::Error::other("an address must be HOST:PORT"))?;
    let mut found = resolve(host).await?;
    found.iter_mut().for_each(|it| it.set_port(port));
    Ok(found)
}

struct Names {
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
    hosts: Mutex<BTreeMap<String, watch::Sender<Host>>>,
}

/// Its watchers are told whenever a lookup ends.
#[derive(Default)]
struct Host {
    addresses: Vec<SocketAddr>,
    last_failure: String,
    /// When the running lookup began.
    asked: Option<Instant>,
}

impl Names {
    const fn new(look_up: fn(&str) -> io::Result<Vec<SocketAddr>>) -> Self {
        Self { look_up, hosts: Mutex::new(BTreeMap::new()) }
    }

    async fn resolve(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        let host = self.hosts.lock().entry(name.into()).or_default().clone();
        let (mut lookups, mut asked) = (host.subscribe(), Ok(Instant::now()));
        host.send_if_modified(|state| {
            asked = state.asked.map_or_else(|| self.begin_lookup(name, host.clone()), Ok);
            state.asked = asked.as_ref().ok().copied();
            false
        });
        let late = asked? + TUNING.lookup_patience;
        if host.borrow().addresses.is_empty() {
            _ = lookups.changed().await;
        } else if Instant::now() < late {
            _ = timeout_at(late, lookups.changed()).await;
        }
        let host = host.borrow();
        match &host.addresses[..] {
            [] => Err(io::Error::other(format!("cannot find {name}: {}", host.last_failure))),
            addresses => Ok(addresses.to_vec()),
        }
    }

    /// It takes a thread of its own, since a runtime that ends would wait for one of its pool.
    fn begin_lookup(&self, name: &str, host: watch::Sender<Host>) -> io::Result<Instant> {
        let (look_up, name) = (self.look_up, name.to_owned());
        std::thread::Builder::new().name("lookup".into()).spawn(move || {
            let attempt = Attempt::to(format!("look up {name}"));
            let found = attempt.end(look_up(&name));
            host.send_modify(|host| {
                host.asked = None;
                match found {
                    Ok(addresses) => host.addresses = addresses,
                    Err(error) => host.last_failure = error.to_string(),
                }
            });
        })?;
        Ok(Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_host_keeps_its_last_address_while_lookups_hang_or_fail() {
        static ANSWERS: Mutex<Option<mpsc::Receiver<Option<u8>>>> = Mutex::new(None);
        let names = Names::new(|_| match ANSWERS.lock().as_ref().unwrap().recv() {
            Ok(Some(last)) => Ok(vec![([127, 0, 0, last], 0).into()]),
            _ => Err(io::Error::other("no such name")),
        });
        let (answer, answers) = mpsc::channel();
        *ANSWERS.lock() = Some(answers);
        let address = async || names.resolve("log").await.map(|all| all[0].ip().to_string());
        let end_lookup = async |last| {
            let mut lookups = names.hosts.lock()["log"].subscribe();
            answer.send(last).unwrap();
            lookups.changed().await.unwrap();
        };

        answer.send(None).unwrap();
        assert_eq!(address().await.unwrap_err().to_string(), "cannot find log: no such name");
        assert!(timeout(Duration::from_millis(10), address()).await.is_err());
        end_lookup(Some(1)).await;
        assert_eq!(address().await.unwrap(), "127.0.0.1", "the abandoned lookup counts");
        end_lookup(None).await;
        assert_eq!(address().await.unwrap(), "127.0.0.1");
        end_lookup(Some(2)).await;
        assert_eq!(address().await.unwrap(), "127.0.0.2");
    }
}
