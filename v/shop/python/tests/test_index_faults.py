"""Indexes and jobs on real processes, through kills, freezes, rescales, upgrades and rollbacks.

FAULT_ROUNDS makes the run longer.
"""

import contextlib
import http.client
import itertools
import json
import os
import random
import signal
import threading
import time
import urllib.request
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import TIMEOUT, Cluster, run, up
from epochwright import Client
from index_model import FIELDS, Json, draw, replay

ORDERS = [f"o{it}" for it in range(1500)]


def send(cluster: Cluster, requests: list[Json]) -> list[tuple[Json, Json]]:
    """Repeats each request until it has an answer. Those to a missing index are left out."""
    waiting, answered = {str(uuid.uuid4()): it for it in requests}, []
    deadline = time.monotonic() + TIMEOUT
    while waiting:
        assert time.monotonic() < deadline, waiting
        body = "".join(json.dumps(it | {"id": id}) + "\n" for id, it in waiting.items()).encode()
        with (
            contextlib.suppress(OSError, http.client.HTTPException, json.JSONDecodeError),
            urllib.request.urlopen(f"{cluster.gateways[0]}/v1/batch", body, TIMEOUT) as lines,
        ):
            for reply in map(json.loads, lines):
                if "position" in reply:
                    answered.append((waiting.pop(reply["id"]), reply))
                elif reply["outcome"] != "retry":
                    index = waiting.pop(reply["id"])["function"]
                    assert index in ("item.by_nick", "item.by_score"), reply
        time.sleep(0.02)
    return answered


def call_items(cluster: Cluster, seed: int, done: threading.Event) -> list[tuple[Json, Json]]:
    rng, history = random.Random(seed), []
    while not done.is_set():
        history += send(cluster, [draw(rng) for _ in range(rng.choice([2, 30]))])
    return history


def run_jobs(cluster: Cluster, done: threading.Event) -> int:
    """Runs one job after another, cancels every third, and checks each. Returns their number."""

    def visits(job: str) -> Counter[int]:
        read = {"entity": "order", "function": "visits", "read": True}
        replies = send(cluster, [read | {"key": it} for it in ORDERS])
        return Counter(dict(reply["result"]).get(job, 0) for _, reply in replies)

    with Client(cluster.gateways, timeout=TIMEOUT) as client:
        show = client.entity("show", "lear")
        for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            job, at_cancellation, deadline = str(number), None, time.monotonic() + TIMEOUT
            show.visit_all(job=job, by_index=number % 2 == 0)
            if number % 3 == 2:
                time.sleep(random.random() / 2)
                show.stop(job=job)
                at_cancellation = visits(job)
            while len(results := show.results()) == number:
                assert time.monotonic() < deadline
                time.sleep(0.1)
            [(_, committed, aborted, is_cancelled)] = results[number:]
            expected = Counter({1: committed, 0: len(ORDERS) - committed})
            assert visits(job) == expected
            assert at_cancellation in (None, expected)
            assert (committed, aborted) == (1350, 150) or (is_cancelled and at_cancellation)
    return number + 1


def disturb(cluster: Cluster, rng: random.Random) -> None:
    nodes = json.loads((cluster.folder / "cluster.json").read_text())["processes"]
    killed = rng.choice([it["name"] for it in nodes if it["role"] == "worker"])
    # An upgrade's own build is soon over. With this one, the worker dies during a build.
    index = rng.choice(["item.by_email", "item.by_group", "order.by_show"])
    rebuild = {"entity": "$indexes", "key": "all", "function": "rebuild"}
    send(cluster, [rebuild | {"args": {"index": index}}])
    time.sleep(rng.random() / 5)
    cluster.signal(killed, signal.SIGKILL)
    time.sleep(rng.random())
    cluster.revive(killed)
    frozen = rng.choice(nodes)["name"]
    time.sleep(rng.random())
    cluster.signal(frozen, signal.SIGSTOP)
    time.sleep(2 * rng.random())
    cluster.signal(frozen, signal.SIGCONT)
    time.sleep(2 * rng.random())


def test_every_reply_is_that_of_a_serial_run_with_scans(tmp_path: Path) -> None:
    source, data = Path(__file__).with_name("indexed_app.py").read_text(), tmp_path / "data"
    (plain := tmp_path / "plain.py").write_text(source)
    (extra := tmp_path / "extra.py").write_text(source.replace("EXTRA = False", "EXTRA = True"))

    def command(*words: object) -> None:
        ended = run(*words, "--dir", data)
        assert ended.returncode == 0, ended.stderr

    with up(plain, data) as cluster, ThreadPoolExecutor() as pool:
        place = {"entity": "order", "function": "place", "args": {"show": "lear"}}
        send(cluster, [place | {"key": it} for it in ORDERS])
        done, rng = threading.Event(), random.Random(1)
        callers = [pool.submit(call_items, cluster, seed, done) for seed in range(3)]
        jobs = pool.submit(run_jobs, cluster, done)
        try:
            for turn in range(int(os.environ.get("FAULT_ROUNDS", 1))):
                for version in (extra, plain):
                    command("upgrade", version)
                    disturb(cluster, rng)
                command("scale", "--workers", 4 - turn % 2)
            command("upgrade", extra)
        finally:
            done.set()
        history = [it for caller in callers for it in caller.result()]
        whole = {"entity": "$indexes", "key": "any", "args": {"limit": 1000}, "read": True}
        last = send(cluster, [whole | {"function": f"item.{it}"} for it in FIELDS])
        assert len(last) == len(FIELDS)
        (tmp_path / "history.json").write_text(json.dumps(history + last))
        replay(history + last)
        outcomes = Counter(reply.get("error", {}).get("code") for _, reply in history)
        print(f"{jobs.result()} jobs, and these aborts: {outcomes}")
        assert outcomes.keys() >= {None, "duplicate", "unlucky"}
