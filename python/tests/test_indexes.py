"""Indexes, in the kit and through upgrades of a running cluster."""

import asyncio
import enum
import json
import re
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, timedelta, timezone
from pathlib import Path
from typing import Any
from uuid import UUID

import pytest

from cluster import run, up, wait_until
from epochwright import (
    Aborted,
    AsyncClient,
    Client,
    Entity,
    Index,
    Page,
    Rejected,
    field,
    read_only,
)
from epochwright.testing import Kit

NOON = datetime(2030, 1, 1, 12, tzinfo=UTC)


class Status(enum.Enum):
    HELD = "held"
    PAID = "paid"


class _Person(Entity):
    email: str = field("", unique=True)

    def register(self, email: str) -> None:
        self.email = email


class Fan(_Person):
    pass


class Usher(_Person):
    pass


class Order(Entity):
    show: str = ""
    paid_at: datetime | None = None
    status: Status = Status.HELD
    weight: float = 0
    seats: int = 0
    by_show = Index("show", "paid_at")
    by_status = Index("status", "weight")
    by_seats = Index("seats")

    def place(self, show: str, paid_at: datetime | None, weight: float = 0) -> list[str]:
        self.show, self.paid_at, self.weight = show, paid_at, weight
        return Order.by_show.prefix(show).ascending(10).keys()

    def pay(self) -> None:
        self.status = Status.PAID
        self.seats += 2

    def pay_all(self, show: str) -> None:
        self.for_each(Order.by_show.prefix(show)).pay()

    @read_only
    def page(self, limit: int, after: str | None = None) -> Page:
        return Order.by_show.after(after).descending(limit)


def test_times_are_ordered_as_instants() -> None:
    kit = Kit(Order)
    times = {
        "d": NOON + timedelta(microseconds=1),
        "c": NOON.astimezone(timezone(timedelta(hours=9))),
        "e": datetime(2900, 1, 1, tzinfo=UTC),
        "b": datetime(1960, 1, 1, microsecond=5, tzinfo=UTC),
    }
    for key, time in times.items():
        kit.entity(Order, key).place("lear", time)
    assert kit.entity(Order, "a").place("lear", None) == [*"abcde"]
    lear = kit.index(Order.by_show).prefix("lear")
    assert lear.range(NOON, times["e"]).ascending(9).keys() == ["c", "d"]
    assert lear.range(stop=NOON).ascending(9).keys() == ["b"]
    assert lear.prefix(NOON).ascending(1).entries[0].values == ("lear", "2030-01-01T12:00:00Z")
    first = kit.entity(Order, "x").page(3)
    assert first.keys() + kit.entity(Order, "x").page(3, first.next).keys() == [*"edcba"]
    with pytest.raises(Aborted, match=r"bad_field.*time zone"):
        kit.entity(Order, "f").place("lear", datetime(2030, 1, 1))
    with pytest.raises(Aborted, match="bad_query"):
        kit.entity(Order, "x").page(-1)


class Pass(Entity):
    day: date | None = None
    code: UUID | None = None
    by_day = Index("day")
    by_code = Index("code")

    def issue(self, day: date, code: UUID) -> None:
        self.day, self.code = day, code

    def revoke(self) -> None:
        self.delete()

    def revoke_all(self) -> None:
        self.for_each(Pass.by_day).revoke()
        self.delete()


def test_a_query_reads_dates_and_uuids_as_such() -> None:
    kit, code = Kit(Pass), UUID(int=0xABCDEF << 100)
    kit.entity(Pass, "a").issue(NOON.date(), code)
    by_day, by_code = kit.index(Pass.by_day), kit.index(Pass.by_code)
    assert [by_code.get(it) for it in (code, str(code).upper(), code.hex)] == ["a"] * 3
    assert by_day.get(NOON.date()) == by_day.starts_with("2030-01").get() == "a"
    for query in (by_day.range(NOON), by_day.range("1/1/2031"), by_code.prefix("abc")):
        with pytest.raises(Rejected, match=r"must be a (date|UUID)"):
            query.ascending(1)


