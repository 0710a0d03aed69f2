"""Scopes and transactions: the calls on objects, named roots and channels."""

import copy
import inspect
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import Any, Generic, Self, TypeVar, overload

from ._classes import ANY, check_is_record, heap_name
from ._gateway import unchanged
from ._handles import Handle
from ._iterators import Unbroken
from ._reading import keeping_none
from ._values import Values
from .errors import BadArgumentError, ClosedError, DriftwoodError, ExpiredError, RefusedError, UnreadableMessageError

T = TypeVar("T")
Record = dict[str, Any]

_LONG = {"form": "SIMPLE", "name": "long", "arguments": []}


def _decoded(read: Callable[[Any], T], message: Any) -> T:
    try:
        return read(message)
    except (RefusedError, ExpiredError, ClosedError):
        raise  # These say nothing of the message.
    except Exception as cause:
        raise UnreadableMessageError(f"a message can't be read, and stays in its channel: {cause!r}") from cause


class Context:
    """Where a call is made: a `Scope`, a `Transaction`, or a transaction's `peek`."""

    def __init__(self, values: Values, number: int, is_peek: bool = False) -> None:
        self._values = values
        self._link = values.link
        self._gateway = values.link.gateway
        self._number = number
        self._where: dict[str, Any] = {"in": number, "peek": True} if is_peek else {"in": number}

    def _call(self, method: str, **params: Any) -> Any:
        return self._gateway.call(method, self._where | params)

    def _write(self, method: str, convert: Callable[[Any], Any] = unchanged, **params: Any) -> Any:
        return self._gateway.write(method, self._where | params, convert)

    def _optional(self, handle: Handle | None) -> Any:
        return None if handle is None else self._link.number_of(handle)

    def _reader(self, record: Any) -> Callable[[Any], Any]:
        check_is_record(record)
        return self._values.read.record(ANY, record)

    @overload
    def get(self, handle: Handle) -> Record: ...
    @overload
    def get(self, handle: Handle, record: type[T]) -> T: ...
    @overload
    def get(self, handle: Handle, record: Any) -> Any: ...
    def get(self, handle: Handle, record: Any = dict) -> Any:
        """A copy of the object, as a dict, a dataclass, or whichever of a union of dataclasses it is."""
        return self._reader(record)(self._call("get", handle=self._link.number_of(handle)))

    @overload
    def get_all(self, handles: Iterable[Handle]) -> list[Record]: ...
    @overload
    def get_all(self, handles: Iterable[Handle], record: type[T]) -> list[T]: ...
    @overload
    def get_all(self, handles: Iterable[Handle], record: Any) -> list[Any]: ...
    def get_all(self, handles: Iterable[Handle], record: Any = dict) -> list[Any]:
        """Several objects, in the time that it takes to get one."""
        read = self._reader(record)
        return list(map(read, self._call("getAll", handles=list(map(self._link.number_of, handles)))))

    def get_root(self, name: str) -> Handle | None:
        return self._link.handle_or_none(self._call("getRoot", name=name))


