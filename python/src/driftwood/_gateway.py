"""The child process that has the Java client, and the JSON-RPC that is spoken with it."""

import contextlib
import io
import itertools
import json
import os
import subprocess
import threading
import weakref
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any

from . import errors
from .errors import BadArgumentError, ClosedError, DriftwoodError, ExpiredError, GatewayError, OutcomeUnknownError

Types = dict[str, dict[str, Any]]
"""Each record's components, with their types, by the heap's names for them."""

_SECONDS_TO_CLOSE = 15
_encode = json.JSONEncoder(separators=(",", ":"), allow_nan=False, check_circular=False).encode
_decode = json.JSONDecoder().decode
_running: "weakref.WeakSet[Gateway]" = weakref.WeakSet()


def unchanged(result: Any) -> Any:
    return result


class Gateway:
    """Any number of threads may call at once. One of those that wait reads the answers, so none needs a thread."""

    def __init__(self, command: Sequence[str]) -> None:
        try:
            # In a session of its own, so that Ctrl-C leaves it to be closed in order.
            self.process = subprocess.Popen(
                command, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
            )
        except OSError as cause:
            raise GatewayError(
                f"can't run {command[0]}: {cause.strerror}. Put the release's `driftwood` on the PATH,"
                " or name it in DRIFTWOOD_COMMAND"
            ) from cause
        assert self.process.stdin and self.process.stdout
        self._requests = self.process.stdin.fileno()
        self._answers = io.BufferedReader(io.FileIO(self.process.stdout.fileno(), closefd=False), 1 << 16)
        self.types: dict[int, Types] = {}
        """For each heap or view. A new reading is a new object."""

        self._ids = itertools.count(1)
        self._to_close: deque[int] = deque()
        self._unwanted: set[int] = set()
        self._arrived: dict[int, dict[str, Any]] = {}
        self._is_being_read = False
        self._ending: tuple[type[DriftwoodError], str] | None = None
        self._make_locks()
        _running.add(self)

    def _make_locks(self) -> None:
        self._sending = threading.Lock()
        self._changed = threading.Condition(threading.Lock())

    def is_running(self) -> bool:
        if self._ending is None and self.process.poll() is not None:
            self.end(ExpiredError, "the gateway has died")
        return self._ending is None

    def call(self, method: str, params: dict[str, Any]) -> Any:
        """For a call that changes nothing in the heap by itself."""
        return self.wait(self.send(method, params))

    def write(self, method: str, params: dict[str, Any], convert: Callable[[Any], Any] = unchanged) -> Any:
        """For one that may. It gives what `convert` makes of the result, and so does an outcome that comes later."""
        return convert(self.wait(self.send(method, params), convert))

    def send(self, method: str, params: dict[str, Any]) -> int:
        number = next(self._ids)
        line = f'{{"jsonrpc":"2.0","id":{number},"method":"{method}","params":{_encode(params)}}}\n'
        with self._sending:
            is_sent = self._put(line)
        self._send_closings()
        if not is_sent:
            raise self.ended()
        return number

    def close(self, number: int) -> None:
        """Never waits for a lock, since a finalizer may call it anywhere. Whoever holds one will tell."""
        self._to_close.append(number)
        self._send_closings()

    def _send_closings(self) -> None:
        while self._to_close and self._sending.acquire(blocking=False):
            try:
                self._put("")
            finally:
                self._sending.release()

    def _put(self, line: str) -> bool:
        """False if the gateway can't have had the whole of the line."""
        while self._to_close:
            line = f'{{"jsonrpc":"2.0","method":"close","params":{{"number":{self._to_close.popleft()}}}}}\n{line}'
        left = memoryview(line.encode())
        try:
            while left and self._ending is None:
                left = left[os.write(self._requests, left) :]
        except OSError:
            self.end(ExpiredError, "the gateway has died")
        except BaseException:
            self._give_up()
            raise
        return not left

    def forget(self, number: int) -> None:
        """Nobody will wait for that answer."""
        self._unwanted.add(number)

    def wait(self, number: int, convert_late: Callable[[Any], Any] | None = None) -> Any:
        """`convert_late` is given only for a write."""
        try:
            answer = self._answer_to(number)
        except BaseException:
            self._give_up()
            raise
        if answer is None:
            if convert_late is None:
                raise self.ended()
            raise OutcomeUnknownError(f"{self.ended()}. This write may have taken effect", True)
        if "error" in answer:
            raise self._error(answer["error"], convert_late or unchanged)
        return answer["result"]

    def _give_up(self) -> None:
        # Half a line may have been read or written, and a call may be waiting for a message that nobody will take.
        self.end(ExpiredError, "a call was interrupted, which ends the gateway")

    def _answer_to(self, number: int) -> dict[str, Any] | None:
        with self._changed:
            while self._is_being_read and number not in self._arrived:
                self._changed.wait()
            if number in self._arrived:
                return self._arrived.pop(number)
            self._is_being_read = True
        try:
            return self._read_until(number)
        except BaseException:
            self._give_up()
            raise
        finally:
            with self._changed:
                self._is_being_read = False
                self._changed.notify_all()

    def _read_until(self, number: int) -> dict[str, Any] | None:
        while self._ending is None:
            line = self._answers.readline()
            if not line.endswith(b"\n"):
                self.end(ExpiredError, "the gateway has died")
            elif line.startswith(b'{"jsonrpc"'):  # Any other is from an agent in the JVM.
                message: dict[str, Any] = _decode(line.decode())
                if message.get("id") == number:
                    return message
                self._set_aside(message)
        return None

    def _set_aside(self, message: dict[str, Any]) -> None:
        if "method" in message:
            self.types[message["params"]["heap"]] = message["params"]["records"]
        elif message["id"] is None:
            self.end(GatewayError, f"the gateway could not read a request: {message['error']['message']}")
        else:
            with self._changed:
                self._arrived[message["id"]] = message
                for number in self._unwanted & self._arrived.keys():
                    self._unwanted.remove(number)
                    del self._arrived[number]
                self._changed.notify_all()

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
        """Ends the gateway's input, which closes its client."""
        if self._ending is None:
            self._ending = (kind, why)
            _blank(self._requests)

    def shut_down(self) -> None:
        self.end(ClosedError, "the heap has been closed")
        # In a forked process it is no child, and this returns at once.
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(_SECONDS_TO_CLOSE)
        self.process.kill()
        self.process.wait()
        # Not yet, since another thread may be about to use their numbers.
        for pipe in filter(None, (self.process.stdin, self.process.stdout)):
            weakref.finalize(self, pipe.close)

    def _leave_to_parent(self) -> None:
        """After a fork. If the child kept the pipes, the gateway would outlive the parent, with all that it holds."""
        self._make_locks()
        self._is_being_read = False
        self.process.returncode = 0
        self.end(ExpiredError, "this process has been forked from the one that has the gateway")
        _blank(self._answers.fileno())


def _blank(descriptor: int) -> None:
    """Closes a pipe but keeps its number, which another thread may be about to use."""
    null = os.open(os.devnull, os.O_RDWR)
    os.dup2(null, descriptor, inheritable=False)
    os.close(null)


def _after_fork() -> None:
    for gateway in list(_running):
        gateway._leave_to_parent()


os.register_at_fork(after_in_child=_after_fork)
