"""The other ways in which the same call may have been written when its request ID was first used.

The cluster compares a repeat's arguments as JSON, and knows nothing of defaults. But an upgrade may
have added an optional member since then, and earlier clients also sent the parameters' defaults.
So after `id_reused`, a client tries forms that the function would read as the very same values.
"""

import contextlib
import functools
import itertools
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import msgspec
from msgspec import inspect as kinds

from . import _unset
from ._arguments import Arguments
from ._entity import Abort
from ._hashing import class_of, type_info
from ._hints import member_names
from ._json import without_unset
from ._set_order import sorted_json
from ._stored import is_identical, replaced

#: Each costs a request, but only for a call that has got `id_reused`.
MAX_FORMS = 64
#: Changes decoded JSON in place.
Edit = Callable[[dict[str, Any]], None]
#: The keys and indexes that lead to a part of decoded JSON.
Path = tuple[str | int, ...]

#: How earlier clients wrote a model.
_as_earlier = _unset.encoder(_unset.Form.EARLIER)
as_earlier_by_name = _unset.encoder(_unset.Form.EARLIER_BY_NAME)


def earlier_form(
    arguments: Arguments, args: tuple[Any, ...], named: dict[str, Any]
) -> bytes | None:
    """It must be made at once, since the caller may go on to change its objects."""
    if not arguments.has_validators:
        return None
    given = dict(zip(arguments.type.__struct_fields__, args, strict=False), **named)
    return sorted_json(given, _as_earlier)


def other_forms(arguments: Arguments, json: bytes, earlier: bytes | None) -> list[bytes]:
    """The likeliest come first."""
    forms = _edited_forms(arguments, json, json)
    if earlier and earlier != json:
        pairs = itertools.zip_longest(forms, _edited_forms(arguments, json, earlier))
        forms = [*dict.fromkeys(filter(None, itertools.chain(*pairs)))]
    return forms[:MAX_FORMS]


def edited(start: bytes, edits: Sequence[Edit]) -> bytes:
    plain = msgspec.json.decode(start)
    for edit in edits:
        edit(plain)
    return msgspec.json.encode(plain)


def _edited_forms(arguments: Arguments, json: bytes, start: bytes) -> list[bytes]:
    def is_same_call(form: bytes) -> bool:
        with contextlib.suppress(Exception, Abort):
            values = (msgspec.structs.astuple(arguments.decode(it)) for it in (form, json))
            plain = [msgspec.json.decode(it) for it in (form, json)]
            return all(
                _is_same_argument(pair, [it.get(name, msgspec.UNSET) for it in plain])
                for name, *pair in zip(arguments.type.__struct_fields__, *values, strict=True)
            )
        return False

    def is_useful(edit: Edit) -> bool:
        return (form := edited(start, [edit])) != unedited and is_same_call(form)

    unedited = edited(start, ())
    groups = [[*filter(is_useful, it)] for it in _edits(arguments, msgspec.json.decode(start))]
    chosen = [*itertools.islice(choices(groups[0], groups[1:]), 4 * MAX_FORMS)]
    forms = dict.fromkeys(edited(start, it) for it in (chosen if start is json else [(), *chosen]))
    return [*itertools.islice(filter(is_same_call, forms), MAX_FORMS)]


def _is_same_argument(values: list[Any], plain: list[Any]) -> bool:
    """`plain` is what each of two forms has for it in JSON, if anything."""
    if is_identical(*values):
        # A model also shows which of its members were given.
        is_toggled = (plain[0] is msgspec.UNSET) != (plain[1] is msgspec.UNSET)
        return not is_toggled or _spelled(values[0]) == _spelled(values[1])
    # A default is put in as it is written, such as `0` for a float, but is decoded if it is sent.
    return any(
        _spells_out(other, own, msgspec.json.decode(_spelled(value)))
        for value, own, other in zip(values, plain, reversed(plain), strict=True)
        if other is not msgspec.UNSET
    )


def _spells_out(full: Any, short: Any, read: Any) -> bool:
    """Whether `full` is `short` with the parts that it leaves out, as they are once it is `read`.

    All three are decoded JSON. A part that both have may be read as another, as `3` is as `3.0`.
    """
    json = msgspec.json.encode
    if any(it is not msgspec.UNSET and json(it) == json(full) for it in (short, read)):
        return True
    if all(isinstance(it, list) for it in (full, short, read)):
        full, short, read = (dict(enumerate(it)) for it in (full, short, read))
    return (
        all(isinstance(it, dict) for it in (full, short, read))
        and [key for key in full if key in short] == [*short]
        and all(
            _spells_out(part, short.get(key, msgspec.UNSET), read.get(key, msgspec.UNSET))
            for key, part in full.items()
        )
    )