class _Writer(Context):
    """The writes that scopes and transactions share. In a scope each is atomic by itself."""

    _has_written = False

    def _record(self, what: str, value: Any) -> Any:
        return self._values.write.record(what, value)

    def create(self, value: Any, *, near: Handle | None = None) -> Handle:
        """Makes an object of a dataclass, or of a dict whose `"@type"` names its record."""
        made: Handle = self._write(
            "create", self._link.handle, value=self._record("value", value), near=self._optional(near)
        )
        return made

    def set(self, handle: Handle, /, **fields: Any) -> None:
        """Sets some of a mutable object's fields, in place."""
        values = self._values.fields(self._where, handle, fields)
        self._write("set", handle=self._link.number_of(handle), values=values)

    def add(self, handle: Handle, field: str, delta: int, *, least: int | None = None, most: int | None = None) -> None:
        """Adds to a whole number without reading it, so adds never conflict.

        If the sum would be out of bounds, the commit raises `OutOfBoundsError`.
        """
        delta, least, most = (self._values.write.value(field, _LONG, each) for each in (delta, least, most))
        name = self._values.component(self._where, handle, field)
        self._write("add", handle=self._link.number_of(handle), field=name, delta=delta, least=least, most=most)

    def set_root(self, name: str, handle: Handle | None) -> None:
        """Names an object, unless another has the name. None removes the root, and so all that only it led to."""
        self._write("setRoot", name=name, handle=self._optional(handle))

    def replace_root(self, name: str, handle: Handle | None) -> None:
        """Sets a root whatever it pointed to."""
        self._write("setRoot", name=name, handle=self._optional(handle), replace=True)

    def send(self, channel: Handle, message: Any) -> None:
        """Sends a record, which keeps alive whatever it points to."""
        self._write("channel.send", channel=self._link.number_of(channel), message=self._record("message", message))

    @overload
    def receive(self, channel: Handle, *, timeout: float) -> Record | None: ...
    @overload
    def receive(self, channel: Handle, record: type[T], *, timeout: float) -> T | None: ...
    @overload
    def receive(self, channel: Handle, record: Any, *, timeout: float) -> Any: ...
    def receive(self, channel: Handle, record: Any = dict, *, timeout: float) -> Any:
        """The next message, or None if none comes in time. If this raises, the message stays in its channel.

        In a transaction the commit removes it, so its work is done exactly once. In a scope it is removed as this
        returns, so if this program then dies, it has had the message.
        """
        read = self._reader(record)
        try:
            offer = self._call("channel.receive", channel=self._link.number_of(channel), timeout=timeout)
            if offer is None:
                return None
            self._has_written = True
            try:
                message = _decoded(read, offer["message"])
            except DriftwoodError as failure:
                self._settle(offer, "unreadable" if isinstance(failure, UnreadableMessageError) else "refused", None)
                raise
            return self._settle(offer, "taken", message)
        except DriftwoodError:
            raise
        except BaseException:
            self._gateway.give_up()
            raise

    def _settle(self, offer: dict[str, Any], verdict: str, result: T) -> T:
        """T2: nothing may come between this and the caller's having the result, not even a signal's handler."""
        return self._gateway.tell_and_give("channel.settle", {"offer": offer["offer"], "verdict": verdict}, result)

    def acknowledge(self, *leases: "Lease[Any]") -> None:
        """Removes leased messages from their channels, all of them or none."""
        for lease in leases:
            if lease._scope._gateway is not self._gateway:
                raise ExpiredError("the lease is of another gateway")
        self._write("channel.acknowledge", leases=[lease._number for lease in leases])


class Transaction(_Writer):
    """One attempt at a transaction. Its changes are kept until the body returns, and then happen together or not."""

    def __init__(self, values: Values, number: int) -> None:
        super().__init__(values, number)
        self._latest_failure: DriftwoodError | None = None

    def _call(self, method: str, **params: Any) -> Any:
        try:
            return super()._call(method, **params)
        except DriftwoodError as failure:
            self._latest_failure = failure
            raise

    def _write(self, method: str, convert: Callable[[Any], Any] = unchanged, **params: Any) -> Any:
        self._has_written = True
        return convert(self._call(method, **params))

    def peek(self) -> Context:
        """For reads that the commit does not depend on. They don't show this transaction's changes."""
        return Context(self._values, self._number, is_peek=True)

    def get_field(self, handle: Handle, field: str, hint: Any = Any) -> Any:
        """One field, as the annotation `hint` would have it. Others may write or add to the rest meanwhile."""
        name = self._values.component(self._where, handle, field)
        found = self._call("getField", handle=self._link.number_of(handle), field=name)
        return keeping_none(self._values.read.value(found["type"], hint))(found["value"])

    def expect(self, handle: Handle, /, **fields: Any) -> None:
        """Unless the fields have these values at the commit, that raises `ExpectationError`."""
        for name, value in self._values.fields(self._where, handle, fields).items():
            self._call("expect", handle=self._link.number_of(handle), field=name, value=value)

    def declare(self, record: type | str, *, near: Handle | None = None) -> Handle:
        """A handle on an object that will be `define`d later, so that new objects can form a ring."""
        name = record if isinstance(record, str) else heap_name(record)
        made: Handle = self._write("declare", self._link.handle, type=name, near=self._optional(near))
        return made

    def define(self, declared: Handle, value: Any) -> None:
        self._write("define", handle=self._link.number_of(declared), value=self._record("value", value))


