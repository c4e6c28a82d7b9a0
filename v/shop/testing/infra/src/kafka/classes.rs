//! A JVM class archive for Kafka, which shortens every later start by a third.
//!
//! A node that finds no archive lists the classes that it loads, and creates one once it is
//! serving.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::ensure;
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::Signal;

use super::broker::Broker;
use super::{Installation, KafkaArgs};
use crate::tools;

const ARCHIVE: &str = "classes.jsa";
const LIST: &str = "classes.txt";

/// How long a node must serve before it has loaded the classes that it needs.
const SETTLING: Duration = Duration::from_secs(5);

/// Has the JVM of the node in `dir` use the archive, or prepare for one.
pub(super) fn option(args: &KafkaArgs, kafka: &Installation, dir: &Path) -> io::Result<String> {
    let archive = args.tools.dir.join(name(kafka)?).join(ARCHIVE);
    Ok(match archive.canonicalize() {
        Ok(archive) => format!("-XX:SharedArchiveFile={}", archive.display()),
        Err(_) => format!("-XX:DumpLoadedClassList={}", dir.join(LIST).display()),
    })
}

#[allow(unsafe_code)]
pub(super) fn archive(args: &KafkaArgs) -> anyhow::Result<()> {
    let kafka = super::install(&args.tools.dir)?;
    let fill = |staging: &Path| {
        while Broker::reach(args.me()).is_err() {
            sleep(SETTLING);
        }
        sleep(SETTLING);
        let classes = fs::read_to_string(args.dir.join(LIST))?;
        fs::write(staging.join(LIST), classes.rsplit_once('\n').unwrap_or_default().0)?;
        let mut dump = kafka.java();
        dump.args([super::GARBAGE_COLLECTOR, "-Xshare:dump", "-Xlog:disable", "-XX:-UsePerfData"]);
        dump.arg(format!("-XX:SharedClassListFile={}", staging.join(LIST).display()));
        dump.arg(format!("-XX:SharedArchiveFile={}", staging.join(ARCHIVE).display()));
        // SAFETY: between fork and exec this makes only system calls, and allocates nothing.
        unsafe {
            dump.pre_exec(|| {
                nix::libc::nice(19);
                Ok(set_pdeathsig(Signal::SIGKILL)?)
            })
        };
        ensure!(dump.status()?.success(), "Java made no archive");
        Ok(File::open(staging.join(ARCHIVE))?.sync_all()?)
    };
    tools::install(&args.tools.dir, &name(&kafka)?, fill).map(drop)
}

/// An archive works only with the exact JVM and jars that it was made with.
fn name(kafka: &Installation) -> io::Result<String> {
    Ok(format!("kafka-classes-{:016x}", kafka.fingerprint()?))
}