def _spelled(value: Any) -> bytes:
    return edited(sorted_json(_with_defaults(value), without_unset), ())


def _with_defaults(value: Any) -> Any:
    """A copy to encode. msgspec leaves out a dataclass's default that its decoder has put in."""
    if isinstance(value, dict):
        return {key: _with_defaults(it) for key, it in value.items()}
    if isinstance(value, list | tuple):
        return [*map(_with_defaults, value)]
    members = {it: _with_defaults(getattr(value, it)) for it in member_names(type(value))}
    return replaced(value, members) if members else value


def choices(parameters: list[Edit], records: list[list[Edit]]) -> Iterator[Sequence[Edit]]:
    """New parameters and members are mostly added at the end."""
    yield from (parameters[:count] for count in range(len(parameters), 0, -1))
    yield from (parameters[count:] for count in range(1, len(parameters)))
    for count in range(1, max(map(len, records), default=0) + 1):
        yield from (members[-count:] for members in records if len(members) >= count)
        yield [edit for members in records for edit in members[-count:]]
    every = [*itertools.chain(parameters, *records)]
    for count in range(1, len(every) + 1):
        yield from itertools.combinations(every, count)


def _edits(arguments: Arguments, plain: dict[str, Any]) -> Iterator[list[Edit]]:
    """Those that add or leave out a parameter, and for each record those that drop a member."""
    yield [*_toggles(arguments)]
    found: dict[Any, tuple[Any, list[Path]]] = {}
    for kind, path in _records(plain, type_info(arguments.type)):
        if path:
            found.setdefault(kind.cls, (kind, []))[1].append(path)
    for kind, paths in found.values():
        places = enumerate(kind.fields, start=getattr(kind, "tag", None) is not None)
        unseen = (it for it in places if not _unset.shows_if_set(class_of(kind), it[1].name))
        yield [functools.partial(drop, paths, it.encode_name, place) for place, it in unseen]


def _records(whole: Any, declared: kinds.Type) -> Iterator[tuple[Any, Path]]:
    """Each part of decoded JSON that may be a record, with that record's type."""
    parts: list[tuple[Any, Any, Path]] = [(whole, declared, ())]
    for plain, kind, path in parts:
        if not isinstance(plain, dict | list):
            continue
        keys = [*plain] if isinstance(plain, dict) else [*range(len(plain))]
        types: dict[Any, Any] = {}
        if isinstance(kind, kinds.Metadata | kinds.UnionType):
            inner = kind.types if isinstance(kind, kinds.UnionType) else [kind.type]
            parts += ((plain, it, path) for it in inner)
        elif hasattr(kind, "fields"):
            yield kind, path
            places = enumerate(kind.fields, start=getattr(kind, "tag", None) is not None)
            types = {key: it.type for place, it in places for key in (place, it.encode_name)}
        elif isinstance(kind, kinds.TupleType):
            types = dict(enumerate(kind.item_types))
        elif isinstance(kind, kinds.DictType | kinds.CollectionType):
            item = kind.value_type if isinstance(kind, kinds.DictType) else kind.item_type
            types = dict.fromkeys(keys, item)
        parts += ((plain[key], types[key], (*path, key)) for key in keys if key in types)


def _toggles(arguments: Arguments) -> Iterator[Edit]:
    for it in (it for it in msgspec.structs.fields(arguments.type) if not it.required):
        default = it.default if it.default_factory is msgspec.NODEFAULT else it.default_factory()
        # A sentinel cannot be sent.
        with contextlib.suppress(TypeError, ValueError):
            yield functools.partial(_toggle, it.name, sorted_json(default, without_unset))


def _toggle(name: str, default: bytes, arguments: dict[str, Any]) -> None:
    if name in arguments:
        del arguments[name]
    else:
        arguments[name] = msgspec.json.decode(default)


def drop(paths: list[Path], name: str | int, place: str | int, arguments: dict[str, Any]) -> None:
    """A record that is an array also loses the members after this one."""
    for path in paths:
        # Another edit may have dropped the whole record.
        with contextlib.suppress(LookupError):
            record: Any = functools.reduce(lambda it, key: it[key], path, arguments)  # type: ignore[index]
            del record[name if isinstance(record, dict) else slice(place, None)]
