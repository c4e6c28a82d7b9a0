"""What loading reads past the bundle makes two programs that share a version."""

import subprocess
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


def test_the_applications_own_shared_libraries_are_in_the_version(tmp_path: Path) -> None:
    def build(name: str, code: str, *more: str) -> None:
        line = ["cc", "-shared", "-fPIC", "-o", f"lib{name}.so", "-xc", "-", *more]
        subprocess.run(line, input=code.encode(), cwd=tmp_path, check=True)

    def version(rate: int) -> str:
        build("rate", f"int rate(void) {{ return {rate}; }}")
        code = "int rate(void); int fee(void) { return rate(); }"
        build("fee", code, "-L.", "-lrate", "-Wl,-rpath,$ORIGIN")
        (printed := run("version", app)).check_returncode()
        return printed.stdout

    load = "FEE = ctypes.CDLL(__file__.replace('app.py', 'libfee.so')).fee()\n"
    (app := tmp_path / "app.py").write_text(APP + load)
    assert version(1) == version(1) != version(2)
    (tmp_path / "pyproject.toml").write_text("[tool.epochwright]\nper-node = ['librate.so']")
    assert version(1) == version(2)
