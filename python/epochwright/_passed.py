"""The rule for each argument and result: it arrives as it was given, or it is refused.

The sender decodes its own JSON with the receiver's type, and compares the two values as a field
does. Between functions that is all.

A client's values and an action's results may be plain data, as those of any HTTP client are. The
walk here allows them one difference: a part whose class the receiver's type does not allow may take
the declared class, if it loses nothing. So a list may stand for a tuple, or a `dict` for a record.
But no record or enum becomes another. Under `Any`, only a tuple or a subclass of one of JSON's own
classes becomes plain.
"""

import contextlib
import functools
import itertools
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from types import NoneType
from typing import Any, NamedTuple

import msgspec
from msgspec import inspect as kinds

from . import _hints, _pydantic
from ._collisions import hint_of
from ._constraints import check_part
from ._generics import may_arrive_as, unparametrized
from ._hashing import class_of
from ._json import Changed, to_json
from ._stored import attributes, check_same, is_identical

_SETS = (set, frozenset)
_ARRAYS = (list, tuple, deque, *_SETS)
_BYTES = (bytes, bytearray, memoryview)
_NUMBERS = (int, float, Decimal)
_PLAIN_JSON = (NoneType, bool, int, float, str, list, dict)
_CLASSES: dict[type, type] = {
    **{type(kinds.type_info(it)): it for it in (*_hints.SCALARS, list, tuple, dict, *_SETS)},
    kinds.TupleType: tuple,
    kinds.TypedDictType: dict,
}


class Untyped(Changed):
    """A value would become plain JSON where the type says `Any`."""


class _Part(NamedTuple):
    sent: Any
    read: Any
    #: What the receiver may have declared for it. Nothing stands for `Any`.
    types: Sequence[kinds.Type]
    #: It is plain input to a validator or a `__post_init__`, which may change it this once.
    is_input: bool = False


class Receiver:
    """The type that a value is read with."""

    def __init__(self, hint: Any, decode: Callable[[bytes], Any]) -> None:
        self.type, self._decode = kinds.type_info(hint), decode

    def read(self, json: bytes) -> Any:
        """Raises `Invalid` if the type does not allow it."""
        return check_part(self._decode, json)

    def check_exactly(self, sent: Any, read: Any) -> None:
        """Raises `Changed` unless `read`, which was decoded from `sent`'s JSON, is the same."""
        if not is_identical(sent, read):
            # The walk has better advice, for what it refuses too.
            self.check(sent, read)
            check_classes(sent, read)

    def check(self, sent: Any, read: Any, takes_json: bool = False) -> None:
        """The same, but plain data may take the declared classes.

        A receiver that `takes_json`, such as a client, expects plain JSON where the type says
        `Any`, the declared record in place of its subclass, and no private attribute.
        """
        _check(_Part(sent, read, [self.type]), takes_json)


def check_classes(sent: Any, read: Any, place: str = "") -> None:
    try:
        check_same(sent, read)
    except ValueError as difference:
        raise Changed(f"{place}{difference}; give it exactly the declared classes") from None


def _check(whole: _Part, takes_json: bool) -> None:
    # Recursion would give up on values that msgspec can still encode.
    parts = [whole]
    while parts:
        part = parts.pop()
        if not is_identical(part.sent, part.read):
            parts += _compare(part, takes_json)


