"""What a client sends and survives, whichever process it is in. The gateway is scripted."""

import asyncio
import json
import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import msgspec
import pytest

from epochwright import Abort, AsyncClient, Client, Entity


class Echo(BaseHTTPRequestHandler):
    """Commits each call, with its whole line as the result. Those to `held` get no reply."""

    held: str | None = None

    def do_POST(self) -> None:
        lines = map(json.loads, self.rfile.read(int(self.headers["content-length"])).splitlines())
        lines_to_answer = (it for it in lines if it["key"] != self.held)
        replies = ({"id": it["id"], "outcome": "committed", "result": it} for it in lines_to_answer)
        self.send_response(200)
        self.end_headers()
        self.wfile.write("".join(json.dumps(reply) + "\n" for reply in replies).encode())


@pytest.fixture(scope="module")
def gateway() -> Iterator[str]:
    with ThreadingHTTPServer(("127.0.0.1", 0), Echo) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def output(program: str, gateway: str, seed: int = 0) -> list[str]:
    line = [sys.executable, "-P", "-c", program, gateway]
    environment = {**os.environ, "PYTHONHASHSEED": str(seed)}
    ran = subprocess.run(line, env=environment, capture_output=True, text=True, timeout=100)
    assert ran.returncode == 0, ran.stderr
    return ran.stdout.splitlines()


FORKS = """
import gc, os, signal, sys
from epochwright import Client

with Client(sys.argv[1]) as closed:
    print(closed.entity("a", "k").f()["id"], flush=True)
inherited = Client(sys.argv[1])
for _ in range(3):
    if os.fork() == 0:
        signal.alarm(20)
        with Client(sys.argv[1]) as own:
            print(own.entity("a", "k").f()["id"], flush=True)
        try:
            inherited.entity("a", "k").f()
        except RuntimeError:
            inherited.close()
            del inherited, closed
            gc.collect()
            sys.exit(0)
        sys.exit(1)
    assert os.wait()[1] == 0
print(inherited.entity("a", "k").f()["id"])
"""


PATCH = "from gevent import monkey; monkey.patch_all()"


@pytest.mark.parametrize("start", ["", PATCH])
def test_forked_processes_make_their_own_ids_and_let_go_of_inherited_clients(
    gateway: str, start: str
) -> None:
    assert len(set(output(start + FORKS, gateway))) == 5


GREENLETS = """
import gevent, sys
from epochwright import Client

client = Client(sys.argv[1], timeout=60)
stuck = gevent.spawn(client.entity("a", "held").f)
for call in [gevent.spawn(client.entity("a", str(it)).f) for it in range(200)]:
    print(call.get()["key"])
with gevent.Timeout(0.05, False):
    print(client.entity("a", "held").f())
with Client(sys.argv[1]) as other:
    print(other.entity("a", "200").f()["key"])
assert not stuck.ready()
"""


@pytest.mark.parametrize(
    "start", [PATCH, PATCH.replace("()", "(select=False)"), f"import epochwright\n{PATCH}"]
)
def test_under_gevent_a_call_holds_up_only_its_own_greenlet(
    gateway: str, start: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Echo, "held", "held")
    assert output(start + GREENLETS, gateway) == [*map(str, range(201))]


SETS = """
import sys
from dataclasses import dataclass
from typing import Any
from epochwright import Client, Entity, Value

class Row(Value):
    seats: frozenset[str]

@dataclass(frozen=True)
class Block:
    rows: list[frozenset[Row]]

SEATS = frozenset("abcdefgh")

class Hall(Entity):
    def book(self, blocks: dict[int, Block], spare: frozenset[str] = SEATS) -> Any: ...

blocks = {1: Block([frozenset(Row(SEATS - {seat}) for seat in SEATS)])}
with Client(sys.argv[1]) as client:
    print(client.entity(Hall, "k").book(blocks, SEATS)["args"])
    print(client.entity("hall", "k").book(mixed=[{*SEATS, 1, None}], plain={10, 9})["args"])
assert type(blocks[1].rows[0]) is frozenset

# An earlier client sent the default too.
from epochwright._remote import Remote
(earlier,) = Remote(Hall, "k", lambda call: call.other_forms(None)).book(blocks)
assert b'"spare":["a","b","c","d","e","f","g","h"]' in earlier
print(earlier)
"""


def test_a_set_is_sent_in_the_same_order_by_every_process(gateway: str) -> None:
    first, second = (output(SETS, gateway, seed) for seed in (1, 2))
    assert first == second
    assert "'spare': ['a', 'b', 'c'," in first[0] and "'plain': [9, 10]" in first[1]


@dataclass
class Fussy:
    key: str

    def __post_init__(self) -> None:
        raise {"abort": Abort("no"), "exit": SystemExit(), "stop": StopIteration()}[self.key]


class Shop(Entity):
    def fussy(self) -> Fussy:
        return Fussy(self.key)


@pytest.mark.parametrize("key", ["abort", "exit", "stop"])
def test_whatever_decoding_a_result_raises_fails_only_that_call(gateway: str, key: str) -> None:
    client = Client(gateway)
    with pytest.raises(msgspec.ValidationError, match="committed"):
        client.queue(Shop, key).fussy().result(20)
    for _ in range(20):
        client.queue("a", "k").f().add_done_callback(
            lambda _: threading.current_thread() is threading.main_thread() or sys.exit()
        )
    assert client.queue("a", "after").f().result(20)["key"] == "after"


