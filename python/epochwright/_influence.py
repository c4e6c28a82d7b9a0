"""Tells whether something that an application reads while it loads can reach its functions.

Applications also read a log level, a node's name or a password for their other parts. Those differ
between healthy nodes, and from one start to the next, so they must not change the version.

This is a backward slice over the modules' top-level statements, starting from the entity types. It
goes by names alone, so it takes in too much rather than too little.
"""

import ast
import copy
import os
import re
import sys
from collections.abc import Container, Iterable, Iterator, Mapping
from logging import Logger
from pathlib import PurePath
from types import BuiltinFunctionType, FunctionType, MemberDescriptorType, ModuleType
from typing import Any

from ._environment import Words
from ._sources import FINDS_FUNCTIONS, NOT_THE_APPLICATIONS, Sources, in_functions, reachable
from ._where import Place

_DEFINITIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef)
#: With these, a statement may set any name.
_SETS_ANY_NAME = frozenset("exec globals locals vars setattr __dict__".split())
_GIVES_MODULES = frozenset(
    """
    globals locals eval exec __globals__ f_globals
    modules import_module __import__ getmodule load_module module_from_spec resolve_name
    """.split()
)
#: These change a setting of Python's own library, which any function may depend on.
_SETS_A_SETTING = frozenset(
    """
    DefaultContext setfirstweekday register_dialect field_size_limit add_type setlocale
    set_int_max_str_digits reset_tzpath
    """.split()
)
_REFLECTS = ("__dict__", "__getattribute__", "__setattr__")
_LOGGING_LIBRARIES = ("loguru", "structlog")
#: Using one of these in one statement changes nothing for another.
_INERT = (str, bytes, int, float, type(None), PurePath, type(os.environ))
_METHODS = (FunctionType, staticmethod, classmethod, property)

#: A name and its value.
_Variable = tuple[str, Any]


class Influence:
    def __init__(self, sources: Sources, entities: Iterable[type]) -> None:
        loaded = sources.modules.keys() & sys.modules.keys()
        self._bodies = {name: ast.parse(sources.modules[name].code).body for name in loaded}
        live = reachable([it for body in self._bodies.values() for it in body])
        has_modules = _hands_out_a_module(live, sources.modules)
        values = [it for name in loaded for it in _variables(sys.modules[name]).items()]
        classes = {
            node: cls
            for module, body in self._bodies.items()
            for node in body
            if isinstance(node, ast.ClassDef) and not has_modules
            if type(cls := _variables(sys.modules[module]).get(node.name)) is type
        }
        namespaces = _namespaces(classes, values, live)
        inside = {it for node in namespaces for it in node.body}
        owners = {name for holders in namespaces.values() for name, _ in holders}
        # Only an owner leads to a method. So `environ.get` is not taken for a method `get`.
        methods = {it.name: f"method {it.name}" for it in inside if isinstance(it, ast.FunctionDef)}

        def with_methods(statement: ast.stmt, found: Iterable[str]) -> set[str]:
            found = {*found}
            may_pick = statement in inside or not owners.isdisjoint(found)
            return found | {methods[it] for it in found & methods.keys() if may_pick}

        for node, holders in namespaces.items():
            # As with a module, its members are followed by their names.
            parts = [header := copy.copy(node), *node.body]
            header.body, header.end_lineno = [], node.lineno
            for statements in (*self._bodies.values(), live):
                if node in statements:
                    statements.remove(node)
                    statements += parts
            values = [it for it in values if not any(it is one for one in holders)]
            members = (it for _, one in holders for it in _variables(one).items())
            values += [
                (methods[name] if isinstance(value, _METHODS) and name in methods else name, value)
                for name, value in members
                if not name.startswith("__")
            ]
        changeable = {name for name, value in values if _is_changeable(value, sources)}
        logs = {"print", "logging", *(name for name, it in values if _is_logger(it))}
        logs -= changeable
        # Only a name's last value is known, and an earlier one may have been changeable.
        changeable |= {name for it in live for name in _replaced(it)} - logs
        names = {
            it: (with_methods(it, _bound(it)), with_methods(it, _mentioned(it, logs, has_modules)))
            for it in live
        }
        for statement, (_, mentioned) in names.items():
            # Whatever comes from one library may share its settings.
            libraries = {f"import {it}" for it in _libraries(statement, sources)}
            mentioned |= libraries
            changeable |= libraries
        types = {base for it in entities for base in it.__mro__ if base.__module__ in loaded}
        needed = {it.__name__ for it in types}
        is_known = bool(needed) and all(any(it in b for b, _ in names.values()) for it in needed)
        setters = _SETS_A_SETTING.union(_SETS_ANY_NAME if has_modules else ())
        self._slice: set[ast.stmt] = set()
        while found := [
            statement
            for statement, (bound, mentioned) in names.items()
            if bound & needed or mentioned & needed & changeable or mentioned & setters
        ]:
            self._slice.update(found)
            for statement in found:
                bound, mentioned = names.pop(statement)
                needed |= mentioned | bound & changeable
        # Logging a lazy setting reads it, and functions then get the value that it has kept.
        shared = needed & changeable
        loggers = {it for it in names if shared & with_methods(it, _mentioned(it, (), has_modules))}
        lazy = _lazy_members(self._slice, needed)
        self._loggers = _with_callers({it for it in loggers if _picks(it, lazy)}, names)
        self._loggers |= {it for it in loggers if isinstance(it, ast.Expr) and _picks(it, needed)}
        may_find_any = has_modules and not needed.isdisjoint(FINDS_FUNCTIONS)
        self._is_known = is_known and not sources.files and not may_find_any

    def reaches_functions(self, place: Place) -> bool:
        for module, line in place if self._is_known else ():
            if module in self._bodies:
                body = self._bodies[module]
                there = [it for it in body if it.lineno <= line <= (it.end_lineno or line)]
                return not there or any(it in self._slice or it in self._loggers for it in there)
        return True

    def words(self) -> tuple[Words, Words]:
        """Those of all its code, and those that can reach a function."""
        everything = _words(it for body in self._bodies.values() for it in body)
        return everything, _words(self._slice) if self._is_known else everything


