"""Books each open order on the cheapest voyage that arrives in time and has room. Several can run at once.

./driftwood cluster up --views
./driftwood run python/examples/Fleet.java 127.0.0.1:7400
python python/examples/optimiser.py
"""

import sys
from dataclasses import dataclass, replace
from datetime import date
from enum import Enum, auto
from functools import partial

import driftwood
from driftwood import Handle, HeapMap, Transaction


class Status(Enum):
    OPEN = auto()
    BOOKED = auto()


@dataclass
class Voyage:
    port: str
    arrives: date
    price_per_slot: int
    capacity: int
    booked: int
    cancelled: bool


@dataclass
class Order:
    port: str
    due: date
    slots: int
    status: Status
    voyage: Handle | None


@dataclass
class Booking:
    order: str
    voyage: Handle


def book(orders: HeapMap[Order], voyages: HeapMap[Voyage], bookings: Handle, key: str, tx: Transaction) -> bool:
    order = orders.get(tx, key)
    if order is None or order.status is not Status.OPEN:
        return False
    # The survey only informs the choice, so other bookings don't make this one start again.
    fitting = [
        (voyage, handle)
        for _, voyage, handle in voyages.scan(tx.peek())
        if voyage.port == order.port
        and voyage.arrives <= order.due
        and voyage.booked + order.slots <= voyage.capacity
        and not voyage.cancelled
    ]
    if not fitting:
        return False
    best, handle = min(fitting, key=lambda pair: pair[0].price_per_slot)
    tx.expect(handle, cancelled=False, capacity=best.capacity)
    tx.add(handle, "booked", order.slots, most=best.capacity)
    orders.put(tx, key, replace(order, status=Status.BOOKED, voyage=handle))
    tx.send(bookings, Booking(key, handle))
    return True


def optimise(heap: driftwood.Heap) -> int:
    orders, voyages = heap.map("fleet/orders", Order), heap.map("fleet/voyages", Voyage)
    with heap.scope() as scope:
        largest_first = sorted(orders.find(scope, "status", Status.OPEN), key=lambda entry: -entry.value.slots)
        bookings = scope.get_root("fleet/bookings")
        assert bookings is not None
        booked = 0
        for entry in largest_first:
            while True:
                try:
                    booked += scope.transact(partial(book, orders, voyages, bookings, entry.key))
                    break
                except (driftwood.OutOfBoundsError, driftwood.ExpectationError):
                    pass  # The voyage has filled up or changed since the survey, so choose again.
    return booked


def report(heap: driftwood.Heap) -> None:
    """A view is of one instant, so its two sums agree even while others are booking."""
    with heap.take_view() as view:
        ordered = sum(order.slots for _, order, _ in view.map("fleet/orders", Order).visit() if order.voyage)
        taken = sum(voyage.booked for _, voyage, _ in view.map("fleet/voyages", Voyage).visit())
    print(f"The booked orders need {ordered} slots, and the voyages have given {taken}.")


if __name__ == "__main__":
    with driftwood.connect(sys.argv[1:] or None, name="optimiser") as connected:
        print(f"Booked {optimise(connected)} orders.")
        report(connected)
