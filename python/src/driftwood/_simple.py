"""The types that hold no others, in both directions, by the heap's names for them.

What JSON has a form for is sent as it is, and the gateway checks it. Anything else is converted only for a type that it
can stand for, since as text it would pass for a `String` too.
"""

import base64
import enum
import numbers
from collections.abc import Callable
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID
from zoneinfo import ZoneInfo

from . import _times

Convert = Callable[[Any], Any]

ALWAYS_PLAIN = frozenset({str, bool, type(None)})
_MAX_EXACT = 2**53


class Mistake(Exception):
    """A value that is not of its type. It learns where it is on its way out."""

    def __init__(self, message: str, may_be_news: bool = False) -> None:
        super().__init__(message)
        self.may_be_news = may_be_news
        """Whether a later reading of the declarations might allow it."""
        self.path = ""

    def inside(self, step: int | str) -> None:
        self.path = (f"[{step}]" if isinstance(step, int) else f".{step}") + self.path


def expected(what: str, found: Any) -> Mistake:
    kind = type(found)
    name = kind.__name__ if kind.__module__ == "builtins" else f"{kind.__module__}.{kind.__qualname__}"
    return Mistake(f"expected {what}, but found {name}")


def is_plain(value: Any) -> bool:
    """Whether it is sent as it is, whatever its declared type. A larger float's shortest digits are another number."""
    kind = type(value)
    return kind in ALWAYS_PLAIN or ((kind is int or kind is float) and -_MAX_EXACT < value < _MAX_EXACT)


def _big_integer(text: str) -> int | Decimal:
    # A later program may have widened it.
    number = Decimal(text)
    return int(number) if number == number.to_integral_value() else number


READERS: dict[str, Convert] = {
    **dict.fromkeys(("double", "Double", "float", "Float"), float),
    "BigDecimal": Decimal,
    "BigInteger": _big_integer,
    "byte[]": base64.b64decode,
    "UUID": UUID,
    **_times.READERS,
}


def _text(value: Any) -> str:
    if not isinstance(value, str):
        raise expected("a string", value)
    # `str` would give the name of a member of an enum.
    return str.__str__(value)


def _number(value: Any) -> Any:
    if isinstance(value, numbers.Integral):
        # As a decimal, since Python won't print a very long int.
        return int(value) if int(value).bit_length() < 64 else str(Decimal(int(value)))
    if isinstance(value, numbers.Real):
        try:
            return float(value)
        except OverflowError:
            raise Mistake("it is too large for a double") from None
    if isinstance(value, Decimal):
        return Decimal.__str__(value)
    if isinstance(value, str):
        return _text(value)
    raise expected("a number", value)


def _whole(value: Any) -> Any:
    """A fraction is left for the gateway to refuse, as the type may have been widened."""
    number: Any = value
    return _number(int(number) if isinstance(value, numbers.Real) and number % 1 == 0 else value)


def _marked(data: Any) -> dict[str, str]:
    return {"@bytes": base64.b64encode(bytes(data)).decode()}


def _only(kind: Any, what: str, convert: Convert) -> Convert:
    def write(value: Any) -> Any:
        if isinstance(value, kind):
            return convert(value)
        if isinstance(value, str):
            return _text(value)
        raise expected(what, value)

    return write


def _or_plain(convert: Convert) -> Convert:
    return lambda value: value if is_plain(value) else convert(value)


_WRITERS: dict[str, Convert] = {
    **dict.fromkeys(("String", "char", "Character"), _text),
    **dict.fromkeys(("long", "Long", "int", "Integer", "short", "Short", "byte", "Byte", "BigInteger"), _whole),
    **dict.fromkeys(("double", "Double", "float", "Float", "BigDecimal"), _number),
    **dict.fromkeys(("boolean", "Boolean"), _only(bool, "a bool", bool)),
    "byte[]": _only(bytes | bytearray | memoryview, "bytes", _marked),
    "UUID": _only(UUID, "a UUID", str),
    "ZoneId": _only(ZoneInfo, "a ZoneInfo", str),
    **dict.fromkeys(("Instant", "OffsetDateTime", "LocalDateTime"), _only(datetime, "a datetime", _times.text_of)),
    "ZonedDateTime": _only(datetime, "a datetime", _times.text_with_zone),
    "LocalDate": _only(date, "a date", _times.text_of),
    "LocalTime": _only(time, "a time", _times.text_of),
    "Duration": _only(timedelta, "a timedelta", _times.text_of),
}

WRITERS = {name: _or_plain(convert) for name, convert in _WRITERS.items()}
write_constant = _or_plain(_only(enum.Enum, "an Enum, or a constant's name", lambda member: member.name))
