"""K58: `move-log` into Kafka runs twice at once. One more run must finish the move."""
from by_hand import *
from replicated import Replicated

with Replicated() as c:
    def spawn(name: str, *words: str) -> subprocess.Popen[bytes]:
        with open(f"{c.dir}/logs/{name}.log", "a") as log:
            return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    os.mkdir(f"{c.dir}/logs")
    c.start(1, "--partitions", "4") or could_not_run("the cluster did not start")
    for _ in range(10):
        c.insist("wallet", uuid.uuid4().hex, "deposit", {"amount": 1})
    nodes = {it["role"]: it["command"] for it in json.load(open(f"{c.dir}/cluster.json"))["processes"]}
    c.up.terminate()
    c.up.wait()
    spawn("old-log", *nodes["log"])
    peers = ",".join(f"127.0.0.1:{c.port + 100 + 3 * n}" for n in range(3))
    for n in range(3):
        spawn(f"kafka-{n}", *LARKSPUR, "kafka", "--dir", f"{c.dir}/kafka-{n}", "--node-id", str(n), "--peers", peers)

    old = nodes["worker"][nodes["worker"].index("--log") + 1]
    move = [*LARKSPUR, "move-log", "--from", old, "--to", f"kafka://{peers}/moved"]
    for run in [spawn(f"move-{n}", *move) for n in range(2)]:
        run.wait()
    last = subprocess.run(move, capture_output=True, text=True)
    not last.returncode or "The old log is intact" in last.stderr or could_not_run(last.stderr)
    verdict(not last.returncode, f"the last run said: {(last.stdout + last.stderr).strip().splitlines()[-1]}")
