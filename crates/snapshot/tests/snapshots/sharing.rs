//! Loads that share their reads: what they save, and that no answer depends on the shared reader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_engine::{Partition, Placement, WorkerIndex};
use epochwright_snapshot::{Error, ObjectStore, SharedRead, SharedReaders, Tuning};
use futures::executor::block_on;
use futures::lock::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, Map, NO_PARITY};
use crate::unreliable::{Traffic, Unreliable};

const NEW_OWNERS: u32 = 12;

struct Reader {
    store: Arc<Unreliable>,
    spans: Mutex<BTreeMap<String, Bytes>>,
    requests: AtomicU64,
    /// Corrupts or drops an answer, given its number and its bytes.
    corrupt: fn(u64, Bytes) -> Option<Bytes>,
}

#[async_trait]
impl SharedReaders for Reader {
    async fn read(&self, _: WorkerIndex, read: SharedRead) -> Option<Bytes> {
        let (mut spans, key) =
            (self.spans.lock().await, format!("{} {:?}", read.object, read.span));
        if !spans.contains_key(&key) {
            spans.insert(key.clone(), self.store.get(&read.object, read.span.clone()).await.ok()?);
        }
        (self.corrupt)(self.requests.fetch_add(1, Ordering::Relaxed), read.cut(&spans[&key]))
    }
}

impl Reader {
    /// Also sets the store's traffic to zero.
    fn new(cluster: &Cluster, corrupt: fn(u64, Bytes) -> Option<Bytes>) -> Arc<Self> {
        *cluster.store.traffic.lock() = Traffic::default();
        let (store, (spans, requests)) = (cluster.store.clone(), Default::default());
        Arc::new(Self { store, spans, requests, corrupt })
    }
}

/// Loads each partition of the only worker by itself, and counts the store's requests.
fn divide(corrupt: fn(u64, Bytes) -> Option<Bytes>) -> Result<u64, Error> {
    let mut cluster = Cluster::new(NO_PARITY, Placement::even(NEW_OWNERS, 1));
    for round in 0..30_u8 {
        for partition in 0..NEW_OWNERS as usize {
            cluster.write(partition, vec![b'e', round % 20], Some(vec![round, partition as u8]));
        }
        cluster.checkpoint();
        cluster.compact();
    }
    let (reader, newest) = (Reader::new(&cluster, corrupt), cluster.announced.last().unwrap());
    for id in 0..NEW_OWNERS {
        let snapshots = block_on(cluster.snapshots.sharing(newest, &[id], reader.clone()))?;
        let loaded: Vec<Map> = block_on(snapshots.load_without_values(newest, &[id]))?;
        assert_eq!(loaded, [cluster.state[id as usize].clone()]);
    }
    let gets = cluster.store.traffic.lock().gets;
    Ok(gets)
}

#[test]
fn twelve_new_owners_ask_the_store_about_as_often_as_one() {
    let (shared, refused) = (divide(|_, it| Some(it)).unwrap(), divide(|_, _| None).unwrap());
    assert!(shared * u64::from(NEW_OWNERS) <= refused, "{shared} and {refused}");
}

#[test]
fn the_store_makes_up_for_refusals_and_wrong_bytes_are_noticed() {
    divide(|number, it| (number % 3 > 0).then_some(it)).unwrap();
    divide(|number, it| Some(if number == 4 { vec![0; it.len()].into() } else { it })).unwrap_err();
}

#[test]
fn the_hashes_of_ids_that_expire_are_shared_like_those_of_other_ids() {
    let requests = |key_prefix: &str| {
        let mut cluster = Cluster::new(Tuning::default(), Placement::even(NEW_OWNERS, 1));
        let mut rng = SmallRng::seed_from_u64(1);
        for number in 0..6000 {
            let (key, reply) = (format!("{key_prefix}{number}"), rng.random::<[u8; 80]>());
            cluster.write(number % NEW_OWNERS as usize, key.into(), Some(reply.into()));
            if number % 1000 == 999 {
                cluster.checkpoint();
            }
        }
        let reader = Reader::new(&cluster, |_, it| Some(it));
        let newest = cluster.announced.last().unwrap();
        for id in 0..NEW_OWNERS {
            let snapshots =
                block_on(cluster.snapshots.sharing(newest, &[id], reader.clone())).unwrap();
            let loaded = block_on(snapshots.load_without_values::<Partition>(newest, &[id]));
            assert_eq!(loaded.unwrap()[0].old_ids(), 500);
        }
        cluster.store.traffic.lock().gets
    };
    assert_eq!(requests("uuntil:99:"), requests("r"));
}
