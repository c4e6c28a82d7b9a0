//! Installs third-party programs, either into a git-ignored folder or from Debian's packages.

use std::env;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use tracing::info;

#[derive(Clone, clap::Args)]
pub struct Tools {
    /// Where to install Kafka and Ceph
    #[arg(long = "tools", id = "tools", value_name = "DIR", env = "EPOCHWRIGHT_TOOLS", default_value_os_t = default_dir())]
    pub dir: PathBuf,
}

/// `.tools` in the checkout that the running program lies in, or else in the one that built it.
pub fn default_dir() -> PathBuf {
    let program = env::current_exe().unwrap_or_default();
    let built_in = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut folders = program.ancestors().chain(built_in.ancestors());
    match folders.find(|folder| folder.join("Cargo.lock").is_file()) {
        Some(checkout) => checkout.join(".tools"),
        None => env::temp_dir().join("epochwright-tools"),
    }
}

/// Returns the folder `name` under `tools`, and first has `fill` create it if it is missing.
///
/// Any number of processes may call this at once. The folder appears atomically.
pub fn install(
    tools: &Path,
    name: &str,
    fill: impl FnOnce(&Path) -> anyhow::Result<()>,
) -> anyhow::Result<PathBuf> {
    let folder = std::path::absolute(tools.join(name))?;
    if folder.is_dir() {
        return Ok(folder);
    }
    fs::create_dir_all(tools)
        .with_context(|| format!("cannot create {}; choose another --tools", tools.display()))?;
    let lock = File::create(folder.with_added_extension("lock"))?;
    if lock.try_lock().is_err() {
        info!("waiting for another process to install {name}");
        lock.lock()?;
    }
    if !folder.is_dir() {
        let staging = folder.with_added_extension("partial");
        if staging.exists() {
            fs::remove_dir_all(&staging)?;
        }
        fs::create_dir(&staging)?;
        fill(&staging)
            .with_context(|| format!("cannot install {name} into {}", tools.display()))?;
        fs::rename(staging, &folder)?;
    }
    Ok(folder)
}

/// Unpacks Debian's `packages`, and those dependencies that the machine lacks, into the folder `name`
/// under `tools`. Unlike installing them, this starts no services.
pub fn unpack(tools: &Path, name: &str, packages: &[&str]) -> anyhow::Result<PathBuf> {
    install(tools, name, |root| {
        let apt = root.join("apt");
        for folder in ["lists/partial", "archives/partial"] {
            fs::create_dir_all(apt.join(folder))?;
        }
        // One unreachable source makes this fail, although another source may have the packages.
        let updated = run("reading Debian's package lists", apt_get(&apt).arg("update"));

        let mut download = apt_get(&apt);
        download.args(["install", "--download-only", "--reinstall", "--no-install-recommends"]);
        run(&format!("downloading {name}"), download.args(packages))
            .or_else(|error| updated.and(Err(error)))?;

        let extract =
            r#"for package in "$0"/archives/*.deb; do dpkg-deb --extract "$package" "$1"; done"#;
        let unpacking = format!("unpacking {name} into {}", tools.display());
        run(&unpacking, Command::new("sh").args(["-ec", extract]).arg(&apt).arg(root))?;
        Ok(fs::remove_dir_all(apt)?)
    })
}

/// The program `nginx`, for tests of clients behind a proxy.
pub fn nginx() -> anyhow::Result<PathBuf> {
    Ok(unpack(&default_dir(), "nginx", &["nginx"])?.join("usr/sbin/nginx"))
}

/// An `apt-get` that keeps its lists and downloads in `state`, so it changes nothing on the machine.
fn apt_get(state: &Path) -> Command {
    let mut command = Command::new("apt-get");
    command.args(["--yes", "-o", "Debug::NoLocking=true"]);
    command.arg("-o").arg(format!("Dir::State::Lists={}/lists", state.display()));
    command.arg("-o").arg(format!("Dir::Cache={}", state.display()));
    command.arg("-o").arg(format!("Dir::Cache::Archives={}/archives", state.display()));
    command
}

/// Finds a program, installing its Debian package if need be.
pub fn program(name: &str, package: &str) -> anyhow::Result<PathBuf> {
    let find = || {
        // A node must also start with an empty environment.
        let path = env::var_os("PATH").unwrap_or_default();
        let folders = env::split_paths(&path).chain(["/usr/local/bin".into(), "/usr/bin".into()]);
        folders.map(|folder| folder.join(name)).find(|candidate| candidate.is_file())
    };
    let advice =
        || format!("`{name}` is needed and could not be installed; on Debian it is in {package}");
    if find().is_none() {
        for arguments in
            [&["update"][..], &["install", "--yes", "--no-install-recommends", package]]
        {
            let mut apt = Command::new("apt-get");
            apt.env("DEBIAN_FRONTEND", "noninteractive").args(["-o", "DPkg::Lock::Timeout=300"]);
            run(&format!("installing {package}"), apt.args(arguments)).with_context(advice)?;
        }
    }
    find().with_context(advice)
}

/// Runs `command`, showing its newest line of output, and its last ones if it fails.
pub(crate) fn run(what: &str, command: &mut Command) -> anyhow::Result<()> {
    info!("{what}");
    let progress = ProgressBar::new_spinner();
    progress.enable_steady_tick(Duration::from_millis(100));
    let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
    let output = child.stdout.take().expect("stdout is piped");
    let lines: Vec<_> = (BufReader::new(output).lines().map_while(Result::ok))
        .inspect(|line| progress.set_message(line.chars().take(76).collect::<String>()))
        .collect();
    progress.finish_and_clear();
    let last = &lines[lines.len().saturating_sub(20)..];
    ensure!(child.wait()?.success(), "{what} failed:\n{}", last.join("\n"));
    Ok(())
}
