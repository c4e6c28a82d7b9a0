"""Functions calculate with the `decimal` settings of their application, as in plain Python."""

import decimal
import subprocess
import sys
from pathlib import Path

from cluster import up
from epochwright import Client, Entity
from epochwright.testing import Kit

APP = """
import decimal
from epochwright import Entity

decimal.setcontext(decimal.Context(prec=4, traps=[decimal.InvalidOperation]))

class Till(Entity):
    def figures(self) -> str:
        one = decimal.Decimal(1)
        figures = f"{(one * 5 / 2).quantize(one)} {one / 3} {one / 0}"
        decimal.getcontext().prec = 2
        return figures

decimal.getcontext().rounding = decimal.ROUND_HALF_UP
"""
FIGURES = "3 0.3333 Infinity"


def test_a_cluster_has_the_settings_of_the_module(tmp_path: Path) -> None:
    (app := tmp_path / "app.py").write_text(APP)
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        assert [client.entity("till", "a").figures() for _ in range(2)] == [FIGURES] * 2


def test_a_kit_has_the_settings_of_the_module(tmp_path: Path) -> None:
    (tmp_path / "app.py").write_text(APP)
    test = "import app; from epochwright.testing import Kit\n"
    test += "till = Kit(app.Till).entity(app.Till, 'a'); print(till.figures(), till.figures())"
    printed = subprocess.check_output([sys.executable, "-c", test], cwd=tmp_path, text=True)
    assert printed == f"{FIGURES} {FIGURES}\n"


class Abacus(Entity):
    def digits(self) -> int:
        return decimal.getcontext().prec


def test_a_kit_does_not_have_those_of_an_earlier_kit_or_of_its_caller() -> None:
    with decimal.localcontext(prec=3):
        Kit(Abacus)
    abacus = Kit(Abacus).entity(Abacus, "a")
    with decimal.localcontext(prec=5):
        assert abacus.digits() == 28
