"""Measures how many card payments are in flight against a slow provider, and what calls feel of it.

It pays for all orders at once, and checks that each was charged once. With `--rust` it runs the
program of `examples/payments` in place of the shop.
"""

import argparse
import asyncio
import os
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

from epochwright import AsyncClient

import local
import provider


async def each(count: int, call: Callable[[int], Awaitable[Any]]) -> list[Any]:
    results = []
    for first in range(0, count, 1000):
        results += await asyncio.gather(*map(call, range(first, min(first + 1000, count))))
    return results


async def probe(call: Callable[[], Awaitable[Any]], until: asyncio.Future[Any]) -> str:
    times: list[float] = []
    while not until.done() or len(times) < 2:
        began = time.monotonic()
        await call()
        times.append(1000 * (time.monotonic() - began))
        await asyncio.sleep(0.01)
    p99 = statistics.quantiles(times, n=100, method="inclusive")[98]
    return f"p50 {statistics.median(times):.0f} ms, p99 {p99:.0f} ms"


async def measure(gateways: list[str], url: str, count: int, is_rust: bool) -> None:
    async with AsyncClient(gateways, timeout=120) as client:

        def order(number: int) -> Any:
            return client.entity("order", f"{number}/1")

        def reserve(number: int) -> Any:
            fan = client.entity("fan", str(number))
            return fan.reserve(show=str(number % 100), section=number + 1, seats=[1])

        def other_call() -> Any:
            if is_rust:
                return client.entity("order", "other").cancel_order()
            return client.entity("show", "other").set_price(price=1)

        if not is_rust:
            terms = {"price": 500, "limit": 1, "sections": count, "seats_per_section": 1}
            await each(100, lambda it: client.entity("show", str(it)).open(**terms))
            await each(count, reserve)
        idle = await probe(other_call, asyncio.create_task(asyncio.sleep(3)))
        began, price = time.monotonic(), {"cents": 500} if is_rust else {}
        await each(count, lambda it: order(it).pay(card="good", **price))
        finished = asyncio.create_task(local.finish_actions(gateways[0]))
        started, busy = time.monotonic() - began, await probe(other_call, finished)
        took = await finished - began
        paid = await each(count, lambda it: order(it).get() if is_rust else order(it).payment())
    ledger = provider.read_ledger(url)
    assert sorted(it["Paid"] if is_rust else it for it in paid) == sorted(ledger["charges"])
    print(f"{count} payments started in {started:.1f} s and done in {took:.1f} s")
    print(f"{count / took:.0f} a second; the provider saw {ledger['counts']}")
    print(f"another call took {idle} before, and {busy} meanwhile")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--orders", type=int, default=30_000)
    parser.add_argument("--delay", type=float, default=5, help="the provider's mean, in seconds")
    parser.add_argument("--rust", type=Path, metavar="PROGRAM")
    parser.add_argument("--port", type=int, default=11900)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, provider.running(args.delay, faults=0) as url:
        os.environ.update(PROVIDER_URL=url, PROVIDER_TIMEOUT="15")
        options = ["--workers=4", f"--port={args.port}"]
        with local.cluster(Path(name), *options, program=args.rust) as gateways:
            asyncio.run(measure(gateways, url, args.orders, bool(args.rust)))


if __name__ == "__main__":
    main()
