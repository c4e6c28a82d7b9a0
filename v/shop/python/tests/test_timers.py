"""What timers promise, seen through the test kit."""

from datetime import UTC, datetime, timedelta

import pytest

from epochwright import Abort, Aborted, Entity, Rejected, internal, read_only
from epochwright.testing import Kit

SECOND = timedelta(seconds=1)


class Bell(Entity):
    rings: tuple[str, ...] = ()

    def set(self, seconds: int, label: str, name: str | None = None) -> None:
        self.after(seconds * SECOND, name=name).ring(label)

    def set_at(self, time: datetime) -> None:
        self.at(time).ring(label="at")

    def set_other(self, key: str, label: str) -> None:
        self.after(SECOND, on=Bell(key)).ring(label)

    def set_and_swallow(self) -> None:
        try:
            self.after(SECOND, name="").ring("x")
        except BaseException:
            self.rings = ("swallowed",)

    def set_wrongly(self) -> None:
        self.after(SECOND).rnig("x")  # type: ignore[attr-defined]

    def unset(self, name: str) -> None:
        self.cancel(name)

    def remove(self) -> None:
        self.delete()

    @internal
    def ring(self, label: str) -> None:
        self.rings += (f"{self.now().timestamp():.0f} {label}",)
        if label == "fail":
            raise Abort("cracked", "the bell is cracked")

    @read_only
    def get(self, sets_timer: bool = False) -> tuple[str, ...]:
        if sets_timer:
            self.set(1, "read")
        return self.rings


class Order(Entity):
    at: str = "open"  # type: ignore[assignment]

    def place(self) -> None:
        self.after(SECOND, name="expiry").cancel()

    def pay(self) -> None:
        Entity.cancel(self, "expiry")

    def cancel(self) -> None:  # type: ignore[override]
        self.at = "cancelled"

    def state(self) -> str:
        return self.at


def test_timers_run_once_at_their_times_unless_they_are_replaced_or_cancelled() -> None:
    kit = Kit(Bell)
    bell = kit.entity(Bell, "a")
    bell.set(3, "unnamed")
    bell.set(1, "replaced", name="n")
    bell.set(2, "kept", name="n")
    bell.set(1, "cancelled", name="m")
    bell.unset("m")
    bell.set_at(datetime(1970, 1, 1, 0, 0, 4, tzinfo=UTC))
    bell.set_at(datetime(1900, 1, 1, tzinfo=UTC))
    kit.entity(Bell, "b").set_other("a", "from b")
    kit.entity(Bell, "c").set_other("a", "from c")
    kit.entity(Bell, "c").remove()
    assert bell.get() == ()
    kit.advance(9 * SECOND)
    assert bell.get() == ("0 at", "1 from b", "2 kept", "3 unnamed", "4 at")


def test_a_timer_that_aborts_is_spent_and_reported() -> None:
    kit = Kit(Bell)
    kit.entity(Bell, "a").set(1, "fail")
    kit.advance(9 * SECOND)
    assert kit.entity(Bell, "a").get() == ()
    [event] = kit.events("failed_timers")
    error = {"code": "cracked", "message": "the bell is cracked"}
    assert event.key == "a"
    assert event.value == {"function": "ring", "args": {"label": "fail"}, "error": error}


def test_bad_input_aborts_and_sets_nothing() -> None:
    kit = Kit(Bell)
    bell = kit.entity(Bell, "a")
    for code, call in [
        ("bad_time", lambda: bell.set(3661 * 86_400, "x")),
        ("bad_time", lambda: bell.set_at(datetime.max.replace(tzinfo=UTC))),
        ("bad_time", lambda: bell.set_at(datetime(1971, 1, 1))),
        ("bad_timer_name", lambda: bell.set(1, "x", name="n" * 256)),
        ("bad_timer_name", bell.set_and_swallow),
        ("timer_too_large", lambda: bell.set(1, "x" * 65_536)),
        ("bad_key", lambda: bell.set_other("", "x")),
        ("no function `rnig`", bell.set_wrongly),
    ]:
        with pytest.raises(Aborted, match=code):
            call()  # type: ignore[no-untyped-call]
    with pytest.raises(Rejected, match="not_read_only"):
        bell.get(sets_timer=True)
    kit.advance(timedelta(days=4000))
    assert bell.get() == ()


def test_an_entity_may_use_the_names_cancel_and_at_itself() -> None:
    kit = Kit(Order)
    paid, unpaid = kit.entity(Order, "paid"), kit.entity(Order, "unpaid")
    paid.place()
    unpaid.place()
    paid.pay()
    kit.advance(SECOND)
    assert (paid.state(), unpaid.state()) == ("open", "cancelled")
