//! PostgreSQL as a contender, on `all-buy`.
//!
//! It gets every advantage: one node, a Unix socket, prepared statements, integer keys, and
//! pgbench's closed loop, whose latencies leave out queueing. Commits are synced to disk.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use nix::unistd::{Uid, User, chown};
use tempfile::TempDir;

use super::{POSTGRES_FANS, Score, output};

const SCHEMA: &str = include_str!("postgres/schema.sql");
const PURCHASE: &str = include_str!("postgres/purchase.pgbench");
const AUDIT: &str = include_str!("postgres/audit.sql");
const SETTINGS: &str = "-c listen_addresses= -c fsync=on -c synchronous_commit=on \
    -c shared_buffers=4GB -c max_wal_size=16GB -c checkpoint_timeout=30min -c max_connections=300 \
    -c log_min_messages=fatal -c log_min_error_statement=fatal";
/// Seats listed for each second of a run. The audit fails if they ran out.
const SEATS_A_SECOND: u32 = 100_000;

#[derive(Clone, Copy)]
pub(super) enum Isolation {
    Serializable,
    RowLocks,
}

impl Isolation {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Serializable => "PostgreSQL, serializable",
            Self::RowLocks => "PostgreSQL, row locks",
        }
    }

    fn setting(self) -> &'static str {
        match self {
            Self::Serializable => "-c default_transaction_isolation=serializable",
            Self::RowLocks => r"-c default_transaction_isolation=read\ committed",
        }
    }
}

pub(super) struct Postgres {
    programs: PathBuf,
    /// The user to run PostgreSQL as, because it refuses to run as root.
    user: Option<User>,
}

/// A running server. Dropping it stops it and deletes its data.
struct Server<'a> {
    postgres: &'a Postgres,
    folder: TempDir,
}

impl Postgres {
    pub(super) fn find() -> anyhow::Result<Self> {
        let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
        let programs = versions.map(|version| version.path().join("bin"));
        let programs = programs.filter(|programs| programs.join("initdb").exists()).max();
        let programs =
            programs.context("PostgreSQL is missing; run `apt-get install postgresql`")?;
        let user = if Uid::effective().is_root() { User::from_name("postgres")? } else { None };
        Ok(Self { programs, user })
    }

    pub(super) fn best(
        &self,
        isolation: Isolation,
        promoters: u32,
        clients: &[u32],
        seconds: u32,
    ) -> anyhow::Result<Score> {
        let mut scores = Vec::new();
        for &clients in clients {
            let server = self.start()?;
            let seats = SEATS_A_SECOND * seconds;
            server.sql(
                SCHEMA,
                &[("fans", POSTGRES_FANS), ("promoters", promoters), ("seats", seats)],
            )?;
            let mut latencies = server.sell(isolation, clients, seconds)?;
            let faults = server.sql(AUDIT, &[("purchases", latencies.len() as u32)])?;
            ensure!(faults.is_empty(), "PostgreSQL's result is wrong:\n{faults}");

            latencies.sort_unstable();
            let p99 = latencies.get(latencies.len() * 99 / 100).context("nothing was sold")?;
            let rate = latencies.len() as u64 / u64::from(seconds);
            eprintln!("{}, {clients} connections: {rate} a second", isolation.name());
            scores.push(Score { rate, p99_ms: *p99 as f64 / 1000.0, retried: 0 });
        }
        scores.into_iter().max_by_key(|score| score.rate).context("give at least one --clients")
    }

    fn start(&self) -> anyhow::Result<Server<'_>> {
        let server = Server { postgres: self, folder: tempfile::tempdir()? };
        if let Some(user) = &self.user {
            chown(server.path(), Some(user.uid), Some(user.gid))?;
        }
        output(server.command("initdb").args(["--auth=trust", "--no-locale", "--no-sync"]))?;
        let settings = format!("{SETTINGS} -k {}", server.path().display());
        output(server.command("pg_ctl").args(["start", "--log=server.log", "-o", &settings]))?;
        Ok(server)
    }
}

impl Server<'_> {
    /// Returns the latency of each purchase, in microseconds.
    fn sell(&self, isolation: Isolation, clients: u32, seconds: u32) -> anyhow::Result<Vec<u64>> {
        fs::write(self.path().join("purchase.pgbench"), PURCHASE)?;
        output(self.command("pgbench").env("PGOPTIONS", isolation.setting()).args([
            "--file=purchase.pgbench",
            "--no-vacuum",
            "--protocol=prepared",
            "--max-tries=0",
            "--log",
            "--define=nth=0",
            &format!("--define=clients={clients}"),
            &format!("--define=fans={POSTGRES_FANS}"),
            &format!("--define=seats={}", SEATS_A_SECOND * seconds),
            &format!("--client={clients}"),
            &format!("--jobs={}", clients.div_ceil(8)),
            &format!("--time={seconds}"),
        ]))?;
        let mut latencies = Vec::new();
        for file in fs::read_dir(self.path())? {
            let path = file?.path();
            if path
                .file_name()
                .is_some_and(|name| name.as_encoded_bytes().starts_with(b"pgbench_log"))
            {
                // A purchase that was still being retried at the end has a word in this column.
                let latency = |line: &str| line.split(' ').nth(2)?.parse::<u64>().ok();
                latencies.extend(fs::read_to_string(path)?.lines().filter_map(latency));
            }
        }
        Ok(latencies)
    }

    fn sql(&self, script: &str, variables: &[(&str, u32)]) -> anyhow::Result<String> {
        fs::write(self.path().join("script.sql"), script)?;
        let mut psql = self.command("psql");
        psql.args(["--no-psqlrc", "--quiet", "--tuples-only", "--no-align", "--file=script.sql"]);
        psql.arg("--set=ON_ERROR_STOP=1");
        output(psql.args(variables.iter().map(|(name, value)| format!("--set={name}={value}"))))
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(self.postgres.programs.join(program));
        command.current_dir(self.path()).env_clear();
        command.env("PGHOST", self.path()).env("PGDATA", "data").env("PGDATABASE", "postgres");
        if let Some(user) = &self.postgres.user {
            command.uid(user.uid.as_raw()).gid(user.gid.as_raw());
        }
        command
    }

    fn path(&self) -> &Path {
        self.folder.path()
    }
}

impl Drop for Server<'_> {
    fn drop(&mut self) {
        // Fails only if the server never started.
        let _ = self.command("pg_ctl").args(["stop", "--mode=immediate"]).output();
    }
}
