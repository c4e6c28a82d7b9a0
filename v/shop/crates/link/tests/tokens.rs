//! What a running node makes of its file of named tokens.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use epochwright_link::{Grant, IssueArgs};

fn eventually(what: &str, condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < Duration::from_secs(20), "{what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn no_token_is_honoured_while_the_file_cannot_be_read() {
    let dir = tempfile::tempdir().unwrap();
    let issue = IssueArgs { dir: dir.path().into(), hosts: vec![], days: 2, renew: false };
    let credentials = issue.issue().unwrap();
    credentials.add_token("shop", Grant::default()).unwrap();
    let (tokens, file) = (credentials.named_tokens().unwrap(), dir.path().join("tokens.json"));
    let intact = fs::read(&file).unwrap();

    let damages: [fn(&Path); 3] = [
        |file| fs::write(file, "").unwrap(),
        |file| fs::write(file, "{\"shop\":").unwrap(),
        // Even root cannot read this.
        |file| fs::remove_file(file).and_then(|()| fs::create_dir(file)).unwrap(),
    ];
    for damage in damages {
        damage(&file);
        eventually("the old tokens still work", || tokens.get().is_empty());
        let _ = fs::remove_dir(&file);
        fs::write(&file, &intact).unwrap();
        eventually("the mended file was not loaded", || tokens.get().len() == 1);
    }
}
