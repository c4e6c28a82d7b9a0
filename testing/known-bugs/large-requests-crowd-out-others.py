"""V5: one client keeps beginning large requests that it never finishes. Another client's calls of 100 kB must not get `retry`."""
import socket, threading
from rig import *

BODY = b" " * (60 << 20)

def flood(port, end):
    while time.time() < end:
        try:
            with socket.create_connection(("127.0.0.1", port), timeout=5) as link:
                link.sendall(f"POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(BODY) + 1}\r\n\r\n".encode())
                link.sendall(BODY)
                link.recv(1)
        except OSError:
            time.sleep(0.05)

with Cluster(LARKSPUR) as c:
    c.start(1, "--gateways", "1") or could_not_run("the cluster did not start")
    c.insist("wallet", "ada", "deposit", {"amount": 1})["outcome"] == "committed" or could_not_run("the first call did not commit")
    end, replies = time.time() + 15, []
    for _ in range(12):
        threading.Thread(target=flood, args=(c.port, end), daemon=True).start()
    while time.time() < end:
        replies += c.batch([{"id": uuid.uuid4().hex, "entity": "wallet", "key": "ada", "function": "set_profile", "args": {"profile": "p" * 100_000}}]) or [{"outcome": "retry"}]
        time.sleep(0.05)
    refused = sum(reply["outcome"] == "retry" for reply in replies)
    verdict(not refused, f"{refused} of another client's {len(replies)} calls got `retry`")
