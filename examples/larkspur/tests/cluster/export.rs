//! `export`, as section 4 of the contract has it, and the console's pages of entities.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, thread};

use epochwright_local::Role;
use serde_json::{Value, json};

use crate::client::{Client, eventually};
use crate::{LARKSPUR, start};

type Entities = BTreeMap<String, Value>;

fn command(dir: &Path, options: &str) -> Command {
    let mut command = Command::new(*LARKSPUR);
    command.args(["export", "--dir"]).arg(dir).args(options.split(' '));
    command
}

fn by_key<'a>(lines: impl IntoIterator<Item = &'a Value>) -> Entities {
    let mut entities = Entities::new();
    for line in lines {
        let earlier = entities.insert(line["key"].as_str().unwrap().into(), line.clone());
        assert_eq!(earlier, None, "an entity came twice");
    }
    entities
}

fn parse(lines: impl Iterator<Item = impl AsRef<str>>) -> (Entities, Vec<i64>) {
    let mut lines = Vec::from_iter(lines.map(|line| line.as_ref().parse::<Value>().unwrap()));
    let position = serde_json::from_value(lines.pop().unwrap()["position"].take()).unwrap();
    (by_key(&lines), position)
}

fn export(command: &mut Command) -> Entities {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    parse(str::from_utf8(&output.stdout).unwrap().lines()).0
}

/// The Python version has another name for the field.
pub(crate) fn profile(wallet: &Value) -> &Value {
    wallet["fields"].get("about").unwrap_or(&wallet["fields"]["profile"])
}

fn batch(client: &Client, name: &str, calls: impl Iterator<Item = (String, Value)>) -> Vec<Value> {
    let lines = calls.enumerate().map(|(n, (path, args))| {
        let [entity, key, function] = path.split('/').collect::<Vec<_>>()[..] else {
            panic!("{path}")
        };
        let id = format!("{name}-{n}");
        format!(
            "{}\n",
            json!({"id": id, "entity": entity, "key": key, "function": function, "args": args})
        )
    });
    client.batch(&String::from_iter(lines))
}

