"""The gateway's JSON as Python's values, by the heap's declarations, and by the annotations of any dataclass."""

import copy
import enum
import inspect
import marshal
import typing
from collections.abc import Callable
from itertools import repeat
from operator import itemgetter
from typing import Any

from . import _simple, _times
from ._classes import TYPE, Plan, Rest, choices_in, heap_name, hints_in, is_name_of, lacking, records_in
from ._declarations import Declarations, Type
from ._gateway import unchanged
from .errors import DeclarationError, WrongTypeError

Reader = Callable[[Any], Any]
"""It is never given None."""

ListReader = Callable[[list[Any]], list[Any]]


class Readers:
    """Those of one heap or view. They change the JSON that they are given."""

    def __init__(self, declared: Declarations) -> None:
        self._declared = declared

    def record(self, place: str, hint: Any) -> Reader:
        """For a place in which that record goes without its name."""
        return lambda members: self._alike(members.get(TYPE, place), hint)([members])[0]

    def records(self, place: str, hint: Any) -> ListReader:
        """The same for many. If they are all alike it goes a component at a time, which leaves most loops to C."""
        read = keeping_none(self.record(place, hint))

        def read_all(records: list[Any]) -> list[Any]:
            if not records or None in records:
                return list(map(read, records))
            names = set(map(dict.get, records, repeat(TYPE), repeat(place)))
            return self._alike(names.pop(), hint)(records) if len(names) == 1 else list(map(read, records))

        return read_all

    def _alike(self, name: str, hint: Any) -> ListReader:
        return self._declared.once(self._make, name, hint)

    def _make(self, name: str, hint: Any) -> ListReader:
        classes = records_in(hint)
        if not classes:
            return _converting({each: self.value(of, Any) for each, of in self._declared.records[name].items()})
        for kind in classes:
            if is_name_of(heap_name(kind), name):
                return self._instances(name, kind)
        raise WrongTypeError(
            f"expected a {' or a '.join(map(heap_name, classes))}, but found a {name}."
            " If that is the same record, give the class a `heap_name`"
        )

    def _instances(self, name: str, kind: type) -> ListReader:
        plan = self._declared.plan(name, kind)
        types, hints = self._declared.records[name], typing.get_type_hints(kind)
        convert = _converting(
            {each: self.value(types[each], hints[field]) for field, each in plan.components.items() if each in types}
        )
        construct = _constructing(kind, plan, name)
        if not plan.lacking:
            return lambda records: construct(convert(records))

        def as_in_dict(rest: dict[str, Any]) -> Any:
            return self._alike(name, dict)([copy.deepcopy(rest)])[0]

        def remembering(records: list[Any]) -> list[Any]:
            copies = list(map(marshal.dumps, records))
            instances = construct(convert(records))
            for instance, members, copied in zip(instances, records, copies, strict=True):
                rest = {each: members[each] for each in plan.lacking if each in members}
                lacking.put(instance, Rest(rest, as_in_dict, as_instance, copied))
            return instances

        def as_instance(json: dict[str, Any]) -> Any:
            return remembering([json])[0]

        return remembering

    def key(self, of: Type) -> Reader:
        if of["form"] == "KEY_RECORD":
            parts = list(map(self.key, of["arguments"]))
            return lambda key: tuple(read(part) for read, part in zip(parts, key.values(), strict=True))
        read = self.value(of, Any) or unchanged
        return _times.reading_keys(read) if of["name"] in _times.READERS else read

    def value(self, of: Type, hint: Any) -> Reader | None:
        """None if JSON has it as it should be."""
        match of["form"]:
            case "SIMPLE":
                return _simple.READERS.get(of["name"])
            case "ENUM":
                return _enum_reader(hint)
            case "HANDLE":
                return self._declared.link.handle
            case "RECORD" | "SEALED":
                return self.record(of["name"], hint)
            case "OPTIONAL":
                return self.value(of["arguments"][0], hint)
            case _:
                return self._collection(of, hint)

    def _collection(self, of: Type, hint: Any) -> Reader | None:
        wanted, *hints = hints_in(hint)
        first = self.value(of["arguments"][0], hints[0])
        read = keeping_none(first)
        if of["form"] == "MAP":
            read_value = keeping_none(self.value(of["arguments"][1], hints[1]))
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
            return self.records(of["arguments"][0]["name"], hints[0])
        return None if first is None else lambda elements: list(map(read, elements))


def _constructing(kind: type, plan: Plan, name: str) -> ListReader:
    passed = {field.name: plan.components[field.name] for field in plan.fields if field.init}
    assigned = {field: each for field, each in plan.components.items() if field not in passed}
    required = {field.name for field in plan.fields if field.init and field.default is field.default_factory}

    def by_names(given: dict[str, Any]) -> Any:
        arguments = {field: given[each] for field, each in passed.items() if each in given}
        if not required <= arguments.keys():
            raise DeclarationError(
                f"{kind.__name__} has {', '.join(sorted(required - arguments.keys()))},"
                f" but the heap's {name} has only {', '.join(each for each in given if each != TYPE)}"
            )
        instance = kind(**arguments)
        for field, each in assigned.items():
            if each in given:
                object.__setattr__(instance, field, given[each])  # It may be frozen.
        return instance

    parameters = inspect.signature(kind).parameters.values()
    in_order = [each.name for each in parameters if each.kind is each.POSITIONAL_OR_KEYWORD]
    if assigned or not passed or in_order != list(passed):
        return lambda records: list(map(by_names, records))
    columns = [itemgetter(each) for each in passed.values()]
    wanted = frozenset(passed.values())

    def construct(records: list[Any]) -> list[Any]:
        # If the declarations grew meanwhile, the later ones have more.
        if wanted <= records[0].keys():
            return list(map(kind, *[map(column, records) for column in columns]))
        return list(map(by_names, records))

    return construct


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