def _compare(part: _Part, takes_json: bool) -> Iterable[_Part]:
    """Raises for a change at the top of a value, and returns the parts that may have one."""
    sent, read = part.sent, part.read
    if sent is msgspec.UNSET or msgspec.Raw in (type(sent), type(read)):
        return ()
    if (type(sent), type(read)) == (float, int) and Decimal(str(sent)) == read:
        # A gateway writes a whole number so.
        return ()
    cls = getattr(type(sent), "_stands_for", type(sent))
    types = [*_alternatives(part.types)]
    adopted = [it.cls for it in types if isinstance(it, kinds.CustomType)]
    types = [it for it in types if not isinstance(it, kinds.CustomType | kinds.NoneType)]
    if cls is not type(read) and may_arrive_as(cls, type(read)) and cls not in map(_class, types):
        cls = type(read)
    if _is_record(cls):
        part = _Part(sent, read, types, any(map(_pydantic.has_outer_validator, adopted)))
    else:
        part = _Part(
            sent, read, types, part.is_input or any(map(_pydantic.may_change_input, adopted))
        )
    if cls is not type(read):
        is_untyped = type(read) in _PLAIN_JSON and (not types or kinds.AnyType() in types)
        if is_untyped and takes_json:
            return ()
        if is_untyped and cls is not tuple and not isinstance(sent, type(read)):
            advice = "; declare its type in place of `Any`, or convert it"
            raise Untyped(*_other_class(part, advice).args)
        if len(types) > 1 and cls in map(_class, types) and not is_untyped:
            raise _other_class(part, "; give the union's alternatives tags that tell them apart")
        if takes_json and _is_record(cls) and isinstance(sent, type(read)) and len(types) == 1:
            return _members(part, takes_json)
        if all(_is_record(it) or issubclass(it, Enum) for it in (cls, type(read))):
            raise _other_class(part, "; declare its own class, or a union of tagged records")
        if getattr(read, "__pydantic_root_model__", False):
            _refuse_bytes(sent, read)
            return [part._replace(read=read.root)]
        if getattr(sent, "__pydantic_root_model__", False):
            return [part._replace(sent=sent.root)]
    if isinstance(sent, _ARRAYS) and isinstance(read, _ARRAYS):
        return _items(part, takes_json)
    if isinstance(sent, dict) and isinstance(read, dict):
        if takes_json and _fields(part):
            return _entries(part._replace(sent={it: sent[it] for it in sent if it in read}))
        return _entries(part)
    if _is_record(cls) or _is_record(type(read)):
        return (_members if cls is type(read) else _converted_members)(part, takes_json)
    if not _is_same_single(part, takes_json):
        raise _other_value(part) if cls is type(read) else _other_class(part)
    return ()


def _other_class(part: _Part, advice: str = "") -> Changed:
    sent, read = type(part.sent), type(part.read)
    if kept := _hints.member_names(read):
        for name in (it for it in _hints.member_names(sent) if it not in kept):
            return Changed(f"a `{read.__name__}` has no place for `{sent.__name__}.{name}`{advice}")
    return Changed(f"a `{sent.__name__}` would arrive as a `{read.__name__}`{advice}")


def _other_value(part: _Part) -> Changed:
    return Changed(f"a `{type(part.sent).__name__}` would arrive with another value")


def _alternatives(types: Iterable[kinds.Type]) -> Iterator[kinds.Type]:
    """One of Pydantic's types comes both as itself and as what it holds."""
    for kind in types:
        match kind:
            case kinds.Metadata(type=inner):
                yield from _alternatives([inner])
            case kinds.UnionType(types=choices):
                yield from _alternatives(choices)
            case kinds.CustomType(cls=cls):
                yield kind
                yield from _alternatives([_pydantic.outlines.get(cls, kinds.AnyType())])
            case _:
                yield kind


def _class(kind: kinds.Type) -> type | None:
    return _CLASSES.get(type(kind)) or (class_of(kind) if hasattr(kind, "cls") else None)


def _is_record(cls: type) -> bool:
    return _hints.is_record(cls) or _pydantic.is_model(cls)


