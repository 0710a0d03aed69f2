"""Maps, with their scans and searches."""

import weakref
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from dataclasses import dataclass
from itertools import repeat
from typing import Any, Generic, NamedTuple, Self, TypeVar

from . import _times
from ._classes import check_is_record, lacking
from ._gateway import unchanged
from ._handles import Handle
from ._iterators import Unbroken
from ._reading import keeping_none
from ._scopes import Context, Scope, Transaction
from ._simple import is_plain
from ._values import Values
from ._writing import is_same
from .errors import BadArgumentError, ClosedError

V = TypeVar("V")


class Entry(NamedTuple, Generic[V]):
    key: Any
    value: V
    handle: Handle
    """The value's object."""


class Change(NamedTuple, Generic[V]):
    key: Any
    before: V | None
    """None if the key has been added."""
    after: V | None
    """None if it has been removed."""


@dataclass(frozen=True, kw_only=True)
class Range:
    """The keys that meet every condition that is given. A bound of a record may be a tuple of its first parts."""

    at_least: Any = None
    above: Any = None
    at_most: Any = None
    below: Any = None
    prefix: str | None = None
    descending: bool = False


class _Opened:
    """A map as one gateway has it."""

    def __init__(self, values: Values, wire: dict[str, Any], where: str | Handle, record: Any) -> None:
        self.values = values
        self.gateway = values.link.gateway
        self.number: int = wire["map"]
        weakref.finalize(self, self.gateway.close, self.number)
        self.key = values.read.key(wire["keyType"])
        self.many = values.read.records(wire["valueType"], record)
        self.value = keeping_none(values.read.record(wire["valueType"], record))
        self.write_key = values.write.key(wire["keyType"])
        self._write = values.write.entry(wire["valueType"], record)
        self._source = (values.link.cluster, where)
        self._has_classes = record is not dict

    def were_read(self, keys: Iterable[Any], values: Iterable[Any]) -> None:
        if self._has_classes:
            for key, value in zip(keys, values, strict=True):
                if rest := lacking.get(value):
                    rest.source, rest.key = self._source, key

    def write(self, what: str, key: Any, value: Any) -> Any:
        """An instance that is changed and put back stands for the copy that Java would construct, and so inherits."""
        written, rest = self._write(what, value), lacking.get(value)
        if rest and rest.source == self._source and self.write_key(rest.key) == self.write_key(key):
            if not rest.is_changed:
                rest.is_changed = not is_same(written, self._write(what, rest.as_instance(rest.as_read())))
            written["@putBack"] = "changed" if rest.is_changed else "unchanged"
        return written

    def entries(self, rows: list[Any]) -> list[Entry[Any]]:
        if not rows:
            return []
        keys, handles, values = zip(*rows, strict=True)
        columns = (
            keys if self.key is unchanged else list(map(self.key, keys)),
            self.many(list(values)),
            map(self.values.link.handle, handles),
        )
        self.were_read(*columns[:2])
        return list(map(tuple.__new__, repeat(Entry), zip(*columns, strict=True)))


