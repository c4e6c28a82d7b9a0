"""A cluster whose workers a script starts by hand, and a steady client."""
import json, subprocess, threading, time, uuid
from rig import *

def until(condition, failure, patience=45):
    end = time.time() + patience
    while not condition():
        time.time() < end or could_not_run(failure)
        time.sleep(0.05)

class Nodes(Cluster):
    def begin(self, workers, *options):
        self.start(workers, "--no-restart", *options) or could_not_run("the cluster did not start")
        self.nodes = {it["name"]: it for it in json.load(open(f"{self.dir}/cluster.json"))["processes"]}

    def __enter__(self):
        self.by_hand = []
        return self

    def __exit__(self, *error):
        for child in self.by_hand:
            child.kill()
            child.wait()
        super().__exit__(*error)

    def members(self):
        return sorted(it["name"] for it in self.status().get("workers", []))

    def run(self, name, env={}, output=subprocess.DEVNULL):
        """Starts a worker that logs to `output`. It inherits the signals that the script ignores."""
        words = list(self.nodes[name]["command"])
        del words[(at := words.index("--log-file")):at + 2]
        streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
        self.by_hand.append(subprocess.Popen(words, env={**self.env, **env}, restore_signals=False, **streams))
        self.nodes[name]["pid"] = self.by_hand[-1].pid

    def replace(self, outputs, env={}):
        """Kills the named workers, starts each with its output, and waits until they own partitions again."""
        for name in outputs:
            kill(self.nodes[name]["pid"])
        until(lambda: (found := self.members()) and not set(found) & set(outputs), "the workers were not evicted")
        for name, output in outputs.items():
            self.run(name, env, output)
        until(lambda: set(self.members()) >= set(outputs), "the workers did not come back")

class Client:
    """Makes one new call after another, and notes when each commits."""
    def __init__(self, cluster, call=("wallet", "deposit", {"amount": 1})):
        self.commits, self.last_reply = [time.time()], None
        def work():
            while True:
                self.last_reply = cluster.call(call[0], uuid.uuid4().hex, *call[1:], timeout=6)
                if self.last_reply["outcome"] == "committed":
                    self.commits.append(time.time())
                time.sleep(0.05)
        threading.Thread(target=work, daemon=True).start()

    def longest_pause(self, watch):
        """Watches for that many seconds, and then until commits are back. A pause of 32 s ends it at once."""
        began = time.time()
        while (silence := time.time() - max(began, self.commits[-1])) < 32 and (time.time() < began + watch or silence > 1):
            time.sleep(0.1)
        times = [began, *(it for it in self.commits if it > began), time.time()]
        return max(b - a for a, b in zip(times, times[1:]))

def pause_after(cluster: Cluster, function: str, args: dict[str, int], limit: float) -> float:
    """Calls a box's function, and returns the longest pause in another client's commits. It watches for 2 s more than `limit`."""
    client = Client(cluster, ("box", "add", {}))
    until(lambda: len(client.commits) > 3, "no call committed")
    began = time.time()
    threading.Thread(target=cluster.insist, args=("box", "bad", function, args), daemon=True).start()
    time.sleep(limit + 2)
    times = [began, *(it for it in client.commits if it > began), time.time()]
    return max(b - a for a, b in zip(times, times[1:]))
