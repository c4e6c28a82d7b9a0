"""An argument that makes the application's own check slow does not stop a gateway."""

import contextlib
import functools
import json
import os
import signal
import subprocess
import sys
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import Any

import msgspec
import pytest

from cluster import up, wait_until
from epochwright import Client, Rejected, _check_limit
from epochwright._collisions import huge_decimal_finder

APP = """
import ctypes, enum, re
from decimal import Decimal
from typing import Annotated
import msgspec
from epochwright import Entity, Value

class Code(Value):
    text: str

    def __post_init__(self) -> None:
        while self.text == "loop":
            try:
                sum(range(1000))
            except Exception:
                pass
        if not re.fullmatch("(a+)+", self.text):
            raise ValueError("not a code")

class Plan(enum.Enum):
    A = "a"

    @classmethod
    def _missing_(cls, text):
        return re.fullmatch("(a+)+", text) and cls.A

class Money(Value):
    cents: Decimal

    def __post_init__(self) -> None:
        int(self.cents)

class Native(Value):
    text: str

    def __post_init__(self) -> None:
        if self.text == "crash":
            ctypes.string_at(0)
        if self.text == "block":
            lock = ctypes.create_string_buffer(64)
            for _ in range(2):
                ctypes.PyDLL(None).pthread_mutex_lock(lock)
        int(Decimal(self.text))

class Door(Entity):
    def count(self, number: Native) -> str:
        return number.text

    def pay(self, money: Money) -> None:
        pass

    def choose(self, plan: Plan) -> None:
        pass

    def enter(self, code: Code) -> str:
        return code.text

    def knock(self, text: Annotated[str, msgspec.Meta(pattern="^(a+)+$")]) -> None:
        pass
"""
#: The pattern takes twice as long for each further `a`.
ENDLESS = "a" * 60 + "b"
SLOW = [
    {"function": "enter", "args": {"code": {"text": ENDLESS}}},
    {"function": "enter", "args": {"code": {"text": "loop"}}},
    {"function": "knock", "args": {"text": ENDLESS}},
    {"function": "choose", "args": {"plan": ENDLESS}},
]


def test_a_slow_check_gets_retry_and_other_calls_go_on(tmp_path: Path) -> None:
    (app := tmp_path / "app.py").write_text(APP)
    with (
        up(app, tmp_path / "data", "--gateways", "1") as cluster,
        Client(cluster.gateways, timeout=30) as client,
        ThreadPoolExecutor() as pool,
    ):

        def send() -> list[Any]:
            body = "\n".join(json.dumps({"entity": "door", "key": "b"} | it) for it in SLOW * 20)
            url = f"{cluster.gateways[0]}/v1/batch"
            with urllib.request.urlopen(url, body.encode(), timeout=60) as replies:
                return [json.loads(line) for line in replies]

        door = client.entity("door", "a")
        assert door.enter(code={"text": "a"}) == "a"
        slow = pool.submit(send)
        while not slow.done():
            assert door.enter(code={"text": "aa"}) == "aa"
        assert [reply["outcome"] for reply in slow.result()] == ["retry"] * 80
        with pytest.raises(Rejected, match="not a code"):
            door.enter(code={"text": "b"})
        with pytest.raises(Rejected, match="4300 digits"):
            door.pay(money={"cents": "1e9999999"})
        door.pay(money={"cents": "1e1000"})


def test_so_does_one_that_no_signal_stops_and_its_process_ends_with_the_gateway(
    tmp_path: Path,
) -> None:
    def processes_with(line: bytes) -> list[int]:
        found = []
        for file in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (file / "cmdline").read_bytes() == line:
                    found.append(int(file.name))
        return found

    (app := tmp_path / "app.py").write_text(APP)
    with (
        up(app, tmp_path / "data", "--gateways", "1") as cluster,
        Client(cluster.gateways, timeout=60) as client,
    ):
        door = client.entity("door", "a")
        assert door.count(number={"text": "1"}) == "1"
        for text in ("1e9999999", "block", "crash"):
            call = {"entity": "door", "key": "b", "function": "count"}
            body = json.dumps(call | {"args": {"number": {"text": text}}}).encode()
            with urllib.request.urlopen(f"{cluster.gateways[0]}/v1/batch", body, 60) as reply:
                assert json.load(reply)["outcome"] == "retry"
        assert door.count(number={"text": "2"}) == "2"
        line = Path(f"/proc/{cluster.node('gateway-0')['pid']}/cmdline").read_bytes()
        assert len(processes := processes_with(line)) == 5
        for process in processes:
            os.kill(process, signal.SIGSTOP)
        cluster.signal("gateway-0", signal.SIGKILL)
        wait_until(lambda: not processes_with(line))


GATED = """
import ctypes, time
from epochwright import Entity, Value, _check_limit

_check_limit._RESERVE_SECONDS = 1000
C = ctypes.CDLL(None)

class Gate(Value):
    file: str = ""

    def __post_init__(self) -> None:
        while self.file and C.access(self.file.encode(), 0):
            C.mkdir(self.file.encode() + b"-awaited", 0o700)
            time.sleep(0.01)

class Door(Entity):
    def enter(self, gate: Gate) -> int:
        return 1
"""


@pytest.mark.parametrize("path", ["batch", "call/door/a/enter"])
def test_other_calls_do_not_wait_for_a_slow_check(tmp_path: Path, path: str) -> None:
    def send(file: object) -> Any:
        body: Any = {"gate": {"file": str(file)}}
        if path == "batch":
            body = {"entity": "door", "key": "a", "function": "enter", "args": body}
        url = f"{cluster.gateways[0]}/v1/{path}"
        with urllib.request.urlopen(url, json.dumps(body).encode(), 60) as reply:
            return json.load(reply)["outcome"]

    (app := tmp_path / "app.py").write_text(GATED)
    with ThreadPoolExecutor() as pool, up(app, tmp_path / "data", "--gateways", "1") as cluster:
        slow = pool.submit(send, tmp_path / "open")
        wait_until((tmp_path / "open-awaited").exists)
        for _ in range(20):
            with Client(cluster.gateways, timeout=30) as client:
                assert client.entity("door", "b").enter(gate={}) == 1
        assert not slow.done()
        (tmp_path / "open").touch()
        assert slow.result() == "committed"


