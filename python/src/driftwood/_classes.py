"""How a dataclass stands for a record, and what an instance that was read remembers."""

import dataclasses
import itertools
import marshal
import re
import sys
import typing
import weakref
from collections.abc import Callable, Collection
from functools import partial
from types import UnionType
from typing import Any

from .errors import BadArgumentError

TYPE = "@type"
ANY = "java.lang.Object"

_MIN_SWEPT = 256


def heap_name(record: type) -> str:
    """What the heap calls a dataclass's record, or the end of that."""
    name: str = getattr(record, "heap_name", record.__name__)
    return name


def is_name_of(word: str, record: str) -> bool:
    return record == word or record.endswith(("." + word, "$" + word))


def choices_in(hint: Any) -> tuple[Any, ...]:
    """The members of a union, or else the one."""
    return typing.get_args(hint) if typing.get_origin(hint) in (UnionType, typing.Union) else (hint,)


def records_in(hint: Any) -> list[type]:
    return [each for each in choices_in(hint) if isinstance(each, type) and dataclasses.is_dataclass(each)]


def hints_in(hint: Any) -> tuple[Any, ...]:
    """For a collection: its class, or None, and then the annotations of its elements, or of its keys and values."""
    generic = next((each for each in choices_in(hint) if typing.get_origin(each)), None)
    return (typing.get_origin(generic), *typing.get_args(generic), Any, Any)


def check_is_record(hint: Any) -> None:
    if hint is not dict and len(records_in(hint)) < len(choices_in(hint)):
        raise BadArgumentError(f"a record is read as a dict, a dataclass or a union of those, and not as {hint!r}")


def component_for(field: str, components: Collection[str]) -> str:
    """`booked_slots` stands for `bookedSlots` and `from_` for `from`, unless the heap has just that name."""
    if "_" not in field or field in components:
        return field
    return re.sub(r"(?<=[^_])_([^_])", lambda letter: letter[1].upper(), field.removesuffix("_"))


class Plan:
    """Which component each field of a dataclass stands for. Reading, writing and keys all go by it."""

    def __init__(self, kind: type, components: Collection[str]) -> None:
        self.fields = dataclasses.fields(kind)
        self.components = {field.name: component_for(field.name, components) for field in self.fields}
        named = set(self.components.values())
        if len(named) < len(self.fields):
            raise BadArgumentError(f"two fields of {kind.__name__} stand for one component")
        self.unknown = [each for each in self.components.values() if each not in components]
        self.lacking = [each for each in components if each not in named]


class Remembered:
    """Something for each of some objects, by their identity, for as long as they live. It takes no lock.

    It is not in the objects, where `vars` and `pickle` would meet it, and where a class with slots has no room.
    """

    def __init__(self) -> None:
        self._weak: dict[int, tuple[Any, Any]] = {}
        self._strong: dict[int, tuple[Any, Any]] = {}
        self._sweep_at = _MIN_SWEPT

    def put(self, instance: Any, what: Any) -> None:
        key = id(instance)
        if type(instance).__weakrefoffset__:
            self._weak[key] = (weakref.ref(instance, partial(self._weak.pop, key)), what)
            return
        self._strong[key] = (instance, what)
        if len(self._strong) >= self._sweep_at:
            self._sweep()

    def get(self, instance: Any) -> Any:
        found = self._weak.get(id(instance)) or self._strong.get(id(instance))
        return found and found[1]

    def _sweep(self) -> None:
        """A class with slots may allow no weak reference, so its instances are kept until nothing else has them."""
        unused = _references_to((object(), None))
        for key, entry in self._strong.copy().items():
            if _references_to(entry) == unused:
                self._strong.pop(key, None)
        self._sweep_at = max(_MIN_SWEPT, 2 * len(self._strong))


def _references_to(entry: tuple[Any, Any]) -> int:
    return sys.getrefcount(entry[0])


@dataclasses.dataclass(slots=True)
class Rest:
    """The components that an instance was read with, and that its class has no field for."""

    json: dict[str, Any]
    as_in_dict: Callable[[dict[str, Any]], dict[str, Any]]
    as_instance: Callable[[dict[str, Any]], Any]
    marshalled: bytes
    """All of its JSON, as it was read."""
    read_at: int = dataclasses.field(default_factory=itertools.count().__next__)
    source: Any = None
    """For a map's value, what stands for that map."""
    key: Any = None
    is_changed: bool = False
    """Whether it has been put there with a change. It stands for a copy from then on, even if that is changed back."""

    def as_read(self) -> dict[str, Any]:
        json: dict[str, Any] = marshal.loads(self.marshalled)
        return json


lacking = Remembered()
"""The `Rest` of each instance that has one."""
