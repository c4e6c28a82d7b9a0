//! One conformance suite, for every store.

use std::sync::Arc;

use bytes::Bytes;
use epochwright_local::ceph::TestStore;
use epochwright_snapshot::{Error, Listed, MemoryStore, ObjectStore, Part, open};
use futures::{StreamExt, TryStreamExt, stream};

fn connect(address: &str) -> Arc<dyn ObjectStore> {
    open(&address.parse().unwrap()).unwrap()
}

/// `writer` and `reader` are two clients of one empty store.
async fn conforms(writer: &dyn ObjectStore, reader: &dyn ObjectStore) {
    assert_eq!(reader.list().await.unwrap(), []);
    reads_return_what_the_object_has(writer, reader).await;
    racing_repeats_leave_a_whole_object(writer, reader).await;
    listings_go_past_one_page(writer, reader).await;
}

async fn reads_return_what_the_object_has(writer: &dyn ObjectStore, reader: &dyn ObjectStore) {
    let missing = Err(Error::Missing { object: "digits".to_owned() });
    assert_eq!(reader.get("digits", Part::Last(1)).await, missing);

    writer.put("digits", "0123456789".into()).await.unwrap();
    for (part, expected) in [
        (Part::Range(0..10), "0123456789"),
        (Part::Range(3..4), "3"),
        (Part::Range(8..20), "89"),
        (Part::Range(10..20), ""),
        (Part::Last(3), "789"),
        (Part::Last(1000), "0123456789"),
    ] {
        assert_eq!(reader.get("digits", part.clone()).await.unwrap(), expected, "{part:?}");
    }
    writer.put("empty", Bytes::new()).await.unwrap();
    assert_eq!(reader.get("empty", Part::Last(9)).await.unwrap(), "");

    for name in ["digits", "digits", "empty"] {
        writer.delete(name).await.unwrap();
    }
    assert_eq!(reader.get("digits", Part::Range(0..1)).await, missing);
}

async fn racing_repeats_leave_a_whole_object(writer: &dyn ObjectStore, reader: &dyn ObjectStore) {
    let big: Bytes = (0..5u32 << 20).flat_map(u32::to_le_bytes).collect();
    writer.put("big", big.clone()).await.unwrap();
    let read = || async { assert!(reader.get("big", Part::Last(1 << 30)).await.unwrap() == big) };
    let (first, second, ()) =
        tokio::join!(writer.put("big", big.clone()), reader.put("big", big.clone()), read());
    first.and(second).unwrap();
    read().await;
    writer.delete("big").await.unwrap();
}

async fn listings_go_past_one_page(writer: &dyn ObjectStore, reader: &dyn ObjectStore) {
    let all: Vec<_> = (0..1010).map(|n| Listed { name: format!("{n:04}.x"), bytes: 2 }).collect();
    let puts = stream::iter(&all).map(|object| writer.put(&object.name, "ab".into()));
    puts.buffer_unordered(32).try_collect::<()>().await.unwrap();
    let mut listed = reader.list().await.unwrap();
    listed.sort();
    assert_eq!(listed, all);

    // Clean-up may list while an evicted worker deletes.
    let deletes = stream::iter(&all).map(|object| writer.delete(&object.name));
    let (deleted, listed) =
        tokio::join!(deletes.buffer_unordered(32).try_collect::<()>(), reader.list());
    deleted.and(listed).unwrap();
    assert_eq!(reader.list().await.unwrap(), []);
}

#[tokio::test]
async fn memory_conforms() {
    let store = MemoryStore::default();
    conforms(&store, &store).await;
}

#[tokio::test]
async fn a_folder_conforms() {
    let parent = tempfile::tempdir().unwrap();
    let address = format!("{}/not/there yet", parent.path().display());
    conforms(&*connect(&address), &*connect(&address)).await;
}

#[tokio::test]
async fn an_unreachable_bucket_is_unavailable_and_keeps_its_keys_to_itself() {
    let store = connect("s3://sales?endpoint=http://127.0.0.1:1&access_key=hush&secret_key=hush");
    for error in [
        store.put("a", Bytes::new()).await.unwrap_err(),
        store.get("a", Part::Last(1)).await.unwrap_err(),
        store.list().await.unwrap_err(),
        store.delete("a").await.unwrap_err(),
    ] {
        assert!(error.is_transient() && !error.to_string().contains("hush"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Ceph"]
async fn ceph_conforms_also_with_a_dead_and_a_frozen_gateway() {
    let mut ceph = tokio::task::block_in_place(TestStore::start).unwrap();
    let address = ceph.address();
    conforms(&*connect(&address), &*connect(&address)).await;

    ceph.freeze("s3-0").unwrap();
    ceph.kill("s3-1").unwrap();
    let address = address.replace('?', "/a/prefix?");
    conforms(&*connect(&address), &*connect(&address)).await;
}
