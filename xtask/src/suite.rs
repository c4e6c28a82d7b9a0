//! What `cargo xtask test` runs, and in which order.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::ensure;
use epochwright_infra::{ceph, kafka, tools};

use crate::jobs::{self, Job, Pool};
use crate::{deploy, known_bugs, mutants, programs, python, typescript};

/// Jobs start in the order of the first of these that their names begin with, and others last. Long
/// jobs come early, so that none is left to run alone at the end.
const ORDER: [&str; 11] = [
    "python",
    "xtask",
    "crates/engine/tests/serializable.rs",
    "slow testing/sim/tests/seeds.rs two_",
    "testing/apps/",
    "examples/",
    "slow examples/",
    "crates/log/",
    "crates/gateway/",
    "testing/",
    "slow",
];

#[derive(clap::Args)]
pub(crate) struct Suite {
    /// Leave out the slow tests, and with them Kafka and Ceph
    #[arg(long)]
    quick: bool,
    /// Run only the jobs whose names contain one of these texts
    #[arg(long, value_name = "TEXT")]
    only: Vec<String>,
}

impl Suite {
    pub(crate) fn run(&self) -> anyhow::Result<()> {
        let started = Instant::now();
        require_component("fmt", "rustfmt")?;
        require_component("clippy", "clippy")?;
        // Each is also one of the jobs, so a failure here hides no other.
        if self.only.is_empty() {
            let results = [jobs::run(checks_of_text()?), mutants::check_edits(".".as_ref())];
            for error in results.into_iter().filter_map(Result::err) {
                println!("\nThis run will fail, because {error:#}\n");
            }
        }
        let apart = self.chosen(self.other_builds()?);
        let (has_any, mut preparing) = (!apart.is_empty(), Duration::ZERO);
        let result = jobs::run_beside(apart, || {
            let all = self.chosen(self.prepare()?);
            preparing = started.elapsed();
            ensure!(has_any || !all.is_empty(), "no job has such a name");
            Ok(all)
        });
        println!("\nIt took {:.0?}, with {preparing:.0?} to build the tests.", started.elapsed());
        result.inspect(|()| println!("All checks passed."))
    }

    /// Those that were asked for, in the order in which they should start.
    fn chosen(&self, mut all: Vec<Job>) -> Vec<Job> {
        if !self.only.is_empty() {
            jobs::keep(&mut all, |name| self.only.iter().any(|text| name.contains(text)));
        }
        all.sort_by_key(|job| ORDER.iter().take_while(|it| !job.name.starts_with(**it)).count());
        all
    }

    /// These share little with the build of the tests, and use the cores that it leaves.
    fn other_builds(&self) -> anyhow::Result<Vec<Job>> {
        let clippy = "clippy --workspace --all-targets --locked -- -D warnings";
        let mut all = vec![("clippy", cargo(Pool::Apart, clippy))];
        for name in ["product"].into_iter().chain((!self.quick).then_some("packages")) {
            all.push((name, task(Pool::Apart, name)?));
        }
        let target = crate::target_dir()?;
        let in_own_folder = |(name, mut job): (&str, Job)| {
            job.command.env("CARGO_TARGET_DIR", target.join("apart").join(name));
            job
        };
        Ok(all.into_iter().map(in_own_folder).chain([python::installation()?]).collect())
    }

    /// Builds and installs what the jobs share, and returns them.
    fn prepare(&self) -> anyhow::Result<Vec<Job>> {
        let installing = (!self.quick).then(|| std::thread::spawn(install_tools));
        let programs = programs::build("");
        installing.map(|it| it.join().expect("installing does not panic")).transpose()?;
        let programs = programs?;
        // Otherwise the first tests' own syncs would wait behind the gigabytes that the build wrote.
        nix::unistd::sync();

        let mut all = vec![cargo(Pool::Cargo, "test --workspace --locked --no-fail-fast --doc")];
        all.extend(checks_of_text()?);
        all.extend(python::jobs(&programs, self.quick)?);
        all.extend(programs.iter().map(|program| program.quick_tests()));
        if !self.quick {
            all.extend([
                task(Pool::Timed, "deploy")?,
                task(Pool::Timed, "typescript")?,
                task(Pool::Timed, "known-bugs")?.taking(known_bugs::AT_ONCE).after(python::INSTALL),
                task(Pool::Cargo, "tutorial")?.after(python::INSTALL),
            ]);
            for program in &programs {
                all.extend(program.slow_tests()?);
            }
        }
        Ok(all)
    }
}

fn task(pool: Pool, name: &str) -> anyhow::Result<Job> {
    let job = Job::new(format!("xtask {name}"), pool, std::env::current_exe()?);
    Ok(job.with("--prepared").with(name))
}

fn cargo(pool: Pool, line: &str) -> Job {
    Job::new(format!("cargo {line}"), pool, "cargo").with(line)
}

/// The jobs that need no build, and take seconds.
fn checks_of_text() -> anyhow::Result<Vec<Job>> {
    Ok(vec![cargo(Pool::Timed, "fmt --all --check"), task(Pool::Timed, "links")?])
}

fn install_tools() -> anyhow::Result<()> {
    kafka::install(&tools::default_dir())?;
    ceph::install(&tools::default_dir())?;
    deploy::install()?;
    tools::nginx()?;
    tools::program("npm", "npm")?;
    typescript::chromium().map(drop)
}

fn require_component(subcommand: &str, component: &str) -> anyhow::Result<()> {
    let mut probe = Command::new("cargo");
    probe.args([subcommand, "--version"]).stdout(Stdio::null()).stderr(Stdio::null());
    if probe.status()?.success() {
        return Ok(());
    }
    let added = Command::new("rustup").args(["component", "add", component]).status();
    ensure!(
        added.is_ok_and(|status| status.success()),
        "`cargo {subcommand}` is missing and rustup could not add it; install {component}"
    );
    Ok(())
}
