//! Runs commands side by side, and reports on all of them at the end.
//!
//! Most tests wait, a few compute, and builds hold cargo's lock. Each kind has a [`Pool`] of its
//! own, so that they all overlap, and the kernel keeps the others out of the way of the tests that
//! have deadlines. See journal/test-time.md.

mod pool;
mod report;

use std::ffi::OsStr;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::Context;
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::{Pid, SysconfVar, sysconf};

pub(crate) use self::pool::{Pool, quick_test_slots, quick_tests_at_once};
use self::report::{Failure, Outcome};

/// A command whose output is shown when it ends.
pub(crate) struct Job {
    pub(crate) name: String,
    pub(crate) command: Command,
    pool: Pool,
    slots: usize,
    after: Option<&'static str>,
}

impl Job {
    pub(crate) fn new(name: impl Into<String>, pool: Pool, program: impl AsRef<OsStr>) -> Self {
        let job =
            Self { name: name.into(), command: Command::new(program), pool, slots: 1, after: None };
        // A machine that has no cores to set aside is quiet while no other test runs.
        if pool.slots() == 0 { Self { pool: Pool::Timed, ..job }.taking(usize::MAX) } else { job }
    }

    /// Adds these words as arguments.
    pub(crate) fn with(mut self, words: &str) -> Self {
        self.command.args(words.split(' '));
        self
    }

    /// It takes at least this many slots, or all that its pool has.
    pub(crate) fn taking(self, slots: usize) -> Self {
        Self { slots: slots.clamp(self.slots, self.pool.slots()), ..self }
    }

    /// It starts only when the job with this name has ended, whether or not that passed.
    pub(crate) fn after(self, name: &'static str) -> Self {
        Self { after: Some(name), ..self }
    }

    /// Returns its CPU time too.
    fn run(&self) -> anyhow::Result<(Duration, Option<Failure>)> {
        let mut command = self.pool.command(self.command.get_program());
        command.args(self.command.get_args());
        command.envs(self.command.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command.current_dir(self.command.get_current_dir().unwrap_or(".".as_ref()));
        let (started, log) = (Instant::now(), tempfile::NamedTempFile::new()?);
        let file = log.as_file();
        command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file.try_clone()?);
        println!("--- {}", self.name);
        let mut child = crate::without_cargo_variables(&mut command).spawn()?;
        let cpu = cpu_time_at_exit(child.id())?;
        let status = child.wait()?;
        let printed = String::from_utf8_lossy(&std::fs::read(log.path())?).into_owned();
        print!("\n=== {}: {status} after {:.0?}\n{printed}", self.name, started.elapsed());
        Ok((cpu, Failure::of_exit(status, &printed)))
    }
}

/// Waits until this child has ended, and leaves it to be reaped.
fn cpu_time_at_exit(child: u32) -> anyhow::Result<Duration> {
    let pid = Pid::from_raw(child.try_into()?);
    waitid(Id::Pid(pid), WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT)?;
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    // Fields 14 to 17 are its own and its children's time, in user and kernel mode.
    let fields = stat.rsplit(") ").next().unwrap_or_default().split(' ').skip(11).take(4);
    let ticks: f64 = fields.map(str::parse::<f64>).sum::<Result<_, _>>()?;
    let per_second = sysconf(SysconfVar::CLK_TCK)?.context("the clock has no ticks")?;
    Ok(Duration::from_secs_f64(ticks / per_second as f64))
}

/// Keeps the jobs whose names are chosen, and those that they wait for.
pub(crate) fn keep(jobs: &mut Vec<Job>, is_chosen: impl Fn(&str) -> bool) {
    let chosen = jobs.iter().filter(|job| is_chosen(&job.name));
    let awaited = Vec::from_iter(chosen.filter_map(|job| job.after));
    jobs.retain(|job| is_chosen(&job.name) || awaited.contains(&job.name.as_str()));
}

/// Runs all the jobs, even if some fail. In each pool, those that are ready start in order.
pub(crate) fn run(jobs: Vec<Job>) -> anyhow::Result<()> {
    run_beside(Vec::new(), || Ok(jobs))
}

/// Runs `first` beside `prepare`, and beside the jobs that it returns. Those may wait for one of `first`, and
/// one that is in both lists runs once.
pub(crate) fn run_beside(
    first: Vec<Job>,
    prepare: impl FnOnce() -> anyhow::Result<Vec<Job>>,
) -> anyhow::Result<()> {
    let (began, (sender, events)) = (Instant::now(), mpsc::channel());
    let names = Vec::from_iter(first.iter().map(|job| job.name.clone()));
    let later = sender.clone();
    let scheduling = std::thread::spawn(move || schedule(first, (sender, events), began));
    let (jobs, prepared) = prepare().map_or_else(|it| (Vec::new(), Err(it)), |it| (it, Ok(())));
    _ = later
        .send(Event::Prepared(jobs.into_iter().filter(|it| !names.contains(&it.name)).collect()));
    let outcomes = scheduling.join().expect("scheduling does not panic");
    prepared.and_then(|()| report::conclude(outcomes))
}

enum Event {
    Prepared(Vec<Job>),
    Ended(Pool, usize, Outcome),
}

