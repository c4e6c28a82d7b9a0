# mypy: ignore-errors
"""No cache carries anything from one run of a function to another."""

import functools
import signal
from pathlib import PureWindowsPath

import pytest

from cluster import up
from epochwright import Abort, Aborted, Client, Entity
from epochwright.testing import Kit


@functools.cache
def balance_of(key):
    return Wallet(key).get()


@functools.lru_cache
def shared_list():
    return []


class Settings:
    @functools.cached_property
    def balance(self):
        return Wallet("ada").get()


class Caseless:
    def __init__(self, text):
        self.text = text

    def __eq__(self, other):
        return self.text.lower() == other.text.lower()

    def __hash__(self):
        return 0

    def __str__(self):
        return self.text


@functools.cache
def shown(value):
    computed.append(value)
    return str(value)


SETTINGS, computed = Settings(), []
shown(1.0), shown(PureWindowsPath("a")), shown(Caseless("a"))


class Wallet(Entity):
    balance: int = 0

    def get(self) -> int:
        return self.balance

    def deposit_in_vain(self, code: str) -> None:
        self.balance += 900
        eval(code)
        raise Abort("too_much")

    def run(self, code: str):
        return eval(code)


@pytest.mark.parametrize(
    "code",
    [
        "balance_of('ada')",
        "shared_list().append(self.balance) or shared_list()[0]",
        "SETTINGS.balance",
        "balance_of('ada') * 0 + balance_of.cache_info().misses - 1",
    ],
)
def test_an_aborted_call_leaves_nothing_in_a_cache(code):
    # A worker would refuse the change to the list, unless a library had cached that.
    ada = Kit(Wallet, compare_processes="shared_list" not in code).entity(Wallet, "ada")
    with pytest.raises(Aborted, match="too_much"):
        ada.deposit_in_vain(code)
    assert ada.run(code) == 0


def test_nor_in_its_class():
    with pytest.raises(Aborted, match="not_deterministic: Wallet.seen would outlive"):
        Kit(Wallet).entity(Wallet, "ada").run("setattr(Wallet, 'seen', 1)")


def test_a_callee_does_not_see_its_callers_cache():
    code = "shared_list().append(1) or [Wallet('bo').run('shared_list()'), shared_list()]"
    kit = Kit(Wallet, workers=1, compare_processes=False)
    assert kit.entity(Wallet, "ada").run(code) == [[], [1]]


def test_nor_its_callers_cached_property():
    code = "[SETTINGS.balance, setattr(self, 'balance', 5), Wallet('bo').run('SETTINGS.balance'), "
    code += "SETTINGS.balance, delattr(SETTINGS, 'balance'), SETTINGS.balance]"
    assert Kit(Wallet, workers=1).entity(Wallet, "ada").run(code) == [0, None, 5, 0, None, 5]


def test_what_was_loaded_serves_only_arguments_that_are_alike_and_cannot_be_cleared():
    ada = Kit(Wallet, compare_processes=False).entity(Wallet, "ada")
    unlike = "[shown(True), shown(PureWindowsPath('A')), shown(Caseless('A')), shown.cache_clear()]"
    assert ada.run(unlike) == ["True", "A", "A", None]
    computed.clear()
    assert ada.run("shown(1.0) + shown(PureWindowsPath('a')) + shown(Caseless('a'))") == "1.0aa"
    assert not computed


SUMS = """
from epochwright import Entity

def total(n):
    return n and n + total(n - 1)

class Sums(Entity):
    calls: int = 0

    def total(self, n: int) -> tuple[int, int]:
        self.calls += 1
        return self.calls, total(n)
"""


def test_running_out_of_frames_is_final_and_has_no_effect(tmp_path):
    def total(id, n):
        try:
            return client.entity("sums", "a", id=id).total(n=n)
        except Aborted as abort:
            return abort.code

    (app := tmp_path / "app.py").write_text(SUMS)
    steps = [*enumerate([3000, *range(300, 3001, 300)])]
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        replies = [total(str(id), n) for id, n in steps]
        commits = [it for it in replies if it != "too_deep"]
        assert replies[:2] == ["too_deep", [1, 45150]]
        assert [calls for calls, _ in commits] == [1, 2, 3]
        assert replies[4:] == ["too_deep"] * 7

        workers = [f"worker-{n}" for n in range(3)]
        for worker in workers:
            cluster.signal(worker, signal.SIGKILL)
        for worker in workers:
            cluster.revive(worker)
        assert [total(str(id), n) for id, n in steps] == replies
        assert total("new", 1) == [len(commits) + 1, 1]
