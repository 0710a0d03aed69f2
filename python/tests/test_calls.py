"""Objects, roots, maps, transactions, channels and views."""

import itertools
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import make_dataclass
from enum import Enum
from pathlib import Path

import pytest
from records import Boxes, Bulk, Java, Leg, NewMap, Note, Order, Vessel

import driftwood
from driftwood import Change, Handle, Heap, Range, Scope, Transaction


def test_a_handle_keeps_its_object_alive_until_its_scope_closes(java: Java, heap: Heap) -> None:
    with heap.scope() as kept:
        with heap.scope() as first:
            made = first.create(Note("held"))
            handle, object_id = kept.keep(made), made.object_id()
        with pytest.raises(driftwood.ClosedError):
            kept.get(made)
        assert java(f"survives {object_id}") == "true"
        assert kept.get(handle, Note) == Note("held")
    assert java(f"survives {object_id}") == "false"


def test_a_ring_is_made_named_and_found(heap: Heap, scope: Scope, name: str) -> None:
    def make(tx: Transaction) -> set[Handle]:
        larch = tx.declare(Vessel)
        birch = tx.create(Vessel("Birch", sister=larch))
        tx.define(larch, Vessel("Larch", sister=birch))
        assert tx.get(birch, Vessel).sister == larch
        tx.set_root(name, larch)
        return {larch, birch}

    made = scope.transact(make)
    with heap.scope() as other:
        larch = other.get_root(name)
        birch = other.get(larch, Vessel).sister
        assert {larch, birch} == made
        assert [each["name"] for each in other.get_all([birch, larch])] == ["Birch", "Larch"]
        assert name in other.roots()
        with pytest.raises(driftwood.BadArgumentError):
            other.set_root(name, birch)
        other.replace_root(name, birch)
        assert other.get_root(name) == birch


def keys(entries: object) -> list[object]:
    return [entry.key for entry in entries]


def test_maps_and_searches(new_map: NewMap, scope: Scope) -> None:
    orders = new_map("orders", Order)
    first = Order("Acme", 4, [Leg("Hull", "Kiel", 3)])
    assert orders.put(scope, "a1", first) is None
    assert orders.put_if_absent(scope, "a1", Order("Other", 0)) == orders.handle(scope, "a1")
    orders.put_all(scope, {"a2": Order("Birk", 9), "b1": Order("Cole", 1)})
    assert orders.get_all(scope, ["a1", "none"]) == {"a1": first}
    assert keys(orders.find(scope, "port", "Kiel")) == ["a1"]
    assert keys(orders.find(scope, "slots", Range(above=1, descending=True))) == ["a2", "a1"]
    assert keys(orders.scan(scope, Range(prefix="a", above="a1"))) == ["a2"]
    assert scope.get(orders.remove(scope, "a1"), Order) == first
    assert (orders.get(scope, "a1"), orders.size(scope)) == (None, 2)
    with pytest.raises(driftwood.DeclarationError, match="only port, slots"):
        orders.find(scope, "colour", "red")


def test_keys_that_are_records_and_values_of_several(new_map: NewMap, scope: Scope) -> None:
    berths = new_map("berths", Boxes | Bulk)
    stored = {("Hull", "PORT"): Boxes(1), ("Hull", "STARBOARD"): Bulk("ore", 2.5), ("Kiel", "PORT"): Boxes(3)}
    berths.put_all(scope, stored)
    assert {key: value for key, value, _ in berths.scan(scope)} == stored
    assert keys(berths.scan(scope, Range(above=("Hull",)))) == [("Kiel", "PORT")]
    with pytest.raises(driftwood.BadArgumentError, match="its parts are port, side"):
        berths.get(scope, ("Hull",))


def test_long_scans_give_each_entry_once_and_may_be_left(new_map: NewMap, scope: Scope) -> None:
    notes = new_map("notes", Note)
    notes.put_all(scope, {number: Note(str(number)) for number in range(3000)})
    for entries in (notes.scan(scope), notes.visit()):
        assert sorted(keys(entries)) == list(range(3000))
    assert scope.transact(lambda tx: len(keys(notes.scan(tx, limit=100)))) == 100
    visited = []
    for key, _, handle in itertools.islice(notes.visit(), 100):
        assert scope.get(handle, Note) == Note(str(key))
        visited.append(handle)
    with pytest.raises(driftwood.ClosedError):
        scope.get(visited[0])


