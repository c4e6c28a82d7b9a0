"""An ordinary purchase finishes in its first epoch, and still sees every change."""

import contextlib
import json
import time
from urllib.error import HTTPError
from urllib.request import urlopen

import pytest

from cluster import up
from epochwright import Abort, Aborted, Client, Entity, SortedMap
from epochwright.testing import Kit
from kits import predicting_kit

REPORTED = "reported the call that this worker was running"
RING = """
from itertools import cycle, pairwise
from epochwright import Entity

class Player(Entity):
    ring: tuple[str, ...] = ()

    def join(self, next: str) -> None:
        self.ring = (self.key, next)

    def play(self) -> None:
        self.emit("turns", next(b for a, b in pairwise(cycle(self.ring)) if a == self.key))

    def nudge(self, other: str) -> None:
        Player(other).play()
"""


class Show(Entity):
    price: int = 0
    revenue: int = 0
    orders: SortedMap[str, int]

    def set_price(self, price: int) -> None:
        self.price = price

    def terms(self) -> int:
        if not self.price:
            raise Abort("not_on_sale")
        return self.price

    def record(self, order: str, price: int) -> None:
        self.revenue += price
        self.orders[order] = price
        self.emit("sales", order)

    def sales(self) -> tuple[int, int]:
        return self.revenue, len(self.orders)

    def call_off(self) -> None:
        self.delete()


class Seat(Entity):
    holder: str = ""

    def take(self, fan: str, price: int) -> None:
        if self.holder:
            raise Abort("taken")
        self.holder = fan
        Show("hamlet").record(self.key, price)
        self.emit("seats", fan)


class Fan(Entity):
    def buy(self, seat: str) -> int:
        price = Show("hamlet").terms()
        Seat(seat).take(self.key, price)
        return price


def buy(kit, seats):
    return [kit.queue(Fan, f"fan-{seat}").buy(str(seat)) for seat in seats]


@pytest.fixture
def kit():
    kit = predicting_kit(Show, Seat, Fan, workers=4)
    kit.entity(Show, "hamlet").set_price(10)
    assert {call.result() for call in buy(kit, range(50))} == {10}
    return kit


def test_purchases_are_not_deferred_even_after_a_pause(kit):
    for _ in range(20):
        kit.entity(Show, "other").set_price(1)
    calls = buy(kit, range(40, 150))
    assert [call.exception().code for call in calls[:10]] == ["taken"] * 10
    assert len({call.position()[0] for call in calls}) == 1
    assert kit.entity(Show, "hamlet").sales() == (1500, 150)
    assert sorted(int(event.value) for event in kit.events("sales")) == [*range(150)]


def test_a_kept_copy_never_gives_an_old_answer(kit):
    kit.entity(Show, "hamlet").set_price(20)
    assert {call.result() for call in buy(kit, range(50, 100))} == {20}
    assert kit.entity(Show, "hamlet").sales() == (1500, 100)
    kit.entity(Show, "hamlet").call_off()
    for call in buy(kit, range(100, 150)):
        with pytest.raises(Aborted, match="not_on_sale"):
            call.result()


class Team(Entity):
    size: int = 0
    members: SortedMap[int, str]

    def join(self, name: str) -> None:
        self.members[self.size] = name
        self.size += 1

    def deal(self, tickets: int) -> None:
        members = self.members.all().ascending(100)
        while self.size and tickets:
            for _, name in members[:tickets]:
                self.emit("dealt", name)
                tickets -= 1

    def ask(self, other: str) -> None:
        Team(other).deal(1)


def test_a_map_that_has_entries_never_seems_empty():
    """If it did, `deal` would not end."""
    kit = predicting_kit(Team)
    for team in range(9):
        kit.entity(Team, str(team)).join("ada")
    for caller in range(50):
        kit.entity(Team, f"caller-{caller}").ask(str(caller % 9))
    assert len(kit.events("dealt")) == 50


REFUND_RUNS: list[tuple[str, str]] = []


class Block(Entity):
    taken: SortedMap[str, int]

    def take(self, seat: str) -> None:
        self.taken[seat] = int(seat)

    def release(self, seat: str) -> None:
        del self.taken[seat]
        self.emit("released", seat)


class Ticket(Entity):
    block: str = ""

    def issue(self, block: str) -> None:
        self.block = block
        Block(block).take(self.key)

    def refund(self) -> None:
        REFUND_RUNS.append((self.key, self.block))
        Block(self.block).release(self.key)


