"""Runs the examples in `docs/guide/python.md`, as one module."""

import importlib
import re
from pathlib import Path

import pytest

from epochwright.testing import Kit

GUIDE = Path(__file__).parent.parent.parent / "docs" / "guide" / "python.md"


def test_the_guides_examples_work(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    text = GUIDE.read_text() + GUIDE.with_stem("stored-data").read_text()
    examples = re.findall(r"```python\n(.*?)```", text, re.DOTALL)
    (tmp_path / "guide.py").write_text("\n".join(examples))
    monkeypatch.syspath_prepend(tmp_path)
    importlib.import_module("guide").test_transfers()


def test_the_example_of_timers_works(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    [example] = re.findall(r"```python\n(.*?)```", GUIDE.with_stem("timers").read_text(), re.DOTALL)
    (tmp_path / "timers_guide.py").write_text(example)
    monkeypatch.syspath_prepend(tmp_path)
    importlib.import_module("timers_guide").test_a_reservation_ends()


def test_the_example_of_deletion_works(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    text = GUIDE.with_stem("deletion").read_text()
    [example] = re.findall(r"```python\n(.*?)```", text, re.DOTALL)
    (tmp_path / "deletion_guide.py").write_text(example)
    monkeypatch.syspath_prepend(tmp_path)
    importlib.import_module("deletion_guide").test_a_closed_account_has_no_address()


def test_the_example_of_jobs_works(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    [example] = re.findall(r"```python\n(.*?)```", GUIDE.with_stem("jobs").read_text(), re.DOTALL)
    (tmp_path / "jobs_guide.py").write_text(example)
    monkeypatch.syspath_prepend(tmp_path)
    importlib.import_module("jobs_guide").test_every_order_is_refunded()


def test_the_waiting_room_works(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    text = GUIDE.with_stem("overload").read_text()
    [example] = re.findall(r"```python\n(.*?)```", text, re.DOTALL)
    (tmp_path / "overload_guide.py").write_text(example)
    monkeypatch.syspath_prepend(tmp_path)
    importlib.import_module("overload_guide").test_a_fan_pays_in_turn()


def test_the_example_of_indexes_works(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    text = GUIDE.with_stem("indexes").read_text()
    [example] = re.findall(r"```python\n(.*?)```", text, re.DOTALL)
    (tmp_path / "indexes_guide.py").write_text(example)
    monkeypatch.syspath_prepend(tmp_path)
    importlib.import_module("indexes_guide").test_indexes()


def test_the_example_of_marks_works(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    [example] = re.findall(r"```python\n(.*?)```", GUIDE.with_stem("public").read_text(), re.DOTALL)
    (tmp_path / "public_guide.py").write_text(example)
    monkeypatch.syspath_prepend(tmp_path)
    importlib.import_module("public_guide").test_a_fan_takes_a_seat()


def test_the_recipes_work(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    examples = re.findall(r"```python\n(.*?)```", GUIDE.with_stem("recipes").read_text(), re.DOTALL)
    (tmp_path / "recipes_guide.py").write_text("\n".join(examples))
    monkeypatch.syspath_prepend(tmp_path)
    recipes = importlib.import_module("recipes_guide")
    kit = Kit(recipes.Cart, recipes.Section, recipes.Takings)
    seats = [kit.entity(recipes.Cart, cart).buy("paris", 40) for cart in "ab"]
    assert seats == ["0/1", "0/2"]
    assert kit.entity(recipes.Takings, "paris").get() == 80
