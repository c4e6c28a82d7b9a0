"""An upgrade does not let a stored value pass to another class of a Pydantic union."""

import re
from pathlib import Path

import pytest

from cluster import up
from epochwright import Client
from test_upgraded_values import Files

HEAD = """
from enum import IntEnum
from typing import Annotated, Literal
from pydantic import BaseModel, Field
from epochwright import Entity
"""
#: With this, an application writes the checkpoints of the releases that recorded no alternatives.
WITHOUT_ALTERNATIVES = "import epochwright._shape\nepochwright._shape.alternative = lambda *_: {}\n"


def models(union: str, **members: str) -> str:
    classes = (f"class {name}(BaseModel): {it}\n" for name, it in members.items())
    return "".join(classes) + f"T = {union}\n"


def tagged(a: str, b: str, union: str = "A | B") -> str:
    return models(union, A=f"kind: Literal[{a}]", B=f"kind: Literal[{b}]")


def enums(a: str) -> str:
    return f"class A(IntEnum): {a}\nclass B(IntEnum): ONE = 1\nT = A | B\n"


CENTS, NEEDED, OPTIONAL = "cents: int", "cents: int; why: str", "cents: int; why: str = ''"

#: Types, and a value that is a `B`. Then harmless changes, and ones that would make it an `A`.
CASES = [
    (
        models("A | B", A=NEEDED, B=CENTS),
        "B(cents=5)",
        [
            models("B | A", A=OPTIONAL, B=CENTS + "; note: str = ''"),
            models("A | C | None", A=NEEDED, C=CENTS),
        ],
        [models("A | B", A=OPTIONAL, B=CENTS), models("A", A=OPTIONAL)],
    ),
    (
        models("B", B=CENTS),
        "B(cents=5)",
        [models("B | A", A=CENTS, B=CENTS), models("A | B", A="cents: list[int]", B=CENTS)],
        [models("A | B", A=CENTS, B=CENTS)],
    ),
    (
        tagged("'a'", "'b'"),
        "B(kind='b')",
        [tagged("'c'", "'b', 'a'"), tagged("'a'", "'b'", "B | A")],
        [tagged("'b'", "'a'")],
    ),
    (
        enums("SEVEN = 7"),
        "B.ONE",
        [enums("SEVEN = 7; TWO = 2"), enums("SEVEN = 8")],
        [enums("SEVEN = 7; PART = 1")],
    ),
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
    earlier = files.make(WITHOUT_ALTERNATIVES + application(FIRST))
    with up(earlier, files.data) as cluster, Client(cluster.gateways) as client:
        for number in range(len(CASES)):
            client.entity(f"thing{number}", "a").write()
        assert not files.upgrade(application(FIRST))
        for harmless in zip(*(case[2] for case in CASES), strict=True):
            assert not files.upgrade(application([*harmless]), "--check")
        for at, case in enumerate(CASES):
            for harmful in case[3]:
                changed = application([*FIRST[:at], harmful, *FIRST[at + 1 :]])
                refusal = files.upgrade(changed, "--check")
                assert f"a stored `B{at}` would be read as `A{at}`" in refusal, harmful


PICKED = """
from typing import Annotated
from pydantic import BaseModel, BeforeValidator, field_validator, model_validator
from epochwright import Entity

class A(BaseModel): cents: int
class B(BaseModel): cents: int

class ByField(BaseModel):
    what: {union}
    @field_validator("what", mode="before")
    @classmethod
    def pick(cls, it): return B.model_validate(it)

class ByModel(BaseModel):
    what: list[{union}]
    @model_validator(mode="before")
    @classmethod
    def pick(cls, it): return {{"what": [*map(B.model_validate, it["what"])]}}

class ByNote(BaseModel):
    what: list[Annotated[{union}, BeforeValidator(lambda it: B.model_validate(it))]]

class Unpicked(BaseModel):
    what: {unpicked}
    note: str = ""
    @field_validator("note", mode="before")
    @classmethod
    def keep(cls, it): return it

class Thing(Entity):
    lines: tuple[ByField, ByModel, ByNote, Unpicked] | None = None
    def write(self) -> None:
        b = B(cents=5)
        self.lines = ByField(what=b), ByModel(what=[b]), ByNote(what=[b]), Unpicked(what=b)
"""


def test_a_union_may_change_if_a_validator_around_it_picks_the_class(tmp_path: Path) -> None:
    files = Files(tmp_path)
    first = files.make(PICKED.format(union="B | A", unpicked="B | A"))
    with up(first, files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").write()
        assert not files.upgrade(PICKED.format(union="A | B", unpicked="B | A"), "--check")
        refusal = files.upgrade(PICKED.format(union="A | B", unpicked="A | B"), "--check")
        assert "a stored `B` would be read as `A`" in refusal


def test_a_stored_none_is_of_no_class(tmp_path: Path) -> None:
    def version(a: str, b: str) -> str:
        return (
            f"{HEAD}from pydantic import model_validator\n"
            "keep = model_validator(mode='before')(classmethod(lambda cls, it: it))\n"
            + models("A | B | None", A=CENTS + a, B=NEEDED + b)
            + "class Line(BaseModel): what: T\n"
            "class Thing(Entity):\n    lines: list[Line] = []\n"
            "    def write(self) -> None: self.lines = [Line(what=None)]\n"
        )

    files = Files(tmp_path)
    first = files.make(version("; check = keep", ""))
    with up(first, files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").write()
        assert not files.upgrade(version("", "; check = keep"), "--check")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W149: no shape has constraints")
def test_a_constraint_does_not_pass_a_value_to_another_class(tmp_path: Path) -> None:
    def version(least: int) -> str:
        types = models("A | B", A=f"cents: Annotated[int, Field(ge={least})]", B=CENTS)
        return application([types, *FIRST[1:]])

    files = Files(tmp_path)
    with up(files.make(version(9)), files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing0", "a").write()
        assert files.upgrade(version(0), "--check")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W158: no `float` fits exactly")
def test_a_value_does_not_pass_to_a_class_whose_member_is_optional(tmp_path: Path) -> None:
    def version(union: str) -> str:
        types = models(union, A="cents: float | None = None", B="cents: float")
        return application([types, *FIRST[1:]])

    files = Files(tmp_path)
    with up(files.make(version("B")), files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing0", "a").write()
        assert files.upgrade(version("A | B"), "--check")
