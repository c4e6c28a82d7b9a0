"""Watches, in the test kit and on a cluster."""

import asyncio
import importlib
import re
import signal
import time
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path

import pytest

from cluster import Cluster, run, up, wait_until
from epochwright import Aborted, AsyncClient, Client, Rejected
from epochwright.testing import Kit
from issuer import Issuer, serving
from watched_app import Fan, Town

APP = Path(__file__).with_name("watched_app.py")
GUIDE = Path(__file__).parents[2] / "docs" / "guide" / "watches.md"


def test_the_guides_example_works(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    [example] = re.findall(r"```python\n(.*?)```", GUIDE.read_text(), re.DOTALL)
    (tmp_path / "watches_guide.py").write_text(example)
    monkeypatch.syspath_prepend(tmp_path)
    importlib.import_module("watches_guide").test_the_row_is_live()


def test_a_kits_watch_follows_aborts_the_time_and_its_caller() -> None:
    kit = Kit(Fan, Town)
    home, second = kit.user("ada").watch(Fan, "ada").home(), kit.watch(Town, "oslo").second()
    with pytest.raises(Aborted, match="homeless"):
        next(home)
    assert (list(home), list(second)) == ([], [0])
    kit.entity(Fan, "ada").move("oslo")
    kit.advance(timedelta(seconds=5))
    assert (list(home), list(second)) == (["oslo"], [5])
    assert next(kit.user("bo").watch(Town, "oslo").greeting()) == "welcome, bo"
    with pytest.raises(Rejected, match="forbidden"):
        next(kit.user("bo").watch(Fan, "ada").home())
    with pytest.raises(Rejected, match="not_read_only"):
        next(kit.watch(Fan, "ada").move("rome"))


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with up(APP, tmp_path, "--gateways=2", workers=2) as cluster:
        yield cluster


def test_watches_follow_maps_indexes_and_the_time_and_outlive_their_gateway(
    cluster: Cluster,
) -> None:
    with Client(cluster.gateways[0], timeout=120) as client, Client(cluster.gateways[1]) as other:
        oslo = client.watch(Town, "oslo")
        visits, fans, second = oslo.visits("ada"), oslo.fans(), oslo.second()
        home = client.watch(Fan, "ada").home()
        assert (next(visits), next(fans)) == (0, [])
        with pytest.raises(Aborted, match="homeless"):
            next(home)
        assert next(second) < next(second)

        other.entity(Town, "oslo").visit("ada")
        other.entity(Fan, "ada").move("oslo")
        assert (next(visits), next(fans), next(home)) == (1, ["ada"], "oslo")

        cluster.signal("gateway-0", signal.SIGKILL)
        other.entity(Fan, "ada").move("rome")
        cluster.revive("gateway-0")
        assert (next(fans), next(home)) == ([], "rome")

        with pytest.raises(Rejected, match="not_read_only"):
            next(oslo.visit("bo"))
        home.close()
        assert list(home) == []
    assert list(fans) == []


def test_a_watch_follows_an_upgrade_that_writes_nothing(tmp_path: Path) -> None:
    later = tmp_path / "later.py"
    later.write_text(APP.read_text().replace('"welcome"', '"hello"'))
    with up(APP, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=120) as client:
        greeting = client.watch(Town, "oslo").greeting()
        assert next(greeting) == "welcome, None"
        upgraded = run("upgrade", later, "--dir", cluster.folder)
        assert upgraded.returncode == 0, upgraded.stderr
        assert next(greeting) == "hello, None"


def test_a_cancelled_wait_loses_no_value(cluster: Cluster) -> None:
    async def main() -> None:
        async with AsyncClient(cluster.gateways) as client:
            visits = client.watch(Town, "oslo").visits("ada")
            assert await anext(visits) == 0
            for count in range(1, 6):
                waiting = asyncio.ensure_future(anext(visits))
                await asyncio.sleep(0)
                # The loop stands still, so the value comes but cannot be delivered.
                other.entity(Town, "oslo").visit("ada")
                time.sleep(0.1 * count)  # noqa: ASYNC251
                waiting.cancel()
                assert await asyncio.wait_for(anext(visits), 120) == count

    with Client(cluster.gateways) as other:
        asyncio.run(main())


def test_users_get_their_own_values_and_their_watches_outlast_a_token(tmp_path: Path) -> None:
    issuer, tokens = Issuer("shop"), list[str]()

    def renewed_token() -> str:
        tokens.append(issuer.token("ada", lifetime=3600 if tokens else 5))
        return tokens[-1]

    with (
        serving(issuer),
        up(APP, tmp_path, *issuer.options(), workers=2) as cluster,
        Client(cluster.gateways, token=renewed_token, timeout=120) as ada,
        Client(cluster.gateways, token=issuer.token("bo"), timeout=120) as bo,
    ):
        greetings = [client.watch(Town, "oslo").greeting() for client in (ada, bo)]
        assert [next(it) for it in greetings] == ["welcome, ada", "welcome, bo"]
        wait_until(lambda: len(tokens) > 1)
        bo.entity(Town, "oslo").rename("goodbye")
        assert [next(it) for it in greetings] == ["goodbye, ada", "goodbye, bo"]
