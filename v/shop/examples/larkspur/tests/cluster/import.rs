//! `import`.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::client::{Client, eventually};
use crate::{LARKSPUR, start};

const DEPOSITS: &str = "--entity wallet --function deposit --name";

fn command(dir: &Path, file: &str, options: &str) -> Command {
    let mut command = Command::new(*LARKSPUR);
    command.arg("import").arg(dir.join(file)).arg("--dir").arg(dir).args(options.split(' '));
    command
}

/// Whether it succeeded, and all that it printed.
fn import(dir: &Path, file: &str, contents: &[u8], options: &str) -> (bool, String) {
    fs::write(dir.join(file), contents).unwrap();
    let output = command(dir, file, options).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn balance(client: &Client, key: &str) -> Value {
    let id = format!("get-{}", rand::random::<u64>());
    client.call(&id, &format!("wallet/{key}/get"), "").body["result"]["balance"].clone()
}

#[test]
fn a_fixed_file_runs_only_its_new_rows() {
    let (dir, cluster) = start(&["--workers", "2", "--partitions", "4"]);
    let (dir, client) = (dir.path(), Client::of(&cluster, 0));
    let march = &format!("{DEPOSITS} march");
    let saved =
        "\u{feff}Key;Amount;\r\n007;5;\r\n\r\n;;\r\n007;5;\r\nbo;\"x\n\";\r\nbo;1.000;\r\ncy;0;";
    let (is_ok, said) = import(dir, "a.csv", saved.as_bytes(), march);
    assert!(!is_ok && said.contains("2 committed") && said.contains("3 refused"), "{said}");
    let refused = fs::read_to_string(dir.join("a.csv.refused.csv")).unwrap();
    for part in ["\n6;bad_record;`amount` is `x`", "\n8;bad_record;`amount` is `1.000`", "\n9;"] {
        assert!(refused.contains(part), "{refused}");
    }
    assert_eq!(balance(&client, "007"), 10);

    let fixed = b"amount,key\n1000,bo\n5.0,007\n5,007\n5,007\n";
    let (is_ok, said) = import(dir, "a.csv", fixed, march);
    assert!(is_ok && !dir.join("a.csv.refused.csv").exists(), "{said}");
    assert!(import(dir, "b.ndjson", br#"{"amount": 1e3, "key": "bo"}"#, march).0);
    assert_eq!((balance(&client, "007"), balance(&client, "bo")), (15.into(), 1000.into()));
    assert!(import(dir, "a.csv", fixed, &format!("{DEPOSITS} april")).0);
    assert_eq!(balance(&client, "007"), 30);

    // A row with an identity of its own cannot be edited into a second call.
    let own = &format!("{DEPOSITS} own --id ref");
    assert!(import(dir, "c.csv", b"ref,key,amount\n1,di,5\n1,di,5\n", own).0);
    assert!(import(dir, "c.csv", b"ref,key,amount\n1,di,6\n", own).1.contains("id_reused"));
    assert_eq!(balance(&client, "di"), 5);

    for (contents, cause) in [
        (&b"Top-ups\nkey,amount\n"[..], "above the header"),
        (b"\xff\xfek\0e\0y\0", "UTF-8"),
        (b"key,amount\red,1\r", "CR alone"),
        (b"key,amount\nTotal,9\n", "row of sums"),
        (b"key,amount\ned\0,9\n", "control character"),
        (b"key,amount,note\n", "--ignore 'note'"),
        (b"amount,key\n1,\"ed\n2,flo\n", "quote on line 2"),
        (b"amount,key\r\n\n1,\"ed\r\n2,flo\r\n3,\"gus\"\r\n", "quote on line 3"),
        (refused.as_bytes(), "file of refused rows"),
    ] {
        let (is_ok, said) = import(dir, "d.csv", contents, march);
        assert!(!is_ok && said.contains(cause), "{said}");
    }
}

#[test]
fn rows_run_once_and_in_order_although_the_import_and_a_worker_are_killed() {
    const ROUNDS: usize = 40;
    let (dir, cluster) = start(&["--workers", "3", "--partitions", "8"]);
    let (dir, client) = (dir.path(), Client::of(&cluster, 0));
    // A transfer aborts unless it follows its deposit.
    let pair = |n: usize| {
        let line = |rest| format!(r#"{{"entity":"wallet","key":"w{}",{rest}}}{}"#, n % 100, '\n');
        line(r#""function":"deposit","args":{"amount":3}"#)
            + &line(r#""function":"transfer","args":{"to":"till","amount":3}"#)
    };
    let rows = String::from_iter((0..100 * ROUNDS).map(pair));
    fs::write(dir.join("a.ndjson"), &rows).unwrap();
    let mut first = command(dir, "a.ndjson", "--name a").spawn().unwrap();
    eventually("the first rows", || (balance(&client, "till") != 0).then_some(()));
    first.kill().unwrap();
    first.wait().unwrap();

    let mut rival = command(dir, "a.ndjson", "--name a --refused /dev/null").spawn().unwrap();
    cluster.kill("worker-1").unwrap();
    let (is_ok, said) = import(dir, "b.ndjson", rows.as_bytes(), "--name a");
    assert!(is_ok && said.contains("8000 committed") && !said.contains("(0 of"), "{said}");
    assert!(rival.wait().unwrap().success());
    assert_eq!(balance(&client, "till"), 300 * ROUNDS);
    assert!((0..100).all(|n| balance(&client, &format!("w{n}")) == 0));
}
