"""Counts the CPU time and the wake-ups of a cluster's threads, idle and under load.

    python3 xtask/wakeups.py target/release/larkspur --workers 12 --rates 0,200,250k

`--machines` spreads the workers over that many loopback addresses, so that they use hubs.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from subprocess import DEVNULL, PIPE

# Nanoseconds on a CPU, and sleeps, by role and thread.
Usage = tuple[Counter[str], Counter[str]]


def usage(parent: int) -> Usage:
    ran: Counter[str] = Counter()
    slept: Counter[str] = Counter()
    children = " ".join(it.read_text() for it in Path(f"/proc/{parent}/task").glob("*/children"))
    for child in children.split():
        role = Path(f"/proc/{child}/cmdline").read_text().split("\0")[1]
        for task in Path(f"/proc/{child}/task").iterdir():
            try:
                status = dict(it.split(":\t", 1) for it in (task / "status").open() if ":\t" in it)
                name = f"{role} {'main' if task.name == child else status['Name'].strip()}"
                ran[name] += int((task / "schedstat").read_text().split()[0])
                slept[name] += int(status["voluntary_ctxt_switches"])
            except OSError:
                continue  # The thread has ended.
    return ran, slept


def measure(options: argparse.Namespace, folder: str, parent: int, rate: str) -> None:
    command = [options.program, "bench", "sale", "--dir", folder, "--rate", rate]
    command += ["--duration", f"{options.seconds + 4}s", "--fans", "20k"]
    bench = None if rate == "0" else subprocess.Popen(command, stdout=PIPE, stderr=PIPE)
    time.sleep(3)
    before, began = usage(parent), time.monotonic()
    time.sleep(options.seconds)
    ran, slept = (new - old for new, old in zip(usage(parent), before, strict=True))
    took = time.monotonic() - began
    workers = [name for name in ran if name.startswith("worker ")]
    line = f"{rate}/s: workers {sum(ran[it] for it in workers) / took / 1e9:.2f} cores"
    line += f" {sum(slept[it] for it in workers) / took:.0f} wakes/s"
    line += f", all {ran.total() / took / 1e9:.2f} cores"
    if bench:
        output, errors = bench.communicate()
        assert bench.returncode == 0, errors
        breakdown = json.loads(output)["breakdown"]
        steps = [it for it in breakdown["stages"] if it["name"].startswith("step_")]
        line += f", steps {sum(it['mean_ms'] for it in steps):.2f}"
        line += " p50 {p50_ms:.1f} p99 {p99_ms:.1f} ms, last".format(**breakdown["total"])
        for step in steps[:4]:
            for last in step.get("stragglers", [])[:1]:
                line += " {worker}:{share:.0%}+{margin_ms:.2f}".format(**last).replace(
                    "worker-", ""
                )
    print(line, flush=True)
    for name, nanos in ran.most_common(options.threads):
        print(f"  {name:28} {nanos / took / 1e9:.3f} cores {slept[name] / took:6.0f} wakes/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--machines", type=int, default=1)
    parser.add_argument("--rates", default="0,200")
    parser.add_argument("--seconds", type=int, default=6)
    parser.add_argument("--threads", type=int, default=10, help="how many to list")
    parser.add_argument("--port", default="7400")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        command = [options.program, "up", "--dir", folder, "--port", options.port]
        command += ["--workers", str(options.workers)]
        for worker in range(options.workers):
            machine = 1 + worker * options.machines // options.workers
            command += ["--host", f"worker-{worker}=127.0.0.{machine}"]
        with subprocess.Popen(command, stdout=PIPE, stderr=DEVNULL) as up:
            try:
                assert up.stdout and up.stdout.readline(), "the cluster did not start"
                for rate in options.rates.split(","):
                    measure(options, folder, up.pid, rate)
            finally:
                up.terminate()


main()
