"""What functions print and log appears once, from the run that counted, with the request ID."""

import json
import re
import urllib.request
from pathlib import Path
from typing import Any

from cluster import up, wait_until

APP = """
import logging
import sys

from epochwright import Abort, Entity

log = logging.getLogger("shop")


class Chatty(Entity):
    count: int = 0

    def relay(self, to: str) -> None:
        print("passing", "to", to)
        logging.debug("this is below the level")
        try:
            Chatty(to).take()
        finally:
            print("no line break", end="", file=sys.stderr)

    def take(self) -> None:
        logging.info("found %d", self.count)
        if self.count >= 20:
            log.error("it is full")
            raise Abort("full", "it takes no more")
        self.count += 1

    def look(self) -> int:
        logging.info("%d", "not a number")
        print("x" * 100_000)
        logging.info("one\\ntwo")
        return self.count
"""


def test_each_line_appears_once(tmp_path: Path) -> None:
    (tmp_path / "chatty.py").write_text(APP)
    with up(tmp_path / "chatty.py", tmp_path / "cluster") as cluster:

        def send(*lines: dict[str, Any]) -> list[Any]:
            body = "\n".join(json.dumps({"entity": "chatty"} | line) for line in lines).encode()
            with urllib.request.urlopen(f"{cluster.gateways[0]}/v1/batch", body) as response:
                return [json.loads(line) for line in response]

        def logged(label: str) -> list[str]:
            return re.findall(rf"(\w+ function: .*?) {label} ", cluster.logs())

        relay = {"function": "relay", "args": {"to": "hot"}}
        replies = send(*({"id": f"r{n}", "key": f"k{n}", **relay} for n in range(30)))
        [read] = send({"key": "hot", "function": "look", "read": True})
        assert read["result"] == 20
        wait_until(lambda: cluster.logs().count(" function: ") >= 94)

        for nth, reply in enumerate(sorted(replies, key=lambda reply: tuple(reply["position"]))):
            assert logged(f'request="{reply["id"]}"') == [
                "INFO function: passing to hot",
                f"INFO function: found {min(nth, 20)}",
                "WARN function: no line break" if nth < 20 else "ERROR function: shop: it is full",
            ]
        bad_format, long, *broken = logged('origin="read"')
        assert "cannot format the record at chatty.py" in bad_format
        assert long.count("x") == 8192
        assert broken == ["INFO function: one", "INFO function: two"]
        assert cluster.logs().count("passing") == 30
