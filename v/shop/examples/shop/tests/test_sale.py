"""The load and the check, on a real cluster."""

import copy
from collections.abc import Iterator
from pathlib import Path

import pytest
from epochwright import Client

import local
from check import Answered, Wrong, check_answers, check_events, check_state, read_history

Sale = tuple[Client, list[Answered]]


@pytest.fixture(scope="module")
def sale(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Sale]:
    folder: Path = tmp_path_factory.mktemp("sale")
    data, history = folder / "data", folder / "history.ndjson"
    with local.cluster(data, "--workers=3", "--port=11950") as gateways, Client(gateways) as client:
        program = local.TARGET / "debug/epochwright-load"
        options = ["--rate=300", "--duration=4s", "--faults=worker", "--fault-gap=2s"]
        assert local.load(program, data, history, *options)["faults"]
        yield client, read_history(history)


def test_the_answers_the_state_and_the_events_are_right(sale: Sale) -> None:
    client, history = sale
    model, events = check_answers(history)
    assert len(history) == 1000 + 1200 and len(model.orders) > 1100
    check_state(client, model)
    check_events(client, events)


def test_the_check_finds_a_wrong_price(sale: Sale) -> None:
    history = copy.deepcopy(sale[1])
    next(call for call in history if call.result).result["total"] += 1
    with pytest.raises(Wrong, match="should have got"):
        check_answers(history)


def test_the_check_finds_a_purchase_that_nobody_was_told_of(sale: Sale) -> None:
    client, history = sale
    last = max((call for call in history if call.result), key=lambda call: call.position)
    model, events = check_answers([call for call in history if call.position < last.position])
    with pytest.raises(Wrong, match="sales"):
        check_state(client, model)
    with pytest.raises(Wrong, match="not None"):
        check_events(client, events)


def test_the_check_finds_a_lost_event(sale: Sale) -> None:
    client, history = sale
    events = check_answers(history)[1]
    events["seats"][(0, 0), 0] = "show-1/1", {"taken": [1]}
    with pytest.raises(Wrong, match="lacks 1 events"):
        check_events(client, events)
