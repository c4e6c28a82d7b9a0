"""Records what clients and a provider see while nodes fail: python record.py FOLDER SEED SECONDS."""

import contextlib
import http.client
import itertools
import json
import os
import pickle
import random
import shutil
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from nodes import GATEWAYS, PROVIDER, Nodes, now, say

Json = dict[str, Any]
RATE, CLIENTS, FANS, SHOWS, SECTIONS = int(os.environ.get("RATE", 600)), 6, 4000, 8, 300
ALWAYS = ["fan.by_email", "order.by_show", "order.by_fan", "order.by_seat"]
SOMETIMES = ["fan.by_tag", "order.by_status"]
BROKEN = OSError, http.client.HTTPException, json.JSONDecodeError
history: list[Json] = []
attempts: list[Json] = []
orders = ["none"]
numbers, done = itertools.count(), threading.Event()


class Provider(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        with contextlib.suppress(*BROKEN, TypeError):
            attempt = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            fates = [(200, True), (500, True), (500, False), (429, False), (402, False)]
            weights = [20, 2, 1, 2, 2 * (attempt["action"] == "charge")]
            [(status, attempt["has_effect"])] = random.choices(fates, weights)
            attempts.append(attempt)
            time.sleep(random.choices([0, 0.1, 2.5], [200, 30, 1])[0])
            self.send_response_only(status)
            self.end_headers()


def open_path(path: str, body: str | None = None) -> http.client.HTTPResponse:
    connection = http.client.HTTPConnection("127.0.0.1", random.choice(GATEWAYS), timeout=7)
    connection.request("GET" if body is None else "POST", path, body, {"Connection": "close"})
    return connection.getresponse()


def fetch(path: str, body: str | None = None) -> list[Json]:
    deadline, text = now() + 120, b""
    while now() < deadline:
        with contextlib.suppress(*BROKEN), open_path(path, body) as response:
            text = response.read()
            if response.status == 200:
                return [json.loads(it) for it in text.splitlines() if it.strip()]
        time.sleep(0.3)
    raise TimeoutError(path, text)


def send(requests: list[Json], waiting: Json) -> None:
    """Sends these and all that are waiting, once."""
    waiting |= {it["id"]: {"request": it, "sent": now()} for it in requests}
    body = "\n".join(json.dumps(it["request"]) for it in waiting.values())
    with contextlib.suppress(*BROKEN), open_path("/v1/batch", body) as lines:
        for reply in map(json.loads, lines):
            if "position" in reply:
                history.append(waiting.pop(reply["id"]) | {"reply": reply, "heard": now()})
            elif reply["outcome"] != "retry":
                assert waiting.pop(reply["id"])["request"]["function"] in SOMETIMES, reply
            elif reply["id"]:
                waiting[reply["id"]]["retry"] = reply["error"]
    for it in waiting.values():
        assert now() - it["sent"] < 150, it


def request(entity: str, key: str, function: str, **args: object) -> Json:
    number = next(numbers)
    id = f"until:{int(time.time()) + 3600}:{number}" if number % 2 else str(number)
    is_read = (function == "get" or "." in function) and (done.is_set() or number % 7)
    made = {"id": id, "entity": entity, "key": key, "function": function, "args": args}
    return made | {"read": True} if is_read else made


def draw(rng: random.Random) -> Json:
    def skewed(count: int) -> int:
        return int(count * rng.random() ** 2)

    fan, show, section = f"f{skewed(FANS)}", f"s{skewed(SHOWS)}", f"c{skewed(SECTIONS)}"
    recent, seat = rng.choice(orders[-300:]), rng.randrange(60)
    email = f"e{rng.randrange(FANS)}" * rng.choice([1, 1, 90])
    kinds = {"buy": 25, "fan": 10, "get": 25, "query": 10, "repeat": 8, "harm": 1, "job": 0.15}
    match rng.choices([*kinds], [*kinds.values()])[0]:
        case "buy":
            orders.append(key := f"{show}-{next(numbers)}")
            terms = {"cents": rng.randrange(9999), "hold": rng.choice([0, 200, 3000, 9000, 9000])}
            return request(
                "order", key, "buy", show=show, fan=fan, section=section, seat=seat, **terms
            )
        case "fan" if rng.random() < (0.8 if now() < 30 else 0.05):
            return request("fan", fan, "set_tag", tag=rng.randrange(300))
        case "fan":
            return request("fan", fan, "register", email=email)
        case "query":
            prefixes = [email, show, fan, section, str(rng.randrange(300)), "paying"]
            index, first = rng.choice([*zip(ALWAYS + SOMETIMES, prefixes)])
            query = {"limit": rng.choice([1, 5, 60]), "descending": rng.random() < 0.5}
            return request("$indexes", fan, index, prefix=[first] * (rng.random() < 0.95), **query)
        case "repeat" if history and "read" not in (old := rng.choice(history)["request"]):
            return old
        case "harm" if rng.random() < 0.2:
            return request("section", section, "evict", seat=seat)
        case "harm":
            return request(*rng.choice([("fan", fan, "leave"), ("order", recent, "forget")]))
        case "job" if rng.random() < 0.3:
            return request("show", show, "stop")
        case "job":
            return request(
                "show", show, "call_off", job=str(next(numbers)), by_index=rng.random() < 0.5
            )
    return request(
        *rng.choice([("fan", fan), ("show", show), ("order", recent), ("section", section)]), "get"
    )


def act_as_client(rng: random.Random) -> None:
    waiting: Json = {}
    while waiting or not done.is_set():
        size, began = rng.choice([1, 3, 10, 40, 150]), now()
        count = 0 if done.is_set() else 1 if len(waiting) > 500 else size
        send([draw(rng) for _ in range(count)], waiting)
        time.sleep(max(0, began + size * CLIENTS / RATE - now()))


def pages(path: str, member: str) -> list[Json]:
    found, after = [], None
    while True:
        if "?" in path:
            page = fetch(path + (f"&after={after}" if after else ""))[0]["result"]
        else:
            page = fetch(path, json.dumps({"limit": 1000, "after": after}))[0]["result"]
        found += page[member]
        if not (after := page["next"]):
            return found


def conclude(nodes: Nodes) -> Json:
    """Waits until nothing is left to run, wipes all workers, and reads everything."""
    time.sleep(10)
    deadline = now() + 300
    while left := pages("/v1/jobs?", "jobs") or pages("/v1/actions?", "actions"):
        say(len(left), "left, such as", left[0])
        assert now() < deadline
        time.sleep(5)
    time.sleep(5)
    nodes.disturb("wipe", nodes.named("worker"))
    while pages("/v1/actions?", "actions"):
        time.sleep(1)
    keys = [("order", it) for it in orders] + [("fan", f"f{it}") for it in range(FANS)]
    keys += [("show", f"s{it}") for it in range(SHOWS)] + [
        ("section", f"c{it}") for it in range(SECTIONS)
    ]
    waiting: Json = {}
    while keys or waiting:
        send(
            [request(*keys.pop(), "get") for _ in range(min(len(keys), 2000 - len(waiting)))],
            waiting,
        )
    names = ALWAYS + [["order.by_status"], SOMETIMES, []][nodes.stage]
    return {it: fetch(f"/v1/events/{it}?follow=false") for it in ("trace", "failed_timers")} | {
        "indexes": {it: pages(f"/v1/indexes/{it.replace('.', '/')}", "entries") for it in names},
        "stuck": {it["id"] for it in pages("/v1/actions?stuck=true", "actions")},
        "history": history,
        "attempts": attempts,
    }


def main(folder: Path, seed: int, seconds: int) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    shutil.rmtree(folder, ignore_errors=True)
    ThreadingHTTPServer.request_queue_size = 500
    provider = ThreadingHTTPServer(("127.0.0.1", PROVIDER), Provider)
    threading.Thread(target=provider.serve_forever, daemon=True).start()
    nodes, pool = Nodes(folder, rng := random.Random(seed)), ThreadPoolExecutor(CLIENTS)
    try:
        nodes.begin()
        fetch("/v1/read/show/s0/get", "")
        clients = [pool.submit(act_as_client, random.Random(rng.random())) for _ in range(CLIENTS)]
        next_upgrade = 30.0
        while now() < seconds and not any(it.done() for it in clients):
            time.sleep(rng.choice([0, 0.5, 2, 5, 8]))
            if rng.random() < 0.1:
                say("rebuild", index := rng.choice(ALWAYS), "after", len(history), "replies")
                fetch("/v1/call/$indexes/all/rebuild", json.dumps({"index": index}))
            if rng.random() < 0.07:
                say("purge")
                threading.Thread(target=nodes.succeeds, args=[f"purge {nodes.both}"]).start()
            if now() > next_upgrade:
                nodes.upgrade()
                next_upgrade = now() + 60
            nodes.strike()
        say("calm after", nodes.faults, "faults")
        done.set()
        for client in clients:
            client.result()
        say("all are answered")
        (folder / "record").write_bytes(pickle.dumps(conclude(nodes)))
    finally:
        done.set()
        nodes.kill(*nodes.running)


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]))
