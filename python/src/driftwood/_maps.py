"""Maps, with their scans and searches."""

import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from itertools import repeat
from typing import Any, Generic, NamedTuple, Self, TypeVar

from ._gateway import unchanged
from ._handles import Handle
from ._scopes import Context, Scope, Transaction
from ._values import Values, check_is_record, keeping_none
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

    def __init__(self, values: Values, wire: dict[str, Any], record: Any) -> None:
        self.values = values
        self.gateway = values.link.gateway
        self.number: int = wire["map"]
        weakref.finalize(self, self.gateway.close, self.number)
        self.key = values.reader(wire["keyType"], Any) or unchanged
        self.many = values.records_reader(wire["valueType"], record)
        self.value = keeping_none(values.record_reader(wire["valueType"], record))

    def entries(self, rows: list[Any]) -> list[Entry[Any]]:
        if not rows:
            return []
        keys, handles, values = zip(*rows, strict=True)
        columns = (
            keys if self.key is unchanged else map(self.key, keys),
            self.many(list(values)),
            map(self.values.link.handle, handles),
        )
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
        return _Opened(values, wire, self._record)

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
        value: V | None = opened.value(context._call("map.get", map=opened.number, key=opened.values.write_key(key)))
        return value

    def get_all(self, context: Context, keys: Iterable[Any]) -> dict[Any, V]:
        """The values of those keys that have one, in about the time that one takes."""
        opened, asked = self._for(context), list(keys)
        found = context._call("map.getAll", map=opened.number, keys=list(map(opened.values.write_key, asked)))
        return {key: value for key, value in zip(asked, opened.many(found), strict=True) if value is not None}

    def handle(self, context: Context, key: Any) -> Handle | None:
        """The value's object, without reading it."""
        opened = self._for(context)
        found = context._call("map.handle", map=opened.number, key=opened.values.write_key(key))
        return context._link.handle_or_none(found)

    def size(self, context: Context) -> int:
        """It reads every key."""
        count: int = context._call("map.size", map=self._for(context).number)
        return count

    def put(self, context: Scope | Transaction, key: Any, value: V | Mapping[str, Any] | Handle) -> Handle | None:
        """Makes a new object of the value, and gives the one that it replaces. What the value leaves out is kept."""
        return self._displace(context, "map.put", key, value=self._for(context).values.write(value))

    def put_if_absent(
        self, context: Scope | Transaction, key: Any, value: V | Mapping[str, Any] | Handle
    ) -> Handle | None:
        """Gives the object that was there, or None if this one went in."""
        return self._displace(context, "map.put", key, value=self._for(context).values.write(value), ifAbsent=True)

    def remove(self, context: Scope | Transaction, key: Any) -> Handle | None:
        """Gives the object that was there."""
        return self._displace(context, "map.remove", key)

    def _displace(self, context: Context, method: str, key: Any, **params: Any) -> Handle | None:
        opened = self._for(context)
        old: Handle | None = context._write(
            method, context._link.handle_or_none, map=opened.number, key=opened.values.write_key(key), **params
        )
        return old

    def put_all(self, context: Scope | Transaction, entries: Mapping[Any, V | Mapping[str, Any]]) -> None:
        """In a scope each entry is a put of its own, so a failure may be a `PartlyDoneError`."""
        opened = self._for(context)
        keys = list(map(opened.values.write_key, entries))
        context._write("map.putAll", map=opened.number, keys=keys, values=opened.values.write(list(entries.values())))

    def expect(self, tx: Transaction, key: Any, handle: Handle | None) -> None:
        """At the commit the key must point to this object, or for None be absent."""
        opened = self._for(tx)
        tx._call("map.expect", map=opened.number, key=opened.values.write_key(key), handle=tx._optional(handle))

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
        bounds = map(opened.values.write_key, (keys.at_least, keys.above, keys.at_most, keys.below))
        params.update(zip(("atLeast", "above", "atMost", "below"), bounds, strict=True))
        first = context._call(method, map=opened.number, prefix=keys.prefix, descending=keys.descending, **params)
        # A transaction depends on all that it has read, and its body may end at any row.
        return _rows(opened, first, opened.entries, None if isinstance(context, Scope) else context)

    def visit(self) -> Iterator[Entry[V]]:
        """Every entry of a map of any size. An entry's handles last only until the next is asked for."""
        opened = self._in(self._current())
        yield from _rows(opened, opened.gateway.call("map.visit", {"map": opened.number}), opened.entries)

    def changes(self, since: "HeapMap[V] | None") -> Iterator[Change[V]]:
        """For a view's map: each key whose value differs from that in an earlier view's. With None, all are new."""
        now = self._in(self._current())
        then = now if since is None else since._in(since._current())
        if then.gateway is not now.gateway:
            raise BadArgumentError("the two views are of different connections")

        def changes(rows: list[Any]) -> list[Change[V]]:
            return [Change(now.key(key), then.value(before), now.value(after)) for key, before, after in rows]

        first = now.gateway.call("map.changes", {"map": now.number, "since": None if since is None else then.number})
        yield from _rows(now, first, changes)


def _rows(
    opened: _Opened, page: dict[str, Any], read: Callable[[list[Any]], list[V]], attempt: Context | None = None
) -> Iterator[V]:
    """Outside an attempt, it asks for the next page before it reads this one."""
    gateway = opened.gateway
    cursor = page.get("cursor")
    asked = None
    try:
        while "cursor" in page and not page.get("last"):
            asked = None if attempt else gateway.send("next", {"cursor": cursor})
            yield from read(page["rows"])
            if "page" in page:
                gateway.close(page["page"])
            request, asked = asked, None
            if attempt:
                page = attempt._call("next", cursor=cursor)
            elif request is not None:
                page = gateway.wait(request)
        yield from read(page["rows"])
    finally:
        if asked is not None:
            gateway.forget(asked)
        if cursor is not None:
            gateway.close(cursor)
