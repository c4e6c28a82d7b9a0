# mypy: ignore-errors
"""Internal functions stay internal, and no name or reference means something else in silence."""

import functools
from datetime import timedelta

import pytest

from epochwright import Aborted, Entity, Rejected, SortedMap, internal
from epochwright.testing import Kit

REGISTRY = {}


def wrapping(function):
    return functools.wraps(function)(lambda *args: function(*args))


def hiding(function):
    return lambda self: function(self)


def by_partial(function):
    call = functools.partial(function)
    return lambda self: call(self)


def registering(function):
    REGISTRY[key := len(REGISTRY)] = function
    return lambda self: REGISTRY[key](self)


def hiding_all(cls):
    cls.credit = hiding(cls.credit)
    return cls


class _Base(Entity):
    @internal
    def credit(self):
        return 1


class Public:
    __slots__ = ()

    def credit(self):
        return 1


class Closed:
    __slots__ = ()

    @hiding
    @internal
    def credit(self):
        return 1


def load(source):
    namespace = dict(globals())
    exec(source, namespace)
    return Kit(namespace["Thing"], workers=1, compare_processes=False).entity("thing", "a")


BODY = "def credit(self): return 1"
DECORATED = [
    f"class Thing(Entity):\n @{a}\n @{b}\n @{c}\n {BODY}"
    for it in ("wrapping", "hiding", "by_partial")
    for a, b, c in [("internal", it, it), (it, "internal", it), (it, it, "internal")]
]


@pytest.mark.parametrize(
    ("source", "name"),
    [
        *((it, "credit") for it in DECORATED),
        (f"class Thing(Entity):\n @registering\n @internal\n {BODY}", "credit"),
        (f"@hiding_all\nclass Thing(Entity):\n @internal\n {BODY}", "credit"),
        (f"class Thing(_Base):\n {BODY}", "credit"),
        (f"class _Middle(_Base):\n {BODY}\nclass Thing(_Middle):\n {BODY}", "credit"),
        ("class Thing(Public, _Base):\n pass", "credit"),
        (f"class Thing(Closed, Entity):\n {BODY}", "credit"),
        ("class Thing(_Base):\n give = _Base.credit", "give"),
        ("class Thing(Entity):\n give = hiding(_Base.credit)", "give"),
        (f"class Thing(_Base):\n {BODY}\n give = credit", "give"),
        (
            "class _Mid(_Base):\n give = _Base.credit\nclass Thing(_Mid):\n give = lambda _: 1",
            "give",
        ),
    ],
)
def test_an_internal_function_stays_internal(source, name):
    thing = load(f"{source}\n def relay(self): return Thing('b').{name}()")
    assert thing.relay() == 1
    with pytest.raises(Rejected, match="unknown_function"):
        getattr(thing, name)()


@pytest.mark.parametrize("name", ["after", "at", "cancel", "delete", "emit"])
@pytest.mark.parametrize(
    "source",
    [
        "class Thing(Entity):\n def NAME(self, it): ...\n def pay(self): self.NAME('a')",
        "class Thing(Entity):\n NAME: int = 0\n def pay(self): [self.NAME(it) for it in 'a']",
        "class _A(Entity):\n def _pay(self): self.NAME()\nclass Thing(_A):\n def NAME(self): ...",
    ],
)
def test_a_call_that_could_mean_either_method_is_refused(source, name):
    with pytest.raises(TypeError, match=rf"pay: Thing.{name} hides .* `Entity.{name}\(self"):
        load(source.replace("NAME", name))


@pytest.mark.parametrize("name", ["key", "random", "_name", "_reference"])
@pytest.mark.parametrize("member", ["NAME: str = ''", "def NAME(self): ..."])
def test_a_name_that_the_runtime_reads_cannot_be_taken(member, name):
    with pytest.raises(TypeError, match=f"Thing.{name}: every entity has this already"):
        load("class Thing(Entity):\n " + member.replace("NAME", name))


class Order(Entity):
    history: tuple[str, ...] = ()
    texts: SortedMap[str, None]
    blobs: SortedMap[bytes, None]
    pairs: SortedMap[tuple[str, int], None]
    numbers: SortedMap[int, None]

    def cancel(self, by: str) -> None:
        self.history += (by,)

    def place(self) -> None:
        self.after(timedelta(1), name="lapse").cancel("timer")

    def run(self, code: str):
        return eval(code)

    def search(self, field: str, keys: list[str], start: str) -> list[int]:
        convert = str if field == "texts" else functools.partial(bytes, encoding="latin-1")
        entries, keys = getattr(self, field), [*map(convert, keys)]
        for key in keys:
            entries[key] = None
        return [keys.index(key) for key, _ in entries.prefix(convert(start)).ascending(99)]


class Rush(Order):
    def cancel(self, by: str) -> None:
        super().cancel(by.upper())


def test_both_methods_of_one_name_can_be_called_by_their_classes():
    order = (kit := Kit(Order, Rush)).entity(Rush, "a")
    order.place()
    order.run("Entity.cancel(self, 'lapse'), Rush.cancel(self, 'ada')")
    order.cancel("bo")
    with pytest.raises(Aborted, match="Rush.cancel hides"):
        order.run("self.cancel('lapse')")
    kit.advance(timedelta(2))
    assert order.run("self.history") == ["ADA", "BO"]


@pytest.mark.parametrize(
    "truth",
    [
        "Order('x') == Order('x') != Order('y')",
        "Order('x') != Rush('x') and Order('x') != 'x'",
        "Order('a') == self == Order('a') and self != Order('b') and self != Rush('a')",
        "len({Order('x'), Order('x'), Rush('x')}) == 2 and {Order('x'): 1}[Order('x')]",
        "repr({*map(Order, 'abcdefgh')})",
    ],
)
def test_references_compare_and_hash_by_type_and_key(truth):
    kit = Kit(Order, Rush)
    assert kit.entity(Order, "a").run(truth)
    assert len({kit.entity(Order, "a"), kit.entity("order", "a"), kit.entity(Order, "b")}) == 2


@pytest.mark.parametrize("field", ["texts", "blobs"])
def test_a_prefix_finds_the_keys_that_start_with_it(field):
    keys = sorted(["", "\0", "a", "a\0", "a\0b", "a\1", "ab", "a\xff", "a\xff\xff", "b", "\xff"])
    order = Kit(Order).entity(Order, "a")
    for start in keys:
        expected = [at for at, key in enumerate(keys) if key.startswith(start)]
        assert order.search(field, keys, start) == expected


@pytest.mark.parametrize("call", ["numbers.prefix(1)", "pairs.prefix(('a',))", "texts.prefix(b'')"])
def test_a_prefix_that_cannot_match_aborts(call):
    with pytest.raises(Aborted, match="tuple keys|expected `str`"):
        Kit(Order).entity(Order, "a").run(f"self.{call}.ascending(1)")
