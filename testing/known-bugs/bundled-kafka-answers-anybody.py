"""K22: a client without credentials asks the bundled Kafka for its topics. It must get none."""
import socket
import struct
from replicated import Replicated
from rig import *

METADATA = 3

with Replicated() as cluster:
    cluster.begin("--on-kafka")
    command = cluster.nodes["worker-0"]["command"]
    brokers = command[command.index("--log") + 1].split("/")[2]
    host, port = brokers.split(",")[0].split(":")
    request = struct.pack(">hhihi", METADATA, 1, 1, 0, -1)  # version, request's number, no client's name, all topics
    with socket.create_connection((host, int(port)), 30) as link, link.makefile("rb") as answer:
        link.sendall(struct.pack(">i", len(request)) + request)
        topics = answer.read(int.from_bytes(answer.read(4), "big"))
    verdict(b"control" not in topics, f"its answer had {len(topics)} bytes")
