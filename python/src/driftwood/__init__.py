"""The Python client of Driftwood. docs/coding/python.md in the release is its manual.

with driftwood.connect("freight@10.0.0.1:7400") as heap, heap.scope() as scope:
    orders = heap.map("orders")
    print(orders.get(scope, "LF-1042"))
"""

from ._handles import Handle
from ._heap import Heap, View, connect
from ._maps import Change, Entry, HeapMap, Range
from ._scopes import Context, Lease, Scope, Transaction
from .errors import (
    BadArgumentError,
    ChannelFullError,
    ClosedError,
    ConflictError,
    DamagedError,
    DeclarationError,
    DriftwoodError,
    ExpectationError,
    ExpiredError,
    FreedError,
    GatewayError,
    HeapFullError,
    LeaseEndedError,
    LostError,
    OutcomeUnknownError,
    OutOfBoundsError,
    OverloadedError,
    PartlyDoneError,
    RefusedError,
    UnreadableMessageError,
    ViewEndedError,
    WrongTypeError,
)

__all__ = [
    "BadArgumentError",
    "Change",
    "ChannelFullError",
    "ClosedError",
    "ConflictError",
    "Context",
    "DamagedError",
    "DeclarationError",
    "DriftwoodError",
    "Entry",
    "ExpectationError",
    "ExpiredError",
    "FreedError",
    "GatewayError",
    "Handle",
    "Heap",
    "HeapFullError",
    "HeapMap",
    "Lease",
    "LeaseEndedError",
    "LostError",
    "OutOfBoundsError",
    "OutcomeUnknownError",
    "OverloadedError",
    "PartlyDoneError",
    "Range",
    "RefusedError",
    "Scope",
    "Transaction",
    "UnreadableMessageError",
    "View",
    "ViewEndedError",
    "WrongTypeError",
    "connect",
]
