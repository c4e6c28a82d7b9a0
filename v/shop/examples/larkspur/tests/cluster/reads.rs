//! Reads, as section 4 of the contract has them.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use serde_json::{Value, json};

use crate::client::{Client, eventually};
use crate::start;

fn appended_bytes(client: &Client) -> String {
    let metrics = client.get("/metrics").body;
    let mut lines = metrics.as_str().unwrap().lines();
    lines.find(|line| line.starts_with("epochwright_gateway_appended_bytes")).unwrap().into()
}

#[test]
fn a_read_is_answered_like_a_call_and_leaves_nothing() {
    let (_dir, cluster) = start(&["--workers", "3", "--gateways", "2"]);
    let (client, other) = (Client::of(&cluster, 0), Client::of(&cluster, 1));
    let mut last = Vec::new();
    for balance in 1..50 {
        let call = client.call(&format!("d{balance}"), "wallet/ada/deposit", r#"{"amount": 1}"#);
        let read = other.read("wallet/ada/get", "");
        assert_eq!(read.body["result"]["balance"], balance, "{read:?}");
        assert!(last < call.position() && call.position() <= read.position());
        last = client.read("wallet/bob/get", "").position();
        assert!(last >= read.position());
    }
    assert_eq!(
        client.read("wallet/ada/deposit", r#"{"amount": 1}"#).error(),
        (400, "not_read_only")
    );
    let (read, call) = (
        client.read("wallet/ada/deposit", r#"{"amount": -1}"#),
        client.call("bad", "wallet/ada/deposit", r#"{"amount": -1}"#),
    );
    assert_eq!((read.error(), &read.body["outcome"]), (call.error(), &json!("aborted")));
    assert_eq!(client.read("wallet/ada/nothing", "").error().0, 404);

    let before = appended_bytes(&client);
    // A label may be that of a call, may be repeated, and does not expire.
    let line =
        |id| json!({"id": id, "read": true, "entity": "wallet", "key": "ada", "function": "get"});
    let labels = ["d1", "label", "label", "until:1:x"];
    let replies = client.batch(&String::from_iter(labels.map(|id| format!("{}\n", line(id)))));
    let mut echoed = Vec::from_iter(replies.iter().map(|reply| reply["id"].as_str().unwrap()));
    echoed.sort_unstable();
    assert_eq!(echoed, labels);
    assert!(replies.iter().all(|reply| reply["result"]["balance"] == 49), "{replies:?}");
    assert_eq!(appended_bytes(&client), before);
    assert_eq!(client.get("/v1/requests/label").status, 404);
}

#[test]
fn a_read_of_many_entities_sees_one_state_while_money_moves_and_a_worker_dies() {
    const WALLETS: usize = 40;
    let (_dir, cluster) = start(&["--workers", "3"]);
    let (client, payer) = (Client::of(&cluster, 0), Client::of(&cluster, 0));
    let lines = |round: usize, function: &str, args: &dyn Fn(usize) -> Value| {
        String::from_iter((0..WALLETS).map(|n| {
            let (id, key, args) = (format!("{round}-{n}"), format!("w{n}"), args(n));
            let call = json!({"id": id, "entity": "wallet", "key": key, "function": function, "args": args});
            format!("{call}\n")
        }))
    };
    client.batch(&lines(0, "deposit", &|_| json!({"amount": 1000})));
    let keys = Vec::from_iter((0..WALLETS).map(|n| format!("w{n}")));
    let wallets = json!({"wallets": keys, "promoters": []});
    let is_over = AtomicBool::new(false);
    let totals = thread::scope(|scope| {
        scope.spawn(|| {
            for round in (1..).take_while(|_| !is_over.load(Relaxed)) {
                let args =
                    |n| json!({"to": format!("w{}", (n * n + round) % WALLETS), "amount": 1 + n});
                payer.batch(&lines(round, "transfer", &args));
            }
        });
        let mut totals = Vec::new();
        for round in 0..100 {
            if round == 50 {
                cluster.kill("worker-1").unwrap();
            }
            totals.push(client.read("report/r/total", &wallets.to_string()).body);
        }
        is_over.store(true, Relaxed);
        totals
    });
    assert!(totals.iter().all(|it| it["result"]["total"] == 1000 * WALLETS), "{totals:?}");
}

#[test]
fn a_read_fetches_a_large_value_that_is_only_in_the_store() {
    let options = ["--workers", "2"];
    let (_dir, mut cluster) = start(&options);
    let (client, profile) = (Client::of(&cluster, 0), json!({"profile": "x".repeat(100_000)}));
    let epoch = client.call("set", "wallet/ada/set_profile", &profile.to_string()).position()[0];
    let checkpoint = || client.get("/v1/status").body["checkpoint_epoch"].as_i64();
    eventually("a checkpoint", || (checkpoint() >= Some(epoch)).then_some(()));
    cluster.kill_everything().unwrap();
    cluster.start_again(&options).unwrap();
    assert!(Client::of(&cluster, 0).read("wallet/ada/profile", "").body["result"] == profile);
}
