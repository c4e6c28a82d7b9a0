"""Open bugs that need no timing to show. Each test is expected to fail, and only in `promise`."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from cluster import LARKSPUR, Cluster, clock_moved, run, up, wait_until
from epochwright import Client


class BrokenPromise(Exception):
    pass


def promise(found: object, *allowed: object) -> None:
    if found not in allowed:
        raise BrokenPromise(f"{found!r} is none of {allowed!r}")


def known_issue(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=reason)


@pytest.fixture(scope="module")
def wallets(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with up(LARKSPUR, tmp_path_factory.mktemp("wallets") / "data") as cluster:
        yield cluster


def import_deposits(cluster: Cluster, name: str, rows: str, *more: str) -> bool:
    file = cluster.folder.with_name(f"{name}.csv")
    file.write_text(rows)
    options = ["--name", name, "--entity", "wallet", "--function", "deposit", *more]
    options += ["--gateways", cluster.gateways[0]]
    return run("import", LARKSPUR, file, *options).returncode == 0


def balance(cluster: Cluster, key: str) -> Any:
    with Client(cluster.gateways) as client:
        return client.entity("wallet", key).get()["balance"]


@known_issue("W55: a gateway cannot list the IDs of commit fb3f8a36")
def test_an_edited_row_that_an_earlier_release_ran_does_not_run_again(wallets: Cluster) -> None:
    # What an `import` of commit fb3f8a36 sends for the row `ada,5`.
    for name in "kept", "edited":
        request_id = f"import:{name}:46ddecad8395f0bec788beb973646f31:1"
        with Client(wallets.gateways) as client:
            client.entity("wallet", "ada", id=request_id).deposit(amount=5)
    assert import_deposits(wallets, "kept", "key,amount\nada,5\n")
    assert balance(wallets, "ada") == 10
    import_deposits(wallets, "edited", "key,amount\nada,50\n")
    promise(balance(wallets, "ada"), 10)


@known_issue("K9: a row with another ID and another call is a new row")
def test_a_row_whose_id_and_key_were_both_rewritten_does_not_run_again(wallets: Cluster) -> None:
    assert import_deposits(wallets, "ids", "ref,key,amount\n2027-01-02,007,5\n", "--id", "ref")
    import_deposits(wallets, "ids", "ref,key,amount\n1/2/27,7,5\n", "--id", "ref")
    promise(balance(wallets, "7"), 0)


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
