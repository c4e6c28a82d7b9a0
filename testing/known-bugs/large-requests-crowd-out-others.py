"""V5: the heaviest traffic is refused first, and one client's large batches do not hold up the calls of others.

One client keeps sending four batches of 64 MiB that lack their last byte. Another sends batches of 100 KB, one at a time.
"""
import contextlib, json, socket, threading, time, uuid
from rig import LARKSPUR, Cluster, could_not_run, verdict

SIZE = 64 << 20
UNFINISHED = b"POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n" % SIZE + b" " * (SIZE - 1)

def crowd():
    while not done.is_set():
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", cluster.port), timeout=5) as link:
            link.sendall(UNFINISHED)
            link.recv(1)

def is_refused():
    lines = [{"id": uuid.uuid4().hex, "entity": "wallet", "key": f"{n:01000}", "function": "deposit", "args": {"amount": 1}} for n in range(100)]
    status, body = cluster.http("POST", "/v1/batch", "\n".join(map(json.dumps, lines)))
    time.sleep(0.1)
    return status == 503 and b"overloaded" in body

with Cluster(LARKSPUR) as cluster:
    if not cluster.start(1, "--partitions", "8", "--gateways", "1", "--memory-reserve", "0"):
        could_not_run("the cluster did not start")
    if any(is_refused() for _ in range(10)):
        could_not_run("a batch is refused even without the other client")
    done, refused = threading.Event(), []
    for _ in range(4):
        threading.Thread(target=crowd, daemon=True).start()
    end = time.time() + 10
    while time.time() < end:
        refused.append(is_refused())
    done.set()
    verdict(not any(refused), f"{sum(refused)} of the light client's {len(refused)} batches were refused as overloaded")
