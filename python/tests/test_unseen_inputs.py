"""What loading reads past the bundle makes two programs that share a version."""

from pathlib import Path

import pytest

from cluster import run

APP = """
import ctypes
from epochwright import Entity

FEE = ctypes.CDLL(None).access(__file__.encode() + b".free", 0)

class Shop(Entity):
    def fee(self) -> int:
        return FEE
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K16: C code raises no audit event")
def test_a_file_that_c_code_looks_for_is_in_the_version(tmp_path: Path) -> None:
    (app := tmp_path / "app.py").write_text(APP)
    (before := run("version", app)).check_returncode()
    (tmp_path / "app.py.free").touch()
    assert run("version", app).stdout != before.stdout
