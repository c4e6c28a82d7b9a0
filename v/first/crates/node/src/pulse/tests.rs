//! Pulses and a coordinator over real sockets, with no worker behind them.

use epochwright_cluster::coordinator::Settings;
use epochwright_cluster::{ControlLog, ControlRecord};
use epochwright_log::embedded::Server;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use super::*;

/// Dropping it closes its sockets, as a kill would.
struct Patient {
    pulse: Pulse,
    accepting: JoinSet<()>,
}

impl Patient {
    async fn start(name: &str, coordinators: &[String], log: &Arc<dyn Log>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let member = Member { name: name.into(), incarnation: rand::random(), address };
        let pulse = Pulse::start(member, coordinators.to_vec()).unwrap();
        pulse.watch_log(Arc::clone(log));
        pulse.watch_store(|| async { true });
        let (mut accepting, answerer) = (JoinSet::new(), pulse.clone());
        accepting.spawn(async move {
            loop {
                let mut frames = line::framed(listener.accept().await.unwrap().0);
                if frames.next().await.is_some_and(|greeting| greeting.is_ok()) {
                    answerer.answer_probes(frames.into_inner());
                }
            }
        });
        Self { pulse, accepting }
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
    let settings = Settings { partitions: 12, expected_workers: Some(3) };
    tokio::spawn(crate::coordinator::serve(listener, Arc::clone(&log), settings));

    let mut patients = Vec::new();
    for name in ["a", "b", "c"] {
        patients.push(Patient::start(name, &coordinators, &log).await);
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
        for Patient { pulse, .. } in &patients {
            pulse.set_view(view);
            let activity = Activity::Running;
            pulse.report(Condition { view: view.number, activity, ..Condition::default() });
        }
        sleep(5 * Heartbeat::INTERVAL).await;
        patients.pop().unwrap().accepting.shutdown().await;
    }
}
