"""Takes card payments while a real cluster's nodes are killed and frozen, and checks the money.

It exits with 0 only if every charge belongs to one confirmed order or has been refunded,
every order of a show that was called off has been refunded once, and every index matches a scan.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

from epochwright import Aborted, AsyncClient, Client

import local
import provider
from check import Wrong, check_indexes

SHOWS = [f"show-{number}" for number in range(5)]
#: These are called off one after another, while fans are still buying.
DOOMED = [f"doomed-{number}" for number in range(5)]
#: How many orders each of them has from the box office, beside those that cards pay for.
BOX_OFFICE = 1000
#: Each fault hits one of these in turn.
ROLES = ["runner", "worker", "gateway", "runner", "worker", "coordinator", "log"]
#: By show, how many orders the fans themselves have given back.
given_back: Counter[str] = Counter()


async def buy(client: AsyncClient, number: int, shows: list[str]) -> str | None:
    """One fan's visit. Returns the order's key, unless the show has been called off."""
    show, seats = random.choice(shows), [*range(1, random.randint(2, 4))]
    fan = client.entity("fan", f"fan-{number}")
    try:
        key: str = (await fan.reserve(show=show, section=number + 1, seats=seats))["order"]
    except Aborted as abort:
        if abort.code == "called_off" and show in DOOMED:
            return None
        raise
    order = client.entity("order", key)
    await order.pay(card=random.choices(["good", "stolen"], [9, 1])[0])
    await asyncio.sleep(random.uniform(0, 3))
    try:
        match random.randrange(6):
            case 0:
                await order.abandon()
            case 1:
                await order.give_back()
                given_back[show] += 1
            case 2:
                await order.pay(card="another")
    except Aborted as abort:
        if abort.code not in ("not_held", "not_paid", "paying"):
            raise
    return key


async def register(client: AsyncClient) -> None:
    """Fans compete for addresses, and give theirs up for others."""
    fan, email = f"fan-{random.randrange(300)}", f"{random.randrange(400)}@example.com"
    try:
        await client.entity("fan", fan).register(email=email)
    except Aborted as abort:
        if abort.code != "duplicate":
            raise


async def sell_at_the_box_office(client: AsyncClient, show: str) -> list[str]:
    async def sell(number: int) -> Any:
        fan = client.entity("fan", f"{show}-guest-{number}")
        return (await fan.buy(show=show, section=10**6 - number, seats=[1]))["order"]

    return [*await asyncio.gather(*map(sell, range(BOX_OFFICE)))]


async def call_off(client: AsyncClient, show: str, delay: float) -> Any:
    """Returns the job's result."""
    await asyncio.sleep(delay)
    await client.entity("show", show).call_off()
    async with asyncio.timeout(300):
        while not (result := await client.entity("show", show).refunded()):
            await asyncio.sleep(0.2)
    return result


async def check_called_off(client: AsyncClient, show: str, result: Any, orders: list[Any]) -> None:
    """`orders` has the status and the receipt of every order."""
    statuses = Counter(status for status, receipt in orders if receipt["show"] == show)
    sales = await client.entity("show", show).sales()
    if statuses["confirmed"] or sales != {"tickets": 0, "revenue": 0}:
        raise Wrong(f"{show} was called off, but has {sales} and the orders {dict(statuses)}")
    # The job's call aborts only if the fan has just given the order back.
    by_fans = given_back[show]
    if result["committed"] != statuses["refunded"] - by_fans or result["aborted"] > by_fans:
        raise Wrong(f"{show} has {dict(statuses)}, {by_fans} by fans, but its job says {result}")
    print(f"{show} was called off: {result}")


async def break_nodes(folder: Path, until: float, done: Counter[str]) -> None:
    """`up` restarts the dead. A runner stays frozen until its actions have gone to the other."""

    async def hit(role: str, is_killed: bool) -> None:
        nodes = json.loads((folder / "cluster.json").read_text())["processes"]
        pid = random.choice([it["pid"] for it in nodes if it["role"] == role])
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL if is_killed else signal.SIGSTOP)
            done[f"{role} {'killed' if is_killed else 'frozen'}"] += 1
            if not is_killed:
                try:
                    await asyncio.sleep(18 if role == "runner" else random.uniform(1, 4))
                finally:
                    os.kill(pid, signal.SIGCONT)

    async with asyncio.TaskGroup() as faults:
        turn = 0
        while time.monotonic() < until:
            await asyncio.sleep(random.uniform(1, 3))
            faults.create_task(hit(ROLES[turn % len(ROLES)], is_killed=turn % 2 == 0))
            turn += 1


