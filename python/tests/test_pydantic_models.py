# mypy: ignore-errors
"""Pydantic's models work as they do elsewhere, in the kit and on a cluster."""

import json
import urllib.request
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import Annotated, Any, Generic, Literal, TypeVar

import pytest
from openapi_spec_validator import validate
from pydantic import (
    AliasChoices,
    AliasPath,
    BaseModel,
    ConfigDict,
    Field,
    PositiveInt,
    RootModel,
    create_model,
)
from pydantic.alias_generators import to_camel

from cluster import run, up
from epochwright import Aborted, Client, Entity, Rejected
from epochwright._collisions import huge_decimal_finder
from epochwright._declared import Declared
from epochwright.testing import Kit


class Card(BaseModel):
    kind: Literal["card"] = "card"
    number: str = Field(pattern=r"^\d+$")


class Cash(BaseModel):
    kind: Literal["cash"] = "cash"


class Order(BaseModel):
    model_config = ConfigDict(strict=True, extra="forbid", alias_generator=to_camel)
    unit_price: Decimal = Field(gt=0)
    paid_at: datetime | None = None
    seats: set[str] = set()
    notes: list[str] = []
    parts: tuple["Order", ...] = ()
    token: bytes = b""


class Gift(Order):
    to: str = "bo"


class Sizes(RootModel[list[PositiveInt]]): ...


BLANK = Order(unitPrice=Decimal(1))


class Shop(Entity):
    order: Order = BLANK
    payments: list[Annotated[Card | Cash, Field(discriminator="kind")]] = []

    def place(self, order: Order = BLANK) -> Order:
        order.notes.append("placed")
        self.order = order
        return order

    def forward(self, order: Order) -> Order:
        return Shop("other").place(order)

    def give(self) -> None:
        Shop("other").place(Gift(unitPrice=Decimal(1)))

    def given(self, order: Order) -> list[str]:
        return sorted(order.model_dump(exclude_unset=True))

    def reprice(self, price: Decimal) -> None:
        self.order.unit_price = price

    def pay(self, by: Annotated[Card | Cash, Field(discriminator="kind")]) -> list[Card | Cash]:
        self.payments.append(by)
        return self.payments

    def total(self, sizes: Sizes) -> int:
        self.emit("orders", self.order)
        return sum(sizes.root)

    def get(self) -> Order:
        return self.order


def test_a_model_travels_and_is_stored_whole():
    shop = (kit := Kit(Shop)).entity(Shop, "a")
    paid = datetime(2030, 1, 1, tzinfo=timezone(timedelta(hours=9)))
    order = Order(
        unitPrice=Decimal("1.50"), paidAt=paid, seats={"a", "b"}, parts=(BLANK,), token=b"abc"
    )
    placed = order.model_copy(update={"notes": ["placed"]})
    assert shop.forward(order) == kit.entity(Shop, "other").get() == placed
    assert shop.pay(Cash()) and shop.pay(Card(number="1")) == [Cash(), Card(number="1")]
    assert shop.total(Sizes([1, 2])) == 3
    assert kit.events("orders")[0].value["unitPrice"] == "1"
    assert [kit.entity("shop", key).place()["notes"] for key in "xy"] == [["placed"]] * 2


def test_a_callee_can_tell_which_members_were_given():
    assert Kit(Shop).entity(Shop, "a").given(BLANK) == ["unit_price"]


def test_a_change_in_place_is_validated_and_stored():
    shop = Kit(Shop).entity(Shop, "a")
    shop.reprice(Decimal(2))
    with pytest.raises(Aborted, match="bad_field.*unitPrice: Input should be greater than 0"):
        shop.reprice(Decimal(-1))
    assert shop.get().unit_price == 2


def test_what_a_subclass_adds_is_not_dropped_in_silence():
    with pytest.raises(Aborted, match="no place for `Gift.to`"):
        Kit(Shop).entity(Shop, "a").give()