def _picks(statement: ast.stmt, members: Container[str]) -> bool:
    return any(isinstance(it, ast.Attribute) and it.attr in members for it in ast.walk(statement))


def _lazy_members(statements: Iterable[ast.stmt], names: set[str]) -> set[str]:
    """Those of `names` that may run code of these statements when they are read, as a property."""
    methods = {
        it.name
        for statement in statements
        for it in ast.walk(statement)
        if isinstance(it, ast.FunctionDef) and (it.decorator_list or it.name == "__getattr__")
    }
    return names if "__getattr__" in methods else names & methods


def _with_callers(
    found: set[ast.stmt], names: Mapping[ast.stmt, tuple[set[str], set[str]]]
) -> set[ast.stmt]:
    """`names` has the statements to search, with the names that each binds and mentions."""
    callers: set[ast.stmt] = set()
    while found:
        callers |= found
        called = {name for it in found for name in names[it][0]}
        found = {it for it, (_, mentioned) in names.items() if mentioned & called} - callers
    return callers


def _words(statements: Iterable[ast.stmt]) -> Words:
    nodes = [node for it in statements for node in in_functions(it, True)]
    strings = {it.value for it in nodes if isinstance(it, ast.Constant) and type(it.value) is str}
    return Words(
        strings | {name for it in strings for name in re.findall(r"{(\w+)", it)},
        {it.attr for it in nodes if isinstance(it, ast.Attribute)},
    )


