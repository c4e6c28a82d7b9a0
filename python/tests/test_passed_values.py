# mypy: ignore-errors
"""A value arrives as it was given, or is refused, on every way that it can travel."""

import enum
import random
import re
from collections import Counter, OrderedDict
from dataclasses import make_dataclass
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from typing import Annotated, Any, Literal, TypedDict, get_args
from uuid import UUID
from zoneinfo import ZoneInfo

import msgspec
import pytest
from pydantic import (
    BaseModel,
    Field,
    PydanticUserError,
    RootModel,
    SecretStr,
    create_model,
    field_validator,
)

from epochwright import Aborted, Attempt, Entity, Rejected, SortedMap, Value, action
from epochwright.testing import Kit

Approved = create_model("Approved", reason=str)
Declined = create_model("Declined", reason=str)
Pickup = create_model("Pickup", desk=(int, 1))
Courier = create_model("Courier", express=(bool, True))
Payment = create_model("Payment", kind=(str, "charge"))
Refund = create_model("Refund", __base__=Payment, kind=(str, "refund"))
Size, Colour = enum.Enum("Size", "SMALL"), enum.Enum("Colour", "RED")
ZONES = [UTC, ZoneInfo("Europe/Paris"), *(timezone(timedelta(seconds=it)) for it in (30, 60))]
#: Types, each with values that it allows.
LEAVES = [
    (int, [0, -7, 2**53 + 1]),
    (float, [1.5, float("inf")]),
    (float | None, [None, 0.1, float("nan")]),
    (str, ["", "é", SecretStr("word")]),
    (Decimal, [Decimal("1.50")]),
    (UUID, [UUID(int=1)]),
    (Size, [Size.SMALL, Colour.RED]),
    (datetime, [datetime(2030, 1, 1, tzinfo=it) for it in [None, *ZONES]]),
    (Approved | Declined, [Approved(reason="a"), Declined(reason="b")]),
    (Pickup | Courier, [Pickup(), Courier(), Courier(express=False)]),
    (Payment, [Payment(), Refund()]),
    (Any, [1, "a", [None], {1}, {1: 2}, Decimal(1), float("inf"), Size.SMALL, Payment()]),
]


def generate(draw, depth):
    """A type and a value."""
    if depth == 0:
        hint, values = draw.choice(LEAVES)
        return hint, draw.choice(values)
    hint, value = generate(draw, depth - 1)
    match draw.randrange(7):
        case 0:
            return list[hint], [value]
        case 1:
            return dict[str, hint], {"a": value}
        case 2:
            other_hint, other = generate(draw, 0)
            return tuple[hint, other_hint], (value, other)
        case 3:
            return hint | None, value
        case 4:
            return (cls := msgspec.defstruct(f"Box{depth}", [("it", hint)])), cls(value)
        case 5:
            return (cls := make_dataclass(f"Data{depth}", [("it", hint)])), cls(value)
    return (cls := create_model(f"Model{depth}", it=(hint, ...))), cls.model_construct(it=value)


def shown(value):
    """Its classes and its contents, by none of the runtime's code."""
    if isinstance(value, datetime):
        return datetime, value.isoformat()
    if isinstance(value, dict):
        return "dict", [*map(shown, value.items())]
    if isinstance(value, list | tuple):
        return type(value).__name__, [*map(shown, value)]
    return type(value), shown(value.it) if hasattr(value, "it") else repr(value)


def sender_of(hint, value, arrived):
    @action(attempts=1)
    async def take_outside(attempt: Attempt, it: hint) -> None:
        arrived.append(it)

    @action(attempts=1)
    async def give_outside(attempt: Attempt) -> list[hint]:
        return [value]

    class Sender(Entity):
        kept: tuple[hint, ...] = ()
        others: SortedMap[str, None]

        def take(self, it: hint) -> None:
            arrived.append(it)

        def take_all(self, them: list[hint]) -> None:
            arrived.extend(them)

        def give(self) -> list[hint]:
            return [value]

        def show(self) -> None:
            arrived.extend(self.kept)

        def send(self, way: str) -> None:
            match way:
                case "field":
                    self.kept = (value,)
                    self.after(timedelta()).show()
                case "argument":
                    Sender("b").take(value)
                case "result":
                    arrived.extend(Sender("b").give())
                case "timer":
                    self.after(timedelta()).take(value)
                case "job":
                    self.others["b"] = None
                    self.for_each(self.others, Sender).take(value)
                case "action":
                    self.start(take_outside(value))
                case "continuation":
                    self.start(give_outside(), then=self.take_all)
                case "event":
                    self.emit("values", value)

    kit = Kit(Sender, take_outside, give_outside, workers=1, compare_processes=False)
    return kit, kit.entity(Sender, "a")


