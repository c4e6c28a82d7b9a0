"""The attempts that a test kit has begun, and that the test ends."""

import asyncio
from collections.abc import Callable
from typing import Any

import msgspec

from ._action import TIMED_OUT, Action, Attempt, Ending, raised


class OpenAttempt:
    """An attempt that has begun. One that the test never ends is lost, as in a crash."""

    def __init__(
        self, action: Action[Any, Any], attempt: dict[str, Any], end: Callable[[Ending], None]
    ) -> None:
        #: The action's name and ID, the attempt's number from 1, and the arguments by name.
        self.action: str = action.__name__
        self.id: str = attempt["id"]
        self.number: int = attempt["number"]
        self.args: dict[str, Any] = msgspec.json.decode(attempt["arguments"])
        self._action, self._json, self._end = action, attempt["arguments"], end

    def succeed(self, result: Any = None) -> None:
        """Ends it as if the action had returned this."""
        self._end(self._action.returned(result))

    def fail(self, error: Exception) -> None:
        """Ends it as if the action had raised this."""
        self._end(raised(error))

    def time_out(self) -> None:
        """Ends it as if its time had run out."""
        self._end(TIMED_OUT)

    def run(self) -> None:
        """Runs the action itself, on a new event loop and without a time limit."""
        self._end(asyncio.run(self._action.attempt(Attempt(self.id, self.number), self._json)))
