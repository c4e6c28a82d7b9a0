"""Identifies the application's code that decoding a type runs, so that an upgrade sees new code."""

import contextlib
import hashlib
import typing
from collections.abc import Iterator
from types import CodeType
from typing import Any

from . import _constraints, _hints, _pydantic

_HOOKS = ("__post_init__", "__attrs_post_init__", "model_post_init")


def validators(hint: Any) -> list[str]:
    """A hash of each function's instructions, which no name or comment changes."""
    functions = (getattr(it, "__func__", it) for it in _functions(hint, []))
    own = (it for it in functions if not f"{getattr(it, '__module__', '')}".startswith("pydantic"))
    return sorted({_digest(it.__code__, it.__doc__) for it in own if hasattr(it, "__code__")})


def _functions(hint: Any, entered: list[Any]) -> Iterator[Any]:
    hint, notes = _hints.unwrap(hint)
    if (written := _pydantic.written_hint(hint)) is not hint:
        yield from _functions(written, entered)
    yield from (getattr(it, "func", None) for it in _constraints.flatten("", notes, True))
    cls, parts = typing.get_origin(hint) or hint, [*typing.get_args(hint)]
    if hint in entered or cls is typing.Literal:
        return
    entered.append(hint)
    yield from (getattr(cls, name, None) for name in _HOOKS)
    for member in getattr(cls, "__attrs_attrs__", ()):
        yield from (member.validator, member.converter)
    if found := getattr(cls, "__pydantic_decorators__", None):
        yield from (it.func for it in (found.field_validators | found.model_validators).values())
        parts += (it.rebuild_annotation() for it in cls.__pydantic_fields__.values())
    elif _hints.is_record(cls):
        # Pydantic may know a name that the record's own module lacks.
        with contextlib.suppress(NameError):
            parts += _hints.member_hints(hint).values()
    for part in parts:
        yield from _functions(part, entered)


def _digest(code: CodeType, doc: str | None = None) -> str:
    def shown(constant: object) -> object:
        if isinstance(constant, frozenset):
            return sorted(map(repr, constant))
        return _digest(constant) if isinstance(constant, CodeType) else constant

    constants = [shown(it) for it in code.co_consts if it is not doc]
    text = repr((code.co_code, code.co_names, constants))
    return hashlib.blake2b(text.encode(), digest_size=8).hexdigest()
