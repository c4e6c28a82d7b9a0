"""A topic that takes no events holds up only what emits to it."""

from pathlib import Path

import pytest

from cluster import up, wait_until
from epochwright import Client

APP = """
from datetime import timedelta
from epochwright import Attempt, Entity, Failure, SortedMap, action, internal, read_only

@action(attempts=1, concurrency=2, timeout=timedelta(hours=1))
def echo(attempt: Attempt, topic: str) -> str:
    return topic

class Desk(Entity):
    told: int = 0
    others: SortedMap[str, int]

    def flood(self, topics: list[str], size: int) -> None:
        for topic in topics:
            self.emit(topic, "x" * size)

    def by_timers(self, topic: str, count: int) -> None:
        for _ in range(count):
            self.after(timedelta(0)).tell(topic)

    def by_actions(self, topic: str, count: int) -> None:
        for _ in range(count):
            self.start(echo(topic), then=self.tell, failed=self.fail)

    def by_job(self, topic: str, count: int) -> None:
        for number in range(count):
            self.others[f"{self.key} {number}"] = 0
        self.for_each(self.others, Desk).pass_on(self.key, topic)

    def pass_on(self, to: str, topic: str) -> None:
        Desk(to).tell(topic)

    @internal
    def tell(self, topic: str) -> None:
        self.emit(topic, 1)
        self.told += 1

    @internal
    def fail(self, failure: Failure) -> None:
        self.told = -1000

    @read_only
    def get(self) -> int:
        return self.told
"""


@pytest.mark.slow
def test_a_refused_topic_holds_up_no_other_timer_action_or_job(tmp_path: Path) -> None:
    (app := tmp_path / "desks.py").write_text(APP)
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=60) as client:

        def await_count(key: str, count: int) -> None:
            wait_until(lambda: client.entity("desk", key).get() == count)

        obstacle = tmp_path / "data/log-0/topics/news"
        obstacle.parent.mkdir(exist_ok=True)
        obstacle.touch()
        client.entity("desk", "first").flood(topics=["news"] * 80, size=500_000)
        client.entity("desk", "first").by_timers(topic="news", count=1)
        await_count("first", 1)

        for topic, count in [("news", 40), ("sport", 3)]:
            desk = client.entity("desk", topic)
            for start in (desk.by_timers, desk.by_actions, desk.by_job):
                start(topic=topic, count=count)
        await_count("sport", 3 * 3)
        obstacle.unlink()
        await_count("news", 3 * 40)
