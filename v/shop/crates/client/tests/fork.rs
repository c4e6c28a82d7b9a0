//! What a forked process inherits. This file has one test, so that no other holds a lock at the fork.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::time::Duration;

use epochwright_client::{Call, Client, Error};
use futures::FutureExt;
use nix::sys::wait::waitpid;
use nix::unistd::{ForkResult, fork};

/// What `work` returns in a forked process.
#[allow(unsafe_code, reason = "there is no safe way to fork")]
fn in_child(work: impl FnOnce() -> String) -> String {
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    // SAFETY: The only other thread is the harness's, which waits and holds no lock.
    let ForkResult::Parent { child } = unsafe { fork() }.unwrap() else {
        let _ = writer.write_all(work().as_bytes());
        std::process::exit(0);
    };
    drop(writer);
    let mut text = String::new();
    reader.read_to_string(&mut text).unwrap();
    waitpid(child, None).unwrap();
    text
}

#[tokio::test]
async fn a_child_makes_ids_of_its_own_and_cannot_use_its_parents_client() {
    let id = || Call::new("counter", "a", "add", &()).unwrap().id().to_owned();
    let ids = BTreeSet::from([id(), in_child(id), in_child(id), id()]);
    assert_eq!(ids.len(), 4, "{ids:?}");

    let client = Client::new(["http://127.0.0.1:1"]).unwrap();
    tokio::time::sleep(Duration::from_millis(1)).await;
    let refusals = in_child(|| {
        let errors = [
            client.call::<()>("counter", "a", "add", ()).now_or_never().and_then(Result::err),
            client.request("a").now_or_never().and_then(Result::err),
            client.events("a").next().now_or_never().and_then(Result::err),
        ];
        format!("{:?}", errors.map(|error| matches!(error, Some(Error::Usage(_)))))
    });
    assert_eq!(refusals, "[true, true, true]");
}
