# mypy: ignore-errors
"""A query sees its own transaction's changes, and each of its steps only narrows it."""

import copy

import pytest

from epochwright import Aborted, Entity, Index, SortedMap, field
from epochwright.testing import Kit


class Cart(Entity):
    size: int = 0
    items: list[str] = []
    by_size = Index("size")

    def fill(self, is_assigned: bool, asker: str | None) -> list[str]:
        if is_assigned:
            self.items = ["first"]
        else:
            self.items.append("first")
        found = Cart(asker).everyone() if asker else self.everyone()
        self.items.append("second")
        return found

    def everyone(self) -> list[str]:
        return Cart.by_size.ascending(10).keys()

    def resize(self, size: int) -> list[str]:
        self.size = size
        return self.items


@pytest.mark.parametrize("is_assigned", [False, True])
@pytest.mark.parametrize("asker", [None, "a", "other"])
def test_a_query_finds_an_entity_that_has_only_changed_a_list(is_assigned, asker):
    cart = Kit(Cart).entity(Cart, "a")
    assert cart.fill(is_assigned, asker) == ["a"]
    assert cart.resize(1) == ["first", "second"]


def test_a_second_range_or_beginning_keeps_the_first():
    kit = Kit(Cart)
    for size, key in enumerate(["aa", "ab", "b", "c"]):
        kit.entity(Cart, key).resize(size)
    index = kit.index(Cart.by_size)
    assert index.range(start=1).range(stop=3).range(1).ascending(10).keys() == ["ab", "b"]
    for second in [
        lambda: index.range(1, 3).range(0),
        lambda: index.range(1, 3).range(stop=2),
        lambda: index.prefix(0).starts_with("ab").starts_with("a"),
    ]:
        with pytest.raises(TypeError, match="give only one"):
            second()


def test_a_client_takes_a_part_of_an_index():
    kit = Kit(Cart)
    for size, key in enumerate("abc"):
        kit.entity(Cart, key).resize(size)
    assert kit.index(Cart.by_size.range(1)).range(stop=2).ascending(10).keys() == ["b"]


class Shelf(Entity):
    sizes: SortedMap[int, None]

    def has(self, size: int) -> list[bool]:
        self.sizes[1] = None
        query = Cart.by_size.prefix(size)
        return [*map(bool, [self.sizes.range(size), query, query.ascending(5)])]

    def duplicate(self) -> None:
        copy.copy(self.sizes)


def test_only_a_range_a_query_or_a_page_with_entries_is_true():
    kit = Kit(Cart, Shelf)
    kit.entity(Cart, "a").resize(1)
    assert [kit.entity(Shelf, "a").has(it) for it in (1, 2)] == [[True] * 3, [False] * 3]
    assert kit.index(Cart.by_size) and not kit.index(Cart.by_size).prefix(2)


def test_a_sorted_map_cannot_be_copied():
    with pytest.raises(Aborted, match="a copy would change"):
        Kit(Cart, Shelf).entity(Shelf, "a").duplicate()


class _Named(Entity):
    email: str = field("", unique=True)

    def name(self, email: str) -> None:
        self.email = email


def test_a_mixins_unique_field_stays_unique():
    class _Listed(Entity):
        by_email = Index("email")

    class Fan(_Named, _Listed): ...

    class Guest(_Listed, _Named): ...

    class Plain:
        __slots__ = ()
        email: str = field("", unique=True)

    class Critic(Plain, Entity): ...

    kit = Kit(Fan, compare_processes=False)
    kit.entity(Fan, "a").name("ada")
    with pytest.raises(Aborted, match="duplicate"):
        kit.entity(Fan, "b").name("ada")
    for unenforced in (Critic, Guest):
        with pytest.raises(TypeError, match="email"):
            Kit(unenforced, compare_processes=False)