def test_a_job_over_an_index_outlives_its_starter() -> None:
    kit = Kit(Pass)
    for number in range(40):
        kit.entity(Pass, str(number)).issue(NOON.date(), UUID(int=number))
    kit.entity(Pass, "0").revoke_all()
    kit.run_jobs()
    assert kit.index(Pass.by_day).get() is None


def test_a_job_takes_a_range() -> None:
    kit = Kit(Order)
    for key, show, weight in [("a", "lear", 2), ("b", "lear", -0.5), ("c", "hamlet", 1)]:
        kit.entity(Order, key).place(show, None, weight)
    kit.entity(Order, "x").pay_all("lear")
    kit.advance(timedelta(seconds=5))
    assert kit.index(Order.by_status).prefix(Status.PAID).ascending(9).keys() == ["b", "a"]
    assert kit.index("order.by_seats").range(1).ascending(9).keys() == ["a", "b"]


def test_each_type_has_its_own_copy_of_an_inherited_index() -> None:
    kit = Kit(Fan, Usher)
    kit.entity(Fan, "ada").register("ada@x")
    kit.entity(Usher, "bo").register("ada@x")
    with pytest.raises(Aborted, match=r"duplicate.*another fan has this `email`"):
        kit.entity(Fan, "cy").register("ada@x")
    assert [kit.index(f"{it}.by_email").get("ada@x") for it in ("fan", "usher")] == ["ada", "bo"]


@pytest.mark.parametrize(
    ("index", "problem"),
    [
        (Index("colour"), "not the name of a plain field"),
        (Index("tags"), "cannot be indexed"),
        (Index("mixed"), "cannot be indexed"),
        (Index(unique=True), "1 to 4 fields"),
        (Index("local"), "default must be a time with a time zone"),
    ],
)
def test_a_bad_declaration_is_refused(index: Index, problem: str) -> None:
    class Thing(Entity):
        tags: tuple[str, ...] = ()
        mixed: int | str = 0
        local: datetime = datetime(2030, 1, 1)
        by_it = index

    with pytest.raises(TypeError, match=problem):
        Kit(Thing, compare_processes=False)


SOURCE = """
from epochwright import Entity, Index, field

def in_lower_case(email: str) -> str:
    return email.lower()

class Fan(Entity):
    visits: int = 0
    motto: str = ""
    {fields}

    def register(self, email: str, motto: str = ""):
        self.email, self.motto = email, motto

    def visit(self):
        self.visits += 1

    def leave(self):
        self.delete()
"""


