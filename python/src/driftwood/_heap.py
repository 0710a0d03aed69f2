"""The connection to a cluster, and its views."""

import contextlib
import os
import threading
import weakref
from abc import ABC, abstractmethod
from collections.abc import Sequence
from datetime import datetime
from typing import Any, Self, TypeVar, overload

from . import _times
from ._gateway import Gateway
from ._handles import Cluster, Handle, Link
from ._maps import HeapMap
from ._scopes import Record, Scope
from ._values import Values
from .errors import ClosedError, ExpiredError, GatewayError

V = TypeVar("V")

_PROTOCOL = 2
_open: "weakref.WeakSet[Heap]" = weakref.WeakSet()


def connect(
    seeds: str | Sequence[str] | None = None,
    *,
    credentials: str | os.PathLike[str] | None = None,
    views: str | None = None,
    name: str = "python",
    deadline: float = 5,
    lease: float | None = None,
    widened: bool = False,
    command: str | os.PathLike[str] | None = None,
) -> "Heap":
    """Starts a gateway, which joins the cluster as a program. That takes a second or two, so do it once.

    seeds: as in "freight@10.0.0.1:7400,10.0.0.2:7400". By default DRIFTWOOD_SEEDS, or the local cluster.
    credentials: the program directory from `driftwood certs`. By default DRIFTWOOD_CREDENTIALS.
    views: the view server's address. By default DRIFTWOOD_VIEWS, or the local cluster's.
    name: what `driftwood programs` shows.
    deadline: how many seconds a call may take.
    lease: for how many seconds the cluster waits for a gateway that is silent, if not as long as it has room to.
    widened: whether to write numbers that are too large for a type that only programs before 0.3.0 have declared.
    command: the `driftwood` command. By default DRIFTWOOD_COMMAND, or the one on the PATH.
    """
    options = {
        "seeds": seeds if seeds is None or isinstance(seeds, str) else ",".join(seeds),
        "credentials": None if credentials is None else os.fspath(credentials),
        "views": views,
        "name": name,
        "deadline": f"{deadline:f}s",
        "lease": None if lease is None else f"{lease:f}s",
        "widened": "true" if widened else None,
    }
    arguments = [f"--{option}={value}" for option, value in options.items() if value is not None]
    return Heap([os.fspath(command or os.environ.get("DRIFTWOOD_COMMAND") or "driftwood"), "gateway", *arguments])


class _Source(ABC):
    """What the cluster's heap and a view's have in common."""

    @abstractmethod
    def _current(self) -> Values: ...

    @abstractmethod
    def close(self) -> None: ...

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def scope(self, deadline: float | None = None) -> Scope:
        """Scopes are cheap and only ever grow, so open one for each piece of work."""
        values = self._current()
        number = values.link.gateway.call("scope", {"heap": values.link.number, "deadline": deadline})
        return Scope(values, number)

    @overload
    def map(self, where: str | Handle) -> HeapMap[Record]: ...
    @overload
    def map(self, where: str | Handle, record: type[V]) -> HeapMap[V]: ...
    @overload
    def map(self, where: str | Handle, record: Any) -> HeapMap[Any]: ...
    def map(self, where: str | Handle, record: Any = dict) -> HeapMap[Any]:
        """Opens a map by its root's name or its handle. Values are read as dicts, a dataclass, or a union of those."""
        return HeapMap(self._current, where, record)


class Heap(_Source):
    """One program's way into a cluster. Threads share it. If its gateway has died, the next scope starts another."""

    def __init__(self, command: list[str]) -> None:
        self._command = command
        # A later gateway must find the same cluster and credentials, whatever the program has changed since.
        self._environment = dict(os.environ)
        self._directory = ""
        with contextlib.suppress(FileNotFoundError):
            self._directory = os.getcwd()
        self._cluster_id: int | None = None
        self._cluster = Cluster()
        self._starting = threading.RLock()
        self._is_closed = False
        self.program_id = 0
        """The gateway's number in `driftwood programs`, when it joined."""
        self._values = self._start(None)
        _open.add(self)

    def _start(self, after: str | None) -> Values:
        gateway = Gateway(self._command, self._environment, self._directory if os.path.isdir(self._directory) else None)
        try:
            joined = gateway.call("connect", {"protocol": _PROTOCOL, "cluster": self._cluster_id, "after": after})
        except BaseException as failure:
            gateway.shut_down()
            if isinstance(failure, ExpiredError):
                raise GatewayError(f"`{' '.join(self._command)}` ended at once. See its standard error") from None
            raise
        self.program_id, self._cluster_id = joined["program"], joined["cluster"]
        return Values(Link(self._cluster, gateway, joined["heap"]))

    def _current(self) -> Values:
        if not self._values.link.gateway.is_running():
            with self._starting:
                self._replace(self._values)
        return self._values

    def _replace(self, old: Values) -> None:
        if not self._is_closed and not old.link.gateway.is_running():
            old.link.gateway.shut_down()
            started = self._start(old.link.gateway.identity)
            # A signal's handler may have closed the heap meanwhile, or started a gateway of its own.
            if self._values is old and not self._is_closed:
                self._values = started
            else:
                started.link.gateway.shut_down()
        if self._is_closed:
            raise ClosedError("the heap has been closed")

    @property
    def gateway_pid(self) -> int:
        """The id of the gateway's process."""
        return self._values.link.gateway.process.pid

    def close(self) -> None:
        """Lets go of all that the program holds, and waits for the gateway to end."""
        with self._starting:
            self._is_closed = True
            self._values.link.gateway.shut_down()

    def take_view(self) -> "View":
        """A new view, with every write that was confirmed before this call."""
        return self._view("new")

    def latest_view(self) -> "View":
        return self._view("latest")

    def view_as_of(self, time: datetime) -> "View":
        """The latest view that is not after that time."""
        return self._view("asOf", time)

    def open_view(self, instant: datetime) -> "View":
        """Just that one of `view_instants`."""
        return self._view("exactly", instant)

    def view_instants(self) -> list[datetime]:
        return [datetime.fromisoformat(each) for each in self._current().link.gateway.call("view.list", {})]

    def _view(self, which: str, instant: datetime | None = None) -> "View":
        gateway = self._current().link.gateway
        found = gateway.call("view.open", {"which": which, "instant": instant and _times.text_of(instant)})
        values = Values(Link(self._cluster, gateway, found["heap"]))
        return View(values, datetime.fromisoformat(found["instant"]))


class View(_Source):
    """The whole heap as it was at one instant. It takes every read, and no write. Close it when you have finished."""

    def __init__(self, values: Values, instant: datetime) -> None:
        self._values = values
        self.instant = instant

    def _current(self) -> Values:
        return self._values

    def close(self) -> None:
        self._values.link.gateway.close(self._values.link.number)


def _after_fork() -> None:
    for heap in list(_open):
        heap._starting = threading.RLock()


os.register_at_fork(after_in_child=_after_fork)
