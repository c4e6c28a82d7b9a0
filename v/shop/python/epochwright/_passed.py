"""The check that an argument or a result reaches another function without a loss.

A value may take the declared type on its way, as a list that is passed for a tuple does. So this is
less strict than the check of a stored value: it looks only for what has gone or has changed.
"""

import contextlib
from collections.abc import Iterable
from collections.abc import Set as AbstractSet
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from typing import Any
from uuid import UUID

from ._hints import member_names
from ._stored import is_identical

_SEQUENCES = (list, tuple)
_SETS = (set, frozenset)
_SINGLE = (int, float, Decimal, str, bytes, date, time, timedelta, UUID, Enum)


def find_loss(sent: Any, read: Any, is_its_own: bool = True) -> str | None:
    """What `sent` has and `read` has not. That was decoded from its own JSON, or another's."""
    # Recursion would give up on values that msgspec can still encode.
    pairs = [(sent, read)]
    while pairs:
        if is_identical(*(pair := pairs.pop())):
            continue
        found = is_its_own and _find_change(*pair) or _compare(*pair)
        if isinstance(found, str):
            return found
        pairs.extend(found)
    return None


def _find_change(sent: Any, read: Any) -> str | None:
    """As a `__post_init__` makes when it runs a second time, or a member that is not encoded."""
    if isinstance(sent, _SEQUENCES) and type(read) in _SEQUENCES and len(sent) != len(read):
        return f"a `{type(sent).__name__}` would arrive with another length"
    if type(sent) is type(read) and isinstance(sent, _SINGLE):
        # A NaN, or a time in a repeated hour, is not equal to its copy, but is written alike.
        if str(sent) != str(read) and sent != read:
            return f"a `{type(sent).__name__}` would arrive with another value"
    return None


def _compare(sent: Any, read: Any) -> str | Iterable[tuple[Any, Any]]:
    """A loss, or the pairs of parts that may have one."""
    kind = type(sent)
    if isinstance(sent, int) and isinstance(read, float) and float(sent) != sent:
        return f"{sent} would be rounded to a `float`"
    if isinstance(sent, datetime | time) and isinstance(read, datetime | time):
        if sent.tzinfo and not read.tzinfo:
            return f"{sent} would lose its time zone"
        rest = (sent.utcoffset() or timedelta()) % timedelta(minutes=1)
        return f"the offset of {sent} is not in whole minutes" if rest else ()
    if isinstance(sent, _SEQUENCES + _SETS) and isinstance(read, _SEQUENCES):
        return _paired(sent, read)
    if isinstance(sent, dict) and isinstance(read, dict):
        if len(read) < len(sent):
            return "an entry of a `dict` would be lost"
        return _paired([*sent, *sent.values()], [*read, *read.values()])
    if isinstance(sent, _SEQUENCES + _SETS) and isinstance(read, _SETS):
        return next(filter(None, (_find_loss_in_set(it, read) for it in sent)), "") or ()
    if (names := member_names(kind)) and (kept := member_names(type(read))):
        for name in (name for name in names if name not in kept):
            return f"a `{type(read).__name__}` has no place for `{kind.__name__}.{name}`"
        return [(getattr(sent, name, None), getattr(read, name, None)) for name in names]
    return ()


def _paired(sent: Any, read: Any) -> Iterable[tuple[Any, Any]]:
    return zip(sent, read, strict=True) if len(sent) == len(read) else ()


def _find_loss_in_set(item: Any, read: AbstractSet[Any]) -> str | None:
    """A set's items have lost their order. So one is whole if any of those could hold all of it."""
    with contextlib.suppress(TypeError):
        if item in read:
            return None
    losses = []
    for other in read:
        if not (loss := find_loss(item, other, is_its_own=False)):
            return None
        losses.append(loss)
    return min(losses, default=None)