def _is_same_single(part: _Part, takes_json: bool) -> bool:
    sent, read = part.sent, part.read
    if isinstance(sent, datetime | time) and isinstance(read, datetime | time):
        if sent.tzinfo and sent.tzinfo.utcoffset(None) is None and not takes_json:
            raise Changed(
                f"a `datetime` would lose its time zone `{sent.tzinfo}`; pass "
                "`time.astimezone(UTC)`, and the zone's name beside it"
            )
        return part.is_input or sent.isoformat() == read.isoformat()
    if isinstance(sent, int) and isinstance(read, float) and float(sent) != sent:
        if takes_json:
            return True
        raise Changed(f"{sent} would be rounded to a `float`")
    if sent == read or (part.is_input and not (isinstance(sent, _BYTES) and type(read) is str)):
        return True
    if type(sent) is type(read) or isinstance(sent, _BYTES) or isinstance(read, _BYTES):
        return type(sent) is str and sent.encode() == read
    if type(sent) in _NUMBERS and type(read) in _NUMBERS:
        return Decimal(str(sent)) == Decimal(str(read))
    if isinstance(sent, (int, float, date)) and isinstance(read, date | time | timedelta):
        # Pydantic takes seconds for a time, and midnight for a day.
        return True
    if takes_json and to_json(sent).decode() == read:
        # JSON's keys are text.
        return True
    # Text may spell a time or a UUID in several ways.
    return type(sent) is str or to_json(sent) == to_json(read)


def _items(part: _Part, takes_json: bool) -> Iterable[_Part]:
    sent, read, types, is_input = part
    has_defaults = hasattr(read, "_fields") and len(read) > len(sent)
    if len(sent) != len(read) and not has_defaults and not (read and isinstance(read, _SETS)):
        if is_input:
            return ()
        raise Changed(f"a `{type(sent).__name__}` would arrive with another length")
    each = [it.item_type for it in types if isinstance(it, kinds.CollectionType)]
    by_place = [it.item_types for it in types if isinstance(it, kinds.TupleType)]
    by_place.append(tuple(it.type for it in _fields(part)))
    places = [
        _Part(None, item, each + [it[at] for it in by_place if at < len(it)], is_input)
        for at, item in enumerate(read)
    ]
    if isinstance(sent, _SETS) or isinstance(read, _SETS):
        return _in_any_order(sent, places, takes_json)
    return [place._replace(sent=item) for item, place in zip(sent, places, strict=False)]


def _in_any_order(sent: Iterable[Any], places: list[_Part], takes_json: bool) -> Iterator[_Part]:
    def holds(item: Any, place: _Part) -> bool:
        with contextlib.suppress(Changed):
            _check(place._replace(sent=item), takes_json)
            return True
        return False

    by_json = {to_json(it.read): it for it in places}
    for item in sent:
        json = to_json(item)
        likely = by_json.get(json) or by_json.get(_as_read(json, places[0].types), places[0])
        if not any(map(functools.partial(holds, item), itertools.chain([likely], places))):
            yield likely._replace(sent=item)


def _as_read(json: bytes, types: Sequence[kinds.Type]) -> bytes:
    """An item's JSON once it has taken its type. Searching for it would take quadratic time."""
    for kind in types:
        with contextlib.suppress(Exception):
            return to_json(msgspec.json.decode(json, type=hint_of(kind), dec_hook=_pydantic.decode))
    return json


def _entries(part: _Part) -> Iterator[_Part]:
    sent, read, types, is_input = part
    if len(sent) != len(read):
        if is_input:
            return
        raise Changed("an entry of a `dict` would be lost")
    dicts = [it for it in types if isinstance(it, kinds.DictType)]
    keys, values = [it.key_type for it in dicts], [it.value_type for it in dicts]
    fields = _fields(part)
    # Only an `OrderedDict` differs from one with another order.
    equal = {} if isinstance(sent, OrderedDict) else {key: key for key in read}
    for key, in_its_place in zip(sent, read, strict=True):
        yield _Part(key, read_key := equal.get(key, in_its_place), keys, is_input)
        own = [it.type for it in fields if it.name == key]
        yield _Part(sent[key], read[read_key], values + own, is_input)


def _fields(part: _Part) -> list[kinds.Field]:
    """Those of the record or the `TypedDict` that was read."""
    own = (it for it in part.types if _class(it) is type(part.read))
    return [field for it in own for field in getattr(it, "fields", ())]


