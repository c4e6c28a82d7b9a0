"""Starts the shop on this machine, and runs the load against it."""

import asyncio
import contextlib
import json
import os
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

HERE = Path(__file__).parent
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", HERE.parents[1] / "target"))
SHOP = [sys.executable, "-m", "epochwright", str(HERE / "app.py")]


@contextlib.contextmanager
def cluster(folder: Path, *options: str, program: Path | None = None) -> Iterator[list[str]]:
    """Runs `epochwright up` with these options, and gives the gateways' addresses.

    A Rust `program` takes the shop's place.
    """
    command = [*([str(program)] if program else SHOP), "up", f"--dir={folder}"]
    manifest = folder / "cluster.json"
    with subprocess.Popen([*command, *options], stdout=subprocess.DEVNULL) as up:
        try:
            while not manifest.exists():
                if up.poll() is not None:
                    raise RuntimeError("the cluster did not start")
                time.sleep(0.05)
            yield json.loads(manifest.read_text())["gateways"]
        finally:
            up.terminate()


def export(folder: Path, entity: str) -> list[Any]:
    """The key and the fields of every entity of a type."""
    command = [*SHOP, "export", f"--dir={folder}", f"--entity={entity}"]
    return [json.loads(line) for line in subprocess.check_output(command).splitlines()[:-1]]


async def finish_actions(gateway: str) -> float:
    """Waits until no action is left, and returns that time. Fails if any is stuck."""

    def count() -> Any:
        with urllib.request.urlopen(f"{gateway}/v1/actions?limit=0", timeout=60) as response:
            return json.load(response)["result"]["counts"]

    counts, deadline = None, time.monotonic() + 600
    while time.monotonic() < deadline:
        # A gateway that was killed may not be back yet.
        with contextlib.suppress(OSError):
            counts = await asyncio.to_thread(count)
            if any(it["stuck"] for it in counts.values()):
                break
            if not any(it["waiting"] or it["running"] for it in counts.values()):
                return time.monotonic()
        await asyncio.sleep(0.25)
    raise RuntimeError(f"some actions have not finished: {counts}")


def load(program: Path, folder: Path, history: Path, *options: str) -> Any:
    """Runs the sale with `epochwright-load`, and returns its report."""
    files = [f"--setup={HERE}/load/setup.ndjson", f"--template={HERE}/load/sale.ndjson"]
    command = [str(program), f"--dir={folder}", f"--history={history}", "--json", *files, *options]
    run = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    if run.returncode:
        raise RuntimeError(f"the load failed: {run.stdout}")
    return json.loads(run.stdout)
