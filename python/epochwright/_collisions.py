"""Refuses an argument whose sets or dicts would take quadratic time to build.

Python's hashes are public, so a client can choose members that collide. Before the arguments are
decoded, this walks their JSON along with their types. It decodes the members of each set and the
keys of each dict into a list, and `collisions.rs` counts the steps that inserting those would take.
A similar walk finds a `Decimal` whose arithmetic would take that long.
"""

import contextlib
import datetime
import decimal
import re
import uuid
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Literal, Union

import msgspec
from msgspec import inspect as kinds

from . import _native, _pydantic
from ._hashing import all_parts, parts_of

#: Random members take under 10, and multiples of a large power of two under 40.
MAX_STEPS_PER_MEMBER = 100
#: Shorter JSON has too few members to matter, so most calls are not walked at all.
_MIN_BYTES = 1024

#: Python's own limit for turning text into an `int`, which takes quadratic time too.
MAX_DIGITS = 4300
#: A digit may be escaped, or be of any script.
_DIGIT = rb"[_.\d\\ua-fA-F\x80-\xff]"
#: An exponent that is long or not plain, an escaped `e`, or many digits. Other JSON is not walked.
_MAY_BE_HUGE = re.compile(
    rb"[eE](?:[-+_\d]{4}|[-+_\d]*[\\\x80-\xff])|\\u00[46]5|(?<!%b)%b{1000}" % (_DIGIT, _DIGIT)
)
#: A number that a `float` may not hold.
_MAY_BE_ROUNDED = re.compile(rb"[.\d]{16}|\d[eE]-")

_SETS = (kinds.SetType, kinds.FrozenSetType)
_UNTYPED = (kinds.AnyType, kinds.CustomType)
_RECORDS = (kinds.StructType, kinds.DataclassType, kinds.TypedDictType, kinds.NamedTupleType)
_SCALARS: dict[type, Any] = {
    kinds.NoneType: type(None),
    kinds.BoolType: bool,
    kinds.IntType: int,
    kinds.FloatType: float,
    kinds.DecimalType: decimal.Decimal,
    kinds.StrType: str,
    kinds.BytesType: bytes,
    kinds.DateTimeType: datetime.datetime,
    kinds.DateType: datetime.date,
    kinds.TimeType: datetime.time,
    kinds.TimeDeltaType: datetime.timedelta,
    kinds.UUIDType: uuid.UUID,
}
_items = msgspec.json.Decoder(list[msgspec.Raw]).decode


def careful_decoder(hint: Any) -> Callable[[bytes], Any]:
    """A JSON decoder for `hint` that first checks its sets and dicts, if it may have any."""
    decode = msgspec.json.Decoder(hint, dec_hook=_pydantic.decode).decode
    every = list(all_parts(hint))
    tables = (*_SETS, *_UNTYPED, kinds.DictType)
    #: By `id`: the types that have a set or a dict somewhere inside.
    risky = {id(k): k for k in every if any(isinstance(p, tables) for p in parts_of(k))}
    if not risky:
        return decode

    def walk(json: bytes, candidates: Iterable[kinds.Type]) -> None:
        """A union of tagged structs gives a part several candidates for its type."""
        found = {id(k): k for each in candidates for k in _choices(each) if id(k) in risky}.values()
        first = json.lstrip()[:1]
        if not found or first not in (b"[", b"{"):
            return
        is_array = first == b"["
        parts: list[Any] = list(enumerate(_items(json))) if is_array else _native.json_entries(json)
        # The inner ones come first, since checking a set decodes its members.
        for place, part in parts:
            if len(part) >= _MIN_BYTES:
                walk(bytes(part), [inner for kind in found for inner in _types_at(kind, place)])
        for kind in found:
            if is_array and isinstance(kind, _SETS):
                items = [item for _, item in parts]
                _check(_members(kind.item_type, items), items, is_set=True)
            elif not is_array and isinstance(kind, (kinds.DictType, *_UNTYPED)):
                key_type = getattr(kind, "key_type", kind)
                texts = [key for key, _ in parts]
                _check(_keys(key_type, texts), texts, is_set=False)

    def check_and_decode(json: bytes) -> Any:
        if len(json) >= _MIN_BYTES:
            walk(json, every[:1])
        return decode(json)

    return check_and_decode


