"""A function aborts if it counts on a change to a global, since that change would be lost."""

import itertools
from collections.abc import Iterator
from pathlib import Path

import pytest

import counting_app
from cluster import up
from epochwright import Aborted, Client

USES = ("field", "sum", "map", "event", "timer", "key", "argument", "once", "abort", "come back")


@pytest.fixture(scope="module")
def client(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Client]:
    app = tmp_path_factory.mktemp("counters") / "app.py"
    app.write_text(Path(counting_app.__file__).read_text())
    with up(app, app.with_name("data")) as cluster, Client(cluster.gateways) as client:
        yield client


@pytest.mark.parametrize(
    ("kind", "use"),
    [(it, "result") for it in ("global", "list", "dict", "tally")]
    + [("global", it) for it in USES],
)
def test_a_global_counter_issues_no_ticket(client: Client, kind: str, use: str) -> None:
    desk = client.entity("desk", f"{kind} {use}")
    for _ in range(3):
        with pytest.raises(Aborted, match="not_deterministic: desk.issue .* `app.[A-Z_]+`"):
            desk.issue(kind=kind, use=use)
    assert desk.state() == client.entity("desk", "other").state() == [0, [], 0]


@pytest.mark.parametrize(
    "function", ["issue_for_own_caller", "issue_beside_a_queue", "issue_at_a_cached_price"]
)
def test_nor_in_a_callee_or_where_the_change_stays(client: Client, function: str) -> None:
    for key in "abcdef" * 2:
        with pytest.raises(Aborted, match="not_deterministic"):
            getattr(client.entity("desk", key), function)()


@pytest.mark.parametrize("use", ["call", "map", "pool", "result"])
def test_nor_if_it_is_raised_after_its_use(tmp_path: Path, use: str) -> None:
    """Each has a cluster of its own, since a function that has counted once is doubted for good."""
    (app := tmp_path / "app.py").write_text(Path(counting_app.__file__).read_text())
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        with pytest.raises(Aborted, match="not_deterministic"):
            client.entity("desk", "a").issue_and_then_count(use=use)


def test_a_cache_of_only_the_known_prices_commits(client: Client) -> None:
    assert client.entity("desk", "cart").look_up() == 10


@pytest.mark.parametrize("function", ["redeem", "issue_through_a_call"])
def test_a_global_guard_or_a_number_for_a_callee_aborts(client: Client, function: str) -> None:
    with pytest.raises(Aborted, match="not_deterministic"):
        getattr(client.entity("desk", "a"), function)()


def test_a_cache_in_a_gather_keeps_no_old_price(client: Client) -> None:
    for price in 1, 2:
        for item in range(8):
            client.entity("desk", f"item-{item}").charge(cents=1)
        totals = [client.entity("desk", key).total(items=[*range(8)]) for key in "abcdef"]
        assert totals == [8 * price] * 6


def test_caches_and_counters_that_decide_nothing_commit(client: Client) -> None:
    for key in "uvwxyz":
        desk = client.entity("desk", key)
        assert [desk.sell() for _ in range(3)] == [23, 47, 72]
        assert desk.issue(kind="global", use="none") == 0
        assert desk.state() == [66, [22, 1, 22, 2, 22, 3], 3]


@pytest.mark.parametrize("asks_twice", [False, True])
@pytest.mark.parametrize("items", [["tea"], ["tea", "bag"]])
def test_so_does_a_cache_that_asks_only_for_what_it_lacks(
    client: Client, items: list[str], asks_twice: bool
) -> None:
    assert client.entity("desk", "cart").check_out(items=items, asks_twice=asks_twice) == 10


@pytest.mark.parametrize("counts_hits", [False, True])
@pytest.mark.parametrize("deletes", [False, True])
def test_and_one_after_calls_that_came_back(
    client: Client, deletes: bool, counts_hits: bool
) -> None:
    for _ in range(2):
        assert client.entity("desk", "basket").buy(deletes=deletes, counts_hits=counts_hits) == 210


def test_a_second_run_that_got_a_guess_proves_nothing(client: Client) -> None:
    assert client.entity("desk", "dice").poll() >= 0


def test_a_call_that_takes_no_number_lets_no_later_one_pass(client: Client) -> None:
    desk = client.entity("desk", "far")
    for _ in range(3):
        pytest.raises(Aborted, desk.issue_beside_a_queue)
        assert desk.issue_beside_a_queue(seats=0) == 0


@pytest.mark.xfail(strict=True, reason="K11: only the third call would differ")
def test_a_global_stock_is_not_oversold(client: Client) -> None:
    with pytest.raises(Aborted):
        for _ in range(3):
            client.entity("desk", "stock").sell_from_stock()


@pytest.mark.xfail(strict=True, raises=Aborted, reason="B68: its size looks like a count")
def test_a_cache_that_is_cleared_when_full_commits(client: Client) -> None:
    desk = client.entity("desk", "small")
    for items in itertools.product(range(4), repeat=2):
        assert desk.total_with_a_small_cache(items=[0, 1, 0, 2, 3, *items, 0, 1]) == 0
