"""Open bugs that need no timing to show. Each test is expected to fail, and only in `promise`."""

from contextlib import suppress
from pathlib import Path

import pytest

from cluster import clock_moved, up, wait_until
from epochwright import Client


class BrokenPromise(Exception):
    pass


def promise(found: object, *allowed: object) -> None:
    if found not in allowed:
        raise BrokenPromise(f"{found!r} is none of {allowed!r}")


def known_issue(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=reason)


ALARM = """
from datetime import timedelta
from epochwright import Entity

class Alarm(Entity):
    rung: list[str] = list()

    def set(self, name: str, hours: int) -> None:
        self.after(timedelta(hours=hours)).ring(name)

    def ring(self, name: str) -> None:
        self.rung.append(name)

    def get(self) -> list[str]:
        return self.rung
"""


@known_issue("K17: a clock that is under seven days ahead looks like a stop of that length")
def test_a_start_with_a_clock_two_days_ahead_runs_no_timer_early(tmp_path: Path) -> None:
    app, data = tmp_path / "app.py", tmp_path / "data"
    app.write_text(ALARM)
    with up(app, data) as cluster, Client(cluster.gateways) as client:
        client.entity("alarm", "a").set(name="tomorrow", hours=24)
    with clock_moved(days=2), up(app, data) as cluster, Client(cluster.gateways) as client:
        alarm = client.entity("alarm", "a")
        with suppress(AssertionError):  # Once the bug is fixed, this wait is in vain.
            wait_until(alarm.get)
        promise(alarm.get(), [])
