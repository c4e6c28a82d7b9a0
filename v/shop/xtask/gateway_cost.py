"""Measures what a call costs the gateways and the load generator, on one machine with three replicas of the log.

    python3 xtask/gateway_cost.py target/release/larkspur sale:250k all-buy:1M "transfer:20k --transport http1"

Each load gets a new cluster. Refused calls are not sent again until the load has ended. Each line gives:
the CPU time of an offered call in the gateways' dispatchers, in their connections and in the generator;
the latency and the generator's lag; the means of FRONT_STAGES; and the commits of each second.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

from log_cost import Process, start

FRONT_STAGES = ("gateway", "append_wait", "input_append", "input_read", "reply")


def usage(processes: list[Process]) -> Counter[str]:
    """The CPU nanoseconds of their main threads and of the others."""
    used: Counter[str] = Counter()
    for process in processes:
        for thread in Path(f"/proc/{process.pid}/task").iterdir():
            nanos = (thread / "schedstat").read_text().split()[0]
            used["main" if thread.name == str(process.pid) else "others"] += int(nanos)
    return used


def measure(args: argparse.Namespace, load: str, addresses: str, gateways: list[Process]) -> str:
    workload, rate, *options = load.replace(":", " ", 1).split()
    command = [args.program, "bench", workload, "--gateways", addresses, "--rate", rate]
    command += ["--duration", f"{args.seconds}s", "--timeline", "1s", "--defer-refused", "--start-on-input"]
    command += ["--closing-reads", "10k", *options, *([] if "--fans" in options else ["--fans", "300k"])]
    pipe = subprocess.PIPE
    bench = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True)
    assert bench.stdin and bench.stderr
    next(line for line in bench.stderr if "Ready." in line)
    bench.stdin.close()
    bench.stdin = None
    time.sleep(1)
    if args.perf:
        pids = ",".join(str(process.pid) for process in [bench, *gateways])
        subprocess.Popen(["perf", "record", "-q", "-o", args.perf, "-p", pids, "sleep", str(args.seconds - 2)])
    began, before = time.monotonic(), [usage(gateways), usage([bench])]
    time.sleep(args.seconds - 1.5)
    gateway, generator = usage(gateways) - before[0], usage([bench]) - before[1]
    calls = (time.monotonic() - began) * float(rate.replace("k", "e3").replace("M", "e6"))
    result: dict[str, Any] = json.loads(bench.communicate()[0])
    assert bench.returncode == 0, result["check"]
    committed, stages = result["committed"], {it["name"]: it["mean_ms"] for it in result["breakdown"]["stages"]}
    costs = [gateway["main"], gateway["others"], generator["main"] + generator["others"]]
    return " | ".join(
        [
            load,
            "ns " + " ".join(f"{cost / calls:.0f}" for cost in costs),
            f"p50 {committed['p50_ms']:.1f} p99 {committed['p99_ms']:.1f} lag {result['lag']['p99_ms']:.1f}",
            "ms " + " ".join(f"{stages[name]:.2f}" for name in FRONT_STAGES),
            "k/s " + " ".join(str(it["commits_received"] // 1000) for it in result["timeline"][: args.seconds]),
        ]
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("loads", nargs="+", metavar="WORKLOAD:RATE")
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--perf", metavar="FILE", help="also profile them into this file")
    args = parser.parse_args(namespace=argparse.Namespace(log_program=None))
    for load in args.loads:
        nodes: list[Process] = []
        with tempfile.TemporaryDirectory() as folder:
            try:
                addresses = start(args, folder, nodes)
                print(measure(args, load, addresses, nodes[-2:]), flush=True)
            finally:
                for node in nodes:
                    node.kill()
                    node.wait()


if __name__ == "__main__":
    main()
