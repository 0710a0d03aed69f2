"""Times the calls that InJava.java does, on the maps that it has filled."""

import statistics
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import datetime
from typing import Any

import driftwood
from driftwood import Entry, Heap, Scope


@dataclass
class Leg:
    from_: str
    to: str
    hours: int
    price: float


@dataclass
class Order:
    customer: str
    number: int
    slots: int
    price: float
    due: datetime
    legs: list[Leg]


def median_micros(heap: Heap, keys: int, call: Callable[[Scope, int], object]) -> float:
    """Of the last of four seconds."""
    times = []
    with heap.scope() as scope:
        began = now = time.perf_counter()
        key = 0
        while now - began < 4:
            start, key = time.perf_counter(), (key + 7919) % keys
            call(scope, key)
            now = time.perf_counter()
            if now - began > 3:
                times.append(now - start)
    return statistics.median(times) * 1e6


def rows_a_second(count: int, entries: Callable[[], Iterator[Entry[Any]]], number: Callable[[Any], int]) -> float:
    began = time.perf_counter()
    assert sum(number(entry.value) for entry in entries()) == count * (count - 1) // 2
    return count / (time.perf_counter() - began)


def measure(heap: Heap, name: str, count: int) -> None:
    orders, typed = heap.map(name), heap.map(name, Order)
    with heap.scope() as scope:
        values = orders.get_all(scope, range(1000))

    def get_one(scope: Scope, key: int) -> None:
        found = orders.get(scope, key)
        assert found and found["number"] == key

    get = median_micros(heap, count, get_one)
    put = median_micros(heap, 1000, lambda scope, key: orders.put(scope, key, values[key]))
    both = median_micros(
        heap, count, lambda scope, key: scope.transact(lambda tx: orders.put(tx, key, orders.get(tx, key) or {}))
    )
    rows_a_second(count, orders.visit, lambda order: order["number"])  # The gateway is warm only after this.
    visit = rows_a_second(count, orders.visit, lambda order: order["number"])
    classes = rows_a_second(count, typed.visit, lambda order: order.number)
    with heap.scope() as scope:
        scan = rows_a_second(count, lambda: orders.scan(scope), lambda order: order["number"])
    print(
        f"python {name}: get {get:.0f} us, put {put:.0f} us, get and put {both:.0f} us,"
        f" visit {visit:.0f}/s, as dataclasses {classes:.0f}/s, scan {scan:.0f}/s"
    )


if __name__ == "__main__":
    with driftwood.connect(sys.argv[1:]) as connected:
        measure(connected, "small", 500_000)
        measure(connected, "large", 25_000)
