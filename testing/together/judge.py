"""Holds a record against the promises: python judge.py RECORD."""

import json
import pickle
import sys
from collections import Counter, defaultdict
from pathlib import Path

import serial
from serial import Record, Table

sys.modules["epochwright"] = serial
import festival  # noqa: E402, F401

counts: Counter[str] = Counter()
#: By order, the position of its purchase.
bought: Table = {}


def check_real_time(history: list[Table]) -> None:
    """What was answered before another was sent comes first, and reads are never stale."""
    moments = [(it[end], end, at) for at, it in enumerate(history) for end in ("sent", "heard")]
    newest: list[int] = []
    for _, end, at in sorted(moments):
        position, is_read = history[at]["reply"]["position"], history[at]["request"].get("read")
        if end == "heard":
            newest = max(newest, position)
        else:
            assert position > newest or (is_read and position == newest), ("stale", history[at])


def first_replies(history: list[Table]) -> list[Table]:
    first: Table = {}
    for it in history:
        assert first.setdefault(it["request"]["id"], it)["reply"] == it["reply"], ("changed", it)
    counts["repeats"] = len(history) - len(first)
    return [*first.values()]


def run_request(request: Table, reply: Table) -> None:
    real = {"abort": reply["error"]["code"]} if "error" in reply else {"result": reply["result"]}
    if request["entity"] == "$indexes":
        entity, index = request["function"].split(".")
        expected = getattr(serial.types[entity], index).query(**request["args"])
        assert real["result"]["entries"] == expected, expected
        counts["queries"] += 1
        return
    expected = serial.transact(*(request[it] for it in ("entity", "key", "function", "args")))
    assert json.loads(json.dumps(expected)) == real, expected
    if request["function"] == "buy" and "result" in real:
        bought[request["key"]] = reply["position"]
    counts["reads" if request.get("read") else f"calls {real.get('abort', 'committed')}"] += 1


def note_job_call(key: str, name: str, has_committed: bool) -> None:
    job = serial.jobs[key.split("-")[0]]
    assert job.name == name and not job.is_cancelled, "a call after its job's end"
    assert key not in job.calls, "called twice"
    assert key in job.first or bought[key] > job.position, "never in the job's range"
    job.calls[key] = has_committed


def end_job(show: str, result: Record) -> None:
    job = serial.jobs.pop(show)
    calls = Counter(job.calls.values())
    assert (result.committed, result.aborted) == (calls[True], calls[False]), calls
    assert job.is_cancelled or not result.cancelled
    assert result.cancelled or job.first & job.table.keys() <= job.calls.keys(), "missed an entity"
    counts["jobs cancelled"] += result.cancelled


def end_action(entity: tuple[str, str], function: str, given: Record | str) -> None:
    action = serial.actions[getattr(given, "id", given)]
    assert action.end is None and action.of == entity, "a second continuation"
    action.end = "refused" if getattr(given, "refused", False) else action.roles[function]
    is_deleted = serial.deletions.get(entity, 0) != action.life
    if action.end == "undo":
        assert is_deleted or (function == "pay_back" and serial.rows[entity]["status"] != "paying")
    else:
        assert not is_deleted


def run_internal(event: Table) -> None:
    entity, function = (event["entity"], event["key"]), event["value"]["call"]
    args = {k: Record(**v) if isinstance(v, dict) else v for k, v in event["value"]["args"].items()}
    if function == "lapse":
        late = (serial.types["order"]("").now() - serial.timers.pop(entity)).total_seconds()
        assert late >= 0, "an early timer"
        counts["latest timer, s"] = max(counts["latest timer, s"], round(late))
    elif function == "call_off":
        note_job_call(entity[1], args["job"], True)
    elif function == "end":
        end_job(entity[1], args["result"])
    else:
        end_action(entity, function, *args.values())
    assert "result" in serial.transact(*entity, function, args)
    counts[function] += 1


def run_failed(value: Table) -> None:
    assert value["function"] == "call_off"
    note_job_call(key := value["target"]["key"], value["args"]["job"], False)
    assert serial.transact("order", key, "call_off", value["args"]) == {
        "abort": value["error"]["code"]
    }
    counts[f"call_off {value['error']['code']}"] += 1


def by_position(events: list[Table]) -> Table:
    found: Table = defaultdict(dict)
    newest: Table = {}
    for event in events:
        del event["cursor"]
        place, entity = (tuple(event["position"]), event["index"]), (event["entity"], event["key"])
        if place[1] not in found[place[0]]:
            assert place >= newest.get(entity, place), ("out of order", event)
            newest[entity] = place
        assert found[place[0]].setdefault(place[1], event) == event, ("changed", event)
    return {position: [it[at] for at in range(len(it))] for position, it in found.items()}


def replay(history: list[Table], traces: Table, failures: Table) -> None:
    steps = [(tuple(it["reply"]["position"]), "read" in it["request"], it) for it in history]
    called = Counter(position for position, is_read, _ in steps if not is_read)
    assert max(called.values()) == 1 and not failures.keys() & (called.keys() | traces.keys())
    steps += [(at, False, it[0]) for at, it in (traces | failures).items() if at not in called]
    for position, is_read, step in sorted(steps, key=lambda it: it[:2]):
        serial.events.extend([] if is_read else traces.get(position, []))
        serial.clock.position = [*position]
        serial.clock.has_committed = "error" not in step.get("reply", step.get("value"))
        try:
            if "reply" in step:
                run_request(step["request"], step["reply"])
            elif position in failures:
                run_failed(step["value"])
            else:
                run_internal(step)
            assert not serial.events, serial.events
        except Exception as error:
            error.add_note(f"at {step}"[:3000])
            raise


def check_provider(attempts: list[Table], stuck: set[str]) -> None:
    done = {it["id"] for it in attempts if it["has_effect"]}
    refunded = {it["argument"] for it in attempts if it["has_effect"] and it["action"] == "refund"}
    for it in attempts:
        assert serial.actions[it["id"]].call == (it["action"], it["argument"]), it
    assert max(Counter(it["id"] for it in attempts if it["action"] == "charge").values()) <= 3
    for id, action in serial.actions.items():
        is_deleted = serial.deletions.get(action.of, 0) != action.life
        assert id not in stuck or (action.end is None and is_deleted), (id, action)
        match action.end:
            case None:
                assert is_deleted and (id in stuck or id not in done), ("lost", id, action)
            case "refused":
                assert id not in done, ("charged, and called refused", id)
            case "failed":
                assert id in refunded, id
            case _:
                assert id in done, ("a result from nowhere", id)
    counts.update(actions=len(serial.actions), attempts=len(attempts), stuck=len(stuck))


def judge(record: Table) -> None:
    history = first_replies(record["history"])
    check_real_time(history)
    replay(history, by_position(record["trace"]), by_position(record["failed_timers"]))
    assert not serial.timers and not serial.jobs, (serial.timers, serial.jobs.keys())
    check_provider(record["attempts"], record["stuck"])
    for name, entries in record["indexes"].items():
        entity, index = name.split(".")
        assert getattr(serial.types[entity], index).query(10**9) == entries, name
    heard = sorted(it["heard"] for it in history if "read" not in it["request"])
    pause, before = max((b - a, a) for a, b in zip(heard, heard[1:]))
    print(
        f"held: {len(record['history'])} replies; the longest pause was {pause:.1f} s, at {before:.0f}"
    )
    print(dict(sorted(counts.items())))


if __name__ == "__main__":
    judge(pickle.loads(Path(sys.argv[1]).read_bytes()))
