#!/usr/bin/env python3
"""Measures the lag of `backup --follow` during the sale, destroys the cluster, and times the restore.

See docs/operations/backup.md. Other arguments go to `up`.
"""

import argparse
import json
import os
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from subprocess import DEVNULL, PIPE

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--larkspur", default="target/release/larkspur")
parser.add_argument("--port", type=int, default=7400)
parser.add_argument("--rate", default="250k")
parser.add_argument("--seconds", type=int, default=40)
parser.add_argument("--no-follow", action="store_true", help="only run the sale, for comparison")
args, up_options = parser.parse_known_args()
scratch, started = Path(tempfile.mkdtemp()), []
site, backups, address = scratch / "site", scratch / "backups", f"127.0.0.1:{args.port + 900}"


def start(*words, **options):
    started.append(subprocess.Popen([args.larkspur, *map(str, words)], text=True, **options))
    return started[-1]


def up(folder):
    process = start("up", "--dir", folder, "--port", args.port, *up_options, stdout=PIPE, stderr=DEVNULL)
    if not process.stdout.readline().startswith("Ready"):
        raise SystemExit("the cluster did not start")
    return process


def metric(name):
    lines = urllib.request.urlopen(f"http://{address}/metrics").read().decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"epochwright_backup_{name}"))


def sell():
    words = ["--dir", site, "--rate", args.rate, "--duration", f"{args.seconds}s", "--start-on-input"]
    sale = start("bench", "sale", *words, stdin=PIPE, stdout=PIPE, stderr=PIPE)
    next(line for line in sale.stderr if line.startswith("Ready"))
    time.sleep(3)
    sale.stdin.close()
    subprocess.Popen(["cat"], stdin=sale.stderr, stdout=DEVNULL)
    if not args.no_follow:
        end, lags, before = time.time() + args.seconds, [], metric("copied")
        while time.time() < end:
            lags.append(metric("lag"))
            time.sleep(0.05)
        rate, failures = (metric("copied") - before) / 1e6 / args.seconds, metric("failures")
        print(f"lag: median {statistics.median(lags):.1f} s, worst {max(lags):.1f} s; {rate:.0f} MB/s, {failures:.0f} failures")
    report = json.loads(sale.stdout.read())
    figures = {name: report["committed"][name] for name in ["p50_ms", "p99_ms"]} | {"refused": report["refused"]}
    print("check passed:", report["check"]["passed"], figures, flush=True)


def lose_and_restore(first):
    processes = json.loads((site / "cluster.json").read_text())["processes"]
    for pid in [first.pid, *(process["pid"] for process in processes)]:
        os.kill(pid, signal.SIGKILL)
    lost = time.time()
    shutil.rmtree(site)
    began = time.time()
    if start("restore", "--from", backups, "--until", lost, "--dir", scratch / "new").wait():
        raise SystemExit("the restore failed")
    copied = time.time()
    up(scratch / "new")
    print(f"restore {copied - began:.1f} s, then up {time.time() - copied:.1f} s")


try:
    first = up(site)
    if not args.no_follow:
        follower = start("backup", "--follow", "--dir", site, "--to", backups, "--keep-for", "20s", "--metrics-listen", address)
    sell()
    if not args.no_follow:
        follower.kill()
        lose_and_restore(first)
finally:
    for process in reversed(started):
        process.terminate()
        process.wait()
    shutil.rmtree(scratch)
