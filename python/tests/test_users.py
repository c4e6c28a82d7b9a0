"""Marks and callers: in the test kit, and on a real cluster with a mock issuer."""

import asyncio
import contextlib
import functools
import http.client
import json
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from typing import Any

import pytest

from cluster import COMMAND, Cluster, free_port, run, up, wait_until
from epochwright import (
    ANYONE,
    OWNER,
    SIGNED_IN,
    Aborted,
    AsyncClient,
    CallError,
    Client,
    Entity,
    Rejected,
    allow,
    internal,
    role,
)
from epochwright.testing import Kit
from issuer import Issuer, serving
from public_app import Fan

YES, NO = "committed", "forbidden"
VISITORS: list[tuple[str, dict[str, object]]] = [
    ("ada", {}),
    ("bo", {"roles": ["support"]}),
    ("cy", {"verified": True}),
]


def code(call: Callable[[], object]) -> str:
    try:
        call()
    except CallError as error:
        return error.code
    return YES


def check_marks(clients: list[Any]) -> None:
    """They are an anonymous one, and those of `VISITORS`."""
    for function, expected in [
        ("visit", [NO, YES, YES, NO]),
        ("verified", [NO, NO, NO, YES]),
        ("who", [YES] * 4),
        ("note", [NO] * 4),
        ("history", [NO] * 4),
    ]:
        assert [code(getattr(it.entity(Fan, "ada"), function)) for it in clients] == expected
    asked = [it.entity(Fan, "ada").who() for it in clients]
    assert asked == ["anonymous None", "user ada", "user bo", "user cy"]


def test_the_kit_checks_marks_and_shows_callees_the_first_caller() -> None:
    kit = Kit(sys.modules[Fan.__module__])
    check_marks([kit.anonymous(), *(kit.user(*it) for it in VISITORS)])
    kit.user("di").entity(Fan, "di").visit(["1", "2", "3"])
    kit.entity(Fan, "di").visit(["2"])
    assert kit.entity(Fan, "2").history() == ["user di", "token None"]
    kit.user("di").entity(Fan, "4").later()
    kit.run_actions()
    kit.advance(timedelta(seconds=1))
    assert kit.entity(Fan, "4").history() == ["system None"] * 2


def wrapped(function: Callable[..., Any]) -> Callable[..., Any]:
    """It hides the function's name and attributes."""

    def wrapper(self: Any) -> None:
        function(self)

    return wrapper


class _Base(Entity):
    @allow(SIGNED_IN)
    def inherited(self) -> None: ...
    @allow(SIGNED_IN)
    def overridden(self) -> None: ...
    def shared(self) -> None: ...


class Opened(_Base):
    shared = allow(SIGNED_IN)(_Base.shared)
    alias = _Base.inherited

    def overridden(self) -> None: ...
    @functools.wraps(_Base.inherited)
    def lookalike(self) -> None: ...
    @wrapped
    @allow(OWNER)
    @allow(role("staff"))
    def decorated(self) -> None: ...


class Closed(_Base):
    caller: str = "a field from before every entity had one"  # type: ignore[assignment]

    def ring(self) -> str:
        return self.caller


def test_a_mark_opens_nothing_but_the_function_that_has_it() -> None:
    kit = Kit(Opened, Closed, compare_processes=False)
    ada = kit.user("ada")
    names = ["inherited", "shared", "decorated", "alias", "overridden", "lookalike"]
    codes = [code(getattr(ada.entity(Opened, "ada"), name)) for name in names]
    assert codes == [YES] * 3 + [NO] * 3
    assert code(ada.entity(Closed, "ada").shared) == NO
    assert kit.entity(Closed, "ada").ring().startswith("a field")


def test_a_mark_that_is_unclear_or_idle_is_refused() -> None:
    class Internal(Entity):
        @allow(OWNER)
        @internal
        def pay(self) -> None: ...

    class Helper(Entity):
        @allow(OWNER)
        def _pay(self) -> None: ...

    class Twice(Entity):
        def get(self) -> None: ...

        peek = allow(ANYONE)(get)

    for entity, text in (Internal, "no client"), (Helper, "no client"), (Twice, "get and peek"):
        with pytest.raises(TypeError, match=text):
            Kit(entity, compare_processes=False)
    with pytest.raises(TypeError, match="takes OWNER"):
        allow(wrapped)  # type: ignore[arg-type]
    with pytest.raises(TypeError, match="in the body"):
        allow(OWNER)(wrapped)


@pytest.fixture(scope="module")
def issuer() -> Iterator[Issuer]:
    with serving(mock := Issuer("shop")):
        yield mock


