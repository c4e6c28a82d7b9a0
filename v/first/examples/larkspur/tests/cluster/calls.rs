//! What a client may rely on.

use serde_json::{Value, json};

use crate::client::{Client, eventually};
use crate::start;

#[test]
fn a_call_and_all_that_it_calls_are_one_transaction() {
    let (_dir, cluster) = start(&["--workers", "3"]);
    let client = Client::of(&cluster, 0);
    client.commit("fund", "wallet/ada/deposit", r#"{"amount": 100}"#);
    for seat in ["A-1", "A-2"] {
        client.commit(seat, &format!("seat/{seat}/list"), r#"{"price": 60, "promoter": "pat"}"#);
    }

    let both = client.call("both", "order/o/place", r#"{"fan": "ada", "seats": ["A-1", "A-2"]}"#);
    assert_eq!(both.error(), (409, "insufficient_funds"));
    assert_eq!(both.body["outcome"], "aborted");
    assert_eq!(client.commit("unpaid", "promoter/pat/get", ""), json!({"balance": 0, "sales": 0}));

    let one = client.call("one", "seat/A-1/purchase", r#"{"fan": "ada"}"#);
    assert_eq!(one.body["result"], json!({"ticket": "seat:A-1#1", "price": 60}));
    assert_eq!((&one.body["id"], &one.body["outcome"]), (&json!("one"), &json!("committed")));
    assert!(both.position() < one.position());
    let ticket = client.commit("ticket", "ticket/seat%3AA-1%231/get", "");
    assert_eq!(ticket, json!({"fan": "ada", "price": 60, "void": false}));

    let circle = client.commit("circle", "wallet/ada/transfer", r#"{"to": "ada", "amount": 40}"#);
    assert_eq!(circle, json!({"balance": 40}));
}

#[test]
fn an_id_has_one_reply_at_every_gateway() {
    let (_dir, cluster) = start(&["--workers", "3"]);
    let (here, there) = (Client::of(&cluster, 0), Client::of(&cluster, 1));
    let (transfer, arguments) = ("wallet/ada/transfer", r#"{"to":"bo","amount":5}"#);
    assert_eq!(there.get("/v1/requests/early").status, 404);
    let aborted = here.call("early", transfer, arguments);
    assert_eq!(aborted.error(), (409, "insufficient_funds"));

    let deposit = |client: &Client| client.call("fund", "wallet/ada/deposit", r#"{"amount":9}"#);
    let (first, second) = std::thread::scope(|scope| {
        let racing = scope.spawn(|| deposit(&there));
        (deposit(&here), racing.join().unwrap())
    });
    assert_eq!(first, second);
    assert_eq!(there.get("/v1/requests/fund"), first);

    // The transfer would commit by now, and its arguments are spelled differently.
    assert_eq!(there.call("early", transfer, r#"{ "amount": 5, "to": "\u0062o" }"#), aborted);
    assert_eq!(there.get("/v1/requests/early"), aborted);
    assert_eq!(there.call("early", "wallet/bo/transfer", arguments).error(), (422, "id_reused"));
    assert_eq!(
        here.call("early", transfer, r#"{"to":"bo","amount":6}"#).error(),
        (422, "id_reused")
    );
    assert_eq!(here.commit("read", "wallet/ada/get", "")["balance"], 9);
}

#[test]
fn a_rejected_call_does_not_use_up_its_id() {
    let (_dir, cluster) = start(&[]);
    let client = Client::of(&cluster, 0);
    let long_key = format!("wallet/{}/get", "k".repeat(1025));
    for (path, arguments, error) in [
        ("wallet/ada/deposit", "{", (400, "bad_request")),
        ("wallet/ada/deposit", "{}", (400, "bad_request")),
        ("wallet/ada/deposit", r#"{"amount": "5"}"#, (400, "bad_request")),
        ("wallet/ada/deposit", r#"{"amount": 5, "tip": 1}"#, (400, "bad_request")),
        ("wallet/ada/debit", r#"{"amount": 5}"#, (404, "unknown_function")),
        ("purse/ada/get", "", (404, "unknown_function")),
        (&long_key, "", (413, "too_large")),
    ] {
        let reply = client.call("id", path, arguments);
        assert_eq!((reply.error(), &reply.body["outcome"]), (error, &json!("rejected")), "{path}");
    }
    assert_eq!(client.commit("id", "wallet/ada/deposit", r#"{"amount": 5}"#)["balance"], 5);
}

#[test]
fn the_lines_of_a_batch_run_in_the_order_of_their_positions() {
    let (_dir, cluster) = start(&["--workers", "3"]);
    let line = |n: u32| {
        let args = json!({"amount": 1});
        json!({"id": format!("r{n}"), "entity": "wallet", "key": "ü/", "function": "deposit", "args": args})
    };
    let lines: String = (0..200).chain([7]).map(|n| format!("{}\n", line(n))).collect();
    let replies = Client::of(&cluster, 0).batch(&format!("not json\n{lines}"));
    assert_eq!(replies.len(), 202);

    let (bad, mut good): (Vec<_>, Vec<_>) = replies.iter().partition(|reply| reply["id"].is_null());
    assert_eq!(bad.iter().map(|reply| &reply["outcome"]).collect::<Vec<_>>(), ["rejected"]);
    good.sort_by_key(|reply| {
        serde_json::from_value::<Vec<i64>>(reply["position"].clone()).unwrap()
    });
    good.dedup();
    let balances: Vec<_> = good.iter().map(|reply| reply["result"]["balance"].clone()).collect();
    assert_eq!(balances, (1..=200).map(Value::from).collect::<Vec<_>>());
}

#[test]
fn a_cluster_reports_on_itself() {
    let (_dir, cluster) = start(&["--workers", "3", "--partitions", "16"]);
    let client = Client::of(&cluster, 1);
    for path in ["/healthz", "/readyz", "/metrics"] {
        assert_eq!(client.get(path).status, 200, "{path}");
    }
    let mut shares = client.shares();
    shares.sort_unstable();
    assert_eq!(shares, [5, 5, 6]);

    client.commit("fund", "wallet/ada/deposit", r#"{"amount": 1}"#);
    let status = client.get("/v1/status").body;
    assert_eq!(status["partitions"], 16);
    assert!(status["max_epochs_to_finish"].is_u64());
    eventually("a checkpoint of the deposit", || {
        let checkpoint = client.get("/v1/status").body["checkpoint_epoch"].as_u64()?;
        (checkpoint >= status["epoch"].as_u64().unwrap()).then_some(())
    });
}
