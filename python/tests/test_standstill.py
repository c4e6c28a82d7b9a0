"""A cluster that is started again after over seven days, so that its time stands still."""

import json
import subprocess
import time
import urllib.request
from pathlib import Path

from cluster import COMMAND, TIMEOUT, Cluster, clock_moved, run, up, wait_until
from epochwright import Client

APP = """
import logging
from datetime import UTC, datetime, timedelta
from epochwright import Abort, Entity

class Probe(Entity):
    count: int = 0

    def get(self) -> int:
        return self.count

    def add(self) -> None:
        self.count += 1

    def report(self) -> None:
        self.count += 1
        logging.warning("a line has a date")
        self.emit("reports", self.count)

    def stamp(self) -> float:
        self.count += 1
        return self.now().timestamp()

    def ask_another(self) -> None:
        self.count += 1
        Probe("another").stamp()

    def catch(self) -> None:
        self.count += 1
        try:
            self.now()
        except BaseException:
            pass

    def refuse_the_past(self) -> None:
        self.count += 1
        if self.now().timestamp() < TODAY:
            raise Abort("too_early")

    def set_after(self) -> None:
        self.after(timedelta(0)).add()

    def set_at(self) -> None:
        self.at(datetime(2000, 1, 1, tzinfo=UTC)).add()
"""
TIMELESS = ["add", "report"]
TIMED = ["stamp", "ask_another", "catch", "refuse_the_past", "set_after", "set_at"]


def call_each(cluster: Cluster) -> dict[str, str]:
    """The outcome of one attempt at each function, whose name is also its ID and its key."""
    calls = ({"id": it, "entity": "probe", "key": it, "function": it} for it in TIMELESS + TIMED)
    body = "\n".join(map(json.dumps, calls)).encode()
    with urllib.request.urlopen(f"{cluster.gateways[0]}/v1/batch", body, TIMEOUT) as replies:
        return {reply["id"]: reply["outcome"] for reply in map(json.loads, replies)}


def test_only_calls_that_need_the_time_wait_for_its_confirmation(tmp_path: Path) -> None:
    app, data = tmp_path / "app.py", tmp_path / "data"
    app.write_text(APP.replace("TODAY", str(time.time())))
    with clock_moved(days=-8), up(app, data):
        pass
    with up(app, data) as cluster, Client(cluster.gateways) as client:

        def counts(keys: list[str]) -> set[int]:
            return {client.entity("probe", key).get() for key in keys}

        assert counts(TIMELESS) == {0}
        waiting = dict.fromkeys(TIMELESS, "committed") | dict.fromkeys(TIMED, "retry")
        assert call_each(cluster) == waiting
        assert counts([*TIMED, "another"]) == {0}
        assert "run `confirm-time`" in run("status", "--dir", data).stdout

        assert "moves again" in run("confirm-time", app, "--dir", data).stdout
        assert call_each(cluster) == dict.fromkeys(TIMELESS + TIMED, "committed")
        wait_until(lambda: counts([*TIMELESS, *TIMED, "another"]) == {1})


PAYING = """
from epochwright import Abort, Attempt, Entity, action, field, internal

@action
def charge(attempt: Attempt) -> None:
    pass

class Order(Entity):
    card: str = field("", unique=True)

    def pay(self) -> str:
        return self.start(charge(), then=self.settle)

    @internal
    def settle(self) -> None:
        raise Abort("closed")
"""


def test_a_runner_and_an_operator_need_no_right_clock(tmp_path: Path) -> None:
    app, data = tmp_path / "app.py", tmp_path / "data"
    app.write_text(PAYING)
    with up(app, data, "--runners=0") as cluster, Client(cluster.gateways) as client:
        action = client.entity("order", "1").pay()
        with (
            clock_moved(days=-8),
            subprocess.Popen([COMMAND, "runner", app, "--dir", data]) as runner,
        ):
            try:
                wait_until(lambda: '"stuck"' in run("actions", "list", "--dir", data).stdout)
            finally:
                runner.kill()
            for words in ("actions", "give-up", action), ("indexes", "rebuild", "order.by_card"):
                done = run(*words, "--dir", data)
                assert done.returncode == 0, done.stderr
