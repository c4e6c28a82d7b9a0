"""Marks and callers: in the test kit, and on a real cluster with a mock issuer."""

import asyncio
import functools
import signal
import sys
import time
from collections.abc import Callable, Iterator
from datetime import timedelta
from pathlib import Path
from typing import Any

import pytest

from cluster import Cluster, run, up, wait_until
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
    token = (cluster.folder / "secrets/own.token").read_text()
    with Client(cluster.gateways, token=token, timeout=120) as client:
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