def _hands_out_a_module(statements: Iterable[ast.stmt], modules: Iterable[str]) -> bool:
    """Whether code may get hold of one of `modules`, or of its variables, as an object.

    If none does, then `getattr`, `setattr` and the like cannot touch a variable unnamed.
    """
    members = {part for name in modules for part in name.split(".")}
    nodes = [node for it in statements for node in in_functions(it, True)]
    aliases = (it for it in nodes if isinstance(it, ast.alias))
    own = (it for it in aliases if it.name.rpartition(".")[2] in members)
    variables = {it.asname or it.name.partition(".")[0] for it in own}
    before_a_member = {
        it.value for it in nodes if isinstance(it, ast.Attribute) and it.attr not in _REFLECTS
    }
    calls = (it.value for it in nodes if isinstance(it, ast.Expr))
    dropped = {it.func for it in calls if isinstance(it, ast.Call)}
    for node in nodes:
        match node:
            case ast.Attribute(attr="import_module") if node in dropped:
                pass  # As for plugins, which register themselves.
            case ast.Name(id=name) | ast.Attribute(attr=name) | ast.alias(name=name) if (
                name in _GIVES_MODULES
            ):
                return True
            case ast.Call(func=ast.Name(id="vars"), args=[]):
                return True
            case ast.Name(id=name) if name in variables and node not in before_a_member:
                return True
            case ast.Attribute(value=ast.Name(id=owner) | ast.Attribute(attr=owner), attr=name):
                if name in members and owner in variables | members and node not in before_a_member:
                    return True
    return False


def _variables(owner: object) -> Mapping[str, Any]:
    return getattr(owner, "__dict__", {})


def _namespaces(
    classes: Mapping[ast.ClassDef, type], values: list[_Variable], statements: list[ast.stmt]
) -> dict[ast.ClassDef, list[_Variable]]:
    """The classes whose members code only picks by name, as with settings.

    Each comes with its holders: the variables that have the class or an instance of it.
    """
    found = {
        node: [it for it in values if it[1] is cls or type(it[1]) is cls]
        for node, cls in classes.items()
        if _is_plain(node, cls)
    }
    while found:
        holders = {name for variables in found.values() for name, _ in variables}
        whole = {*_used_whole(statements, holders, [it for node in found for it in node.bases])}
        bases = {object, *map(classes.get, found)}
        kept = {
            node: variables
            for node, variables in found.items()
            if bases.issuperset(classes[node].__mro__) and whole.isdisjoint(dict(variables))
        }
        if len(kept) == len(found):
            break
        found = kept
    return found


def _is_plain(node: ast.ClassDef, cls: type) -> bool:
    """Whether it runs no code unasked, and its methods pick its members by name too."""
    decorators = (ast.unparse(it).removeprefix("dataclasses.") for it in node.decorator_list)
    if any(it.partition("(")[0] != "dataclass" for it in decorators):
        return False
    for statement in node.body:
        match statement:
            case ast.FunctionDef(name=name, args=args, decorator_list=marks):
                kinds = {*map(ast.unparse, marks)}
                owner = [it.arg for it in args.posonlyargs + args.args][:1]
                if "staticmethod" in kinds:
                    owner = []
                elif not owner or not kinds <= {"classmethod", "property"}:
                    return False
                whole = _used_whole([statement], {*owner, "super", "__class__"}, [])
                if name.startswith("__") or any(whole):
                    return False
            case ast.Assign() | ast.AnnAssign() | ast.Expr():
                # A member with `__get__`, such as a function, is given the whole object.
                for name in _bound(statement):
                    kind = type(vars(cls).get(name))
                    is_bound = hasattr(kind, "__get__") and kind is not MemberDescriptorType
                    if name.startswith("__") or is_bound:
                        return False
            case ast.Pass():
                pass
            case _:
                return False
    return True


def _used_whole(
    statements: list[ast.stmt], holders: set[str], exempt: Iterable[ast.AST]
) -> Iterator[str]:
    """Those of `holders` that are used for more than to pick a member or to make an instance."""
    harmless = {*exempt}
    for statement in statements:
        match statement:
            case ast.Assign([ast.Name(id=name) as target], ast.Call(func=made)) if name in holders:
                harmless |= {target, made}
        for node in in_functions(statement, True):
            match node:
                case ast.Attribute(value=owner, attr=member) if (
                    member[:2] != "__" and member != "mro"
                ):
                    harmless.add(owner.func if isinstance(owner, ast.Call) else owner)
            match node:
                case (
                    ast.Name(id=name)
                    | ast.Attribute(attr=name)
                    | ast.alias(name=name, asname=str())
                    | ast.Constant(value=str(name))
                ) if node not in harmless and (last := re.split("[.:]", name)[-1]) in holders:
                    yield last


