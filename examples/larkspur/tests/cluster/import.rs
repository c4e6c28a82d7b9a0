//! `import`.

use std::fs;
use std::path::Path;
use std::process::Command;

use epochwright_infra::Cluster;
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

    let blank =
        br#"{"id":"","entity":"wallet","key":"di","function":"deposit","args":{"amount":1}}"#;
    assert!(import(dir, "c.ndjson", blank, "--name blank").1.contains("`id` is empty"));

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
fn no_row_starts_while_a_committed_one_is_missing() {
    let (dir, cluster) = start(&["--workers", "2", "--partitions", "4"]);
    let (dir, client) = (dir.path(), Client::of(&cluster, 0));
    let march = &format!("{DEPOSITS} march");
    assert!(import(dir, "a.csv", b"key,amount\n007,5\nbo,1\n", march).0);
    let (is_ok, said) = import(dir, "a.csv", b"key,amount\n7,5\nbo,1\ncy,2\n", march);
    assert!(!is_ok && said.contains("2 refused") && said.contains("lacks a row"), "{said}");
    assert_eq!(["007", "7", "bo", "cy"].map(|key| balance(&client, key)), [5, 0, 1, 0]);
    assert!(import(dir, "a.csv", b"key,amount\ncy,2\nbo,1\n007,5\n", march).0);
    assert_eq!(["007", "7", "bo", "cy"].map(|key| balance(&client, key)), [5, 0, 1, 2]);

    // Adding or dropping --id gives every row another ID.
    for (name, first, second) in [("a", "--id", "--ignore"), ("b", "--ignore", "--id")] {
        let rows = format!("ref,key,amount\n1,{name},5\n");
        let run = |option| {
            import(dir, "b.csv", rows.as_bytes(), &format!("{DEPOSITS} {name} {option} ref"))
        };
        assert!(run(first).0 && !run(second).0);
        assert_eq!(balance(&client, name), 5);
    }
}

#[test]
fn a_row_with_a_stray_separator_or_quote_is_refused() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let (dir, client) = (dir.path(), Client::of(&cluster, 0));
    let rows =
        b"key,amount,note\r\nada,1,234,\r\n\"a\" b,5,\r\nbo,5\r\n\"\"\"a\"\" b\",7,\"x,\r\ny\"\r\n";
    let (is_ok, said) = import(dir, "a.csv", rows, &format!("{DEPOSITS} a --ignore note"));
    assert!(!is_ok && said.contains("3 refused") && said.contains("line 2"), "{said}");
    assert_eq!(
        ["ada", "a%20b", "bo", "%22a%22%20b"].map(|key| balance(&client, key)),
        [0, 0, 0, 7]
    );
}

#[test]
fn an_import_that_an_earlier_release_began_goes_on() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let (dir, client) = (dir.path(), Client::of(&cluster, 0));
    // The IDs of commit fb3f8a36. A refused row took a number too, so there may be a gap.
    for number in [1, 7] {
        let id = format!("import:old:46ddecad8395f0bec788beb973646f31:{number}");
        client.call(&id, "wallet/ada/deposit", r#"{"amount":5}"#);
    }
    for _ in 0..2 {
        let rows = b"key,amount\nada,5\nbo,1\nada,5\nada,5\n";
        let (is_ok, said) = import(dir, "a.csv", rows, &format!("{DEPOSITS} old"));
        assert!(is_ok, "{said}");
        assert_eq!(["ada", "bo"].map(|key| balance(&client, key)), [15, 1]);
    }
}

