//! The Rust client, the subcommands for people and the OpenAPI document, on a real cluster.

use std::process::Command;
use std::time::Duration;

use epochwright::client::{Client, Entities, Error};
use epochwright_infra::Cluster;
use larkspur::Wallet;
use serde_json::{Value, json};

use crate::client::assert_in_status;
use crate::{LARKSPUR, start};

/// Whether it succeeded, and its standard output.
fn run(words: &str, cluster: &Cluster) -> (bool, String) {
    let gateways = cluster.manifest().gateways.join(",");
    let mut command = Command::new(*LARKSPUR);
    let output = command.args(words.split(' ')).env("EPOCHWRIGHT_GATEWAYS", gateways).output();
    let output = output.unwrap();
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

fn parse(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

#[test]
fn people_and_programs_can_call_a_cluster() -> Result<(), Box<dyn std::error::Error>> {
    let (_dir, cluster) = start(&["--workers", "2", "--no-restart"]);

    let deposit = "call wallet ada deposit amount=70 --id first";
    assert_eq!(run(deposit, &cluster), (true, "{\"balance\":70}\n".into()));
    let (_, reply) = run(&format!("{deposit} --json"), &cluster);
    assert_eq!(parse(&reply)["result"], json!({"balance": 70}));
    assert_eq!(run("request first --json", &cluster), (true, reply));
    assert!(!run("request second", &cluster).0);
    assert!(run("call wallet ada transfer to=bo amount=20", &cluster).0);
    for huge in ["1e30", "1e309", &"9".repeat(400)] {
        let deposit = format!(r#"call wallet ada deposit {{"amount":{huge}}} --json"#);
        let (succeeded, reply) = run(&deposit, &cluster);
        assert_eq!((succeeded, &parse(&reply)["error"]["code"]), (false, &json!("bad_amount")));
    }
    assert_eq!(parse(&run("call wallet bo get --read", &cluster).1)["balance"], 20);
    assert_in_status("worker-1", &cluster, || run("status", &cluster).1);
    assert_eq!(parse(&run("status --json", &cluster).1)["partitions"], 1024);

    let url = format!("{}/v1/openapi.json", cluster.manifest().gateways[0]);
    assert_eq!(epochwright_infra::get(&url, Duration::from_secs(60))?, run("openapi", &cluster).1);

    cluster.kill("gateway-0")?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = Client::new(&cluster.manifest().gateways)?;
        let ada = client.entity::<Wallet>("ada");
        assert_eq!(ada.transfer("bo", 5).await?.balance, 45);
        let refused = ada.transfer("bo", 46).await;
        assert!(matches!(refused, Err(Error::Aborted(p)) if p.code == "insufficient_funds"));
        assert_eq!(ada.get().await?.balance, 45);
        assert_eq!(client.entity_with_id::<Wallet>("ada", "first").deposit(70).await?.balance, 70);
        Ok(())
    })
}

#[test]
fn the_openapi_document_has_each_public_function_with_its_types() {
    let output = Command::new(*LARKSPUR).arg("openapi").output().unwrap();
    let document = parse(str::from_utf8(&output.stdout).unwrap());
    assert!(document["paths"].get("/v1/call/wallet/{key}/debit").is_none());
    assert!(document["paths"].get("/v1/read/wallet/{key}/get").is_some());
    assert!(document["paths"].get("/v1/read/wallet/{key}/transfer").is_none());

    let get = &document["paths"]["/v1/call/wallet/{key}/get"]["post"];
    assert_eq!(get["requestBody"]["required"], true);

    let transfer = &document["paths"]["/v1/call/wallet/{key}/transfer"]["post"];
    assert!(transfer["summary"].as_str().unwrap().starts_with("Moves money"));
    let arguments = &transfer["requestBody"]["content"]["application/json"]["schema"];
    let properties =
        json!({"to": {"type": "string"}, "amount": {"type": "integer", "format": "int64"}});
    assert_eq!(arguments["properties"], properties);
    assert_eq!(arguments["required"], json!(["to", "amount"]));
    assert!(transfer["responses"]["200"].to_string().contains("#/components/schemas/Balance"));
    assert_eq!(document["components"]["schemas"]["Balance"]["required"], json!(["balance"]));
}

#[test]
fn events_that_cannot_be_written_are_a_failure() {
    let (_dir, cluster) = start(&["--workers", "1", "--partitions", "8"]);
    for call in [
        "seat s list price=1 promoter=p",
        "wallet ada deposit amount=1",
        "hold h place fan=ada seat=s seconds=999",
        "hold h confirm",
    ] {
        assert!(run(&format!("call {call}"), &cluster).0, "{call}");
    }
    let mut events = Command::new(*LARKSPUR);
    events.args(["events", "tickets", "--no-follow"]);
    events.env("EPOCHWRIGHT_GATEWAYS", cluster.manifest().gateways.join(","));
    let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    assert!(!events.stdout(full).status().unwrap().success());
    let closed = std::io::pipe().unwrap().1;
    assert!(events.stdout(closed).status().unwrap().success());
}
