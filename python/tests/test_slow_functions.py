"""Slow functions run in helpers, while other calls commit."""

import json
from pathlib import Path
from typing import Any
from urllib.request import urlopen

import pytest

from cluster import Cluster, up, wait_until
from epochwright import Aborted, Client

APP = """
import importlib, threading
from epochwright import Entity

LOCK = threading.Lock()

class Box(Entity):
    count: int = 0
    items: list[str] = []

    def add(self) -> int:
        self.count += 1
        return self.count

    def work(self, steps: int) -> int:
        for _ in range(steps):
            pass
        return self.count

    def work_and_add(self, steps: int, to: str) -> int:
        before = self.count
        print("working")
        Box(to).work(steps)
        self.count = before + 1
        return self.count

    def push(self, steps: int) -> list[str]:
        self.work(steps)
        self.items.append("callee")
        return self.items

    def push_twice(self, own_steps: int, callee_steps: int) -> list[str]:
        self.work(own_steps)
        self.items.append("caller")
        return Relay(self.key).push(callee_steps)

    def visit(self, to: str, own_steps: int, callee_steps: int) -> None:
        Box(to).push_twice(own_steps, callee_steps)

    def work_and_import(self, steps: int, module: str) -> str:
        self.work(steps)
        with LOCK:
            return importlib.import_module(module).__name__

    def get(self) -> list[str]:
        return self.items

class Relay(Entity):
    def push(self, steps: int) -> list[str]:
        return Box(self.key).push(steps)
"""
FOR_EVER = 10**15


@pytest.fixture(autouse=True)
def with_helpers(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("EPOCHWRIGHT_HELPERS", "8")


def send(cluster: Cluster, lines: list[dict[str, Any]]) -> list[dict[str, Any]]:
    body = "\n".join(json.dumps({"entity": "box", **line}) for line in lines).encode()
    with urlopen(f"{cluster.gateways[0]}/v1/batch", body, timeout=120) as replies:
        return [json.loads(reply) for reply in replies]


@pytest.mark.slow
@pytest.mark.parametrize("is_read", [False, True])
def test_others_commit_beside_a_function_that_does_not_end(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_read: bool
) -> None:
    monkeypatch.setenv("EPOCHWRIGHT_CALL_TIME", "10m")
    (app := tmp_path / "boxes.py").write_text(APP)
    endless = {"id": "slow", "key": "slow", "function": "work", "args": {"steps": FOR_EVER}}
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=120) as client:
        assert send(cluster, [{**endless, "read": is_read}])[0]["outcome"] == "retry"
        wait_until(lambda: "a helper is ready" in cluster.logs())
        assert [client.entity("box", str(key)).add() for key in range(20)] == [1] * 20
        assert "reported the call" not in cluster.logs()


@pytest.mark.slow
def test_slow_calls_commit_in_one_order_and_endless_ones_restart_no_worker(tmp_path: Path) -> None:
    (app := tmp_path / "boxes.py").write_text(APP)
    slow = {"key": "hot", "function": "work_and_add"}
    lines = [
        {"id": str(n), **slow, "args": {"steps": 5_000_000, "to": str(n)}}
        if n % 2
        else {"id": str(n), "key": "hot", "function": "add"}
        for n in range(8)
    ]
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=120) as client:
        wait_until(lambda: all(reply["outcome"] != "retry" for reply in send(cluster, lines)))
        assert sorted(reply["result"] for reply in send(cluster, lines)) == [*range(1, 9)]
        with pytest.raises(Aborted, match="set_aside"):
            client.entity("box", "endless").work(steps=FOR_EVER)
        assert "reported the call" not in cluster.logs()


@pytest.mark.slow
@pytest.mark.parametrize("slow", ["own_steps", "callee_steps"])
def test_a_call_that_comes_back_sees_a_list_that_its_caller_has_changed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, slow: str
) -> None:
    monkeypatch.setenv("EPOCHWRIGHT_CALL_TIME", "10m")
    (app := tmp_path / "boxes.py").write_text(APP)
    steps = {"own_steps": 0, "callee_steps": 0, slow: 10_000_000}
    both = ["caller", "callee"]
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=120) as client:
        for key in "abcd":
            assert client.entity("box", key).push_twice(**steps) == both
            client.entity("box", key).visit(to=key * 2, **steps)
            assert [client.entity("box", it).get() for it in (key, key * 2)] == [both, both]


@pytest.mark.slow
def test_a_first_import_in_a_helper_has_the_outcome_of_all_later_ones(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("EPOCHWRIGHT_CALL_TIME", "10m")
    (app := tmp_path / "boxes.py").write_text(APP)
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=120) as client:
        box = client.entity("box", "a")
        for module in ("colorsys", "graphlib", "netrc"):
            assert box.work_and_import(steps=10_000_000, module=module) == module
