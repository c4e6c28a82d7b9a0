//! A cluster with credentials, and nodes that have none.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use epochwright_cluster::Handshake;
use epochwright_infra::{Cluster, Lease};
use epochwright_local::launcher::{LauncherRequest, SUBCOMMAND};
use epochwright_local::{Program, Role, wait_until};
use larkspur_bench::{Options, Transport, Workload};
use reqwest::blocking::Client;
use reqwest::tls::TlsInfo;
use reqwest::{Certificate, Method};

use crate::client::assert_in_status;
use crate::{LARKSPUR, TOOLS, start};

fn run(words: &str) -> Output {
    let is_launcher = words.starts_with("ceph ");
    let mut command = Command::new(if is_launcher { TOOLS } else { *LARKSPUR });
    command.args(words.split(' ')).env_remove("EPOCHWRIGHT_INSECURE").output().unwrap()
}

fn succeeds(words: &str) -> bool {
    run(words).status.success()
}

fn fails_with(words: &str, complaint: &str) {
    let output = run(words);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(complaint), "{words}: {said}");
}

/// Asserts that `secret` is not in the process list, in `cluster.json` or in any log.
fn assert_nowhere(cluster: &Cluster, secret: &str) {
    let nodes = cluster.manifest().processes.iter();
    let files = nodes.flat_map(|node| {
        [
            format!("/proc/{}/cmdline", cluster.pid(&node.name).unwrap()).into(),
            node.log_file.clone(),
        ]
    });
    for file in files.chain(["cluster.json", "up.log"].map(|name| cluster.dir().join(name))) {
        assert!(!fs::read_to_string(&file).unwrap().contains(secret), "{}", file.display());
    }
}

#[test]
fn no_node_listens_beyond_loopback_by_accident() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, log) = (dir.path().display(), "--log embedded://127.0.0.1:1");
    let worker = format!("worker --name w {log} --store {dir} --data-dir {dir} --coordinators a:1");
    for node in [
        format!("log --listen 0.0.0.0:0 --dir {dir}"),
        format!("coordinator --listen 0.0.0.0:0 {log}"),
        format!("gateway --listen 0.0.0.0:0 {log}"),
        format!("{worker} --listen 0.0.0.0:0 --advertise w:1"),
        format!("{worker} --listen 127.0.0.1:0 --metrics-listen 0.0.0.0:0"),
        format!("ceph mon --listen 0.0.0.0:2 --monitors 0.0.0.0:2 --dir {dir}"),
    ] {
        fails_with(&node, "--insecure");
    }
}

#[test]
fn a_cluster_with_credentials_sells_and_shuts_strangers_out() {
    let keys = tempfile::tempdir().unwrap();
    let (ours, theirs) = (keys.path().join("ours"), keys.path().join("theirs"));
    for folder in [&ours, &theirs] {
        assert!(succeeds(&format!("credentials --dir {}", folder.display())));
    }
    let folder = ours.to_str().unwrap();
    let (_dir, mut cluster) = start(&["--workers", "3", "--no-restart", "--credentials", folder]);
    sell(&cluster, &ours, Transport::Batch);

    let on = format!("--dir {}", cluster.dir().display());
    let [caller, admin] =
        ["call", "admin"].map(|name| format!("{on} --token-file {folder}/{name}.token"));
    assert!(succeeds(&format!("call wallet ada deposit amount=5 {caller}")));
    fails_with(&format!("call wallet ada get {on}"), "unauthorized");
    fails_with(&format!("status {caller}"), "forbidden");
    fails_with(
        &format!("status {admin} --timeout 3s --ca {}/ca.pem", theirs.display()),
        "certificate",
    );

    // Without credentials, a worker would answer this with its statistics.
    let handshake = Handshake::WorkerStats.encode();
    let handshake = [&(handshake.len() as u32).to_be_bytes()[..], &handshake].concat();
    for node in &cluster.manifest().processes {
        let listen = node.command.iter().skip_while(|word| *word != "--listen").nth(1).unwrap();
        let (mut socket, mut answer) = (TcpStream::connect(listen).unwrap(), Vec::new());
        socket.write_all(&handshake).unwrap();
        socket.read_to_end(&mut answer).unwrap();
        assert_eq!(answer[..3], [21, 3, 3], "{} must answer with a TLS alert", node.name);
    }

    // Each command brings its node back, credentials included, and `up` can still see the workers.
    for name in ["worker-0", "log-0", "gateway-0"] {
        cluster.kill(name).unwrap();
        cluster.revive(name).unwrap();
    }
    assert!(cluster.scale(4).unwrap().wait().unwrap().success());
    assert_eq!(cluster.reread().unwrap().with_role(Role::Worker).count(), 4);
    let status = || String::from_utf8(run(&format!("status {admin}")).stdout).unwrap();
    assert_in_status("worker-3", &cluster, status);
    assert!(succeeds(&format!("upgrade --check {on}")));
    sell(&cluster, &ours, Transport::Http2);

    for name in ["call.token", "admin.token", "node.key", "gateway.key"] {
        let secret = fs::read_to_string(ours.join(name)).unwrap();
        assert_nowhere(&cluster, secret.lines().find(|line| !line.starts_with('-')).unwrap());
    }
}

