"""The CPU time of a purchase on one worker, engine included: `python benches/purchase.py`.

The kit runs every call twice, so a worker needs about half of what this prints.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "examples"))

import larkspur
from epochwright.testing import Kit
from larkspur import Seat, Wallet

PURCHASES = 2_000


def round_of_purchases(kit: Kit, name: int) -> float:
    keys = [f"{name}-{n}" for n in range(PURCHASES)]
    for key in keys:
        kit.queue(Wallet, key).deposit(100)
        last = kit.queue(Seat, key).list(price=60, promoter="pat")
    last.result()
    calls = [kit.queue(Seat, key).purchase(key) for key in keys]
    start = time.process_time()
    calls[0].result()
    return (time.process_time() - start) / PURCHASES


if __name__ == "__main__":
    kit = Kit(larkspur, workers=1, compare_processes=False)
    print(f"{min(round_of_purchases(kit, name) for name in range(15)) * 1e6:.1f} µs a purchase")
