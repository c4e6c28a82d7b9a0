"""A set-up on first use gives each call what plain Python gives, wherever it keeps its state.

Every place below is tried as the flag of a set-up, and as what that sets up.
"""

import os
import signal
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from cluster import up, wait_until
from epochwright import Client

PRELUDE = """
import array, calendar, collections, contextlib, contextvars, dataclasses, decimal, difflib
import functools, hashlib, hmac, io, logging, queue, string, textwrap, threading, types, zlib
import attrs, msgspec, pydantic, urllib.parse
from dateutil import relativedelta, rrule
from epochwright import Entity

@dataclasses.dataclass(frozen=True)
class Row:
    n: int = 0

    @functools.cached_property
    def items(self): return []

class Model(pydantic.BaseModel, frozen=True):
    n: int = 0

class Struct(msgspec.Struct, frozen=True):
    n: int = 0

class Wrapper(textwrap.TextWrapper): ...

Attrs = attrs.make_class("Attrs", {"n": attrs.field(default=0)}, frozen=True, slots=True)
force = object.__setattr__

def table(make): return [make() for _ in range(300)]
def filled(): return [row := Row(), row.items][0]
"""
#: How each is made, changed and read.
PLACES = [
    ("[]", "IT.append(1)", "len(IT)"),
    ("table(Row)", "object.__setattr__(IT[7], 'n', IT[7].n + 1)", "IT[7].n"),
    ("table(Row)", "force(IT[7], 'n', IT[7].n + 1)", "IT[7].n"),
    ("table(Model)", "IT[7].__dict__['n'] += 1", "IT[7].n"),
    ("table(Attrs)", "force(IT[7], 'n', IT[7].n + 1)", "IT[7].n"),
    ("table(Struct)", "msgspec.structs.force_setattr(IT[7], 'n', IT[7].n + 1)", "IT[7].n"),
    ("Struct()", "msgspec.structs.force_setattr(IT, 'n', IT.n + 1)", "IT.n"),
    ("table(filled)", "IT[7].items.append(1)", "len(IT[7].items)"),
    ("hashlib.sha256()", "IT.update(b'salt')", "IT.hexdigest()"),
    ("hmac.new(b'', b'', 'md5')", "IT.update(b'salt')", "IT.hexdigest()"),
    ("zlib.compressobj()", "IT.compress(b'salt')", "IT.copy().flush()"),
    ("decimal.Context()", "IT.prec += 1", "IT.prec"),
    ("textwrap.TextWrapper()", "IT.width += 1", "IT.width"),
    ("Wrapper()", "IT.width += 1", "IT.width"),
    ("string.Template('')", "IT.template += 'a'", "IT.substitute()"),
    ("difflib.SequenceMatcher()", "IT.set_seq1(IT.a + 'a')", "IT.a"),
    ("contextvars.ContextVar('a', default=[])", "IT.get().append(1)", "len(IT.get())"),
    ("ValueError()", "IT.args += (1,)", "IT.args"),
    ("OSError(1, '')", "IT.errno += 1", "IT.errno"),
    ("memoryview(bytearray(1))", "IT[0] += 1", "IT[0]"),
    ("threading.Lock()", "IT.acquire(False)", "IT.locked()"),
    ("threading.Event()", "IT.set()", "IT.is_set()"),
    ("threading.Semaphore()", "IT.release()", "IT._value"),
    ("logging.NullHandler()", "IT.level += 1", "IT.level"),
    ("logging.getLogger('IT')", "IT.propagate = not IT.propagate", "IT.propagate"),
    ("logging.getLogger('IT')", "IT.level += 1", "IT.level"),
    ("relativedelta.relativedelta()", "IT.days += 1", "IT.days"),
    ("rrule.rruleset()", "IT.rdate(IT.count())", "len([*IT])"),
    ("urllib.parse.DefragResult([], '')", "IT.url.append(1)", "len(IT.url)"),
    ("io.StringIO()", "IT.write('a')", "IT.getvalue()"),
    ("queue.SimpleQueue()", "IT.put(1)", "IT.qsize()"),
]
SET_UP = """
FLAG = {flag[0]}
DATA = {data[0]}
FLAG_AT_FIRST = {flag[2]}

def use_NUMBER():
    if {flag[2]} == FLAG_AT_FIRST:
        {data[1]}
        {flag[1]}
    return repr({data[2]})

class TillNUMBER(Entity):
    def get_NUMBER(self) -> str:
        return use_NUMBER()
"""


