"""What has been read keeps the components that its dataclass lacks."""

import gc
from dataclasses import dataclass, make_dataclass, replace
from typing import Any

import pytest
from records import NewMap, Vessel

import driftwood
from driftwood import Heap, Scope, _classes


@dataclass
class Leg:
    to: str


@dataclass
class Job:
    order: str
    leg: Leg


def whole_job(scope: Scope) -> dict[str, Any]:
    return {
        "@type": "Job",
        "order": "LF-1",
        "holds": ["explosive"],
        "leg": {"from": "Hull", "to": "Kiel", "hours": 3},
        "due": "2027-01-09T08:30:00.000000001Z",
        "vessel": scope.create(Vessel("Larch")),
    }


@pytest.mark.parametrize("options", [{}, {"frozen": True}, {"slots": True}], ids=str)
def test_a_record_that_is_moved_or_forwarded_is_whole(new_map: NewMap, scope: Scope, options: dict[str, bool]) -> None:
    older = make_dataclass("Job", [("order", str), ("leg", Leg)], **options)
    jobs, channel = new_map("jobs"), scope.open_channel(2)
    jobs.put_all(scope, {"a": whole_job(scope), "other": {"holds": ["its own"]}})
    whole, job = jobs.get(scope, "a"), scope.get(jobs.handle(scope, "a"), older)
    jobs.put_all(scope, {"new": job})
    jobs.put(scope, "other", job)
    scope.send(channel, job)
    scope.transact(lambda tx: tx.send(channel, tx.receive(channel, older, timeout=10)))
    copies = [*jobs.get_all(scope, ["new", "other"]).values(), scope.get(scope.create(job))]
    for each in (*copies, scope.receive(channel, timeout=10)):
        assert each | {"@type": ""} == whole | {"@type": ""}
        assert each["due"].text == whole["due"].text


def test_a_changed_instance_keeps_its_own_and_a_constructed_one_inherits(new_map: NewMap, scope: Scope) -> None:
    jobs = new_map("jobs", Job)
    jobs.put_all(scope, {"a": whole_job(scope), "b": {"holds": ["its own"]}})
    job, vessel = jobs.get(scope, "a"), scope.create(Vessel("Birch"))
    assert vars(job).keys() == {"order", "leg"}
    job.leg.to = "Oslo"
    scope.set(vessel, legs=[job.leg])
    assert scope.get(vessel)["legs"] == [{"from": "Hull", "to": "Oslo", "hours": 3}]
    jobs.put(scope, "b", replace(job, order="LF-2"))
    assert scope.get(jobs.handle(scope, "b"))["holds"] == ["its own"]


def test_its_handles_outlast_their_scope_only_where_the_key_still_has_them(
    new_map: NewMap, heap: Heap, scope: Scope, name: str
) -> None:
    jobs, whole = new_map("jobs", Job), whole_job(scope)
    jobs.put(scope, "a", whole)
    with heap.scope() as earlier, heap.take_view() as view, view.scope() as past:
        read = [jobs.get(earlier, "a"), view.map(name, Job).get(past, "a")]
        jobs.put(scope, "a", read[1])
    for job in read:
        jobs.put(scope, "a", job)
        assert scope.get(jobs.handle(scope, "a"))["vessel"] == whole["vessel"]
        with pytest.raises(driftwood.ClosedError):
            jobs.put(scope, "b", job)


def test_a_derived_component_that_is_only_carried_along_is_not_given(new_map: NewMap, scope: Scope) -> None:
    parcels = new_map("parcels", make_dataclass("Parcel", [("grams", int)]))
    parcels.put(scope, "p", {"grams": 1500, "kilos": 1})
    parcel = parcels.get(scope, "p")
    parcel.grams = 2500
    with pytest.raises(driftwood.DeclarationError, match="derived component kilos"):
        parcels.put(scope, "p", parcel)


@pytest.mark.parametrize("slots", [False, True])
def test_it_is_remembered_for_just_as_long_as_the_instance_lives(slots: bool) -> None:
    kind, remembered = make_dataclass("Job", [], slots=slots), _classes.Remembered()
    kept = kind()
    remembered.put(kept, "kept")
    for _ in range(10_000):
        passing = kind()
        assert remembered.get(passing) is None
        remembered.put(passing, "passing")
    gc.collect()
    assert remembered.get(kept) == "kept"
    assert len(remembered._weak) + len(remembered._strong) < 1000
