"""An upgrade does not let a stored value pass to another class of a Pydantic union."""

import re
from pathlib import Path

from cluster import up
from epochwright import Client
from test_upgraded_values import Files

HEAD = """
from enum import IntEnum
from typing import Annotated, Literal
from pydantic import BaseModel, Field
from epochwright import Entity, field
"""
NO_TAGS = "without tags in a union"


def models(union: str, **members: str) -> str:
    classes = (f"class {name}(BaseModel): {it}\n" for name, it in members.items())
    return "".join(classes) + f"T = {union}\n"


def tagged(a: str, b: str, union: str = "A | B") -> str:
    return models(union, A=f"kind: Literal[{a}]", B=f"kind: Literal[{b}]", C="kind: Literal['c']")


def enums(a: str) -> str:
    return f"class A(IntEnum): {a}\nclass B(IntEnum): ONE = 1\nT = A | B\n"


def at_least(least: int) -> str:
    return models("A | B", A=f"cents: Annotated[int, Field(ge={least})]", B=CENTS)


CENTS, NEEDED, OPTIONAL = "cents: int", "cents: int; why: str", "cents: int; why: str = ''"
TAG = "cents: int; kind: Literal['{0}'] = '{0}'"
FLOATS = {"A": "cents: float | None = None", "B": "cents: float"}

#: Types, a value that is a `B`, a change that would make it an `A`, and why that is refused.
CASES = [
    (
        models("A | B", A=NEEDED, B=CENTS),
        "B(cents=5)",
        models("A | B", A=OPTIONAL, B=CENTS),
        NO_TAGS,
    ),
    (models("A | B", A=NEEDED, B=CENTS), "B(cents=5)", models("A", A=OPTIONAL), NO_TAGS),
    (models("B | A", A=CENTS, B=CENTS), "B(cents=5)", models("A | B", A=CENTS, B=CENTS), NO_TAGS),
    (models("B", B=CENTS), "B(cents=5)", models("A | B", A=CENTS, B=CENTS), NO_TAGS),
    (models("B", **FLOATS), "B(cents=1.5)", models("A | B", **FLOATS), NO_TAGS),
    (
        models("B", B=CENTS),
        "B(cents=5)",
        models("A | B", A=TAG.format("a"), B=TAG.format("b")),
        NO_TAGS,
    ),
    (enums("SEVEN = 7"), "B.ONE", enums("SEVEN = 7; PART = 1"), NO_TAGS),
    (at_least(9), "B(cents=5)", at_least(0), ".cents` has other code, constraints"),
    (tagged("'a'", "'b'"), "B(kind='b')", tagged("'b'", "'a'"), "(a model), and is now `A"),
]
FIRST = [case[0] for case in CASES]


def application(types: list[str]) -> str:
    """Each case has an entity type, and its own names for its classes."""
    sources = (
        f"{own}class Line(BaseModel): what: T\n"
        "class Thing(Entity):\n    lines: list[Line] = []\n"
        f"    def write(self) -> None: self.lines = [Line(what={case[1]})]\n"
        for own, case in zip(types, CASES, strict=True)
    )
    names = r"\b([ABCT]|Line|Thing)\b"
    return HEAD + "".join(re.sub(names, rf"\g<1>{at}", it) for at, it in enumerate(sources))


def test_a_value_in_a_union_is_not_read_as_another_class(tmp_path: Path) -> None:
    files = Files(tmp_path)
    with (
        up(files.make(application(FIRST)), files.data) as cluster,
        Client(cluster.gateways) as client,
    ):
        for number in range(len(CASES)):
            client.entity(f"thing{number}", "a").write()
        for at, (_, _, harmful, reason) in enumerate(CASES):
            refusal = files.upgrade(
                application([*FIRST[:at], harmful, *FIRST[at + 1 :]]), "--check"
            )
            assert f"`thing{at}/a`" in refusal and reason in refusal, harmful
            assert reason != NO_TAGS or "same_types_as" not in refusal
        grown = tagged("'a', 'aa'", "'b'", "C | B | A").replace("['b']", "['b']; note: str = ''")
        assert not files.upgrade(application([*FIRST[:-1], grown]), "--check")


UNTAGGED = """
class {0}Refund(BaseModel): cents: int; why: str
class {0}Payment(BaseModel): cents: int
"""
THING = """
class Thing(Entity):
    line: {} = field(None{})
    def write(self) -> None: self.line = Payment(cents=5)
    def show(self) -> str: return repr(self.line)
"""
TAGGED = """
class Refund(BaseModel): kind: Literal["refund"] = "refund"; cents: int; why: str
class Payment(BaseModel): kind: Literal["payment"] = "payment"; cents: int

def with_tags(old: OldRefund | OldPayment | None) -> Refund | Payment | None:
    return old and (Refund if isinstance(old, OldRefund) else Payment)(**dict(old))
"""


def test_a_union_gets_tags_through_a_conversion(tmp_path: Path) -> None:
    files, union = Files(tmp_path), "Refund | Payment | None"
    first = files.make(HEAD + UNTAGGED.format("") + THING.format(union, ""))
    second = HEAD + UNTAGGED.format("Old") + TAGGED + THING.format(union, ", convert=[with_tags]")
    with up(first, files.data) as cluster, Client(cluster.gateways) as client:
        thing = client.entity("thing", "a")
        thing.write()
        assert NO_TAGS in files.upgrade(second.replace("why: str", "why: str = ''", 1), "--check")
        assert not files.upgrade(second)
        assert thing.show() == "Payment(kind='payment', cents=5)"
        assert not files.upgrade(second + "__version__ = '3'", "--check")
