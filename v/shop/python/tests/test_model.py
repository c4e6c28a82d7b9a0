"""The programming model, on the real engine with three workers."""

import contextlib
from datetime import UTC, datetime, timedelta
from typing import Any

import pytest

from epochwright import Abort, Aborted, Entity, Rejected, Value, gather, internal
from epochwright._reference import dropped_calls
from epochwright.testing import Kit

KEYS = [f"key-{n}" for n in range(12)]


class Account(Entity):
    balance: int = 0

    def add(self, amount: int) -> int:
        self.balance += amount
        if self.balance < 0:
            raise Abort("overdrawn", self.key)
        return self.balance

    def get(self) -> int:
        return self.balance

    def move(self, to: str, amount: int = 1) -> int:
        self.add(-amount)
        Account(to).add(amount)
        return self.balance

    @internal
    def secret(self) -> None: ...

    def crash(self) -> None:
        self.balance += 1
        raise ValueError(f"no luck with {object()}")

    def swallow(self, other: str, amount: int, everything: bool) -> int:
        self.balance += 1
        with contextlib.suppress(BaseException if everything else Exception):
            return Account(other).add(amount)
        return -1

    def swallow_own(self) -> None:
        with contextlib.suppress(Exception):
            self.add(-1)

    def add_to_all(self, keys: list[str], amount: int) -> list[int]:
        return gather(lambda key: Account(key).add(amount), keys)

    def collect(self, other: str) -> list[int]:
        results: list[int] = []
        results.extend(map(Account(other).add, [1, 2]))
        return results

    def unsendable(self) -> Any:
        return object()

    def ask(self, keep: bool) -> Any:
        # Often enough for the interpreter to specialize the instructions.
        for key in KEYS * 20:
            Account(key).unsendable()
        return Account(self.key).unsendable() if keep else None

    def descend(self, depth: int) -> int:
        return Account(self.key).descend(depth - 1) + 1 if depth else 0

    def misuse(self, how: str) -> Any:
        match how:
            case "type":
                self.balance = "plenty"  # type: ignore[assignment]
            case "overflow":
                self.balance = 2**64
            case "typo":
                self.ballance = 1
            case "field":
                return Account("other").balance
            case "argument":
                Account("other").add("one")  # type: ignore[arg-type]
            case "unlisted":
                Journal("other").write("line")
            case "exit":
                raise SystemExit


class Note(Value):
    tags: list[str]


class Journal(Entity, name="diary"):
    lines: list[str] = []
    index: dict[str, list[int]] = {}
    note: Note = Note([])

    def write(self, line: str) -> None:
        self.index.setdefault(line[:1], []).append(len(self.lines))
        self.lines.append(line)

    def tag(self, tag: str, then_abort: bool) -> int:
        self.note.tags.append(tag)
        Account(tag[:8]).add(Account("elsewhere").get() - then_abort)
        return len(self.note.tags)

    def read(self) -> tuple[list[str], dict[str, list[int]]]:
        return self.lines, self.index

    def around(self, key: str, through_alias: bool) -> list[str]:
        alias = self.lines
        alias.append("before")
        Journal(key).write("inside")
        (alias if through_alias else self.lines).append("after")
        return self.lines

    def beside(self) -> None:
        alias = self.lines
        Journal(self.key).tag("tag", False)
        alias.append("kept")

    def draw(self) -> tuple[datetime, list[float]]:
        return self.now(), [
            self.random.randrange(2**100),
            self.random.gauss(),
            self.random.random(),
        ]


@pytest.fixture
def kit() -> Kit:
    return Kit(Account, Journal)


def test_a_call_that_comes_back_sees_and_is_seen(kit: Kit) -> None:
    ada = kit.entity(Account, "ada")
    ada.add(10)
    assert ada.move("ada", 10) == 10
    assert ada.move("bo") == 9
    assert kit.entity("account", "bo").get() == 1


def test_clients_are_checked_against_the_hints(kit: Kit) -> None:
    ada = kit.entity("account", "ada")
    for arguments in ({}, {"amount": "1"}, {"amount": True}, {"amount": 1, "tip": 1}):
        with pytest.raises(Rejected, match="bad_request.*(amount|tip)"):
            ada.add(**arguments)
    with pytest.raises(Rejected, match="unknown_function"):
        ada.secret()
    assert kit.entity("diary", "x").read() == [[], {}]


@pytest.mark.parametrize("everything", [False, True])
def test_catching_neither_hides_an_abort_nor_shows_a_wait(kit: Kit, everything: bool) -> None:
    ada = kit.entity(Account, "ada")
    for key in KEYS:
        with pytest.raises(Aborted, match=f"overdrawn: {key}"):
            ada.swallow(key, -1, everything)
        assert ada.swallow(key, 5, everything) == 5
    assert ada.get() == len(KEYS)


def test_except_exception_lets_a_functions_own_abort_pass(kit: Kit) -> None:
    with pytest.raises(Aborted, match="overdrawn"):
        kit.entity(Account, "ada").swallow_own()


def test_an_exception_aborts_and_is_logged(kit: Kit, caplog: pytest.LogCaptureFixture) -> None:
    with pytest.raises(Aborted) as aborted:
        kit.entity(Account, "ada").crash()
    assert str(aborted.value) == "exception: ValueError: no luck with <object object>"
    assert "account.crash" in caplog.text and 'raise ValueError(f"no luck' in caplog.text
    assert kit.entity(Account, "ada").get() == 0


