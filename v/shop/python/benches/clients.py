"""Calls a second through each Python client: `python benches/clients.py GATEWAY...`.

The gateways must serve Larkspur. Every answer is checked.
"""

import asyncio
import sys
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from epochwright import AsyncClient, Client

GATEWAYS = sys.argv[1:]
#: Makes one call on a wallet that is new.
Call = Callable[[Any], Any]


def with_queue(call: Call, keys: list[str]) -> list[Any]:
    with Client(GATEWAYS, id_lifetime=60) as client:
        return [it.result() for it in [call(client.queue("wallet", key)) for key in keys]]


def with_64_threads(call: Call, keys: list[str]) -> list[Any]:
    with Client(GATEWAYS, id_lifetime=60) as client, ThreadPoolExecutor(64) as threads:

        def share(n: int) -> list[Any]:
            return [call(client.entity("wallet", key)) for key in keys[n::64]]

        return [result for results in threads.map(share, range(64)) for result in results]


def with_1000_tasks(call: Call, keys: list[str]) -> list[Any]:
    async def everything() -> list[list[Any]]:
        async with AsyncClient(GATEWAYS, id_lifetime=60) as client:

            async def share(n: int) -> list[Any]:
                return [await call(client.entity("wallet", key)) for key in keys[n::1000]]

            return await asyncio.gather(*map(share, range(1000)))

    return [result for results in asyncio.run(everything()) for result in results]


def measure(name: str, call: Call, count: int, expected: Any) -> None:
    for way in (with_queue, with_64_threads, with_1000_tasks):
        run = uuid.uuid4().hex[:8]
        keys = [f"{run}-{n}" for n in range(count)]
        start, cpu = time.perf_counter(), time.process_time()
        results = way(call, keys)
        rate, cpu = count / (time.perf_counter() - start), (time.process_time() - cpu) / count
        assert results == [expected] * count
        print(f"{name} {way.__name__:16}{rate:8.0f} a second,{cpu * 1e6:5.0f} µs of CPU each")


if __name__ == "__main__":
    profile = "x" * 20_000
    measure("small", lambda wallet: wallet.deposit(amount=7), 40_000, {"balance": 7})
    measure("20 kB", lambda wallet: wallet.set_profile(profile=profile), 4_000, None)
