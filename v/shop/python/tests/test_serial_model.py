"""Replies and events are those of plain Python objects that run the calls in position order."""

import os
from itertools import islice

import pytest

import tricky_shop
from kits import predicting_kit
from serial_model import Model, random_calls


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEEDS", 12))))
def test_calls_on_predicted_rows_match_a_plain_serial_run(seed):
    kit, model, sent = predicting_kit(tricky_shop, workers=2 + seed % 4), Model(), []
    calls = random_calls(seed, 1500)
    while some := list(islice(calls, [20, 150, 300][seed % 3])):
        # Timers would need their places in the order, which only a cluster's events tell.
        some = [(fan, show, [it for it in steps if it[0] != "remind"]) for fan, show, steps in some]
        sent += [(kit.queue(tricky_shop.Fan, call[0]).run(*call[1:]), call) for call in some]
        sent[-len(some)][0].exception()
    for queued, (fan, *arguments) in sorted(sent, key=lambda it: it[0].position()):
        abort = queued.exception()
        reply = ("aborted", abort.code) if abort else ("committed", queued.result())
        assert reply == model.call("Fan", fan, "run", *arguments)
    for show in "ab":
        assert (
            kit.entity(tricky_shop.Show, show).audit(0) == model.call("Show", show, "audit", 0)[1]
        )
    assert [(event.key, event.value) for event in kit.events("all")] == model.events