#[test]
fn the_metrics_of_a_follower_and_of_a_runner_need_a_token() {
    let keys = tempfile::tempdir().unwrap();
    let folder = keys.path().to_str().unwrap();
    assert!(succeeds(&format!("credentials --dir {folder}")));
    let (_dir, cluster) = start(&["--workers", "1", "--gateways", "1", "--credentials", folder]);
    let (dir, ports) = (cluster.dir().display(), Lease::acquire().unwrap());
    let authority = Certificate::from_pem(&fs::read(keys.path().join("ca.pem")).unwrap()).unwrap();
    let client = Client::builder().tls_certs_only([authority]).no_proxy().build().unwrap();
    let admin = fs::read_to_string(keys.path().join("admin.token")).unwrap();
    let address = format!("127.0.0.1:{}", ports.first);
    let status = |token: &str| {
        let ask =
            |scheme| client.get(format!("{scheme}://{address}/metrics")).bearer_auth(token).send();
        ask("https").or_else(|_| ask("http")).ok().map(|answer| answer.status().as_u16())
    };
    for words in
        [format!("backup --follow --to {folder}/backups"), format!("runner --credentials {folder}")]
    {
        let words = format!("{words} --dir {dir} --metrics-listen {address}");
        let mut node = Command::new(*LARKSPUR).args(words.split(' ')).spawn().unwrap();
        wait_until(Duration::from_secs(60), || status("wrong").is_some());
        let statuses = ["wrong", admin.trim()].map(status);
        node.kill().unwrap();
        node.wait().unwrap();
        assert_eq!(statuses, [Some(401), Some(200)], "{words}");
    }
}

#[test]
#[ignore = "slow: starts Ceph three times"]
fn with_credentials_the_bundled_store_shuts_strangers_out() {
    let keys = tempfile::tempdir().unwrap();
    let folder = keys.path().to_str().unwrap();
    assert!(succeeds(&format!("credentials --dir {folder}")));
    let open = ["--workers", "1", "--gateways", "1", "--replicated"];
    let secured = [&open[..], &["--credentials", folder]].concat();
    let (_dir, mut cluster) = start(&secured);
    let dir = cluster.dir().display().to_string();
    // The workers must stop short of the end of the reserve, which is at nine tenths of an OSD's file.
    let file_mib = fs::metadata(format!("{dir}/store-0/data/block")).unwrap().len() >> 20;
    let mut words = cluster.manifest().process("worker-0").unwrap().command.iter();
    let limit = words.find_map(|word| word.strip_prefix("--store-limit=")?.parse().ok()).unwrap();
    assert!((file_mib * 8 / 10..file_mib * 9 / 10).contains(&limit), "{limit} of {file_mib} MiB");
    let published = "aws_access_key_id = epochwright\naws_secret_access_key = not-a-secret";
    fs::write(keys.path().join("store.credentials"), published).unwrap();
    for (round, options) in [&secured[..], &open, &secured].into_iter().enumerate() {
        if round > 0 {
            cluster.stop().unwrap();
            cluster.start_again(options).unwrap();
        }
        let on = format!("--dir {dir} --token-file {folder}/call.token");
        assert!(succeeds(&format!("call wallet ada deposit amount=1001 {on}")));
        let wallet = String::from_utf8(run(&format!("call wallet ada get {on}")).stdout).unwrap();
        assert!(wallet.contains(&(1001 * (round + 1)).to_string()), "{wallet}");

        let option = |node, name| cluster.manifest().process(node).unwrap().option(name).unwrap();
        let store = option("worker-0", "--store").replace(&dir, folder);
        let listed = tokio::runtime::Runtime::new().unwrap().block_on(async {
            epochwright_snapshot::open(&store.parse().unwrap()).unwrap().list().await
        });
        let without_keys = LauncherRequest::IsStoreComplete {
            tools: option("store-0", "--tools").into(),
            dir: keys.path().join("stranger"),
            monitors: option("store-0", "--monitors").split(',').flat_map(str::parse).collect(),
            key_file: None,
        };
        let words = [SUBCOMMAND, &serde_json::to_string(&without_keys).unwrap()];
        let asked = Command::new(TOOLS).args(words).output().unwrap();
        assert_eq!([listed.is_ok(), asked.status.success()], [round == 1; 2], "round {round}");
    }
    assert_nowhere(
        &cluster,
        &fs::read_to_string(format!("{dir}/secrets/store.key")).unwrap()[32..],
    );
}

