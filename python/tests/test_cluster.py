"""Python applications on real processes, under the load generator's checker."""

import json
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from openapi_spec_validator import validate

from cluster import LARKSPUR, TOOLS, Cluster, free_port, run, up, wait_until
from epochwright import Aborted, Client

SMALL_APP = '''
from datetime import datetime
from epochwright import Entity

class Probe(Entity):
    def local_time(self) -> datetime:
        return datetime.fromtimestamp(0)

    def order(self) -> list[str]:
        """Shows the order of a set."""
        return list({str(n) for n in range(30)})

    def divide(self, by: int) -> float:
        return 1 / by

    def spin(self) -> None:
        while True:
            pass

    def hoard(self) -> None:
        bytearray(2**60)
'''

REPLAYED_APP = """
from epochwright import Entity, Value

class Item(Value):
    number: int
    note: str | None = None

def down(frames, then):
    return down(frames - 1, then) if frames else then()

class Cart(Entity):
    items: frozenset[Item] = frozenset()

    def add(self, number: int) -> None:
        self.items |= {down(900, lambda: Item(number))}

    def add_to(self, other: str, number: int) -> None:
        down(900, lambda: Cart(other).add(number))

    def numbers(self) -> list[int]:
        return [item.number for item in self.items]
"""

EDGE_APP = """
import math
from epochwright import Entity

# Only shallow calls fill this cache, so running a deep call again does not help it.
# It is a library's, or it would be emptied after each call.
PREPARED = math.prepared = set()

def prepare(frames=20):
    return prepare(frames - 1) if frames else True

def down(frames, pattern):
    return down(frames - 1, pattern) if frames else pattern in PREPARED or prepare()

class Diver(Entity):
    dives: int = 0

    def dive(self, frames: int, pattern: str) -> None:
        self.dives += down(frames, pattern)
        if frames == 1:
            PREPARED.add(pattern)

    def send(self, other: str, frames: int, pattern: str) -> None:
        Diver(other).dive(frames, pattern)

    def count(self) -> int:
        return self.dives
"""

