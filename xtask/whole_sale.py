#!/usr/bin/env python3
"""The parts of the whole sale in journal/whole-sale.md that many-machines.sh and `bench` lack.

record   runs on every machine, and prints its own and its nodes' figures as lines of JSON
aim      says which machines own partitions just now, and which leads the log
slow     makes the given processes lose two thirds of their time
report   makes a table of the minutes, and one of the slow spells
"""

import argparse
import json
import os
import re
import shutil
import signal
import statistics
import time
import urllib.request
from collections import defaultdict
from itertools import count, pairwise
from pathlib import Path
from typing import Any

Figures = dict[str, float]
Series = dict[str, list[tuple[float, Figures]]]

RECORD_SECONDS = 2
METRIC = re.compile(r"^epochwright_(\S+) (\S+)$", re.MULTILINE)
BULKY = re.compile(r"_bucket|worker_function_|function_seconds_sum|straggler_seconds_count")
#: A spell is slow while a call takes this many times the run's median p99.
SLOW_FACTOR = 3


def machine() -> Figures:
    ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    devices = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    second = os.sysconf("SC_CLK_TCK")
    return {
        "busy_seconds": (sum(ticks[:3]) + sum(ticks[5:7])) / second,
        "stolen_seconds": ticks[7] / second,
        "sent_bytes": max((int(it[9]) for it in devices if it[0] != "lo:"), default=0),
        "free_disk_bytes": shutil.disk_usage("/").free,
    }


def node(port: int) -> Figures:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=0.5) as page:
            found = METRIC.findall(page.read().decode())
    except OSError:
        return {}
    return {name: float(value) for name, value in found if not BULKY.search(name)}


def record(args: argparse.Namespace) -> None:
    for turn in count():
        time.sleep(RECORD_SECONDS - time.time() % RECORD_SECONDS)
        now = round(time.time())
        sources = {args.name: machine()}
        # Asking all nodes at once, on every machine, would itself make a slow moment.
        if args.ports:
            port = args.ports[turn % len(args.ports)]
            sources[f"{args.name}:{port}"] = node(port)
        for source, figures in sources.items():
            print(json.dumps([now, source, figures]), flush=True)


def aim(args: argparse.Namespace) -> None:
    with urllib.request.urlopen(f"{args.gateway}/v1/status", timeout=2) as page:
        status = json.load(page)
    owners = {it["machine"]: it.get("zone") for it in status["members"] if it["partitions"]}
    leaders = [it["address"] for it in status["log_replicas"] if it["state"] == "leader"]
    print(json.dumps({"owners": owners, "leaders": leaders}))


def slow(args: argparse.Namespace) -> None:
    end = time.monotonic() + args.seconds
    while time.monotonic() < end:
        for action, seconds in [(signal.SIGSTOP, 0.012), (signal.SIGCONT, 0.006)]:
            for pid in args.pids:
                os.kill(pid, action)
            time.sleep(seconds)


def values(series: Series, name: str, start: float, end: float) -> list[list[float]]:
    """Each source's values of one figure during a span of Unix time."""
    found = (
        [it[name] for at, it in samples if start <= at <= end and name in it]
        for samples in series.values()
    )
    return [it for it in found if it]


def growth(series: Series, name: str, start: float, end: float) -> list[float]:
    """How much each source's counter grew. A restart counts as no growth."""
    return [sum(max(b - a, 0) for a, b in pairwise(it)) for it in values(series, name, start, end)]


def table(heading: str, rows: list[list[Any]]) -> None:
    print(f"\n| {heading} |\n|" + "--:|" * (heading.count("|") + 1))
    for row in rows:
        print("|", " | ".join(it if isinstance(it, str) else f"{it:,.0f}" for it in row), "|")


def longest_gap_ms(intervals: list[Figures]) -> float:
    """Counts only whole intervals without a commit."""
    seen = [intervals[0], *(it for it in intervals if it["commits_received"]), intervals[-1]]
    step = min((b["at_s"] - a["at_s"] for a, b in pairwise(intervals)), default=0)
    return 1000 * (max(b["at_s"] - a["at_s"] for a, b in pairwise(seen)) - step)


def minutes(run: dict[str, Any], series: Series) -> None:
    rows = []
    profiles = run.get("profiles", {}).get("minute_p99_ms", [])
    for minute, p99 in enumerate(run["committed"]["minute_p99_ms"]):
        intervals = [it for it in run["timeline"] if it["at_s"] // 60 == minute]
        start = run["started_at_unix_ms"] / 1000 + 60 * minute
        span = (start, start + 60)
        rows.append(
            [
                minute + 1,
                statistics.median(it["p50_ms"] for it in intervals),
                p99,
                profiles[minute] if minute < len(profiles) else "",
                longest_gap_ms(intervals),
                sum(it["refused"] for it in intervals),
                max(growth(series, "view", *span), default=0),
                f"{max(growth(series, 'stolen_seconds', *span), default=0) / 60:.1f}",
                max(map(max, values(series, "worker_memory_bytes", *span)), default=0) / 2**20,
            ]
        )
    table(
        "minute | typical p50 | p99 | p99 of profiles | longest gap | refused | new views "
        "| most cores taken from a machine | largest worker, MiB",
        rows,
    )


def spells(run: dict[str, Any]) -> None:
    timeline = run["timeline"]
    limit = SLOW_FACTOR * statistics.median(it["p99_ms"] for it in timeline)
    spans: list[list[float]] = []
    for at in (it["at_s"] for it in timeline if it["p99_ms"] > limit):
        if spans and at - spans[-1][1] < 2:
            spans[-1][1] = at
        else:
            spans.append([at, at])
    rows = []
    for start, end in spans:
        intervals = [it for it in timeline if start <= it["at_s"] <= end + 1]
        rows.append(
            [
                time.strftime("%T", time.gmtime(run["started_at_unix_ms"] / 1000 + start)),
                f"{start:.1f}",
                f"{end - start:.1f}",
                max(it["p99_ms"] for it in intervals),
                longest_gap_ms(intervals),
                sum(it["refused"] for it in intervals),
            ]
        )
    table("slow spell, UTC | from, s | for, s | worst p99 | longest gap | refused", rows)


def report(args: argparse.Namespace) -> None:
    run = json.loads(args.run.read_text())
    series: Series = defaultdict(list)
    for file in args.records:
        # A machine that lost power may have left half a line.
        for line in re.findall(r"\[\d+, [^[\n]*\}\]", file.read_text()):
            at, source, figures = json.loads(line)
            series[source].append((at, figures))
    minutes(run, series)
    spells(run)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("record")
    command.set_defaults(action=record)
    command.add_argument("name", help="this machine's name")
    command.add_argument("ports", type=int, nargs="*", help="where its nodes serve metrics")
    command = commands.add_parser("aim")
    command.set_defaults(action=aim)
    command.add_argument("gateway", help="its URL")
    command = commands.add_parser("slow")
    command.set_defaults(action=slow)
    command.add_argument("seconds", type=float)
    command.add_argument("pids", type=int, nargs="+")
    command = commands.add_parser("report")
    command.set_defaults(action=report)
    command.add_argument("run", type=Path, help="the JSON of `bench --timeline 50ms`")
    command.add_argument("records", type=Path, nargs="*", help="what `record` printed")
    args = parser.parse_args()
    args.action(args)


if __name__ == "__main__":
    main()
