# mypy: ignore-errors
"""What a type declares is enforced wherever the type is used, or the application does not load."""

import collections
import dataclasses
import subprocess
import sys
import typing
from collections.abc import Callable, Iterable, Sequence
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Annotated, Final, Generic, Literal, NamedTuple, NewType, NotRequired, TypeVar

import annotated_types as at
import attrs
import msgspec
import pydantic
import pytest
import typing_extensions
from msgspec import Meta
from pydantic import AfterValidator, BaseModel, Field, PositiveInt, StringConstraints
from typing_extensions import TypeAliasType, TypedDict

from epochwright import Aborted, Entity, Rejected, SortedMap, Value, field, read_only
from epochwright._schema import upgrade_check
from epochwright.testing import Kit

T = TypeVar("T")
Lower = Annotated[str, AfterValidator(str.lower)]


def even(number):
    assert number % 2 == 0, "odd"
    return number


class Box(Value, Generic[T]):
    item: T


class Tree(Value):
    branches: tuple["Tree", ...]
    size: PositiveInt


class Pair(NamedTuple):
    size: PositiveInt


class Entry(TypedDict):
    size: NotRequired[PositiveInt]


@dataclasses.dataclass
class Checked:
    size: int

    def __post_init__(self):
        assert self.size > 0


@attrs.define(on_setattr=attrs.setters.NO_OP)
class Attrs:
    size: int = attrs.field(validator=attrs.validators.gt(0))


@attrs.define(on_setattr=attrs.setters.NO_OP)
class Converted:
    size: int = attrs.field(converter=even)


@pydantic.dataclasses.dataclass
class Payment:
    size: int = Field(gt=0)


class Model(BaseModel, frozen=True):
    size: int

    @pydantic.model_validator(mode="after")
    def is_positive(self):
        assert self.size > 0
        return self


class Other(BaseModel, frozen=True):
    name: str


class Weight(BaseModel, frozen=True):
    grams: float


def spoiled(cls):
    record = cls(size=2)
    object.__setattr__(record, "size", -1)
    return record


#: Each has a type, a value that it allows, and one that it forbids.
KEYS = [
    (PositiveInt, 1, 0),
    (Annotated[int, Meta(gt=0, description="cents")], 1, 0),
    (Annotated[int, "cents", at.Interval(ge=1, lt=5)], 1, 5),
    (Annotated[int, at.MultipleOf(5), at.Le(10)], 10, 15),
    (Annotated[int, AfterValidator(even)], 2, 1),
    (Annotated[int, pydantic.BeforeValidator(even)], 2, 1),
    (pydantic.conint(le=3), 3, 4),
    (Annotated[str, Field(pattern="^a")], "ab", "ba"),
    (Annotated[str, at.Len(1, 2)], "ab", "abc"),
    (at.LowerCase[str], "a", "A"),
    (Annotated[str, at.Not(str.isdigit)], "a", "1"),
    (NewType("Cents", PositiveInt), 1, 0),
    (TypeVar("Bound", bound=PositiveInt), 1, 0),
    (TypeAliasType("Two", tuple[str, T], type_params=(T,))[PositiveInt], ("a", 1), ("a", 0)),
]
IMMUTABLE = [
    *KEYS,
    (Decimal, Decimal("1.5"), Decimal("Infinity")),
    (Box[Decimal | None], Box(None), Box(Decimal("NaN"))),
    (Annotated[Decimal, Field(decimal_places=1)], Decimal("1.5"), Decimal("1.55")),
    (Annotated[int | None, Field(gt=0, strict=True)], None, 0),
    (PositiveInt | pydantic.NegativeFloat | None, -1.5, -1),
    (Literal["a"], "a", "b"),
    (Literal[-1] | PositiveInt, -1, -2),
    (Annotated[float, Field(multiple_of=0.1)], 0.3, 0.35),
    (Weight, Weight(grams=1.5), {"grams": "Infinity"}),
    (TypeVar("Either", int, str), "a", 1.5),
    (Annotated[datetime, at.Timezone(...)], datetime(2030, 1, 1, tzinfo=UTC), datetime(2030, 1, 1)),
    (pydantic.AwareDatetime, datetime(2030, 1, 1, tzinfo=UTC), datetime(2030, 1, 1)),
    (pydantic.HttpUrl, pydantic.HttpUrl("http://example.com/a"), "ftp://example.com"),
    (frozenset[PositiveInt], frozenset({1}), frozenset({0})),
    (Box[Box[PositiveInt]], Box(Box(1)), Box(Box(0))),
    (Tree, Tree((Tree((), 1),), 1), Tree((Tree((), 0),), 1)),
    (Model, Model(size=1), spoiled(Model)),
    (Box[Model | None], Box(Model(size=1)), Box(spoiled(Model))),
    (Model | Other, Other(name="a"), spoiled(Model)),
]
ALL = [
    *IMMUTABLE,
    (Sequence[dict[str, PositiveInt]], [{"a": 1}], [{"a": 0}]),
    (dict[PositiveInt, str], {1: "a"}, {0: "a"}),
    (pydantic.conlist(Model, min_length=1), [Model(size=1)], []),
    (Pair, Pair(1), Pair(0)),
    (Entry, {}, {"size": 0}),
    (Entry | None, {}, {"size": 0}),
    (Annotated[typing.Any, at.Gt(0)], 1, 0),
    *((cls, cls(2), spoiled(cls)) for cls in (Checked, Attrs, Converted, Payment)),
]