def test_an_iteration_that_has_failed_never_seems_to_have_ended(new_map: NewMap, heap: Heap, scope: Scope) -> None:
    notes, closing = new_map("notes", Note), heap.scope()
    notes.put_all(scope, {number: Note("") for number in range(1000)})
    iterations = [notes.scan(closing), notes.visit(), closing.roots()]
    closing.close()
    notes.close()
    for iteration in iterations * 3:
        with pytest.raises(driftwood.ClosedError):
            list(iteration)


def test_a_body_runs_again_after_a_conflict_and_its_old_handles_are_closed(scope: Scope) -> None:
    vessel, twin = scope.create(Vessel("Larch")), scope.create(Vessel("Birch"))
    made = []

    def book(tx: Transaction) -> int:
        seen = tx.get_field(vessel, "booked_slots")
        made.append(tx.create(Note("attempt")))
        if seen < 20:
            scope.transact(lambda rival: [rival.add(each, "booked_slots", 10) for each in (vessel, twin)])
        if seen == 10 and tx.get_field(twin, "booked_slots") != seen:
            raise KeyError("of an attempt that saw two instants")
        tx.set(vessel, booked_slots=seen + 1)
        return seen

    assert scope.transact(book) == 20
    assert scope.get(vessel, Vessel).booked_slots == 21
    assert scope.get(made[-1], Note) == Note("attempt")
    with pytest.raises(driftwood.ClosedError):
        scope.get(made[0])
    scope.set(vessel, booked_slots=0)
    with pytest.raises(driftwood.ConflictError):
        scope.transact_once(book)


def test_a_body_that_raises_changes_nothing_and_nor_does_a_refused_set(scope: Scope) -> None:
    vessel = scope.create(Vessel("Larch"))

    def fail(tx: Transaction) -> None:
        tx.set(vessel, name="Birch")
        raise KeyError("mine")

    def go_on(tx: Transaction) -> None:
        with pytest.raises(driftwood.BadArgumentError):
            tx.set(vessel, cancelled=True, name="x" * 2**21)

    with pytest.raises(KeyError, match="mine"):
        scope.transact(fail)
    scope.transact(go_on)
    assert scope.get(vessel, Vessel) == Vessel("Larch")


def test_adds_keep_their_bounds_from_many_threads(scope: Scope) -> None:
    vessel = scope.create(Vessel("Larch"))

    def book(_: int) -> int:
        try:
            scope.transact_once(lambda tx: tx.add(vessel, "booked_slots", 3, most=100))
        except driftwood.OutOfBoundsError as full:
            assert full.object_id == vessel.id
            return 0
        return 3

    with ThreadPoolExecutor(8) as threads:
        assert sum(threads.map(book, range(60))) == 99
    assert scope.get(vessel, Vessel).booked_slots == 99


def test_a_peek_is_not_validated_and_an_expectation_is(new_map: NewMap, scope: Scope) -> None:
    vessel = scope.create({"@type": "Vessel", "legs": [Leg("Hull", "Kiel", 3)]})
    notes = new_map("notes")

    def choose(tx: Transaction) -> None:
        tx.peek().get(vessel)
        scope.add(vessel, "decks", 1)
        tx.expect(vessel, cancelled=False, legs=[Leg("Hull", "Kiel", 3)])
        notes.expect(tx, 1, None)
        notes.put(tx, 2, Note("chosen"))

    scope.transact_once(choose)
    for spoil, mend in (
        (lambda: scope.set(vessel, cancelled=True), lambda: scope.set(vessel, cancelled=False)),
        (lambda: notes.put(scope, 1, Note("taken")), lambda: notes.remove(scope, 1)),
        (lambda: scope.set(vessel, legs=[]), lambda: None),
    ):
        spoil()
        with pytest.raises(driftwood.ExpectationError):
            scope.transact(choose)
        mend()


def test_channels(heap: Heap, scope: Scope) -> None:
    channel, vessel = scope.open_channel(2), scope.create(Vessel("Larch"))
    assert scope.receive(channel, timeout=0.01) is None
    scope.transact(lambda tx: tx.send(channel, {"@type": "JavaSide$Order", "vessels": [vessel]}))
    scope.send(channel, Note("second"))
    with heap.scope(deadline=1) as hasty, pytest.raises(driftwood.ChannelFullError):
        hasty.send(channel, Note("third"))

    with pytest.raises(driftwood.UnreadableMessageError):
        scope.transact(lambda tx: tx.receive(channel, Note, timeout=10))
    assert scope.transact(lambda tx: tx.receive(channel, timeout=10))["vessels"] == [vessel]

    [lease] = scope.lease(channel, Note, seconds=60, timeout=10)
    lease.release()
    [again] = scope.lease(channel, Note, seconds=60, timeout=10)
    assert (again.message, again.attempt) == (Note("second"), lease.attempt + 1)
    scope.transact(lambda tx: tx.acknowledge(again))
    scope.send(channel, Boxes(3))
    assert scope.receive(channel, Note | Boxes, timeout=10) == Boxes(3)
    assert scope.receive(channel, timeout=0.01) is None