#[test]
fn another_run_cannot_commit_a_row_a_second_time() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let (dir, client) = (dir.path(), Client::of(&cluster, 0));
    let row = "46ddecad8395f0bec788beb973646f31:1";
    let send_late = |name| {
        client.call(&format!("import:{name}:{row}"), "wallet/ada/deposit", r#"{"amount":5}"#);
    };
    // A run of commit fb3f8a36 has the same file.
    assert!(import(dir, "a.csv", b"key,amount\nada,5\n", &format!("{DEPOSITS} a")).0);
    send_late("a");
    assert_eq!(balance(&client, "ada"), 5);

    // A run has noted the row, which is then edited.
    client.call("note", "$imports/import:b:0/write", &format!(r#"{{"text":"{row}=1"}}"#));
    assert!(import(dir, "a.csv", b"key,amount\nada,50\n", &format!("{DEPOSITS} b")).0);
    send_late("b");
    assert_eq!(balance(&client, "ada"), 55);
    assert!(import(dir, "a.csv", b"key,amount\nada,50\nada,5\n", &format!("{DEPOSITS} b")).0);
    assert_eq!(balance(&client, "ada"), 60);
}

#[test]
fn a_committed_row_is_never_listed_as_refused() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let (dir, client) = (dir.path(), Client::of(&cluster, 0));
    let row = |rest: &str| format!(r#"{{"entity":"wallet","key":"ada",{rest}}}"#);
    let pay = row(r#""function":"transfer","args":{"to":"till","amount":50}"#);
    let own = row(r#""id":"a","function":"deposit","args":{"amount":200}"#);
    let fixed = row(r#""function":"deposit","args":{"amount":5}"#);
    let run = |rows: &[&str]| import(dir, "a.ndjson", rows.join("\n").as_bytes(), "--name a").1;
    assert!(run(&[&pay, &own, &pay]).contains("1 refused"));
    let said = [run(&[&fixed, &own, &pay]), run(&[&own])];
    assert!(said.iter().all(|it| it.contains("0 refused")), "{said:?}");
    assert_eq!(balance(&client, "ada"), 155);
}

#[test]
fn an_import_waits_until_its_folder_names_the_gateways() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let (dir, client) = (dir.path(), Client::of(&cluster, 0));
    fs::write(dir.join("a.csv"), "key,amount\nada,5\n").unwrap();
    fs::rename(dir.join("cluster.json"), dir.join("hidden")).unwrap();
    let mut command = command(dir, "a.csv", &format!("{DEPOSITS} a"));
    let mut run = command.stderr(fs::File::create(dir.join("said")).unwrap()).spawn().unwrap();
    eventually("a word", || fs::read(dir.join("said")).unwrap().pop());
    fs::rename(dir.join("hidden"), dir.join("cluster.json")).unwrap();
    assert!(run.wait().unwrap().success());
    assert_eq!(balance(&client, "ada"), 5);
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

#[test]
fn a_row_that_could_mean_two_things_is_refused() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let client = Client::of(&cluster, 0);
    let load = |name: &str, rows: &str| {
        import(dir.path(), "a.csv", rows.as_bytes(), &format!("{DEPOSITS} {name}")).0
    };
    assert!(!load(
        "a --ignore note",
        "key,amount,note\ncy,1,\"vinyl\ncy,2,tape\ncy,4,vinyl 12\"\n"
    ));
    assert!(!load("b --ignore note", "key,note,amount\ncy,\"vinyl,1\ncy,vinyl 12\",4\n"));
    assert!(!load("d --ignore a,b", "key,a,b,amount\ncy,\"x,Rome,1\ncy,12\",\"Paris, TX\",4\n"));
    assert!(load("c --ignore note", "key,amount,note\ncy,8,\"1 Elm St\nSalem, OR, USA\"\n"));
    assert!(load("e --ignore note", "key,note,amount\ncy,\"1 Elm St\nSalem, OR\",16\n"));
    assert_eq!(balance(&client, "cy"), 24);
    let address = b"key,profile\ncy,\"1 Elm St, Flat 2\nSalem\"\n";
    assert!(
        import(dir.path(), "a.csv", address, "--entity wallet --function set_profile --name f").0
    );
    assert_eq!(
        client.commit("read", "wallet/cy/profile", "")["profile"],
        "1 Elm St, Flat 2\nSalem"
    );
}

#[test]
fn a_row_that_an_earlier_release_ran_is_neither_run_again_nor_called_malformed() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let client = Client::of(&cluster, 0);
    let load = |name: &str, rows: &str| {
        import(dir.path(), "a.csv", rows.as_bytes(), &format!("{DEPOSITS} {name}"))
    };
    // What an `import` of commit fb3f8a36 sends for the row `ada,5`.
    let id = "46ddecad8395f0bec788beb973646f31:1";
    for id in [&format!("edited:{id}"), &format!("wide:{id}"), "own:id:007", "empty:id:"] {
        client.commit(&format!("import:{id}"), "wallet/ada/deposit", r#"{"amount": 5}"#);
    }
    for _ in 0..2 {
        assert!(load("edited", "key,amount\nada,50\n").1.contains("lacks a row"));
        assert!(load("own --id ref", "ref,key,amount\n7,ada,5\n").1.contains("`007`"));
        assert!(load("empty --id ref", "ref,key,amount\np1,ada,5\n").1.contains("its ID is ``"));
        let (_, said) = load("wide", "key,amount\nada,5,\nada,6,\n");
        assert!(said.contains("1 committed (1 of") && said.contains("line 3"), "{said}");
    }
    assert!(load("wide", "key,amount\nada,5\nada,6\n").0);
    assert_eq!(balance(&client, "ada"), 26);
}

#[test]
fn an_aborted_row_stays_aborted_when_it_is_respelled() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let client = Client::of(&cluster, 0);
    for (round, to) in ["12.50", "12.5"].into_iter().enumerate() {
        let rows = format!("key,to,amount\nada,{to},5\n");
        assert!(
            !import(
                dir.path(),
                "a.csv",
                rows.as_bytes(),
                "--entity wallet --function transfer --name a"
            )
            .0
        );
        client.commit(&round.to_string(), "wallet/ada/deposit", r#"{"amount": 10}"#);
    }
    assert_eq!(balance(&client, "ada"), 20);
}

#[test]
fn a_malformed_row_does_not_take_the_id_of_its_twin() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    for _ in 0..2 {
        let (_, said) =
            import(dir.path(), "a.csv", b"key,amount\nada,5,\nada,5\n", &format!("{DEPOSITS} a"));
        assert!(said.contains("1 committed") && said.contains("line 2"), "{said}");
    }
    assert_eq!(balance(&Client::of(&cluster, 0), "ada"), 5);
}

/// Imports a deposit of 5 for each ID and key, as a client that knows only the gateways.
fn load_ids(dir: &Path, cluster: &Cluster, rows: &[&str], options: &str) -> (bool, String) {
    let (file, rows) = (dir.join("ids.csv"), rows.iter().map(|row| format!("{row},5\n")));
    fs::write(&file, format!("ref,key,amount\n{}", String::from_iter(rows))).unwrap();
    let mut command = Command::new(*LARKSPUR);
    command.arg("import").arg(file).arg("--gateways").arg(&cluster.manifest().gateways[0]);
    let output = command.args(format!("{DEPOSITS} {options}").split(' ')).output().unwrap();
    (output.status.success(), String::from_utf8(output.stderr).unwrap())
}

#[test]
fn no_row_starts_while_a_committed_id_is_missing() {
    let (dir, cluster) = start(&["--workers", "2", "--partitions", "4"]);
    let client = Client::of(&cluster, 0);
    let load = |rows: &[&str], options: &str| load_ids(dir.path(), &cluster, rows, options);
    for (name, (old, new)) in
        [("007", "7"), ("2027-01-02", "1/2/27"), ("MARCH1", "1-Mar"), ("é =%20", "e")]
            .iter()
            .enumerate()
    {
        let (old_row, options) = (&format!("{old},007"), &format!("{name} --id ref"));
        assert!(load(&[old_row], options).0);
        let (is_ok, said) = load(&[&format!("{new},7"), "next,bo"], options);
        assert!(
            !is_ok && said.contains(&format!("`{old}`")) && said.contains("--partial"),
            "{said}"
        );
        assert!(load(&["next,bo", old_row], options).0);
    }
    assert_eq!(["007", "7", "bo"].map(|key| balance(&client, key)), [20, 0, 20]);

    let overlapping = ["next,bo", "last,bo"];
    assert!(
        !load(&overlapping, "0 --id ref").0 && !load(&overlapping, "0 --ignore ref --partial").0
    );
    assert!(load(&overlapping, "0 --id ref --partial").0 && load(&overlapping, "0 --id ref").0);
    assert_eq!(balance(&client, "bo"), 25);

    // What an `import` of commit fb3f8a36 sends for the row `ada,5`.
    for id in ["old:46ddecad8395f0bec788beb973646f31:1", "own:id:a"] {
        client.commit(&format!("import:{id}"), "wallet/ada/deposit", r#"{"amount": 5}"#);
    }
    for options in ["old --ignore ref", "own --id ref"] {
        assert!(load(&["A,Ada"], options).1.contains("lacks a row"));
        assert!(load(&["a,ada", "b,cy"], options).0);
    }
    assert_eq!(["ada", "Ada", "cy"].map(|key| balance(&client, key)), [10, 0, 10]);
}

#[test]
fn an_id_that_has_not_run_may_leave_the_file_and_return() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let client = Client::of(&cluster, 0);
    let load = |rows: &[&str]| load_ids(dir.path(), &cluster, rows, "a --id ref").0;
    // Another run has noted `007`, and sends it late. The first two words are of commit faa61d04.
    client.commit("note", "$imports/import:a:0/write", r#"{"text":"id id=1=f id:007="}"#);
    assert!(!load(&["7,ada", &format!("{},ada", "8".repeat(200))]));
    client.call("import:a:id:007", "wallet/ada/deposit", r#"{"amount":5}"#);
    assert_eq!(balance(&client, "ada"), 5);
    for _ in 0..2 {
        assert!(load(&["7,ada", "8,ada", "007,ada"]));
        assert!(!load(&["7,ada", "8,ada", "07,ada"]));
        assert_eq!(balance(&client, "ada"), 15);
    }
}

#[test]
fn a_malformed_row_with_a_committed_id_stops_new_rows_unless_the_ids_are_vouched_for() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let files = [
        ("a.csv", "ref,key,amount\n1,ada,1000\n"),
        ("a.csv", "ref,key,amount\n1,ada,\"1,000\"\nb,ada,5\n"),
        ("a.ndjson", "{\"ref\":1}\n{\"ref\":\"b\"}\n{\"ref\":\"c\",\"key\":\"ada\",\"amount\":2}"),
    ];
    for (options, expected) in [("--id ref", 1000), ("--id ref --partial", 1007)] {
        for (file, rows) in files {
            import(dir.path(), file, rows.as_bytes(), &format!("{DEPOSITS} a {options}"));
        }
        assert_eq!(balance(&Client::of(&cluster, 0), "ada"), expected);
    }
}

#[test]
fn one_of_two_equal_rows_of_an_earlier_release_can_be_fixed() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let (dir, client) = (dir.path(), Client::of(&cluster, 0));
    let transfers = |name: &str| format!("--entity wallet --function transfer --name {name}");
    import(dir, "a.csv", b"key,to,amount\nada,till,50\n", &transfers("probe"));
    let note = client.call("note", "$imports/import:probe:0/read", "").body["result"].clone();
    let hash = &note.as_str().unwrap()[..32];
    // As commit fb3f8a36 sends them. The first aborts.
    for number in [1, 2] {
        let id = format!("import:old:{hash}:{number}");
        client.call(&id, "wallet/ada/transfer", r#"{"amount":50,"to":"till"}"#);
        client.commit("top-up", "wallet/ada/deposit", r#"{"amount":200}"#);
    }
    for _ in 0..2 {
        let rows = b"key,to,amount\nada,till,5\nada,till,50\n";
        let (is_ok, said) = import(dir, "a.csv", rows, &transfers("old"));
        assert!(is_ok, "{said}");
        assert_eq!(balance(&client, "till"), 55);
    }
}

#[test]
fn no_row_starts_after_the_ids_were_numbered_again() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let client = Client::of(&cluster, 0);
    let load = |rows: &[&str]| load_ids(dir.path(), &cluster, rows, "a --id ref");
    let balances = || ["ada", "bo", "cy"].map(|key| balance(&client, key));
    assert!(load(&["1,ada", "2,bo"]).0);
    let said = load(&["1,cy", "2,ada", "3,bo"]).1;
    assert_eq!(balances(), [5, 5, 0], "{said}");
    let edited = ["1,edited", "2,bo", "3,bo", "4,cy"];
    assert!(!load(&edited).0);
    assert!(
        fs::read_to_string(dir.path().join("ids.csv.refused.csv")).unwrap().contains("--partial")
    );
    assert_eq!(balances(), [5, 5, 0]);
    assert!(!load_ids(dir.path(), &cluster, &edited, "a --id ref --partial").0);
    assert!(!load(&["1,edited", "1,ada", "2,bo", "3,bo", "4,cy", "5,ada"]).0);
    assert_eq!(balances(), [10, 10, 5]);
}

#[test]
fn nor_if_the_calls_are_made_from_those_ids() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    for rows in ["key,amount\n1,30\n", "key,amount\n1,5\n2,30\n"] {
        import(dir.path(), "a.csv", rows.as_bytes(), &format!("{DEPOSITS} a --id key"));
    }
    assert_eq!(["1", "2"].map(|key| balance(&Client::of(&cluster, 0), key)), [30, 0]);
}

#[test]
fn refused_rows_with_ids_can_be_fixed_beside_new_ones() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let client = Client::of(&cluster, 0);
    client.commit("top-up", "wallet/ada/deposit", r#"{"amount":20}"#);
    for rest in ["2,ada,till,500\n3,ada,till,x\n", "2,ada,till,2\n3,ada,till,4\n4,ada,till,8\n"] {
        let rows = format!("ref,key,to,amount\n1,ada,till,1\n{rest}");
        let options = "--entity wallet --function transfer --name a --id ref";
        import(dir.path(), "a.csv", rows.as_bytes(), options);
    }
    assert_eq!(balance(&client, "till"), 13, "only the aborted row is final");
}

#[test]
fn the_first_of_two_rows_with_one_id_runs_whatever_their_keys() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let client = Client::of(&cluster, 0);
    let rows = "1,ada 2,ada 3,ada 4,ada 5,ada 6,ada 7,ada 8,ada 8,bo 9,cy";
    load_ids(dir.path(), &cluster, &Vec::from_iter(rows.split(' ')), "a --id ref");
    assert_eq!(["ada", "bo", "cy"].map(|key| balance(&client, key)), [40, 0, 5]);
}

#[test]
fn another_run_cannot_commit_a_row_under_the_id_that_it_had() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let (dir, client) = (dir.path(), Client::of(&cluster, 0));
    let load = |name: &str, rows: &str| {
        let (rows, options) = (format!("ref,key,amount\n{rows}"), format!("{name} --id ref"));
        import(dir, "a.csv", rows.as_bytes(), &format!("{DEPOSITS} {options}"))
    };
    assert!(load("probe", "1,ada,5\n").0);
    let note = client.call("note", "$imports/import:probe:0/read", "").body["result"].clone();
    // Another run has noted that row, and sends it late.
    let overtake = |name: &str, note: &Value, rows: &str| {
        let page = format!("$imports/import:{name}:0/write");
        client.commit(name, &page, &format!(r#"{{"text":{note}}}"#));
        let before = balance(&client, "ada").as_u64().unwrap();
        let (_, said) = load(name, rows);
        let late =
            client.call(&format!("import:{name}:id:1"), "wallet/ada/deposit", "{\"amount\":5}");
        assert_eq!(balance(&client, "ada"), before + 5, "{said}");
        late.status
    };
    assert_eq!(overtake("same", &note, "1,ada,5\n"), 200);
    overtake("malformed", &note, "1,bo,x\n2,ada,5\n");
    overtake("of-an-earlier-release", &"id:1=".into(), "1,bo,x\n2,ada,5\n");
    assert!(load("malformed", "1,bo,1\n2,ada,5\n").0);

    // Whichever row came first under one ID, the runs would not notice.
    overtake("renumbered", &note, "1,bo,1\n2,ada,5\n");
    let other = client.call("import:renumbered:id:1", "wallet/bo/deposit", r#"{"amount":1}"#);
    assert_eq!(other.body["error"]["code"], "id_reused");
    assert!(load("renumbered", "1,bo,1\n2,ada,5\n").0);
    assert_eq!(balance(&client, "bo"), 2);
}
