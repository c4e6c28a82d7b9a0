"""Loads an application through its bundle, seals that, and works out the version."""

import importlib
import os
import sys
from collections.abc import Iterator
from pathlib import Path

from . import _ambient, _native, _owners
from ._action import declared_actions
from ._application import application, is_entity_type
from ._bundle import Bundle
from ._declaration import declare
from ._early_version import early_fingerprint
from ._entity import Entity
from ._files import Files
from ._fingerprint import Libraries, file_of, fingerprint, own_shared_libraries, shared_libraries
from ._settings import Settings, read_declarations
from ._sources import Sources


class LoadAgain(Exception):
    """A new process must load the application, from this bundle."""

    def __init__(self, bundle: Bundle) -> None:
        self.bundle = bundle


def load(bundle: Bundle) -> tuple[_native.Application, str]:
    """Returns the application and its version. A process can do this only once."""
    if not bundle.is_sealed:
        bundle.locate()
        read_declarations(bundle)
    _owners.claim(bundle.packages, [bundle.root])
    settings, sources = Settings(bundle), Sources(bundle)
    _ambient.guard()
    code_before = shared_libraries()
    with bundle.where_it_first_loaded(), settings.first_load():
        modules_before, variables_before = set(sys.modules), set(os.environ)
        settings.hide_other_variables()
        Files(bundle, settings).install()
        sources.install()

        module = importlib.import_module(bundle.module)
        if getattr(module, "__file__", None) != bundle.main:
            name = Path(bundle.main).name
            sys.exit(f"error: Python already has a module named `{bundle.module}`; rename {name}")
        entities = entity_types()
        if not entities:
            sys.exit(
                f"error: {bundle.main} neither defines nor imports a subclass of epochwright.Entity"
            )
        if installed := _installed_packages(entities) - {*bundle.packages}:
            # These were imported as libraries, so the bundle lacks what they have read.
            raise LoadAgain(Bundle(bundle.main, packages=[*bundle.packages, *installed]))
        sources.complete()
        for entity in entities:
            declare(entity)

    if not bundle.is_sealed:
        # Nodes inherit these from `up`, and must start without them, as it did.
        added = os.environ.keys() - variables_before - bundle.environment.keys()
        bundle.environment |= dict.fromkeys(sorted(added))
        bundle.is_sealed = True
        if settings.has_shown_decoys:
            raise LoadAgain(bundle)
    others = sys.modules.keys() - modules_before - bundle.modules.keys()
    libraries = Libraries(
        {name: sys.modules[name] for name in others},
        {*bundle.importable} - modules_before - {it.partition(".")[0] for it in bundle.modules},
    )
    sources.has_library = libraries.has

    start = f"{getattr(module, '__version__', '0')}+{sys.implementation.cache_tag}."
    machine_code = own_shared_libraries(shared_libraries() - code_before, bundle, settings)
    version = start + fingerprint(bundle, settings.versioned(), libraries, entities, machine_code)
    early_version = start + early_fingerprint(bundle, entities)
    vouched = getattr(module, "__same_types_as__", "")
    same_types_as = [early_version, *([vouched] if isinstance(vouched, str) else vouched)]
    dropped = getattr(module, "__dropped__", ())
    return application(entities, version, dropped, same_types_as, declared_actions), version


def _installed_packages(entities: list[type[Entity]]) -> set[str]:
    modules = {base.__module__ for it in entities for base in it.__mro__}
    files = {name: file_of(sys.modules.get(name)) for name in modules}
    names = (name for name, it in files.items() if it.name and _owners.is_installed(str(it)))
    return {name.partition(".")[0] for name in names} - _owners.NOT_THE_APPLICATIONS


def entity_types() -> list[type[Entity]]:
    return [*filter(is_entity_type, _subclasses(Entity))]


def _subclasses(base: type[Entity]) -> Iterator[type[Entity]]:
    for entity in base.__subclasses__():
        yield entity
        yield from _subclasses(entity)
