"""Ordinary libraries work inside functions, also when they load their data on first use."""

import re
from pathlib import Path

import pytest

from cluster import up, wait_until
from epochwright import Aborted, Client
from test_sources import ENTITY, write

APP = """
import datetime, zoneinfo
import babel.numbers, dateutil.tz, lazy, loguru, pytz, structlog
zoneinfo.reset_tzpath([])
LATE = {}
@lambda it: LATE.update(late=it)
def late(): import dotenv; return dotenv.__name__
@loguru.logger.catch
def today(): return str(datetime.date.today())
DAY = datetime.datetime(2020, 1, 1)
"""
#: As in `pytz`, an exception would leave its table empty for good.
LAZY = """
import time
TABLE, STEPS = [], iter([time.time, lambda: open("/dev/null").read()])
def size():
    TABLE.extend([step() for step in [*STEPS]])
    return len(TABLE)
"""
USES = {
    "LATE['late']()": "dotenv",
    "'Europe/Oslo' in pytz.all_timezones_set": True,
    "pytz.timezone('Asia/Tokyo').localize(DAY).tzname()": "JST",
    "zoneinfo.ZoneInfo('Europe/Oslo').tzname(DAY)": "CET",
    "dateutil.tz.gettz('America/New_York').tzname(DAY)": "EST",
    "babel.numbers.format_decimal(1234.5, locale='de_DE')": "1.234,5",
    "loguru.logger.info('from' + ' loguru')": None,
    "structlog.get_logger().info('from' + ' structlog')": None,
}


def test_libraries_work_in_a_fresh_worker(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    source = APP + ENTITY.format("return eval(self.key)")
    write(tmp_path, {"app.py": source, "site-packages/lazy.py": LAZY})
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"))
    with (
        up(tmp_path / "app.py", tmp_path / "data") as cluster,
        Client(cluster.gateways, timeout=60) as client,
    ):
        assert {it: client.entity("till", it).f() for it in USES} == USES
        for line in ("from loguru", "from structlog"):
            wait_until(lambda: re.search(f"function: .*{line}.* request=", cluster.logs()))  # noqa: B023
        with pytest.raises(Aborted, match="not_deterministic"):
            client.entity("till", "today()").f()

        sizes = []
        for _ in range(8):
            try:
                sizes.append(client.entity("till", "lazy.size()").f())
            except Aborted as aborted:
                assert aborted.code == "not_deterministic"
        assert {*sizes} == {2}
