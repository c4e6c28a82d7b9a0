"""The marks that open a function to end users, and who a function's caller is.

A mark is kept by the class whose body has it, and not by the function. So no override, alias or
`functools.wraps` can open another function by chance.
"""

import inspect
from collections.abc import Callable
from typing import Any, Literal, NamedTuple, TypeVar

F = TypeVar("F", bound=Callable[..., Any])

#: In a class's namespace, each function that its body has marked, with one mark.
MARKED = "__marked_functions__"


class Caller(NamedTuple):
    """Who began a transaction."""

    #: `token` is one of the cluster's own, and `system` a timer, a job or a continuation.
    kind: Literal["user", "anonymous", "token", "system"]
    #: The subject of the user's token.
    subject: str | None


class Mark(NamedTuple):
    kind: str
    parts: tuple[str, ...] = ()

    def for_runtime(self) -> object:
        """As `Allow` in the engine."""
        if not self.parts:
            return self.kind
        return {self.kind: self.parts[0] if len(self.parts) == 1 else self.parts}


#: The user whose token's subject is the entity's key.
OWNER = Mark("owner")
#: Any user.
SIGNED_IN = Mark("signed_in")
#: Any user, and requests without a token, but only to read and to watch.
ANYONE = Mark("anyone")


def role(name: str) -> Mark:
    """A user who has this role."""
    return Mark("role", (_text(name),))


def claim(name: str, value: str | bool) -> Mark:
    """A user whose token has this claim with this value, or with a list that has it."""
    return Mark("claim", (_text(name), str(value).lower() if type(value) is bool else _text(value)))


def allow(mark: Mark, /, *more: Mark) -> Callable[[F], F]:
    """Lets end users name this function, if they fit any one of the marks.

    A mark checks none of the arguments. An override needs its own.
    `docs/guide/public.md` has the details.
    """
    marks = (mark, *more)
    if not all(isinstance(it, Mark) for it in marks):
        raise TypeError('`allow` takes OWNER, SIGNED_IN, ANYONE, `role("...")` or `claim(...)`')

    def decorate(function: F) -> F:
        body = class_body()
        if body is None or isinstance(function, type):
            raise TypeError("put `@allow` on a function, in the body of its entity's class")
        body.setdefault(MARKED, []).extend((function, it) for it in marks)
        return function

    return decorate


def class_body() -> dict[str, Any] | None:
    """The namespace of the class whose body has called a decorator, perhaps through others."""
    frame = inspect.currentframe()
    while frame and frame.f_code.co_flags & inspect.CO_OPTIMIZED:
        frame = frame.f_back
    return frame.f_locals if frame and "__qualname__" in frame.f_locals else None


def _text(value: object) -> str:
    if not isinstance(value, str) or not value:
        raise TypeError(f"a role or a claim is a string that is not empty, and not {value!r}")
    return value