@pytest.fixture(scope="module")
def cluster(issuer: Issuer, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    app, folder = Path(__file__).with_name("public_app.py"), tmp_path_factory.mktemp("data")
    with up(app, folder, *issuer.options(), "--runners=1", workers=2) as running:
        yield running


@pytest.fixture
def staff(cluster: Cluster) -> Iterator[Client]:
    file = cluster.folder / "secrets/own.token"
    with Client(cluster.gateways, token=file, timeout=120) as client:
        yield client


def test_a_cluster_does_as_the_kit(cluster: Cluster, issuer: Issuer, staff: Client) -> None:
    tokens = [None, *(issuer.token(name, 3600, **claims) for name, claims in VISITORS)]
    clients = [Client(cluster.gateways, token=token, timeout=120) for token in tokens]
    check_marks(clients)
    assert code(clients[0].status) == code(clients[1].status) == NO
    assert run("status", "--dir", cluster.folder).returncode == 0

    friends = [str(n) for n in range(8)]
    clients[1].entity(Fan, "ada").visit(friends)
    assert [staff.entity(Fan, it).history() for it in friends] == [["user ada"]] * 8
    clients[1].entity(Fan, "later").later()
    wait_until(lambda: len(staff.entity(Fan, "later").history()) == 2)
    assert staff.entity(Fan, "later").history() == ["system None"] * 2

    for client in *clients, staff:
        with pytest.raises(Aborted, match="exception") as raised:
            client.entity(Fan, "ada").fail()
        assert ("secret" in str(raised.value)) == (client is staff)


def test_tokens_are_renewed_and_never_stored(cluster: Cluster, issuer: Issuer) -> None:
    tokens, id = [issuer.token("di", -1), issuer.token("di")], f"until:{int(time.time()) + 900}:a"
    with Client(cluster.gateways, token=iter(tokens).__next__, timeout=120) as di:
        di.entity(Fan, "di", id=id).visit(["e"])
        first = di.request(id)
    # A gateway that starts from its command has the issuer too.
    cluster.signal("gateway-0", signal.SIGKILL)
    cluster.revive("gateway-0")
    tokens.append(issuer.token("di", 1800))

    async def repeat() -> None:
        async with AsyncClient(cluster.gateways[0], token=lambda: tokens[2], timeout=120) as di:
            await di.entity(Fan, "di", id=id).visit(["e"])
            assert first and await di.request(id) == first

    asyncio.run(repeat())
    with Client(cluster.gateways, token=issuer.token("ed"), timeout=120) as other:
        assert other.request(id) is None
    with Client(cluster.gateways, token=lambda: tokens[0], timeout=120) as expired:
        with pytest.raises(Rejected, match="unauthorized"):
            expired.entity(Fan, "di").who()

    parts = [part for token in tokens for part in token.split(".")[1:]]
    found = run("-rlsF", *(f"-e{it}" for it in parts), cluster.folder, program="grep")
    assert not found.stdout


VERSION = """
from epochwright import ANYONE, SIGNED_IN, Entity, allow, read_only, role

class Till(Entity):
    paid: tuple[str, ...] = ()

    @allow(SIGNED_IN)
    def kept(self) -> None:
        self.paid += ("kept",)

    @allow(SIGNED_IN)  # goes
    def closed(self) -> None:
        self.paid += ("closed",)

    @allow(SIGNED_IN)  # goes
    @allow(role("staff"))
    def narrowed(self) -> None:
        self.paid += ("narrowed",)

    @allow(ANYONE)
    @read_only
    def show(self) -> list[str]:
        return list(self.paid)

    @allow(ANYONE)  # goes
    @read_only
    def secret(self) -> list[str]:
        return list(self.paid)
"""


def test_an_upgrade_stops_only_the_functions_whose_marks_it_changes(
    issuer: Issuer, tmp_path: Path
) -> None:
    app, data = tmp_path / "app" / "till.py", tmp_path / "data"
    app.parent.mkdir()
    app.write_text(VERSION)
    ada, until = issuer.token("ada", 3600), int(time.time()) + 3600
    with up(app, data, *issuer.options(), workers=2) as cluster, contextlib.ExitStack() as stack:

        def start(*words: object) -> subprocess.Popen[str]:
            line = [str(word) for word in words]
            process = subprocess.Popen(line, stdout=subprocess.PIPE, text=True)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        # A gateway that `up` does not replace.
        words, old = cluster.node("gateway-0")["command"], f"127.0.0.1:{free_port()}"
        log = words[words.index("--log") + 1]
        start(COMMAND, "gateway", app, "--log", log, "--listen", old, *issuer.options())

        def send(method: str, path: str, id: str = "") -> http.client.HTTPResponse:
            link = stack.enter_context(contextlib.closing(http.client.HTTPConnection(old)))
            headers = {"Authorization": f"Bearer {ada}", "Idempotency-Key": f"until:{until}:{id}"}
            link.request(method, f"/v1/{path}", headers=headers)
            return link.getresponse()

        def watch(function: str) -> Iterator[Any]:
            lines = send("GET", f"watch/till/a/{function}")
            return (json.loads(it[5:]) for it in lines if it.startswith(b"data:"))

        with Client(f"http://{old}", token=ada, timeout=120) as client:
            client.entity("till", "b").kept()
        show, secret = watch("show"), watch("secret")
        assert next(show)["result"] == next(secret)["result"] == []

        words = cluster.node("worker-0")["command"]
        store = words[words.index("--store") + 1]
        drain = start(COMMAND, "drain", app, "--log", log, "--store", store)
        assert any("have quiesced" in line for line in drain.stdout or [])
        names = ["closed", "narrowed", "kept"]
        with ThreadPoolExecutor() as pool:
            waiting = pool.map(lambda it: send("POST", f"call/till/a/{it}", it).status, names)
            assert list(waiting) == [503] * 3
        app.write_text(re.sub(r".*# goes\n", "", VERSION))
        assert run("upgrade", app, "--dir", data).returncode == 0

        # Nobody has sent it again, so it has waited in the log.
        assert next(show)["result"] == ["kept"]
        assert [it["outcome"] for it in secret] == ["retry"]
        assert [send("POST", f"call/till/a/{it}", it).status for it in names] == [503, 503, 200]
        with Client(cluster.gateways, token=ada, timeout=120) as client:
            till = client.entity("till", "a")
            assert [code(it) for it in (till.closed, till.narrowed, till.secret)] == [NO] * 3
        assert json.load(send("POST", "read/till/a/show"))["result"] == ["kept"]