#[test]
fn it_lists_the_entities_that_exist_with_all_their_fields() {
    let (dir, cluster) = start(&["--workers", "3", "--partitions", "4"]);
    let (client, export_with) =
        (Client::of(&cluster, 0), |options| export(&mut command(dir.path(), options)));
    assert_eq!(export_with("--entity wallet"), Entities::new());

    // Several blocks in each partition, and changes in newer segments.
    let text = |n: usize| "é".repeat(n % 300);
    batch(
        &client,
        "a",
        (0..4000).map(|n| (format!("wallet/w{n}/set_profile"), json!({"profile": text(n)}))),
    );
    export_with("--entity seat");
    batch(&client, "b", (0..4000).step_by(3).map(|n| (format!("wallet/w{n}/close"), json!({}))));
    client.commit("c", "wallet/w1/deposit", r#"{"amount": 70}"#);
    client.commit("d", "wallet/%22quoted%22/deposit", r#"{"amount": 5}"#);
    client.commit("e", "wallet/only-read/get", "");
    client.call("f", "wallet/aborted/deposit", r#"{"amount": 0}"#);
    client.commit("g", "seat/w1/list", r#"{"price": 30, "promoter": "pat"}"#);
    client.commit("h", "hold/w1/place", r#"{"fan": "w1", "seat": "w1", "seconds": 900}"#);

    let wallets = export_with("--entity wallet");
    assert_eq!(wallets.len(), 2666 + 1);
    assert!(
        (0..4000).filter(|n| n % 3 > 0).all(|n| *profile(&wallets[&format!("w{n}")]) == text(n))
    );
    let quoted = &wallets["\"quoted\""];
    assert_eq!((&quoted["fields"]["balance"], profile(quoted)), (&json!(5), &json!("")));
    assert_eq!(
        (quoted.as_object().unwrap().len(), &wallets["w1"]["fields"]["balance"]),
        (2, &json!(40))
    );
    assert_eq!(
        export_with("--entity promoter")["pat"]["fields"],
        json!({"balance": 30, "sales": 1})
    );

    let mut some = wallets.clone();
    some.retain(|key, _| key.starts_with("w12"));
    assert_eq!(export_with("--entity wallet --prefix w12"), some);
    let file = dir.path().join("wallets.ndjson");
    assert_eq!(export(command(dir.path(), "--entity wallet --to").arg(&file)), Entities::new());
    let lines = fs::read_to_string(&file).unwrap();
    assert_eq!(by_key(&Vec::from_iter(lines.lines().map(|line| line.parse().unwrap()))), wallets);

    let worker = cluster.manifest().with_role(Role::Worker).next().unwrap();
    let mut separate = Command::new(*LARKSPUR);
    separate.args(["export", "--entity", "hold", "--timers"]);
    for option in ["--log", "--store"] {
        separate.args([option, worker.option(option).unwrap()]);
    }
    let holds = export(&mut separate);
    let mut timer = holds["w1"]["timers"][0].clone();
    assert!(timer["due"].take().is_u64());
    let lapse = json!({"name": "lapse", "due": null, "entity": "hold", "key": "w1", "function": "lapse", "args": {}});
    assert_eq!(timer, lapse);

    let unknown = command(dir.path(), "--entity purse").output().unwrap();
    assert!(
        !unknown.status.success() && String::from_utf8_lossy(&unknown.stderr).contains("wallet")
    );

    // The console's pages have the same entities.
    let browse = |path: &str| {
        let (mut lines, mut after) = (Vec::new(), String::new());
        loop {
            let page = client.get(&format!("/v1/entities/{path}{after}")).body;
            assert!(page["entities"].as_array().unwrap().len() <= 50);
            lines.extend(page["entities"].as_array().unwrap().clone());
            let Some(next) = page["next"].as_str() else { return by_key(&lines) };
            after = format!("&after={next}");
        }
    };
    let with_timers = |mut entities: Entities| {
        entities.values_mut().for_each(|entity| entity["timers"] = json!([]));
        entities
    };
    assert_eq!(browse("wallet?prefix=w12"), with_timers(some));
    assert_eq!(browse("wallet?key=w299")["w299"], with_timers(wallets)["w299"]);
    assert_eq!((browse("wallet?key=w3"), browse("hold?prefix=")), (Entities::new(), holds));
    assert_eq!(client.get("/v1/entities/purse").status, 404);
}

#[test]
fn a_slow_export_has_exactly_the_transactions_up_to_its_position() {
    const WALLETS: usize = 3000;
    let (dir, cluster) = start(&["--workers", "3", "--partitions", "16"]);
    let client = Client::of(&cluster, 0);
    // More than an export reads ahead, so that it comes back to the store after the pause.
    let profile = |n: usize| json!({"profile": n.to_string().repeat(20_000)});
    batch(
        &client,
        "funds",
        (0..WALLETS).map(|n| (format!("wallet/w{n}/deposit"), json!({"amount": 1000}))),
    );
    for first in (0..WALLETS).step_by(250) {
        let calls = (first..first + 250).map(|n| (format!("wallet/w{n}/set_profile"), profile(n)));
        batch(&client, &format!("profiles-{first}"), calls);
    }
    let (is_over, payee) =
        (AtomicBool::new(false), |round: usize, n: usize| (n * n + round) % WALLETS);
    let (rounds, (wallets, position), answered) = thread::scope(|scope| {
        let paying = scope.spawn(|| {
            let rounds = (0..).take_while(|_| !is_over.load(Relaxed)).map(|round| {
                let args = |n| json!({"to": format!("w{}", payee(round, n)), "amount": 1});
                batch(
                    &client,
                    &round.to_string(),
                    (0..200).map(|n| (format!("wallet/w{n}/transfer"), args(n))),
                )
            });
            Vec::from_iter(rounds)
        });
        eventually("a round", || (client.get("/v1/requests/3-0").status == 200).then_some(()));
        let answered = client.call("last", "wallet/w0/get", "").position();
        let mut exporting =
            command(dir.path(), "--entity wallet").stdout(Stdio::piped()).spawn().unwrap();
        let mut lines =
            BufReader::new(exporting.stdout.take().unwrap()).lines().map(Result::unwrap).peekable();
        lines.peek();

        // A purge replaces every object of the checkpoint, and its end must wait for the export's.
        let mut purge = Command::new(*LARKSPUR);
        let mut purge =
            purge.args(["purge", "--dir"]).arg(dir.path()).stderr(Stdio::piped()).spawn().unwrap();
        cluster.kill("worker-0").unwrap();
        let mut progress = BufReader::new(purge.stderr.take().unwrap()).lines().map(Result::unwrap);
        let began = Instant::now();
        let timely = progress.by_ref().take_while(|_| began.elapsed() < Duration::from_secs(180));
        let waits = timely.filter(|line| line.contains("a running export")).take(4).count();
        is_over.store(true, Relaxed);
        assert_eq!(waits, 4);
        let exported = parse(lines);
        assert!(exporting.wait().unwrap().success());
        progress.for_each(drop);
        assert!(purge.wait().unwrap().success());
        (paying.join().unwrap(), exported, answered)
    });

    let (mut balances, mut later) = (vec![1000; WALLETS], 0);
    for reply in rounds.iter().flatten().filter(|reply| reply["outcome"] == "committed") {
        let (round, n) = reply["id"].as_str().unwrap().split_once('-').unwrap();
        let (round, n) = (round.parse().unwrap(), n.parse().unwrap());
        if serde_json::from_value::<Vec<i64>>(reply["position"].clone()).unwrap() <= position {
            balances[n] -= 1;
            balances[payee(round, n)] += 1;
        } else {
            later += 1;
        }
    }
    assert!(answered <= position && later > 0 && wallets.len() == WALLETS);
    assert!((0..WALLETS).all(|n| wallets[&format!("w{n}")]["fields"]["balance"] == balances[n]));
}

#[test]
fn it_does_not_wait_out_a_long_gap_between_checkpoints() {
    let (dir, gap) = (tempfile::tempdir().unwrap(), [("EPOCHWRIGHT_CHECKPOINT_GAP", "1h")]);
    let cluster = epochwright_infra::Cluster::start_with(*LARKSPUR, dir.path(), &[], &gap).unwrap();
    Client::of(&cluster, 0).commit("a", "wallet/ada/deposit", r#"{"amount": 5}"#);
    assert_eq!(export(&mut command(dir.path(), "--entity wallet"))["ada"]["fields"]["balance"], 5);
}

#[test]
fn the_console_gets_a_checkpoint_for_each_search_and_none_in_between() {
    let (dir, gap) = (tempfile::tempdir().unwrap(), [("EPOCHWRIGHT_CHECKPOINT_GAP", "1h")]);
    let cluster = epochwright_infra::Cluster::start_with(*LARKSPUR, dir.path(), &[], &gap).unwrap();
    let client = Client::of(&cluster, 0);
    let checkpoint = || client.get("/v1/status").body["checkpoint_epoch"].as_u64().unwrap();
    let mut deposits = 0;
    // On a busy machine a page may not wait for its checkpoint, and a new view takes one by itself.
    eventually("a fresh page, and then no checkpoints", || {
        deposits += 1;
        client.commit(&format!("d{deposits}"), "wallet/ada/deposit", r#"{"amount": 1}"#);
        let page = client.get("/v1/entities/wallet").body;
        // One more may be in flight. A lease that stood would cause two a second.
        let seen = BTreeSet::from_iter((0..6).map(|_| {
            thread::sleep(Duration::from_millis(500));
            checkpoint()
        }));
        (page["entities"][0]["fields"]["balance"] == deposits && seen.len() <= 2).then_some(())
    });
}

#[test]
fn several_types_agree_during_a_sale_although_a_worker_is_killed() {
    let (dir, cluster) = start(&["--workers", "3", "--partitions", "8"]);
    let client = Client::of(&cluster, 0);
    client.commit("funds", "wallet/ada/deposit", r#"{"amount": 1000000}"#);
    thread::scope(|scope| {
        let exporting = scope.spawn(|| {
            let sold = || (client.get("/v1/requests/buy-0").status == 200).then_some(());
            eventually("a sale", sold);
            cluster.kill("worker-1").unwrap();
            command(dir.path(), "--entity wallet,promoter").output().unwrap()
        });
        for n in (0..).take_while(|_| !exporting.is_finished()) {
            let offer = r#"{"price": 1, "promoter": "pat"}"#;
            client.commit(&format!("list-{n}"), &format!("seat/{n}/list"), offer);
            client.commit(&format!("buy-{n}"), &format!("seat/{n}/purchase"), r#"{"fan": "ada"}"#);
        }
        let output = String::from_utf8(exporting.join().unwrap().stdout).unwrap();
        let lines = Vec::from_iter(output.lines().map(|line| line.parse::<Value>().unwrap()));
        let [wallet, promoter, _position] = &lines[..] else { panic!("{output}") };
        assert_eq!(
            (&wallet["entity"], &promoter["entity"]),
            (&json!("wallet"), &json!("promoter"))
        );
        let balance = |line: &Value| line["fields"]["balance"].as_i64().unwrap();
        assert_eq!(balance(wallet) + balance(promoter), 1_000_000);
    });

    let folder = dir.path().join("tables");
    export(command(dir.path(), "--entity wallet --entity floor --parquet").arg(&folder));
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 2);
    assert!(fs::read(folder.join("wallet.parquet")).unwrap().ends_with(b"PAR1"));
}
