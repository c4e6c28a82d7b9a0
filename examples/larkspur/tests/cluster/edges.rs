//! Nodes beside what surrounds them in production: signals, and services that cannot be reached.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use epochwright_infra::Lease;
use epochwright_local::Role;

use crate::client::{Client, eventually};
use crate::{LARKSPUR, start};

#[test]
fn a_gateway_that_is_told_to_stop_answers_the_call_that_it_has() {
    let (_dir, cluster) = start(&["--no-restart"]);
    let address = cluster.manifest().gateways[0].trim_start_matches("http://");
    let mut socket = TcpStream::connect(address).unwrap();
    let body = r#"{"amount":7}"#;
    let head = format!("Host: {address}\r\nIdempotency-Key: a\r\nContent-Length: {}", body.len());
    write!(
        socket,
        "POST /v1/call/wallet/ada/deposit HTTP/1.1\r\n{head}\r\nExpect: 100-continue\r\n\r\n"
    )
    .unwrap();
    socket.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();

    cluster.terminate("gateway-0").unwrap();
    eventually("the port to close", || TcpStream::connect(address).err());
    socket.write_all(body.as_bytes()).unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    assert!(response.contains("connection: close") && response.contains("outcome"), "{response}");
    eventually("the gateway to exit", || cluster.pid("gateway-0").err());
    assert_eq!(Client::of(&cluster, 1).commit("a", "wallet/ada/deposit", body)["balance"], 7);
}

#[test]
fn a_worker_says_what_it_cannot_reach_and_why() {
    let (dir, cluster) = start(&[]);
    let ports = Lease::acquire().unwrap();
    let [listen, store, coordinator] =
        [0, 1, 2].map(|it| format!("127.0.0.1:{}", ports.first + it));
    let mut words = cluster.manifest().with_role(Role::Worker).next().unwrap().command.iter();
    let log = words.find(|it| it.starts_with("embedded://")).unwrap();
    let output = dir.path().join("lost.log");
    let mut worker = Command::new(*LARKSPUR)
        .args(["worker", "--name", "lost", "--listen", &listen, "--log", log])
        .args(["--store", "s3://bucket", "--coordinators", &coordinator, "--memory-reserve=0"])
        .arg("--data-dir")
        .arg(dir.path().join("lost"))
        .envs([("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b")])
        .env("AWS_ENDPOINT_URL", format!("http://{store}"))
        .stderr(File::create(&output).unwrap())
        .spawn()
        .unwrap();
    let warnings = std::panic::catch_unwind(|| {
        for aim in
            [format!("read the snapshot store at {store}"), format!("connect to {coordinator}")]
        {
            let says_why = |line: &str| line.contains(&aim) && line.contains("Connection refused");
            eventually(&aim, || {
                fs::read_to_string(&output).ok()?.lines().any(says_why).then_some(())
            });
        }
    });
    worker.kill().and_then(|()| worker.wait()).unwrap();
    assert!(warnings.is_ok(), "{}", fs::read_to_string(&output).unwrap());
}