class Office(Entity):
    tickets: SortedMap[str, int]

    def sell(self, count: int) -> None:
        for ticket in range(count):
            self.tickets[str(ticket)] = 1
            Ticket(str(ticket)).issue(str(ticket % 50))

    def refund_all(self) -> None:
        self.for_each(self.tickets.all(), Ticket).refund()


def sold(count):
    kit = predicting_kit(Block, Ticket, Office, workers=4)
    kit.entity(Office, "o").sell(count)
    for ticket in range(50):
        kit.entity(Ticket, str(ticket)).refund()
    return kit


def test_an_entry_to_remove_is_predicted_and_one_that_is_missing_still_aborts():
    kit = sold(150)
    calls = [kit.queue(Ticket, str(ticket)).refund() for ticket in range(50, 150)]
    assert len({call.position()[0] for call in calls}) == 1
    for ticket in range(10):
        with pytest.raises(Aborted, match="KeyError"):
            kit.entity(Ticket, str(ticket)).refund()
    assert sorted(int(event.value) for event in kit.events("released")) == [*range(150)]


def test_a_jobs_call_does_not_run_on_another_entitys_row():
    kit = sold(500)
    REFUND_RUNS.clear()
    kit.entity(Office, "o").refund_all()
    kit.run_jobs()
    assert set(REFUND_RUNS) == {(str(ticket), str(ticket % 50)) for ticket in range(500)}
    assert sorted(int(event.value) for event in kit.events("released")) == [*range(500)]


LOOKUPS: list[tuple[bool, ...]] = []


class Cloakroom(Entity):
    coats: SortedMap[str, int]

    def hang(self, coat: str) -> None:
        self.coats[coat] = 1

    def fetch(self, coat: str, looks_first: bool) -> None:
        before = [coat in self.coats, coat in self.coats] if looks_first else []
        self.coats.discard(coat)
        LOOKUPS.append((*before,) if looks_first else (coat in self.coats,))
        self.emit("fetched", coat)


class Guest(Entity):
    def leave(self, looks_first: bool) -> None:
        Cloakroom(self.key).fetch(self.key, looks_first)


@pytest.mark.parametrize(("looks_first", "seen"), [(True, (True, True)), (False, (False,))])
def test_a_predicted_entry_stays_until_the_run_removes_it(looks_first, seen):
    kit = predicting_kit(Cloakroom, Guest, workers=4)
    for guest in map(str, range(100)):
        kit.entity(Cloakroom, guest).hang(guest)
    for guest in map(str, range(50)):
        kit.entity(Guest, guest).leave(True)
    LOOKUPS.clear()
    calls = [kit.queue(Guest, str(guest)).leave(looks_first) for guest in range(50, 100)]
    epochs = {call.position()[0] for call in calls}
    assert set(LOOKUPS) == {seen}
    assert len(epochs) == 1


class Leader(Entity):
    ring: tuple[str, ...] = ()

    def join(self) -> None:
        self.ring = (self.key,)

    def play(self) -> None:
        if self.key not in self.ring:
            STRANGERS.append(self.key)
        self.emit("turns", self.key)

    def nudge(self, other: str) -> None:
        Leader(other).play()


STRANGERS: list[str] = []


@pytest.mark.parametrize("predicts", [False, True])
def test_the_kit_never_shows_a_function_the_fields_of_another_entity(predicts):
    """A loop like that of `RING` would not end on them, and nothing in the kit could stop it."""
    STRANGERS.clear()
    kit = predicting_kit(Leader) if predicts else Kit(Leader, compare_processes=False)
    for leader in range(20):
        kit.entity(Leader, str(leader)).join()
    for turn in range(100):
        kit.entity(Leader, f"judge-{turn}").nudge(str(turn % 20))
    assert (len(kit.events("turns")), bool(STRANGERS)) == (100, predicts)


@pytest.mark.slow
def test_a_loop_that_never_ends_on_a_predicted_row_costs_no_recovery(tmp_path):
    (app := tmp_path / "ring.py").write_text(RING)
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=60) as client:
        for player in range(20):
            client.entity("player", str(player)).join(next="ada")
        for turn in range(200):
            client.entity("player", f"judge-{turn}").nudge(other=str(turn % 20))
        assert len({event.id for event in client.events("turns", follow=False)}) == 200
        assert cluster.logs().count(REPORTED) == 0


RACERS = """
from epochwright import Entity

class Racer(Entity):
    goal: int = 0
    handicap: int = 0

    def aim(self, others: list[str], goal: int) -> None:
        for other in others:
            Racer(other).aim_at(goal)

    def aim_at(self, goal: int) -> None:
        self.goal = goal

    def run(self, start: int) -> None:
        self.count(start, self.goal)

    def send(self, start: int) -> None:
        Racer(f"for {self.key}").count(start, self.goal)

    def count(self, start: int, goal: int) -> None:
        while start != goal + self.handicap:
            start += 1
"""


