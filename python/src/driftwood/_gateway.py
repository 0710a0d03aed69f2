"""The child process that has the Java client, and the JSON-RPC that is spoken with it."""

import contextlib
import itertools
import json
import os
import queue
import select
import selectors
import subprocess
import sys
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, TypeAlias, TypeVar

from . import errors
from .errors import BadArgumentError, ClosedError, DriftwoodError, ExpiredError, GatewayError, OutcomeUnknownError

T = TypeVar("T")

Types = dict[str, dict[str, Any]]
"""Each record's components, with their types, by the heap's names for them."""

Pending: TypeAlias = "queue.SimpleQueue[bytes | None]"
"""Where a request's answer comes, or None if the gateway ends first."""

_SECONDS_TO_CLOSE = 15
_MAX_PART_BYTES = select.PIPE_BUF - 32
_MESSAGE = b'{"jsonrpc":"2.0",'
_ANSWER = _MESSAGE + b'"id":'
_encode = json.JSONEncoder(separators=(",", ":"), check_circular=False).encode
_decode = json.JSONDecoder().decode
_running: "weakref.WeakSet[Gateway]" = weakref.WeakSet()


def unchanged(result: Any) -> Any:
    return result


class Gateway:
    """Any number of threads may call at once.

    So may a signal's handler or a finalizer, in the middle of another call, and so no call holds anything that another
    needs. Each write to the pipe is short enough to be atomic, and a thread of its own reads the answers.
    """

    def __init__(self, command: Sequence[str], environment: Mapping[str, str], directory: str | None) -> None:
        try:
            # In a session of its own, so that Ctrl-C leaves it to be closed in order.
            self.process = subprocess.Popen(
                command,
                bufsize=0,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                env=environment,
                cwd=directory,
                start_new_session=True,
            )
        except OSError as cause:
            raise GatewayError(
                f"can't run {command[0]}: {cause.strerror}. Put the release's `driftwood` on the PATH,"
                " or name it in DRIFTWOOD_COMMAND"
            ) from cause
        assert self.process.stdin and self.process.stdout
        self._requests = self.process.stdin.fileno()
        self._answers = self.process.stdout.fileno()
        self.types: dict[int, Types] = {}
        """For each heap or view. A new reading is a new object."""
        self.identity: str | None = None
        """What a successor needs to end its program, whose last writes may still be on their way."""

        self._ids = itertools.count(1)
        self._pending: dict[int, Pending] = {}
        self._ending: tuple[type[DriftwoodError], str] | None = None
        self._reader: int | None = None
        _running.add(self)
        threading.Thread(target=self._read_answers, name="driftwood", daemon=True).start()

    def is_running(self) -> bool:
        if self._ending is None and self.process.poll() is not None:
            self._has_died()
        return self._ending is None

    def call(self, method: str, params: dict[str, Any]) -> Any:
        """For a call that changes nothing in the heap by itself."""
        return self.wait(self.send(method, params))

    def write(self, method: str, params: dict[str, Any], convert: Callable[[Any], Any] = unchanged) -> Any:
        """For one that may. It gives what `convert` makes of the result, and so does an outcome that comes later."""
        return convert(self.wait(self.send(method, params), convert))

    def send(self, method: str, params: dict[str, Any]) -> Pending:
        if self._ending is not None:
            raise self.ended()
        if threading.get_ident() == self._reader or sys.is_finalizing():
            raise ClosedError("a finalizer can't call the heap as Python exits, or on the thread that reads answers")
        number = next(self._ids)
        request = _line(f'"id":{number},"method":"{method}"', params)
        pending: Pending = queue.SimpleQueue()
        self._pending[number] = pending
        try:
            for line in _in_parts(number, request):
                self._put(line, None)
        except BaseException:
            self.give_up()
            raise
        return pending

    def tell_and_give(self, method: str, params: dict[str, Any], result: T) -> T:
        """Sends a short notification. Whatever it raises, even from a signal's handler, that has not been sent."""
        return self._put(_line(f'"method":"{method}"', params), result)

    def close(self, number: int) -> None:
        with contextlib.suppress(DriftwoodError):
            self.tell_and_give("close", {"number": number}, None)

    def _put(self, line: bytes, result: T) -> T:
        while self._ending is None:
            try:
                # Python runs a signal's handler after a call of `os.write`, but not after a step of an iterator,
                # nor on the way out of a function. So no handler can raise between this write and the caller.
                for _ in map(os.write, (self._requests,), (line,)):
                    return result
            except BlockingIOError:
                _await(self._requests, selectors.EVENT_WRITE)
            except BrokenPipeError:
                self._has_died()
        raise self.ended()

    def wait(self, pending: Pending, convert_late: Callable[[Any], Any] | None = None) -> Any:
        """`convert_late` is given only for a write."""
        try:
            line = pending.get()
        except BaseException as interrupt:
            self.give_up()
            if convert_late is not None:
                interrupt.add_note("It interrupted a write to the heap, which may have taken effect.")
            raise
        if line is None:
            if convert_late is None:
                raise self.ended()
            raise OutcomeUnknownError(f"{self.ended()}. This write may have taken effect", True)
        answer = _decode(line.decode())
        if "error" in answer:
            raise self._error(answer["error"], convert_late or unchanged)
        return answer["result"]

    def give_up(self) -> None:
        """An interrupted call may be waiting for a message that nobody will take."""
        self.end(ExpiredError, "a call was interrupted, which ends the gateway")

    def _has_died(self) -> None:
        self.end(ExpiredError, "the gateway has died")

    def _read_answers(self) -> None:
        """Each caller parses its own, so that this makes no garbage whose collection could run a finalizer here."""
        self._reader = threading.get_ident()
        try:
            for line in _lines_from(self._answers):
                if line.startswith(_ANSWER):
                    self._deliver(line)
                elif line.startswith(_MESSAGE):  # Any other is from an agent in the JVM.
                    self._note(**_decode(line.decode()))
        finally:
            self._has_died()

    def _note(self, jsonrpc: str, method: str, params: dict[str, Any]) -> None:
        if method == "joined":
            self.identity = params["identity"]
        else:
            self.types[params["heap"]] = params["records"]

    def _deliver(self, line: bytes) -> None:
        number = line[len(_ANSWER) : line.index(b",", len(_ANSWER))]
        if number == b"null":
            self.end(GatewayError, f"the gateway could not read a request: {line.decode()}")
        elif pending := self._pending.pop(int(number), None):
            pending.put(line)

    def _error(self, error: dict[str, Any], convert: Callable[[Any], Any]) -> DriftwoodError:
        data = error.get("data")
        if data is None:
            return BadArgumentError(error["message"])
        kind: type[DriftwoodError] = getattr(errors, data["kind"] + "Error", DriftwoodError)
        made = kind(error["message"], data["mayHaveTakenEffect"])
        if isinstance(made, errors.OutOfBoundsError | errors.ExpectationError):
            made.object_id = data["objectId"]
        if isinstance(made, OutcomeUnknownError) and "outcome" in data:
            made._await_outcome = lambda timeout: self._outcome(data["outcome"], timeout, convert)
            weakref.finalize(made._await_outcome, self.close, data["outcome"])
        return made

    def _outcome(self, outcome: int, timeout: float | None, convert: Callable[[Any], Any]) -> Any:
        try:
            return convert(self.wait(self.send("outcome", {"outcome": outcome, "timeout": timeout}), convert))
        except DriftwoodError:
            if self._ending is None:
                raise
            raise ExpiredError(f"{self.ended()}. This write may have taken effect", True) from None

    def ended(self) -> DriftwoodError:
        """What a call raises once it is no longer running."""
        kind, why = self._ending or (ExpiredError, "its gateway has ended")
        return kind(why if kind is not ExpiredError else f"{why}, so its scopes and handles are void")

    def end(self, kind: type[DriftwoodError], why: str) -> None:
        """Ends the gateway's input, which closes its client, and every call that waits."""
        self._ending = self._ending or (kind, why)
        _blank(self._requests)
        for pending in self._pending.copy().values():
            pending.put(None)

    def shut_down(self) -> None:
        self.end(ClosedError, "the heap has been closed")
        # In a forked process it is no child, and this returns at once.
        for _ in range(2):
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.process.wait(_SECONDS_TO_CLOSE)
            self.process.kill()
        # Not yet, since another thread may be about to use their numbers.
        for pipe in filter(None, (self.process.stdin, self.process.stdout)):
            weakref.finalize(self, pipe.close)

    def _leave_to_parent(self) -> None:
        """After a fork. If the child kept the pipes, the gateway would outlive the parent, with all that it holds."""
        self.process.returncode = 0
        self.identity = None
        self.end(ExpiredError, "this process has been forked from the one that has the gateway")
        _blank(self._answers)