def test_upgrades_build_and_drop_indexes_while_calls_go_on(tmp_path: Path) -> None:
    data = tmp_path / "data"

    def version(fields: str) -> Path:
        file = tmp_path / f"v{len([*tmp_path.glob('*.py')])}.py"
        file.write_text(SOURCE.format(fields=fields))
        return file

    def command(*words: object) -> list[Any]:
        done = run(*words, "--dir", data)
        assert done.returncode == 0, done.stderr
        return [json.loads(line) for line in done.stdout.splitlines() if line.startswith("{")]

    def upgrade(file: Path) -> None:
        command("upgrade", file)
        wait_until(lambda: all(it["state"] == "ready" for it in command("indexes", "list")))

    plain = version('email: str = ""')
    indexed = version(
        'email: str = field("", unique=True, convert=[in_lower_case]); by_visits = Index("visits")'
    )
    with up(plain, data) as cluster, Client(cluster.gateways, timeout=120) as client:
        calls = [client.queue("fan", str(it)).register(email=f"Fan{it}@x") for it in range(900)]
        calls.append(client.queue("fan", "twin").register(email="FAN7@x", motto="m" * 600))
        assert not any(call.result() for call in calls)
        too_long = version('email: str = ""; by_motto = Index("motto")')
        assert "at most 512 bytes" in run("upgrade", too_long, "--check", "--dir", data).stderr

        with ThreadPoolExecutor() as pool:
            upgrading, turn = pool.submit(upgrade, indexed), 0
            while not upgrading.done():
                fan = client.entity("fan", str(10 + (turn := turn + 1) * 7 % 950))
                fan.leave() if turn % 5 == 0 else fan.visit()
            upgrading.result()
        scan = {it["key"]: it["fields"] for it in command("export", indexed, "--entity=fan")[:-1]}
        for name in ("email", "visits"):
            found = client.index(f"fan.by_{name}").ascending(1000).entries
            expected = sorted((it[name], key) for key, it in scan.items() if it[name] != "")
            assert [(*it.values, it.key) for it in found] == expected
        assert command("indexes", "list")[0]["duplicated"] == [["fan7@x"]]
        with pytest.raises(Aborted, match="duplicate"):
            client.entity("fan", "new").register(email="fan7@x")
        with pytest.raises(Rejected, match=r"no index `fan\.by_name`; there are: fan\.by_email"):
            client.index("fan.by_name").ascending(1)

        async def look_up() -> str | None:
            async with AsyncClient(cluster.gateways) as other:
                return await other.index("fan.by_email").get("fan1@x")

        assert asyncio.run(look_up()) == "1"
        url = f"{cluster.gateways[0]}/v1/indexes"
        with urllib.request.urlopen(f"{url}/fan/by_email", b'{"prefix":["fan2@x"]}') as response:
            assert json.load(response)["result"]["entries"] == [{"key": "2", "values": ["fan2@x"]}]
        with urllib.request.urlopen(url) as response:
            assert json.load(response)["result"] == command("indexes", "list")

        edited = tmp_path / "edited.py"
        edited.write_text(indexed.read_text().replace(".lower()", ".casefold()"))
        declaration = re.findall(
            "__same_types_as__ = .*?]", run("upgrade", edited, "--check", "--dir", data).stderr
        )[0]
        edited.write_text(f"{edited.read_text()}\n{declaration}")
        command("upgrade", edited, "--check")
        # Not even a declaration lets an edit pass that would leave the index wrong.
        edited.write_text(
            edited.read_text().replace(".casefold()", '.lower().replace("fan", "fun")')
        )
        assert "another value than the index" in run("upgrade", edited, "--dir", data).stderr

        upgrade(version('email: str = field("", convert=[in_lower_case])'))
        assert command("indexes", "list") == []
        client.entity("fan", "1").leave()
        upgrade(indexed)
        assert [client.index("fan.by_email").get(f"fan{it}@x") for it in (1, 2)] == [None, "2"]


@pytest.mark.parametrize("release", ["3d6868b", "cd38d0cb"])
def test_an_index_is_built_over_an_earlier_releases_backup(release: str, tmp_path: Path) -> None:
    fixture, data = Path(__file__).parents[2] / "testing/apps/fixture", tmp_path / "restored"
    archive = fixture / f"fixtures/python/{release}.tar.gz"
    subprocess.run(["tar", "xzf", archive, "-C", tmp_path, "backup"], check=True)
    old, new, line = fixture / "app.py", tmp_path / "app.py", "    balance: int = 0"
    source = old.read_text().replace(line, f'{line}; by_balance = Index("balance")')
    new.write_text(source.replace("import Abort", "import Index, Abort"))
    assert run("restore", old, "--from", tmp_path / "backup", "--dir", data).returncode == 0
    with up(old, data) as cluster, Client(cluster.gateways, timeout=120) as client:
        assert run("upgrade", new, "--dir", data).returncode == 0
        found = client.index("account.by_balance").ascending(1000).entries
        lines = run("export", new, "--dir", data, "--entity=account").stdout.splitlines()[:-1]
    scan = sorted((it["fields"]["balance"], it["key"]) for it in map(json.loads, lines))
    assert len(scan) == 3
    assert [(*it.values, it.key) for it in found] == scan
