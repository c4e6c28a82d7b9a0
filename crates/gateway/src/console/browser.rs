//! Pages of entities with their timers, read from the newest checkpoint in the store.
//!
//! A quiet cluster takes checkpoints seldom, so the first page of a search asks for one with a [`Lease`].
//!
//! Nothing is pinned, because a page takes less time than a checkpoint stays in the store. Entities
//! come partition by partition, so a page needs few reads however many there are. Large values are read
//! in a second round, and only for the entities on the page.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use epochwright_cluster::{Checkpoint, ControlLog, ControlRecord, Lease, Purpose};
use epochwright_engine::{Application, Exporter, PartitionId, Position, version_hash};
use epochwright_log::{Log, Stream};
use epochwright_snapshot::{CheckpointReader, Error, Snapshots, StoreAddress, TokioSpawner};
use hyper::StatusCode;
use serde_json::json;
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::outcome::Refusal;
use crate::tuning::TUNING;

pub(crate) struct Browser {
    application: Arc<dyn Application>,
    store: Option<StoreAddress>,
    /// Opened on first use. The lock allows one page at a time, which bounds the memory.
    snapshots: Mutex<Option<Snapshots>>,
    /// Empty until the gateway has connected.
    pub(crate) log: OnceLock<Arc<dyn Log>>,
    /// When a checkpoint was last asked for. The lock allows one lease at a time.
    last_asked: Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Query {
    key: Option<String>,
    prefix: String,
    after: Place,
}

/// A page begins in this partition, after this key. No key is empty.
type Place = (PartitionId, String);

impl Browser {
    pub(crate) fn new(application: Arc<dyn Application>, store: Option<StoreAddress>) -> Self {
        Self {
            application,
            store,
            snapshots: Mutex::default(),
            log: OnceLock::new(),
            last_asked: Mutex::default(),
        }
    }

    pub(crate) fn types(&self) -> String {
        let mut all = json!({"types": Exporter::types(&*self.application)});
        if !self.application.actions().is_empty() {
            all["has_actions"] = true.into();
        }
        all.to_string()
    }

    /// Returns a page as JSON.
    pub(crate) async fn page(
        &self,
        entity: &str,
        query: &str,
        control: &watch::Receiver<ControlLog>,
    ) -> Result<Vec<u8>, Refusal> {
        let not_found = |message| Refusal::new(StatusCode::NOT_FOUND, "not_found", message);
        let exporter = Exporter::new(Arc::clone(&self.application), entity).map_err(not_found)?;
        let query = Query::parse(query)?;
        let no_store =
            || not_found("this gateway cannot read entities; start it with --store".into());
        let store = self.store.as_ref().ok_or_else(no_store)?;
        if query.after == Place::default() {
            // A cluster that takes no checkpoint can still be browsed. The page says how old it is.
            let _ = timeout(TUNING.browser.checkpoint_wait, self.refresh(control.clone())).await;
        }
        let mut snapshots = self.snapshots.lock().await;
        let snapshots = match &mut *snapshots {
            Some(snapshots) => snapshots,
            unopened => {
                let store = epochwright_snapshot::open(store).map_err(unavailable)?;
                unopened.insert(Snapshots::new(store, Arc::new(TokioSpawner), Default::default()))
            }
        };
        let (checkpoint, theirs) = {
            let control = control.borrow();
            (control.checkpoint().cloned(), control.schema().last_version())
        };
        let checkpoint = checkpoint.ok_or_else(|| unavailable("there is no checkpoint yet"))?;
        // As in an export, it would show its own defaults.
        if theirs.is_some_and(|it| it != version_hash(self.application.version())) {
            return Err(unavailable("this gateway lacks the version that the workers run"));
        }
        read_page(snapshots, &checkpoint, exporter, query).await.map_err(unavailable)
    }

