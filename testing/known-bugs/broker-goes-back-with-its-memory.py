"""Promise: a committed call survives crashes and the loss of one log replica's disk.

One broker is down. The other two crash, and one of them goes back together with its notes in memory, as a restored machine does.
It goes on with the broker that is behind, while the only intact one is away."""
import glob, os, time
from replicated import Replicated
from rig import could_not_run, verdict

def deposit(wallet):
    if cluster.insist("wallet", wallet, "deposit", {"amount": 1})["outcome"] != "committed":
        could_not_run("a deposit did not commit")

def holds(name, text):
    return any(text.encode() in open(path, "rb").read() for path in glob.glob(f"{cluster.data(name)}/[a-z]*/*.log"))

with Replicated() as cluster:
    cluster.begin()
    cluster.kill("log-2")
    deposit("first")
    data = cluster.data("log-0")
    links = [link for place in ("/dev/shm", "/tmp") for link in glob.glob(f"{place}/epochwright-replicas-{os.geteuid()}/*/node")]
    [memory] = [os.path.dirname(link) for link in links if os.path.realpath(link) == os.path.dirname(data)]
    notes = {path: open(path).read() for path in [f"{memory}/lengths.json", *glob.glob(f"{memory}/appends*"), *glob.glob(f"{data}/*-offset-checkpoint")]}
    sizes = {path: os.path.getsize(path) for path in glob.glob(f"{data}/[a-z]*/*.log")}
    deposit("only-on-two")
    cluster.kill("log-0", "log-1", *cluster.named("worker", "coordinator", "gateway"))
    if not holds("log-1", "only-on-two"):
        could_not_run("the deposit is not in the log as it was sent")
    for path, size in sizes.items():
        os.truncate(path, size)
    for path, text in notes.items():
        with open(path, "w") as note:
            note.write(text)
    os.utime(f"{memory}/stops")  # a restored machine has no file that changed after its node stopped

    cluster.revive("log-0", "log-2")
    time.sleep(25)
    cluster.revive("log-1")
    end = time.time() + 40
    while time.time() < end and holds("log-1", "only-on-two"):
        time.sleep(0.2)
    left = [name for name in cluster.named("log") if holds(name, "only-on-two")]
    verdict(left, f"{len(left)} of the three brokers hold a committed deposit")
