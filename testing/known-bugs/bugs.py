"""The open bugs. Each line has a bug's number or name, the script that shows it, and optionally what is special about it."""

from dataclasses import dataclass


@dataclass
class Bug:
    number: str
    script: str
    #: It may pass by luck, so a pass says nothing.
    is_intermittent: bool = False
    needs_root: bool = False


BUGS = [
    Bug("L10", "replica-goes-back-with-its-memory.py"),
    Bug("W114", "log-that-goes-back-reuses-positions.py", is_intermittent=True),
    Bug("U3", "stream-of-poison-starves-other-calls.py", is_intermittent=True),
    Bug("W2", "crash-without-a-handler-is-not-set-aside.py"),
    Bug("W2", "crash-in-a-pool-is-not-set-aside.py"),
    Bug("H15", "replay-of-large-writes-on-one-worker.py", is_intermittent=True),
    Bug("B5", "timers-of-one-function-need-many-topics.py"),
    Bug("B20", "timers-wait-for-a-refused-topic.py"),
    Bug("B2", "long-chain-takes-many-epochs.py", is_intermittent=True),
    Bug("reboot", "rebooted-replica-waits-for-both-others.py"),
    Bug("screening", "quick-kills-start-screening.py", is_intermittent=True),
    Bug("K40", "hang-outside-a-function-is-noticed-late.py", is_intermittent=True),
    Bug("K41", "starved-worker-notices-a-loop-late.py"),
]
