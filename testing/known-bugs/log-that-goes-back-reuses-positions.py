"""W114: two disks of the log are lost, and the operator goes on with a third that lacks calls. A new event should not get the position and index of one that was delivered."""
import glob, os, random, shutil
from by_hand import *

APP = python_app(os.path.dirname(__file__) + "/engine_app.py")

def spawn(*words: str) -> subprocess.Popen[bytes]:
    c.by_hand.append(subprocess.Popen([*APP, *words], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    return c.by_hand[-1]

def stop(process: subprocess.Popen[bytes]) -> None:
    notes = {it for it in map(os.path.realpath, glob.glob(f"/proc/{process.pid}/fd/*")) if it.startswith("/dev/shm/epochwright-log-")}
    process.kill()
    process.wait()
    for note in notes:
        os.remove(note)

def start() -> list[subprocess.Popen[bytes]]:
    gateway, coordinator, worker, *replicas = (f"127.0.0.1:{c.port + n}" for n in range(6))
    log = f"--log=embedded://{','.join(replicas)}"
    nodes = [spawn("log", "--listen", it, "--replicas", ",".join(replicas), "--dir", f"{c.dir}/log-{n}") for n, it in enumerate(replicas)]
    nodes.append(spawn("gateway", "--listen", gateway, log))
    nodes.append(spawn("coordinator", "--listen", coordinator, "--partitions", "16", log))
    nodes.append(spawn("worker", "--name", "w", "--listen", worker, "--coordinators", coordinator, "--store", f"{c.dir}/store", "--data-dir", f"{c.dir}/w", log))
    until(lambda: spawn("check-log", log).wait() == 0 and c.call("clock", "a", "get")["outcome"] == "committed", "the cluster did not start")
    return nodes

def emit(key: str) -> set[str]:
    """Returns the position and index of each of that entity's events."""
    for _ in range(100):
        # Calls take turns at the shards, so the same rhythm would keep missing the same positions.
        time.sleep(random.random() / 50)
        c.batch([{"entity": "clock", "key": key, "function": "announce", "args": {"topic": "news"}}])
    until(lambda: c.http("GET", "/v1/events/news?follow=false")[0] == 200, "the events were not served")
    events = map(json.loads, c.http("GET", "/v1/events/news?follow=false")[1].splitlines())
    return {f"{it['position']}:{it['index']}" for it in events if it["key"] == key} or could_not_run("no call committed")

# The workers refuse a log that is older than a checkpoint.
with Nodes(APP, {"EPOCHWRIGHT_CHECKPOINT_GAP": "1h"}) as c:
    third, *others = start()
    stop(third)
    lost = emit("lost")
    for node in reversed(others):
        stop(node)
    shutil.rmtree(f"{c.dir}/w")
    for number in 1, 2:
        shutil.rmtree(f"{c.dir}/log-{number}")
        shutil.copytree(f"{c.dir}/log-0", f"{c.dir}/log-{number}")
    nodes = start()
    reused = emit("new") & lost
    for node in reversed(nodes):
        stop(node)
    verdict(not reused, f"{len(reused)} new events have the position and index of a lost one")
