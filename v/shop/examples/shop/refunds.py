"""Times calling off a show while the sale of the others goes on, and checks every refund."""

import argparse
import concurrent.futures
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from epochwright import Client

import local

#: The show is called off after this many seconds of the sale.
WARM_UP = 6


def on_all(client: Client, calls: list[tuple[str, str, str, dict[str, Any]]]) -> list[Any]:
    results: list[Any] = []
    for start in range(0, len(calls), 2000):
        some = calls[start : start + 2000]
        sent = [getattr(client.queue(it, key), f)(**args) for it, key, f, args in some]
        results += (it.result() for it in sent)
    return results


def measure(client: Client, folder: Path, args: argparse.Namespace) -> None:
    show, guests = client.entity("show", "doomed"), range(args.orders)
    show.open(price=5000, limit=4, sections=100, seats_per_section=args.orders)
    seats = [{"show": "doomed", "section": 1 + it % 100, "seats": [1 + it]} for it in guests]
    on_all(client, [("fan", f"guest-{it}", "buy", seats[it]) for it in guests])
    with concurrent.futures.ThreadPoolExecutor() as threads:
        pace = [f"--rate={args.rate}", f"--duration={args.seconds}s"]
        sale = threads.submit(local.load, args.load, folder, folder / "history.ndjson", *pace)
        time.sleep(WARM_UP)
        began = time.monotonic()
        show.call_off()
        while not (result := show.refunded()):
            time.sleep(0.02)
        print(f"{result['committed']} refunds took {time.monotonic() - began:.2f} s")
        p99s = [round(it["p99_ms"]) for it in sale.result()["timeline"]]
    print(f"the sale's p99 in ms, by second; the job began in the {WARM_UP}th or so: {p99s}")
    orders = on_all(client, [("order", f"guest-{it}/1", "get", {}) for it in guests])
    found = ({it[0] for it in orders}, result["committed"], result["aborted"], show.sales())
    if found != ({"refunded"}, args.orders, 0, {"tickets": 0, "revenue": 0}):
        sys.exit(f"error: the refunds are wrong: {found}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--orders", type=int, default=50_000)
    parser.add_argument("--rate", type=int, default=5000, help="the sale's calls a second")
    parser.add_argument("--seconds", type=int, default=15, help="the sale's length")
    parser.add_argument("--up", default="--workers 16", help="options for `up`")
    parser.add_argument("--load", type=Path, default="epochwright-load", help="the program")
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as name,
        local.cluster(Path(name), *args.up.split()) as gateways,
        Client(gateways, timeout=120) as client,
    ):
        measure(client, Path(name), args)


if __name__ == "__main__":
    main()