APP = """
import enum
from epochwright import Entity
from pydantic import BaseModel, PositiveInt

Size = enum.Enum("Size", "SMALL LARGE")

class Line(BaseModel):
    count: PositiveInt
    size: Size
    note: str = ""

class Cart(Entity):
    lines: list[Line] = []
    debt: int = 0

    def add(self, line: Line, price: PositiveInt) -> list[Line]:
        self.lines.append(line)
        self.debt -= price
        return self.lines
"""


def test_on_a_cluster_and_through_upgrades(tmp_path: Path):
    (app := tmp_path / "app.py").write_text(APP)
    validate(document := json.loads(run("openapi", app).stdout))
    assert json.dumps(document["paths"]).count('"exclusiveMinimum": 0') >= 1
    assert document["components"]["schemas"]["Line"]["required"] == ["count", "size"]

    line = {"count": 1, "size": 1, "note": "aisle"}
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        cart = client.entity("cart", "a")
        assert cart.add(line=line, price=5) == [line]
        for bad in [{"line": line, "price": -5}, {"line": line | {"count": 0}, "price": 5}]:
            with pytest.raises(Rejected, match="bad_request.* 0"):
                cart.add(**bad)
        exported = run("export", app, "--dir", cluster.folder, "--entity", "cart").stdout
        assert json.loads(exported.splitlines()[0])["fields"]["lines"] == [line]

        for old, new, problem in [
            ("debt: int = 0", "debt: PositiveInt = 1", "a value > 0"),
            ('note: str = ""', "", "note"),
            ("SMALL LARGE", "LARGE SMALL", "SMALL"),
        ]:
            (changed := tmp_path / "changed.py").write_text(APP.replace(old, new))
            refused = run("upgrade", changed, "--dir", cluster.folder)
            assert refused.returncode != 0 and problem in refused.stderr, refused.stderr
        assert cart.add(line=line, price=5) == [line, line]


UNIONS = """
from typing import Literal
from pydantic import BaseModel
from epochwright import Entity

class Card(BaseModel):
    kind: Literal["card"] = "card"

class Bank(BaseModel):
    kind: Literal["bank"] = "bank"
    iban: str

class Customer(Entity):
    method: Card | Bank | None = None
    earlier: list[Card | Bank] = []

    def pay_by(self, method: Card | Bank) -> list[Card | Bank]:
        self.earlier += [self.method] if self.method else []
        self.method = method
        return self.earlier
"""


def test_a_field_may_be_a_union_of_models(tmp_path: Path):
    (app := tmp_path / "app.py").write_text(UNIONS)
    (changed := tmp_path / "changed.py").write_text(UNIONS.replace("iban: str", ""))
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        customer, bank = client.entity("customer", "a"), {"kind": "bank", "iban": "DE"}
        assert [customer.pay_by(method=it) for it in (bank, {"kind": "card"})] == [[], [bank]]
        refused = run("upgrade", changed, "--check", "--dir", cluster.folder)
        assert refused.returncode != 0 and "iban" in refused.stderr, refused.stderr


T = TypeVar("T")


class Page(BaseModel, Generic[T]):
    items: list[T]


class Shelf(Entity):
    def show(self, page: Page[Cash]) -> Page[Cash]:
        return Page(items=page.items)

    def count(self, page: Page[Cash]) -> int:
        return len(page.items)

    def pass_on(self, code: str) -> int:
        return Shelf("other").count(eval(code))


class Coins(Cash):
    count: int = 1


def test_only_for_a_client_may_a_generic_model_be_made_without_its_parameters():
    shelf = Kit(Shelf).entity(Shelf, "a")
    assert shelf.show(Page(items=[Cash()])).items == [Cash()]
    assert shelf.pass_on("Page[Cash](items=[Cash()])") == 1
    with pytest.raises(Aborted, match="exactly the declared classes"):
        shelf.pass_on("Page(items=[Cash()])")
    with pytest.raises(Aborted, match="would arrive as a"):
        shelf.pass_on("Page[Card](items=[])")
    with pytest.raises(Aborted, match="no place for `Coins.count`"):
        shelf.pass_on("Page(items=[Coins()])")


U = TypeVar("U")


class Price(BaseModel, Generic[T]):
    cents: int = 5