@pytest.fixture
def small_rooms(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("epochwright._rooms.MAX_IN_FLIGHT", 2)
    monkeypatch.setattr(Echo, "held", "held")


@pytest.mark.usefixtures("small_rooms")
def test_stuck_calls_hold_up_no_other_call_of_their_function(gateway: str) -> None:
    with Client(gateway, timeout=60) as client:
        stuck = [client.queue("a", "held").f() for _ in range(4)]
        client.entity("a", "k").f()
        for call in [client.queue("a", "k").f() for _ in range(5)]:
            call.result()
        from_a_callback: Future[Any] = Future()
        client.queue("a", "k").f().add_done_callback(
            lambda _: from_a_callback.set_result([client.queue("a", "k").f() for _ in range(2)])
        )
        assert [call.result()["key"] for call in from_a_callback.result()] == ["k", "k"]
        assert not any(call.done() for call in stuck)
        Echo.held = None


@pytest.mark.usefixtures("small_rooms")
def test_nor_do_stuck_tasks_or_those_that_wait_behind_them(gateway: str) -> None:
    async def scenario() -> None:
        async with AsyncClient(gateway, timeout=60) as client:
            stuck = [asyncio.create_task(client.entity("a", "held").f()) for _ in range(20)]
            await asyncio.gather(*(client.entity("a", "k").f() for _ in range(5)))
            assert not any(call.done() for call in stuck)
            for call in stuck[1::2]:
                call.cancel()
            Echo.held = None
            await asyncio.gather(*stuck[::2])

    asyncio.run(scenario())


@pytest.mark.usefixtures("small_rooms")
def test_a_full_room_still_paces_its_caller(gateway: str) -> None:
    with Client(gateway, timeout=60) as client:
        began = time.monotonic()
        for _ in range(5):
            client.queue("a", "held").f()
        Echo.held = None
        assert time.monotonic() - began > 0.25


@pytest.mark.usefixtures("small_rooms")
def test_stuck_calls_no_longer_count_once_a_later_one_is_answered(
    gateway: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def scenario() -> None:
        async with AsyncClient(gateway, timeout=60) as tasks:
            stuck = [asyncio.create_task(tasks.entity("a", "held").f()) for _ in range(2)]
            await asyncio.create_task(tasks.entity("a", "k").f())
            for key in ("held", "held", "k"):
                last = client.queue("a", key).f()
            last.result()

            monkeypatch.setattr("epochwright._rooms._WAIT_SECONDS", 20)
            began = time.monotonic()
            await tasks.entity("a", "k").f()
            client.queue("a", "k").f().result()
            waited, Echo.held = time.monotonic() - began, None
            await asyncio.gather(*stuck)
            assert waited < 20

    with Client(gateway, timeout=60) as client:
        asyncio.run(scenario())


@pytest.mark.xfail(strict=True, reason="K54: a full room first waits for one call's answer")
@pytest.mark.usefixtures("small_rooms")
def test_a_burst_behind_stuck_calls_is_sent_at_once(gateway: str) -> None:
    async def scenario() -> None:
        async with AsyncClient(gateway, timeout=60, traceparent=lambda: sent.append(1)) as client:
            calls = [asyncio.create_task(client.entity("a", "held").f()) for _ in range(2)]
            calls += [asyncio.create_task(client.entity("a", "k").f()) for _ in range(5)]
            await asyncio.sleep(0)
            at_once, Echo.held = len(sent), None
            await asyncio.gather(*calls)
            assert at_once == len(calls)

    sent: list[int] = []
    asyncio.run(scenario())


def test_events_that_are_cut_short_by_closing_do_not_pass_for_all() -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent, ThreadPoolExecutor() as threads:
        client = Client(f"http://127.0.0.1:{silent.getsockname()[1]}", timeout=120)
        read = threads.submit(lambda: list(client.events("charges", follow=False)))
        with silent.accept()[0]:
            client.close()
        with pytest.raises(ValueError, match="closed"):
            read.result()


def test_one_async_client_serves_loop_after_loop_whatever_they_left_open(
    gateway: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    client = AsyncClient(gateway, timeout=60)
    monkeypatch.setattr(Echo, "held", "held")
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(client.entity("a", "held").f(), 0.05))
    Echo.held = None
    with pytest.raises(msgspec.ValidationError, match="committed"):
        asyncio.run(client.entity(Shop, "exit").fussy())
    assert asyncio.run(client.entity("a", "k").f())["key"] == "k"
    asyncio.run(client.close())


@pytest.mark.usefixtures("small_rooms")
def test_a_loop_that_has_closed_keeps_no_place(
    gateway: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("epochwright._rooms._WAIT_SECONDS", 3600)
    client = AsyncClient(gateway, timeout=60)
    for _ in range(2):
        with pytest.raises(TimeoutError):
            asyncio.run(asyncio.wait_for(client.entity("a", "held").f(), 0.05))
    Echo.held = None
    assert asyncio.run(asyncio.wait_for(client.entity("a", "k").f(), 20))["key"] == "k"
    asyncio.run(client.close())