WAYS = "client reply field argument result timer job action continuation event".split()


def travel(hint, value):
    """What arrived, by each way that did not refuse it."""
    arrived, found = [], {}
    kit, sender = sender_of(hint, value, arrived)
    for way in WAYS:
        arrived.clear()
        try:
            if way == "client":
                sender.take(value)
            elif way == "reply":
                arrived += sender.give()
            else:
                sender.send(way)
        except (Aborted, Rejected, ValueError):
            continue
        kit.run_actions()
        kit.run_jobs()
        kit.advance(timedelta(seconds=1))
        arrived += [it.value for it in kit.events("values")]
        if arrived:
            found[way] = arrived[-1]
    return found


def has_any(hint):
    parts = [*get_args(hint), *getattr(hint, "__annotations__", {}).values()]
    return hint is Any or any(map(has_any, parts))


def as_json(value):
    """What a reader of plain JSON must get."""
    if isinstance(value, BaseModel) or hasattr(value, "it"):
        return as_json({"it": value.it} if hasattr(value, "it") else vars(value))
    if isinstance(value, dict):
        return {str(key): as_json(it) for key, it in value.items()}
    if isinstance(value, list | tuple | set):
        return [*map(as_json, value)]
    if isinstance(value, datetime):
        return value.isoformat().replace("+00:00", "Z")
    if isinstance(value, enum.Enum):
        return value.value
    return str(value) if isinstance(value, Decimal | UUID) else value


@pytest.mark.parametrize("seed", range(4))
def test_a_generated_value_arrives_as_it_is_or_is_refused(seed):
    draw, counts = random.Random(seed), dict.fromkeys(WAYS, 0)
    for _ in range(60):
        try:
            hint, value = generate(draw, draw.randrange(4))
            found = travel(hint, value)
        except (TypeError, PydanticUserError) as error:
            # A struct cannot hold a union of models, nor a model a struct.
            assert "only Pydantic can check" in str(error) or "Unable to generate" in str(error)
            continue
        for way, got in found.items():
            counts[way] += 1
            takes_json = way in ("client", "continuation") and has_any(hint)
            if way in ("event", "reply") or takes_json:
                assert as_json(got) == as_json(value), (way, hint)
            else:
                assert shown(got) == shown(value), (way, hint)
    assert min(counts.values()) >= 15


@pytest.mark.parametrize("value", [Pickup(), Courier(express=True)])
def test_models_that_differ_by_a_default_arrive_on_every_way(value):
    found = travel(Pickup | Courier, value)
    assert found == dict.fromkeys(WAYS, value) | {"event": value.model_dump()}


def test_an_argument_is_refused_if_only_its_unset_members_tell_its_class():
    found = travel(Pickup | Courier, Courier())
    assert found.pop("event") == {"express": True}
    assert found == dict.fromkeys(["reply", "field", "result", "continuation"], Courier())


@pytest.mark.parametrize(
    ("hint", "value"), [(Approved | Declined, Declined(reason="debt")), (Payment, Refund())]
)
def test_no_model_arrives_as_another(hint, value):
    found = travel(hint, value)
    assert found.pop("reply", value).model_dump() == value.model_dump()
    assert found == {"event": value.model_dump()}


def test_a_client_gets_no_other_model_of_a_union():
    assert "reply" not in travel(Approved | Declined, Declined(reason="debt"))


class Seat(Value, rename="camel"):
    row_number: int


class Fan(BaseModel):
    name: str
    lower = field_validator("name")(lambda it: it.lower())


