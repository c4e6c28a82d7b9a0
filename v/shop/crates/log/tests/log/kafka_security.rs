//! The log on a Kafka whose clients need TLS and a password.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use epochwright_link::IssueArgs;
use epochwright_log::{LogAddress, connect};
use tokio::time::{sleep, timeout};

use crate::kafka_cluster::{ALL, KafkaCluster, STEADY};
use crate::{conformance, free_address};

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn conforms_over_tls_and_sasl_and_says_why_it_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let write = |name: &str, text: String| {
        fs::write(dir.path().join(name), text).unwrap();
        dir.path().join(name)
    };
    let (plain, secure) = (ALL.map(|_| free_address()), ALL.map(|_| free_address()));
    let hosts = Vec::from_iter(secure.iter().map(|address| split(address).0.to_owned()));
    let [ours, theirs] = ["ours", "theirs"].map(|name| {
        let args =
            IssueArgs { dir: dir.path().join(name), hosts: hosts.clone(), days: 2, renew: false };
        args.issue().unwrap().authority()
    });
    let identity = ["gateway.key", "gateway.pem"].map(|name| ours.with_file_name(name));
    let keys = write("keys.pem", identity.map(|file| fs::read_to_string(file).unwrap()).concat());
    let properties = ALL.map(|node| {
        write(&format!("{node}.properties"), broker(&plain[node], &secure[node], &keys))
    });
    let cluster = KafkaCluster::start_with(plain, Some(properties)).await;
    cluster.warm_up().await;

    let address = |authority: &Path, password: &str| {
        let settings = format!(
            "security.protocol=sasl_ssl\nssl.ca.location={}\n\
             sasl.mechanism=PLAIN\nsasl.username=sales\nsasl.password={password}\n",
            authority.display()
        );
        let security = Some(write("client.properties", settings));
        LogAddress::Kafka { brokers: secure.to_vec(), prefix: "secure".into(), security }
    };
    // It must be the whole process's logger. With one for this task alone, `tracing` turns a message
    // off for good if another test's thread is the first to reach it.
    let output = dir.path().join("output");
    tracing_subscriber::fmt().with_writer(Arc::new(File::create(&output).unwrap())).init();
    conformance::check(&address(&ours, "hush")).await;
    is_refused(&address(&ours, "hushed"), "Authentication failed", &output).await;
    is_refused(&address(&theirs, "hush"), "certificate verify failed", &output).await;
}

fn split(address: &str) -> (&str, u16) {
    address.split_once(':').map(|(host, port)| (host, port.parse().unwrap())).unwrap()
}

fn broker(plain: &str, secure: &str, keys: &Path) -> String {
    let (host, port) = split(plain);
    let listeners = format!("CLIENT://{plain},CONTROLLER://{host}:{},SECURE://{secure}", port + 1);
    format!(
        "{STEADY}listeners={listeners}\nadvertised.listeners={listeners}\n\
         listener.security.protocol.map=CLIENT:PLAINTEXT,CONTROLLER:PLAINTEXT,SECURE:SASL_SSL\n\
         ssl.keystore.type=PEM\nssl.keystore.location={}\nsasl.enabled.mechanisms=PLAIN\n\
         listener.name.secure.plain.sasl.jaas.config=\
         org.apache.kafka.common.security.plain.PlainLoginModule required user_sales=\"hush\";\n",
        keys.display()
    )
}

/// Checks that a node logs `why` and keeps waiting, because the brokers' settings may be corrected.
async fn is_refused(address: &LogAddress, why: &str, output: &Path) {
    let logged = || String::from_utf8_lossy(&fs::read(output).unwrap()).into_owned();
    let (earlier, ours) = (logged().lines().count(), address.to_string());
    let complaint = async {
        while !logged().lines().skip(earlier).any(|it| it.contains(&ours) && it.contains(why)) {
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        _ = connect(address) => panic!("it stopped waiting"),
        found = timeout(Duration::from_secs(60), complaint) => assert!(found.is_ok(), "{}", logged()),
    }
    assert!(!logged().contains("hush"));
}
