"""Checks a history from `epochwright-load` against the model: each answer, the state, the events.

The cluster must have had no other calls.
"""

import argparse
import gc
import itertools
import sys
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

import msgspec
from epochwright import Client, Query

import local
from app import PAGE
from model import Model, Refused

#: For each topic, the key and the value of the event at each position and index.
Events = dict[str, dict[tuple[tuple[int, ...], int], tuple[str, Any]]]
#: An entity type, a key, a function, its arguments, and the result that it must have.
Question = tuple[str, str, str, dict[str, Any], Any]
#: The fields of each index.
INDEXES = {
    "fan.by_email": ["email"],
    "order.by_fan": ["fan", "placed_at"],
    "order.by_show": ["show", "status", "placed_at"],
}


class Wrong(Exception):
    """The cluster disagrees with the model."""


class Answered(msgspec.Struct):
    """One line of a history."""

    entity: str
    key: str
    function: str
    args: dict[str, Any]
    position: tuple[int, ...]
    result: Any = None
    abort: str | None = None


def read_history(file: Path) -> list[Answered]:
    return msgspec.json.Decoder(Answered).decode_lines(file.read_bytes())


def check_answers(history: list[Answered]) -> tuple[Model, Events]:
    """Runs the calls in the order of their positions."""
    model = Model()
    events: Events = defaultdict(dict)
    for call in sorted(history, key=lambda call: call.position):
        function = getattr(model, f"{call.entity}_{call.function}")
        try:
            abort, (result, emitted) = None, function(call.key, **call.args)
        except Refused as refusal:
            abort, result, emitted = refusal.args[0], None, []
        if (call.abort, call.result) != (abort, result):
            raise Wrong(f"{call} should have got {abort or result}")
        for index, (topic, key, value) in enumerate(emitted):
            events[topic][call.position, index] = key, value
    return model, events


def check_state(client: Client, model: Model) -> None:
    questions = _questions(model)
    while batch := list(itertools.islice(questions, 10_000)):
        answers = [getattr(client.queue(it, key), f)(**args) for it, key, f, args, _ in batch]
        for (entity, key, function, args, expected), answer in zip(batch, answers, strict=True):
            if (found := answer.result()) != expected:
                raise Wrong(f"{entity} {key}: {function}({args}) is {found}, not {expected}")
    for key, show in model.shows.items():
        listed = entries(client.index("order.by_show").prefix(key, "confirmed"))
        if sorted(it[-1] for it in listed) != sorted(show.orders):
            raise Wrong(f"the index has other orders for {key} than {sorted(show.orders)}")


def entries(query: Query) -> list[tuple[Any, ...]]:
    """The values and the key of each entry, from all pages."""
    pages = [query.ascending(PAGE)]
    while pages[-1].next:
        pages.append(query.after(pages[-1].next).ascending(PAGE))
    return [(*it.values, it.key) for page in pages for it in page.entries]


def check_indexes(client: Client, folder: Path) -> None:
    """Compares every index with an export of its type. No calls may be changing them."""

    def typed(names: list[str], entry: tuple[Any, ...]) -> tuple[Any, ...]:
        parts = zip([*names, "key"], entry, strict=True)
        return tuple(datetime.fromisoformat(it) if n == "placed_at" else it for n, it in parts)

    for index, names in INDEXES.items():
        scan = local.export(folder, index.partition(".")[0])
        rows = [(*(it["fields"][name] for name in names), it["key"]) for it in scan]
        expected = sorted(typed(names, it) for it in rows if it[0] != "" or names != ["email"])
        found = [typed(names, it) for it in entries(client.index(index))]
        if found != expected or not found:
            raise Wrong(
                f"{index} is empty, out of order or differs in { ({*found} ^ {*expected}) }"
            )
        if names == ["email"] and len({email for email, _ in found}) < len(found):
            raise Wrong("two fans have the same e-mail address")
        print(f"{index} matches a scan, with {len(found)} entries")


def check_events(client: Client, events: Events) -> None:
    for topic, expected in events.items():
        missing = set(expected)
        latest: dict[str, tuple[tuple[int, ...], int]] = {}
        for event in client.events(topic, follow=False):
            place = (event.position, event.index)
            if expected.get(place) != (event.key, event.value):
                raise Wrong(f"{topic} has {event}, not {expected.get(place)}")
            if place in missing:
                missing.remove(place)
                if latest.get(event.key, place) > place:
                    raise Wrong(f"{topic} has {event} after a later event of its entity")
                latest[event.key] = place
        if missing:
            raise Wrong(f"{topic} lacks {len(missing)} events, such as {expected[min(missing)]}")


def _questions(model: Model) -> Iterator[Question]:
    for key, show in model.shows.items():
        sales = {"tickets": show.tickets, "revenue": sum(show.orders.values())}
        yield "show", key, "sales", {}, sales
    for key, taken in model.sections.items():
        yield from _pages("section", key, "list_taken", taken)
    for key, tickets in model.fans.items():
        yield from _pages("fan", key, "list_tickets", tickets)
    for key, receipt in model.orders.items():
        yield "order", key, "get", {}, ["confirmed", receipt]


def _pages(entity: str, key: str, function: str, entries: dict[Any, Any]) -> Iterator[Question]:
    """The last page is never full, so it shows that nothing follows."""
    pairs = [list(pair) for pair in sorted(entries.items())]
    for start in range(0, len(pairs) + 1, PAGE):
        args = {"after": pairs[start - 1][0]} if start else {}
        yield entity, key, function, args, pairs[start : start + PAGE]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    parser.add_argument("--gateways", default="http://127.0.0.1:7400")
    parser.add_argument("--only-answers", action="store_true", help="do not ask the cluster")
    options = parser.parse_args()
    gc.disable()  # The model is millions of objects, and none is garbage.
    try:
        model, events = check_answers(history := read_history(options.history))
        print(f"All {len(history)} answers are right.")
        if not options.only_answers:
            with Client(options.gateways, id_lifetime=600) as client:
                check_state(client, model)
                check_events(client, events)
            print(f"So are the state and all {sum(map(len, events.values()))} events.")
    except Wrong as wrong:
        sys.exit(f"FAILED: {str(wrong):.2000}")


if __name__ == "__main__":
    main()