@pytest.mark.parametrize(
    ("hint", "value", "expected"),
    [
        (tuple[float, ...], [1], (1.0,)),
        (list[UUID], {str(UUID(int=1))}, [UUID(int=1)]),
        (Seat, {"rowNumber": 1}, Seat(1)),
        (dict[str, int], Seat(1), {"rowNumber": 1}),
        (dict, Payment(kind="charge"), {"kind": "charge"}),
        (Fan, {"name": "ADA"}, Fan(name="ada")),
        (int, Size.SMALL, 1),
        (Seat, {"rowNumber": 1, "guests": 2}, None),
        (set[int], [1, 1], {1}),
        (bytes, "abcd", None),
        (File := create_model("File", data=bytes), {"data": b"hello!"}, None),
        (File, {"data": "hello!"}, File(data=b"hello!")),
        (create_model("Rate", it=float), {"it": Decimal("0.1234567890123456789012")}, None),
        (create_model("Counts", it=dict[int, int]), {"it": {"1": 2, "01": 3}}, None),
        (Wait := create_model("Wait", it=timedelta), {"it": 5}, Wait(it=5)),
        (Fan, {"name": b"ada"}, None),
        (make_dataclass("Label", [("name", str)]), {"name": b"ada"}, None),
        (dict[str, Any], {"a": (1,), "b": Counter("x")}, {"a": [1], "b": {"x": 1}}),
    ],
)
def test_only_plain_data_from_outside_takes_the_declared_class(hint, value, expected):
    found = travel(hint, value)
    assert found.keys() <= {"client", "continuation", "reply", "event"}
    for way in {"client", "continuation", "reply"} - {"reply" if "guests" in repr(value) else ""}:
        assert shown(found.get(way)) == shown(expected), way


def test_only_a_clients_set_becomes_a_list_where_the_type_says_any():
    found = travel(dict[str, Any], {"a": {8, 1}})
    assert found["client"] == {"a": [1, 8]} and "argument" not in found


def test_only_clients_and_continuations_get_plain_json_for_a_decimal():
    found = travel(dict[str, Any], {"a": Decimal(1)})
    assert found == dict.fromkeys(["reply", "continuation", "event"], {"a": "1"})


def test_an_argument_for_a_dict_neither_loses_nor_gains_a_models_unset_members():
    assert travel(dict, Payment()).keys() == {"reply", "continuation", "event"}


@pytest.mark.parametrize(
    ("hint", "value", "read"),
    [
        (Seat, {"rowNumber": 1, "guests": 2}, Seat(1)),
        (TypedDict("Row", {"number": int}), {"number": 1, "guests": 2}, {"number": 1}),
        (dict[str, int], {1: 2}, {"1": 2}),
    ],
)
def test_a_result_whose_json_is_right_reaches_only_clients(hint, value, read):
    assert travel(hint, value) == {"reply": read, "event": as_json(value)}


class Tagged(BaseModel):
    tags: list[str] = Field(default_factory=lambda: ["new"])
    pickup: Pickup = Field(default_factory=Pickup)
    fees: list[Decimal] = Field(default_factory=lambda: [Decimal(n) for n in range(2)])
    names: list[str] = Field(default_factory=["a"].copy)
    day: date = Field(default_factory=lambda: date.today())


@pytest.mark.parametrize("is_in_root", [False, True])
def test_a_member_stays_unset_if_the_callee_is_sure_to_make_the_same(is_in_root):
    value = RootModel[list[Tagged]]([Tagged()]) if is_in_root else Tagged()
    found = travel(type(value), value)
    for way in "client", "argument", "timer", "job", "action":
        assert (found[way].root[0] if is_in_root else found[way]).model_fields_set == {"day"}


def test_what_was_set_inside_a_default_arrives_as_set():
    (value := Tagged()).pickup.desk = 1
    assert travel(Tagged, value)["argument"].pickup.model_fields_set == {"desk"}


def test_a_client_refuses_an_ordered_dict_that_a_gateway_would_sort():
    queue = create_model("Queue", fans=OrderedDict[int, str])
    assert "client" in travel(queue, queue(fans={1: "a", 2: "b"}))
    found = travel(queue, queue(fans={9: "a", 10: "b"}))
    assert "client" not in found and [*found["argument"].fans] == [9, 10]


def test_a_call_by_name_has_all_of_a_models_members():
    kit, _ = sender_of(Payment, None, arrived := [])
    kit.entity("sender", "a").take(it=Refund())
    assert arrived[-1].kind == "refund"


