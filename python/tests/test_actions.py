"""Actions, in the test kit and on a real cluster."""

import asyncio
import importlib
import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from datetime import timedelta
from pathlib import Path

import pytest

from cluster import COMMAND, clock_moved, run, up, wait_until
from epochwright import (
    Abort,
    Aborted,
    Attempt,
    Client,
    Entity,
    Failure,
    Refused,
    TryLater,
    Value,
    action,
    internal,
)
from epochwright.testing import Kit

LONG = timedelta(hours=1)
GUIDE = Path(__file__).parents[2] / "docs" / "guide" / "actions.md"


class Receipt(Value):
    cents: int


@action(attempts=2)
async def charge(attempt: Attempt, card: str) -> Receipt:
    await asyncio.sleep(0)
    if card == "stolen":
        raise Refused("stolen")
    if card == "busy":
        raise TryLater
    return "wrong" if card == "wrong" else Receipt(int(card) + attempt.number)  # type: ignore


@action
def read_file(attempt: Attempt, path: str) -> str:
    return Path(path).read_text() + os.environ["A_SECRET"]


class Purchase(Entity):
    is_closed: bool = False
    heard: tuple[str, ...] = ()

    def pay(self, card: str, may_undo: bool = False) -> str:
        undo = self.give_back if may_undo else None
        return self.start(charge(card), then=self.settle, failed=self.decline, undo=undo)

    def read(self, path: str) -> None:
        self.start(read_file(path), then=self.hear)

    def blunder(self, how: int) -> None:
        [
            lambda: self.start(charge("1"), then=self._helper),
            lambda: self.start(charge("1"), then=self.hear),  # type: ignore[arg-type]
            lambda: self.start(charge("1"), then=Purchase("other").settle),
            lambda: self.start(charge(1)),  # type: ignore[arg-type]
            lambda: self.start(charge),  # type: ignore[arg-type]
        ][how]()

    def _helper(self) -> None: ...

    @internal
    def hear(self, text: str) -> None:
        self.heard += (text,)

    @internal
    def settle(self, receipt: Receipt) -> None:
        self.hear(f"paid {receipt.cents}")
        if self.is_closed:
            raise Abort("closed")

    @internal
    def decline(self, failure: Failure) -> None:
        self.hear(f"{'refused' if failure.refused else 'unknown'} {failure.code}")

    @internal
    def give_back(self) -> None:
        self.hear("undone")

    def close(self, is_closed: bool) -> None:
        self.is_closed = is_closed

    def get(self) -> str:
        return ",".join(self.heard)


def test_the_action_itself_decides_which_continuation_runs() -> None:
    kit = Kit(Purchase)
    expected = {
        "41": "paid 42",
        "stolen": "refused stolen",
        "busy": "refused try_later",
        "no number": "unknown error",
        "wrong": "unknown error",
    }
    for card in expected:
        kit.entity(Purchase, card).pay(card)
    for _ in range(2):
        kit.run_actions()
        kit.advance(LONG)
    assert {card: kit.entity(Purchase, card).get() for card in expected} == expected
    assert kit.actions() == []


