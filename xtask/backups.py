#!/usr/bin/env python3
"""Measures what a backup costs the sale, and how fast a restore is. See docs/operations/backup.md.

One sale runs on the replicated log and Ceph. Full backups at each of the given rates take turns with pauses, and each
second of the sale is counted for whatever ran in it. The last backup is then restored, into a folder and
into Ceph. For comparison, cp and curl copy the same files to the same places.
"""

import argparse
import itertools
import json
import random
import shutil
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from subprocess import DEVNULL, PIPE

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--larkspur", default="target/release/larkspur")
parser.add_argument("--port", default="7400")
parser.add_argument("--rate", default="250k")
parser.add_argument("--seconds", type=int, default=90)
parser.add_argument("--pause", type=int, default=8)
parser.add_argument("--max-rates", default="40,100,0", help="in MB a second; 0 is no limit")
parser.add_argument("--profiles", default="5000", help="of 100 KB, stored before the sale")
args = parser.parse_args()


def start(*words, **options):
    return subprocess.Popen([args.larkspur, *map(str, words)], text=True, **options)


def timed(*words):
    began = time.time()
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    if done.returncode != 0:
        raise SystemExit(f"{words[:2]} failed: {done.stderr[-1000:]}")
    return began, time.time()


def sell_with_backups(cluster, scratch):
    """Returns the sale's report, each backup's rate and times, and the folder of the last."""
    words = ["--dir", cluster, "--rate", args.rate, "--duration", f"{args.seconds}s", "--timeline", "1s"]
    sale = start("bench", "sale", *words, "--start-on-input", stdin=PIPE, stdout=PIPE, stderr=PIPE)
    next(line for line in sale.stderr if line.startswith("Ready"))
    time.sleep(3)
    sale.stdin.close()
    subprocess.Popen(["cat"], stdin=sale.stderr, stdout=DEVNULL)
    end, rates, backups = time.time() + args.seconds, args.max_rates.split(","), []
    random.shuffle(rates)
    for rate in itertools.cycle(rates):
        time.sleep(args.pause)
        if backups and time.time() > end - args.pause:
            return json.loads(sale.stdout.read()), backups, folder
        folder = scratch / f"backup-{len(backups)}"
        backup = ["backup", "--dir", cluster, "--to", folder, "--max-rate", rate]
        backups.append((rate, *timed(args.larkspur, *backup)))


def print_latencies(report, backups):
    p99s = {}
    for second in report["timeline"][1 : args.seconds]:
        middle = report["started_at_unix_ms"] / 1000 + second["at_s"] + 0.5
        rate = next((rate for rate, began, ended in backups if began <= middle <= ended), "none")
        p99s.setdefault(rate, []).append(round(second["p99_ms"]))
    print(f"seed {report['seed']}, check passed: {report['check']['passed']}, refused: {report['refused']}")
    print("backups:", ", ".join(f"{ended - began:.1f} s at {rate}" for rate, began, ended in backups))
    for rate, all in sorted(p99s.items()):
        print(f"{rate}: p99 of each second, median {statistics.median(all)}, mean {statistics.mean(all):.1f}:", *all)


def print_restores(cluster, folder, scratch):
    processes = json.loads((cluster / "cluster.json").read_text())["processes"]
    worker = next(process["command"] for process in processes if process["role"] == "worker")
    log, store = (worker[worker.index(option) + 1] for option in ["--log", "--store"])
    bucket, query = store.split("?")
    options = dict(option.split("=") for option in query.split("&"))
    keys = [line.split("=")[1].strip() for line in open(options["credentials"]) if line.startswith("aws_")]
    endpoints = itertools.cycle(options["endpoint"].split(","))
    curl = ["curl", "-sf", "--parallel", "--parallel-immediate", "--parallel-max", 32, "--user", ":".join(keys[:2])]
    curl += ["--aws-sigv4", "aws:amz:us-east-1:s3", "-H", "x-amz-content-sha256:UNSIGNED-PAYLOAD"]
    for file in folder.iterdir():
        curl += ["-T", file, f"{next(endpoints)}/{bucket.removeprefix('s3://')}/curl/{file.name}"]
    restore = [args.larkspur, "restore", "--from", folder]
    commands = {
        "verify": [args.larkspur, "backup", "verify", "--from", folder],
        "restore into a folder": [*restore, "--dir", scratch / "new"],
        "cp and sync": ["sh", "-c", f"cp -r {folder} {scratch}/copy && sync {scratch}/copy/*"],
        "restore into Ceph": [*restore, "--log", f"{log}/new", "--store", f"{bucket}/new?{query}"],
        "curl into Ceph": curl,
    }
    sizes = [file.stat().st_size for file in folder.iterdir()]
    print(f"{sum(sizes) / 1e6:.0f} MB in {len(sizes)} files")
    for name, words in random.sample(list(commands.items()), len(commands)):
        began, ended = timed(*words)
        print(f"{name}: {ended - began:.2f} s, {sum(sizes) / 1e6 / (ended - began):.0f} MB/s")


scratch = Path(tempfile.mkdtemp())
cluster = scratch / "cluster"
up = start("up", "--dir", cluster, "--port", args.port, "--workers", 8, "--replicated", stdout=PIPE, stderr=DEVNULL)
try:
    if not up.stdout.readline().startswith("Ready"):
        raise SystemExit("the cluster did not start")
    profiles = ["--fans", args.profiles, "--all-fans", "--profile-bytes", "100k", "--rate", 10, "--duration", "1s"]
    timed(args.larkspur, "bench", "profiles", "--dir", cluster, *profiles)
    report, backups, folder = sell_with_backups(cluster, scratch)
    print_latencies(report, backups)
    print_restores(cluster, folder, scratch)
finally:
    up.terminate()
    up.wait()
    shutil.rmtree(scratch)
