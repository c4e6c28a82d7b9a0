//! A thread that crashes on its first job.

use std::sync::mpsc::{self, Sender};
use std::{fs, thread};

use nix::unistd::{Pid, gettid};

pub(crate) struct Helper {
    id: Pid,
    jobs: Sender<()>,
}

impl Helper {
    pub(crate) fn start() -> Self {
        let ((jobs, job), (started, id)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || {
            started.send(gettid()).unwrap();
            job.iter().for_each(|()| crate::indulge("fault"));
        });
        Self { id: id.recv().unwrap(), jobs }
    }

    /// Returns once the thread sleeps in a signal handler.
    pub(crate) fn crash(&self) {
        let status = || fs::read_to_string(format!("/proc/self/task/{}/status", self.id)).unwrap();
        let blocked = || status().lines().find(|it| it.starts_with("SigBlk")).map(String::from);
        let before = blocked();
        self.jobs.send(()).unwrap();
        while blocked() == before || !status().contains("(sleeping)") {}
    }
}
