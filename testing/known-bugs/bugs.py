"""The open bugs. Each line names a bug, the script that shows it, and optionally what is special about it."""

from dataclasses import dataclass


@dataclass
class Bug:
    number: str
    script: str
    #: It may pass by luck, so a pass says nothing.
    is_intermittent: bool = False
    needs_root: bool = False


BUGS = [
    Bug("L10", "broker-loses-its-tail-without-a-trace.py"),
    Bug("L13", "osd-goes-back-without-a-trace.py"),
    Bug("L10", "own-kafka-trusts-an-old-disk.py"),
    Bug("L13", "osd-goes-back-while-it-is-frozen.py"),
    Bug("L7", "logs-of-format-1-take-each-others-files.py"),
    Bug("W9", "store-shares-the-one-wrong-clock.py"),
    Bug("U3", "stream-of-poison-starves-other-calls.py", is_intermittent=True),
    Bug("W16", "recursion-limit-depends-on-a-deep-cache.py"),
    Bug("H15", "replay-of-large-writes-on-one-worker.py", is_intermittent=True),
    Bug("H22", "too-many-timers-to-delete.py"),
    Bug("H23", "old-repeat-runs-before-its-check.py"),
    Bug("B5", "timers-of-one-function-need-many-topics.py"),
    Bug("H12", "wide-crashing-call-is-not-set-aside.py"),
    Bug("H38", "one-worker-replays-for-many.py"),
    Bug("H30", "own-kafka-waits-for-a-slow-follower.py", is_intermittent=True),
    Bug("H34", "rewriting-leaves-ceph-full.py", is_intermittent=True),
    Bug("L8", "damaged-snapshot-goes-unnoticed.py"),
    Bug("L6", "upgrade-without-shapes-misreads-an-enum.py"),
    Bug("W2", "call-without-a-trace-is-not-set-aside.py"),
    Bug("H33", "damaged-value-stops-a-replay.py", is_intermittent=True),
    Bug("H38", "one-worker-replays-for-many.py"),
    Bug("H34", "rewriting-leaves-ceph-full.py", is_intermittent=True),
    Bug("L8", "damaged-snapshot-goes-unnoticed.py"),
    Bug("W5", "edited-data-file-stops-a-recovery.py", is_intermittent=True),
    Bug("W5", "loop-over-an-open-file-is-not-refused.py"),
    Bug("B2", "long-chain-takes-many-epochs.py", is_intermittent=True),
]
