"""A value is converted by the type that the heap has declared for its place, and keys are too."""

import decimal
import enum
import math
from collections import namedtuple
from dataclasses import InitVar, dataclass, field, make_dataclass
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from fractions import Fraction
from uuid import UUID
from zoneinfo import ZoneInfo

import pytest
from records import NewMap, Note, Vessel

from driftwood import BadArgumentError, Range, Scope


class Port(enum.StrEnum):
    HULL = "Hull"


class Side(enum.StrEnum):
    PORT = enum.auto()


def stored(scope: Scope, record: str, **components: object) -> dict[str, object]:
    found = scope.get(scope.create({"@type": record, **components}))
    return {name: found[name] for name in components}


def test_an_enum_is_its_name_only_where_the_heap_has_an_enum(new_map: NewMap, scope: Scope) -> None:
    jobs = new_map("jobs")
    jobs.put(scope, Port.HULL, {"order": Port.HULL, "side": Side.PORT})
    [(key, job, _)] = jobs.scan(scope)
    assert (key, job["order"], job["side"]) == ("Hull", "Hull", "PORT")
    assert [len(list(jobs.find(scope, *each))) for each in (("order", Port.HULL), ("side", Side.PORT))] == [1, 1]
    handle = scope.create({"@type": "Everything"})
    scope.set(handle, text=Side.PORT, side=Side.PORT)
    scope.transact(lambda tx: tx.expect(handle, text=Side.PORT, side=Side.PORT))
    assert scope.get(handle)["text"] == "port"
    assert stored(scope, "Vessel", decks=enum.IntEnum("Decks", {"HI": 9}).HI) == {"decks": 9}


@pytest.mark.parametrize(
    "other",
    [math.nan, math.inf, Decimal(1), 10**30, UUID(int=1), date(2027, 1, 9), timedelta(), enum.Enum("Plain", "A").A],
    ids=repr,
)
def test_only_a_string_is_taken_for_a_string(new_map: NewMap, scope: Scope, other: object) -> None:
    notes, vessel = new_map("jobs"), scope.create(Vessel("Larch"))
    for call in (
        lambda: notes.put(scope, "a", {"order": other}),
        lambda: notes.put(scope, "a", {"holds": [other]}),
        lambda: notes.put(scope, other, {}),
        lambda: notes.find(scope, "order", other),
        lambda: scope.set(vessel, name=other),
        lambda: stored(scope, "Everything", sides={other: "PORT"}),
    ):
        with pytest.raises(BadArgumentError, match="expected a string"):
            call()
    assert notes.size(scope) == 0


def test_a_dict_is_never_taken_for_a_handle(scope: Scope) -> None:
    vessel = scope.create(Vessel("Larch"))
    with pytest.raises(BadArgumentError, match="expected a handle"):
        stored(scope, "Vessel", sister=scope._link.number_of(vessel))


def test_a_whole_number_keeps_its_digits_whatever_its_class(new_map: NewMap, scope: Scope) -> None:
    assert stored(scope, "Everything", whole=2.0**62, vast=2.0**80) == {"whole": 2**62, "vast": 2**80}
    assert stored(scope, "Everything", whole=Fraction(2**62 + 1)) == {"whole": 2**62 + 1}
    notes, vessel = new_map("notes", Note), scope.create(Vessel("Larch"))
    notes.put(scope, 2.0**62, Note("far"))
    scope.set(vessel, booked_slots=2.0**62)
    assert (notes.get(scope, 2**62), scope.get(vessel, Vessel).booked_slots) == (Note("far"), 2**62)


@pytest.mark.parametrize(
    "lane",
    [make_dataclass("Lane", ["to", "from_"], frozen=True), namedtuple("Lane", ["to", "from_"])],
    ids=["dataclass", "NamedTuple"],
)
def test_the_parts_of_a_key_go_by_their_names(new_map: NewMap, scope: Scope, lane: type) -> None:
    lanes, outward = new_map("lanes", Note), lane(from_="Hull", to="Kiel")
    lanes.put_all(scope, {("Kiel", "Hull"): Note("homeward")})
    lanes.put(scope, outward, Note("outward"))
    assert lanes.get(scope, ("Hull", "Kiel")) == Note("outward")
    assert lanes.get_all(scope, [outward]) == {outward: Note("outward")}
    assert [entry.key for entry in lanes.scan(scope, Range(at_most=outward))] == [("Hull", "Kiel")]
    lanes.remove(scope, outward)
    assert [entry.value for entry in lanes.scan(scope)] == [Note("homeward")]


