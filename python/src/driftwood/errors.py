"""An exception for each kind of failure. Each has the meaning of the Java client's whose name ends in `Exception`."""

from collections.abc import Callable
from typing import Any


class DriftwoodError(Exception):
    """Any failure of a call. Unless `may_have_taken_effect`, the call has had no effect, and never will."""

    def __init__(self, message: str, may_have_taken_effect: bool = False) -> None:
        super().__init__(message)
        self.may_have_taken_effect = may_have_taken_effect


class RefusedError(DriftwoodError):
    """The call was not done, usually because a shard is out of reach. Try again."""


class OverloadedError(RefusedError):
    """The program is asking more than gets done. Slow down."""


class HeapFullError(RefusedError):
    """A shard has no room."""


class ChannelFullError(RefusedError):
    """The channel stayed at its capacity until the deadline."""


class OutcomeUnknownError(DriftwoodError):
    """A write was sent, and has not been answered. Don't repeat it, but wait for its `outcome`."""

    _await_outcome: Callable[[float | None], Any] | None = None

    def outcome(self, timeout: float | None = None) -> Any:
        """Gives the call's result once it is known, or raises `RefusedError` if the call turns out not to have run.

        After so many seconds it raises another `OutcomeUnknownError`. If the gateway has died, nobody is left to
        find out, and it raises `ExpiredError`.
        """
        if self._await_outcome is None:
            raise ExpiredError("its gateway has ended, so this write may have taken effect", True)
        return self._await_outcome(timeout)

    def __reduce__(self) -> tuple[Any, ...]:
        # Another process can't ask this one's gateway.
        return type(self), (str(self), True)


class ExpiredError(DriftwoodError):
    """The program's lease or its gateway has ended, so its scopes and handles are void. Open a new scope."""


class ConflictError(DriftwoodError):
    """`transact_once` lost a race."""


class OutOfBoundsError(DriftwoodError):
    """The sum of an `add` would have left its bounds."""

    object_id: int = 0
    """The `Handle.id` of the object."""


class ExpectationError(DriftwoodError):
    """A field or a key was not as `expect` required."""

    object_id: int = 0
    """The `Handle.id` of the object or the map."""


class PartlyDoneError(DriftwoodError):
    """A call on many keys stopped part of the way. Call it again."""


class LeaseEndedError(DriftwoodError):
    """A message was acknowledged too late."""


class ViewEndedError(DriftwoodError):
    """The view server has no such view, or has it no longer."""


class FreedError(DriftwoodError):
    """A reference names no object. Unless it is a `LostError`, that is a bug in Driftwood."""


class LostError(FreedError):
    """The object did not survive a salvage."""


class DamagedError(DriftwoodError):
    """A part of the map did not survive a salvage."""


class BadArgumentError(DriftwoodError):
    """The call makes no sense, or passes a limit. It would fail again."""


class ClosedError(DriftwoodError):
    """A handle, a scope, a map or the heap was used after it had been closed."""


class DeclarationError(DriftwoodError):
    """A class or an index does not agree with what the heap has."""


class WrongTypeError(DriftwoodError):
    """An object is not of the type that was asked for, or a write would lose a part of it."""


class UnreadableMessageError(WrongTypeError):
    """A message is not of the type that was asked for. It stays in its channel."""


class GatewayError(DriftwoodError):
    """The gateway could not be started, or has met a bug."""
