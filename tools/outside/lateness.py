"""How late a call was, beyond what a measured stall explains. timing/Lags.java takes the measurements."""

import bisect
from collections.abc import Mapping, Sequence
from typing import Any

from calls import DEADLINE, S

Line = Mapping[str, Any]

# In microseconds, as are all times here.
SAMPLE = 50_000
# The client's timers go by whole milliseconds, and the caller has then to wake.
TIMER_GRAIN = 2_000


def asked_to_wait(call: Line) -> int:
    return int(call.get("extra", 0) + S * ((call["load"], call["op"]) == ("watch", "next")))


def unexplained(call: Line, lags: Sequence[Line]) -> int:
    """Above 0 if its first answer came too late. The lags are those of its own program, in order."""
    start, end, wait = call["start"], call.get("doubt", call["end"]), asked_to_wait(call)
    due = start + wait + DEADLINE
    late = int(end - due - TIMER_GRAIN)
    if late <= 0 or not lags:
        return late
    # A stall in between moves no deadline, unless that is counted from the end of a wait.
    first = lags[min(len(lags) - 1, bisect.bisect_right(lags, start, key=lambda sample: sample["end"]))]
    before_the_clock_was_read = lag_within(lags, start, due if wait else first["end"])
    never_measured = min(SAMPLE, max(0, end - lags[-1]["end"]))
    return int(late - before_the_clock_was_read - lag_within(lags, due, end) - never_measured)


def lag_within(lags: Sequence[Line], start: int, end: int) -> int:
    """The most that may have fallen in that time."""
    first = bisect.bisect_right(lags, start, key=lambda sample: sample["end"])
    last = bisect.bisect_left(lags, end, key=lambda sample: sample["start"])
    return sum(min(each["lag"], min(end, each["end"]) - max(start, each["start"])) for each in lags[first:last])
