//! One conformance suite, for every store.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use epochwright_infra::ceph::TestStore;
use epochwright_snapshot::{
    Error, Listed, MemoryStore, ObjectStore, Part, open, remove_old_versions,
};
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
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "[default]\naws_access_key_id = hush\naws_secret_access_key = hush")
        .unwrap();
    let file = file.path().display();
    let store = connect(&format!("s3://sales?endpoint=http://127.0.0.1:1&credentials={file}"));
    for error in [
        store.put("a", Bytes::new()).await.unwrap_err(),
        store.get("a", Part::Last(1)).await.unwrap_err(),
        store.list().await.unwrap_err(),
        store.delete("a").await.unwrap_err(),
    ] {
        assert!(error.is_transient() && !error.to_string().contains("hush"), "{error}");
    }
}

/// A bucket whose one endpoint gives every request this answer, and the heads of those requests.
fn bucket_that_answers(
    status: u16,
    body: &'static str,
) -> (Arc<dyn ObjectStore>, mpsc::Receiver<String>) {
    let (address, heads, _keys) = serve_bucket(move |_| (status, "etag: 1", body.into()));
    (connect(&address), heads)
}

/// `answer` takes a request's head, and gives a status, a header and a body.
#[expect(clippy::disallowed_methods, reason = "the service is not part of the crate")]
fn serve_bucket(
    answer: impl Fn(&str) -> (u16, &'static str, String) + Send + 'static,
) -> (String, mpsc::Receiver<String>, tempfile::NamedTempFile) {
    let (listener, (sender, heads)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut connection in listener.incoming().flatten().map(BufReader::new) {
            let mut head = String::new();
            while connection.read_line(&mut head).unwrap() > 2 {}
            let (status, header, body) = answer(&head);
            _ = sender.send(head);
            let length = body.len();
            let headers = format!("{header}\r\nconnection: close\r\ncontent-length: {length}");
            _ = write!(connection.get_mut(), "HTTP/1.1 {status} X\r\n{headers}\r\n\r\n{body}");
            _ = connection.read_to_end(&mut Vec::new());
        }
    });
    let keys = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&keys, "aws_access_key_id = a\naws_secret_access_key = b").unwrap();
    let file = keys.path().display();
    (format!("s3://sales?endpoint=http://{address}&credentials={file}"), heads, keys)
}

/// Two pages. The versions `old-1` and `old-2` are the only old ones of the store's own objects.
fn page_of_versions(head: &str) -> String {
    const OBJECT: &str = "v000007-w002-e000000000812.checkpoint";
    let entry = |tag, key, id, is_latest| {
        let fields = format!("<VersionId>{id}</VersionId><IsLatest>{is_latest}</IsLatest>");
        format!("<{tag}><Key>{key}</Key>{fields}<Owner><ID>1</ID></Owner></{tag}>")
    };
    let entries = match head.contains("version-id-marker=old-1") {
        false => [
            format!("<IsTruncated>true</IsTruncated><NextKeyMarker>{OBJECT}</NextKeyMarker>"),
            "<NextVersionIdMarker>old-1</NextVersionIdMarker><Prefix/>".into(),
            entry("Version", OBJECT, "newest", true),
            entry("DeleteMarker", OBJECT, "marker", false),
            entry("Version", OBJECT, "old-1", false),
        ]
        .concat(),
        true => [
            entry("Version", OBJECT, "old-2", false),
            entry("Version", "notes.txt", "foreign", false),
            "<IsTruncated>false</IsTruncated>".into(),
        ]
        .concat(),
    };
    format!("<ListVersionsResult><Name>sales</Name>{entries}</ListVersionsResult>")
}

#[tokio::test]
async fn only_the_old_versions_of_our_objects_are_removed() {
    let (address, heads, _keys) = serve_bucket(|head| (200, "etag: 1", page_of_versions(head)));
    assert_eq!(remove_old_versions(&address.parse().unwrap()).await, Ok(2));
    let deletions = Vec::from_iter(heads.try_iter().filter(|head| head.starts_with("DELETE")));
    let [first, second] = &deletions[..] else { panic!("{deletions:?}") };
    assert!(first.contains("versionId=old-1") && second.contains("versionId=old-2"));
}

#[tokio::test]
async fn missing_rights_to_versions_matter_only_in_a_bucket_with_versioning() {
    let versioned = "x-amz-delete-marker: true";
    for (refused, header, action) in [
        ("versions=", "etag: 1", None),
        ("versions=", versioned, Some("s3:ListBucketVersions")),
        ("versionId=", versioned, Some("s3:DeleteObjectVersion")),
    ] {
        let (address, _heads, _keys) = serve_bucket(move |head| {
            (if head.contains(refused) { 403 } else { 200 }, header, page_of_versions(head))
        });
        let expected = action.map_or(Ok(0), |action| Err(Error::Versioned { action, status: 403 }));
        assert_eq!(remove_old_versions(&address.parse().unwrap()).await, expected);
    }
}