def _line(head: str, params: dict[str, Any]) -> bytes:
    try:
        return f'{{"jsonrpc":"2.0",{head},"params":{_encode(params)}}}\n'.encode()
    except (TypeError, ValueError, RecursionError) as cause:
        raise BadArgumentError(f"an argument is not of its type: {cause}") from cause


def _in_parts(number: int, request: bytes) -> Iterator[bytes]:
    last = (len(request) - 1) // _MAX_PART_BYTES * _MAX_PART_BYTES
    for at in range(0, last, _MAX_PART_BYTES):
        yield b"+%d %b\n" % (number, request[at : at + _MAX_PART_BYTES])
    yield b"=%d %b" % (number, request[last:]) if last else request


def _lines_from(descriptor: int) -> Iterator[bytes]:
    begun: list[bytes] = []
    while chunk := _read(descriptor):
        lines = chunk.split(b"\n")
        if len(lines) > 1:
            begun.append(lines[0])
            lines[0] = b"".join(begun)
            begun.clear()
        begun.append(lines.pop())
        yield from lines


def _read(descriptor: int) -> bytes:
    while True:
        try:
            return os.read(descriptor, 1 << 16)
        except BlockingIOError:
            _await(descriptor, selectors.EVENT_READ)


def _await(descriptor: int, event: int) -> None:
    """gevent's pipes don't block, and its selector lets other greenlets run."""
    with selectors.DefaultSelector() as selector:
        selector.register(descriptor, event)
        # Not for ever, since `_blank` may have taken the pipe away.
        selector.select(1)


def _blank(descriptor: int) -> None:
    """Closes a pipe but keeps its number, which another thread may be about to use."""
    null = os.open(os.devnull, os.O_RDWR)
    os.dup2(null, descriptor, inheritable=False)
    os.close(null)


def _after_fork() -> None:
    for gateway in list(_running):
        gateway._leave_to_parent()


os.register_at_fork(after_in_child=_after_fork)
