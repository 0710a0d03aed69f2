"""Python's values to and from the gateway's JSON.

A value is written by what it is, and the gateway checks that against the heap's declarations. It is read by those
declarations, and by the annotations of the dataclass that was asked for, if one was.
"""

import base64
import dataclasses
import enum
import math
import numbers
import re
import typing
from collections.abc import Callable, Iterable, Mapping
from datetime import date, time, timedelta
from decimal import Decimal
from itertools import repeat
from operator import itemgetter
from types import UnionType
from typing import Any
from uuid import UUID
from zoneinfo import ZoneInfo

from . import _times
from ._gateway import Types, unchanged
from ._handles import Handle, Link
from .errors import BadArgumentError, DeclarationError, WrongTypeError

TYPE = "@type"
ANY = "java.lang.Object"

Reader = Callable[[Any], Any]
"""It is never given None."""

ListReader = Callable[[list[Any]], list[Any]]

_MAX_DEPTH = 130
_AS_THEY_ARE = frozenset({str, bool, type(None)})


def _big_integer(text: str) -> int | Decimal:
    # A later program may have widened it.
    number = Decimal(text)
    return int(number) if number == number.to_integral_value() else number


_SIMPLE: dict[str, Reader] = {
    **dict.fromkeys(("double", "Double", "float", "Float"), float),
    "BigDecimal": Decimal,
    "BigInteger": _big_integer,
    "byte[]": base64.b64decode,
    "UUID": UUID,
    **_times.READERS,
}


def heap_name(record: type) -> str:
    """What the heap calls a dataclass's record, or the end of that."""
    name: str = getattr(record, "heap_name", record.__name__)
    return name


def _is_name_of(word: str, record: str) -> bool:
    return record == word or record.endswith(("." + word, "$" + word))


def choices_in(hint: Any) -> tuple[Any, ...]:
    """The members of a union, or else the one."""
    return typing.get_args(hint) if typing.get_origin(hint) in (UnionType, typing.Union) else (hint,)


def records_in(hint: Any) -> list[type]:
    return [each for each in choices_in(hint) if isinstance(each, type) and dataclasses.is_dataclass(each)]


def check_is_record(hint: Any) -> None:
    if hint is not dict and len(records_in(hint)) < len(choices_in(hint)):
        raise BadArgumentError(f"a record is read as a dict, a dataclass or a union of those, and not as {hint!r}")


def _component_for(field: str, components: Iterable[str]) -> str:
    """`booked_slots` stands for `bookedSlots` and `from_` for `from`, unless the heap has just that name."""
    if field in components:
        return field
    return re.sub(r"(?<=[^_])_([^_])", lambda letter: letter[1].upper(), field.removesuffix("_"))


