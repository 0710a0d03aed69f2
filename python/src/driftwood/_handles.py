"""Handles, which are only numbers here. The gateway's scopes keep their objects alive."""

import weakref
from typing import Any, NoReturn

from ._gateway import Gateway
from .errors import BadArgumentError


class _EarlyHash:
    """It lasts as long as any handle that has used it."""


class Handle:
    """Points to an object, and keeps it alive until its scope closes. Handles are equal if they name one object."""

    __slots__ = ("_early", "_link", "_place", "_table", "id")

    def __init__(self, link: "Link", table: int, place: int, object_id: int | None) -> None:
        self._link = link
        self._table = table
        self._place = place
        self._early: _EarlyHash | None = None
        self.id = object_id
        """As Java's `Ref.id`. None until the transaction that made the object has committed."""

    def object_id(self) -> str:
        """The name that `driftwood get` takes, and that can be kept outside the heap. It keeps nothing alive."""
        name: str = self._link.gateway.call("objectId", {"handle": self._link.number_of(self)})
        return name

    def __eq__(self, other: object) -> bool:
        return other is self or (
            isinstance(other, Handle)
            and self.id is not None
            and self.id == other.id
            and self._link.cluster is other._link.cluster
        )

    def __hash__(self) -> int:
        # A new object's handle may be put in a set before it has an id. All its handles then keep to that hash.
        if self._early is None:
            self._early = _EarlyHash() if self.id is None else self._link.cluster.hashed_early.get(self.id)
        return hash(self._early or self.id)

    def __copy__(self) -> "Handle":
        return self

    def __deepcopy__(self, memo: Any) -> "Handle":
        return self

    def __reduce__(self) -> NoReturn:
        raise TypeError("a handle means nothing in another process. Pass the object's key, or use a channel")

    def __repr__(self) -> str:
        return "Handle(new)" if self.id is None else f"Handle({self.id})"


class Cluster:
    """What the handles of one `connect` share, whichever gateway or view they came from."""

    def __init__(self) -> None:
        self.hashed_early: weakref.WeakValueDictionary[int, _EarlyHash] = weakref.WeakValueDictionary()


class Link:
    """The cluster's heap or a view's, as one gateway has it."""

    def __init__(self, cluster: Cluster, gateway: Gateway, number: int) -> None:
        self.cluster = cluster
        self.gateway = gateway
        self.number = number
        self.new: dict[int, dict[int, Handle]] = {}
        """The handles of the objects that each open attempt is making, by their places."""

    def handle(self, wire: list[Any]) -> Handle:
        table, place, object_id = wire
        made = Handle(self, table, place, object_id)
        return made if object_id is not None else self.new.get(table, {}).setdefault(place, made)

    def handle_or_none(self, wire: list[Any] | None) -> Handle | None:
        return None if wire is None else self.handle(wire)

    def number_of(self, handle: Handle) -> dict[str, list[int | None]]:
        """Another gateway has given the same numbers to other objects."""
        if not isinstance(handle, Handle):
            raise BadArgumentError(f"expected a Handle, but found {handle!r}")
        theirs = handle._link.gateway
        if theirs is not self.gateway:
            raise BadArgumentError("the handle is of another connection") if theirs.is_running() else theirs.ended()
        return {"@handle": [handle._table, handle._place, handle.id]}

    def name(self, new: dict[int, Handle], ids: list[list[int]]) -> None:
        """Gives a committed attempt's handles their ids."""
        for place, object_id in ids:
            handle = new.get(place)
            if handle is not None:
                handle.id = object_id
                if handle._early is not None:
                    self.cluster.hashed_early[object_id] = handle._early
