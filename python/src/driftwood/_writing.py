"""Python's values as the gateway's JSON, by the types that the heap has declared for their places."""

import contextlib
import dataclasses
import typing
from collections.abc import Callable, Collection, Iterable, Mapping
from functools import partial
from itertools import chain, repeat
from typing import Any

from . import _simple
from ._classes import ANY, TYPE, Plan, component_for, heap_name, hints_in, is_name_of, lacking, records_in
from ._declarations import Declarations, Type
from ._handles import Handle
from ._simple import ALWAYS_PLAIN, Convert, Mistake, expected
from .errors import BadArgumentError

CARRIED = "@carried"
KNOWS = "@knows"
READ_AT = "@readAt"
READ_AS = "@readAs"
_MAX_SHOWN_CHARS = 60
_ARRAYS = (list, tuple, set, frozenset)


class Writers:
    """Those of one heap or view. A value that is not of its type is a `BadArgumentError`, which says where it is."""

    def __init__(self, declared: Declarations) -> None:
        self._declared = declared

    def record(self, what: str, value: Any) -> Any:
        return self._checked(what, partial(self._record, ANY, ()), value)

    def entry(self, place: str, hint: Any) -> Callable[[str, Any], Any]:
        """For a map's values, which may be given by their handles."""
        write_record = partial(self._record, place, tuple(records_in(hint)))

        def write(what: str, value: Any) -> Any:
            if isinstance(value, Handle):
                return self._declared.link.number_of(value)
            return self._checked(what, write_record, value)

        return write

    def value(self, what: str, of: Type, value: Any) -> Any:
        return self._checked(what, self._writer(of), value)

    def key(self, of: Type) -> Convert:
        return partial(self._checked, "key", self._writer(of))

    def _checked(self, what: str, write: Convert, value: Any, may_read_again: bool = True) -> Any:
        try:
            return write(value)
        except Mistake as mistake:
            if not (mistake.may_be_news and may_read_again):
                raise BadArgumentError(f"{what}{mistake.path}: {mistake}") from None
        except RecursionError:
            raise BadArgumentError(f"{what} is nested too deeply, or holds itself") from None
        self._declared.read_again()
        return self._checked(what, write, value, False)

    def _writer(self, of: Type, hint: Any = None) -> Convert:
        hints = [hint] if of["form"] == "OPTIONAL" else hints_in(hint)[1:]
        held = list(map(self._writer, of["arguments"], chain(hints, repeat(None))))
        match of["form"]:
            case "SIMPLE":
                return _simple.WRITERS[of["name"]]
            case "ENUM":
                return _simple.write_constant
            case "HANDLE":
                return self._handle
            case "RECORD" | "SEALED":
                classes = records_in(hint)
                has_choice = classes and len(self._declared.records_for(of["name"])) > 1
                return partial(self._record, of["name"], tuple(classes) if has_choice else ())
            case "OPTIONAL":
                return held[0]
            case "KEY_RECORD":
                return partial(_key_record, dict(zip(of["parts"], held, strict=True)))
            case "MAP":
                return partial(_entries, partial(_pair, held[0], _saying_how_read(held[1], of)))
            case _:
                return partial(_elements, _saying_how_read(held[0], of))

    def _handle(self, value: Any) -> Any:
        if value is not None and not isinstance(value, Handle):
            raise expected("a handle", value)
        return value and self._declared.link.number_of(value)

    def _record(self, place: str, classes: tuple[type, ...], value: Any) -> Any:
        """`classes` are those that the program has named for the place."""
        kind = type(value)
        if kind is not dict and dataclasses.is_dataclass(kind):
            return self._declared.once(self._of_instances, place, classes, kind)(value)
        if kind is dict or isinstance(value, Mapping):
            word = value.get(TYPE)
            if not isinstance(word, str) and TYPE in value:
                raise expected("a record's name", word)
            return self._declared.once(self._of_dicts, place, word)(value)
        if value is not None:
            raise expected("a dataclass or a dict", value)
        return None

    def _named(self, place: str, word: str) -> str:
        choices = self._declared.records_for(place)
        meant = [word] if word in choices else [each for each in choices if is_name_of(word, each)]
        if len(meant) > 1:
            raise Mistake(f"{_shown(word)} may be {' or '.join(meant)}")
        if not meant:
            raise _unknown(f"no record called {_shown(word)} can be here", choices)
        return meant[0]

    def _components(self, record: str, hints: dict[str, Any]) -> dict[str, Convert]:
        return {name: self._writer(of, hints.get(name)) for name, of in self._declared.records[record].items()}

    def _of_instances(self, place: str, classes: tuple[type, ...], kind: type) -> Convert:
        record = self._named(place, heap_name(kind))
        fields = self._declared.plan(record, kind).components.items()
        hints: dict[str, Any] = {}
        with contextlib.suppress(NameError):  # A class that is only written may name local ones in quotes.
            annotations = typing.get_type_hints(kind)
            hints = {name: annotations[field] for field, name in fields}
        writers = self._components(record, hints)
        marks = {TYPE: record} | ({KNOWS: self._known(place, (*classes, kind))} if classes else {})

        def write(instance: Any) -> Any:
            members = {name: getattr(instance, field) for field, name in fields}
            rest = lacking.get(instance)
            if rest is None:
                return _members(writers, record, "component", members) | marks
            whole = _members(writers, record, "component", rest.as_in_dict(rest.json) | members)
            return whole | marks | {CARRIED: list(rest.json), READ_AT: rest.read_at}

        return write

    def _known(self, place: str, classes: tuple[type, ...]) -> dict[str, list[str]]:
        """As in Java, an instance may take the place of another record only if the program knows all of that."""
        return {
            record: list(Plan(kind, self._declared.records[record]).components.values())
            for record in self._declared.records_for(place)
            for kind in classes
            if is_name_of(heap_name(kind), record)
        }

    def _of_dicts(self, place: str, word: str | None) -> Convert:
        """One that has no name is of the record that it replaces, which only the gateway will know."""
        records = self._declared.records_for(place) if word is None else [self._named(place, word)]
        types: dict[str, list[Type]] = {}
        for record in records:
            for name, of in self._declared.records[record].items():
                if of not in types.setdefault(name, []):
                    types[name].append(of)
        choices = {name: list(map(self._writer, each)) for name, each in types.items()}
        writers = {name: each[0] if len(each) == 1 else partial(_agreed, each) for name, each in choices.items()}
        return partial(_members, writers | {TYPE: _simple.WRITERS["String"]}, " or ".join(records), "component")


