//! Saves the logs of a failed test, whose own folder is about to be deleted.

use std::path::{Path, PathBuf};
use std::{env, fs, io, process, thread};

/// So many of a log's last warnings and errors are printed. CI keeps only what a test prints.
const WARNINGS: usize = 30;

/// Copies the log to a folder that outlasts the test, and prints that place and the log's warnings.
pub fn keep_log(log: &Path) {
    match copy(log) {
        Ok(copy) => eprintln!("{} is kept as {}", log.display(), copy.display()),
        Err(error) => eprintln!("cannot keep {}: {error}", log.display()),
    }
    let bytes = fs::read(log).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let lines = text.lines().filter(|line| line.contains(" WARN ") || line.contains(" ERROR "));
    let last = Vec::from_iter(lines.rev().take(WARNINGS));
    last.iter().rev().for_each(|line| eprintln!("    {line:.400}"));
}

fn copy(log: &Path) -> io::Result<PathBuf> {
    let test = format!("{}-{}", thread::current().name().unwrap_or("test"), process::id());
    let mut copy = env::temp_dir().join("epochwright-failed-tests").join(test);
    // A test may have several clusters, whose logs have the same names.
    copy.extend(
        log.strip_prefix(env::temp_dir()).or_else(|_| log.strip_prefix("/")).unwrap_or(log),
    );
    fs::create_dir_all(copy.with_file_name(""))?;
    fs::copy(log, &copy).map(|_| copy)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logs_of_one_name_all_outlast_their_folders() {
        let copies = ["one", "two"].map(|text| {
            let dir = tempfile::tempdir().unwrap();
            fs::write(dir.path().join("up.log"), text).unwrap();
            (copy(&dir.path().join("up.log")).unwrap(), text)
        });
        for (copy, text) in &copies {
            assert_eq!(fs::read_to_string(copy).unwrap(), *text);
        }
        fs::remove_dir_all(copies[0].0.ancestors().nth(2).unwrap()).unwrap();
    }
}