def _members(part: _Part, takes_json: bool) -> Iterator[_Part]:
    """Those of two records of one class, or those that a subclass has from the declared one."""
    sent, read = (
        _shown(it) | ({} if takes_json else attributes(it)) for it in (part.sent, part.read)
    )
    if unparametrized(type(part.sent)) is not unparametrized(type(part.read)):
        sent = {name: it for name, it in sent.items() if name in read}
    for name in sorted(sent.keys() ^ read.keys()):
        raise Changed(f"`{type(part.sent).__name__}.{name}` would not arrive as it is")
    types: dict[str, Sequence[kinds.Type]] = {it.name: [it.type] for it in _fields(part)}
    if getattr(part.read, "__pydantic_root_model__", False):
        types = {"root": part.types}
    return (_Part(sent[it], read[it], types.get(it, ()), part.is_input) for it in sent)


def _shown(record: Any) -> dict[str, Any]:
    """Its members, with a model's extra ones."""
    members = {it: getattr(record, it, msgspec.UNSET) for it in _hints.member_names(type(record))}
    return members | _pydantic.extra_members(record)


def _converted_members(part: _Part, takes_json: bool) -> Iterator[_Part]:
    """Those of a record that arrives as a collection, or of a collection that arrives as one."""
    sent, read = part.sent, part.read
    hooks = ("__post_init__", "__attrs_post_init__")
    is_input = part.is_input or any(hasattr(type(read), it) for it in hooks)
    cls: type = type(read)
    if _pydantic.owns(cls):
        _refuse_bytes(sent, read)
        is_input = is_input or _pydantic.may_change_input(cls)
    if isinstance(read, dict):
        names = {name: key for key, name in _json_names(type(sent)).items()}
        members = {names.get(name, name): it for name, it in _shown(sent).items()}
        members = {key: it for key, it in members.items() if it is not msgspec.UNSET}
        for key in (it for it in members if it not in read and not is_input):
            raise Changed(f"`{type(sent).__name__}.{key}` would not arrive; pass a `dict` instead")
        yield part._replace(sent=members, read={it: read[it] for it in members if it in read})
    elif isinstance(sent, dict):
        names, members = _json_names(type(read)), _shown(read)
        types = {it.name: [it.type] for it in _fields(part)}
        tag = read.__struct_config__.tag_field if isinstance(read, msgspec.Struct) else None
        for key, value in sent.items():
            if (name := names.get(key, key)) in members and (key in names or name not in types):
                yield _Part(value, members[name], types.get(name, ()), is_input)
            elif not (key == tag or takes_json or _pydantic.may_read_other_names(type(read))):
                raise Changed(f"a `{type(read).__name__}` has no place for `{key}`")
    elif isinstance(read, msgspec.Struct):
        for item, field in zip(sent, itertools.chain(_fields(part), [None]), strict=False):
            if field is None:
                raise _other_class(part)
            yield _Part(item, getattr(read, field.name), [field.type], is_input)
    elif isinstance(sent, msgspec.Struct):
        yield part._replace(sent=[*msgspec.structs.astuple(sent)], read=[*read])
    elif not part.is_input:
        raise _other_class(part)


def _refuse_bytes(plain: Any, model: Any) -> None:
    """Outside a model they are written in base64, which Pydantic takes for their text."""
    parts = [plain] if getattr(model, "model_config", {}).get("val_json_bytes") != "base64" else []
    for part in parts:
        if isinstance(part, _BYTES) and part:
            name = type(model).__name__
            raise Changed(f"`bytes` would arrive as their base64 text; pass a `{name}` itself")
        if isinstance(part, (dict, *_ARRAYS)):
            parts += part.values() if isinstance(part, dict) else part
        elif _hints.is_record(type(part)):
            parts += _shown(part).values()


def _json_names(record: Any) -> dict[str, str]:
    """From the names that a record reads to its members. The one that it writes comes last."""
    names = _hints.member_names(record)
    found = dict(zip(getattr(record, "__struct_encode_fields__", names), names, strict=False))
    fields = getattr(record, "__pydantic_fields__", {})
    return found | {it.serialization_alias or name: name for name, it in fields.items()}
