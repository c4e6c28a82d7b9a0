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

from . import _pydantic
from ._arguments import Arguments
from ._entity import Abort
from ._hashing import all_parts, class_of
from ._json import without_unset
from ._set_order import sorted_json
from ._stored import is_identical

#: Each costs a request, but only for a call that has got `id_reused`.
_MAX_FORMS = 64
#: Changes decoded JSON in place.
_Edit = Callable[[dict[str, Any]], None]

#: How earlier clients wrote a model in a call by name, whose types they do not know.
without_inherited_defaults = msgspec.json.Encoder(
    enc_hook=functools.partial(_pydantic.encode_without_unset, for_any_base=True)
).encode


def other_forms(arguments: Arguments, json: bytes) -> list[bytes]:
    """The likeliest come first."""

    def edited(edits: Sequence[_Edit]) -> bytes:
        plain = msgspec.json.decode(json)
        for edit in edits:
            edit(plain)
        return msgspec.json.encode(plain)

    def is_another_form(form: bytes) -> bool:
        with contextlib.suppress(Exception, Abort):
            return form != own and is_identical(arguments.decode(form), arguments.decode(json))
        return False

    own = edited(())
    groups = [[it for it in group if is_another_form(edited([it]))] for group in _edits(arguments)]
    choices = itertools.islice(_choices(groups[0], groups[1:]), 4 * _MAX_FORMS)
    return [*filter(is_another_form, dict.fromkeys(map(edited, choices)))][:_MAX_FORMS]


def _choices(parameters: list[_Edit], records: list[list[_Edit]]) -> Iterator[Sequence[_Edit]]:
    """New parameters and members are mostly added at the end."""
    yield from (parameters[:count] for count in range(len(parameters), 0, -1))
    yield from (parameters[count:] for count in range(1, len(parameters)))
    for count in range(1, max(map(len, records), default=0) + 1):
        yield from (members[-count:] for members in records if len(members) >= count)
        yield [edit for members in records for edit in members[-count:]]
    every = [*itertools.chain(parameters, *records)]
    for count in range(1, len(every) + 1):
        yield from itertools.combinations(every, count)


def _edits(arguments: Arguments) -> Iterator[list[_Edit]]:
    """Those that add or leave out a parameter, and for each record those that drop a member."""
    yield [*_toggles(arguments)]
    for kind in itertools.islice(all_parts(arguments.type), 1, None):
        fields = getattr(kind, "fields", ())
        names = {getattr(kind, "tag_field", None), *(it.encode_name for it in fields)}
        optional = (it for it in fields if not it.required)
        unseen = (it for it in optional if not _pydantic.shows_if_set(class_of(kind), it.name))
        yield [functools.partial(_drop, names, it.encode_name) for it in unseen]


def _toggles(arguments: Arguments) -> Iterator[_Edit]:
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


def _drop(members: set[str | None], name: str, arguments: dict[str, Any]) -> None:
    """From every object that may be the record with these members."""
    parts = [*arguments.values()]
    for part in parts:
        if isinstance(part, dict):
            if part.keys() <= members:
                part.pop(name, None)
            parts += part.values()
        elif isinstance(part, list):
            parts += part