def test_a_plain_function_may_do_io(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("A_SECRET", "!")
    (tmp_path / "file").write_text("text")
    kit = Kit(Purchase)
    kit.entity(Purchase, "1").read(str(tmp_path / "file"))
    kit.run_actions()
    assert kit.entity(Purchase, "1").get() == "text!"


def test_a_result_whose_continuation_aborts_is_undone_or_kept() -> None:
    kit = Kit(Purchase)
    kept, undone = kit.entity(Purchase, "kept"), kit.entity(Purchase, "undone")
    id = kept.pay("1")
    undone.pay("1", may_undo=True)
    kept.close(True)
    undone.close(True)
    for attempt in kit.attempts():
        attempt.succeed(Receipt(5))
    [stuck] = kit.actions()
    assert (stuck["id"], stuck["result"], stuck["aborted"]["code"]) == (id, {"cents": 5}, "closed")
    kept.close(False)
    kit.retry_action(id)
    assert (kept.get(), undone.get()) == ("paid 5", "undone")
    with pytest.raises(Aborted, match="unknown_action"):
        kit.give_up_action(id)


def test_a_mistake_in_starting_one_aborts_with_advice() -> None:
    purchase = Kit(Purchase).entity(Purchase, "1")
    advice = ["@internal", "just the result of `charge`", "this entity's", "card", "a call of"]
    for how, words in enumerate(advice):
        with pytest.raises(Aborted, match=words):
            purchase.blunder(how)


class Race(Entity):
    has_started: bool = False

    def start(self) -> None:  # type: ignore[override]
        self.has_started = True

    def go(self) -> bool:
        self.start()
        Entity.start(self, charge("1"))
        return self.has_started


def test_a_type_keeps_its_own_start() -> None:
    kit = Kit(Race)
    assert kit.entity(Race, "1").go()
    assert [it.args for it in kit.attempts()] == [{"card": "1"}]


def test_the_guides_example_works(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    examples = re.findall(r"```python\n(.*?)```", GUIDE.read_text(), re.DOTALL)
    (tmp_path / "actions_guide.py").write_text("\n".join(examples))
    monkeypatch.syspath_prepend(tmp_path)
    importlib.import_module("actions_guide").test_a_charge_that_comes_too_late_is_refunded()


WITHOUT_ACTIONS = """
import asyncio, os, time
from datetime import timedelta
from pathlib import Path
from epochwright import *

class Job(Entity):
    heard: list[str] = []

    def get(self) -> list[str]:
        return self.heard
"""
WITH_ACTIONS = (
    WITHOUT_ACTIONS
    + """
    def run(self, how: str) -> str:
        return self.start(work(how), then=self.done, failed=self.fail)

    def park(self) -> None:
        self.start(wait(1), then=self.done)

    @internal
    def done(self, text: str) -> None:
        self.heard.append(text)

    @internal
    def fail(self, failure: Failure) -> None:
        self.heard.append(f"{failure.refused} {failure.code}")

@action(attempts=1, timeout=timedelta(seconds=1))
async def work(attempt: Attempt, how: str) -> str:
    if how == "hang":
        await asyncio.sleep(3600)
    while how == "spin":
        pass
    if how == "refuse":
        raise Refused("no")
    return os.environ["SECRET"] + Path(os.environ["SECRET_FILE"]).read_text()

@action(concurrency=1000, backoff=timedelta(seconds=1), attempts=1000)
def wait(attempt: Attempt, number: int) -> str:
    raise TryLater
"""
)


@pytest.mark.parametrize("days", [0, -1])
def test_a_refusal_after_a_restore_is_unknown(tmp_path: Path, days: int) -> None:
    app, (old, backup, new) = tmp_path / "app" / "jobs.py", (tmp_path / it for it in "abc")
    app.parent.mkdir()
    app.write_text(WITH_ACTIONS)
    with up(app, old, "--runners=0") as cluster, Client(cluster.gateways) as client:
        client.entity("job", "1").run(how="refuse")
        assert run("backup", "--dir", old, "--to", backup).returncode == 0
    with clock_moved(days):
        assert run("restore", app, "--from", backup, "--dir", new).returncode == 0
    with up(app, new, "--runners=1") as cluster, Client(cluster.gateways) as client:
        wait_until(client.entity("job", "1").get)
        assert client.entity("job", "1").get() == ["False no"]


def test_a_restore_keeps_the_ids_of_actions_and_never_gives_one_to_another(tmp_path: Path) -> None:
    app, old, backups = tmp_path / "app" / "jobs.py", tmp_path / "old", tmp_path / "backups"
    app.parent.mkdir()
    app.write_text(WITH_ACTIONS)

    def start(gateway: str, request: int, how: str) -> str:
        url, body = f"{gateway}/v1/call/job/1/run", json.dumps({"how": how}).encode()
        call = urllib.request.Request(url, body, {"Idempotency-Key": f"request-{request}"})
        with urllib.request.urlopen(call) as reply:
            return str(json.load(reply)["result"])

    def finished() -> int:
        return len([*backups.glob("finished-*")])

    with up(app, old, "--runners=0") as cluster:
        pending = start(cluster.gateways[0], 0, "old")
        follower = subprocess.Popen([COMMAND, "backup", "--follow", "--dir", old, "--to", backups])
        try:
            wait_until(lambda: finished() > 1)
            moment, before = time.time(), finished()
            given = {start(cluster.gateways[0], request, "old") for request in range(1, 21)}
            wait_until(lambda: finished() > before + 1)
        finally:
            follower.terminate()
        assert follower.wait() == 0
    # The same request IDs, on the same entity and the same state, twice over.
    for new in (tmp_path / "first", tmp_path / "second"):
        done = run("restore", app, "--from", backups, "--until", moment, "--dir", new)
        assert done.returncode == 0, done.stderr
        with up(app, new, "--runners=0") as cluster:
            listed = run("actions", "list", "--dir", new).stdout.splitlines()
            assert [json.loads(line)["id"] for line in listed] == [pending]
            assert start(cluster.gateways[0], 0, "old") == pending
            given |= {start(cluster.gateways[0], request, "new") for request in range(1, 21)}
    assert len(given - {pending}) == 60


def test_on_a_cluster_through_upgrades(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    app, data = tmp_path / "app" / "jobs.py", tmp_path / "data"
    app.parent.mkdir()
    app.write_text(WITHOUT_ACTIONS)
    (tmp_path / "secret").write_text(" and file")
    monkeypatch.setenv("SECRET", "variable")
    monkeypatch.setenv("SECRET_FILE", str(tmp_path / "secret"))

    def upgrade(source: str, *options: str) -> str:
        app.write_text(source)
        done = run("upgrade", app, "--dir", data, *options)
        return done.stderr if done.returncode else ""

    def listed() -> list[dict[str, object]]:
        return [*map(json.loads, run("actions", "list", "--dir", data).stdout.splitlines())]

    with up(app, data, "--runners=1") as cluster, Client(cluster.gateways) as client:

        def outcome(how: str) -> list[str]:
            client.entity("job", how).run(how=how)
            wait_until(client.entity("job", how).get)
            return client.entity("job", how).get()  # type: ignore[no-any-return]

        assert "has no actions" in run("actions", "list", "--dir", data).stderr
        assert upgrade(WITH_ACTIONS) == ""
        assert outcome("read") == ["variable and file"]
        assert outcome("refuse") == ["True no"]
        assert outcome("hang") == ["False timeout"]

        for key in range(8):
            client.entity("job", str(key)).park()
        for source, problem in [
            (WITHOUT_ACTIONS, "lacks that action"),
            (WITH_ACTIONS.replace("number: int", "number: str"), "its arguments no longer fit"),
            (WITH_ACTIONS.replace("done", "finish"), "lacks its continuation `done`"),
            (WITH_ACTIONS.replace("text: str", "text: int"), "must take just the result of `wait`"),
        ]:
            refusal = upgrade(source, "--check")
            assert "its action `wait` has not finished" in refusal and problem in refusal

        # With less concurrency it has fewer queues, and the others pass their actions on.
        fewer = WITH_ACTIONS.replace("concurrency=1000", "concurrency=1")
        assert upgrade(fewer.replace("raise TryLater", "return 'at last'")) == ""
        for waiting in listed():
            run("actions", "retry", waiting["id"], "--dir", data)
        wait_until(lambda: not listed())
        assert [client.entity("job", str(key)).get() for key in range(8)] == [["at last"]] * 8

        # The runner cannot stop this one, so it reports that and stops itself.
        assert outcome("spin") == ["False timeout"]
        cluster.await_death("runner-1")
        assert "blocks its thread" in cluster.logs()
        assert upgrade(WITHOUT_ACTIONS) == ""


VERDICTS = """
import asyncio, enum
from datetime import timedelta
from epochwright import Attempt, Entity, action, internal

Verdict = enum.Enum("Verdict", "APPROVED DECLINED")

@action(timeout=timedelta(hours=1))
async def charge(attempt: Attempt) -> Verdict:
    await asyncio.sleep(3000)
    return Verdict.DECLINED

class Order(Entity):
    def pay(self) -> None:
        self.start(charge(), then=self.settle)

    @internal
    def settle(self, verdict: Verdict) -> None:
        pass
"""


def test_an_upgrade_may_not_misread_the_result_of_a_running_attempt(tmp_path: Path) -> None:
    app, data = tmp_path / "app" / "orders.py", tmp_path / "data"
    app.parent.mkdir()
    app.write_text(VERDICTS)
    with up(app, data, "--runners=1") as cluster, Client(cluster.gateways) as client:
        client.entity("order", "1").pay()
        wait_until(lambda: '"running"' in run("actions", "list", "--dir", data).stdout)
        app.write_text(VERDICTS.replace("APPROVED DECLINED", "PENDING APPROVED DECLINED"))
        done = run("upgrade", app, "--dir", data, "--check")
        assert done.returncode != 0 and "may still report a result" in done.stderr
        picky = ": Annotated[Verdict, Predicate(lambda it: it is Verdict.APPROVED)]"
        imports = "from typing import Annotated\nfrom annotated_types import Predicate"
        app.write_text(imports + VERDICTS.replace(": Verdict", picky))
        done = run("upgrade", app, "--dir", data, "--check")
        assert done.returncode != 0 and "may still report a result" in done.stderr
        app.write_text(VERDICTS.replace("APPROVED DECLINED", "APPROVED DECLINED PENDING"))
        done = run("upgrade", app, "--dir", data, "--check")
        assert done.returncode == 0, done.stderr


UNRULY = (
    WITH_ACTIONS
    + """
class Unprintable(Exception):
    def __str__(self) -> str:
        raise ValueError

async def leave() -> None:
    raise SystemExit

@action(attempts=1, timeout=timedelta(seconds=3))
async def misbehave(attempt: Attempt, how: str) -> str:
    if how == "exit":
        await asyncio.gather(leave())
    if how == "unprintable":
        raise Unprintable
    if how == "leak":
        asyncio.get_running_loop().call_later(0.1, time.sleep, 3600)
    return how

@action(attempts=1, timeout=timedelta(seconds=1))
def first(attempt: Attempt, how: str) -> str:
    if how.startswith("/"):
        Path(how).touch()
        while Path(how).exists():
            time.sleep(0.2)
        time.sleep(0.2)
    return next(iter(how[:1]))

@action(timeout=timedelta(seconds=1))
def refuse(attempt: Attempt, card: str) -> None:
    raise Refused("no")

class Unruly(Job):
    def go(self, how: str) -> None:
        self.start(misbehave(how), then=self.done, failed=self.fail)

    def go_on_a_thread(self, how: str) -> None:
        self.start(first(how), then=self.done, failed=self.fail)

    def get_stuck(self) -> str:
        return self.start(refuse("4242"))
"""
).replace("attempts=1000)", "attempts=1000, timeout=timedelta(seconds=1))")


def test_a_runner_stops_if_and_only_if_its_threads_are_blocked(tmp_path: Path) -> None:
    app, data, mark = tmp_path / "app" / "jobs.py", tmp_path / "data", tmp_path / "mark"
    app.parent.mkdir()
    app.write_text(UNRULY)
    with up(app, data, "--runners=1") as cluster, Client(cluster.gateways) as client:

        def heard(key: str) -> object:
            wait_until(client.entity("unruly", key).get)
            return client.entity("unruly", key).get()

        for how in ("exit", "unprintable"):
            client.entity("unruly", how).go(how=how)
        client.entity("unruly", "stop").go_on_a_thread(how="")
        assert [heard(it) for it in ("exit", "unprintable", "stop")] == [["False error"]] * 3

        # It wakes after the timeout and the grace, and still has the attempt's result.
        client.entity("unruly", "frozen").go_on_a_thread(how=str(mark))
        wait_until(mark.exists)
        cluster.signal("runner-0", signal.SIGSTOP)
        mark.unlink()
        time.sleep(5.5)
        cluster.signal("runner-0", signal.SIGCONT)
        assert heard("frozen") == ["/"]

        # A reply with an action's arguments must not be kept for ever.
        stuck = client.entity("unruly", "stuck").get_stuck()
        wait_until(lambda: f"{stuck} is stuck" in cluster.logs())
        with urllib.request.urlopen(f"{cluster.gateways[0]}/v1/actions/{stuck}/give-up", b"") as it:
            assert json.load(it)["id"].startswith("until:")

        client.entity("unruly", "leak").go(how="leak")
        assert heard("leak") == ["leak"]
        time.sleep(0.2)
        client.entity("unruly", "next").go(how="fine")
        cluster.await_death("runner-0")
        assert "no attempt can begin" in cluster.logs()
        assert "no runner has taken it" in run("actions", "list", "--dir", data).stderr


def test_a_stop_waits_for_the_attempts(tmp_path: Path) -> None:
    app, data, mark = tmp_path / "app" / "jobs.py", tmp_path / "data", tmp_path / "mark"
    app.parent.mkdir()
    app.write_text(UNRULY.replace("0.2", "1"))
    with up(app, data, "--runners=1") as cluster, Client(cluster.gateways) as client:
        client.entity("unruly", "1").go_on_a_thread(how=str(mark))
        wait_until(mark.exists)
        mark.unlink()
    with up(app, data, "--runners=0") as cluster, Client(cluster.gateways) as client:
        assert client.entity("unruly", "1").get() == ["/"]


@pytest.mark.slow
def test_a_purge_waits_for_the_reply_that_gave_a_runner_the_arguments(tmp_path: Path) -> None:
    app, data = tmp_path / "app" / "orders.py", tmp_path / "data"
    app.parent.mkdir()
    app.write_text(VERDICTS.replace("3000", "0"))
    with up(app, data, "--runners=1") as cluster, Client(cluster.gateways) as client:
        idle = run("purge", "--dir", data)
        assert idle.returncode == 0 and "Actions: waiting" not in idle.stderr
        client.entity("order", "1").pay()
        wait_until(lambda: "0 listed" in run("actions", "list", "--dir", data).stderr)
        words = [COMMAND, "purge", "--dir", str(data)]
        with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as purge:
            waits = any("Actions: waiting" in line for line in purge.stderr or [])
            purge.kill()
        assert waits
