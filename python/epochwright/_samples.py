"""Runs a conversion on made-up values, so that an upgrade can tell whether it was edited."""

import contextlib
import hashlib
import io
import itertools
import logging
import sys
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from types import FunctionType
from typing import Any
from uuid import UUID

import msgspec
from msgspec import inspect as kinds

from . import _native, _pydantic, _stored
from ._hashing import type_info
from ._json import for_export

_NUMBERS = (1, 2, 3, 7, 100, 250, 1999, 12345)
_TEXTS = ("12", "12.50", "A-12", "Ada Lovelace", "a,b", "2030-01-02", "ada@example.com", " x:Y ")
_MAX_OWN_SAMPLES = 24
_MAX_DEPTH = 5
#: A sample is left out if its conversion runs more lines, since it may never end on such a value.
_MAX_LINES = 20_000


class _TooLong(BaseException):
    pass


def converted(conversion: Callable[[Any], Any], old_type: Any) -> dict[str, msgspec.Raw]:
    """The JSON of each sample's result, by the sample's hash. One that fails is left out."""
    results, kind = {}, type_info(old_type)
    sources: list[Iterator[Any]] = [*map(itertools.count, range(len(_NUMBERS)))]
    sources += (itertools.repeat((it,)) for it in _named_values(conversion))
    with _without_output():
        for source in sources:
            with contextlib.suppress(BaseException):
                json = msgspec.json.encode(_sample(kind, source, 0))
                name = hashlib.blake2b(json, digest_size=4).hexdigest()
                results[name] = msgspec.Raw(_native.call_isolated(_run, conversion, old_type, json))
    return results


def _run(conversion: Callable[[Any], Any], old_type: Any, json: bytes) -> bytes:
    lines, tracer = itertools.count(), sys.gettrace()

    def count_line(*_: object) -> Any:
        if next(lines) > _MAX_LINES and _native.is_running():
            raise _TooLong
        return count_line

    sys.settrace(count_line)
    try:
        result = conversion(msgspec.json.decode(json, type=old_type, dec_hook=_pydantic.decode))
    finally:
        sys.settrace(tracer)
    if len(_stored.encode(result)) > 1024:
        raise _TooLong
    return for_export(result)


@contextlib.contextmanager
def _without_output() -> Iterator[None]:
    level = logging.root.manager.disable
    logging.disable()
    with contextlib.redirect_stdout(io.StringIO()), contextlib.redirect_stderr(io.StringIO()):
        yield
    logging.disable(level)


def _named_values(conversion: object) -> list[str | int]:
    """Its constants and its tables' keys, which may be all that it takes."""
    if not isinstance(conversion, FunctionType):
        return []
    code = conversion.__code__
    named: list[Any] = [*code.co_consts, *map(conversion.__globals__.get, code.co_names)]
    tables = (itertools.islice(it, 8) for it in named if type(it) in (dict, tuple, list))
    values = (it for it in itertools.chain(named, *tables) if type(it) in (str, int))
    # A large number could become an exponent or a length.
    small = (it for it in values if (len(it) < 40 if type(it) is str else abs(it) <= max(_NUMBERS)))
    return [*dict.fromkeys(small)][:_MAX_OWN_SAMPLES]


def _sample(kind: Any, source: Iterator[Any], depth: int) -> Any:
    """Plain data for this type. Each scalar takes from `source` a turn, or a value in a tuple."""

    def part(kind: kinds.Type) -> Any:
        return _sample(kind, source, depth + 1)

    count = range(2 if depth < 2 else depth < _MAX_DEPTH)
    match kind:
        case kinds.Metadata():
            return part(kind.type)
        case kinds.UnionType(types=choices):
            is_cut = depth >= _MAX_DEPTH and kinds.NoneType() in choices
            return None if is_cut else part(_chosen(choices, next(source)))
        case kinds.CollectionType():
            return [part(kind.item_type) for _ in count]
        case kinds.TupleType():
            return [*map(part, kind.item_types)]
        case kinds.DictType():
            return {part(kind.key_type): part(kind.value_type) for _ in count}
    if not hasattr(kind, "fields"):
        return _scalar(kind, next(source))
    members = {kind.tag_field: kind.tag} if getattr(kind, "tag_field", None) else {}
    members |= {it.encode_name: part(it.type) for it in kind.fields}
    is_array = isinstance(kind, kinds.NamedTupleType) or getattr(kind, "array_like", False)
    return [*members.values()] if is_array else members


def _chosen(choices: Any, turn: Any) -> Any:
    if isinstance(turn, tuple):
        return turn[0] if type(turn[0]) is type(choices[0]) else choices[0]
    return choices[turn % len(choices)]


def _scalar(kind: kinds.Type, turn: Any) -> Any:
    number = _chosen(_NUMBERS, turn)
    time = datetime(2030, 1, 2, tzinfo=UTC) + timedelta(hours=number % 100_000)
    match kind:
        case kinds.EnumType(cls=cls):
            return _chosen([*cls], turn)
        case kinds.LiteralType(values=values):
            return _chosen(values, turn)
    by_kind: dict[type, Any] = {
        kinds.NoneType: None,
        kinds.BoolType: number % 2 == 0,
        kinds.FloatType: number + 0.125,
        kinds.DecimalType: f"{number}.125",
        kinds.StrType: _chosen(_TEXTS, turn),
        kinds.BytesType: _chosen(_TEXTS, turn).encode(),
        kinds.UUIDType: UUID(int=abs(number)),
        kinds.DateTimeType: time,
        kinds.DateType: time.date(),
        kinds.TimeType: time.time(),
        kinds.TimeDeltaType: timedelta(minutes=number % 100_000),
    }
    return by_kind.get(type(kind), number)
