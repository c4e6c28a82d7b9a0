"""Jobs, in the test kit and on a real cluster."""

import inspect
import json
import signal
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest

from cluster import run, up, wait_until
from epochwright import Abort, Aborted, Client, Entity, JobResult, SortedMap, internal
from epochwright.testing import Kit


class Tour(Entity):
    bookings: SortedMap[tuple[datetime, str], None]
    numbers: SortedMap[int, None]
    result: JobResult | None = None
    is_locked: bool = False

    def book(self, count: int) -> None:
        for number in range(count):
            self.bookings[datetime(2000 + number % 2, 1, 1, tzinfo=UTC), str(number)] = None

    def call_off(self, year: int) -> None:
        bookings = self.bookings.prefix(datetime(year, 1, 1, tzinfo=UTC))
        self.for_each(bookings, Booking, then=self.done, name="refunds").refund(reason="rain")

    def call_off_slowly(self, per_second: int) -> None:
        self.for_each(self.bookings, Booking, then=self.done, per_second=per_second).refund("rain")

    def stop(self) -> None:
        self.cancel_job("refunds")

    def lock(self, is_locked: bool) -> None:
        self.is_locked = is_locked

    def blunder(self, how: str) -> None:
        for_each: Any = self.for_each
        match how:
            case "list":
                for_each(["a"], Booking).refund("")
            case "numbers":
                for_each(self.numbers, Booking).refund("")
            case "type":
                for_each(self.bookings, "booking").refund("")
            case "function":
                for_each(self.bookings, Booking).repay()
            case "arguments":
                for_each(self.bookings, Booking).refund(5)
            case "then":
                for_each(self.bookings, Booking, then=self.lock).refund("")

    @internal
    def done(self, result: JobResult) -> None:
        if self.is_locked:
            raise Abort("locked")
        self.result = result

    def get(self) -> JobResult | None:
        return self.result


class Booking(Entity):
    reasons: str = ""

    @internal
    def refund(self, reason: str) -> None:
        self.reasons += reason
        if self.key == "10":
            raise ValueError("disputed")

    def get(self) -> str:
        return self.reasons


@pytest.fixture
def kit() -> Kit:
    kit = Kit(Tour, Booking)
    kit.entity(Tour, "t").book(100)
    return kit


def refunded(kit: Kit) -> dict[int, str]:
    reasons = [kit.queue(Booking, str(number)).get() for number in range(100)]
    return {number: it.result() for number, it in enumerate(reasons) if it.result()}


def test_a_range_is_called_once_and_a_stuck_continuation_can_be_retried(kit: Kit) -> None:
    tour = kit.entity(Tour, "t")
    tour.lock(True)
    tour.call_off(2000)
    kit.run_jobs()
    [job] = kit.jobs()
    assert (job["stuck"], job["error"]) == ("locked", "exception: ValueError: disputed")
    tour.lock(False)
    kit.retry_job(job["id"])
    kit.run_jobs()
    assert tour.get() == JobResult(job["id"], committed=49, aborted=1, cancelled=False)
    assert refunded(kit) == {number: "rain" for number in range(0, 100, 2) if number != 10}
    with pytest.raises(Aborted, match="unknown_job"):
        kit.cancel_job(job["id"])


def test_a_cancelled_job_counts_the_calls_that_it_made(kit: Kit) -> None:
    tour = kit.entity(Tour, "t")
    tour.call_off(2001)
    while not (before := refunded(kit)):
        kit.advance(timedelta(milliseconds=1))
    tour.stop()
    [job] = kit.jobs()
    kit.run_jobs()
    assert refunded(kit) == before and len(before) < 50
    assert tour.get() == JobResult(job["id"], committed=len(before), aborted=0, cancelled=True)


@pytest.mark.parametrize(
    ("how", "message"),
    [
        ("list", "not a `list`"),
        ("numbers", "end in a `str`"),
        ("type", "say whose keys"),
        ("function", "no function `repay`"),
        ("arguments", "reason"),
        ("then", "must take just a `JobResult`"),
    ],
)
def test_a_mistake_aborts_the_start(kit: Kit, how: str, message: str) -> None:
    with pytest.raises(Aborted, match=message):
        kit.entity(Tour, "t").blunder(how)
    assert kit.jobs() == []