#[tokio::test]
async fn only_s3_itself_can_say_that_an_object_is_missing() {
    for body in ["404 page not found", "", "<Error><Code>NoSuchBucket</Code></Error>"] {
        let store = bucket_that_answers(404, body).0;
        assert!(store.get("a", Part::Last(1)).await.unwrap_err().is_transient(), "{body}");
        assert!(store.delete("a").await.unwrap_err().is_transient(), "{body}");
    }
    let store = bucket_that_answers(404, "<Error><Code>NoSuchKey</Code></Error>").0;
    assert_eq!(store.get("a", Part::Last(1)).await, Err(Error::Missing { object: "a".into() }));
}

#[tokio::test]
async fn a_listing_counts_only_if_it_says_that_it_is_complete() {
    for body in [
        "<Error><Code>InternalError</Code></Error>",
        "<html><body>Back soon</body></html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
        "<ListBucketResult><IsTruncated>false</IsTruncated>",
    ] {
        assert!(
            bucket_that_answers(200, body).0.list().await.unwrap_err().is_transient(),
            "{body}"
        );
    }
    let empty = "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";
    assert_eq!(bucket_that_answers(200, empty).0.list().await, Ok(Vec::new()));
}

#[tokio::test]
async fn an_empty_continuation_token_does_not_begin_the_listing_again() {
    for is_truncated in [false, true] {
        let (address, heads, _keys) = serve_bucket(move |head| {
            let fields = match head.contains("continuation-token") {
                false => {
                    format!("<IsTruncated>{is_truncated}</IsTruncated><NextContinuationToken/>")
                }
                true => "<IsTruncated>false</IsTruncated>".into(),
            };
            (200, "etag: 1", format!("<ListBucketResult>{fields}</ListBucketResult>"))
        });
        assert_eq!(connect(&address).list().await.is_err(), is_truncated);
        assert_eq!(heads.try_iter().count(), 1);
    }
}

#[tokio::test]
async fn a_skim_goes_on_behind_a_view() {
    let (address, heads, _keys) = serve_bucket(|head| {
        let fields = match head.contains("start-after") {
            false => {
                "<IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken>\
                 <Contents><Key>v000001-w000-e000000000001.checkpoint</Key><Size>1</Size>\
                 <LastModified>2020-01-01T00:00:00Z</LastModified></Contents>\
                 <Contents><Key>v000001-w001-e000000000001.checkpoint</Key><Size>1</Size>\
                 <LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
            }
            true => "<IsTruncated>false</IsTruncated>",
        };
        assert!(!head.contains("continuation-token"), "{head}");
        (200, "etag: 1", format!("<ListBucketResult>{fields}</ListBucketResult>"))
    });
    assert_eq!(connect(&address).skim().await.unwrap().len(), 2);
    let last = heads.try_iter().last().unwrap();
    assert!(last.contains("start-after=v000001-x"), "{last}");
}

#[tokio::test]
async fn a_put_names_the_hash_of_its_body() {
    let (store, heads) = bucket_that_answers(200, "");
    store.put("a", "abc".into()).await.unwrap();
    let head = heads.recv().unwrap();
    assert!(head.contains("x-amz-content-sha256: ba7816bf8f01cfea414140de5dae2223"), "{head}");
}

#[tokio::test]
async fn uploads_have_a_checksum_once_the_bucket_has_asked_for_one() {
    const SUM: &str = "x-amz-checksum-sha256: ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=";
    const REFUSAL: &str = "<Error><Code>InvalidRequest</Code><Message>Content-MD5 OR x-amz-checksum- HTTP \
        header is required for Put Object requests with Object Lock parameters</Message></Error>";
    let (address, heads, _keys) = serve_bucket(|head| match head.contains(SUM) {
        true => (200, "etag: 1", String::new()),
        false => (400, "etag: 1", REFUSAL.into()),
    });
    let store = connect(&address);
    for name in ["a", "b"] {
        store.put(name, "abc".into()).await.unwrap();
    }
    let plain = Vec::from_iter(heads.try_iter().filter(|head| !head.contains(SUM)));
    assert!(
        !plain.is_empty() && plain.iter().all(|it| it.starts_with("PUT /sales/a ")),
        "{plain:?}"
    );
}

