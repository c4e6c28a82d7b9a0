"""Whether one constraint follows from others, in whichever library's words each is written."""

import operator
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from . import _constraints

#: By name: whether a first limit is at least as tight as a second.
_AS_TIGHT: dict[tuple[str, str], Callable[[Any, Any], Any]] = {
    **dict.fromkeys([("gt", "gt"), ("gt", "ge"), ("ge", "ge")], operator.ge),
    **dict.fromkeys([("lt", "lt"), ("lt", "le"), ("le", "le")], operator.le),
    ("ge", "gt"): operator.gt,
    ("le", "lt"): operator.lt,
    ("min_length", "min_length"): operator.ge,
    ("max_length", "max_length"): operator.le,
    ("multiple_of", "multiple_of"): lambda given, needed: given % needed == 0,
}
_NAMES = "gt ge lt le multiple_of pattern min_length max_length tz".split()


def missing(needed: Iterable[Any], given: Iterable[Any]) -> list[Any]:
    """The needed annotations that the given ones do not imply."""
    limits = [limit for note in given for limit in _limits(note)]

    def follows(name: str, bound: Any) -> bool:
        return any(
            _AS_TIGHT[own, name](it, bound)
            if (own, name) in _AS_TIGHT
            else own == name and it == bound
            for own, it in limits
        )

    return [note for note in needed if not all(follows(*it) for it in _limits(note))]


def _limits(whole: Any) -> Iterator[tuple[str, Any]]:
    """What only describes a type has none."""
    for note in _constraints.flatten("", [whole], is_of_a_member=True):
        if _constraints.package_of(type(note)) in ("msgspec", "annotated_types"):
            named = {name: getattr(note, name, None) for name in _NAMES}
            named[type(note).__name__] = getattr(note, "func", None)
        elif type(note).__name__ == "_PydanticGeneralMetadata":
            named = vars(note)
        else:
            named = {"other": note}
        yield from ((name, it) for name, it in named.items() if it is not None)
