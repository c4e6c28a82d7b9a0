# mypy: ignore-errors
"""A line that makes a call with an ID gets the first reply whenever it runs again."""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from decimal import Decimal
from typing import Annotated, NamedTuple

import pytest
from pydantic import AfterValidator, BaseModel, Field, RootModel

from cluster import run, up
from epochwright import Client, Entity, Rejected, Value
from epochwright._remote import Remote
from epochwright._set_order import sorted_json

APP = """
from pydantic import BaseModel
from epochwright import Entity, Value

class Patch(BaseModel):
    name: str | None = None

class Note(BaseModel):
    text: str = ""

class Fee(Value):
    cents: int
    kind: str = "flat"

class Wallet(Entity):
    balance: int = 0

    def deposit(self, amount: int, tags: list[str] = []) -> int:
        self.balance += amount
        return self.balance

    def charge(self, fees: list[Fee]) -> int:
        self.balance -= sum(fee.cents for fee in fees)
        return self.balance

    def keep(self, note: Note | None) -> str:
        return note.text

    def echo(self, note: dict) -> dict:
        return note

    def update(self, patch: Patch) -> None: ...

Wallet._fee, Wallet._patch = Fee, Patch
"""


class Note(BaseModel, extra="allow"):
    text: str = ""


class Alert(Note):
    text: str = "beware"


class Reminder(BaseModel):
    text: str = "pay"


def test_a_repeat_matches_after_a_new_parameter_and_from_an_earlier_client(tmp_path):
    def write(source):
        app.write_text(source)
        exec(source, namespace := {"__name__": __name__})
        return namespace["Wallet"]

    app = tmp_path / "app.py"
    wallet = write(APP)
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=120) as client:

        def deposit(id, *amounts):
            return client.entity(wallet, "a", id=id).deposit(*amounts)

        def by_name(id, key="a"):
            return client.entity("wallet", key, id=id)

        def charge(*members):
            return client.entity(wallet, "b", id="fee").charge([wallet._fee(*members)])

        assert deposit("new", 5) == deposit("new", 5, []) == 5
        client.entity(wallet, "a", id="patch").update(wallet._patch())
        with pytest.raises(Rejected, match="id_reused"):
            client.entity(wallet, "a", id="patch").update(wallet._patch(name=None))
        # Earlier clients sent a function's defaults, and left out a model's.
        assert client.entity("wallet", "a", id="old").deposit(amount=5, tags=[]) == 10
        assert by_name("note").keep(note={}) == by_name("note").keep(note=Note()) == ""
        assert by_name("dict").echo(note={}) == by_name("dict").echo(note=Note()) == {}
        with pytest.raises(Rejected, match="id_reused"):
            by_name("dict").echo(note=Alert())
        for other in Alert(), Reminder():
            with pytest.raises(Rejected, match="id_reused"):
                by_name("note").keep(note=other)
        with pytest.raises(Rejected, match="id_reused"):
            by_name("patch").update(patch={"name": None})
        assert deposit("old", 5) == 10
        assert charge(1) == -1

        later = APP.replace("= [])", '= [], note: str = "")')
        wallet = write(later.replace('"flat"', '"flat"\n    note: str = ""'))
        assert run("upgrade", app, "--dir", cluster.folder).returncode == 0
        assert [deposit(id, 5) for id in ("new", "old", "next")] == [5, 10, 15]
        assert charge(1) == -1
        with pytest.raises(Rejected, match="id_reused"):
            charge(1, "flat", "late")
        assert by_name("fee", "b").charge(fees=[wallet._fee(1)]) == -1
        with pytest.raises(Rejected, match="id_reused"):
            by_name("fee", "b").charge(fees=[wallet._fee(1, "flat", "late")])
        for other in [(6,), (5, ["gift"])]:
            with pytest.raises(Rejected, match="id_reused"):
                deposit("old", *other)


class Order(BaseModel):
    cents: int
    note: Note = Field(default_factory=Note)


class Pair(NamedTuple):
    cents: int
    note: str = ""


class Money(Value):
    cents: int
    currency: str


class Payment(Value):
    cents: int
    fee: Money
    currency: str = "EUR"


PAYMENT = Payment(5, Money(1, "JPY")), {"cents": 5, "fee": {"cents": 1, "currency": "JPY"}}


def forms(entity, value):
    call = Remote(entity, "a", lambda call: call).take(it=value)
    return [json.loads(form)["it"] for form in (call.arguments, *call.other_forms(None))]


