"""What an upgrade takes for an edit of a conversion, or for a change of a type."""

import sys
from pathlib import Path
from types import ModuleType
from typing import Any

import pytest

from epochwright import _caches
from epochwright._outline import outline

SOURCE = '''
import dataclasses, enum, functools, logging, re, threading
from decimal import Decimal
from typing import Annotated
import attrs, msgspec, pydantic
import rates
from epochwright import Value

LOG, LOCK, WORD = logging.getLogger("a"), threading.Lock(), re.compile("a1")
TABLE = {"gold": [Decimal("2")], "tin": {3}}
UNUSED = 4

class Status(enum.Enum):
    PAID = 40
    VOID = 41

class Part(Value):
    n: int = 5
    def doubled(self): return self.n * 6
    def halved(self): return self.n / 7

@dataclasses.dataclass
class Checked:
    n: Annotated[int, msgspec.Meta(ge=8, description="words")]
    def __post_init__(self): self.check()
    def check(self): assert self.n > 9

@attrs.define
class Converted:
    n: int = attrs.field(converter=lambda it: it + 10)
    more: list[int] = attrs.Factory(lambda: [11])

class Model(pydantic.BaseModel, str_max_length=12):
    text: Annotated[str, pydantic.AfterValidator(lambda it: it[:13])]
    note: str = pydantic.Field("x", description="words")
    data: bytes = b""
    @pydantic.field_validator("text")
    @classmethod
    def cut(cls, it): return it[:UNUSED_BY_CONVERSION]

UNUSED_BY_CONVERSION = 14

class Old(Value):
    parts: tuple[Part, ...]
    others: tuple[Checked, Converted, Model]

@functools.cache
def cached(n): return n + 15

def scaled(by):
    return lambda n, more=16: n * by + more

tripled = scaled(17)

class Fees:
    def usual(self): return 22

fee = Fees().usual

class Between(pydantic.BaseModel):
    n: Annotated[int, pydantic.AfterValidator(lambda it: it + 24)]
    @pydantic.field_validator("n")
    @classmethod
    def raised(cls, it): return it + 25

@functools.singledispatch
def shown(it): pass

shown.register(int, lambda it: it - 23)

def convert(old: Old) -> Status:
    """Its own words."""
    import later
    LOG, LOCK, WORD, TABLE, rates.PER_DOLLAR, later.rate(), fee(), shown(1), Between(n=1)
    return Status(sum(cached(tripled(it.doubled())) for it in old.parts) > 18)
'''
OTHERS = {"rates": "PER_DOLLAR = 19\nPER_EURO = 20", "later": "def rate(): return 21"}


@pytest.fixture
def changes(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> object:
    def described(main: str, source: str, old: str, new: str) -> str:
        for name, text in (OTHERS | {main: source}).items():
            monkeypatch.setitem(sys.modules, name, module := ModuleType(name))
            module.__file__ = str(tmp_path / f"{name}.py")
            exec(compile(text.replace(old, new), module.__file__, "exec"), vars(module))
        return outline({"": module.Old}, module.convert)

    def differ(old: str, new: str, source: str = SOURCE) -> bool:
        assert any(old in it for it in (source, *OTHERS.values())), old
        return described("first", source, "", "") != described("second", source, old, new)

    return differ


def test_an_edit_of_anything_that_reads_a_stored_value_is_seen(changes: Any) -> None:
    numbers = '"a1', '("2', "{3", "= 40", "= 5", "* 6", "ge=8", "> 9", "+ 10", "[11", "=12", ":13"
    for number in (
        *numbers,
        "= 14",
        "+ 15",
        "=16",
        "(17",
        "> 18",
        "= 19",
        "return 21",
        "return 22",
        "- 23",
        "+ 24",
        "+ 25",
    ):
        assert changes(number, number + "0"), number
    assert changes("data: bytes", "data: pydantic.Base64Bytes")
    assert changes("=12", "=12, extra='allow'")


HELD = """
import enum, functools, types
import rates

class Old(enum.Enum):
    A = 0

class Coin(enum.Enum):
    EUR = "eur", 100
    def __new__(cls, code, cents):
        it = object.__new__(cls)
        it._value_, it.cents = code, cents
        return it

class Times:
    def __init__(self, function, by): functools.update_wrapper(self, function); self.by = by
    def __call__(self): return self.__wrapped__() * self.by + 4

FEES, CODES = types.MappingProxyType({"usual": 2}), {"gold": 3}.values()
scaled = Times(lambda: 1, by=5)

@functools.cache
def as_in_a_file(): return vars(rates)["PER_" + WHICH.pop()]

WHICH = ["EURO"]
as_in_a_file()

def convert(old: Old): return Coin(old).cents, FEES, CODES, scaled(), as_in_a_file()
"""


@pytest.mark.parametrize("number", ['", 100', '": 2', '": 3', "+ 4", "by=5", "= 20"])
def test_no_object_hides_what_it_holds(changes: Any, number: str) -> None:
    _caches.install()
    assert changes(number, number + "0", HELD)
    assert not changes(number, number, HELD)


def test_what_a_library_has_cached_does_not_count(changes: Any) -> None:
    _caches.install()
    source = HELD + "import html\nscaled = functools.cache(html.escape)\nscaled('warm')"
    assert not changes("warm", "hot", source)


def test_other_edits_are_not(changes: Any) -> None:
    for number in ("UNUSED = 4", "/ 7", "= 20"):
        assert not changes(number, number + "0"), number
    assert not changes("words", "other words")
    assert not changes("    import later\n", "\n    # A comment.\n    import later\n")
