# mypy: ignore-errors
"""An application with every kind of state that a module can hold."""

import abc
import contextlib
import copy
import csv
import ctypes
import dataclasses
import decimal
import enum
import functools
import hashlib
import heapq
import importlib
import io
import itertools
import logging
import pathlib
import queue
import random
import string
import sys
import threading
import types
from collections import ChainMap, Counter, OrderedDict, defaultdict, deque
from typing import ClassVar, NamedTuple
from urllib.parse import urlparse

import msgspec
import pydantic

from epochwright import Abort, Entity

USED_BY_SCRIPTS = (Abort, copy, heapq)


class Plain:
    count, shared, __registry__, __instance__ = 0, [], [], None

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


@functools.cache
def stock(item="hat"):
    return {"left": 2, "sizes": [{"s"}], "slotted": Slotted(), "settings": Settings()}


@functools.lru_cache(1)
def made(code):
    return eval(code)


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


@functools.lru_cache(3)
def price(item):
    return item


@functools.singledispatch
def shown(value):
    return str(value)


@contextlib.contextmanager
def tracing():
    yield


@tracing()
def traced(): ...


class Rule(abc.ABC): ...  # noqa: B024


class Settings:
    @functools.cached_property
    def total(self):
        return 5

    @functools.cached_property
    def stock(self):
        return {"left": self.total}


Rights = enum.Flag("Rights", "READ WRITE")
SETTINGS, FOLDER, CONTEXT = Settings(), pathlib.PurePath("a/b"), decimal.Context()
LOCK, EVENT, WAITING = threading.Lock(), threading.Event(), queue.Queue()
HASH, SIMPLE, TEXT = hashlib.sha256(), queue.SimpleQueue(), io.StringIO()
LAYERS, VIEW = ChainMap({"a": 1}), memoryview(bytearray(1))
C_NUMBER, RLOCK = ctypes.c_int(), threading.RLock()
READER, RECORDS = csv.reader(["a", "b"]), csv.DictReader(["a", "b"], ["name"])
BEHIND = {"a": 1}
SHOWN, HIDDEN = types.MappingProxyType(BEHIND), types.MappingProxyType({"a": []})
SHOPS = [types.SimpleNamespace(value=n) for n in range(300)]
QUEUES = [OrderedDict(size=n) for n in range(300)]
TABLE, NESTED, HEAP, NUMBERS = {"a": 1, "b": 2}, ({"rows": []},), [1, 2], {8, 1, 1024, 65}
RATES = defaultdict(int, gone=0, a=50, b=30, c=20)
del RATES["gone"]
RECENT, COUNTS, QUEUE, BYTES = OrderedDict(a=1, b=2), Counter("a"), deque(range(200)), bytearray(3)
PLAIN, SLOTTED, STRUCT, MODEL = Plain(), Slotted(), Struct(), Model()
SPACE, LOCAL, DICE = types.SimpleNamespace(value=1), threading.local(), random.Random(1)
TICKETS, next_ticket = itertools.count(), itertools.count().__next__
COUNT, TAXES, PLUGINS = 0, {}, {}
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