@pytest.mark.slow
def test_a_loop_on_a_row_that_an_earlier_call_changes_costs_no_recovery(tmp_path):
    (app := tmp_path / "racers.py").write_text(RACERS)
    keys = [str(key) for key in range(8)]
    with up(app, tmp_path / "data") as cluster:
        for turn, function in enumerate(["run", "send"], start=1):
            calls = [("coach", "aim", {"others": keys, "goal": turn})]
            calls += [(key, function, {"start": turn}) for key in keys]
            lines = [
                {
                    "id": f"{turn} {key}",
                    "entity": "racer",
                    "key": key,
                    "function": name,
                    "args": args,
                }
                for key, name, args in calls
            ]
            body = "\n".join(map(json.dumps, lines)).encode()
            outcomes, end = {"retry"}, time.monotonic() + 120
            while "retry" in outcomes and time.monotonic() < end:
                with urlopen(f"{cluster.gateways[0]}/v1/batch", body, timeout=60) as replies:
                    outcomes = {json.loads(reply)["outcome"] for reply in replies}
            assert outcomes == {"committed"}
        assert cluster.logs().count(REPORTED) == 0


@pytest.mark.slow
def test_other_calls_commit_while_hundreds_loop_on_real_rows(tmp_path):
    (app := tmp_path / "racers.py").write_text(RACERS)
    call = {"entity": "racer", "function": "run", "args": {"start": 1}}
    body = "\n".join(json.dumps({"id": str(n), "key": str(n), **call}) for n in range(300))
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=60) as client:
        with urlopen(f"{cluster.gateways[0]}/v1/batch", body.encode(), timeout=60) as replies:
            replies.read()
        before = cluster.logs().count(REPORTED)
        client.entity("racer", "other").aim_at(goal=1)
        assert cluster.logs().count(REPORTED) - before <= 4


REGIONS = """
from epochwright import Entity

class Region(Entity):
    def number(self) -> int:
        return int(self.key.split()[0])

    def settle(self, regions: int, rounds: int) -> None:
        for region in range(regions):
            keys = [f"{region} {n} {self.key}" for n in range(40)]
            seed = sum(Region(key).number() for key in keys)
            for number in range(rounds):
                seed = (seed * 31 + number) % 1000003
"""


@pytest.mark.slow
def test_a_call_that_computes_between_its_guesses_commits_after_a_slow_one(tmp_path):
    (app := tmp_path / "regions.py").write_text(REGIONS)
    began, seed = time.thread_time(), 1
    for number in range(2_000_000):
        seed = (seed * 31 + number) % 1000003
    second = 2_000_000 / (time.thread_time() - began)
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=90) as client:
        for key in range(12):
            body = json.dumps({"regions": 1, "rounds": int(0.8 * second)}).encode()
            with contextlib.suppress(HTTPError):
                urlopen(f"{cluster.gateways[0]}/v1/read/region/{key}/settle", body, 60).close()
        client.entity("region", "all").settle(regions=12, rounds=int(0.08 * second))


READERS = """
from itertools import count
from epochwright import Entity

class Feed(Entity):
    length: int = 0

    def post(self, count: int) -> None:
        self.length += count

    def end(self) -> int:
        return self.length

class Reader(Entity):
    seen: int = 0

    def in_python(self) -> int:
        end = Feed(self.key).end()
        while self.seen != end:
            self.seen += 1
        return self.seen

    def in_c(self) -> int:
        end = Feed(self.key).end()
        assert end in count(self.seen)
        self.seen = end
        return end
"""
UNINTERRUPTED = pytest.mark.xfail(strict=True, reason="H62: C code cannot be interrupted")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("function", "recoveries"),
    [("in_python", 0), ("in_c", 1), pytest.param("in_c", 0, marks=UNINTERRUPTED)],
)
def test_a_loop_on_a_guessed_result_is_stopped_or_gets_no_more(tmp_path, function, recoveries):
    (app := tmp_path / "readers.py").write_text(READERS)
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=60) as client:
        for turn in 1, 2:
            for key in range(40):
                count = 100 if key % 2 else 1
                client.entity("feed", str(key)).post(count=count)
                assert getattr(client.entity("reader", str(key)), function)() == turn * count
                assert cluster.logs().count(REPORTED) <= recoveries
