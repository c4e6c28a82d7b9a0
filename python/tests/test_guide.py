"""Runs the examples in `docs/python.md`, as one module."""

import re
import runpy
from pathlib import Path

GUIDE = Path(__file__).parent.parent.parent / "docs" / "python.md"


def test_the_guides_examples_work(tmp_path: Path) -> None:
    examples = re.findall(r"```python\n(.*?)```", GUIDE.read_text(), re.DOTALL)
    (module := tmp_path / "guide.py").write_text("\n".join(examples))
    runpy.run_path(str(module))["test_transfers"]()
