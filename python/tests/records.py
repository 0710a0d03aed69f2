"""JavaSide's records, some of them with only a few of their components."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from driftwood import Handle, HeapMap

Java = Callable[[str], str]
NewMap = Callable[..., HeapMap[Any]]


@dataclass(frozen=True)
class Leg:
    from_: str
    to: str
    hours: int


@dataclass
class Vessel:
    name: str
    booked_slots: int = 0
    cancelled: bool = False
    sister: Handle | None = None


@dataclass
class Order:
    heap_name = "JavaSide$Order"

    customer: str
    slots: int
    legs: list[Leg] = field(default_factory=list)


@dataclass
class Note:
    text: str


@dataclass
class Boxes:
    count: int


@dataclass
class Bulk:
    what: str
    tonnes: float