def test_a_key_with_other_names_must_be_a_tuple(new_map: NewMap, scope: Scope) -> None:
    lanes = new_map("lanes", Note)
    lanes.put(scope, namedtuple("Lane", "origin end")("Hull", "Kiel"), Note("outward"))
    assert lanes.get(scope, ("Hull", "Kiel")) == Note("outward")
    with pytest.raises(BadArgumentError, match="no part called 'origin', only from, to"):
        lanes.get(scope, make_dataclass("Lane", ["origin", "end"])("Hull", "Kiel"))


def test_a_field_that_the_constructor_does_not_take_is_read(new_map: NewMap, scope: Scope) -> None:
    @dataclass(frozen=True)
    class Job:
        order: str
        holds: list[str] = field(default_factory=list, init=False)

    jobs = new_map("jobs", Job)
    jobs.put(scope, "j", {"holds": ["customs"]})
    jobs.put(scope, "j", jobs.get(scope, "j"))
    assert jobs.get(scope, "j").holds == ["customs"]


def test_an_init_var_takes_no_component(scope: Scope) -> None:
    @dataclass
    class Vessel:
        name: str
        verbose: InitVar[bool] = False
        decks: int = 0

    assert scope.get(scope.create({"@type": "Vessel", "decks": 3}), Vessel).decks == 3


@pytest.mark.parametrize("span", [timedelta(seconds=59, microseconds=999_951), timedelta(hours=-1, microseconds=-5)])
def test_a_duration_is_not_rounded_by_the_context_of_decimals(scope: Scope, span: timedelta) -> None:
    with decimal.localcontext(prec=4):
        assert stored(scope, "Times", span=span) == {"span": span}


def test_a_duration_with_nanoseconds_keeps_them(scope: Scope) -> None:
    class Timedelta(timedelta):
        """As pandas has it, for 1,999 ns below zero."""

        nanoseconds = 1

    times = scope.create({"@type": "Times", "span": Timedelta(microseconds=-2)})
    scope.transact(lambda tx: tx.expect(times, span="PT-0.000001999S"))


def test_an_instant_needs_no_zone_that_java_knows(scope: Scope) -> None:
    noon = datetime(2027, 1, 9, 12, tzinfo=ZoneInfo("EST"))
    assert stored(scope, "Times", instant=noon) == {"instant": noon}


def test_keys_in_one_microsecond_stay_apart(new_map: NewMap, scope: Scope) -> None:
    instants = new_map("instants", Note)
    notes = [Note(f"2027-01-09T08:30:00.00000100{nanos}Z") for nanos in range(3)]
    instants.put_all(scope, {note.text: note for note in notes})
    scanned = {key: note for key, note, _ in instants.scan(scope)}
    assert list(scanned.values()) == notes
    assert instants.get_all(scope, scanned) == scanned
    as_values = [stored(scope, "Times", instant=note.text)["instant"] for note in notes]
    found = instants.get_all(scope, as_values)
    assert [found[key] for key in as_values] == notes


def test_keys_that_a_dict_would_merge_are_refused(new_map: NewMap, scope: Scope) -> None:
    instants = new_map("instants", Note)
    twice = [datetime(2027, 10, 31, 2, 30, tzinfo=ZoneInfo("Europe/Oslo"), fold=fold) for fold in (0, 1)]
    for key in twice:
        instants.put(scope, key, Note(str(key.fold)))
    with pytest.raises(BadArgumentError, match="take them for one"):
        instants.get_all(scope, twice)
    assert len(instants.get_all(scope, [key.astimezone(UTC) for key in twice * 2])) == 2


def test_so_are_the_two_zeros(new_map: NewMap, scope: Scope) -> None:
    bands = new_map("bands", Note)
    bands.put(scope, 0.0, Note("above"))
    bands.put(scope, -0.0, Note("below"))
    with pytest.raises(BadArgumentError, match="take them for one"):
        bands.get_all(scope, [-0.0, 0.0])
