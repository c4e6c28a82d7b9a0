"""Random requests to the items of `indexed_app.py`, and what they must return, found by scans."""

import random
from typing import Any

Json = dict[str, Any]
FIELDS = {
    "by_email": ["email"],
    "by_nick": ["nick"],
    "by_group": ["group", "score"],
    "by_score": ["score"],
}
DEFAULTS: Json = {"email": "", "nick": "", "group": "", "score": 0}


def draw(rng: random.Random) -> Json:
    key, other = (f"{it % 40}/{it}" for it in rng.sample(range(300), 2))
    value, group = f"v{rng.randrange(200)}", f"g{rng.randrange(30)}"
    # A value of over 255 bytes is stored apart from its entity.
    value *= 120 if value.endswith("1") else 1
    choices: list[tuple[str, Json]] = [
        ("set_email", {"value": value}),
        ("set_nick", {"value": value}),
        ("swap", {"other": other}),
        ("add", {"amount": rng.randint(-300, 300)}),
        ("give", {"other": other, "amount": rng.randint(0, 5)}),
        ("join", {"group": group}),
        ("note", {"stays": rng.random() < 0.5}),
        ("leave", {"returns": rng.random() < 0.3}),
        ("item.by_group", {"prefix": [group], "limit": 3, "descending": True}),
        (f"item.{rng.choice([*FIELDS])}", {"limit": rng.choice([1, 40, 1000])}),
    ]
    function, args = rng.choice(choices)
    request: Json = {"entity": "item", "key": key, "function": function, "args": args}
    if "." in function:
        request |= {"entity": "$indexes", "read": rng.random() < 0.9}
    return request


def scan(items: dict[str, Json], index: str) -> list[Json]:
    rows = [([(DEFAULTS | it)[f] for f in FIELDS[index]], key) for key, it in items.items() if it]
    return [{"key": key, "values": values} for values, key in sorted(rows) if values != [""]]


def replay(history: list[tuple[Json, Json]]) -> dict[str, Json]:
    """Checks each reply in the order of positions. Returns the fields that each item then has."""
    items: dict[str, Json] = {}
    for request, reply in sorted(history, key=lambda it: (it[1]["position"], it[0].get("read", 0))):
        changed, expected = _run(items, request, reply)
        if reply["outcome"] == "committed":
            assert reply["result"] == expected or _entries(reply) == expected, (request, reply)
            items |= changed
        else:
            assert {"abort": reply["error"]["code"]} == expected, (request, reply)
    return items


def _entries(reply: Json) -> Any:
    return reply["result"]["entries"] if isinstance(reply["result"], dict) else NotImplemented


def _run(items: dict[str, Json], request: Json, reply: Json) -> tuple[dict[str, Json], Any]:
    key, args = request["key"], request["args"]
    changed = {it: dict(items.get(it, {})) for it in (key, args.get("other", key))}
    own, other, result = changed[key], changed[args.get("other", key)], None
    match request["function"]:
        case "set_email" | "set_nick" as function:
            name, value = function.removeprefix("set_"), args["value"]
            result = own.get(name, "") if name == "email" else reply.get("result", True)
            is_taken = own.get(name) != value and value in (it.get(name) for it in items.values())
            if is_taken and result is not False:
                return {}, {"abort": "duplicate"}
            own[name] = value
        case "swap":
            own["email"], other["email"] = other.get("email", ""), own.get("email", "")
        case "add":
            own["score"] = own.get("score", 0) + args["amount"]
        case "give":
            own["score"] = own.get("score", 0) - args["amount"]
            other["score"] = other.get("score", 0) + args["amount"]
            result = {"abort": "unlucky"} if args["amount"] == 3 else None
        case "join":
            own["group"] = args["group"]
            members = {
                k: it for k, it in (items | changed).items() if it.get("group") == own["group"]
            }
            keys = [it["key"] for it in scan(members, "by_group")]
            result = keys if len(keys) <= 5 else {"abort": "full"}
        case "note" if args["stays"]:
            own["notes"] = True
        case "note":
            own.pop("notes", None)
        case "leave":
            changed[key] = {"email": own.get("email", "")} if args["returns"] else {}
        case index:
            prefix, entries = args.get("prefix", []), scan(items, index.removeprefix("item."))
            entries = [it for it in entries if it["values"][: len(prefix)] == prefix]
            result = entries[:: -1 if args.get("descending") else 1][: args["limit"]]
    return changed, result