VERSIONED_APP = """
from epochwright import Entity

class Counter(Entity):
    {fields}

    def add(self) -> tuple[str, int, int | None]:
        self.count += 1
        return "{name}", self.count, getattr(self, "step", None)
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with up(LARKSPUR, tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.mark.parametrize("workload", ["mixed", "all-buy"])
def test_larkspur_passes_the_checker(cluster: Cluster, workload: str) -> None:
    load = ["bench", workload, "--dir", cluster.folder, "--rate", 300, "--duration", "2s"]
    bench = run(*load, program=TOOLS)
    assert bench.returncode == 0, bench.stderr
    assert json.loads(bench.stdout)["committed"]["count"] > 0


def test_replicated_without_a_launcher_says_what_to_do(tmp_path: Path) -> None:
    refusal = run("up", LARKSPUR, "--dir", tmp_path, "--port", free_port(), "--replicated")
    assert refusal.returncode != 0 and "--launcher" in refusal.stderr


@pytest.mark.slow
def test_larkspur_passes_the_checker_on_replicas_and_ceph(tmp_path: Path) -> None:
    launcher = TOOLS.with_name("epochwright-infra")
    with up(LARKSPUR, tmp_path, "--replicated", "--launcher", str(launcher)) as cluster:
        assert "--replicas" in cluster.node("log-2")["command"]
        test_larkspur_passes_the_checker(cluster, "mixed")


@pytest.mark.slow
def test_larkspur_passes_the_checker_while_workers_fail(tmp_path: Path) -> None:
    with up(LARKSPUR, tmp_path) as cluster, Client(cluster.gateways) as client:

        def workers() -> set[str]:
            return {worker["name"] for worker in client.status()["workers"]}

        load = ["bench", "mixed", "--dir", str(tmp_path), "--rate", "300", "--duration", "15s"]
        with subprocess.Popen([TOOLS, *load], stdout=subprocess.PIPE) as bench:
            time.sleep(4)
            cluster.signal("worker-0", signal.SIGKILL)
            wait_until(lambda: "worker-0" not in workers())
            cluster.revive("worker-0")
            cluster.signal("worker-1", signal.SIGSTOP)
            wait_until(lambda: "worker-1" not in workers())
            cluster.signal("worker-1", signal.SIGCONT)
            report = json.loads(bench.communicate()[0])
        assert bench.returncode == 0 and report["committed"]["count"] > 0
        wait_until(lambda: len(workers()) == 3)


def test_workers_share_a_hash_order_and_log_tracebacks(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (app := tmp_path / "small.py").write_text(SMALL_APP)
    monkeypatch.setenv("TZ", "EST5")
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        orders = {tuple(client.entity("probe", str(key)).order()) for key in range(30)}
        assert len(orders) == 1

        assert client.entity("probe", "a").local_time() == "1970-01-01T00:00:00"

        with pytest.raises(Aborted, match="exception: ZeroDivisionError"):
            client.entity("probe", "a").divide(by=0)
        wait_until(lambda: 'small.py", line 14, in divide' in cluster.logs())

        worker = cluster.node("worker-0")
        command_line = Path(f"/proc/{worker['pid']}/cmdline").read_text().split("\0")[:-1]
        assert command_line == worker["command"]


@pytest.mark.slow
def test_other_workers_replay_sets_and_recursion(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (app := tmp_path / "replayed.py").write_text(REPLAYED_APP)
    monkeypatch.setenv("EPOCHWRIGHT_CHECKPOINT_GAP", "60s")
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=60) as client:
        carts = [client.entity("cart", str(key)) for key in range(10)]
        for number in range(200):
            carts[number % 7].add_to(other=str(number % 10), number=number)
        before = [cart.numbers() for cart in carts]
        for name in ("worker-0", "worker-1"):
            cluster.signal(name, signal.SIGKILL)
        assert [cart.numbers() for cart in carts] == before


@pytest.mark.slow
def test_a_replay_agrees_on_calls_at_the_recursion_limit(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Preparing a pattern takes frames, so a call fits only where the pattern is in the cache."""
    (app := tmp_path / "edge.py").write_text(EDGE_APP)
    monkeypatch.setenv("EPOCHWRIGHT_CHECKPOINT_GAP", "60s")
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=60) as client:
        expected = {}
        for number in range(60):
            diver, pattern = client.entity("diver", str(number)), f"(a|b)+c|{number // 10}"
            if number % 10 == 0:
                diver.dive(frames=1, pattern=pattern)
            try:
                diver.send(other=f"to-{number}", frames=990, pattern=pattern)
                expected[f"to-{number}"] = 1
            except Aborted as abort:
                assert abort.code == "too_deep"
                expected[f"to-{number}"] = 0
        assert set(expected.values()) == {0, 1}
        for name in ("worker-0", "worker-1"):
            cluster.signal(name, signal.SIGKILL)
        assert {key: client.entity("diver", key).count() for key in expected} == expected


@pytest.mark.slow
def test_a_function_that_stops_its_worker_is_set_aside(tmp_path: Path) -> None:
    (app := tmp_path / "small.py").write_text(SMALL_APP)
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=120) as client:
        probe = client.entity("probe", "a")
        for offender in (probe.spin, probe.hoard):
            with pytest.raises(Aborted):
                offender()
            assert probe.divide(by=2) == 0.5


@pytest.mark.slow
def test_a_function_that_exits_without_a_trace_is_set_aside(tmp_path: Path) -> None:
    source = "from os import _exit\nimport epochwright\nclass Door(epochwright.Entity):\n"
    (app := tmp_path / "door.py").write_text(source + " def leave(self) -> None: _exit(1)")
    with (
        up(app, tmp_path / "data") as cluster,
        Client(cluster.gateways, timeout=60) as client,
        pytest.raises(Aborted, match="set_aside"),
    ):
        client.entity("door", "a").leave()


THREAD_APP = """
import ctypes
from epochwright import Entity

libc = ctypes.CDLL(None)

class Box(Entity):
    def crash(self) -> None:
        thread = ctypes.c_ulong()
        libc.pthread_create(ctypes.byref(thread), None, libc.abort, None)
        libc.pthread_join(thread, None)
"""


@pytest.mark.slow
def test_a_function_whose_native_thread_crashes_is_set_aside(tmp_path: Path) -> None:
    (app := tmp_path / "box.py").write_text(THREAD_APP)
    with (
        up(app, tmp_path / "data") as cluster,
        Client(cluster.gateways, timeout=60) as client,
        pytest.raises(Aborted, match="set_aside"),
    ):
        client.entity("box", "a").crash()


