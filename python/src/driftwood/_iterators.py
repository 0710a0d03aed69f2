"""Iterators that never seem to have ended when they have failed."""

from collections.abc import Generator, Iterator
from itertools import chain
from typing import Any, TypeVar

from .errors import ClosedError

T = TypeVar("T")


class _End(Iterator[Any]):
    is_reached = False

    def __next__(self) -> Any:
        if self.is_reached:
            raise StopIteration
        raise ClosedError("this iteration has failed part of the way, and can't go on. Begin it again")


class Unbroken(chain[T]):
    """A generator that has raised is empty from then on, so a caller who tried again would take a part for all."""

    _rows: Generator[T, None, None]
    _end: _End

    def __new__(cls, pages: Generator[list[T], None, None]) -> "Unbroken[T]":
        end = _End()

        def rows() -> Generator[T, None, None]:
            try:
                for page in pages:
                    yield from page
                end.is_reached = True
            finally:
                pages.close()

        begun = rows()
        made = super().__new__(cls, begun, end)
        made._rows, made._end = begun, end
        return made

    def close(self) -> None:
        """As a generator's."""
        self._rows.close()
        self._end.is_reached = True
