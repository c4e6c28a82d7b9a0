//! Checks whether each replica of a running cluster's log and store has all the data.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use epochwright_link::{Credentials, Links};
use epochwright_local::{Manifest, Role};
use epochwright_log::embedded::are_replicas_healthy;
use rdkafka::config::{ClientConfig, RDKafkaLogLevel};
use rdkafka::producer::{BaseProducer, Producer};

use crate::ceph::{CephCli, all_caught_up};
use crate::kafka::{Password, Peer, all_vote};

const TIMEOUT: Duration = Duration::from_secs(1);

/// Always true for a log and a store that have no replicas.
pub(crate) fn caught_up(manifest: &Manifest, dir: &Path) -> bool {
    let option = |role, name: &str| {
        let mut words = manifest.with_role(role).next()?.command.iter();
        words.find(|word| *word == name).and_then(|_| words.next())
    };
    let log_key = option(Role::Log, "--key-file").map(Path::new);
    let log = option(Role::Log, "--peers").is_none_or(|peers| kafka_caught_up(peers, log_key))
        && option(Role::Log, "--replicas").is_none_or(|replicas| {
            let credentials = option(Role::Log, "--credentials").map(Credentials::in_folder);
            let links = credentials.map_or(Ok(Links::default()), |it| Links::mutual(&it));
            links.is_ok_and(|links| are_replicas_healthy(&links, replicas))
        });
    let store = option(Role::Store, "--monitors").zip(option(Role::Store, "--tools"));
    log && store.is_none_or(|(monitors, tools)| {
        let monitors: Vec<SocketAddr> = monitors.split(',').flat_map(str::parse).collect();
        let key_file = option(Role::Store, "--key-file").map(Path::new);
        CephCli::open(tools.as_ref(), dir, &monitors, key_file).is_ok_and(|cli| all_caught_up(&cli))
    })
}

/// This also checks the voters, because a broker that has lost its majority still lists its dead
/// peers as in sync.
pub(crate) fn kafka_caught_up(peers: &str, key_file: Option<&Path>) -> bool {
    let Ok(password) = Password::read(key_file) else { return false };
    let knows_all = |peer: Peer| all_vote(&peer.with_password(password.clone()));
    peers.split(',').all(|peer| peer.parse().is_ok_and(knows_all)) && kafka_in_sync(peers, password)
}

/// Kafka has topics, and each of their partitions is complete on three brokers.
fn kafka_in_sync(brokers: &str, password: Option<Password>) -> bool {
    let mut config = ClientConfig::new();
    password.inspect(|it| it.configure(&mut config));
    config.set("bootstrap.servers", brokers).set_log_level(RDKafkaLogLevel::Emerg);
    let client = config.create::<BaseProducer>();
    let metadata = client.and_then(|kafka| kafka.client().fetch_metadata(None, TIMEOUT));
    metadata.is_ok_and(|metadata| {
        let mut partitions = metadata.topics().iter().flat_map(|topic| topic.partitions());
        !metadata.topics().is_empty() && partitions.all(|part| part.isr().len() == 3)
    })
}
