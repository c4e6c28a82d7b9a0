"""A real cluster under `epochwright up`, for tests.

If NGINX_PROGRAM names that program, clients reach the gateways through it, unless they use TLS.
"""

import contextlib
import functools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

COMMAND = str(Path(sys.executable).with_name("epochwright"))
LARKSPUR = Path(__file__).parent.parent / "examples" / "larkspur.py"
#: The Rust version, whose `bench` loads and checks the Python one. `cargo xtask python` builds it.
TOOLS = Path(os.environ.get("CARGO_TARGET_DIR", LARKSPUR.parents[2] / "target"), "debug/larkspur")
TIMEOUT = 120


def run(*words: object, program: object = COMMAND) -> subprocess.CompletedProcess[str]:
    line = [str(word) for word in (program, *words)]
    return subprocess.run(line, capture_output=True, text=True, timeout=300)


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.05)


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        manifest = json.loads((folder / "cluster.json").read_text())
        self.gateways: list[str] = manifest["gateways"]
        self.revived: list[subprocess.Popen[bytes]] = []

    def node(self, name: str) -> Any:
        manifest = json.loads((self.folder / "cluster.json").read_text())
        return next(process for process in manifest["processes"] if process["name"] == name)

    def signal(self, name: str, number: signal.Signals) -> None:
        os.kill(self.node(name)["pid"], number)

    def await_death(self, name: str) -> None:
        """A process that was killed holds its ports until its last thread has ended."""
        threads = f"/proc/{self.node(name)['pid']}/task"

        def is_dead() -> bool:
            try:
                return len(os.listdir(threads)) <= 1
            except OSError:
                return True

        wait_until(is_dead)

    def revive(self, name: str) -> None:
        """As an operator may: from another folder, and with no environment."""
        self.await_death(name)
        node = subprocess.Popen(self.node(name)["command"], cwd="/", env={})
        self.revived.append(node)
        wait_until(lambda: self.node(name)["pid"] == node.pid)

    def logs(self) -> str:
        return "".join(log.read_text() for log in (self.folder / "logs").iterdir())


@contextlib.contextmanager
def up(app: Path, folder: Path, *more: str, workers: int = 3) -> Iterator[Cluster]:
    options = [
        "--dir",
        str(folder),
        "--port",
        str(free_port()),
        f"--workers={workers}",
        "--no-restart",
    ]
    with subprocess.Popen([COMMAND, "up", str(app), *options, *more]) as supervisor:
        cluster = None
        try:
            wait_until(lambda: (folder / "cluster.json").exists() or supervisor.poll() is not None)
            cluster = Cluster(folder)
            is_proxied = "NGINX_PROGRAM" in os.environ and cluster.gateways[0].startswith("http:")
            with behind_nginx(cluster) if is_proxied else contextlib.nullcontext():
                yield cluster
        finally:
            supervisor.terminate()
            supervisor.wait()
            for node in cluster.revived if cluster else []:
                node.wait(TIMEOUT)


@contextlib.contextmanager
def behind_nginx(cluster: Cluster) -> Iterator[None]:
    root, address = LARKSPUR.parents[2], f"127.0.0.1:{free_port()}"
    servers = (root / "deploy/nginx.conf").read_text().replace("8080", address)
    for number, url in enumerate(cluster.gateways):
        servers = servers.replace(f"gateway-{number}:7400", url.removeprefix("http://"))
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "servers.conf").write_text(servers)
        settings = shutil.copy(root / "testing/nginx.conf", folder)
        with subprocess.Popen([os.environ["NGINX_PROGRAM"], "-p", folder, "-c", settings]) as nginx:
            try:
                wait_until(Path(folder, "nginx.pid").exists)
                cluster.gateways = [f"http://{address}"]
                yield
            finally:
                nginx.kill()


@contextlib.contextmanager
def clock_moved(days: int) -> Iterator[None]:
    """Moves the wall clock for the processes that start meanwhile. It needs `cc`."""
    with tempfile.TemporaryDirectory() as folder, pytest.MonkeyPatch.context() as patch:
        source, library = Path(__file__).with_name("clock_moved.c"), f"{folder}/clock.so"
        options = ["-shared", "-fPIC", f"-DDAYS={days}"]
        subprocess.run(["cc", *options, "-o", library, source], check=True)
        patch.setenv("LD_PRELOAD", library)
        yield


@functools.cache
def own_ports() -> range:
    """Ports that no other process of tests gets, below those that the system hands out by itself.

    A port is also free while its node is dead, so a block is held by binding its first for good.
    """
    for first in range(28_000, 32_000, 250):
        with socket.socket() as holder, contextlib.suppress(OSError):
            holder.bind(("127.0.0.1", first))
            holder.detach()
            return range(first + 1, first + 250)
    raise RuntimeError("other tests hold all ports from 28000 to 32000")


def free_port() -> int:
    """`up` finds free ones among the hundred after it."""
    while True:
        port = random.choice(own_ports()[:-100])
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port))
            return port
