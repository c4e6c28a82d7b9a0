"""A mock card provider. It is slow, it fails, and it sometimes charges but never answers.

It prints its URL, and serves:

    POST /charges {"card", "cents"}   charges once for each Idempotency-Key; declines `stolen`
    POST /refunds {"charge"}          refunds the charge with that key, or refuses it from now on
    GET /ledger                       all that it has done
"""

import argparse
import asyncio
import contextlib
import json
import random
import resource
import subprocess
import sys
import urllib.request
from collections import Counter
from collections.abc import Iterator
from typing import Any


class Provider:
    def __init__(self, delay: float, faults: float) -> None:
        self.delay, self.faults = delay, faults
        #: By idempotency key, the cents.
        self.charges: dict[str, int] = {}
        self.refunds: set[str] = set()
        self.counts: Counter[str] = Counter()
        self.in_flight = self.most_in_flight = 0

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            while True:
                line, *rest = (await reader.readuntil(b"\r\n\r\n")).strip().split(b"\r\n")
                headers = dict(it.decode().lower().split(": ", 1) for it in rest)
                body = await reader.readexactly(int(headers.get("content-length", 0)))
                status: int | None
                if (path := line.split()[1]) == b"/ledger":
                    status, answer = 200, self.ledger()
                else:
                    status, answer = await self.post(path, headers["idempotency-key"], body), ""
                if status:
                    head = f"HTTP/1.1 {status} \r\nContent-Length: {len(answer)}\r\n\r\n"
                    writer.write((head + answer).encode())
                else:
                    await reader.read()

    def ledger(self) -> str:
        counts = {**self.counts, "most in flight": self.most_in_flight}
        return json.dumps({"charges": self.charges, "refunds": [*self.refunds], "counts": counts})

    async def post(self, path: bytes, key: str, body: bytes) -> int | None:
        """Returns the status, or `None` if it is never to answer."""
        kinds = ["busy", "fails before", "fails after", "hangs after", "arrives late"]
        fault = random.choice(kinds) if random.random() < self.faults else "no fault"
        self.counts[fault] += 1
        self.in_flight += 1
        self.most_in_flight = max(self.most_in_flight, self.in_flight)
        await asyncio.sleep(8 if fault == "arrives late" else self.delay * random.uniform(0.8, 1.2))
        self.in_flight -= 1
        if fault in ("busy", "fails before"):
            return 429 if fault == "busy" else 500
        status, fields = 200, json.loads(body)
        if path == b"/refunds":
            self.refunds.add(fields["charge"])
        elif key not in self.charges and (fields["card"] == "stolen" or key in self.refunds):
            status = 402
        else:
            self.charges[key] = fields["cents"]
        return {"fails after": 502, "hangs after": None}.get(fault, status)


@contextlib.contextmanager
def running(delay: float, faults: float) -> Iterator[str]:
    """Runs one in another process, and gives its URL."""
    command = [sys.executable, __file__, f"--delay={delay}", f"--faults={faults}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            yield process.stdout.readline().strip()
        finally:
            process.kill()


def read_ledger(url: str) -> Any:
    with urllib.request.urlopen(f"{url}/ledger") as response:
        return json.load(response)


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--port", type=int, default=0)
    parser.add_argument("--delay", type=float, default=0.5, help="its mean, in seconds")
    parser.add_argument("--faults", type=float, default=0.3, help="the share of requests with one")
    args = parser.parse_args()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    provider = Provider(args.delay, args.faults)
    server = await asyncio.start_server(provider.serve, "127.0.0.1", args.port, backlog=20_000)
    print(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", flush=True)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(main())