    /// Has the workers take a checkpoint with every transaction that has been answered so far. If this
    /// fails or is dropped, the lease stands until it expires, so a later page gets that checkpoint.
    async fn refresh(&self, mut control: watch::Receiver<ControlLog>) -> Option<()> {
        let (log, arrived) = (self.log.get()?, Instant::now());
        let mut last_asked = self.last_asked.lock().await;
        if *last_asked > Some(arrived)
            || control.borrow().is_legacy()
            || control.borrow().checkpoint().is_none()
        {
            return None;
        }
        let (id, asked) = (rand::random(), Instant::now());
        let append = |purpose| {
            log.append(Stream::Control, ControlRecord::Lease(Lease { id, purpose }).encode().into())
        };
        // The lease follows the cuts of all that has been answered.
        let ours = append(Purpose::Checkpoints).await.ok()?;
        let epoch = control.wait_for(|it| it.next_offset() > ours).await.ok()?.last_cut()?.epoch;
        control.wait_for(|it| it.checkpoint().is_some_and(|it| it.epoch >= epoch)).await.ok()?;
        *last_asked = Some(asked);
        append(Purpose::Released).await.ok().map(drop)
    }
}

fn unavailable(cause: impl std::fmt::Display) -> Refusal {
    let message = format!("cannot read the store for now: {cause}");
    Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
}

impl Query {
    fn parse(text: &str) -> Result<Self, Refusal> {
        let mut query = Self::default();
        let bad =
            || Refusal::bad_request("the query may have key=KEY, or prefix=TEXT and after=NEXT");
        for (name, value) in form_urlencoded::parse(text.as_bytes()) {
            match &*name {
                "key" => query.key = Some(value.into()),
                "prefix" => query.prefix = value.into(),
                "after" => {
                    let (partition, key) = value.split_once(':').ok_or_else(bad)?;
                    query.after = (partition.parse().map_err(|_| bad())?, key.into());
                }
                _ => return Err(bad()),
            }
        }
        Ok(query)
    }
}

async fn read_page(
    snapshots: &Snapshots,
    checkpoint: &Checkpoint,
    exporter: Exporter,
    query: Query,
) -> Result<Vec<u8>, Error> {
    let reader = snapshots.reader(checkpoint).await?;
    let (places, next) = match query.key {
        Some(key) => {
            let partition =
                exporter.partition_of(&key, &checkpoint.view.secret, &checkpoint.view.placement);
            (vec![(partition, key)], None)
        }
        None => find_keys(&reader, &exporter, &query.prefix, query.after).await?,
    };
    let mut ids = Vec::from_iter(places.iter().map(|(partition, _)| *partition));
    ids.dedup();
    let partitions =
        reader.load(&ids, &exporter.select_keys(places.iter().map(|(_, key)| &**key))).await?;

    let Position { epoch, rank } = Position::after(checkpoint.epoch);
    let next = json!(next.map(|(partition, key)| format!("{partition}:{key}")));
    let encode = move || {
        let mut page =
            format!(r#"{{"position":[{epoch},{rank}],"next":{next},"entities":["#).into_bytes();
        let entities =
            partitions.iter().flat_map(|it| Exporter::entities(it, TUNING.browser.entries));
        for (number, entity) in entities.enumerate() {
            page.extend((number > 0).then_some(b','));
            if let Err(error) = exporter.write(&entity, true, &mut page) {
                page.extend(json!({"key": entity.key(), "error": error}).to_string().bytes());
            }
        }
        page.extend_from_slice(b"]}");
        Ok(page)
    };
    spawn_blocking(encode).await.map_err(Error::unavailable)?
}

/// Returns the entities of one page, and where the next begins. A search that takes long gives a
/// short page.
async fn find_keys(
    reader: &CheckpointReader,
    exporter: &Exporter,
    prefix: &str,
    after: Place,
) -> Result<(Vec<Place>, Option<Place>), Error> {
    let (selection, began) = (exporter.select(prefix).without_values(), Instant::now());
    let (mut places, mut bytes) = (Vec::<Place>::new(), 0);
    for (ids, _) in reader.groups(&selection, after.0) {
        if began.elapsed() > TUNING.browser.search_time && ids[0] > after.0 {
            return Ok((places, Some((ids[0], String::new()))));
        }
        let (partitions, after) = (reader.load(&ids, &selection).await?, after.clone());
        let list = move || {
            let entities = partitions.iter().flat_map(|partition| {
                let entities = Exporter::entities(partition, 0).into_iter();
                entities.map(|it| ((partition.id(), it.key().to_owned()), it.value_bytes()))
            });
            Vec::from_iter(
                entities.filter(|(place, _)| *place > after).take(TUNING.browser.entities + 1),
            )
        };
        for (place, value_bytes) in spawn_blocking(list).await.map_err(Error::unavailable)? {
            if places.len() == TUNING.browser.entities || bytes > TUNING.browser.value_bytes {
                let next = places.last().cloned();
                return Ok((places, next));
            }
            bytes += value_bytes;
            places.push(place);
        }
    }
    Ok((places, None))
}
