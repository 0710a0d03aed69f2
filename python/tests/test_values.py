"""Values cross between Java and Python with nothing lost, and a write keeps what it does not set."""

import copy
import math
from dataclasses import dataclass, make_dataclass, replace
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from enum import Enum
from zoneinfo import ZoneInfo

import pytest
from records import Boxes, Bulk, Java, Leg, NewMap, Note, Order, Vessel

import driftwood
from driftwood import Heap, Scope

Side = Enum("Side", "PORT STARBOARD")


@dataclass
class Everything:
    side: Side
    cargo: list[Boxes | Bulk | None]
    legs: frozenset[Leg]
    sides: dict[str, Side]
    note: str | None


def test_a_dict_that_is_written_back_is_equal_in_java(java: Java, heap: Heap, scope: Scope) -> None:
    values = heap.map("everything")
    value = values.get(scope, "java")
    assert value["text"] == "süd\n\0🚢"
    assert (value["whole"], value["vast"], value["boxed"]) == (-(2**63), 10**5000, None)
    assert str(value["sum"]) == "0.10000000000000000000000000000000010"
    assert math.copysign(1, value["real"]) == -1
    assert value["depths"] == {7: [-math.inf, 1e300]}
    assert value["times"]["instant"] == datetime(1970, 1, 1, 0, 0, 1, 123456, UTC)
    assert value["times"]["span"] == timedelta(hours=-1)
    assert value["times"]["zoned"].tzinfo == ZoneInfo("Europe/Oslo")
    values.put(scope, "python", copy.deepcopy(value))
    assert java("equals python") == "true"

    value["times"]["instant"] += timedelta(seconds=1)
    values.put(scope, "python", value)
    assert values.get(scope, "python")["times"]["instant"] == datetime(1970, 1, 1, 0, 0, 2, 123456, UTC)


def test_a_dataclass_follows_its_annotations_and_keeps_the_rest(java: Java, heap: Heap, scope: Scope) -> None:
    values = heap.map("everything", Everything)
    value = values.get(scope, "java")
    assert value.cargo[:2] == [Boxes(2), None]
    assert math.isnan(value.cargo[2].tonnes)
    assert (value.side, value.legs, value.sides) == (Side.PORT, {Leg("Hull", "Kiel", 3)}, {"@type": Side.STARBOARD})
    values.put(scope, "java", replace(value, note="changed"))
    assert java("equals java") == "false"
    values.put(scope, "java", value)
    assert java("equals java") == "true"


def test_bytes(scope: Scope) -> None:
    assert scope.get(scope.create({"@type": "Sealed", "seal": b"\0\xff"}))["seal"] == b"\0\xff"
    with pytest.raises(driftwood.BadArgumentError, match="expected bytes"):
        scope.create({"@type": "Sealed", "seal": "abcd"})


def test_a_component_that_java_adds_meanwhile_is_kept_and_read(
    java: Java, new_map: NewMap, scope: Scope, name: str
) -> None:
    crates = new_map("crates")
    crates.put(scope, "c", {"weight": 5})
    stale = crates.get(scope, "c")
    java(f"newer-crate {name}")
    crates.put(scope, "c", stale | {"weight": 9, "leg": {"to": "Oslo"}})
    assert crates.get(scope, "c") == {
        "weight": 9,
        "leg": {"from": "Hull", "to": "Oslo", "hours": 3},
        "packed": date(2027, 1, 9),
    }


def test_a_write_that_might_lose_something_is_refused(new_map: NewMap, scope: Scope) -> None:
    orders = new_map("orders", Order)
    before = Order("Acme", 1, [Leg("Hull", "Kiel", 3), Leg("Hull", "Kiel", 4)])
    orders.put(scope, "o", before)
    for legs in ([{"from": "Oslo"}], [{"from": "Hull", "to": "Kiel"}]):
        with pytest.raises(driftwood.WrongTypeError, match="would lose"):
            orders.put(scope, "o", {"legs": legs})
    assert orders.get(scope, "o") == before


def test_a_derived_component_must_be_given(new_map: NewMap, scope: Scope) -> None:
    parcels = new_map("parcels")
    parcels.put(scope, "p", {"grams": 1500, "kilos": 1})
    with pytest.raises(driftwood.DeclarationError, match="derived component kilos"):
        parcels.put(scope, "p", {"grams": 2500})
    assert [entry.key for entry in parcels.find(scope, "kilos", 1)] == ["p"]


@pytest.mark.parametrize(
    ("fields", "words"),
    [
        ({"nme": "Larch"}, "no component called"),
        ({"name": 7}, "expected a string"),
        ({"name": b"Larch"}, "expected a string, but found bytes"),
        ({"name": "x" * 21_000_000}, "limit"),
        ({"x" * 3_000_000: 1}, "no component called"),
        ({"name": "\ud800"}, "surrogate"),
        ({"name": object()}, "expected a string, but found object"),
        ({"decks": 2**31}, "too large for the type int"),
        ({"bookedSlots": 2**63}, "whole number"),
        ({"bookedSlots": Decimal("1.5")}, "whole number"),
        ({"bookedSlots": True}, "whole number"),
        ({"bookedSlots": None}, "but found null"),
        ({"legs": [{"hours": "many"}]}, r"legs\[0\].hours"),
        ({"sister": [1, 0]}, "expected a handle"),
    ],
)
def test_a_value_of_another_type_is_refused(scope: Scope, fields: dict[str, object], words: str) -> None:
    with pytest.raises(driftwood.BadArgumentError, match=words):
        scope.create({"@type": "Vessel", **fields})


def test_an_instance_replaces_another_record_only_if_the_program_knows_all_of_that(
    java: Java, new_map: NewMap, heap: Heap, scope: Scope, name: str
) -> None:
    key, older_bulk = ("Hull", "PORT"), make_dataclass("Bulk", [("what", str)])
    berths = new_map("berths", Boxes | Bulk)
    berths.put(scope, key, Bulk("ore", 2.5))
    for known in (Boxes, Boxes | older_bulk):
        with pytest.raises(driftwood.WrongTypeError, match="more than this program knows"):
            heap.map(name, known).put(scope, key, Boxes(1))
    berths.put(scope, key, Boxes(1))
    assert berths.get(scope, key) == Boxes(1)

    java(f"holds {name}-nested")
    holds = heap.map(f"{name}-nested")
    holds.put(scope, "h", {"cargo": Bulk("ore", 2.5)})
    with pytest.raises(driftwood.WrongTypeError, match="more than this program knows"):
        holds.put(scope, "h", make_dataclass("Hold", [("cargo", Boxes | None)])(Boxes(1)))
    holds.put(scope, "h", make_dataclass("Hold", [("cargo", Boxes | Bulk)])(Boxes(1)))


def test_records_are_not_taken_for_each_other(new_map: NewMap, scope: Scope) -> None:
    note = scope.create(Note("hello"))
    with pytest.raises(driftwood.WrongTypeError, match="expected a Vessel"):
        scope.get(note, Vessel)
    with pytest.raises(driftwood.BadArgumentError, match=r"expected a handle of a JavaSide\$Vessel"):
        scope.create(Vessel("Larch", sister=note))
    orders = new_map("orders")
    for wrong in (Note("hello"), note):
        with pytest.raises(driftwood.BadArgumentError):
            orders.put(scope, "o", wrong)