@pytest.mark.parametrize(
    ("value", "first"),
    [
        (Order(cents=5), {"cents": 5}),
        (Order(cents=5), {"cents": 5, "note": {}}),
        (RootModel[list[Note]]([Note()]), [{}]),
        (RootModel[list[Note]]([Note()]), [{"text": ""}]),
        (Pair(5), [5]),
        PAYMENT,
    ],
)
def test_a_repeat_tries_the_form_of_an_earlier_version_or_client(value, first):
    class Till(Entity):
        def take(self, it: type(value)) -> None: ...

    assert first in forms(Till, value)


@pytest.mark.parametrize(
    ("hint", "default", "spelled", "other"),
    [(float, 0, 0, 0.5), (Decimal, 0, 0, Decimal(1)), (Sequence[str], (), [], ["gift"])],
)
def test_also_if_a_default_is_not_of_the_declared_class(hint, default, spelled, other):
    @dataclass
    class Line:
        extra: hint = default

    class Till(Entity):
        def take(self, it: list[Line]) -> None: ...

        def pay(self, extra: hint = default, note: str = None) -> None: ...

    def other_forms(*args):
        return [*map(json.loads, Remote(Till, "a", lambda it: it).pay(*args).other_forms(None))]

    assert {"extra": spelled} in other_forms() and {} in other_forms(default)
    assert [{}] in forms(Till, [Line()])
    assert {} not in other_forms(other) and [{}] not in forms(Till, [Line(other)])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W67: an earlier client sent that")
def test_another_model_does_not_match_if_the_function_takes_a_plain_dict():
    body = {"content": {"application/json": {"schema": {"properties": {"it": {"type": "object"}}}}}}
    document = json.dumps({"paths": {"/v1/call/till/{key}/take": {"post": {"requestBody": body}}}})
    assert Remote("till", "a", lambda call: call).take(it=Reminder()).other_forms(document) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W139: the document has no validator")
def test_a_repeat_by_name_matches_if_a_validator_changes_a_default():
    class Tag(BaseModel, validate_default=True, str_to_lower=True):
        text: str = "New"

    body = {
        "content": {"application/json": {"schema": {"properties": {"it": Tag.model_json_schema()}}}}
    }
    document = json.dumps({"paths": {"/v1/call/till/{key}/take": {"post": {"requestBody": body}}}})
    call = Remote("till", "a", lambda call: call).take(it=Tag())
    assert b'{"it":{}}' in call.other_forms(document)


def test_a_set_in_a_models_extra_member_is_sorted():
    assert sorted_json(Note(tags={8, 1})) == b'{"text":"","tags":[1,8]}'


class Tip(Money):
    percent: int


def test_a_whole_float_for_an_int_leaves_the_other_arguments_checked():
    class Till(Entity):
        def sell(self, price: Money, count: int, tags=None, rate: int | float = 0) -> None: ...

    till = Remote(Till, "a", lambda call: json.loads(call.arguments))
    with pytest.raises(ValueError, match="no place for `Tip.percent`"):
        till.sell(Tip(5, "EUR", 10), 4 / 2)
    assert till.sell(Money(5.0, "EUR"), 4 / 2, [{2.0}, 1e22, 1.5e300], 2.0)["count"] == 2
    assert till.sell(Money(5, "EUR"), 2.5)["count"] == 2.5


def test_no_form_leaves_out_an_argument_that_only_looks_like_its_default():
    plain = Reminder()

    class Till(Entity):
        def tip(self, cents: Annotated[int, AfterValidator(lambda it: it // 100)] = 0) -> None: ...

        def update(self, patch: Reminder = plain) -> None: ...

    till = Remote(Till, "a", lambda call: [*map(json.loads, call.other_forms(None))])
    assert {} not in till.tip(5000) + till.update(Reminder(text="pay"))
    assert {} in till.tip(0) and {} in till.update(plain) and {"patch": {}} in till.update()


@pytest.mark.parametrize("hint", [float, Decimal])
def test_a_repeat_may_have_an_int_for_another_number_beside_a_new_member(hint):
    class Line(Value):
        price: hint
        discount: hint = 0

    class Row(NamedTuple):
        price: hint
        discount: hint = 0

    class Till(Entity):
        def take(self, it: dict[str, list[Line]] | Row) -> None: ...

    assert {"a": [{"price": 3}, {"price": 4}]} in forms(Till, {"a": [Line(3), Line(4)]})
    assert {"a": [{"price": 3}, {"price": 4}]} not in forms(Till, {"a": [Line(3), Line(4, 1)]})
    assert [3] in forms(Till, Row(3)) and [3] not in forms(Till, Row(3, 1))
