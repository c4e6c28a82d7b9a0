"""`place_by_prefix` changes where an entity is stored, and nothing that a user sees."""

import json

from cluster import run, up
from epochwright import Client

SOURCE = """
from epochwright import Entity

class Stock(Entity, place_by_prefix="-"):
    count: int = 0

    def add(self) -> str:
        self.count += 1
        self.emit("added", self.key)
        return self.key

    def add_to(self, other: str) -> str:
        return Stock(other).add()

    def get(self) -> int:
        return self.count
"""
KEYS = ["-", "--", "-a", "a-", "a", "a-b", "ÿ", "ÿ-ÿ", "a/b-c", "x" * 1024, "a-" + "é" * 511]


def test_odd_keys_come_back_as_they_were_sent(tmp_path):
    app, data = tmp_path / "app.py", tmp_path / "data"
    app.write_text(SOURCE)
    with up(app, data, "--partitions", "7") as cluster, Client(cluster.gateways) as client:
        for key in KEYS:
            assert client.entity("stock", key).add() == key
            assert client.entity("stock", "b-1").add_to(other=key) == key
        exported = run("export", app, "--entity=stock", "--dir", data).stdout.splitlines()
        assert sorted(json.loads(it)["key"] for it in exported[:-1]) == sorted(KEYS)
    with up(app, data) as cluster, Client(cluster.gateways) as client:
        assert [client.entity("stock", key).get() for key in KEYS] == [2] * len(KEYS)
        events = {it.id: it for it in client.events("added", follow=False)}.values()
        assert sorted((it.key, it.value) for it in events) == sorted((it, it) for it in KEYS * 2)