def _replaced(statement: ast.stmt) -> Iterator[str]:
    """The module's variables that it deletes, or replaces with something made from them."""
    for node in () if isinstance(statement, _DEFINITIONS) else in_functions(statement, True):
        match node:
            case ast.Name(id=name, ctx=ast.Del()):
                yield name
            case ast.Assign(targets=[ast.Name(id=name)], value=value):
                if any(isinstance(it, ast.Name) and it.id == name for it in ast.walk(value)):
                    yield name


def _libraries(statement: ast.stmt, sources: Sources) -> set[str]:
    """The installed packages that it imports from."""
    modules: list[str] = []
    for node in in_functions(statement, True):
        match node:
            case ast.Import(names=aliases):
                modules += [it.name for it in aliases]
            case ast.ImportFrom(module=str(module), level=0):
                modules.append(module)
    tops = {it.partition(".")[0] for it in modules if not _is_runtime(it)}
    return tops and tops - {it.partition(".")[0] for it in sources.modules}


def _bound(statement: ast.stmt) -> Iterator[str]:
    """The names and attributes that it may set, other than a function's local variables."""
    is_function = isinstance(statement, ast.FunctionDef | ast.AsyncFunctionDef)
    for node in in_functions(statement, True):
        match node:
            case ast.Name(id=name, ctx=ast.Store()) if not is_function:
                yield name
            case (
                ast.MatchAs(name=str(name))
                | ast.MatchStar(name=str(name))
                | ast.MatchMapping(rest=str(name))
            ) if not is_function:
                yield name
            case ast.Attribute(attr=name, ctx=ast.Store()):
                yield name
            case ast.Global(names=names):
                yield from names
            case ast.alias(name=name, asname=alias):
                yield alias or name.partition(".")[0]
            case _ if isinstance(node, _DEFINITIONS):
                yield node.name


def _mentioned(statement: ast.AST, logs: Container[str], has_modules: bool) -> Iterator[str]:
    """The names that it uses, other than those that it only hands to one of `logs`."""
    skipped: set[ast.AST] = set()
    for node in in_functions(statement, True):
        match node:
            case _ if node in skipped:
                pass
            case ast.Expr(ast.Call(func=ast.Name(id=log) | ast.Attribute(ast.Name(id=log)))):
                parts = [*ast.walk(node)]
                if log in logs and sum(isinstance(it, ast.Call) for it in parts) == 1:
                    skipped.update(parts)
            case ast.Dict(keys=keys) if not has_modules:
                # Without a module to look in, no key stands for a variable.
                skipped.update(it for it in keys if isinstance(it, ast.Constant))
            case ast.Attribute(value=ast.Name(id="logging"), attr="config"):
                pass  # Many applications have a `config` of their own.
            case ast.Name(id=name) | ast.Attribute(attr=name) | ast.Constant(value=str(name)):
                yield name
            case ast.alias(name=name, asname=str()):
                yield name
            case (
                ast.arg(annotation=hint)
                | ast.AnnAssign(annotation=hint)
                | ast.FunctionDef(returns=hint)
            ) if hint:
                # It may be in quotes.
                yield from re.findall(r"\w+", ast.unparse(hint))


def _is_changeable(value: Any, sources: Sources) -> bool:
    kind = type(value)
    if issubclass(kind, ModuleType):
        # Its own modules' members are followed by their names.
        name = str(vars(value).get("__name__"))
        return name not in sources.modules and not _is_runtime(name)
    if issubclass(kind, type | FunctionType | BuiltinFunctionType):
        return not _is_runtime(str(getattr(value, "__module__", None)))
    return not issubclass(kind, _INERT) and not _is_logger(value)


def _is_logger(value: Any) -> bool:
    library = str(getattr(type(value), "__module__", None)).partition(".")[0]
    return issubclass(type(value), Logger) or library in _LOGGING_LIBRARIES


def _is_runtime(module: str) -> bool:
    return module.partition(".")[0] in {*NOT_THE_APPLICATIONS, "msgspec"}
