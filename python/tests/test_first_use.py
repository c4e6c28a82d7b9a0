"""A set-up on first use gives each call what plain Python gives, wherever it keeps its state.

Every place below is tried as the flag of a set-up, and as what that sets up.
"""

from pathlib import Path
from typing import Any

from cluster import up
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
