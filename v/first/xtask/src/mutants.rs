//! Tests the simulator: plants protocol bugs in a copy of the sources, and expects it to find each.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};

const SEEDS: &str = "2000";

struct Mutant {
    bug: &'static str,
    /// A file in `crates`, some text that occurs in it once, and what to put in its place.
    edits: &'static [(&'static str, &'static str, &'static str)],
}

const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "replies leave before their cut counts",
        edits: &[
            ("cluster/src/worker/confirm.rs", "struct Replies(", "struct Replies(pub(super) "),
            (
                "cluster/src/worker/running.rs",
                "let outcome = Unconfirmed::new(",
                "cx.effects.push_back(Effect::Reply(super::Replies(report.replies.clone())));
                 let outcome = Unconfirmed::new(",
            ),
        ],
    },
    Mutant {
        bug: "an evicted worker deletes the snapshots of newer views",
        edits: &[("snapshot/src/clean.rs", "name.view < oldest.view.number", "true")],
    },
    Mutant {
        bug: "an evicted worker's cut counts",
        edits: &[("cluster/src/control.rs", "cut.view == self.view_number() && ", "")],
    },
    Mutant {
        bug: "a cut counts without naming the one before",
        edits: &[("cluster/src/control.rs", " && cut.previous == self.last_hash()", "")],
    },
    Mutant {
        bug: "a late proposal counts as a view",
        edits: &[("cluster/src/control.rs", "view.number == self.view_number() + 1", "true")],
    },
    Mutant {
        bug: "a restarted worker carries on in its predecessor's view",
        edits: &[("cluster/src/view.rs", "m == member", "m.name == member.name")],
    },
    Mutant {
        bug: "a checkpoint is announced before every part is stored",
        edits: &[("cluster/src/worker/cadence.rs", "saved == workers", "saved > workers / 2")],
    },
    Mutant {
        bug: "the input is trimmed past the checkpoint",
        edits: &[(
            "cluster/src/worker/history.rs",
            "self.counted(checkpoint.epoch)?",
            "self.cuts.back()?",
        )],
    },
    Mutant {
        bug: "survivors do not roll back",
        edits: &[("cluster/src/worker/holdings.rs", "cx.engine.roll_back(base);", "")],
    },
    Mutant {
        bug: "clean-up deletes the output of a running compaction",
        edits: &[("snapshot/src/clean.rs", " && !manifest.jobs_open.contains(&job)", "")],
    },
    Mutant {
        bug: "a partial merge forgets deletions",
        edits: &[("snapshot/src/compaction.rs", " || !bottom[slice.stack]", "")],
    },
    Mutant {
        bug: "a failed append is never repeated",
        edits: &[("cluster/src/worker/scribe.rs", "if attempt == self.attempt", "if false")],
    },
    Mutant {
        bug: "only the last step is sent again on a new link",
        edits: &[("cluster/src/exchange/mod.rs", "Some(frame.step) == previous", "false")],
    },
    Mutant {
        bug: "an epoch's time follows a clock that jumps back",
        edits: &[(
            "cluster/src/worker/scribe.rs",
            "self.time.max(cx.now.unix_micros)",
            "cx.now.unix_micros",
        )],
    },
];

pub(crate) fn run() -> anyhow::Result<()> {
    let copy = Path::new("target/mutants/sources");
    fs::remove_dir_all(copy).ok();
    for part in ["Cargo.toml", "Cargo.lock", "crates", "examples", "xtask"] {
        copy_tree(Path::new(part), &copy.join(part))?;
    }
    if let Some(failure) = first_failure(copy)? {
        anyhow::bail!("the simulator fails with no bug planted: {failure}");
    }
    let mut survivors = 0;
    for Mutant { bug, edits } in MUTANTS {
        for (file, text, replacement) in *edits {
            let path = copy.join("crates").join(file);
            let source = fs::read_to_string(&path)?;
            let found = source.matches(text).count();
            ensure!(found == 1, "`{text}` is {found} times in {file}; update {}", file!());
            fs::write(path, source.replace(text, replacement))?;
        }
        let failure = first_failure(copy).with_context(|| format!("with the bug that {bug}"))?;
        println!("{bug}\n    {:.160}", failure.as_deref().unwrap_or("NOT FOUND"));
        survivors += usize::from(failure.is_none());
        for (file, ..) in *edits {
            copy_tree(&Path::new("crates").join(file), &copy.join("crates").join(file))?;
        }
    }
    ensure!(survivors == 0, "{survivors} planted bugs survived {SEEDS} seeds");
    println!("The simulator found all {} planted bugs.", MUTANTS.len());
    Ok(())
}

fn first_failure(sources: &Path) -> anyhow::Result<Option<String>> {
    let output = Command::new("cargo")
        .args(["run", "--quiet", "--package", "epochwright-sim", "--target-dir", "../target"])
        .args(["--", "run", "--seeds", SEEDS, "--most-failures", "1"])
        .current_dir(sources)
        .output()
        .context("cannot run cargo")?;
    let printed = String::from_utf8_lossy(&output.stdout);
    let failure = printed.lines().find(|line| line.starts_with("seed "));
    ensure!(
        output.status.success() || failure.is_some(),
        "the simulator did not run to its end:\n{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(failure.map(str::to_owned))
}

/// Each copy gets a new modification time, which is how cargo knows to build it again.
fn copy_tree(from: &Path, to: &Path) -> std::io::Result<()> {
    if from.is_file() {
        fs::create_dir_all(to.parent().expect("it is inside the copy"))?;
        return fs::write(to, fs::read(from)?);
    }
    fs::read_dir(from)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy_tree(&from.join(&name), &to.join(&name))
    })
}