def kit_of(*entities):
    return Kit(*entities, workers=1, compare_processes=False)


def cases(found):
    return pytest.mark.parametrize(("hint", "good", "bad"), found, ids=range(len(found)))


@cases(ALL)
def test_a_type_holds_for_arguments_results_and_fields(hint, good, bad):
    values = {"good": good, "bad": bad}

    class Thing(Entity):
        stored: list[hint] = []

        def take(self, value: hint) -> bool:
            return value == good

        def give(self, which: str) -> hint:
            return values[which]

        def call(self, which: str) -> None:
            Thing("other").take(values[which])

        def set_timer(self, which: str) -> None:
            self.after(timedelta(1)).take(values[which])

        def store(self, which: str) -> None:
            self.stored.append(values[which])

        def read(self) -> list[hint]:
            return self.stored

    thing = kit_of(Thing).entity(Thing, "a")
    assert thing.take(good) and thing.give("good") == good
    with pytest.raises(Rejected, match="bad_request"):
        thing.take(bad)
    codes = {"give": "unreadable_result", "store": "bad_field"}
    for function in ("give", "call", "set_timer", "store"):
        getattr(thing, function)("good")
        with pytest.raises(Aborted, match=codes.get(function, "unreadable_arguments")):
            getattr(thing, function)("bad")
    assert thing.read() == [good]


@cases(IMMUTABLE)
def test_a_type_holds_in_a_sorted_map(hint, good, bad):
    is_key = any(hint is it[0] for it in KEYS)

    class Thing(Entity):
        entries: SortedMap[hint if is_key else int, hint]

        def put(self, bad_key: bool, bad_value: bool) -> hint:
            self.entries[(good, bad)[bad_key] if is_key else 0] = (good, bad)[bad_value]
            return self.entries.first()[1]

    thing = kit_of(Thing).entity(Thing, "a")
    assert thing.put(False, False) == good
    for arguments in [(False, True), (True, False)][: 1 + is_key]:
        with pytest.raises(Aborted, match="bad_field"):
            thing.put(*arguments)


class _Account(Entity, Generic[T]):
    last: T | None = None

    def credit(self, amount: T) -> None:
        self.last = amount


