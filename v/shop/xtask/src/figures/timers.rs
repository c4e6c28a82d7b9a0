//! How late Larkspur's holds lapse: at a steady rate, and all at once beside a sale.

use std::thread;
use std::time::SystemTime;

use anyhow::ensure;

use super::rig::Rig;

/// How long holds are placed. At 100,000 a second that makes a million.
const SECONDS: u32 = 10;
/// Holds of this length begin to lapse after the last has been placed.
const LONG_HOLD: u32 = SECONDS + 3;
const SET_UP_SECONDS: u64 = 15;

pub(super) fn measure(rig: &Rig, rate: u64) -> anyhow::Result<()> {
    let lapse = |hold| format!("lapse --rate {rate} --closing-reads 10k --hold-seconds {hold}");
    for (name, hold) in [("lapsing alone", LONG_HOLD), ("lapsing while others are placed", 2)] {
        let run = rig.bench(&lapse(hold), SECONDS)?;
        println!("{name}: {}\n  placed at {run}", run.lateness());
    }

    let start = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + SET_UP_SECONDS;
    let due = start + u64::from(LONG_HOLD);
    let sale = format!("sale --rate 100k --closing-reads 10k --start-at {}", due - 1);
    let (holds, sale) = thread::scope(|scope| {
        let sale = scope.spawn(|| rig.bench(&sale, SECONDS + 1));
        let together = format!("{} --together --start-at {start}", lapse(LONG_HOLD));
        (rig.bench(&together, SECONDS), sale.join().expect("the sale's thread panicked"))
    });
    let (holds, sale) = (holds?, sale?);
    ensure!(holds.started_at() < start as f64 + 1.0, "the holds' set-up took too long");
    let p99s = String::from_iter(sale.each_second("p99_ms").map(|p99| format!(" {p99:.0}")));
    println!("lapsing together: {}\n  beside the sale at {sale}", holds.lateness());
    println!("  each second's p99 in ms:{p99s}");
    Ok(())
}
