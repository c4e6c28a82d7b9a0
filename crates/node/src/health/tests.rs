//! Health reporters and a coordinator over real sockets, without real workers.

use epochwright_cluster::coordinator::Settings;
use epochwright_cluster::{Activity, ControlLog, ControlRecord};
use epochwright_engine::Secret;
use epochwright_log::embedded::Server;
use epochwright_log::{Log, Stream};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use super::*;

/// Dropping it closes its sockets, as a kill would.
struct FakeWorker {
    health: HealthReporter,
    accepting: JoinSet<()>,
}

impl FakeWorker {
    async fn start(name: &str, coordinators: &[String], log: &Arc<dyn Log>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let member =
            Member { name: name.into(), incarnation: rand::random(), address, ..Member::default() };
        let health =
            HealthReporter::start(member, Links::default(), coordinators.to_vec()).unwrap();
        let log = Arc::clone(log);
        health.watch(Service::Log, move || {
            let log = Arc::clone(&log);
            async move { log.bounds(epochwright_log::Stream::Control).await.is_ok() }
        });
        health.watch(Service::Store, || async { true });
        let (mut accepting, answerer) = (JoinSet::new(), health.clone());
        accepting.spawn(async move {
            loop {
                let link = Links::default().accept(listener.accept().await.unwrap().0).await;
                let mut frames = connection::framed(link.unwrap());
                if frames.next().await.is_some_and(|handshake| handshake.is_ok()) {
                    answerer.answer_probes(frames.into_inner());
                }
            }
        });
        Self { health, accepting }
    }
}

#[tokio::test]
async fn a_dead_worker_is_evicted_although_another_coordinator_is_frozen() {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start("127.0.0.1:0", folder.path(), 1).await.unwrap();
    let log = epochwright_log::connect(&server.address()).await.unwrap();
    let frozen = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let coordinators = [&frozen, &listener].map(|l| l.local_addr().unwrap().to_string());
    let settings = Settings {
        partitions: 12,
        secret: Secret::PUBLIC,
        expected_workers: Some(3),
        starts_any_version: false,
    };
    tokio::spawn(crate::coordinator::serve(listener, Links::default(), Arc::clone(&log), settings));

    let mut workers = Vec::new();
    for name in ["a", "b", "c"] {
        workers.push(FakeWorker::start(name, &coordinators, &log).await);
    }
    let (mut control, mut records) = (ControlLog::default(), log.read(Stream::Control, 0));
    for expected in [&["a", "b", "c"][..], &["a", "b"], &["a"]] {
        while control.view_number() + expected.len() as u64 != 4 {
            let record = timeout(Duration::from_secs(30), records.next()).await;
            let record = record.expect("a view comes").unwrap().unwrap();
            control.accept(record.offset, &ControlRecord::decode(&record.bytes).unwrap());
        }
        let view = control.view().unwrap();
        assert!(view.members.iter().map(|member| &member.name).eq(expected), "{view:?}");
        for FakeWorker { health, .. } in &workers {
            health.set_view(view);
            let activity = Activity::Running;
            health.report(Condition { view: view.number, activity, ..Condition::default() });
        }
        sleep(Duration::from_millis(500)).await;
        workers.pop().unwrap().accepting.shutdown().await;
    }
}