class Account(_Account[PositiveInt]):
    name: Lower = ""
    LIMIT: Final[int] = 5
    FEE: Final = 1
    RATE: Annotated[Final[int], "percent"] = 2
    log: SortedMap[int, int]

    def credit(self, amount: int) -> None:
        super().credit(amount)

    def double(self, amount: Annotated[int, AfterValidator(lambda it: it * 2)]) -> PositiveInt:
        return amount

    def tidy(self, names: Box[list[Lower]]) -> Annotated[str, StringConstraints(to_upper=True)]:
        return names.item[0] + str(names.item[0].islower())

    def count(self, names: set[Lower]) -> int:
        return len(names)

    def cancel(self, order: PositiveInt) -> None: ...

    def _split(
        self,
        into: list[PositiveInt],
        *parts: PositiveInt,
        how: "Callable[[PositiveInt], OnlyForTypeCheckers]" = None,  # noqa: F821
        **fees: "PositiveInt",
    ):
        into.extend(parts)

    def run(self, code: str) -> int | None:
        return eval(code)

    @read_only
    def look(self, code: str) -> None:
        eval(code)


class Loose(_Account[int]):
    def run(self, code: str) -> None:
        eval(code)


@pytest.mark.parametrize(
    ("code", "problem"),
    [
        ("Account('b').credit(-1)", r"unreadable_arguments: account.credit\(amount\): .* > 0"),
        ("self.credit(amount=0)", "unreadable_arguments"),
        ("self.double(-1)", "unreadable_result"),
        ("Account.cancel(self, 0)", "unreadable_arguments"),
        ("self._split([0])", r"_split\(into\)"),
        ("self._split([], 1, 0)", r"_split\(parts\)"),
        ("self._split([], 1, 2, how=len, bank=0)", r"_split\(fees\)"),
        ("setattr(self, 'FEE', self.FEE + 1)", "bad_field: .*Final"),
        ("setattr(self, 'RATE', 6)", "bad_field: .*Final"),
        ("exec('Account(\"b\").double(-1)')", "unreadable_result"),
        ("setattr(self, 'last', 0)", "bad_field"),
        ("setattr(self, 'name', 'Ada')", "bad_field"),
        ("setattr(self, 'LIMIT', 6)", "bad_field: .*Final"),
        ("Account('b').look('setattr(self, \"last\", 1)')", "not_read_only"),
        ("Account('b').look('self.log.clear()')", "not_read_only"),
        ("Account('b').look('self.emit(\"topic\", 1)')", "not_read_only"),
    ],
)
def test_no_way_of_calling_gets_round_a_declaration(code, problem):
    kit = kit_of(Account, Loose)
    kit.entity(Loose, "a").run("self.credit(-1)")
    with pytest.raises((Aborted, Rejected), match=problem):
        kit.entity(Account, "a").run(code)


def test_a_validator_that_changes_a_value_runs_once_on_its_way():
    account = kit_of(Account).entity(Account, "a")
    assert account.double(1) == account.run("self.double(1)") == 2
    assert account.run("Account('b').double(1)") == 2
    assert account.tidy(Box(["ADA"])) == "ADATRUE"
    assert account.run("self.count({'Ada', 'ADA'})") == 1


def test_a_call_through_self_gets_the_callers_own_object():
    account = kit_of(Account).entity(Account, "a")
    assert account.run("self._split(mine := [1], 2, 3) or sum(mine)") == 6


def test_an_error_says_where_the_value_is_wrong():
    class Forest(Entity):
        def plant(self, trees: list[Tree]) -> None: ...

    with pytest.raises(Rejected, match=r"value > 0 - at `\$.trees\[0\].branches\[0\].size`"):
        kit_of(Forest).entity(Forest, "a").plant([Tree((Tree((), 0),), 1)])


@dataclasses.dataclass
class OwnInit:
    size: int

    def __init__(self, size):
        self.size = even(size)


class OwnNew(Pair):
    def __new__(cls, size):
        return super().__new__(cls, even(size))


@dataclasses.dataclass
class WithMetadata:
    size: int = dataclasses.field(metadata={"validate": even})


@dataclasses.dataclass
class WithField:
    size: int = Field(gt=0)


class Stray(Value):
    size: int
    check = pydantic.field_validator("size")(even)


class BadDefault(Value):
    size: Annotated[int, Meta(gt=0)] = 0