fn schedule(
    mut waiting: Vec<Job>,
    (sender, events): (mpsc::Sender<Event>, mpsc::Receiver<Event>),
    began: Instant,
) -> Vec<Outcome> {
    let (mut ended, mut taken) = (Vec::<Outcome>::new(), [0; Pool::COUNT]);
    let mut last: Option<Vec<Job>> = None;
    loop {
        // A job that does not fit closes its pool, or smaller ones would pass it for ever.
        let mut is_closed = [false; Pool::COUNT];
        let can_start = |job: &mut Job| {
            let pool = job.pool as usize;
            if job.after.is_some_and(|name| ended.iter().all(|it| it.name != name)) {
                return false;
            }
            is_closed[pool] |= taken[pool] + job.slots > job.pool.slots();
            if !is_closed[pool] {
                taken[pool] += job.slots;
            }
            !is_closed[pool]
        };
        for job in waiting.extract_if(.., can_start) {
            let (sender, start) = (sender.clone(), began.elapsed());
            std::thread::spawn(move || {
                let (cpu, failure) = job.run().unwrap_or_else(|error| {
                    (Duration::ZERO, Some(Failure::without_output(format!("{error:#}"))))
                });
                let time = began.elapsed() - start;
                let outcome = Outcome { name: job.name, start, time, cpu, failure };
                let _ = sender.send(Event::Ended(job.pool, job.slots, outcome));
            });
        }
        if let Some(last) = last.as_mut().filter(|_| taken == [0; Pool::COUNT]) {
            if last.is_empty() {
                break;
            }
            waiting.append(last);
            continue;
        }
        match events.recv().expect("we hold a sender") {
            Event::Prepared(mut jobs) => {
                last = Some(jobs.extract_if(.., |job| job.pool == Pool::Last).collect());
                waiting.extend(jobs);
            }
            Event::Ended(pool, slots, outcome) => {
                taken[pool as usize] -= slots;
                ended.push(outcome);
            }
        }
    }
    ended.extend(waiting.into_iter().map(|job| Outcome {
        name: job.name,
        start: began.elapsed(),
        time: Duration::ZERO,
        cpu: Duration::ZERO,
        failure: Some(Failure::without_output("never ran".into())),
    }));
    ended
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_stops_nothing_and_no_job_is_dropped_silently() {
        let dir = tempfile::tempdir().unwrap();
        let job = |name: &str, pool, script: &str| {
            let mut job = Job::new(name, pool, "sh");
            job.command.args(["-c", script]).current_dir(&dir);
            job
        };
        let jobs = vec![
            job("after all", Pool::Last, "echo 4 >> order"),
            job("last", Pool::Timed, "echo 3 >> order").taking(1000).after("next"),
            job("meant to fail", Pool::Cargo, "sleep 0.2; echo 1 >> order; exit 7"),
            job("next", Pool::Cargo, "sleep 0.1; echo 2 >> order"),
            job("orphan", Pool::Compute, "true").after("nothing"),
        ];
        let failures = run(jobs).unwrap_err().to_string();
        let details = "these jobs failed:\norphan: never ran\nmeant to fail: exit status: 7\n\n";
        assert_eq!(failures, format!("{details}In short, these failed:\norphan\nmeant to fail"));
        assert_eq!(std::fs::read_to_string(dir.path().join("order")).unwrap(), "1\n2\n3\n4\n");
    }

    #[test]
    fn a_prepared_job_can_wait_for_an_earlier_one_which_runs_once() {
        let dir = tempfile::tempdir().unwrap();
        let job = |name: &str, pool, pause: f32| {
            let mut job = Job::new(name, pool, "sh");
            job.command
                .args(["-c", &format!("sleep {pause}; echo {name} >> order")])
                .current_dir(&dir);
            job
        };
        let build = || job("build", Pool::Apart, 0.2);
        run_beside(vec![build()], || {
            Ok(vec![build(), job("test", Pool::Timed, 0.0).after("build")])
        })
        .unwrap();
        assert_eq!(std::fs::read_to_string(dir.path().join("order")).unwrap(), "build\ntest\n");
    }

    /// A machine that cannot spare any runs the two one after the other.
    #[test]
    fn other_tests_leave_some_cores_to_a_quiet_job() {
        let dir = tempfile::tempdir().unwrap();
        let job = |name: &str, pool| {
            let script = format!("(nproc; sleep 1; nproc) | sed -u 's/^/{name} /' >> cores");
            let mut job = Job::new(name, pool, "sh");
            job.command.args(["-c", &script]).current_dir(&dir);
            job
        };
        run(vec![job("quiet", Pool::Quiet), job("timed", Pool::Timed)]).unwrap();
        let lines = std::fs::read_to_string(dir.path().join("cores")).unwrap();
        let cores = |name| lines.lines().find_map(|it| it.strip_prefix(name)?.parse::<u32>().ok());
        let took_turns = lines.lines().take(2).all(|line| line.starts_with("quiet"));
        assert!(took_turns || cores("timed ").unwrap() < cores("quiet ").unwrap(), "{lines}");
    }

    #[test]
    fn the_error_repeats_why_a_job_failed_and_ends_with_its_failed_tests() {
        let mut job = Job::new("meant to fail", Pool::Cargo, "sh");
        let tests = "echo 'test a::b ... FAILED'; echo 'test c ... ok'; echo 'FAILED d.py::e'";
        let frames = "yes '  12: main\n        at src/main.rs:3' | head -140";
        let script = format!("{tests}; seq 100; echo the cause >&2; {frames}; exit 1");
        job.command.args(["-c", &script]);
        let failure = run(vec![job]).unwrap_err().to_string();
        let (details, names) = failure.split_once("\n\nIn short, these failed:").unwrap();
        assert!(details.ends_with("\n    100\n    the cause"), "{failure}");
        assert_eq!(details.lines().count(), 62);
        assert_eq!(names, "\nmeant to fail\n    a::b\n    FAILED d.py::e");
    }
}