def huge_decimal_finder(hint: Any) -> Callable[[bytes], str | None]:
    """Looks through JSON for a `Decimal` that has too many digits, without decoding any record.

    Pydantic gets each number as a `float`. So if a model has a `Decimal`, no number anywhere may
    have more digits than that keeps, since a validator or a second name could lead it there.
    """
    every = list(all_parts(hint))
    risky = {id(k) for k in every if any(isinstance(p, kinds.DecimalType) for p in parts_of(k))}
    in_models = {id(it) for model in _pydantic.outlines.values() for it in parts_of(model)}
    would_round = any(isinstance(k, kinds.DecimalType) and id(k) in in_models for k in every)

    def find(whole: bytes) -> str | None:
        waiting = [(whole, every[:1])] if risky else []
        if would_round and (number := _rounded_number(whole)):
            return f"a model's `Decimal` would lose digits of {number[:40]}; send it as a string"
        while waiting:
            json, candidates = waiting.pop()
            choices = {id(k): k for it in candidates for k in _choices(it)}
            found = [kind for key, kind in choices.items() if key in risky]
            if not found or not _MAY_BE_HUGE.search(json):
                continue
            parts: list[Any] = []
            if (first := json.lstrip()[:1]) == b"[":
                parts = list(enumerate(_items(json)))
            elif first == b"{":
                parts = _native.json_entries(json)
                if keys := [it.key_type for it in found if isinstance(it, kinds.DictType)]:
                    waiting += [(msgspec.json.encode(key), keys) for key, _ in parts]
            elif any(isinstance(it, kinds.DecimalType) for it in found) and _is_huge(json):
                return f"a `Decimal` would have over {MAX_DIGITS} digits if it were written out"
            for place, part in parts:
                waiting.append((bytes(part), [it for k in found for it in _types_at(k, place)]))
        return None

    return find


def _is_huge(json: bytes) -> bool:
    with contextlib.suppress(msgspec.DecodeError):
        _, digits, exponent = msgspec.json.decode(json, type=decimal.Decimal).as_tuple()
        places = exponent if isinstance(exponent, int) else 0
        return max(len(digits) + max(places, 0), -places) > MAX_DIGITS
    return False


def _rounded_number(json: bytes) -> str | None:
    numbers: list[str] = []
    if _MAY_BE_ROUNDED.search(json):
        try:
            msgspec.json.Decoder(float_hook=numbers.append).decode(json)
        except (msgspec.DecodeError, RecursionError):
            return "a number"
    odd = (it for it in numbers if repr(float(it)) != it)
    return next((it for it in odd if _is_rounded(it)), None)


def _is_rounded(number: str) -> bool:
    try:
        return decimal.Decimal(repr(float(number))) != decimal.Decimal(number)
    except decimal.InvalidOperation:
        return True


def _check(members: Iterable[Any], texts: list[Any], is_set: bool) -> None:
    # The real decoder gets as far as the first bad member, and will report it.
    good: list[Any] = []
    with contextlib.suppress(Exception):
        good.extend(members)
    if _native.collides(good, [*map(len, texts)], is_set, MAX_STEPS_PER_MEMBER * len(good)):
        what = "members of a set" if is_set else "keys of a dict"
        raise ValueError(f"too many {what} collide in Python's hash table")


def _members(kind: kinds.Type, items: Iterable[msgspec.Raw]) -> Iterable[Any]:
    return map(msgspec.json.Decoder(hint_of(kind), dec_hook=_pydantic.decode).decode, items)


def _keys(kind: kinds.Type, texts: Iterable[str]) -> Iterable[Any]:
    if (hint := hint_of(kind)) in (str, Any):
        return texts
    decode = msgspec.json.Decoder(dict[hint, int]).decode  # type: ignore[valid-type]
    keys = ((text, *decode(msgspec.json.encode({text: 0}))) for text in texts)
    # A NaN hashes by address, and every process must count the same steps.
    return (key if key == key else text for text, key in keys)


def _choices(kind: kinds.Type) -> Iterator[kinds.Type]:
    match kind:
        case kinds.Metadata():
            yield from _choices(kind.type)
        case kinds.UnionType():
            for choice in kind.types:
                yield from _choices(choice)
        case _:
            yield kind


def _types_at(kind: kinds.Type, place: int | str) -> Iterable[kinds.Type]:
    """The type, if there is one, of the part at this index of an array or key of an object."""
    if isinstance(kind, _UNTYPED):
        return [kind]
    if isinstance(place, str):
        if isinstance(kind, _RECORDS):
            return [field.type for field in kind.fields if place in (field.encode_name, field.name)]
        return [kind.value_type] if isinstance(kind, kinds.DictType) else []
    if isinstance(kind, _RECORDS):
        index = place - (getattr(kind, "tag", None) is not None)
        return [field.type for field in kind.fields[index : index + 1]]
    if isinstance(kind, kinds.TupleType):
        return kind.item_types[place : place + 1]
    return [kind.item_type] if isinstance(kind, kinds.CollectionType) else []


def hint_of(kind: kinds.Type) -> Any:
    """From the type of a member or a key back to a hint, without its constraints."""
    generic: Any = tuple
    match kind:
        case kinds.Metadata():
            return hint_of(kind.type)
        case kinds.UnionType():
            generic = Union
            return generic[tuple(map(hint_of, kind.types))]
        case kinds.LiteralType():
            generic = Literal
            return generic[kind.values]
        case kinds.TupleType():
            return generic[tuple(map(hint_of, kind.item_types))]
        case kinds.VarTupleType():
            return generic[hint_of(kind.item_type), ...]
        case kinds.FrozenSetType():
            generic = frozenset
            return generic[hint_of(kind.item_type)]
        case kinds.CustomType():
            return Any
    return getattr(kind, "cls", _SCALARS.get(type(kind), Any))