def test_no_set_up_is_undone_in_part(tmp_path: Path) -> None:
    pairs = [pair for it in PLACES for pair in ((it, PLACES[0]), (PLACES[0], it))]
    source = PRELUDE
    for number, (flag, data) in enumerate(pairs):
        text = SET_UP.format(
            flag=[it.replace("IT", "FLAG") for it in flag],
            data=[it.replace("IT", "DATA") for it in data],
        )
        text = text.replace("FLAG", "FLAG_NUMBER").replace("DATA", "DATA_NUMBER")
        source += text.replace("NUMBER", str(number))
    plain: dict[str, Any] = {"__name__": __name__}
    exec(source, plain)
    (app := tmp_path / "app.py").write_text(source)
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        wrong = []
        for number, (flag, data) in enumerate(pairs):
            get = getattr(client.entity(f"till{number}", "a"), f"get_{number}")
            if [get() for _ in range(3)] != [plain[f"use_{number}"]()] * 3:
                wrong.append(f"{flag[1]} for {data[1]}")
        assert not wrong, "\n".join(wrong)


LIBRARY = """
import functools

HOOKS = []

def once(function):
    is_done = False

    @functools.wraps(function)
    def call():
        nonlocal is_done
        if not is_done:
            is_done = True
            function()

    return call
"""
LATE = """
import threading
LOCAL = threading.local()
"""
#: Each defines `set_up`, which adds 19 to the taxes on its first call.
SET_UPS = {
    "a library's decorator": """
        import kit
        @kit.once
        def set_up(): TAXES.append(19)
    """,
    "a library's list as the flag": """
        from kit import HOOKS
        def set_up():
            if not HOOKS: HOOKS.append(1); TAXES.append(19)
    """,
    "Python's list as the flag": """
        from sys import path
        def set_up():
            if "/plugins" not in path: path.append("/plugins"); TAXES.append(19)
    """,
    "a list in Python's module": """
        import sys
        def set_up():
            if "/plugins" not in sys.path: sys.path.append("/plugins"); TAXES.append(19)
    """,
    "a patched module": """
        def set_up():
            import json
            if not hasattr(json, "is_done"): setattr(json, "is_done", True); TAXES.append(19)
    """,
    "a class of Python": """
        def set_up():
            if not hasattr(logging.Filter, "is_done"): logging.Filter.is_done = 1; TAXES.append(19)
    """,
    "a replaced function": """
        def set_up():
            if logging.shutdown is not print: logging.shutdown = print; TAXES.append(19)
    """,
    "a dict in Python's module": """
        import html.entities
        def set_up():
            if "vat" not in html.entities.html5: html.entities.html5["vat"] = ""; TAXES.append(19)
    """,
    "a computed import of a library": """
        import kit
        from importlib import import_module as get
        def set_up():
            if not (hooks := get("kit").HOOKS): hooks.append(1); TAXES.append(19)
    """,
    "a new subclass": """
        class Rule: ...
        def set_up():
            if not FLAG: FLAG.append(type("Vat", (Rule,), {}))
            TAXES[:] = [19 for _ in Rule.__subclasses__()]
    """,
    "a class that a helper marks": """
        def mark(it): it.is_done = True
        def set_up():
            if not hasattr(logging.Filter, "is_done"): mark(logging.Filter); TAXES.append(19)
    """,
    "an abstract base, before a call that needs it too": """
        import abc
        class Rule(abc.ABC): ...
        def fill():
            if not issubclass(int, Rule): Rule.register(int); TAXES.append(19)
        class Office(Entity):
            def vat(self) -> int: fill(); return sum(TAXES)
        def set_up():
            fill()
            assert Till("a").vat() == 19 and all(Office(key).vat() == 19 for key in "abcdef")
    """,
    "loguru": """
        from loguru import logger
        def set_up():
            if not FLAG: FLAG.append(logger.add(lambda _: None))
            TAXES[:] = [18 + FLAG[0]]
    """,
    "loguru in a helper": """
        from loguru import logger
        def quiet(it): it.remove(0)
        def set_up():
            if not FLAG: quiet(logger); FLAG.append(1); TAXES.append(19)
    """,
    "a special name": """
        class Rates:
            __instance__ = None
        def set_up():
            if not Rates.__instance__: Rates.__instance__ = Rates(); TAXES.append(19)
    """,
    "an enum's new member": """
        import enum
        class Rate(enum.IntEnum):
            NONE = 0
            @classmethod
            def _missing_(cls, value):
                TAXES.append(value)
                return cls._value2member_map_.setdefault(value, int.__new__(cls, value))
        def set_up(): Rate(19)
    """,
    "a closure under two names": """
        def make(done):
            return lambda: done.empty() and (done.put(1), fill())
        def fill(): TAXES.append(19)
        prepare = make(queue.SimpleQueue())
        STEPS = [prepare]
        def set_up(): STEPS[0]()
        class Other(Entity):
            def other(self) -> None: prepare()
    """,
    "a large table of functions": """
        DONE = queue.SimpleQueue()
        def prepare():
            if DONE.empty(): DONE.put(1); TAXES.append(19)
        STEPS = [prepare, *[lambda: None] * 300]
        def set_up(): STEPS[0]()
        class Other(Entity):
            def other(self) -> None: prepare()
    """,
    "a late module's local": """
        def set_up():
            local = load("late").LOCAL
            if not hasattr(local, "is_done"): local.is_done = True; TAXES.append(19)
    """,
    "a logger that no module holds": """
        def set_up():
            log = logging.getLogger("shop")
            if not getattr(log, "is_done", False): log.is_done = True; TAXES.append(19)
    """,
    "the root logger": """
        def set_up():
            log = logging.getLogger()
            if not hasattr(log, "is_done"): setattr(log, "is_done", True); TAXES.append(19)
    """,
    "one of many loggers": """
        def set_up():
            log = [logging.getLogger(f"till.{n}") for n in range(300)][-1]
            if not hasattr(log, "is_done"): log.is_done = True; TAXES.append(19)
    """,
    "a callee's import that sets up too": """
        def fill():
            if not FLAG: FLAG.append(1); TAXES.append(19)
        def set_up(): fill(); Loader("b").load() + Loader("a").load()
        class Loader(Entity):
            def load(self) -> str: return load("plugin").__name__
    """,
    "an import that sets up too": """
        def fill():
            if not FLAG: FLAG.append(1); TAXES.append(19)
        def set_up(): fill(); load("plugin")
    """,
}
SHOP = """
import importlib, logging, queue
from epochwright import Entity

FLAG, TAXES = [], []

def take_all_modules_into_the_version(name): importlib.import_module(name)

def load(name):
    exec(f"import {name} as it", found := {})
    return found["it"]

class Till(Entity):
    def gross(self) -> int:
        set_up()
        return 100 + sum(TAXES)

    def vat(self) -> int:
        fill()
        return sum(TAXES)
"""