class Lease(Generic[T]):
    """A message that is still in its channel, and that nobody else is given until its time is up."""

    def __init__(self, scope: "Scope", wire: dict[str, Any], read: Callable[[Any], T]) -> None:
        self._scope = scope
        self._number: int = wire["lease"]
        self._wire = wire
        self._read = read
        self.attempt: int = wire["attempt"]
        """How often the message has been leased, this time included."""

    @property
    def message(self) -> T:
        if "unreadable" in self._wire:
            raise UnreadableMessageError(self._wire["unreadable"])
        return _decoded(self._read, copy.deepcopy(self._wire["message"]))

    def acknowledge(self) -> None:
        """Removes the message from its channel, or raises `LeaseEndedError`."""
        self._scope.acknowledge(self)

    def release(self) -> None:
        """Gives the message back, unless it has been acknowledged."""
        self._scope._gateway.close(self._number)


class Scope(_Writer):
    """Owns the handles that its calls give, which keep their objects alive until it closes. Threads may share it."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._gateway.close(self._number)

    def keep(self, handle: Handle) -> Handle:
        """A handle in this scope on the same object."""
        return self._link.handle(self._call("keep", handle=self._link.number_of(handle)))

    def roots(self) -> Iterator[str]:
        """The names of the roots, in order."""
        return Unbroken(self._pages_of_roots())

    def _pages_of_roots(self) -> Generator[list[str], None, None]:
        names = [""]
        while names := self._call("listRoots", after=names[-1]):
            yield names

    def transact(self, body: Callable[[Transaction], T]) -> T:
        """Runs a strictly serializable transaction, and gives what its body does.

        After a conflict the body runs again, so it should do nothing but use its argument. If it raises, nothing
        has changed.
        """
        return self._transact(body, once=False)

    def transact_once(self, body: Callable[[Transaction], T]) -> T:
        """The same, but the body runs once, and a conflict is a `ConflictError`."""
        return self._transact(body, once=True)

    def _transact(self, body: Callable[[Transaction], T], once: bool) -> T:
        step = self._call("begin", once=once)
        while "attempt" in step:
            step = self._attempt(Transaction(self._values, step["attempt"]), body)
        result: T = step["result"]
        return result

    def _attempt(self, tx: Transaction, body: Callable[[Transaction], T]) -> dict[str, Any]:
        """Gives the next attempt, or the result."""
        new = self._link.new[tx._number] = {}
        try:
            result = body(tx)
            if inspect.iscoroutine(result) or inspect.isgenerator(result):
                raise BadArgumentError("a transaction's body must do its work before it returns, and not be lazy")
        except Exception as raised:
            # An attempt that is going to lose may see anything, so this counts only if its reads were consistent.
            step: dict[str, Any] = self._gateway.call(
                "abort", {"in": tx._number, "byFailure": raised is tx._latest_failure}
            )
            if "attempt" in step:
                return step
            raise
        except BaseException:
            self._gateway.close(tx._number)
            raise
        finally:
            del self._link.new[tx._number]

        def committed(answer: dict[str, Any]) -> T:
            self._link.name(new, answer["ids"])
            return result

        request = self._gateway.send("commit", {"in": tx._number})
        step = self._gateway.wait(request, committed if tx._has_written else None)
        return step if "attempt" in step else {"result": committed(step)}

    def open_channel(self, capacity: int, *, near: Handle | None = None) -> Handle:
        """Makes a queue of messages. It is an object like any other, so give it a root."""
        made: Handle = self._write("channel.open", self._link.handle, capacity=capacity, near=self._optional(near))
        return made

    @overload
    def lease(self, channel: Handle, *, seconds: float, timeout: float, most: int = 1) -> list[Lease[Record]]: ...
    @overload
    def lease(
        self, channel: Handle, record: type[T], *, seconds: float, timeout: float, most: int = 1
    ) -> list[Lease[T]]: ...
    @overload
    def lease(
        self, channel: Handle, record: Any, *, seconds: float, timeout: float, most: int = 1
    ) -> list[Lease[Any]]: ...
    def lease(
        self, channel: Handle, record: Any = dict, *, seconds: float, timeout: float, most: int = 1
    ) -> list[Lease[Any]]:
        """Up to `most` messages, which come again unless they are acknowledged within `seconds`, and in this scope."""
        read = self._reader(record)
        found = self._call(
            "channel.lease", channel=self._link.number_of(channel), seconds=seconds, timeout=timeout, most=most
        )
        return [Lease(self, each, read) for each in found]