class HeapMap(Generic[V]):
    """A map that a Java program has made. Open it once, with `Heap.map` or `View.map`, and share it among threads.

    A key that is a record is a tuple. With a scope, a call on one key is linearizable. With a transaction, each call
    is a part of it.
    """

    def __init__(self, current: Callable[[], Values], where: str | Handle, record: Any) -> None:
        check_is_record(record)
        self._current = current
        self._where = where
        self._record = record
        self._is_closed = False
        self._opened = self._open(current())

    def _open(self, values: Values) -> _Opened:
        link = values.link
        where = {"name": self._where} if isinstance(self._where, str) else {"handle": link.number_of(self._where)}
        wire = link.gateway.call("map.open", {"heap": link.number, **where})
        if wire is None:
            raise BadArgumentError(f"there is no root {self._where!r}. A Java program makes a map, by opening it")
        return _Opened(values, wire, self._where, self._record)

    def _for(self, context: Context) -> _Opened:
        if not isinstance(context, Context):
            raise BadArgumentError(f"a map's call takes a scope or a transaction first, and not {context!r}")
        return self._in(context._values)

    def _in(self, values: Values) -> _Opened:
        """A named map outlives a gateway, and is opened again in the next."""
        if self._is_closed:
            raise ClosedError("the map has been closed")
        opened = self._opened
        if opened.gateway is values.link.gateway:
            return opened
        if not values.link.gateway.is_running():
            raise values.link.gateway.ended()
        if values is not self._current():
            raise BadArgumentError("the map and the scope are not of the same heap or view")
        opened = self._opened = self._open(values)
        return opened

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._is_closed = True
        self._opened.gateway.close(self._opened.number)

    def get(self, context: Context, key: Any) -> V | None:
        """A copy of the key's value, or None if it has none."""
        opened = self._for(context)
        value: V | None = opened.value(context._call("map.get", map=opened.number, key=opened.write_key(key)))
        opened.were_read((key,), (value,))
        return value

    def get_all(self, context: Context, keys: Iterable[Any]) -> dict[Any, V]:
        """The values of those keys that have one, in about the time that one takes."""
        opened, asked = self._for(context), list(keys)
        written = list(map(opened.write_key, asked))
        found = opened.many(context._call("map.getAll", map=opened.number, keys=written))
        opened.were_read(asked, found)
        if len(set(asked)) < len(asked):
            asked = _told_apart(asked, written, found)
        return {key: value for key, value in zip(asked, found, strict=True) if value is not None}

    def handle(self, context: Context, key: Any) -> Handle | None:
        """The value's object, without reading it."""
        opened = self._for(context)
        found = context._call("map.handle", map=opened.number, key=opened.write_key(key))
        return context._link.handle_or_none(found)

    def size(self, context: Context) -> int:
        """It reads every key."""
        count: int = context._call("map.size", map=self._for(context).number)
        return count

    def put(self, context: Scope | Transaction, key: Any, value: V | Mapping[str, Any] | Handle) -> Handle | None:
        """Makes a new object of the value, and gives the one that it replaces. What the value leaves out is kept."""
        return self._displace(context, "map.put", key, value=self._for(context).write("value", key, value))

    def put_if_absent(
        self, context: Scope | Transaction, key: Any, value: V | Mapping[str, Any] | Handle
    ) -> Handle | None:
        """Gives the object that was there, or None if this one went in."""
        return self._displace(
            context, "map.put", key, value=self._for(context).write("value", key, value), ifAbsent=True
        )

    def remove(self, context: Scope | Transaction, key: Any) -> Handle | None:
        """Gives the object that was there."""
        return self._displace(context, "map.remove", key)

    def _displace(self, context: Context, method: str, key: Any, **params: Any) -> Handle | None:
        opened = self._for(context)
        old: Handle | None = context._write(
            method, context._link.handle_or_none, map=opened.number, key=opened.write_key(key), **params
        )
        return old

    def put_all(self, context: Scope | Transaction, entries: Mapping[Any, V | Mapping[str, Any]]) -> None:
        """In a scope each entry is a put of its own, so a failure may be a `PartlyDoneError`."""
        opened = self._for(context)
        keys = list(map(opened.write_key, entries))
        values = [opened.write(str(wire), *entry) for wire, entry in zip(keys, entries.items(), strict=True)]
        context._write("map.putAll", map=opened.number, keys=keys, values=values)

    def expect(self, tx: Transaction, key: Any, handle: Handle | None) -> None:
        """At the commit the key must point to this object, or for None be absent."""
        opened = self._for(tx)
        tx._call("map.expect", map=opened.number, key=opened.write_key(key), handle=tx._optional(handle))

    def scan(self, context: Context, keys: Range | None = None, *, limit: int | None = None) -> Iterator[Entry[V]]:
        """The entries, or a range of a sorted map's. The context holds every handle: for a huge map, `visit` it."""
        return self._search(context, "map.scan", keys or Range(), limit=limit)

    def find(self, context: Context, index: str, key: Any, *, limit: int | None = None) -> Iterator[Entry[V]]:
        """The entries that have this key in an index, or any key in this `Range`."""
        if key is None:
            raise BadArgumentError("no index has None for a key. For all of its keys, give Range()")
        keys = key if isinstance(key, Range) else Range(at_least=key, at_most=key)
        return self._search(context, "map.find", keys, index=index, limit=limit)

    def _search(self, context: Context, method: str, keys: Range, **params: Any) -> Iterator[Entry[V]]:
        opened = self._for(context)
        bounds = {"atLeast": keys.at_least, "above": keys.above, "atMost": keys.at_most, "below": keys.below}
        write = opened.write_key
        if "index" in params and not all(map(is_plain, bounds.values())):
            write = opened.values.write.key(context._call("map.indexType", map=opened.number, index=params["index"]))
        params.update({name: bound if is_plain(bound) else write(bound) for name, bound in bounds.items()})
        first = context._call(method, map=opened.number, prefix=keys.prefix, descending=keys.descending, **params)
        # A transaction depends on all that it has read, and its body may end at any row.
        return Unbroken(_pages(opened, first, opened.entries, None if isinstance(context, Scope) else context))

    def visit(self) -> Iterator[Entry[V]]:
        """Every entry of a map of any size. An entry's handles last only until the next is asked for."""
        return Unbroken(self._visit())

    def _visit(self) -> Generator[list[Entry[V]], None, None]:
        opened = self._in(self._current())
        yield from _pages(opened, opened.gateway.call("map.visit", {"map": opened.number}), opened.entries)

    def changes(self, since: "HeapMap[V] | None") -> Iterator[Change[V]]:
        """For a view's map: each key whose value differs from that in an earlier view's. With None, all are new."""
        return Unbroken(self._changes(since))

    def _changes(self, since: "HeapMap[V] | None") -> Generator[list[Change[V]], None, None]:
        now = self._in(self._current())
        then = now if since is None else since._in(since._current())
        if then.gateway is not now.gateway:
            raise BadArgumentError("the two views are of different connections")

        def changes(rows: list[Any]) -> list[Change[V]]:
            return [Change(now.key(key), then.value(before), now.value(after)) for key, before, after in rows]

        first = now.gateway.call("map.changes", {"map": now.number, "since": None if since is None else then.number})
        yield from _pages(now, first, changes)