#: Each call adds an entry ahead of the job, so the job goes on until it is cancelled.
ENDLESS = """
from epochwright import *

class Mill(Entity):
    sacks: SortedMap[str, None]
    made: int = 0
    ground: int = 0
    result: JobResult | None = None

    def start_up(self) -> None:
        self.for_each(self.sacks, Sack, then=self.done).grind()

    def add(self, count: int, ground: int = 0) -> None:
        self.ground += ground
        for _ in range(count):
            self.sacks[f"{self.made:09}"] = None
            self.made += 1

    def done(self, result: JobResult) -> None:
        self.result = result

    def get(self) -> tuple[int, JobResult | None]:
        return self.ground, self.result

class Sack(Entity):
    is_ground: bool = False

    def grind(self) -> None:
        assert not self.is_ground
        self.is_ground = True
        Mill("m").add(1, ground=1)
"""


def start_an_endless_job(client: Client) -> Any:
    mill = client.entity("mill", "m")
    # This is more than a job ever reads ahead.
    for _ in range(40):
        mill.add(count=1000)
    mill.start_up()
    return mill


@pytest.mark.slow
def test_a_job_outlives_a_worker_and_an_upgrade_until_it_is_cancelled(tmp_path: Path) -> None:
    app = tmp_path / "app" / "mill.py"
    app.parent.mkdir()
    app.write_text(ENDLESS)
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=120) as client:
        mill, where = start_an_endless_job(client), ("--dir", cluster.folder)

        def await_progress() -> None:
            before = mill.get()[0]
            wait_until(lambda: mill.get()[0] > before + 100)

        await_progress()
        job = json.loads(run("jobs", "list", *where).stdout)
        wait_until(lambda: f"{job['id']} of mill/m is running" in run("status", *where).stdout)
        for old, lacked in [("grind", "`sack.grind`"), ("done", "its continuation `done`")]:
            app.write_text(ENDLESS.replace(old, "other"))
            refused = run("upgrade", app, "--check", *where)
            assert f"has not finished, and this version lacks {lacked}" in refused.stderr
        app.write_text(ENDLESS + "\n    def added(self) -> None: ...\n")
        upgraded = run("upgrade", app, *where)
        assert upgraded.returncode == 0, upgraded.stderr
        await_progress()
        nodes = json.loads((cluster.folder / "cluster.json").read_text())["processes"]
        cluster.signal(next(it["name"] for it in nodes if it["role"] == "worker"), signal.SIGKILL)
        await_progress()
        assert "not stuck" in run("jobs", "give-up", job["id"], *where).stderr
        assert run("jobs", "cancel", job["id"], *where).returncode == 0
        ground = mill.get()[0]
        wait_until(lambda: mill.get()[1])
        result = {"id": job["id"], "committed": ground, "aborted": 0, "cancelled": True}
        assert mill.get() == [ground, result]
        assert run("jobs", "list", *where).stderr == "0 listed\n"


@pytest.mark.slow
def test_status_warns_of_actions_that_no_runner_takes(tmp_path: Path) -> None:
    app = tmp_path / "app" / "mail.py"
    app.parent.mkdir()
    app.write_text(
        "from epochwright import *\n"
        "@action\n"
        "async def send(attempt: Attempt) -> None: ...\n"
        "class Mail(Entity):\n"
        "    def post(self) -> str: return self.start(send())\n"
    )
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        assert run("status", "--dir", cluster.folder).stderr == ""
        for node in json.loads((cluster.folder / "cluster.json").read_text())["processes"]:
            if node["role"] == "runner":
                cluster.signal(node["name"], signal.SIGKILL)
                cluster.await_death(node["name"])
        client.entity("mail", "1").post()
        wait_until(lambda: "no runner has taken" in run("status", "--dir", cluster.folder).stderr)


@pytest.mark.slow
def test_an_operator_pauses_a_job_and_changes_its_rate(tmp_path: Path) -> None:
    app = tmp_path / "app" / "tours.py"
    app.parent.mkdir()
    imports = "from datetime import *\nfrom typing import Any\nfrom epochwright import *\n"
    app.write_text(imports + inspect.getsource(Tour) + inspect.getsource(Booking))
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        tour, where = client.entity(Tour, "a"), ("--dir", cluster.folder)
        tour.book(1000)
        tour.call_off_slowly(2)
        job = json.loads(run("jobs", "list", *where).stdout)
        assert (job["state"], job["per_second"]) == ("running", 2)
        run("jobs", "pause", job["id"], *where)
        paused = json.loads(run("jobs", "list", *where).stdout)
        assert paused["state"] == "paused"
        before = run("jobs", "resume", job["id"], "--per-second", "5000", *where)
        assert json.loads(before.stdout)["found"] == paused["found"]
        wait_until(lambda: tour.get() is not None)
        result = tour.get()
        assert result and (result.committed, result.aborted) == (999, 1)
