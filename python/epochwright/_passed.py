"""The check that an argument or a result reaches another function without a loss.

A value may take the declared type on its way, as a list that is passed for a tuple does. So this is
less strict than the check of a stored value: it looks only for what has gone or has changed.
"""

import contextlib
from datetime import datetime, time, timedelta
from typing import Any

from ._stored import member_names

_SEQUENCES = (list, tuple)
_SETS = (set, frozenset)


def find_loss(sent: Any, read: Any) -> str | None:
    """What `sent` has and `read`, which was decoded from its JSON, has not."""
    kind = type(sent)
    # Comparing a signalling NaN raises.
    with contextlib.suppress(ArithmeticError):
        if kind is type(read) and sent == read:
            return None
    if isinstance(sent, int) and isinstance(read, float) and float(sent) != sent:
        return f"{sent} would be rounded to a `float`"
    if isinstance(sent, datetime | time) and isinstance(read, datetime | time):
        rest = (sent.utcoffset() or timedelta()) % timedelta(minutes=1)
        return f"the offset of {sent} is not in whole minutes" if rest else None
    if isinstance(sent, _SEQUENCES) and isinstance(read, _SEQUENCES):
        return _first_loss(sent, read)
    if isinstance(sent, dict) and isinstance(read, dict):
        if len(read) < len(sent):
            return "an entry of a `dict` would be lost"
        return _first_loss([*sent, *sent.values()], [*read, *read.values()])
    if isinstance(sent, _SEQUENCES + _SETS) and isinstance(read, _SETS):
        # The items have lost their order. Only the types of what was read matter here.
        samples = {type(it).__name__: it for it in read}
        if len(samples) != 1:
            return None
        return min(filter(None, (find_loss(it, *samples.values()) for it in sent)), default=None)
    if (names := member_names(kind)) and (kept := member_names(type(read))):
        for name in (name for name in names if name not in kept):
            return f"a `{type(read).__name__}` has no place for `{kind.__name__}.{name}`"
        return _first_loss(*([getattr(it, name, None) for name in names] for it in (sent, read)))
    return None


def _first_loss(sent: Any, read: Any) -> str | None:
    if len(sent) != len(read):
        return None
    return next(filter(None, map(find_loss, sent, read)), None)
