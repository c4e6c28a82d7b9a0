//! Follows docs/guide/tutorial.md in an empty folder, as a reader would.
//!
//! A fenced block whose first line is a comment with a file's name is that file. In a `console`
//! block, lines that start with `$` are commands, all for one shell, and each other line must be
//! part of what the command before it prints.

use std::fmt::Write;
use std::fs;
use std::process::Command;

use anyhow::{Context, bail};

use crate::run;

const PRELUDE: &str = r#"
set -eu
trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
fail() { cat "$SAID"; echo "the tutorial is wrong: $1"; exit 1; }
await_ready() { until [ -e data/cluster.json ]; do kill -0 $!; sleep 0.1; done; }
"#;

/// The Python package must be in `.venv` already.
pub(crate) fn follow() -> anyhow::Result<()> {
    let (clone, home) = (std::env::current_dir()?, tempfile::tempdir()?);
    std::os::unix::fs::symlink(&clone, home.path().join("epochwright"))?;
    let ports = epochwright_infra::Lease::acquire()?;
    let text =
        fs::read_to_string("docs/guide/tutorial.md")?.replace("7400", &ports.first.to_string());
    fs::write(home.path().join("tutorial.sh"), script(&text)?)?;
    run(Command::new("bash")
        .arg("tutorial.sh")
        .current_dir(home.path())
        .env("SAID", home.path().join("said"))
        .env("PATH", format!("{}/.venv/bin:{}", clone.display(), std::env::var("PATH")?))
        .env("EPOCHWRIGHT_GATEWAYS", format!("http://127.0.0.1:{}", ports.first))
        .env("CARGO_PROFILE_DEV_DEBUG", "false")
        .env("CARGO_TARGET_DIR", crate::target_dir()?))
}

fn script(tutorial: &str) -> anyhow::Result<String> {
    let mut script = String::from(PRELUDE);
    for block in tutorial.split("```").skip(1).step_by(2) {
        let (language, body) = block.split_once('\n').context("a block on one line")?;
        if language == "console" {
            for line in body.lines() {
                writeln!(script, "{}", step(line))?;
            }
            continue;
        }
        let Some(("//" | "#", file)) = body.lines().next().and_then(|it| it.split_once(' ')) else {
            bail!("this block does not start with its file's name:\n{body}");
        };
        writeln!(script, "mkdir -p $(dirname {file}); printf %s {} > {file}", quote(body))?;
    }
    Ok(script)
}

fn step(line: &str) -> String {
    let quoted = quote(line);
    match line.strip_prefix("$ ") {
        None => format!(r#"grep -qF -- {quoted} "$SAID" || fail "it lacks "{quoted}"#),
        Some(job) if job.ends_with('&') => format!("echo {quoted}; {job}\nawait_ready"),
        // A command that shows an error is meant to fail.
        Some(command) if command.ends_with("# fails") => {
            format!("echo {quoted}; ! {{ {command}\n}} >\"$SAID\" 2>&1 || fail 'that succeeded'")
        }
        Some(command) => {
            format!("echo {quoted}; {{ {command}\n}} >\"$SAID\" 2>&1 || fail 'that failed'")
        }
    }
}

fn quote(text: &str) -> String {
    format!("'{}'", text.replace('\'', r"'\''"))
}
