"""What programs have declared in one heap or view."""

from collections.abc import Callable
from typing import Any, TypeVar

from ._classes import ANY, Plan
from ._gateway import Types
from ._handles import Link

T = TypeVar("T")

Type = dict[str, Any]
"""Its `form` and `name`, the `arguments` that it holds, and for a key that is a record their names, in `parts`."""


class Declarations:
    """The gateway tells of each new reading. What has been worked out from one lasts until the next."""

    def __init__(self, link: Link) -> None:
        self.link = link
        self._latest: tuple[Types, dict[Any, Any]] = ({}, {})

    @property
    def records(self) -> Types:
        return self.link.gateway.types[self.link.number]

    def read_again(self) -> None:
        self.link.gateway.call("readTypes", {"heap": self.link.number})

    def once(self, make: Callable[..., T], *arguments: Any) -> T:
        """What `make` gives for these arguments, by the latest reading or a later one."""
        records, made = self._latest
        latest = self.link.gateway.types[self.link.number]
        if records is not latest:
            _, made = self._latest = (latest, {})
        found: T | None = made.get((make, arguments))
        if found is None:
            found = made[make, arguments] = make(*arguments)
        return found

    def plan(self, record: str, kind: type) -> Plan:
        """A field that the record lacks may have been declared since the latest reading."""
        plan = Plan(kind, self.records[record])
        if plan.unknown:
            self.read_again()
            plan = Plan(kind, self.records[record])
        return plan

    def records_for(self, place: str) -> list[str]:
        """Those that may be where this record or interface is declared."""
        return list(self.records) if place == ANY else self.once(self._ask_records_for, place)

    def _ask_records_for(self, place: str) -> list[str]:
        found: list[str] = self.link.gateway.call("recordsFor", {"heap": self.link.number, "place": place})
        return found
