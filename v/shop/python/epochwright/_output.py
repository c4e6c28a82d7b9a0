"""Diverts what a running function prints or logs to the engine.

A function may run many times for one call. The engine keeps the lines of the run that counted, and
the worker writes them once, with the request ID. Output from outside functions is left alone.
"""

import logging
import sys
from collections.abc import Iterable
from typing import Any, TextIO

from . import _native

_FORMATTER = logging.Formatter()


class _Stream:
    """Stands in for standard output or standard error."""

    def __init__(self, original: TextIO, is_error: bool) -> None:
        self._original = original
        self._is_error = is_error

    def write(self, text: str) -> int:
        if _native.write_output(text, self._is_error):
            return len(text)
        return self._original.write(text)

    def writelines(self, lines: Iterable[str]) -> None:
        for line in lines:
            self.write(line)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._original, name)


def _text(record: logging.LogRecord) -> str:
    try:
        text = _FORMATTER.format(record)
    except Exception as error:
        # As in any handler, a bad format string is no reason for the caller to fail.
        text = f"cannot format the record at {record.filename}:{record.lineno}: {error!r}"
    return text if record.name == "root" else f"{record.name}: {text}"


def divert_streams() -> None:
    """Call it before the application is imported, since a logging library keeps what it finds."""
    sys.stdout = _Stream(sys.stdout, is_error=False)
    sys.stderr = _Stream(sys.stderr, is_error=True)


def divert_logging() -> None:
    """Call it once the application has been imported, and has configured `logging` if it does."""
    if logging.root.level == logging.WARNING and not logging.root.handlers:
        logging.root.setLevel(logging.INFO)

    # Any handler would see every run, so a function's records reach none.
    call_handlers = logging.Logger.callHandlers

    def diverted(self: logging.Logger, record: logging.LogRecord) -> None:
        if not (_native.is_running() and _native.log(record.levelno, _text(record))):
            call_handlers(self, record)

    logging.Logger.callHandlers = diverted  # type: ignore[method-assign]