class Values:
    """Reads and writes the values of one heap or view."""

    def __init__(self, link: Link) -> None:
        self.link = link
        self._types: Types = {}
        self._plans: dict[tuple[str, Any], ListReader] = {}
        self._members: dict[type, list[tuple[str, str]]] = {}

    def _current(self) -> Types:
        types = self.link.gateway.types[self.link.number]
        if types is not self._types:
            self._plans, self._members, self._types = {}, {}, types
        return types

    def _read_again(self) -> Types:
        self.link.gateway.call("readTypes", {"heap": self.link.number})
        return self._current()

    def component_for(self, field: str) -> str:
        """For a field that is named by itself, of whichever record."""
        if "_" not in field:
            return field
        return _component_for(field, [each for components in self._current().values() for each in components])

    def write(self, value: Any, depth: int = 0) -> Any:
        kind = type(value)
        if kind in _AS_THEY_ARE or (kind is int and value.bit_length() < 64):
            return value
        if depth > _MAX_DEPTH:
            raise BadArgumentError("the value is nested too deeply, or holds itself")
        if kind is list or kind is tuple or isinstance(value, list | tuple | set | frozenset):
            return [self.write(each, depth + 1) for each in value]
        if kind is dict or isinstance(value, Mapping):
            if all(type(key) is str for key in value):
                return {key: self.write(each, depth + 1) for key, each in value.items()}
            return [self.write(pair, depth) for pair in value.items()]
        if dataclasses.is_dataclass(kind):
            members = {name: self.write(getattr(value, field), depth + 1) for field, name in self._members_of(kind)}
            members[TYPE] = heap_name(kind)
            return members
        return self._write_simple(value)

    def _write_simple(self, value: Any) -> Any:
        if isinstance(value, Handle):
            return self.link.number_of(value)
        if isinstance(value, enum.Enum):
            return value.name
        if isinstance(value, numbers.Integral):
            # As a decimal, since Python won't print a very long int.
            return int(value) if int(value).bit_length() < 64 else str(Decimal(int(value)))
        if isinstance(value, numbers.Real):
            return float(value) if math.isfinite(value) else str(Decimal(float(value)))
        if isinstance(value, bytes | bytearray | memoryview):
            return {"@bytes": base64.b64encode(value).decode()}
        if isinstance(value, date | time | timedelta):
            return _times.text_of(value)
        if isinstance(value, str | Decimal | UUID | ZoneInfo):
            return str(value)
        raise BadArgumentError(f"the heap can't store a {type(value).__name__}")

    def write_key(self, key: Any) -> Any:
        """One that is a record has no name."""
        if dataclasses.is_dataclass(type(key)):
            key = tuple(getattr(key, field.name) for field in dataclasses.fields(key))
        return [self.write_key(part) for part in key] if isinstance(key, tuple) else self.write(key)

    def _members_of(self, record: type) -> list[tuple[str, str]]:
        types = self._current()
        members = self._members.get(record)
        if members is None:
            word = heap_name(record)
            known = {each for name, components in types.items() if _is_name_of(word, name) for each in components}
            members = [(field.name, _component_for(field.name, known)) for field in dataclasses.fields(record)]
            self._members[record] = members
        return members

    def record_reader(self, place: str, hint: Any) -> Reader:
        """For a place in which that record goes without its name."""
        return lambda members: self._plan(members.get(TYPE, place), hint)([members])[0]

    def records_reader(self, place: str, hint: Any) -> ListReader:
        """The same for many. If they are all alike it goes a component at a time, which leaves most loops to C."""
        read = keeping_none(self.record_reader(place, hint))

        def read_all(records: list[Any]) -> list[Any]:
            if not records or None in records:
                return list(map(read, records))
            names = set(map(dict.get, records, repeat(TYPE), repeat(place)))
            return self._plan(names.pop(), hint)(records) if len(names) == 1 else list(map(read, records))

        return read_all

    def _plan(self, name: str, hint: Any) -> ListReader:
        components = self._current()[name]
        plan = self._plans.get((name, hint))
        if plan is None:
            classes = records_in(hint)
            record = next((each for each in classes if _is_name_of(heap_name(each), name)), None)
            if classes and record is None:
                raise WrongTypeError(
                    f"expected a {' or a '.join(map(heap_name, classes))}, but found a {name}."
                    " If that is the same record, give the class a `heap_name`"
                )
            plans = self._plans
            if record is None:
                plan = _converting({each: self.reader(of, Any) for each, of in components.items()})
            else:
                plan = self._constructing(name, record)
            plans[name, hint] = plan
        return plan

    def _constructing(self, name: str, record: type) -> ListReader:
        components = self._current()[name]
        fields = [field for field in dataclasses.fields(record) if field.init]
        if any(_component_for(field.name, components) not in components for field in fields):
            components = self._read_again()[name]
        members = {field.name: _component_for(field.name, components) for field in fields}
        hints = typing.get_type_hints(record)
        convert = _converting(
            {each: self.reader(components[each], hints[field]) for field, each in members.items() if each in components}
        )
        required = {field.name for field in fields if field.default is field.default_factory}
        columns = [itemgetter(each) for each in members.values()]
        is_positional = bool(fields) and not any(field.kw_only for field in fields)

        def by_names(given: dict[str, Any]) -> Any:
            arguments = {field: given[each] for field, each in members.items() if each in given}
            if not required <= arguments.keys():
                raise DeclarationError(
                    f"{record.__name__} has {', '.join(sorted(required - arguments.keys()))},"
                    f" but the heap's {name} has only {', '.join(components)}"
                )
            return record(**arguments)

        wanted = frozenset(members.values())

        def construct(records: list[Any]) -> list[Any]:
            convert(records)
            # If the declarations grew meanwhile, the later ones have more.
            if is_positional and wanted <= records[0].keys():
                return list(map(record, *[map(column, records) for column in columns]))
            return list(map(by_names, records))

        return construct

    def reader(self, of: dict[str, Any], hint: Any) -> Reader | None:
        """None if JSON has it as it should be."""
        match of["form"]:
            case "SIMPLE":
                return _SIMPLE.get(of["name"])
            case "ENUM":
                return _enum_reader(hint)
            case "HANDLE":
                return self.link.handle
            case "RECORD" | "SEALED":
                return self.record_reader(of["name"], hint)
            case "OPTIONAL":
                return self.reader(of["arguments"][0], hint)
            case "KEY_RECORD":
                parts = [keeping_none(self.reader(part, Any)) for part in of["arguments"]]
                return lambda key: tuple(read(part) for read, part in zip(parts, key.values(), strict=True))
            case _:
                return self._collection_reader(of, hint)

    def _collection_reader(self, of: dict[str, Any], hint: Any) -> Reader | None:
        generic = next((each for each in choices_in(hint) if typing.get_origin(each)), None)
        wanted = typing.get_origin(generic)
        hints = (*typing.get_args(generic), Any, Any)
        first = self.reader(of["arguments"][0], hints[0])
        read = keeping_none(first)
        if of["form"] == "MAP":
            read_value = keeping_none(self.reader(of["arguments"][1], hints[1]))
            return lambda entries: _hashed(
                dict,
                [
                    (read(key), read_value(each))
                    for key, each in (entries.items() if type(entries) is dict else entries)
                ],
            )
        if wanted is tuple:
            return lambda elements: tuple(map(read, elements))
        if of["form"] == "SET" and wanted is not list:
            return lambda elements: _hashed(frozenset if wanted is frozenset else set, list(map(read, elements)))
        if of["arguments"][0]["form"] in ("RECORD", "SEALED"):
            return self.records_reader(of["arguments"][0]["name"], hints[0])
        return None if first is None else lambda elements: list(map(read, elements))