def check(ledger: Any, orders: dict[str, Any], revenue: int) -> None:
    """`orders` has each order's status, its total and the charge that paid for it."""
    charges, refunds = ledger["charges"], {*ledger["refunds"]}
    unclaimed = {it: cents for it, cents in charges.items() if it not in refunds}
    kept = sum(unclaimed.values())
    for key, (status, total, charge) in orders.items():
        if status == "confirmed" and unclaimed.pop(charge, None) != total:
            raise Wrong(f"{key} is confirmed, but no charge of {total} was kept for it alone")
        if status == "refunded" and not (charges.get(charge) == total and charge in refunds):
            raise Wrong(f"{key} was given back, but its charge of {total} was not")
    if unclaimed:
        raise Wrong(f"these charges have neither an order nor a refund: {unclaimed}")
    if revenue != kept:
        raise Wrong(f"the shows' revenue is {revenue}, but the provider has {kept}")


async def run(folder: Path, gateways: list[str], url: str, seconds: float, rate: float) -> None:
    faults: Counter[str] = Counter()
    async with AsyncClient(gateways, timeout=120) as client:
        for show in SHOWS + DOOMED:
            terms = {"limit": 4, "sections": 10**6, "seats_per_section": 4}
            await client.entity("show", show).open(price=random.randint(1000, 9000), **terms)
        unpaid = [key for it in DOOMED for key in await sell_at_the_box_office(client, it)]
        async with asyncio.TaskGroup() as tasks:
            began, visits = time.monotonic(), []
            tasks.create_task(break_nodes(folder, began + seconds, faults))
            jobs = {
                show: tasks.create_task(call_off(client, show, seconds * number / 6))
                for number, show in enumerate(DOOMED, 1)
            }
            for number in range(int(seconds * rate)):
                await asyncio.sleep(began + number / rate - time.monotonic())
                visits.append(tasks.create_task(buy(client, number, SHOWS)))
                if number % 2:
                    visits.append(tasks.create_task(buy(client, number, DOOMED)))
                    tasks.create_task(register(client))
        await local.finish_actions(gateways[0])
        # A request that arrives late must find its charge refused.
        await asyncio.sleep(8)

        async def describe(key: str) -> Any:
            status, receipt = await client.entity("order", key).get()
            return status, receipt["total"], await client.entity("order", key).payment()

        keys = [key for it in visits if (key := it.result())]
        every = await asyncio.gather(*(client.entity("order", it).get() for it in keys + unpaid))
        for show, job in jobs.items():
            await check_called_off(client, show, job.result(), every)
        orders = dict(zip(keys, await asyncio.gather(*map(describe, keys)), strict=True))
        revenue = sum([(await client.entity("show", it).sales())["revenue"] for it in SHOWS])
    with Client(gateways, timeout=120) as reader:
        check_indexes(reader, folder)
    ledger = provider.read_ledger(url)
    print("faults:", dict(faults))
    print("requests to the provider:", ledger["counts"])
    print("orders:", dict(Counter(it[0] for it in orders.values())))
    check(ledger, orders, revenue)
    refunded = len(ledger["charges"].keys() & ledger["refunds"])
    if not refunded or not revenue:
        raise Wrong("no charge was kept, or none was refunded, so this run has shown nothing")
    print(f"each of {len(ledger['charges'])} charges has an order or a refund; {refunded} a refund")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--rate", type=float, default=200, help="orders a second")
    parser.add_argument("--port", type=int, default=11900)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, provider.running(delay=0.5, faults=0.4) as url:
        os.environ["PROVIDER_URL"] = url
        with local.cluster(Path(name), "--workers=3", f"--port={args.port}") as gateways:
            try:
                asyncio.run(run(Path(name), gateways, url, args.seconds, args.rate))
            except Wrong as wrong:
                sys.exit(f"error: {wrong}")


if __name__ == "__main__":
    main()
