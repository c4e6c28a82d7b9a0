"""What may stand after the type in `Annotated[...]`, and the checks of `annotated_types`.

Neither that package nor Pydantic is imported unless the application has imported it.
"""

import math
import operator
import re
from collections.abc import Callable, Iterable, Iterator
from decimal import Decimal
from fractions import Fraction
from typing import Any, Literal

import msgspec

#: Returns the value, or what a validator has made of it. Raises if the value is not allowed.
Check = Callable[[Any], Any]


def _has_zone(value: Any, zone: Any) -> bool:
    if zone is ...:
        return value.tzinfo is not None
    return bool(zone == (str(value.tzinfo) if isinstance(zone, str) else value.tzinfo))


def _is_multiple(value: Any, unit: Any) -> bool:
    """A `float` counts as it is written, so 0.3 is a multiple of 0.1."""
    if isinstance(value, float):
        return not Fraction(str(value)) % Fraction(str(unit))
    return not value % (Decimal(str(unit)) if isinstance(value, Decimal) else unit)


#: By class: the attribute that has its bound, the test, its wording, and its name in a JSON schema.
_TESTS: dict[str, tuple[str, Callable[[Any, Any], Any], str, str]] = {
    "Gt": ("gt", operator.gt, "a value >", "exclusiveMinimum"),
    "Ge": ("ge", operator.ge, "a value >=", "minimum"),
    "Lt": ("lt", operator.lt, "a value <", "exclusiveMaximum"),
    "Le": ("le", operator.le, "a value <=", "maximum"),
    "MultipleOf": ("multiple_of", _is_multiple, "a multiple of", "multipleOf"),
    "MinLen": ("min_length", lambda it, least: len(it) >= least, "a length >=", "min"),
    "MaxLen": ("max_length", lambda it, most: len(it) <= most, "a length <=", "max"),
    "Timezone": ("tz", _has_zone, "the time zone", ""),
    "Predicate": ("func", lambda it, holds: holds(it), "a value that passes", ""),
    "Not": ("func", lambda it, holds: not holds(it), "a value that fails", ""),
}
_LENGTHS: dict[type, str] = {str: "Length", dict: "Properties"}
_LENGTHS |= dict.fromkeys((list, tuple, set, frozenset), "Items")
#: An escape, a class of characters, or a `$` outside those.
_PATTERN_PARTS = re.compile(r"\\.|\[\^?\]?(?:\\.|[^\]])*\]|\$", re.DOTALL)


class Invalid(ValueError):
    """A value that its type does not allow. The text has the form of msgspec's."""

    path = ""

    def __str__(self) -> str:
        return f"{self.args[0]} - at `${self.path}`" if self.path else str(self.args[0])


def check_part(check: Check, value: Any, step: str | int = "") -> Any:
    """Runs a check. Whatever that raises becomes `Invalid`, with this step before its path."""
    try:
        return check(value)
    except MemoryError:
        raise
    except Exception as error:
        invalid = error if isinstance(error, Invalid) else Invalid(str(error) or repr(error))
        invalid.path = (step if isinstance(step, str) else f"[{step}]") + invalid.path
        raise invalid from None


def check_floats(value: Any) -> None:
    if isinstance(value, float) and not math.isfinite(value):
        raise ValueError(
            f"JSON has no `{value}`, so it cannot be an argument, a result or an event"
        )
    if isinstance(value, dict | list | tuple):
        for part in value.values() if isinstance(value, dict) else value:
            check_floats(part)


def package_of(cls: type) -> str:
    return cls.__module__.partition(".")[0]


def flatten(where: str, notes: Iterable[Any], is_of_a_member: bool = False) -> Iterator[Any]:
    """The single constraints in these annotations, without those that are only documentation."""
    for note in notes:
        name, package = type(note).__name__, package_of(type(note))
        if package == "pydantic" and name == "FieldInfo":
            if not is_of_a_member:
                _refuse_member_options(where, note)
            yield from flatten(where, note.metadata)
        elif hasattr(type(note), "__is_annotated_types_grouped_metadata__"):
            yield from flatten(where, note)
        elif package in ("annotated_types", "typing_extensions", "pydantic"):
            if name not in ("Doc", "DocInfo", "Unit", "Examples", "WithJsonSchema"):
                yield note
        elif not isinstance(note, str | None):
            yield note


def _refuse_member_options(where: str, field: Any) -> None:
    blank = type(field)()
    allowed = "metadata title description examples json_schema_extra deprecated discriminator"
    for name in type(field).__slots__:
        is_option = name not in allowed.split() and not name.startswith("_")
        if is_option and getattr(field, name) != getattr(blank, name):
            raise TypeError(
                f"{where}: `Field({name}=...)` works only on a member of a Pydantic model; remove "
                "it. A default goes after the hint, as in `count: int = 1`"
            )


