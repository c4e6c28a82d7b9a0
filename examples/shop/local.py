"""Starts the shop on this machine, and runs the load against it."""

import contextlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

HERE = Path(__file__).parent
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", HERE.parents[1] / "target"))


@contextlib.contextmanager
def cluster(folder: Path, *options: str) -> Iterator[list[str]]:
    """Runs `epochwright up` with these options, and gives the gateways' addresses."""
    command = [sys.executable, "-m", "epochwright", "up", str(HERE / "app.py"), f"--dir={folder}"]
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


def load(program: Path, folder: Path, history: Path, *options: str) -> Any:
    """Runs the sale with `epochwright-load`, and returns its report."""
    files = [f"--setup={HERE}/load/setup.ndjson", f"--template={HERE}/load/sale.ndjson"]
    command = [str(program), f"--dir={folder}", f"--history={history}", "--json", *files, *options]
    run = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    if run.returncode:
        raise RuntimeError(f"the load failed: {run.stdout}")
    return json.loads(run.stdout)
