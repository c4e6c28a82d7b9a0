//! A copy of the sources, in which one bug at a time is planted, built and looked for.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde_json::Value;

use super::{Finder, Mutant};

/// A bug may make a program loop for ever. A search that finds nothing takes about ten minutes of one core.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1800);

pub(super) struct SourceCopy {
    sources: PathBuf,
    /// The finder's programs, built with no bug planted.
    sound_programs: Vec<Program>,
    /// Those that have passed, with their arguments.
    passed: BTreeSet<(PathBuf, String)>,
}

struct Program {
    path: PathBuf,
    /// Its package's folder, in which tests expect to run.
    folder: PathBuf,
}

impl SourceCopy {
    /// Copies the checkout into `folder`, and builds what `finder` runs.
    pub(super) fn new(folder: &Path, finder: Finder) -> anyhow::Result<Self> {
        let (sound_programs, passed) = Default::default();
        let mut copy = Self { sources: folder.join("sources"), sound_programs, passed };
        fs::remove_dir_all(&copy.sources).ok();
        for part in ["Cargo.toml", "Cargo.lock", "crates", "examples", "python", "testing", "xtask"]
        {
            copy_tree(Path::new(part), &copy.sources.join(part))?;
        }
        for (number, program) in copy.build(finder)?.into_iter().enumerate() {
            let path = folder.join(format!("sound-{number}"));
            fs::copy(program.path, &path)?;
            copy.sound_programs.push(Program { path, ..program });
        }
        Ok(copy)
    }

    /// Returns a failure that occurs with this bug, and not without it.
    pub(super) fn find(
        &mut self,
        mutant: &Mutant,
        finder: Finder,
        seeds: u64,
    ) -> anyhow::Result<String> {
        let files = edit(&self.sources, mutant)?;
        files.iter().try_for_each(|(path, (_, edited))| fs::write(path, edited))?;
        let programs = self.build(finder);
        files.iter().try_for_each(|(path, (original, _))| fs::write(path, original))?;

        let search = match finder {
            Finder::Seeds { flags, first } => {
                format!("run {flags} --first {first} --seeds {seeds}")
            }
            Finder::Tests(_) => String::new(),
        };
        for (program, sound) in programs?.iter().zip(&self.sound_programs) {
            let Some(failure) = program.first_failure(&search)? else { continue };
            let seed = failure.split(' ').nth(1).unwrap_or_default();
            let again = match finder {
                Finder::Seeds { flags, .. } => format!("run {flags} --first {seed} --seeds 1"),
                // All its tests side by side take no longer than the slowest, and serve for every bug.
                Finder::Tests(_) => String::new(),
            };
            let run = (sound.path.clone(), again.clone());
            if !self.passed.contains(&run)
                && let Some(failure) = sound.first_failure(&again)?
            {
                bail!("this happens with no bug planted: {failure}");
            }
            self.passed.insert(run);
            return Ok(failure);
        }
        bail!("nothing failed")
    }

    /// Returns the finder's programs. Unit tests come last, since a transcript fails on harmless changes too.
    fn build(&self, finder: Finder) -> anyhow::Result<Vec<Program>> {
        let mut cargo = Command::new("cargo");
        cargo.args(finder.build().split(' ')).current_dir(&self.sources);
        cargo.args(["--quiet", "--locked", "--message-format=json-render-diagnostics"]);
        cargo.env("CARGO_TARGET_DIR", "../target").env("CARGO_INCREMENTAL", "1");
        cargo.env("CARGO_PROFILE_DEV_DEBUG", "false").env("RUSTFLAGS", "--cap-lints=allow");
        let built = crate::without_cargo_variables(&mut cargo).output()?;
        let errors = String::from_utf8_lossy(&built.stderr);
        ensure!(built.status.success(), "it does not build:\n{errors}");

        let (wants_tests, mut programs) = (matches!(finder, Finder::Tests(_)), BTreeMap::new());
        for line in String::from_utf8(built.stdout)?.lines() {
            let message: Value = serde_json::from_str(line)?;
            if let Some(path) = message["executable"].as_str().map(PathBuf::from)
                && let Some(manifest) = message["manifest_path"].as_str().map(Path::new)
                && message["profile"]["test"] == wants_tests
            {
                let order = (message["target"]["kind"][0] == "lib", path.clone());
                programs.insert(order, Program { path, folder: manifest.with_file_name("") });
            }
        }
        Ok(programs.into_values().collect())
    }
}

impl Program {
    /// Runs until it reports a seed or a test that has failed, and returns that line.
    fn first_failure(&self, arguments: &str) -> anyhow::Result<Option<String>> {
        let (line, (output, input)) = (format!("{} {arguments}", self.path.display()), io::pipe()?);
        let mut child = Command::new(&self.path)
            .args(arguments.split_whitespace())
            .current_dir(&self.folder)
            .env("RUST_BACKTRACE", "0")
            .stdout(input.try_clone()?)
            .stderr(input)
            .spawn()?;
        let (sender, first) = mpsc::channel();
        std::thread::spawn(move || {
            let is_failure = |it: &String| it.starts_with("seed ") || it.ends_with("... FAILED");
            let mut lines = BufReader::new(output).lines().map_while(Result::ok);
            lines.find(is_failure).map(|line| sender.send(line))
        });
        let first = first.recv_timeout(SEARCH_TIMEOUT);
        if first == Err(RecvTimeoutError::Disconnected) {
            let status = child.wait()?;
            ensure!(status.success(), "`{line}` ended with {status}");
            return Ok(None);
        }
        child.kill()?;
        child.wait()?;
        first.map(Some).with_context(|| format!("`{line}` did not end"))
    }
}

/// The files in `sources` that `mutant` changes, each with its text before and after.
pub(super) fn edit(
    sources: &Path,
    mutant: &Mutant,
) -> anyhow::Result<BTreeMap<PathBuf, (String, String)>> {
    let mut files = BTreeMap::new();
    for (file, text, replacement) in mutant.edits {
        let path = sources.join("crates").join(file);
        let original = fs::read_to_string(&path).with_context(|| format!("cannot read {file}"))?;
        let (_, edited) = files.entry(path).or_insert((original.clone(), original));
        let found = edited.matches(text).count();
        ensure!(found == 1, "`{text}` is {found} times in {file}");
        *edited = edited.replace(text, replacement);
    }
    Ok(files)
}

/// Each copy gets a new modification time, which is how cargo knows to build it again.
fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    if from.is_file() {
        fs::create_dir_all(to.parent().expect("it is inside the copy"))?;
        return fs::write(to, fs::read(from)?);
    }
    fs::read_dir(from)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy_tree(&from.join(&name), &to.join(&name))
    })
}