@pytest.mark.parametrize(
    ("how", "error"),
    [
        ("type", "bad_field: the field `balance` cannot hold this: Expected `int`"),
        ("overflow", "bad_field"),
        ("typo", "exception: AttributeError.*ballance"),
        ("field", "only through its functions"),
        ("argument", "unreadable_arguments: wrong arguments for account.add"),
        ("unlisted", "unlisted_entity: give the Kit `diary`"),
        ("exit", "exception: SystemExit"),
    ],
)
@pytest.mark.usefixtures("kit")
def test_a_mistake_aborts_only_its_own_call(how: str, error: str) -> None:
    ada = Kit(Account).entity(Account, "ada")
    with pytest.raises(Aborted, match=error):
        ada.misuse(how)
    assert ada.get() == 0


def test_changes_in_place_are_saved_and_defaults_are_not_shared(kit: Kit) -> None:
    for line in ("ab", "cd", "ax"):
        kit.entity(Journal, "a").write(line)
    assert kit.entity(Journal, "a").read() == (["ab", "cd", "ax"], {"a": [0, 2], "c": [1]})
    assert kit.entity(Journal, "b").read() == ([], {})


@pytest.mark.parametrize("length", [1, 1000])
def test_changes_in_place_do_not_leak_from_runs_that_do_not_count(kit: Kit, length: int) -> None:
    calls = [kit.queue(Journal, "a").tag(chr(65 + n) * length, n % 2 == 1) for n in range(40)]
    counts = [call.result() for call in calls if not call.exception()]
    assert sorted(counts) == list(range(1, 21))


def test_a_list_that_is_held_across_a_call(kit: Kit) -> None:
    assert kit.entity(Journal, "a").around("other", True) == ["before", "after"]
    assert kit.entity(Journal, "b").around("b", False) == ["before", "inside", "after"]
    with pytest.raises(Aborted, match="stale_field"):
        kit.entity(Journal, "c").around("c", True)
    kit.entity(Journal, "d").beside()
    assert kit.entity(Journal, "d").read()[0] == ["kept"]


def test_gather_means_a_loop(kit: Kit) -> None:
    ada = kit.entity(Account, "ada")
    assert ada.add_to_all(KEYS[:6] * 2, 1) == [1] * 6 + [2] * 6
    with pytest.raises(Aborted, match=f"overdrawn: {KEYS[6]}"):
        ada.add_to_all(KEYS, -1)
    assert ada.add_to_all(KEYS, 0) == [2] * 6 + [0] * 6


def test_a_dropped_result_is_not_even_encoded(kit: Kit) -> None:
    kit.entity(Account, "ada").ask(keep=False)
    with pytest.raises(Aborted, match="exception: TypeError"):
        kit.entity(Account, "ada").ask(keep=True)


def test_a_result_that_a_builtin_takes_is_not_dropped(kit: Kit) -> None:
    assert kit.entity(Account, "ada").collect("bo") == [1, 3]


def test_only_a_call_that_is_a_whole_statement_counts_as_dropped() -> None:
    def caller(r: Any, x: Any) -> Any:
        r(x).plain(x)
        r.outer(r.inner(1), [x], name=x.attribute)
        r.chained().last()
        r.indexed()[0]
        x = r.assigned()
        print(r.passed(), r.uncalled)
        return r.returned()

    assert set(dropped_calls(caller.__code__).values()) == {"plain", "outer", "last"}


def test_calls_nest_as_deep_as_the_engine_allows(kit: Kit) -> None:
    assert kit.entity(Account, "ada").descend(255) == 255
    with pytest.raises(Aborted, match="too_deep"):
        kit.entity(Account, "ada").descend(256)


def test_time_and_randomness_come_from_the_log(kit: Kit) -> None:
    first = kit.entity(Journal, "a").draw()
    assert first == Kit(Journal).entity(Journal, "a").draw()
    kit.advance(timedelta(minutes=1))
    time, numbers = kit.entity(Journal, "a").draw()
    assert time == kit.now() == datetime(1970, 1, 1, 0, 1, tzinfo=UTC)
    assert not set(numbers) & set(first[1])


@pytest.mark.parametrize(
    ("body", "advice"),
    [
        ("x: int", "needs a default"),
        ("x: int = 'one'", "cannot be stored"),
        ("key: str = ''", "rename it"),
        ("costarring: int = 0; liquid: int = 0", "hash alike"),
        ("def __init__(self): ...", "would never run"),
        ("async def f(self): ...", "remove `async`"),
        ("def f(self): yield", "return a list"),
        ("def f(self, *rest): ...", "plain parameter"),
    ],
)
def test_a_bad_class_is_refused_with_advice(body: str, advice: str) -> None:
    namespace: dict[str, Any] = {"Entity": Entity}
    exec(f"class Bad(Entity):\n {body}", namespace)
    with pytest.raises(TypeError, match=advice):
        Kit(namespace["Bad"])


@pytest.mark.usefixtures("kit")
def test_a_reference_works_only_inside_a_function() -> None:
    with pytest.raises(RuntimeError, match="kit.entity"):
        Account("ada").get()
