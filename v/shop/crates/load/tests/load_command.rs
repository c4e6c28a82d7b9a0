//! The program itself. The examples' tests run it against real clusters.

use std::process::Command;

#[test]
fn a_history_that_cannot_be_written_is_reported_before_any_call_is_sent() {
    let template = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/shop/load/sale.ndjson");
    let output = Command::new(env!("CARGO_BIN_EXE_epochwright-load"))
        .args(["--template", template, "--history", env!("CARGO_TARGET_TMPDIR")])
        .output()
        .unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && error.contains("cannot write"), "{error}");
}