def test_the_version_follows_every_edit(tmp_path: Path) -> None:
    def version(app: str, helper: str) -> str:
        (tmp_path / "small.py").write_text("import helper\n" + app)
        (tmp_path / "helper.py").write_text(helper)
        printed = run("version", tmp_path / "small.py")
        assert printed.returncode == 0, printed.stderr
        return printed.stdout

    plain = version(SMALL_APP, "x = 1")
    assert plain == version(SMALL_APP, "x = 1")
    assert plain != version(SMALL_APP, "x = 1  # one")
    assert plain != version(SMALL_APP.replace("1 / by", "10 / by"), "x = 1")
    assert plain != version(SMALL_APP, "x = 22")


def test_the_version_covers_lazy_imports_and_what_a_library_stores(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    files = {
        "app/shop.py": "from base import _Base\nclass Shop(_Base):\n def f(self): import rules.fee",
        "app/rules/fee.py": "from . import rate",
        "app/rules/rate.py": "old = 1",
        "library/base.py": "import epochwright, parts, limits\nclass _Base(epochwright.Entity):\n"
        " old: list[parts.Part] = []\n limit: str = limits.LIMIT",
        "library/parts.py": "import epochwright\nclass Part(epochwright.Value): old: int",
        "library/limits.py": "LIMIT = 'old'",
    }
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "library"))
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")

    def version(changed: str) -> str:
        for name, code in files.items():
            (tmp_path / name).parent.mkdir(exist_ok=True)
            (tmp_path / name).write_text(code.replace("old", "new") if name == changed else code)
        printed = run("version", tmp_path / "app/shop.py")
        assert printed.returncode == 0, printed.stderr
        return printed.stdout

    plain = version("")
    assert [name for name in files if "old" in files[name] and version(name) == plain] == []


def test_a_default_that_differs_between_processes_is_refused(tmp_path: Path) -> None:
    fields = "since: int = __import__('time').time_ns()"
    (app := tmp_path / "app.py").write_text(VERSIONED_APP.format(name="", fields=fields))
    refused = run("upgrade", app, "--dir", tmp_path)
    assert "a field's default differs" in refused.stderr


def test_the_command_says_what_is_missing() -> None:
    assert "epochwright up app.py" in run("up").stderr
    assert "no file" in run("up", "missing.py").stderr


def test_the_openapi_document_is_valid() -> None:
    document = json.loads(run("openapi", LARKSPUR).stdout)
    validate(document)
    assert "/v1/call/wallet/{key}/debit" not in document["paths"]
    transfer = document["paths"]["/v1/call/wallet/{key}/transfer"]["post"]
    assert transfer["summary"].startswith("Moves money")
    arguments = transfer["requestBody"]["content"]["application/json"]["schema"]
    amount = {"type": "integer", "format": "int64"}
    assert arguments["properties"] == {"to": {"type": "string"}, "amount": amount}
    assert "schemas/Balance" in json.dumps(transfer["responses"]["200"])
    assert document["components"]["schemas"]["Balance"]["required"] == ["balance"]


def test_an_upgrade_adds_fields_and_refuses_what_it_cannot_read(tmp_path: Path) -> None:
    def version(name: str, fields: str) -> Path:
        (file := tmp_path / f"{name}.py").write_text(VERSIONED_APP.format(name=name, fields=fields))
        return file

    with (
        up(version("first", "count: int = 0"), tmp_path / "data") as cluster,
        Client(cluster.gateways) as client,
    ):
        counter = client.entity("counter", "ada")
        assert counter.add() == ["first", 1, None]

        refused = run("upgrade", version("flawed", "count: str = ''"), "--dir", cluster.folder)
        assert refused.returncode != 0
        assert "`counter/ada`: its field `count` does not fit" in refused.stderr
        assert counter.add() == ["first", 2, None]

        second = version("second", "count: int = 0; step: int = 7")
        upgraded = run("upgrade", second, "--dir", cluster.folder)
        assert upgraded.returncode == 0, upgraded.stderr
        assert counter.add() == ["second", 3, 7]


def test_the_openapi_document_allows_a_flags_combinations(tmp_path: Path) -> None:
    (app := tmp_path / "app.py").write_text(
        "import enum, epochwright\nRights = enum.Flag('Rights', 'READ WRITE')\n"
        "class Door(epochwright.Entity):\n    def allow(self, rights: Rights) -> None: ...\n"
    )
    schemas = json.loads(run("openapi", app).stdout)["components"]["schemas"]
    assert schemas["Rights"]["type"] == "integer" and "enum" not in schemas["Rights"]
