# mypy: ignore-errors
"""An application with every kind of state that a module can hold."""

import dataclasses
import enum
import functools
import heapq
import importlib
import itertools
import logging
import random
import string
import sys
import threading
import types
from collections import Counter, OrderedDict, defaultdict, deque
from typing import ClassVar, NamedTuple
from urllib.parse import urlparse

import msgspec
import pydantic

from epochwright import Abort, Entity

USED_BY_SCRIPTS = (Abort, heapq)


class Plain:
    count, shared, __registry__ = 0, [], []

    def __init__(self):
        self.value = 1

    @functools.cached_property
    def loaded(self):
        return []


@dataclasses.dataclass(slots=True)
class Slotted:
    value: int = 1


class Struct(msgspec.Struct):
    value: int = 1


class Model(pydantic.BaseModel, validate_assignment=True):
    value: int = 1


class Greeting(string.Template):
    def prepare(self):
        self.is_prepared = True


def draw(numbers=itertools.count()):  # noqa: B008
    return next(numbers)


class Line(NamedTuple):
    cents: int


class Tier(enum.Enum):
    GOLD = []

    @enum.property
    def label(self):
        return self.name


@functools.cache
def loaded():
    return []


def default(items=[]):  # noqa: B006
    return items


def counter(total=0):
    def add(amount):
        nonlocal total
        total += amount
        return total

    return add


def lazy(name="late"):
    return importlib.import_module(name)


def gross(net):
    if not getattr(gross, "is_filled", False):
        TAXES["vat"] = 19
        gross.is_filled = True
    return net + TAXES.get("vat", 0)


TABLE, NESTED, HEAP, NUMBERS = {"a": 1, "b": 2}, ({"rows": []},), [1, 2], {8, 1, 1024, 65}
RATES = defaultdict(int, gone=0, a=50, b=30, c=20)
del RATES["gone"]
RECENT, COUNTS, QUEUE, BYTES = OrderedDict(a=1, b=2), Counter("a"), deque(range(200)), bytearray(3)
PLAIN, SLOTTED, STRUCT, MODEL = Plain(), Slotted(), Struct(), Model()
SPACE, LOCAL, DICE = types.SimpleNamespace(value=1), threading.local(), random.Random(1)
TICKETS, next_ticket = itertools.count(), itertools.count().__next__
COUNT, NOTHING, TAXES, PLUGINS = 0, None, {}, {}
ZONES = defaultdict(list, {n: [n] for n in range(300)})
GREETING, LOG = Greeting(""), logging.getLogger("shop")
FEES = [defaultdict(int, de=n) for n in range(300)]
HOME, PYTHON = urlparse("/shop"), sys.version_info
ROWS = [{"price": n} for n in range(5000)]
count, append = counter(), [].append
assert loaded() == PLAIN.loaded


class Script(Entity):
    SHARED: ClassVar[list[int]] = []

    def run(self, code: str, show: str) -> str:
        exec(code, globals(), {"self": self})
        return repr(eval(show))

    def _default(self, items=[]):  # noqa: B006
        return items