def test_views_show_the_past_and_its_changes(new_map: NewMap, heap: Heap, scope: Scope, name: str) -> None:
    orders = new_map("orders", Order)
    vessels = {"vessels": [scope.create(Vessel("Larch"))]}
    orders.put_all(scope, {"kept": vessels, "changed": Order("Acme", 1), "gone": Order("Birk", 2)})
    with heap.take_view() as then:
        orders.put_all(scope, {"kept": vessels, "changed": Order("Acme", 5), "new": Order("Cole", 3)})
        orders.remove(scope, "gone")
        with heap.take_view() as now, then.scope() as past:
            old = then.map(name, Order)
            assert keys(old.find(past, "slots", 2)) == ["gone"]
            assert list(now.map(name, Order).changes(old)) == [
                Change("changed", Order("Acme", 1), Order("Acme", 5)),
                Change("gone", Order("Birk", 2), None),
                Change("new", None, Order("Cole", 3)),
            ]
            with pytest.raises(driftwood.BadArgumentError):
                scope.get(old.handle(past, "gone"))
            with pytest.raises(driftwood.BadArgumentError, match="same heap or view"):
                orders.get(past, "gone")
        assert then.instant in heap.view_instants()
        with heap.view_as_of(then.instant) as same:
            assert same.instant == then.instant


def test_a_view_is_read_by_the_types_and_indexes_that_came_after_it(
    java: Java, new_map: NewMap, heap: Heap, scope: Scope, name: str
) -> None:
    pallet = make_dataclass("Pallet", [("port", str), ("surcharge", int)])
    pallets = new_map("pallets")
    pallets.put(scope, "p", {"port": "Hull", "tag": {"text": "old"}})
    with heap.take_view() as taken:
        java(f"newer-pallets {name}")
    pallets.put(scope, "p", pallet("Kiel", 5))
    with heap.open_view(taken.instant) as then, heap.take_view() as now, then.scope() as past:
        old = then.map(name, pallet)
        assert list(now.map(name, pallet).changes(old)) == [Change("p", pallet("Hull", 0), pallet("Kiel", 5))]
        assert then.map(name).get(past, "p")["tag"] == {"text": "old", "marks": []}
        searches = [("port", "Hull"), ("port", "Kiel"), ("surcharge", 0), ("grade", Enum("Grade", "FINE").FINE)]
        assert [keys(old.find(past, *each)) for each in searches] == [["p"], [], ["p"], []]
        with pytest.raises(driftwood.DeclarationError, match="derived"):
            old.find(past, "derived", 0)


def test_two_example_optimisers_side_by_side_book_no_slot_twice(java: Java, heap: Heap) -> None:
    examples = Path(__file__).parents[1] / "examples"
    subprocess.run(
        [os.environ["DRIFTWOOD_COMMAND"], "run", examples / "Fleet.java", os.environ["DRIFTWOOD_SEEDS"]], check=True
    )
    both = [
        subprocess.Popen([sys.executable, examples / "optimiser.py"], stdout=subprocess.PIPE, text=True) for _ in "ab"
    ]
    said = [[int(number) for number in re.findall(r"\d+", each.communicate()[0])] for each in both]
    assert [each.returncode for each in both] == [0, 0]
    assert all(needed == given for _, needed, given in said)
    booked = [order for _, order, _ in heap.map("fleet/orders").visit() if order["voyage"]]
    assert len(booked) == said[0][0] + said[1][0] > 100
    assert all(voyage["booked"] <= voyage["capacity"] for _, voyage, _ in heap.map("fleet/voyages").visit())


def test_a_new_object_is_a_key_in_the_transaction_that_makes_it(new_map: NewMap, scope: Scope) -> None:
    jobs = new_map("by-vessel")

    def book(tx: Transaction) -> Handle:
        vessel = tx.create(Vessel("Larch"))
        jobs.put(tx, "a", {"vessel": vessel})
        assert [entry.key for entry in jobs.find(tx, "vessel", vessel)] == ["a"]
        return vessel

    assert [entry.key for entry in jobs.find(scope, "vessel", scope.transact(book))] == ["a"]