#[tokio::test]
async fn an_address_names_the_encryption_and_the_payer() {
    let (address, heads, _keys) = serve_bucket(|_| (200, "etag: 1", String::new()));
    let address = address + "&sse_kms_key_id=alias/sales&request_payer=true";
    assert!(open(&address.parse().unwrap()).is_err(), "the key would be ignored");
    let address = address + "&server_side_encryption=aws:kms&sse_bucket_key_enabled=true";
    let store = connect(&address);
    store.put("a", Bytes::new()).await.unwrap();
    _ = (store.get("a", Part::Last(1)).await, store.list().await, store.delete("a").await);
    _ = remove_old_versions(&address.parse().unwrap()).await;
    for head in heads.try_iter() {
        assert!(head.contains("x-amz-request-payer"), "{head}");
        for header in [": aws:kms", "-aws-kms-key-id: alias/sales", "-bucket-key-enabled: true"] {
            let has_it = head.contains(&format!("x-amz-server-side-encryption{header}"));
            assert_eq!(has_it, head.starts_with("PUT"), "{head}");
        }
    }
}

#[tokio::test]
async fn new_keys_in_the_file_are_used() {
    let (address, heads, keys) = serve_bucket(|_| (200, "etag: 1", String::new()));
    let store = connect(&address);
    let new = "aws_access_key_id = new\naws_secret_access_key = b\naws_session_token = fresh";
    std::fs::write(&keys, new).unwrap();
    for _ in 0..600 {
        store.put("a", Bytes::new()).await.unwrap();
        let head = heads.recv().unwrap();
        if head.contains("Credential=new/") {
            return assert!(head.contains("x-amz-security-token: fresh"), "{head}");
        }
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    panic!("the old keys are still in use");
}

#[tokio::test]
async fn a_refusal_gives_its_reason_and_not_the_token_that_it_quotes() {
    let body = "<Error><Code>ExpiredToken</Code><Message>Too old.</Message><Token-0>hush</Token-0></Error>";
    let error = bucket_that_answers(400, body).0.put("a", Bytes::new()).await.unwrap_err();
    let text = error.to_string();
    assert!(text.contains("ExpiredToken Too old.") && !text.contains("hush"), "{text}");
}

#[tokio::test]
async fn a_read_that_a_busy_store_refuses_takes_one_request() {
    let (bucket, heads) = bucket_that_answers(503, "<Error><Code>SlowDown</Code></Error>");
    let error = bucket.get("a", Part::Range(0..10)).await.unwrap_err();
    assert!(error.is_transient() && error.to_string().contains("SlowDown"), "{error}");
    assert_eq!(heads.try_iter().count(), 1);
}

#[tokio::test]
async fn a_write_that_comes_too_soon_after_another_of_its_name_waits() {
    let is_first = std::sync::atomic::AtomicBool::new(true);
    let (address, heads, _keys) = serve_bucket(move |_| {
        let is_refused = is_first.swap(false, std::sync::atomic::Ordering::Relaxed);
        (if is_refused { 429 } else { 200 }, "etag: 1", String::new())
    });
    connect(&address).put("a", Bytes::new()).await.unwrap();
    assert!(heads.try_iter().count() >= 2);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Ceph"]
async fn ceph_conforms_also_with_a_dead_and_a_frozen_gateway() {
    let mut ceph = tokio::task::block_in_place(TestStore::start).unwrap();
    let address = ceph.address();
    conforms(&*connect(&address), &*connect(&address)).await;
    skips_old_views(&*connect(&address.replace('?', "/views?"))).await;

    ceph.freeze("s3-0").unwrap();
    ceph.kill("s3-1").unwrap();
    let address = address.replace('?', "/a/prefix?");
    conforms(&*connect(&address), &*connect(&address)).await;
}

/// A page has at most 1,000 names.
async fn skips_old_views(store: &dyn ObjectStore) {
    let name = |view: u64, worker: u64| format!("v{view:06}-w{worker:03}-e{view:012}.checkpoint");
    let wanted = [name(2, 0), name(2, 1), name(3, 0)];
    let names = Vec::from_iter((0..1010).map(|worker| name(1, worker)).chain(wanted.clone()));
    for some in names.chunks(16) {
        let puts = some.iter().map(|name| store.put(name, "1".into()));
        futures::future::try_join_all(puts).await.unwrap();
    }
    let listed = store.skim().await.unwrap();
    let listed = Vec::from_iter(listed.into_iter().map(|it| it.name));
    assert!(listed.len() <= 1003 && listed.ends_with(&wanted), "{listed:?}");
    assert_eq!(store.list().await.unwrap().len(), names.len());
}