def _told_apart(keys: list[Any], written: list[Any], found: list[Any]) -> list[Any]:
    """Python takes some of these keys for one, and the heap may not."""
    keys = list(map(_times.as_key, keys))
    firsts: dict[Any, int] = {}
    for at, key in enumerate(keys):
        first = firsts.setdefault(key, at)
        # By their text, since 0.0 equals -0.0.
        if repr(written[first]) != repr(written[at]) and found[first] != found[at]:
            raise BadArgumentError(
                f"the map has {written[first]} and {written[at]} as two keys, but a dict would take them for one."
                " Give times in UTC, or ask for them apart"
            )
    return keys


def _pages(
    opened: _Opened, page: dict[str, Any], read: Callable[[list[Any]], list[V]], attempt: Context | None = None
) -> Generator[list[V], None, None]:
    """Outside an attempt, it asks for the next page before it reads this one."""
    gateway = opened.gateway
    cursor = page.get("cursor")
    try:
        while "cursor" in page and not page.get("last"):
            asked = None if attempt else gateway.send("next", {"cursor": cursor})
            yield read(page["rows"])
            if "page" in page:
                gateway.close(page["page"])
            if attempt:
                page = attempt._call("next", cursor=cursor)
            elif asked is not None:
                page = gateway.wait(asked)
        yield read(page["rows"])
    finally:
        if cursor is not None:
            gateway.close(cursor)