@pytest.mark.parametrize(
    ("made", "declared", "arrives"),
    [
        (Price[int], Price, True),
        (Price[int], Price[Any], True),
        (Price[int], Price[int | None], True),
        (Price[U], Price[Cash], True),
        (Price[object], Price[Cash], True),
        (Price[list[U]], Price[list[Cash]], True),
        (Price[Page[U]], Price[Page[Cash] | None], True),
        (Price[Card], Price[Cash], False),
        (Price[Card], Price[Cash | None], False),
        (Price[Card], Price[Cash] | Price[Card], False),
        (Price[Card], Price[Any] | Price[Card], False),
        (Price[list[Card]], Price[list[Cash]], False),
        (Price[Page[Card]], Price[Page[Cash]], False),
        (Price[Literal["EUR"]], Price[Literal["USD"]], False),
    ],
)
def test_a_clients_generic_model_arrives_unless_its_parameters_disagree(made, declared, arrives):
    class Till(Entity):
        def take(self, price: declared) -> int:
            return price.cents

        def give(self) -> declared:
            return made()

        def pass_on(self) -> int:
            return Till("b").take(made())

        def fetch(self) -> int:
            return Till("b").give().cents

    till = Kit(Till, compare_processes=False).entity(Till, "a")
    if arrives:
        assert till.take(made()) == till.give().cents == 5
    else:
        with pytest.raises(ValueError, match="would arrive as a"):
            till.take(made())
    for call in till.pass_on, till.fetch:
        with pytest.raises(Aborted, match="would arrive as a|exactly th"):
            call()


AMOUNTS = """
from decimal import Decimal
from pydantic import BaseModel
from epochwright import Entity

class Transfer(BaseModel):
    amounts: list[Decimal] = []
    rate: float = 0

class Wallet(Entity):
    def add(self, it: Transfer, fee: Decimal = Decimal(0)) -> list[Decimal]:
        return [*it.amounts, fee]
"""


def test_a_number_for_a_models_decimal_keeps_its_digits_or_is_refused(tmp_path: Path):
    def send(arguments):
        call = f'{{"entity": "wallet", "key": "a", "function": "add", "args": {arguments}}}'
        while True:
            with urllib.request.urlopen(f"{cluster.gateways[0]}/v1/batch", call.encode()) as line:
                if (reply := json.load(line))["outcome"] != "retry":
                    return reply.get("result") or reply["error"]["message"]

    (app := tmp_path / "app.py").write_text(AMOUNTS)
    long, exact = "1.234567890123456789", ["0.30000000000000004", "1" * 30, "19.99"]
    with up(app, tmp_path / "data") as cluster:
        for number in long, "98765432109876.54", "1e-400":
            assert "send it as a string" in send(f'{{"it": {{"amounts": [1, {number}]}}}}')
        members = f'"amounts": [{", ".join(exact)}, "{long}"], "rate": 0.1'
        assert "send it as a string" in send(f'{{"it": {{{members}}}, "fee": {long}}}')
        assert send(f'{{"it": {{{members}}}, "fee": "{long}"}}') == [*exact, long, long]


class Payout(BaseModel, alias_generator=to_camel, populate_by_name=True):
    net_amounts: list[Decimal]
    rate: float = 0


def test_long_strings_and_plain_floats_are_not_walked_for_that(monkeypatch):
    find = huge_decimal_finder(Declared("payout", Payout).hint)
    assert find(b'{"netAmounts": [98765432109876.54]}')
    monkeypatch.setattr("epochwright._collisions._types_at", None)
    assert not find(b'{"netAmounts": ["98765432109876.54"], "rate": 0.30000000000000004}')


def test_such_a_number_is_found_under_a_members_second_name():
    find = huge_decimal_finder(Declared("payout", Payout).hint)
    assert find(b'{"net_amounts": [98765432109876.54]}')
    amount = Field(validation_alias=AliasChoices("amount", "sum", AliasPath("sums", 0)))
    find = huge_decimal_finder(Declared("it", create_model("It", amount=(Decimal, amount))).hint)
    assert find(b'{"sum": 98765432109876.54}') and find(b'{"sums": [98765432109876.54]}')