FIRST_USE = """
import ctypes
from epochwright import Entity, Value, _check_limit

# On a busy machine, the process could otherwise be ended just before its signal comes.
_check_limit._GRACE_SECONDS = 60
C = ctypes.CDLL(None)

class Note(Value):
    text: str

    def __post_init__(self) -> None:
        while self.text == "endless" or C.clock() < 400_000:
            pass

class Door(Entity):
    def post(self, note: Note) -> None: ...
"""


def test_a_check_whose_first_use_is_slow_does_not_stay_so(tmp_path: Path) -> None:
    def passes(text: object) -> bool:
        call = {"entity": "door", "key": "a", "function": "post"}
        body = json.dumps(call | {"args": {"note": {"text": str(text)}}}).encode()
        with urllib.request.urlopen(f"{cluster.gateways[0]}/v1/batch", body, 60) as reply:
            return b"took too long" not in reply.read()

    (app := tmp_path / "app.py").write_text(FIRST_USE)
    with up(app, tmp_path / "data", "--gateways", "1") as cluster:
        wait_until(lambda: passes("first"))
        assert not passes("endless")
        assert all(map(passes, range(10)))


CHECKER = """
import hashlib, os, threading
from epochwright import _check_limit

def check(arguments):
    if arguments == b"crash":
        os.kill(os.getpid(), 9)
    work = ("sha256", b"", b"", 3_000_000)
    (thread := threading.Thread(target=hashlib.pbkdf2_hmac, args=work)).start()
    thread.join()

_check_limit._SHARE_OF_WALL_TIME = 1e-6
checker = _check_limit._Checker(_check_limit._Template([check]), 0)
"""


@pytest.mark.parametrize(
    "claim",
    [
        pytest.param("checker.run(0, b'crash', 100).seconds < 100", id="a crash"),
        pytest.param("not checker.run(0, b'', 0.2).was_stopped", id="another thread"),
    ],
)
def test_a_check_is_charged_only_for_its_own_time(claim: str) -> None:
    subprocess.run(
        [sys.executable, "-P", "-c", f"{CHECKER}assert {claim}"], check=True, timeout=120
    )


def test_other_code_that_decoding_runs_is_limited_too() -> None:
    class Hashed(msgspec.Struct, frozen=True):
        def __hash__(self) -> int:
            return 0

    @dataclass(frozen=True, slots=True)
    class Plain:
        text: str = ""

    @dataclass
    class Guarded:
        text: Any = property(lambda _: "", lambda *_: None)

    kinds = (Hashed, Guarded, Plain, Order, signal.Signals)
    assert [*filter(_check_limit._has_hook, kinds)] == [Hashed, Guarded]


class Order(msgspec.Struct):
    name: str = ""
    price: Decimal | None = None
    fees: dict[Decimal, list[Decimal]] = {}
    parts: "list[Order]" = []


@pytest.mark.parametrize(
    "place", ['{"price": %s}', '{"parts": [{}, {"fees": {"1": [2, %s]}}]}', '{"fees": {%s: []}}']
)
def test_a_huge_decimal_is_found_however_it_is_written(place: str) -> None:
    find = huge_decimal_finder(Order)
    huge = ["1e9999999", "-1E-9999", " 1e+9_999 ", "1e\\u0039999", "1e٩٩٩٩", "9" * 4301]
    huge += ["1\\u00659999", "٩" * 4301, "\\u0669" * 4301]
    assert all(find((place % f'"{it}"').encode()) for it in huge)
    fine = ["1.50", "1e4299", "1e-4300", "1e0001", "9" * 4300, "NaN", "é"]
    assert not any(find((place % f'"{it}"').encode()) for it in fine)
    assert find(b'{"price": 1e9999999}') and not find(b'{"name": "1e9999999"}')


class Machine:
    """Stands in for the clocks. Its checks need as many CPU seconds as their bytes say."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch, slowdown: float) -> None:
        self.wall = self.cpu = 0.0
        self._slowdown = slowdown
        monkeypatch.setattr(_check_limit, "_CLOCKS", (lambda: self.wall, lambda: self.cpu))
        monkeypatch.setattr(signal, "setitimer", lambda *_: None)
        self._reserve, self._timer = _check_limit._Reserve(), _check_limit._Timer()

    def passes(self, seconds: bytes) -> bool:
        run = functools.partial(self._timer.run, self._work)
        return not self._reserve.answer(run, seconds).was_stopped

    def _work(self, seconds: bytes) -> None:
        for _ in range(int(float(seconds) * 100)):
            self.wall += 0.01 * self._slowdown
            self.cpu += 0.01
            self._timer.interrupt()


def test_a_busy_machine_does_not_stop_a_valid_check(monkeypatch: pytest.MonkeyPatch) -> None:
    machine = Machine(monkeypatch, slowdown=8)
    assert machine.passes(b"1.5")
    assert not machine.passes(b"60")


def test_slow_checks_that_are_retried_pass_in_the_end(monkeypatch: pytest.MonkeyPatch) -> None:
    machine, waiting = Machine(monkeypatch, slowdown=1), [b"1.5", b"1.6", b"1.7"]
    for _ in range(60):
        waiting = [it for it in waiting if not machine.passes(it)]
        machine.wall += 1
    assert not waiting
