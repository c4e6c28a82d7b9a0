"""What an end user's call costs beside a service's, through each interface and in a flood.

cargo build --release -p epochwright-client --example time_calls
(cd clients/typescript && npm ci && npm run build)
PYTHONPATH=python/examples:python/tests python python/benches/users.py
"""

import contextlib
import http.client
import json
import multiprocessing
import socket
import statistics
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from cluster import up
from epochwright import Client
from issuer import Issuer, serving

ROOT = Path(__file__).parents[2]
RUST = [str(ROOT / "target/release/examples/time_calls")]
SCRIPT = f"""
import {{ readFileSync }} from "node:fs";
import {{ Client }} from "{ROOT}/clients/typescript/dist/index.js";
const client = new Client({{ gateways: process.argv[1], token: readFileSync(0, "utf8") }});
for (let n = 0; n < 100; n++) {{
  const began = performance.now();
  await client.call("fan", "ada", "visit");
  console.log((performance.now() - began) / 1000);
}}"""
TYPESCRIPT = ["node", "--input-type=module", "--eval", SCRIPT]


def timed(call: Callable[[], object], count: int = 100) -> list[float]:
    def once() -> float:
        began = time.perf_counter()
        call()
        return time.perf_counter() - began

    return [once() for _ in range(count)]


def new_id() -> str:
    return f"until:{int(time.time()) + 600}:{uuid.uuid4().hex}"


class Gateway:
    def __init__(self, url: str, pid: int) -> None:
        self.url, self.pid = url, pid
        self.connection = http.client.HTTPConnection(url.removeprefix("http://"))

    def post(self, token: str, path: str, body: str = "") -> None:
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": new_id()}
        self.connection.request("POST", path, body.encode(), headers)
        replies = self.connection.getresponse().read()
        assert replies.count(b'"committed"') == max(1, body.count("\n")), replies[:300]

    def call(self, token: str) -> None:
        self.post(token, "/v1/call/fan/ada/visit")

    def batches(self, token: str) -> list[float]:
        def line() -> str:
            return json.dumps({"id": new_id(), "entity": "fan", "key": "ada", "function": "visit"})

        bodies = ["".join(line() + "\n" for _ in range(1000)) for _ in range(20)]
        return timed(lambda: self.post(token, "/v1/batch", bodies.pop()), len(bodies))

    def from_python(self, token: str) -> list[float]:
        with Client(self.url, token=token) as client:
            return timed(client.entity("fan", "ada").visit)

    def from_program(self, command: list[str], token: str) -> list[float]:
        printed = subprocess.check_output([*command, self.url], input=token, text=True)
        return [*map(float, printed.split())]

    def cpu(self) -> float:
        threads = Path(f"/proc/{self.pid}/task").glob("*/schedstat")
        return sum(int(it.read_text().split()[0]) for it in threads) / 1e9


def compare(gateway: Gateway, tokens: list[str]) -> None:
    ways: dict[str, Callable[[str], list[float]]] = {
        "HTTP call": lambda token: timed(lambda: gateway.call(token)),
        "HTTP read": lambda token: timed(lambda: gateway.post(token, "/v1/read/fan/ada/who")),
        "batch of 1,000": gateway.batches,
        "Rust": lambda token: gateway.from_program(RUST, token),
        "Python": gateway.from_python,
        "TypeScript": lambda token: gateway.from_program(TYPESCRIPT, token),
    }
    print("a service, then a user: p50 in ms, and the gateway's CPU time in µs")
    for name, way in ways.items():
        times: dict[str, list[float]] = {token: [] for token in tokens}
        cpu = dict.fromkeys(tokens, 0.0)
        for token in (tokens + tokens[::-1]) * 4:
            before = gateway.cpu()
            times[token] += way(token)
            cpu[token] += gateway.cpu() - before
        medians = [f"{statistics.median(it) * 1e3:.2f}" for it in times.values()]
        print(name, *medians, "|", *(f"{cpu[it] / len(times[it]) * 1e6:.0f}" for it in tokens))


def send_bad_tokens(url: str, source: str, token: str, refused: Any) -> None:
    host, port = url.removeprefix("http://").split(":")
    request = f"POST /v1/batch HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n"
    links = [socket.create_connection((host, int(port)), None, (source, 0)) for _ in range(64)]
    while True:
        for link in links:
            link.sendall(request.encode())
        refused.value += sum(b" 401 " in link.recv(4096) for link in links)


@contextlib.contextmanager
def flood(url: str, source: str, token: str) -> Iterator[None]:
    """Keeps 256 of them open."""
    counts = [multiprocessing.RawValue("q", 0) for _ in range(4)]
    senders = [
        multiprocessing.Process(target=send_bad_tokens, args=(url, source, token, it), daemon=True)
        for it in counts
    ]
    began = time.perf_counter()
    for sender in senders:
        sender.start()
    time.sleep(0.5)
    yield
    print(f"{sum(it.value for it in counts) / (time.perf_counter() - began):.0f} refused a second")
    for sender in senders:
        sender.kill()


def in_floods(gateway: Gateway, issuer: Issuer) -> None:
    known = issuer.token("ada")
    forged = issuer.token("bo").rpartition(".")[0] + "." + known.rpartition(".")[2]
    print("a known token, then new ones: p50 and p99 in ms")
    for source in None, "127.0.0.2", "127.0.0.1":
        new = [issuer.token("ada", jti=uuid.uuid4().hex) for _ in range(300)]
        gateway.connection.close()
        with flood(gateway.url, source, forged) if source else contextlib.nullcontext():
            print(f"flood from {source}:", end=" ")
            for tokens in [known] * len(new), new:
                times = [timed(lambda: gateway.call(it), 1)[0] for it in tokens]  # noqa: B023
                cuts = statistics.quantiles(times, n=100)
                print(f"{cuts[49] * 1e3:.2f} {cuts[98] * 1e3:.2f}", end=" | " if source else " ")
        print(end="" if source else "\n")


def main() -> None:
    issuer, app = Issuer("shop"), ROOT / "python/tests/public_app.py"
    options = [*issuer.options(), "--user-rate=10000000", "--gateways=1", "--runners=0"]
    with (
        serving(issuer),
        tempfile.TemporaryDirectory() as folder,
        up(app, Path(folder), *options) as cluster,
    ):
        gateway = Gateway(cluster.gateways[0], cluster.node("gateway-0")["pid"])
        compare(
            gateway, [Path(folder, "secrets/own.token").read_text().strip(), issuer.token("ada")]
        )
        in_floods(gateway, issuer)


if __name__ == "__main__":
    main()
