"""Plants one error at a time in a record that holds. The judge must catch each: python plant.py RECORD."""

import os
import pickle
import sys
from pathlib import Path

from judge import Table, judge

record = pickle.loads(Path(sys.argv[1]).read_bytes())


def reply(function: str) -> Table:
    found = [it for it in record["history"] if it["request"]["function"] == function]
    return [it for it in found if "result" in it["reply"]][100]


def event(call: str) -> Table:
    return [it for it in record["trace"] if it["value"].get("call") == call][5]


def lose(call: str) -> None:
    position = event(call)["position"]
    record["trace"] = [it for it in record["trace"] if it["position"] != position]


def repeat(call: str) -> None:
    record["trace"].append(event(call) | {"position": [2**40, 0]})


ERRORS = {
    **{
        f"a lost {it}": lambda it=it: lose(it)
        for it in ("settle", "refunded", "lapse", "call_off", "end")
    },
    **{f"a second {it}": lambda it=it: repeat(it) for it in ("refunded", "lapse", "end")},
    "a wrong seat": lambda: reply("buy")["reply"].update(result=-1),
    "a stale read": lambda: reply("get").update(sent=1e5, heard=1e6),
    "a missing entry": lambda: reply("order.by_show")["reply"]["result"]["entries"].pop(),
    "a missing entry at the end": lambda: record["indexes"]["fan.by_email"].pop(),
    "a wrong count": lambda: event("end")["value"]["args"]["result"].update(aborted=999),
    "an unreported abort": lambda: record["failed_timers"].pop(0),
    "an attempt without an action": lambda: record["attempts"][0].update(id="other"),
    "a refusal that charged": lambda: [it.update(has_effect=True) for it in record["attempts"]],
}
for name, plant in ERRORS.items():
    if os.fork() == 0:
        plant()
        try:
            judge(record)
            print("MISSED:", name, flush=True)
        except (AssertionError, KeyError, IndexError):
            print("caught:", name, flush=True)
        os._exit(0)
    os.wait()
