//! How a client knows which replica leads.
//!
//! It keeps a connection to each replica, on which that one reports every election. So it leaves a
//! frozen leader as soon as another is elected, without a timeout of its own. The reports also name
//! the replicas' addresses, so it finds one that has been replaced.
//!
//! A client that cannot reach the leader asks a follower to take over. That costs everyone a pause, so it
//! must be [sure](Doubt) that the leader is what is out of reach, and not the client itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_link::Links;
use rand::seq::IteratorRandom;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::folder::Identity;
use super::replica::REPLICAS;
use super::wire::{self, Request, within};
use crate::tuning::TUNING;
use crate::{LogError, ReplicaState, ReplicaStatus, StageTimes};

/// A term, and the number of its leader. A later election compares as greater.
pub(super) type Elected = (u64, usize);

/// What a replica tells the clients that watch it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Report {
    pub(super) identity: Option<Identity>,
    pub(super) number: usize,
    pub(super) state: ReplicaState,
    pub(super) elected: Option<Elected>,
    pub(super) addresses: [String; REPLICAS],
    /// Which followers are up to date, if this is the leader.
    pub(super) in_sync: [bool; REPLICAS],
    pub(super) entries: u64,
    pub(super) unsynced_bytes: u64,
    pub(super) stages: StageTimes,
    pub(super) round_trip: Option<Duration>,
    pub(super) hears_leader: bool,
}

/// What a client knows of the log's servers.
#[derive(Default)]
pub(super) struct Servers {
    /// The address of the one to use.
    pub(super) leader: Option<Arc<str>>,
    /// Ends the connections to that one when another takes over.
    pub(super) deposed: CancellationToken,
    pub(super) replicas: Vec<ReplicaStatus>,
}

/// By address, each replica's last report, unless its connection has failed since.
type Reports = BTreeMap<String, Option<Report>>;

/// The evidence that a client misses only the leader. After its own pause or outage, the replicas answer again
/// one by one, and an attempt from before may yet fail. So it takes two failures after the last follower's return.
struct Doubt {
    /// Those that answer and hear the leader. One that is cut off along with the client proves nothing.
    followers: BTreeSet<String>,
    since: Instant,
    failures: u32,
}

impl Doubt {
    fn new() -> Doubt {
        Doubt { followers: BTreeSet::new(), since: Instant::now(), failures: 0 }
    }

    /// Takes in the news from `source`, and returns the follower that should be asked to take over.
    fn weigh(&mut self, reports: &Reports, leader: &str, source: &str) -> Option<String> {
        let hearing =
            reports.iter().filter(|(_, it)| it.as_ref().is_some_and(|it| it.hears_leader));
        let followers = BTreeSet::from_iter(hearing.map(|(address, _)| address.clone()));
        if matches!(reports.get(leader), Some(Some(_))) || !followers.is_subset(&self.followers) {
            *self = Doubt::new();
        }
        self.followers = followers;
        self.failures += u32::from(source == leader && reports[source].is_none());
        if self.failures < 2 || self.since.elapsed() <= TUNING.replica.unreachable_leader {
            return None;
        }
        self.since = Instant::now();
        // At random, so that clients that miss different replicas settle on the third.
        self.followers.iter().choose(&mut rand::rng()).cloned()
    }
}

/// Follows the log at these addresses for as long as a receiver is left.
pub(super) fn start(links: &Links, addresses: &[&str]) -> watch::Receiver<Servers> {
    if let [lone] = addresses {
        return watch::channel(Servers { leader: Some((*lone).into()), ..Servers::default() }).1;
    }
    let (servers, receiver) = watch::channel(Servers::default());
    let (links, addresses) = (links.clone(), addresses.iter().map(|&it| it.to_owned()).collect());
    tokio::spawn(async move {
        tokio::select! { () = servers.closed() => {}, () = follow(links, addresses, &servers) => {} }
    });
    receiver
}

