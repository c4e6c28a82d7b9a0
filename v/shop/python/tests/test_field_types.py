"""The types that an export gives to Parquet's columns."""

import enum
from datetime import datetime
from decimal import Decimal
from typing import Annotated, Any, Literal

import msgspec

from epochwright import Entity, SortedMap
from epochwright.testing import Kit


class Colour(enum.Enum):
    RED = "red"


class Row(Entity):
    flag: bool = False
    count: Annotated[int, msgspec.Meta(ge=0)] | None = None
    share: float = 0
    paid: datetime | None = None
    price: Decimal = Decimal(0)
    colour: Colour = Colour.RED
    level: Literal[1, 2] = 1
    either: int | str = 0
    anything: Any = None
    seats: SortedMap[int, str]


def test_each_field_is_described_by_its_declared_type() -> None:
    Kit(Row)
    assert Row._field_types == {
        "flag": "Boolean",
        "share": "Float",
        **dict.fromkeys(["count", "level"], "Integer"),
        **dict.fromkeys(["paid", "price", "colour"], "Text"),
        **dict.fromkeys(["either", "anything", "seats"], "Json"),
    }