def _converting(readers: dict[str, Reader | None]) -> ListReader:
    """It changes the dicts in place."""
    needed = [(name, read) for name, read in readers.items() if read is not None]

    def convert(records: list[Any]) -> list[Any]:
        for name, read in needed:
            for members in records:
                value = members.get(name)
                if value is not None and type(value) is not float:
                    members[name] = read(value)
        return records

    return convert


def keeping_none(read: Reader | None) -> Callable[[Any], Any]:
    return unchanged if read is None else lambda value: None if value is None else read(value)


def _hashed(collect: Callable[[list[Any]], Any], elements: list[Any]) -> Any:
    """It stays a list if Python can't hash the elements, or would take two for one, as it would 1.0 and 1.00."""
    try:
        collected = collect(elements)
    except TypeError:
        return elements
    return collected if len(collected) == len(elements) else elements


def _enum_reader(hint: Any) -> Reader | None:
    wanted = next((each for each in choices_in(hint) if isinstance(each, enum.EnumType)), None)
    if wanted is None:
        return None
    constants: dict[str, Any] = dict(wanted.__members__)

    def read(name: str) -> Any:
        if name not in constants:
            raise WrongTypeError(f"it holds {name}, which this program's {wanted.__name__} lacks")
        return constants[name]

    return read