/// Whether the log at these addresses has a leader, and two followers that are up to date. It blocks
/// for up to a second.
pub fn are_replicas_healthy(links: &Links, addresses: &str) -> bool {
    let ask = async {
        let mut servers = start(links, &Vec::from_iter(addresses.split(',')));
        let healthy = servers.wait_for(|Servers { replicas, .. }| {
            replicas.iter().any(|replica| replica.state == ReplicaState::Leader)
                && replicas.iter().all(|replica| replica.state.is_healthy())
        });
        matches!(timeout(TUNING.embedded.heartbeat, healthy).await, Ok(Ok(_)))
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.is_ok_and(|runtime| runtime.block_on(ask))
}

async fn follow(links: Links, mut addresses: Vec<String>, servers: &watch::Sender<Servers>) {
    let (sender, mut news) = mpsc::unbounded_channel();
    let (mut reports, mut tasks, mut doubt) = (Reports::new(), JoinSet::new(), Doubt::new());
    loop {
        for address in addresses.drain(..) {
            reports.entry(address).or_insert_with_key(|address| {
                tasks.spawn(listen(links.clone(), address.clone(), sender.clone()));
                None
            });
        }
        let Some((address, report)) = news.recv().await else { return };
        reports.insert(address.clone(), report);
        let Some(best) = best(&reports) else {
            let unreachable = |it: &mut ReplicaStatus| it.state = ReplicaState::Unreachable;
            servers.send_modify(|servers| servers.replicas.iter_mut().for_each(unreachable));
            doubt = Doubt::new();
            continue;
        };
        addresses.extend(best.addresses.clone());
        let leader = best.elected.and_then(|(_, number)| best.addresses.get(number));
        servers.send_modify(|servers| {
            servers.replicas = statuses(&reports, best);
            if let Some(leader) = leader.filter(|it| servers.leader.as_deref() != Some(it)) {
                servers.leader = Some(leader.as_str().into());
                std::mem::take(&mut servers.deposed).cancel();
            }
        });
        if let Some(follower) = leader.and_then(|it| doubt.weigh(&reports, it, &address)) {
            tasks.spawn(ask_to_take_over(links.clone(), follower));
            while tasks.try_join_next().is_some() {}
        }
    }
}

/// The report with the newest election, preferably the leader's own. One replica that has another
/// log's folder is outvoted.
fn best(reports: &Reports) -> Option<&Report> {
    let all = || reports.values().flatten();
    all().max_by_key(|report| {
        let is_seconded = all().any(|other| {
            other.number != report.number
                && other.identity.is_some()
                && other.identity == report.identity
        });
        (is_seconded, report.elected, report.state == ReplicaState::Leader)
    })
}

fn statuses(reports: &Reports, best: &Report) -> Vec<ReplicaStatus> {
    let status = |(address, is_in_sync): (&String, bool)| {
        let report = reports.get(address).and_then(Option::as_ref);
        let state = match report.map_or(ReplicaState::Unreachable, |report| report.state) {
            ReplicaState::Follower if best.state == ReplicaState::Leader && !is_in_sync => {
                ReplicaState::CatchingUp
            }
            ReplicaState::Leader if report.is_some_and(|it| it.elected < best.elected) => {
                ReplicaState::CatchingUp
            }
            state => state,
        };
        ReplicaStatus {
            address: address.clone(),
            state,
            term: report.and_then(|report| report.elected).map_or(0, |(term, _)| term),
            entries: report.map_or(0, |report| report.entries),
            unsynced_bytes: report.map_or(0, |report| report.unsynced_bytes),
            round_trip: report.and_then(|report| report.round_trip),
            stages: report.map(|report| report.stages.clone()).unwrap_or_default(),
        }
    };
    best.addresses.iter().zip(best.in_sync).map(status).collect()
}

async fn listen(
    links: Links,
    address: String,
    news: mpsc::UnboundedSender<(String, Option<Report>)>,
) {
    let patience = TUNING.embedded.heartbeat;
    'dial: loop {
        if let Ok(mut connection) = within(patience, open(&links, &address, Request::Watch)).await {
            let opened = Instant::now();
            while let Ok(report) = within(patience, connection.0.answer::<Report>()).await {
                let leads = report.state == ReplicaState::Leader;
                let _ = news.send((address.clone(), Some(report)));
                if leads && opened.elapsed() > TUNING.replica.watch_renewal {
                    continue 'dial;
                }
            }
        }
        let _ = news.send((address.clone(), None));
        sleep(TUNING.connect_pause).await;
    }
}

/// The first answer of the replica at `address`, whether or not it leads.
pub(super) async fn ask<T: DeserializeOwned>(
    links: &Links,
    address: &str,
    request: Request,
) -> Result<T, LogError> {
    within(TUNING.embedded.heartbeat, async {
        open(links, address, request).await?.0.answer().await
    })
    .await
}

async fn ask_to_take_over(links: Links, address: String) {
    let answer = ask::<()>(&links, &address, Request::TakeOver).await;
    tracing::debug!(
        address,
        ?answer,
        "asked a replica to take over from a leader that is out of reach"
    );
}

async fn open(
    links: &Links,
    address: &str,
    request: Request,
) -> Result<wire::Connection, LogError> {
    wire::open(links, address, CancellationToken::new(), &request, &Default::default()).await
}

#[test]
fn only_a_client_that_misses_nothing_but_the_leader_asks_for_another() {
    let report = |hears_leader| Report {
        identity: None,
        number: 1,
        state: ReplicaState::Follower,
        elected: Some((1, 0)),
        addresses: Default::default(),
        in_sync: Default::default(),
        entries: 0,
        unsynced_bytes: 0,
        stages: Default::default(),
        round_trip: None,
        hears_leader,
    };
    let (mut doubt, mut reports) = (Doubt::new(), Reports::new());
    let mut much_later = |source: &str, hears_leader: Option<bool>| {
        doubt.since -= 2 * TUNING.replica.unreachable_leader;
        reports.insert(source.into(), hears_leader.map(report));
        doubt.weigh(&reports, "leader", source)
    };
    for _ in 0..3 {
        assert_eq!(much_later("leader", None), None);
        assert_eq!(much_later("near", Some(false)), None, "its zone is cut off");
    }
    assert_eq!(much_later("far", Some(true)), None, "its zone is back");
    assert_eq!(much_later("leader", None), None, "that attempt may be older");
    assert_eq!(much_later("leader", None).as_deref(), Some("far"));
}
