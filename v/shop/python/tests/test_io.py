"""A function that does IO aborts before the IO happens, even if it catches the exception."""

import contextlib
import gc
import io
import logging
import os
import socket
import subprocess
import sys
import threading
import traceback
import urllib.request
import warnings
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from zoneinfo import ZoneInfo

import pytest

from epochwright import Aborted, Client, Entity
from epochwright.testing import Kit

#: What the running test wants its function to do.
script: list[Callable[[], object]] = []


class Actor(Entity):
    def act(self) -> None:
        with contextlib.suppress(BaseException):
            script[-1]()

    def answer(self) -> str:
        return repr(script[-1]())


def actor(action: Callable[[], object]) -> Actor:
    script[:] = [action]
    return Kit(Actor, compare_processes=False).entity(Actor, "a")


@pytest.fixture
def world(tmp_path: Path) -> Iterator[SimpleNamespace]:
    """Things that were opened before the call. The test fails if any of them was used."""
    with contextlib.ExitStack() as stack:
        enter, path = stack.enter_context, tmp_path / "old"
        server = enter(socket.create_server(("127.0.0.1", 0)))
        near, far = map(enter, socket.socketpair())
        url = f"http://127.0.0.1:{server.getsockname()[1]}"
        pool = enter(ThreadPoolExecutor(1))
        pool.submit(int).result()
        lines, binary_lines = enter(open(__file__)), enter(open(__file__, "rb"))
        # This fills their buffers.
        next(lines), next(binary_lines)
        yield SimpleNamespace(
            lines=lines,
            binary_lines=binary_lines,
            url=url,
            new=tmp_path / "new",
            socket=near,
            stream=enter(near.makefile("w")),
            text=enter(path.open("w+")),
            binary=enter(path.open("ab")),
            raw=enter(path.open("ab", buffering=0)),
            pool=pool,
            client=enter(Client(url, timeout=1)),
        )
        server.setblocking(False)
        pytest.raises(BlockingIOError, server.accept)
        pytest.raises(BlockingIOError, far.recv, 1, socket.MSG_DONTWAIT)
    assert [(file, file.read_text()) for file in tmp_path.iterdir()] == [(path, "")]


IO: dict[str, Callable[[Any], object]] = {
    "http": lambda w: urllib.request.urlopen(w.url, timeout=0.1),
    "socket": lambda w: socket.socket().close(),
    "create": lambda w: w.new.write_text("x"),
    "mkdir": lambda w: w.new.mkdir(),
    "exists": lambda w: os.path.exists(w.new),
    "process": lambda w: subprocess.run(["touch", w.new]),
    "shell": lambda w: os.system(f"touch {w.new}"),
    "thread": lambda w: threading.Thread(target=w.new.touch).start(),
    "open socket": lambda w: w.socket.sendall(b"x"),
    "open stream": lambda w: w.stream.write("x"),
    "open text file": lambda w: print("x", file=w.text),
    "open binary file": lambda w: w.binary.write(b"x"),
    "open raw file": lambda w: w.raw.write(b"x"),
    "read of an open file": lambda w: w.text.read(),
    "loop over an open text file": lambda w: any(line for line in w.lines),
    "loop over an open binary file": lambda w: any(w.binary_lines),
    "seek": lambda w: w.binary_lines.seek(0),
    "descriptor": lambda w: os.write(w.raw.fileno(), b"x"),
    "running pool": lambda w: w.pool.submit(w.new.touch),
    "client": lambda w: w.client.entity("wallet", "a").get(),
}


@pytest.mark.parametrize("kind", IO)
def test_io_aborts_and_does_not_happen(world: SimpleNamespace, kind: str) -> None:
    with pytest.raises(Aborted, match="not_deterministic.*have the client do it"):
        actor(lambda: IO[kind](world)).act()


@pytest.mark.parametrize(
    "read", [lambda: os.environ["PATH"], lambda: os.getenv("X"), lambda: os.environ.copy()]
)
def test_reading_the_environment_aborts(read: Callable[[], object]) -> None:
    with pytest.raises(Aborted, match="not_deterministic.*os.environ"):
        actor(read).act()


def test_a_library_may_read_the_environment() -> None:
    assert actor(lambda: os.path.expandvars("$NOT_SET")).answer() == "'$NOT_SET'"


def test_a_lazy_import_may_read_files(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "lazy.py").write_text("LENGTH = len(open(__file__).read(3))")
    monkeypatch.syspath_prepend(tmp_path)
    assert actor(lambda: __import__("lazy").LENGTH).answer() == "3"


def test_logging_and_printing_work(tmp_path: Path, capfd: pytest.CaptureFixture[str]) -> None:
    log = logging.Logger("test")
    log.addHandler(handler := logging.FileHandler(tmp_path / "log", delay=True))

    def talk() -> None:
        log.warning("logged")
        print("printed")
        print("complained", file=sys.stderr)
        warnings.warn("warned", stacklevel=1)
        traceback.format_stack()

    with contextlib.closing(handler), pytest.warns(match="warned"):
        actor(talk).answer()
    out, err = capfd.readouterr()
    assert "logged" in (tmp_path / "log").read_text() and "printed" in out and "complained" in err


def test_files_in_memory_and_time_zones_work() -> None:
    assert actor(lambda: io.TextIOWrapper(io.BytesIO(b"x")).read()).answer() == "'x'"
    offset = actor(lambda: ZoneInfo.no_cache("Etc/GMT-2").utcoffset(None)).answer()
    assert offset == repr(timedelta(hours=2))


def test_a_finalizer_of_other_garbage_does_not_abort_the_call(tmp_path: Path) -> None:
    class Litter:
        def __del__(self) -> None:
            (tmp_path / "finalized").touch()

    entity = actor(lambda: gc.collect() * 0)
    litter: list[object] = [Litter()]
    litter.append(litter)
    del litter
    entity.answer()
    assert (tmp_path / "finalized").exists()
