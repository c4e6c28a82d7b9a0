"""The mark that says whose calls go first when not all can run."""

from collections.abc import Callable
from typing import NamedTuple

from ._public import MARKED, F, class_body


class Priority(NamedTuple):
    #: As in the engine.
    name: str


#: Its calls are refused last.
CRITICAL = Priority("critical")
#: Its calls get a small part of each epoch while there are others, and are refused first.
BACKGROUND = Priority("background")


def priority(level: Priority, /) -> Callable[[F], F]:
    """Gives a priority to the calls of clients that name this function.

    An override needs its own. `docs/guide/overload.md` has the details.
    """
    if not isinstance(level, Priority):
        raise TypeError("`priority` takes CRITICAL or BACKGROUND")

    def decorate(function: F) -> F:
        body = class_body()
        if body is None or isinstance(function, type):
            raise TypeError("put `@priority` on a function, in the body of its entity's class")
        body.setdefault(MARKED, []).append((function, level))
        return function

    return decorate
