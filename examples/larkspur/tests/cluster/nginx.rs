//! The Rust client behind nginx, with the settings that we document.

use std::fs;
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use epochwright::client::{Client, Entities, Error};
use epochwright_infra::{Lease, tools};
use epochwright_local::http_client;
use larkspur::Wallet;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::client::{self, eventually};
use crate::start;

struct Nginx {
    url: String,
    process: Child,
    _ports: Lease,
}

impl Nginx {
    fn start(dir: &Path, gateways: &[String]) -> Self {
        let mut command = Command::new(tools::nginx().unwrap());
        let ports = Lease::acquire().unwrap();
        let address = format!("127.0.0.1:{}", ports.first);
        let servers = include_str!("../../../../deploy/nginx.conf")
            .replace("8080", &address)
            .replace("gateway-0:7400", gateways[0].trim_start_matches("http://"))
            .replace("gateway-1:7400", gateways[1].trim_start_matches("http://"));
        let file = dir.join("nginx.conf");
        fs::write(dir.join("servers.conf"), servers).unwrap();
        fs::write(&file, include_str!("../../../../testing/nginx.conf")).unwrap();
        let process = command.arg("-p").arg(dir).arg("-c").arg(file).spawn().unwrap();
        let nginx = Self { url: format!("http://{address}"), process, _ports: ports };
        eventually("nginx", || dir.join("nginx.pid").exists().then_some(()));
        nginx
    }
}

impl Drop for Nginx {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
fn the_rust_client_works_through_nginx_while_a_gateway_dies() -> Result<(), Error> {
    let (dir, cluster) = start(&["--workers", "2", "--gateways", "2", "--no-restart"]);
    let nginx = Nginx::start(dir.path(), &cluster.manifest().gateways);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new([&nginx.url])?;
        for text in ["x/../bo", "bo", "//", "%2F", "a&id=b"] {
            assert_eq!(client.entity_with_id::<Wallet>(text, text).deposit(7).await?.balance, 7);
            assert!(client.request(text).await?.is_some(), "{text}");
        }
        assert!(client.request("never sent").await?.is_none());
        let refused = client.entity::<Wallet>("bo").transfer("ada", 8).await;
        assert!(matches!(refused, Err(Error::Aborted(it)) if it.code == "insufficient_funds"));

        // A proxy that buffers would hold back one small event, since the stream goes on.
        for (entity, function, arguments) in [
            ("seat", "list", json!({"price": 1, "promoter": "p"})),
            ("hold", "place", json!({"fan": "bo", "seat": "s", "seconds": 999})),
            ("hold", "confirm", json!({})),
        ] {
            client.call::<Value>(entity, "s", function, &arguments).await?;
        }
        let mut events = client.events("tickets");
        let event = tokio::time::timeout(Duration::from_secs(30), events.next()).await;
        assert!(event.expect("the event is held back")?.is_some());

        // Together these are far more than the 1 MiB that nginx takes by default.
        let mut calls = JoinSet::new();
        for number in 0..600 {
            let (client, key) = (client.clone(), format!("fan-{number}"));
            calls.spawn(async move {
                let profile = json!({"profile": "x".repeat(10_000)});
                client.call::<Value>("wallet", &key, "set_profile", &profile).await?;
                client.entity::<Wallet>(&key).deposit(1).await?;
                client.entity::<Wallet>(&key).get().await
            });
        }
        cluster.kill("gateway-0").unwrap();
        for wallet in calls.join_all().await {
            assert_eq!(wallet.map(|it| (it.balance, it.profile_bytes))?, (1, 10_000));
        }
        Ok(())
    })
}

#[test]
fn nginx_always_has_a_gateway_while_they_restart_in_turn() {
    let (dir, mut cluster) = start(&["--gateways", "2", "--no-restart"]);
    let nginx = Nginx::start(dir.path(), &cluster.manifest().gateways);
    let http = http_client(Duration::from_secs(60));
    for number in 0..2 {
        let name = format!("gateway-{number}");
        cluster.kill(&name).unwrap();
        for _ in 0..4 {
            assert_eq!(http.get(format!("{}/healthz", nginx.url)).send().unwrap().status(), 200);
        }
        cluster.revive(&name).unwrap();
        client::Client::of(&cluster, number).get("/healthz");
    }
}
