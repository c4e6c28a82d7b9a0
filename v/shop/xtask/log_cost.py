"""Measures what a sale costs three replicas of the embedded log, on one machine with a folder as the store.

    python3 xtask/log_cost.py target/release/larkspur --rates 200,250000 --freeze
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

Process = subprocess.Popen[bytes]


def start(args: argparse.Namespace, folder: str, nodes: list[Process]) -> str:
    """Starts the replicas first, and returns the gateways' addresses."""
    addresses = (f"127.0.0.1:{port}" for port in range(args.port, args.port + 1000))
    replicas, coordinator = [next(addresses) for _ in range(3)], next(addresses)
    gateways = [next(addresses) for _ in range(2)]
    log, store = f"--log embedded://{','.join(replicas)}", f"--store {folder}/store"

    def run(name: str, command: str) -> None:
        with open(f"{folder}/{name}.txt", "w") as output:
            nodes.append(subprocess.Popen(command.split(), stdout=output, stderr=output))

    server = args.log_program or f"{args.program} log"
    for n, address in enumerate(replicas):
        run(f"log-{n}", f"{server} --listen {address} --replicas {','.join(replicas)} --dir {folder}/log-{n}")
    run("coordinator", f"{args.program} coordinator --listen {coordinator} {log} --expect-workers {args.workers}")
    for n in range(args.workers):
        worker = f"worker --name worker-{n} --listen {next(addresses)} --data-dir {folder}/worker-{n}"
        run(f"worker-{n}", f"{args.program} {worker} {log} {store} --coordinators {coordinator}")
    for n, address in enumerate(gateways):
        run(f"gateway-{n}", f"{args.program} gateway --listen {address} {log} {store}")
    for _ in range(300):
        try:
            if all(json.load(urllib.request.urlopen(f"http://{it}/v1/status"))["workers"] for it in gateways):
                break
        except OSError:
            pass
        time.sleep(0.2)
    return ",".join(f"http://{address}" for address in gateways)


def usage(replica: Process) -> tuple[float, int]:
    """Its CPU seconds, and the bytes that its open connections have sent."""
    stats = Path(f"/proc/{replica.pid}/stat").read_text().split()
    sockets = subprocess.check_output(["ss", "-tinpOH"], text=True).splitlines()
    own = "".join(line for line in sockets if f"pid={replica.pid}," in line)
    sent = sum(map(int, re.findall(r"bytes_acked:(\d+)", own)))
    return (int(stats[13]) + int(stats[14])) / os.sysconf("SC_CLK_TCK"), sent


def watch(replicas: list[Process], seconds: float) -> tuple[float, float, Process]:
    """The replicas' cores, the leader's bytes a second, and the leader."""
    began, before = time.monotonic(), [usage(it) for it in replicas]
    time.sleep(seconds)
    seconds, after = time.monotonic() - began, [usage(it) for it in replicas]
    cpu, sent = ([new[field] - old[field] for old, new in zip(before, after)] for field in (0, 1))
    return sum(cpu) / seconds, max(sent) / seconds, replicas[sent.index(max(sent))]


def sale(args: argparse.Namespace, gateways: str, replicas: list[Process], rate: int, freeze: bool) -> str:
    command = f"{args.program} bench sale --gateways {gateways} --rate {rate} --duration 7s --fans 300k"
    pipe = subprocess.PIPE
    bench = subprocess.Popen([*command.split(), "--start-on-input"], stdin=pipe, stdout=pipe, stderr=pipe, text=True)
    assert bench.stdin and bench.stderr
    next(line for line in bench.stderr if "Ready." in line)
    bench.stdin.close()
    bench.stdin = None
    time.sleep(1)
    cores, sent, leader = watch(replicas, 2 if freeze else 5)
    if freeze:
        leader.send_signal(signal.SIGSTOP)
        time.sleep(2)
        leader.send_signal(signal.SIGCONT)
    result: dict[str, Any] = json.loads(bench.communicate()[0])
    assert bench.returncode == 0, result["check"]
    times = " ".join(f"{it} {result['committed'][it + '_ms']:.1f}" for it in ("p50", "p99", "longest_gap"))
    cost = "frozen leader" if freeze else f"{cores:.2f} cores, leader {sent / rate:.0f} B/call"
    return f"{rate}/s: {times} ms, {cost}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--log-program", help="another command for the replicas")
    parser.add_argument("--rates", default="200,250000")
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--freeze", action="store_true", help="repeat the last rate with a frozen leader")
    args = parser.parse_args()
    nodes: list[Process] = []
    with tempfile.TemporaryDirectory() as folder:
        try:
            gateways = start(args, folder, nodes)
            print(f"idle: {watch(nodes[:3], 2)[0]:.2f} cores", flush=True)
            runs = [(int(rate), False) for rate in args.rates.split(",")]
            for rate, freeze in runs + [(runs[-1][0], True)] * args.freeze:
                print(sale(args, gateways, nodes[:3], rate, freeze), flush=True)
        finally:
            for node in nodes:
                node.kill()
                node.wait()


if __name__ == "__main__":
    main()
