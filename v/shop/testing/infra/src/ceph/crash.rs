//! Finds why a Ceph daemon crashed. It then logs thousands of lines, which hide the cause.

use std::fs;
use std::path::Path;

use epochwright_local::folder;

const CAUSES: [&str; 4] =
    ["FAILED ceph_assert", "ceph_abort_msg", "terminate called", "*** Caught signal"];
/// Enough for the cause and the top of its backtrace.
const LINES: usize = 20;
const MAX_LINE_CHARS: usize = 300;

/// The end of any node's log, after the first crash of a Ceph daemon in it, for an error message.
pub(crate) fn log_summary(file: &Path) -> String {
    let bytes = fs::read(file).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let from_cause = text.lines().skip_while(|line| !CAUSES.iter().any(|it| line.contains(it)));
    let crash: String =
        from_cause.take(LINES).map(|line| format!("    {line:.MAX_LINE_CHARS$}\n")).collect();
    if crash.is_empty() {
        return folder::tail(file);
    }
    format!("{} has a crash:\n{crash}{}", file.display(), folder::tail(file))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_assertion_shows_however_much_follows_it() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let events = "an event\n".repeat(10_000);
        fs::write(&file, format!("{events}OSD.cc: 1: FAILED ceph_assert(up)\n{events}")).unwrap();
        assert!(log_summary(file.path()).contains("FAILED ceph_assert(up)"));
    }
}