@pytest.mark.parametrize(
    ("hint", "problem"),
    [
        (Annotated[int, even], "nothing would enforce"),
        (Box[list[Annotated[int, range(5)]]], "Box.item: nothing would enforce"),
        (Annotated[int, at.Gt], "nothing would enforce"),
        (Annotated[int, Field(alias="n")], "alias"),
        (Annotated[Decimal, Meta(gt=0)], "Can only set `gt`"),
        (Annotated[str, AfterValidator(str.strip), Meta(min_length=1)], "put it first"),
        (Annotated[int, Meta(gt=0)] | Literal[-1], "every `int` of this union"),
        (typing_extensions.TypeVar("D", default=int), "give its type"),
        (pydantic.create_model("M", day=pydantic.FutureDate), "reads the clock"),
        (Iterable[int], "nothing can check"),
        (Callable[[], int], "nothing can check"),
        (collections.deque[int], "nothing can check"),
        (tuple[int, *tuple[str, ...]], "nothing can check"),
        (OwnInit, "__init__` does not run"),
        (OwnNew, "__new__` does not run"),
        (WithMetadata, "metadata"),
        (WithField, "Put constraints into the hint"),
        (Stray, "Stray.check` works only in a Pydantic model"),
        (BadDefault, "BadDefault.size: its default"),
        (Box[Payment], "BaseModel"),
        (pydantic.Base64Str, "only inside a `BaseModel`"),
        (pydantic.SecretStr, "asterisks"),
        (pydantic.create_model("M", size=list[Annotated[int, Meta(gt=0)]]), "M.size: .* ignore"),
        (pydantic.create_model("M", size=Annotated[int, even]), "M.size: nothing would"),
        (pydantic.create_model("M", size=(int, Field(exclude=True))), "M.size would not be read"),
    ],
)
@pytest.mark.parametrize(
    "use",
    ["x: list[T] = []", "def x(_, it: T): ...", "def x(_) -> T: ...", "x: SortedMap[int, T]"],
)
def test_what_nothing_would_enforce_is_refused(hint, problem, use):
    namespace = {"Entity": Entity, "SortedMap": SortedMap, "T": hint}
    exec(f"class Bad(Entity):\n {use}", namespace)
    with pytest.raises(TypeError, match=f"Bad.x.*{problem}"):
        kit_of(namespace["Bad"])


@pytest.mark.parametrize(
    "body",
    [
        "x: int = Field(0, ge=0)",
        "x: PositiveInt = 0",
        "x: PositiveInt = field(0, stored_as='y')",
        "x: Decimal = Decimal('inf')",
        "def x(_, it: int = Field(gt=0)): ...",
        "def x(_, it: Literal['a'] = 'b'): ...",
        "def x(_, it: PositiveInt = 0): ...",
        "x: Annotated[SortedMap[int, int], at.MaxLen(1)]",
        "x = read_only(staticmethod(lambda: 1))",
        "x = pydantic.field_validator('y')(even)",
        "x = __import__('functools').cached_property(even)",
    ],
)
def test_so_is_a_member_that_breaks_or_misplaces_a_constraint(body):
    namespace = globals() | {"field": field}
    exec(f"class Bad(Entity):\n {body}", namespace)
    with pytest.raises(TypeError, match="Bad.x"):
        kit_of(namespace["Bad"])


def test_an_upgrade_holds_stored_values_to_constraints_but_keeps_any_decimal():
    def check(hint, value):
        upgrade_check("Thing.x", hint)(msgspec.msgpack.encode(value), value)

    check(list[PositiveInt], [1])
    check(Decimal, Decimal("Infinity"))
    for hint, value in [(list[PositiveInt], [0]), (Lower, "Ada")]:
        with pytest.raises(ValueError):
            check(hint, value)


def test_pydantic_is_optional():
    program = """
import sys
sys.modules["pydantic"] = None
from typing import Annotated
from annotated_types import Gt
from epochwright import Entity
from epochwright.testing import Kit
class Wallet(Entity):
    def deposit(self, amount: Annotated[int, Gt(0)]) -> None: ...
Kit(Wallet, compare_processes=False).entity(Wallet, "a").deposit(0)
"""
    done = subprocess.run([sys.executable, "-P", "-c", program], capture_output=True, text=True)
    assert "Rejected: bad_request" in done.stderr and "a value > 0" in done.stderr