def enforcer(where: str, note: Any) -> Literal["msgspec", "table", "pydantic"]:
    """What can enforce this constraint. Raises if nothing can."""
    if type(note) is msgspec.Meta:
        return "msgspec"
    if package_of(type(note)) == "annotated_types" and type(note).__name__ in _TESTS:
        return "table"
    if isinstance(pattern := getattr(note, "pattern", None), re.Pattern):
        refuse_loose_end(where, pattern)
    bases = [base.__name__ for base in type(note).__mro__ if package_of(base) == "pydantic"]
    if "PydanticMetadata" in bases or hasattr(note, "__get_pydantic_core_schema__"):
        return "pydantic"
    raise TypeError(
        f"{where}: nothing would enforce the annotation `{note!r}`. Use `msgspec.Meta`, "
        "`annotated_types` or Pydantic, as in `Predicate(is_allowed)`, or make it a string if it "
        "is only a comment"
    )


def is_limiting(meta: msgspec.Meta) -> bool:
    """Whether it does more than describe a type."""
    limits = "gt ge lt le multiple_of pattern min_length max_length tz"
    return any(getattr(meta, name) is not None for name in limits.split())


def table_check(note: Any) -> Check:
    """As in Pydantic, a bound on an optional value does not apply to `None`."""
    attribute, holds, wording, _ = _TESTS[type(note).__name__]
    bound = getattr(note, attribute)
    shown = getattr(bound, "__qualname__", "its predicate") if attribute == "func" else bound
    problem = "Expected a time zone" if bound is ... else f"Expected {wording} {shown}"

    def check(value: Any) -> Any:
        if (value is None and attribute != "func") or holds(value, bound):
            return value
        raise Invalid(problem)

    return check


def _with_true_end(pattern: str | re.Pattern[str]) -> re.Pattern[str] | None:
    """Python's `$` also matches before a final newline, unlike that of a JSON schema."""
    loose = re.compile(pattern)
    strict = _PATTERN_PARTS.sub(lambda it: r"\Z" if it[0] == "$" else it[0], loose.pattern)
    is_same = strict == loose.pattern or loose.flags & re.MULTILINE
    return None if is_same else re.compile(strict, loose.flags)


def end_check(pattern: str | None) -> Check | None:
    """What must hold beyond msgspec's check of this pattern."""
    if not (strict := pattern and _with_true_end(pattern)):
        return None

    def check(value: Any) -> Any:
        if isinstance(value, str) and value.endswith("\n") and not strict.search(value):
            raise Invalid(f"Expected `str` matching regex {pattern!r}")
        return value

    return check


def refuse_loose_end(where: str, pattern: str | re.Pattern[str]) -> None:
    """For a pattern that Pydantic leaves to Python's `re`."""
    if _with_true_end(pattern):
        raise TypeError(
            f"{where}: this pattern's `$` would admit a final newline. Give Pydantic the pattern "
            "as a `str`, with its default `regex_engine`, or write `(?![\\s\\S])` for `$`"
        )


def json_schema(notes: Iterable[Any], cls: type) -> dict[str, Any]:
    """What a JSON schema can say of these constraints on this class."""
    schema = {}
    for note in (it for it in notes if type(it).__name__ in _TESTS):
        attribute, _, _, name = _TESTS[type(note).__name__]
        if type(bound := getattr(note, attribute)) in (int, float):
            if cls in (_LENGTHS if attribute.endswith("length") else (int, float)):
                schema[name + _LENGTHS.get(cls, "")] = bound
    return schema


def refuse_as_default(where: str, default: Any) -> None:
    """For `amount: int = Field(gt=0)` and the like, which only their own library would read."""
    is_constraint = package_of(type(default)) == "annotated_types" or type(default) is msgspec.Meta
    names = {f"{package_of(base)}.{base.__name__}" for base in type(default).__mro__}
    if is_constraint or names & {"pydantic.FieldInfo", "dataclasses.Field", "attr._CountingAttr"}:
        raise TypeError(
            f"{where}: this default would be taken for a value. Put constraints into the hint, as "
            "in `count: Annotated[int, Field(gt=0)] = 1`"
        )


def refuse_stray_validators(where: str, cls: type) -> None:
    """For Pydantic's decorators in a class that Pydantic does not decode."""
    for name, member in (it for base in cls.__mro__ for it in vars(base).items()):
        member = member.__func__ if isinstance(member, classmethod) else member
        if name == "__pydantic_config__" or type(member).__name__ == "PydanticDescriptorProxy":
            raise TypeError(
                f"{where}: `{cls.__name__}.{name}` works only in a Pydantic model. Use a "
                "`BaseModel`, or put it into a hint, as in `Annotated[int, AfterValidator(check)]`"
            )
