"""Whether a continuation's union could read an action's result as another of its alternatives.

A runner does not know the continuation, and by then the effect has happened. So this is decided
from the types alone. Only Pydantic's unions matter, since msgspec allows no ambiguous one.
"""

import itertools
import typing
from types import NoneType
from typing import Any, Literal

from . import _hints, _pydantic


def find_rivals(result: Any, parameter: Any) -> str | None:
    if result is Any or _pydantic.written_hint(parameter) is parameter:
        return None
    own, wider = _alternatives(result), _alternatives(parameter)
    # The runner reads the result with its own type, where the order decides between equals.
    is_in_order = [it for it in wider if it in own] == own
    others = [it for it in wider if it not in own or not is_in_order]
    for one, other in itertools.product(own, others):
        if one != other and not _are_apart(one, other):
            return f"a `{one.__name__}` for a `{other.__name__}`"
    return None


def _alternatives(hint: Any) -> list[Any]:
    hint = _hints.unwrap(_pydantic.written_hint(hint))[0]
    if typing.get_origin(hint) in _hints.UNIONS:
        return [it for part in typing.get_args(hint) for it in _alternatives(part)]
    return [] if hint is NoneType else [hint]


def _are_apart(written: Any, other: Any) -> bool:
    """Of two models that fit, Pydantic takes the one that uses more of the members."""
    own, theirs = (getattr(it, "__pydantic_fields__", None) for it in (written, other))
    if own is None or theirs is None:
        shapes = _json_shape(written), _json_shape(other)
        return None not in shapes and shapes[0] != shapes[1]
    if any(it.is_required() and name not in own for name, it in theirs.items()):
        return True
    if own.keys() - theirs.keys() and getattr(other, "model_config", {}).get("extra") != "allow":
        return True
    tags = ([_tags(it[name].annotation) for it in (own, theirs)] for name in own.keys() & theirs)
    return any(one and other and one.isdisjoint(other) for one, other in tags)


def _json_shape(hint: Any) -> type | None:
    """`None` stands for any."""
    cls = typing.get_origin(hint) or hint
    if getattr(cls, "__pydantic_root_model__", False):
        return None
    if _pydantic.is_model(cls) or _hints.is_record(cls) or cls in _hints.COLLECTIONS:
        is_array = issubclass(cls, tuple) or _hints.COLLECTIONS.get(cls, dict) is not dict
        return list if is_array else dict
    if cls in (bool, int, float):
        return typing.cast(type, cls)
    return str


def _tags(hint: Any) -> set[Any]:
    return {*typing.get_args(hint)} if typing.get_origin(hint) is Literal else set()