#[test]
fn named_tokens_are_limited_and_come_and_go_without_a_restart() {
    let keys = tempfile::tempdir().unwrap();
    let folder = keys.path().to_str().unwrap();
    fails_with(&format!("token list --credentials {folder}"), "ca.pem");
    assert!(succeeds(&format!("credentials --dir {folder}")));
    let (_dir, cluster) = start(&["--workers", "2", "--gateways", "1", "--credentials", folder]);
    let dir = cluster.dir().display();
    let add = |name: &str, limits: &str| {
        let token = run(&format!("token add {name} {limits} --credentials {folder}")).stdout;
        fs::write(keys.path().join(name), token).unwrap();
        format!("--dir {dir} --token-file {folder}/{name}")
    };
    let soon = |is_done: &dyn Fn() -> bool| assert!(wait_until(Duration::from_secs(30), is_done));
    let shop = add("shop", "--functions wallet.*,seat.get --id-prefix shop-");
    let next = add("next", "--functions wallet.deposit --topics tickets");
    let ops = add("ops", "--admin --functions * --id-prefix ops-");
    let hasher = add("hasher", "--admin --functions * --id-prefix hash:");
    let watcher = add("watcher", "--admin");
    soon(&|| succeeds(&format!("status {watcher}")));

    let deposit = "call wallet ada deposit amount=5";
    assert!(succeeds(&format!("call seat s get {shop}")));
    assert!(succeeds(&format!("call wallet ada get --read {shop}")));
    assert!(succeeds(&format!("{deposit} --id shop-1 {shop}")));
    assert!(succeeds(&format!("{deposit} --id until:4000000000:shop-2 {shop}")));
    assert!(succeeds(&format!("request shop-1 {shop}")));
    assert!(succeeds(&format!("suspects cancel ops-1 {ops}")));
    for refused in [
        format!("call seat s purchase fan=ada {shop}"),
        format!("call promoter p get --read {shop}"),
        format!("{deposit} --id other-1 {shop}"),
        format!("{deposit} --id until:4000000000:other-shop- {shop}"),
        format!("{deposit} --id until:soon:shop-3 {shop}"),
        format!("request other-1 {shop}"),
        format!("request shop-1 {next}"),
        format!("status {shop}"),
        format!("{deposit} {watcher}"),
        format!("call $imports notes write {watcher}"),
        format!("suspects cancel shop-9 {ops}"),
        format!("suspects cancel hash:{:032x} {ops}", 7),
        format!("suspects cancel hash:{:032x} {hasher}", 7),
    ] {
        fails_with(&refused, "forbidden");
    }

    let authority = Certificate::from_pem(&fs::read(keys.path().join("ca.pem")).unwrap()).unwrap();
    let http = Client::builder().tls_certs_only([authority]).no_proxy().tls_info(true);
    let http = http.pool_max_idle_per_host(0).build().unwrap();
    let send = |token: &str, method, path: &str| {
        let token = fs::read_to_string(keys.path().join(token)).unwrap();
        let url = format!("{}{path}", cluster.manifest().gateways[0]);
        http.request(method, url).bearer_auth(token.trim()).send().unwrap()
    };
    let reply = send("shop", Method::POST, "/v1/call/seat/s/get").text().unwrap();
    assert!(reply.contains(r#""id":"shop-"#) && reply.contains("committed"), "{reply}");
    assert_eq!(send("shop", Method::GET, "/v1/events/tickets").status(), 403);
    assert_eq!(send("next", Method::GET, "/v1/topics/lapses").status(), 403);
    assert_eq!(send("watcher", Method::GET, "/v1/entities/wallet").status(), 403);
    let mut stream = send("next", Method::GET, "/v1/events/tickets?heartbeat=true");
    assert_eq!(stream.status(), 200);

    // IDs are one namespace, so a retry under another token gets the first reply.
    assert_eq!(
        run(&format!("{deposit} --id shop-1 {next}")).stdout.trim_ascii(),
        br#"{"balance":5}"#
    );

    assert!(succeeds(&format!("token revoke next --credentials {folder}")));
    soon(&|| send("next", Method::GET, "/v1/topics/tickets").status() == 401);
    let revoked_at = Instant::now();
    while stream.read(&mut [0]).is_ok_and(|count| count > 0) {
        assert!(revoked_at.elapsed() < Duration::from_secs(30), "the stream outlived its token");
    }

    let certificate = || {
        let response = send("shop", Method::GET, "/healthz");
        response.extensions().get::<TlsInfo>().unwrap().peer_certificate().unwrap().to_vec()
    };
    let old = certificate();
    assert!(succeeds(&format!("credentials --renew --dir {folder}")));
    soon(&|| certificate() != old);
    assert!(succeeds(&format!("{deposit} {shop}")));
    assert_nowhere(&cluster, fs::read_to_string(keys.path().join("shop")).unwrap().trim());
}

fn sell(cluster: &Cluster, credentials: &Path, transport: Transport) {
    let mut options = Options::new(Vec::new());
    options.dir = Some(cluster.dir().into());
    options.token_file = Some(credentials.join("call.token"));
    (options.rate, options.duration, options.transport) = (300, Duration::from_secs(1), transport);
    let watch = |_: &_| std::ops::ControlFlow::Continue(());
    let report = larkspur_bench::run(Workload::Sale, &options, watch).unwrap();
    assert!(report.passed() && report.committed.count > 0, "{report}");
}

#[test]
fn a_token_from_the_environment_outlives_it() {
    let dir = tempfile::tempdir().unwrap();
    let arguments = vec!["EPOCHWRIGHT_TOKEN=sesame".into(), (*LARKSPUR).into()];
    let program = Program { path: "env".into(), arguments };
    let mut cluster =
        Cluster::start(program, dir.path(), &["--gateways", "1", "--no-restart"]).unwrap();
    cluster.kill("gateway-0").unwrap();
    cluster.revive("gateway-0").unwrap();
    fails_with(&format!("status --timeout 60s --dir {}", dir.path().display()), "unauthorized");
    assert_nowhere(&cluster, "sesame");
}

#[test]
fn up_and_a_running_client_follow_a_change_of_the_authority() {
    let [old, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [old_keys, new_keys] = [&old, &new].map(|it| it.path().to_str().unwrap());
    assert!([old_keys, new_keys].iter().all(|it| succeeds(&format!("credentials --dir {it}"))));
    let (dir, cluster) = start(&[
        "--workers",
        "1",
        "--gateways",
        "1",
        "--partitions",
        "4",
        "--credentials",
        old_keys,
    ]);
    let read = |keys: &str, file: &str| fs::read_to_string(format!("{keys}/{file}")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let (token, ca) = (Some(read(old_keys, "admin.token")), Some(old.path().join("ca.pem")));
    let options = epochwright::client::Options { token, ca, ..Default::default() };
    let client =
        epochwright::client::Client::with_options(&cluster.manifest().gateways, options).unwrap();

    fs::write(old.path().join("ca.pem"), read(old_keys, "ca.pem") + &read(new_keys, "ca.pem"))
        .unwrap();
    std::thread::sleep(Duration::from_secs(1));
    for file in ["node.pem", "node.key", "gateway.pem", "gateway.key"] {
        fs::write(old.path().join(file), read(new_keys, file)).unwrap();
    }
    cluster.kill("gateway-0").unwrap();
    assert!(wait_until(Duration::from_secs(60), || runtime.block_on(client.status()).is_ok()));
    assert!(succeeds(&format!("scale --dir {} --workers 2", dir.path().display())));
}
