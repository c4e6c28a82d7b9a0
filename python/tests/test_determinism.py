"""What would make a replay differ is refused, with the name of its replacement."""

import contextlib
import itertools
import logging
import os
import platform
import random
import resource
import secrets
import time
import uuid
from datetime import UTC, date, datetime, timedelta
from random import choice
from time import time_ns

import msgspec
import pytest

from epochwright import Abort, Aborted, Entity, Value
from epochwright.testing import Kit

AMBIENT = {
    "time.time()": "self.now()",
    "time_ns()": "self.now()",
    "time.monotonic()": "self.now()",
    "time.gmtime()": "self.now()",
    "time.strftime('%Y')": "self.now()",
    "resource.getrusage(0)": "self.now()",
    "datetime.now(UTC)": "self.now()",
    "datetime.today()": "self.now()",
    "date.today()": "self.now()",
    "random.randint(1, 6)": "self.random.randint()",
    "choice('ab')": "self.random.choice()",
    "random.Random()": "self.random",
    "os.urandom(4)": "self.random.randbytes()",
    "secrets.token_hex()": "self.random.randbytes()",
    "uuid.uuid4()": "self.random.getrandbits(128)",
}
USED_BY_EVAL = (os, platform, random, resource, secrets, time, uuid, UTC, date, datetime)
counter = itertools.count()


def where() -> str:
    return os.getcwd()


class Picky(Value):
    number: int

    def __post_init__(self) -> None:
        if self.number < 0:
            raise ValueError(object())


class Oracle(Entity):
    picky: Picky | None = None

    def evaluate(self, expression: str) -> None:
        with contextlib.suppress(BaseException):
            eval(expression)

    def tell(self, expression: str) -> float:
        return float(eval(expression))

    def note_process(self) -> None:
        self.picky = Picky(os.getpid())

    def harmless(self) -> tuple[int, int, datetime]:
        logging.getLogger(__name__).warning("a log record has a time")
        logging.getLogger(__name__).warning(
            "process %d is in %s",
            os.getpid(),
            where(),
        )
        logging.getLogger(__name__).log(logging.INFO, "process %d", os.getpid())
        print(f"on {platform.node()}")
        return time.gmtime(0).tm_year, random.Random(7).randrange(1), self.now()

    def refuse(self) -> None:
        raise Abort(f"code {object()}", f"message {object()}")

    def store(self) -> None:
        self.picky = Picky(1)
        msgspec.structs.force_setattr(self.picky, "number", -1)

    def count(self) -> int:
        return next(counter)


@pytest.mark.parametrize("expression", AMBIENT)
def test_an_ambient_source_aborts_inside_a_function_only(expression: str) -> None:
    with pytest.raises(Aborted, match="not_deterministic") as aborted:
        Kit(Oracle).entity(Oracle, "a").evaluate(expression)
    assert AMBIENT[expression] in aborted.value.message
    eval(expression)


@pytest.mark.parametrize("expression", ["os.getpid()", "logging.makeLogRecord({}).created"])
def test_the_kit_fails_if_what_is_meant_for_a_log_becomes_a_result(expression: str) -> None:
    with pytest.raises(AssertionError, match="oracle.tell is not deterministic"):
        Kit(Oracle).entity(Oracle, "a").tell(expression)


def test_the_kit_fails_if_only_its_other_processes_find_a_difference(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(os, "warm", 1, raising=False)
    with pytest.raises(AssertionError, match="other processes, oracle.tell is not deterministic"):
        Kit(Oracle).entity(Oracle, "a").tell("getattr(os, 'warm', 0) or setattr(os, 'warm', 1)")


def test_the_kit_compares_what_timers_do() -> None:
    kit = Kit(Oracle)
    kit.entity(Oracle, "a").evaluate("self.after(timedelta(seconds=1)).note_process()")
    with pytest.raises(AssertionError, match="a timer is not deterministic"):
        kit.advance(timedelta(seconds=2))


def test_deterministic_uses_are_allowed() -> None:
    kit = Kit(Oracle)
    assert kit.entity(Oracle, "a").harmless() == (1970, 0, kit.now())
    assert type(datetime.now()) is datetime and time_ns() > 0 and choice("a") == "a"


@pytest.mark.parametrize("function", ["refuse", "store"])
def test_an_abort_has_no_addresses(function: str) -> None:
    with pytest.raises(Aborted, match="<object object>") as aborted:
        getattr(Kit(Oracle).entity(Oracle, "a"), function)()
    assert "0x" not in str(aborted.value)


def test_the_kit_catches_a_global_variable() -> None:
    with pytest.raises(AssertionError, match="oracle.count is not deterministic"):
        Kit(Oracle).entity(Oracle, "a").count()
