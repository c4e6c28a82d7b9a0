#!/usr/bin/env python3
"""Two embedded logs of format 1. While one is stopped, a topic's files are replaced by those of the other.

The log may refuse them. It must not serve events that its cluster never emitted.
"""
from rig import *

#: The file `format` as earlier builds wrote it. A log that finds it in its folder keeps that format.
FORMAT_1 = bytes.fromhex("490b6ff500000001000000000000000001")

def keys(cluster):
    status, body = cluster.http("GET", "/v1/events/tickets?follow=false")
    return {json.loads(line).get("key") for line in body.splitlines() if line.strip()} - {None} if status == 200 else None

def sell(cluster, key):
    """Returns the topic's folder."""
    os.mkdir(f"{cluster.dir}/log-0")
    with open(f"{cluster.dir}/log-0/format", "wb") as file:
        file.write(FORMAT_1)
    if not cluster.start(1):
        could_not_run(open(f"{cluster.dir}/up.log").read())
    cluster.insist("wallet", "ada", "deposit", {"amount": 1})
    cluster.insist("seat", key, "list", {"price": 1, "promoter": "p"})
    cluster.insist("hold", key, "place", {"fan": "ada", "seat": key, "seconds": 3600})
    epoch, end = cluster.insist("hold", key, "confirm")["position"][0], time.time() + 30
    while keys(cluster) != {key} or (cluster.status()["checkpoint_epoch"] or 0) < epoch:
        if time.time() > end:
            could_not_run("the event was not published and saved")
        time.sleep(0.1)
    cluster.crash()
    return f"{cluster.dir}/log-0/topics/tickets"

with Cluster(LARKSPUR) as ours, Cluster(LARKSPUR) as theirs:
    folder, foreign = sell(ours, "ours"), sell(theirs, "theirs")
    shutil.rmtree(folder)
    shutil.copytree(foreign, folder)
    served = keys(ours) if ours.start(1) else None
    verdict("theirs" not in (served or ()), f"the topic has the events of {served}")
