"""Where types and fields are stored, and how values of a field's earlier types are read.

The rules are the engine's, in `schema.rs`.
"""

import contextlib
import dataclasses
import functools
import inspect
import typing
from collections.abc import Callable, Iterable, Sequence
from itertools import zip_longest
from typing import Any, TypeVar

import msgspec

from . import _native, _stored
from ._constraints import check_part
from ._declared import Declared
from ._outline import outline
from ._shape import shape

T = TypeVar("T")
Conversion = Callable[[Any], Any]


@dataclasses.dataclass(frozen=True)
class FieldOptions:
    default: Any = None
    stored_as: str | None = None
    convert: tuple[Conversion, ...] = ()
    unique: bool = False


def field(
    default: T,
    *,
    stored_as: str | None = None,
    convert: Sequence[Conversion] = (),
    unique: bool = False,
) -> T:
    """A field's default, with what an upgrade must know about the data of earlier versions.

    `stored_as` is the name that it had first. `convert` has a function for each change of its type,
    oldest first, whose parameter's hint is the type before that change.

    A `unique` field `email` has the index `by_email = Index("email", unique=True)`.
    """
    for conversion in convert:
        if not getattr(conversion, "__name__", "").isidentifier():
            raise TypeError("make each conversion a `def`: converted values are stored by its name")
    return typing.cast(T, FieldOptions(default, stored_as, tuple(convert), unique))


def named(name: str, stored_as: str | None, dropped: Sequence[str], parts: Any) -> dict[str, Any]:
    stored = stored_as or name
    while stored in dropped:
        stored += "'"
    claim = "Explicit" if stored_as else "Implicit"
    return {"name": name, "stored": stored, "claim": claim, "parts": parts}


def dropped_entries(dropped: Iterable[str]) -> list[dict[str, Any]]:
    return [{"name": name, "stored": name, "claim": "Dropped", "parts": []} for name in dropped]


def names(dropped: Iterable[str]) -> tuple[str, ...]:
    if isinstance(dropped, str):
        raise TypeError(f'give what is dropped as a list, as in `["{dropped}"]`')
    return tuple(dropped)


def converter(
    conversions: Sequence[Conversion], encode: Callable[[Any], bytes]
) -> Callable[[bytes, bool], bytes]:
    """From a value that was stored before the first of these to its encoding after the last."""
    old_type = _old_type(conversions[0])
    decode, old_shape = _stored.decoder(old_type), shape(old_type)

    def convert(stored: bytes, check_parts: bool) -> bytes:
        value = decode(stored)
        if check_parts:
            refuse_lost_parts(stored, value, old_shape)
        for conversion in conversions:
            value = conversion(value)
        return encode(value)

    return convert


def _old_type(conversion: Conversion) -> Any:
    if not inspect.isfunction(conversion):
        return Any
    parameter = next(iter(inspect.signature(conversion).parameters), "")
    hint = typing.get_type_hints(conversion, include_extras=True).get(parameter, Any)
    return Declared(f"{conversion.__name__}({parameter})", hint).hint


def shapes(
    hint: Any, conversions: Sequence[Conversion], key_parts: Sequence[type] = ()
) -> list[Callable[[], str]]:
    """What gives the shape of each type that a field has had, oldest first.

    `[]` is that of a plain type. Each is followed by its outline, which a client does not need.
    """

    def described(hint: Any, conversion: Conversion | None) -> str:
        return (shape(hint, key_parts) or "[]") + "\n" + outline({"": hint}, conversion)

    types = (*map(_old_type, conversions), hint)
    return [functools.partial(described, *it) for it in zip_longest(types, conversions)]


def upgrade_check(where: str, hint: Any) -> Callable[[bytes, Any], None]:
    """It raises unless stored bytes, and the value that they decode to, fit a new version."""
    declared = Declared(where, hint, is_stored_already=True)
    decode, own_shape = _stored.decoder(declared.hint), shape(declared.hint)

    def check(stored: bytes, value: Any) -> None:
        refuse_lost_parts(stored, value, own_shape)
        if declared.check:
            if not _stored.is_identical(value, check_part(declared.check, decode(stored))):
                raise ValueError("a validator would change it")

    return check


def refuse_lost_parts(stored: bytes, value: Any, shape: str = "") -> None:
    """Raises unless `value`, which a type of this shape decoded from `stored`, has all of it."""
    # The first encoding is the quick one, and differs from the second only for some datetimes.
    with contextlib.suppress(*_stored.ERRORS):
        if msgspec.msgpack.encode(value) == stored:
            return
    _native.check_kept(stored, _stored.encode(value), shape)
