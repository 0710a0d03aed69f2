"""Java's dates and times as Python's.

Those have fewer digits and fewer years, and a value that is read and written back must lose nothing. So one with
nanoseconds remembers its text, and one that Python can't hold at all is left as text.
"""

import copy
import re
from collections.abc import Callable
from datetime import date, datetime, time, timedelta
from typing import Any, SupportsIndex
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

_NANOSECONDS = re.compile(r"\.\d{6}(\d+)")
_LONGEST_PLAIN = len("2027-01-09T08:30:00.000000Z")
_DURATION = re.compile(r"PT(?:(-?\d+)H)?(?:(-?\d+)M)?(?:(-?)(\d+)(?:\.(\d+))?S)?")


class _Exact:
    """Whatever is worked out from it has no text."""

    text: str | None = None
    is_key = False
    """Keys that differ only in their nanoseconds are not equal, or a dict would take them for one."""

    def __eq__(self, other: object) -> bool:
        is_equal = super().__eq__(other)
        if is_equal is True and (self.is_key or getattr(other, "is_key", False)):
            return _nanoseconds_of(self) == _nanoseconds_of(other)
        return is_equal

    def __ne__(self, other: object) -> bool:
        return not self == other

    def __hash__(self) -> int:
        return super().__hash__()

    def __reduce_ex__(self, protocol: SupportsIndex) -> tuple[Any, ...]:
        return (*super().__reduce_ex__(protocol)[:2], self.__dict__)


class _ExactDatetime(_Exact, datetime):
    pass


class _ExactTime(_Exact, time):
    pass


class _ExactTimedelta(_Exact, timedelta):
    pass


_EXACT: dict[type, type] = {datetime: _ExactDatetime, time: _ExactTime, timedelta: _ExactTimedelta}


def _nanoseconds_of(value: object) -> str:
    found = _NANOSECONDS.search(value.text or "") if isinstance(value, _Exact) else None
    return found[1] if found else ""


def as_key(key: Any) -> Any:
    """The same, but that any time in it is unequal to one with other nanoseconds."""
    if type(key) is tuple:
        return tuple(map(as_key, key))
    if isinstance(key, _Exact):
        key = copy.copy(key)
    elif type(key) in _EXACT:
        key = _EXACT[type(key)](*key.__reduce_ex__(4)[1])
    else:
        return key
    key.is_key = True
    return key


def reading_keys(read: Callable[[str], Any]) -> Callable[[str], Any]:
    return lambda text: as_key(read(text)) if _NANOSECONDS.search(text) else read(text)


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
    hours, minutes, sign, seconds, fraction = parts.groups("0")
    whole = (int(hours) * 60 + int(minutes)) * 60_000_000 + int(f"{sign}{seconds}{fraction:0<6.6}")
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
    if not isinstance(value, timedelta):
        return value.isoformat()
    # A pandas Timedelta has nanoseconds too.
    micros = (value.days * 86_400 + value.seconds) * 1_000_000 + value.microseconds
    nanos = micros * 1000 + int(getattr(value, "nanoseconds", 0))
    seconds, fraction = divmod(abs(nanos), 10**9)
    return f"{'-' if nanos < 0 else ''}PT{seconds}.{fraction:09}S"


def text_with_zone(value: datetime) -> str:
    text, zone = text_of(value), value.tzinfo
    return f"{text}[{zone.key}]" if isinstance(zone, ZoneInfo) and zone.key and "[" not in text else text