def test_a_continuation_with_a_wider_type_gets_no_other_class():
    class Granted(BaseModel):
        kind: Literal["granted"] = "granted"

    class Denied(BaseModel):
        kind: Literal["denied"] = "denied"

    @action(attempts=1)
    async def judge(attempt: Attempt) -> Denied:
        return Denied()

    @action(attempts=1)
    async def check(attempt: Attempt) -> Declined:
        return Declined(reason="debt")

    class Loan(Entity):
        def request(self) -> None:
            self.start(check(), then=self.confuse)

        def appeal(self) -> None:
            self.start(judge(), then=self.decide)

        def confuse(self, decision: Approved | Declined) -> None: ...

        def decide(self, decision: Granted | Denied | None) -> None:
            self.emit("decisions", type(decision).__name__)

        def reorder(self) -> None:
            self.start(check_again(), then=self.confuse)

    @action(attempts=1)
    async def check_again(attempt: Attempt) -> Declined | Approved: ...

    kit = Kit(Loan, judge, check, check_again, compare_processes=False)
    with pytest.raises(Aborted, match="bad_continuation.*give its models `Literal` tags"):
        kit.entity(Loan, "a").request()
    with pytest.raises(Aborted, match="bad_continuation"):
        kit.entity(Loan, "a").reorder()
    kit.entity(Loan, "a").appeal()
    kit.run_actions()
    kit.advance(timedelta(seconds=1))
    assert [it.value for it in kit.events("decisions")] == ["Denied"]


def test_a_datetime_with_a_zone_is_refused_wherever_it_would_be_read_as_one():
    found = travel(datetime, datetime(2030, 1, 1, tzinfo=ZONES[1]))
    assert found.keys() == {"reply", "event"}


@pytest.mark.parametrize("value", [(1, 2), Decimal(1), Seat(1), {1: 2}])
def test_a_function_gets_no_other_classes_from_one_that_declares_no_result(value):
    class Desk(Entity):
        def give(self, is_plain: bool):
            return as_json(msgspec.to_builtins(value)) if is_plain else value

        def ask(self, is_plain: bool) -> bool:
            return bool(Desk("b").give(is_plain))

    desk = Kit(Desk, compare_processes=False).entity(Desk, "a")
    assert desk.give(False) == desk.give(True) and desk.ask(True)
    with pytest.raises(Aborted, match="unreadable_result.*declare the result's type"):
        desk.ask(False)


def test_a_default_may_be_plain_data():
    class Desk(Entity):
        def count(self, tip: Decimal, items: list[int] = ()) -> int:
            return len(items)

        def ask(self) -> int:
            return Desk("b").count(0)

    assert Kit(Desk, compare_processes=False).entity(Desk, "a").ask() == 0


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_result_and_an_event_have_the_members_that_an_argument_left_out(is_frozen):
    line = make_dataclass("Line", [("cents", int), ("count", int, 1)], frozen=is_frozen)
    cart = msgspec.defstruct("Cart", [("lines", dict[str, tuple[line, ...]])])

    class Till(Entity):
        def echo(self, it: cart) -> cart:
            self.emit("lines", it.lines["a"][0])
            return it

    kit = Kit(Till, compare_processes=False)
    echoed = kit.entity("till", "a").echo(it={"lines": {"a": [{"cents": 5}]}})
    assert echoed["lines"]["a"] == [it.value for it in kit.events("lines")]
    assert echoed == {"lines": {"a": [{"cents": 5, "count": 1}]}}


def desk_for(hint):
    class Desk(Entity):
        def take(self, it: hint) -> None: ...

    return Kit(Desk, compare_processes=False).entity("desk", "a")


@pytest.mark.parametrize("pattern", ["^a$", r"^(b$|[$a]\$?$)"])
def test_a_patterns_end_admits_no_final_newline(pattern):
    for note in msgspec.Meta(pattern=pattern), Field(pattern=pattern):
        desk = desk_for(msgspec.defstruct("Box", [("names", list[Annotated[str, note]])]))
        desk.take(it={"names": ["a"]})
        with pytest.raises(Rejected, match="match"):
            desk.take(it={"names": ["a\n"]})
    desk_for(Annotated[str, msgspec.Meta(pattern=r"^a\s$")]).take(it="a\n")


def test_nor_may_pydantic_leave_such_a_pattern_to_python():
    class Name(BaseModel, regex_engine="python-re"):
        text: str = Field(pattern="^a$")

    for hint in Name, Annotated[str, Field(pattern=re.compile("^a$"))]:
        with pytest.raises(TypeError, match="would admit a final newline"):
            desk_for(hint)
