"""Java's dates and times as Python's.

Those have fewer digits and fewer years, and a value that is read and written back must lose nothing. So one with
nanoseconds remembers its text, and one that Python can't hold at all is left as text.
"""

import re
from collections.abc import Callable
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any, SupportsIndex
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

_NANOSECONDS = re.compile(r"\.\d{7}")
_LONGEST_PLAIN = len("2027-01-09T08:30:00.000000Z")
_DURATION = re.compile(r"PT(?:(-?\d+)H)?(?:(-?\d+)M)?(?:(-?[\d.]+)S)?")


class _Exact:
    """Whatever is worked out from it has no text."""

    text: str | None = None

    def __reduce_ex__(self, protocol: SupportsIndex) -> tuple[Any, ...]:
        return (*super().__reduce_ex__(protocol)[:2], self.__dict__)


class _ExactDatetime(_Exact, datetime):
    pass


class _ExactTime(_Exact, time):
    pass


class _ExactTimedelta(_Exact, timedelta):
    pass


def _remembering(value: _Exact, text: str) -> _Exact:
    value.text = text
    return value


def _datetime(text: str) -> Any:
    if len(text) <= _LONGEST_PLAIN and text[-1] == "Z":
        return datetime.fromisoformat(text)
    local, _, zone = text.partition("[")
    is_exact = _NANOSECONDS.search(local) is None
    value = datetime.fromisoformat(local)
    if zone:
        try:
            value = value.astimezone(ZoneInfo(zone[:-1]))
        except ZoneInfoNotFoundError:
            is_exact = False
    return value if is_exact else _remembering(_ExactDatetime.combine(value.date(), value.timetz()), text)


def _time(text: str) -> Any:
    return _remembering(_ExactTime.fromisoformat(text), text) if _NANOSECONDS.search(text) else time.fromisoformat(text)


def _duration(text: str) -> Any:
    parts = _DURATION.fullmatch(text)
    if parts is None:
        raise ValueError(text)
    hours, minutes, seconds = (Decimal(part or 0) for part in parts.groups())
    whole = (int(hours) * 60 + int(minutes)) * 60_000_000 + int(seconds * 1_000_000)
    if _NANOSECONDS.search(text):
        return _remembering(_ExactTimedelta(microseconds=whole), text)
    return timedelta(microseconds=whole)


def _or_text(parse: Callable[[str], Any]) -> Callable[[str], Any]:
    def read(text: str) -> Any:
        try:
            return parse(text)
        except (ValueError, OverflowError, ZoneInfoNotFoundError):
            return text

    return read


READERS: dict[str, Callable[[str], Any]] = {
    **dict.fromkeys(("Instant", "LocalDateTime", "OffsetDateTime", "ZonedDateTime"), _or_text(_datetime)),
    "LocalDate": _or_text(date.fromisoformat),
    "LocalTime": _time,
    "Duration": _or_text(_duration),
    "ZoneId": _or_text(ZoneInfo),
}


def text_of(value: date | time | timedelta) -> str:
    if isinstance(value, _Exact) and value.text is not None:
        return value.text
    if isinstance(value, timedelta):
        seconds, micros = divmod(abs(value) // timedelta(microseconds=1), 1_000_000)
        return f"{'-' if value < timedelta() else ''}PT{seconds}.{micros:06}S"
    zone = value.tzinfo if isinstance(value, datetime) else None
    return value.isoformat() + (f"[{zone.key}]" if isinstance(zone, ZoneInfo) and zone.key else "")