def three_calls(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, set_up: str) -> list[int]:
    (libraries := tmp_path / "site-packages").mkdir()
    (libraries / "kit.py").write_text(LIBRARY)
    monkeypatch.setenv("PYTHONPATH", str(libraries), prepend=os.pathsep)
    (folder := tmp_path / "shop").mkdir()
    (folder / "late.py").write_text(LATE)
    (folder / "plugin.py").write_text("import app\napp.fill()" if 'plugin"' in set_up else "")
    (app := folder / "app.py").write_text(SHOP + textwrap.dedent(set_up))
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        return [client.entity("till", "a").gross() for _ in range(3)]


@pytest.mark.parametrize("name", SET_UPS)
def test_nor_is_one_that_is_hard_to_follow(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    assert three_calls(tmp_path, monkeypatch, SET_UPS[name]) == [119] * 3


FROZEN = """
def mark(it): it.is_done = True
def freeze(it): it.sys.modules["signal"].raise_signal(19)
def set_up():
    if not hasattr(logging.Filter, "is_done"):
        mark(logging.Filter); TAXES.append(19); freeze(logging)
"""


def test_nor_is_one_during_which_its_worker_is_frozen(tmp_path: Path) -> None:
    (app := tmp_path / "app.py").write_text(SHOP + FROZEN)
    with (
        ThreadPoolExecutor() as pool,
        up(app, tmp_path / "data", workers=1) as cluster,
        Client(cluster.gateways, timeout=120) as client,
    ):
        calls = pool.submit(lambda: [client.entity("till", "a").gross() for _ in range(3)])
        status = Path(f"/proc/{cluster.node('worker-0')['pid']}/status")
        wait_until(lambda: "(stopped)" in status.read_text() or calls.done())
        time.sleep(0.6)
        cluster.signal("worker-0", signal.SIGCONT)
        assert calls.result() == [119] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W118: a trial adds to it again")
def test_nor_is_one_whose_helper_adds_to_a_class_of_python(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_up = """
        def add(it): it.vat = getattr(it, "vat", 0) + 19
        def set_up():
            if not FLAG: FLAG.append(1); add(logging.Filter)
            TAXES[:] = [logging.Filter.vat]
    """
    assert three_calls(tmp_path, monkeypatch, set_up) == [119] * 3