def is_same(one: Any, other: Any) -> bool:
    """Of two values that have been written, whenever they were read."""
    if type(one) is dict and type(other) is dict:
        return one.keys() == other.keys() and all(is_same(one[name], other[name]) for name in one if name != READ_AT)
    if type(one) is list and type(other) is list:
        return len(one) == len(other) and all(map(is_same, one, other))
    return bool(one == other)


def _saying_how_read(write: Convert, collection: Type) -> Convert:
    """An element has no name, so one that has been changed is known only by what it was."""
    if collection["arguments"][-1]["form"] not in ("RECORD", "SEALED", "OPTIONAL"):
        return write

    def write_element(value: Any) -> Any:
        written = write(value)
        if rest := lacking.get(value):
            written[READ_AS] = write(rest.as_in_dict(rest.as_read()) | {TYPE: written[TYPE]})
        return written

    return write_element


def _members(writers: dict[str, Convert], owner: str, member: str, value: Mapping[Any, Any]) -> dict[str, Any]:
    if not writers.keys() >= value.keys():
        name = next(each for each in value if each not in writers)
        raise _unknown(f"{owner} has no {member} called {_shown(name)}", [each for each in writers if each != TYPE])
    members = dict(value)
    try:
        for name, each in members.items():
            if type(each) not in ALWAYS_PLAIN:
                members[name] = writers[name](each)
    except Mistake as mistake:
        mistake.inside(name)
        raise
    return members


def _agreed(writers: list[Convert], value: Any) -> Any:
    """For a component that several records have, with different types."""
    with contextlib.suppress(Mistake):
        first, *others = (write(value) for write in writers)
        if all(each is first or each == first for each in others):
            return first
    raise Mistake(f'its type depends on the record, so name that with a member "{TYPE}"')


def _each(write: Convert, values: Iterable[Any]) -> list[Any]:
    written: list[Any] = []
    try:
        for value in values:
            written.append(write(value))
    except Mistake as mistake:
        mistake.inside(len(written))
        raise
    return written


def _elements(write: Convert, value: Any) -> Any:
    if isinstance(value, _ARRAYS):
        return _each(write, value)
    if value is not None:
        raise expected("a list or a set", value)
    return None


def _entries(write_pair: Convert, value: Any) -> Any:
    if isinstance(value, Mapping):
        return _each(write_pair, value.items())
    if value is not None and not isinstance(value, _ARRAYS):
        raise expected("a dict, or a list of pairs", value)
    return _elements(write_pair, value)


def _pair(write_key: Convert, write_value: Convert, pair: Any) -> list[Any]:
    if not isinstance(pair, list | tuple) or len(pair) != 2:
        raise expected("a pair of a key and a value", pair)
    return [write_key(pair[0]), write_value(pair[1])]


def _key_record(parts: dict[str, Convert], key: Any) -> Any:
    """Whatever has names for its parts goes by those. A bound may have only the first parts, or be the first alone."""
    if dataclasses.is_dataclass(type(key)):
        key = {name: getattr(key, field) for field, name in Plan(type(key), parts).components.items()}
    elif not isinstance(key, Mapping):
        given = key if isinstance(key, list | tuple) else [key]
        if len(given) > len(parts):
            raise Mistake(f"its parts are {', '.join(parts)}, but it has {len(given)}")
        key = dict(zip(_names_in(given, parts), given, strict=False))
    return _members(parts, "it", "part", key)


def _names_in(given: Any, parts: Collection[str]) -> Collection[str]:
    """A NamedTuple is as any other tuple, unless one of its names is that of another part."""
    own = [component_for(field, parts) for field in getattr(given, "_fields", ())]
    return own if any(name != part and name in parts for name, part in zip(own, parts, strict=False)) else parts


def _unknown(what: str, choices: Collection[str]) -> Mistake:
    return Mistake(f"{what}, only {', '.join(choices) or 'none'}", may_be_news=True)


def _shown(name: Any) -> str:
    return ascii(name[:_MAX_SHOWN_CHARS]) if isinstance(name, str) else f"by a {type(name).__name__}"
