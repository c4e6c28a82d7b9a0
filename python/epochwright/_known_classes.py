"""The classes of Python and of libraries whose instances are known to hide no state.

An instance of any other class may, so no change is undone for a function that can reach one.
Each list has packages and single classes.
"""

#: All of an instance's state is in its attributes and items.
_PLAIN = frozenset(
    """
    _random abc array cachetools collections configparser contextlib enum msgspec pydantic_settings
    argparse.Namespace argparse._AttributeHolder epochwright.Value pydantic.BaseModel
    pydantic.RootModel random.Random string.Template threading.Event types.SimpleNamespace
    types.DynamicClassAttribute typing.Generic typing.Protocol
    """.split()
)
_PLAIN_BUILTINS = frozenset(
    """
    NoneType NotImplementedType bool builtin_function_or_method builtin_method bytearray bytes cell
    classmethod classmethod_descriptor code complex dict dict_items dict_keys dict_values ellipsis
    float frozenset function getset_descriptor int list mappingproxy member_descriptor method
    method-wrapper method_descriptor module object property range set slice staticmethod str tuple
    type wrapper_descriptor
    """.split()
)
#: An instance never changes, or `_shared_objects.py` knows what does.
_OTHERS = frozenset(
    """
    _abc annotated_types datetime epochwright fractions ipaddress numbers operator
    pathlib pydantic pydantic_core pytz typing typing_extensions uuid zoneinfo
    _collections._tuplegetter _contextvars.ContextVar _struct.Struct
    _thread.RLock _thread._local _thread.lock attr.Attribute
    attr.ClassProps babel.Locale dataclasses.Field dataclasses._DataclassParams
    dataclasses._HAS_DEFAULT_FACTORY_CLASS dataclasses._MISSING_TYPE decimal.Decimal
    dateutil._tzinfo dateutil.tzfile dateutil.tzlocal dateutil.tzoffset dateutil.tzutc
    functools._lru_cache_wrapper functools.cached_property functools.partial functools.partialmethod
    functools.singledispatchmethod logging.Filterer logging.Logger logging.RootLogger loguru.Logger
    re.Pattern re.RegexFlag structlog.BoundLoggerLazyProxy threading.Condition types.GenericAlias
    types.UnionType
    """.split()
)


def is_plain(kind: type) -> bool:
    if getattr(kind, "__module__", "") == "builtins":
        return kind.__name__ in _PLAIN_BUILTINS or issubclass(kind, BaseException)
    return _is_among(_PLAIN, kind)


def is_known(kind: type) -> bool:
    return is_plain(kind) or _is_among(_OTHERS, kind)


def _is_among(names: frozenset[str], kind: type) -> bool:
    package = str(getattr(kind, "__module__", "")).partition(".")[0]
    return package in names or f"{package}.{kind.__name__}" in names
