"""What has been read keeps the components that its dataclass lacks."""

import gc
from dataclasses import dataclass, make_dataclass, replace
from typing import Any

import pytest
from records import Java, NewMap, Vessel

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
    given = whole_job(scope)
    jobs.put_all(scope, {"a": given, "other": given | {"order": "LF-2"}})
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


def test_one_that_is_put_back_keeps_what_others_have_written_since(new_map: NewMap, scope: Scope) -> None:
    jobs = new_map("jobs", Job)
    jobs.put(scope, "a", whole_job(scope))
    readings = [jobs.get(scope, "a"), jobs.get_all(scope, ["a"])["a"], next(jobs.scan(scope)).value]
    for job, holds in zip(readings, (["customs"], [], ["customs"]), strict=True):
        jobs.put(scope, "a", {"holds": holds})
        job.order = "changed"
        jobs.put(scope, "a", job)
        assert scope.get(jobs.handle(scope, "a")).items() >= {"order": "changed", "holds": holds}.items()
    jobs.remove(scope, "a")
    jobs.put(scope, "a", readings[0])
    assert scope.get(jobs.handle(scope, "a"))["holds"] == ["explosive"]


def test_what_it_carries_replaces_no_other_data(new_map: NewMap, scope: Scope) -> None:
    jobs = new_map("jobs", Job)
    jobs.put_all(scope, {"a": whole_job(scope), "b": {"holds": ["its own"]}, "bare": {}})
    job = jobs.get(scope, "a")
    jobs.put(scope, "a", {"leg": {"hours": 4}})
    for key, value in (("b", jobs.get(scope, "bare")), ("b", job), ("a", job), ("bare", job)):
        with pytest.raises(driftwood.WrongTypeError, match="newer data"):
            jobs.put(scope, key, value)


def test_one_that_was_read_by_a_handle_does_not_undo_a_clearing(new_map: NewMap, scope: Scope) -> None:
    jobs = new_map("jobs", Job)
    bare = scope.create(whole_job(scope))
    jobs.put(scope, "a", bare)
    found = [scope.get(jobs.handle(scope, "a"), Job), *scope.get_all([next(jobs.scan(scope)).handle], Job)]
    jobs.put(scope, "a", {"holds": []})
    for job in (*found, scope.get(bare, Job)):
        job.order = "changed"
        with pytest.raises(driftwood.WrongTypeError, match="newer data"):
            jobs.put(scope, "a", job)
    job = scope.get(jobs.handle(scope, "a"), Job)
    job.order = "changed"
    jobs.put(scope, "a", job)
    assert scope.get(jobs.handle(scope, "a")).items() >= {"order": "changed", "holds": []}.items()
    with pytest.raises(driftwood.WrongTypeError, match="newer data"):
        jobs.put(scope, "a", found[0])


@pytest.mark.parametrize("way", ["handle", "dict", "instance"])
def test_an_undo_does_not_take_what_the_other_had(new_map: NewMap, scope: Scope, way: str) -> None:
    jobs = new_map("jobs", make_dataclass("Job", [("order", str)]))
    jobs.put_all(scope, {"a": {"order": "LF-1"}, "b": {"order": "LF-2", "holds": ["explosive"]}})
    job = jobs.get(scope, "a")
    other = jobs.handle(scope, "b")
    if way == "instance":
        jobs.remove(scope, "a")
    jobs.put(scope, "a", {"handle": other, "dict": scope.get(other), "instance": jobs.get(scope, "b")}[way])
    with pytest.raises(driftwood.WrongTypeError, match="newer data"):
        jobs.put(scope, "a", job)
    jobs.remove(scope, "a")
    jobs.put(scope, "a", job)
    assert scope.get(jobs.handle(scope, "a")).items() >= {"order": "LF-1", "holds": []}.items()


def test_values_change_places_in_a_transaction_and_back_again(new_map: NewMap, scope: Scope) -> None:
    jobs = new_map("jobs", Job)
    jobs.put_all(scope, {"a": whole_job(scope), "b": {"order": "LF-2", "leg": {"to": "Oslo", "hours": 8}}})
    wholes = [scope.get(jobs.handle(scope, key)) for key in "ab"]
    read = [jobs.get(scope, key) for key in "ab"]
    with pytest.raises(driftwood.WrongTypeError, match="newer data"):
        scope.transact(lambda tx: jobs.put(tx, "a", read[1]))
    for keys in ("ba", "ab"):
        scope.transact(lambda tx, keys=keys: jobs.put_all(tx, dict(zip(keys, read, strict=True))))
        assert [scope.get(jobs.handle(scope, key)) for key in keys] == wholes

    scope.transact(lambda tx: jobs.put_all(tx, {"a": Job("LF-1", read[1].leg), "b": Job("LF-2", read[0].leg)}))
    assert [scope.get(jobs.handle(scope, key))["leg"] for key in "ba"] == [each["leg"] for each in wholes]


def test_so_do_values_whose_lists_lack_something(new_map: NewMap, scope: Scope) -> None:
    orders = new_map("orders", make_dataclass("Order", [("customer", str), ("legs", list[Leg])]))
    orders.put_all(scope, {key: {"slots": n, "legs": [{"to": key, "hours": n}]} for n, key in enumerate("ab", 1)})
    wholes = [scope.get(orders.handle(scope, key)) for key in "ab"]
    one, other = (orders.get(scope, key) for key in "ab")
    with pytest.raises(driftwood.WrongTypeError, match="newer data"):
        orders.put(scope, "a", other)
    scope.transact(lambda tx: orders.put_all(tx, {"a": other, "b": one}))
    assert [scope.get(orders.handle(scope, key)) for key in "ba"] == wholes


def test_lookalikes_do_not_undo_an_exchange_of_what_they_lack(new_map: NewMap, scope: Scope) -> None:
    jobs = new_map("jobs", make_dataclass("Job", [("order", str)]))
    jobs.put_all(scope, {"a": {"holds": ["explosive"]}, "b": {"holds": ["customs"]}})
    by_handle = {key: scope.get(jobs.handle(scope, key), type(jobs.get(scope, key))) for key in "ab"}
    by_key = jobs.get_all(scope, "ab")
    jobs.put_all(scope, {"a": {"holds": ["customs"]}, "b": {"holds": ["explosive"]}})
    with pytest.raises(driftwood.WrongTypeError, match="newer data"):
        scope.transact(lambda tx: jobs.put_all(tx, by_handle))
    scope.transact(lambda tx: jobs.put_all(tx, by_key))
    assert [scope.get(jobs.handle(scope, key))["holds"] for key in "ab"] == [["customs"], ["explosive"]]


def test_one_that_is_changed_back_still_keeps_what_others_have_written(new_map: NewMap, scope: Scope) -> None:
    jobs = new_map("jobs", Job)
    jobs.put(scope, "a", whole_job(scope))
    job = jobs.get(scope, "a")
    for order, holds in (("changed", ["customs"]), ("LF-1", [])):
        jobs.put(scope, "a", {"holds": holds})
        job.order = order
        jobs.put(scope, "a", job)
        assert scope.get(jobs.handle(scope, "a")).items() >= {"order": order, "holds": holds}.items()


def test_an_attempt_that_failed_has_no_bearing_on_a_put(new_map: NewMap, scope: Scope) -> None:
    jobs = new_map("jobs", Job)
    jobs.put(scope, "a", whole_job(scope))
    job = jobs.get(scope, "a")

    def fail(tx: driftwood.Transaction) -> None:
        jobs.remove(tx, "a")
        raise LookupError

    with pytest.raises(LookupError):
        scope.transact(fail)
    jobs.put(scope, "a", {"holds": ["customs"]})
    job.leg.to = "Oslo"
    jobs.put(scope, "a", job)
    assert scope.get(jobs.handle(scope, "a"))["holds"] == ["customs"]


def test_changed_elements_keep_their_own_unless_others_have_changed_them(scope: Scope) -> None:
    older = make_dataclass("Vessel", [("legs", list[Leg])])
    vessel = scope.create({"@type": "Vessel", "legs": [{"to": "Hull", "hours": hours} for hours in (1, 2, 3)]})
    legs = scope.get(vessel, older).legs
    legs[0].to = legs[2].to = "Oslo"
    scope.set(vessel, legs=legs[::-1])
    assert [(leg["to"], leg["hours"]) for leg in scope.get(vessel)["legs"]] == [("Oslo", 3), ("Hull", 2), ("Oslo", 1)]
    scope.set(vessel, legs=[leg | {"hours": 9} for leg in scope.get(vessel)["legs"]])
    with pytest.raises(driftwood.WrongTypeError, match="would lose"):
        scope.set(vessel, legs=legs)


@pytest.mark.parametrize("other", [Leg("Kiel"), {"to": "Kiel"}], ids=["instance", "dict"])
def test_a_changed_element_accounts_for_only_one_of_two_with_the_same_data(scope: Scope, other: Any) -> None:
    older = make_dataclass("Vessel", [("legs", list[Leg])])
    vessel = scope.create({"@type": "Vessel", "legs": [{"to": to, "hours": 3} for to in ("Hull", "Riga")]})
    first, second = scope.get(vessel, older).legs
    first.to = second.to = "Oslo"
    with pytest.raises(driftwood.WrongTypeError, match="would lose"):
        scope.set(vessel, legs=[first, other])
    scope.set(vessel, legs=[first, second, other])
    assert [leg["hours"] for leg in scope.get(vessel)["legs"]] == [3, 3, 0]


@pytest.mark.parametrize("has_data", [False, True])
def test_thousands_of_elements_are_changed_and_reordered_within_the_deadline(scope: Scope, has_data: bool) -> None:
    stored = [{"to": f"P{n}", "hours": n * has_data} for n in range(10_000)]
    vessel = scope.create({"@type": "Vessel", "legs": stored})
    legs = scope.get(vessel, make_dataclass("Vessel", [("legs", list[Leg])])).legs
    for leg in legs[100:]:
        leg.to += "!"
    scope.set(vessel, legs=legs[::-1])
    expected = [{"from": "", "to": leg.to, "hours": n * has_data} for n, leg in enumerate(legs)]
    assert scope.get(vessel)["legs"] == expected[::-1]


@pytest.mark.parametrize("suffix", ["", "!"], ids=["unchanged", "changed"])
@pytest.mark.parametrize("ports", [("Hull", "Kiel"), ("Hull", "Hull")], ids=["distinct", "lookalikes"])
def test_a_stale_list_does_not_move_data_back(scope: Scope, ports: tuple[str, str], suffix: str) -> None:
    def legs_with(*hours: int) -> list[dict[str, Any]]:
        return [{"from": "", "to": to, "hours": each} for to, each in zip(ports, hours, strict=True)]

    vessel = scope.create({"@type": "Vessel", "legs": legs_with(1, 0)})
    legs = scope.get(vessel, make_dataclass("Vessel", [("legs", list[Leg])])).legs
    for leg in legs:
        leg.to += suffix
    scope.set(vessel, legs=legs_with(0, 1))
    with pytest.raises(driftwood.WrongTypeError):
        scope.set(vessel, legs=[*legs, Leg("Oslo")])
    assert scope.get(vessel)["legs"] == legs_with(0, 1)
    scope.set(vessel, legs=legs_with(1, 0))
    scope.set(vessel, legs=legs[::-1])
    assert [leg["hours"] for leg in scope.get(vessel)["legs"]] == [0, 1]


@pytest.mark.xfail(reason="python-second-put-refused", raises=driftwood.WrongTypeError, strict=True)
def test_elements_that_have_been_stored_may_be_changed_again(scope: Scope) -> None:
    vessel = scope.create({"@type": "Vessel", "legs": [{"to": "Hull", "hours": 1}, {"to": "Kiel", "hours": 2}]})
    legs = scope.get(vessel, make_dataclass("Vessel", [("legs", list[Leg])])).legs
    for _ in range(2):
        for leg in legs:
            leg.to += "!"
        scope.set(vessel, legs=legs)
    assert [(leg["to"], leg["hours"]) for leg in scope.get(vessel)["legs"]] == [("Hull!!", 1), ("Kiel!!", 2)]


@pytest.mark.xfail(reason="python-nested-lack-refuses-change", raises=driftwood.WrongTypeError, strict=True)
def test_an_element_may_be_changed_though_its_own_list_lacks_something(new_map: NewMap, scope: Scope) -> None:
    older: Any = make_dataclass("Vessel", [("name", str), ("legs", list[Leg])])
    fleets = new_map("fleets", make_dataclass("Fleet", [("vessels", list[older])]))
    legs = [{"from": "", "to": "Hull", "hours": 1}, {"from": "", "to": "Kiel", "hours": 2}]
    fleets.put(scope, "a", {"vessels": [{"name": "Larch", "legs": legs}]})
    fleet = fleets.get(scope, "a")
    fleet.vessels[0].name = "Birch"
    fleets.put(scope, "a", fleet)
    assert scope.get(fleets.handle(scope, "a"))["vessels"][0].items() >= {"name": "Birch", "legs": legs}.items()


@pytest.mark.xfail(reason="python-adds-float-lookalike", raises=AssertionError, strict=True)
def test_a_number_that_is_added_to_floats_does_not_bar_java(
    new_map: NewMap, java: Java, name: str, scope: Scope
) -> None:
    gauges = new_map("unnoted-gauge")
    java(f"mark {name}")
    gauges.put(scope, "g", {"marks": {*gauges.get(scope, "g")["marks"], 0.1}})
    assert java(f"mark {name}") == "done"


def test_an_undo_is_told_from_a_change_though_it_has_a_list(new_map: NewMap, scope: Scope) -> None:
    orders = new_map("orders", make_dataclass("Order", [("customer", str), ("legs", list[Leg])]))
    legs = [{"from": "Hull", "to": "Kiel", "hours": 3}]
    orders.put(scope, "a", {"customer": "Ann", "slots": 1, "legs": legs})
    order = orders.get(scope, "a")
    orders.put(scope, "a", {"customer": "Bob", "slots": 2})
    with pytest.raises(driftwood.WrongTypeError, match="newer data"):
        orders.put(scope, "a", order)


def test_an_element_with_no_such_data_needs_none_to_account_for_it(scope: Scope) -> None:
    older = make_dataclass("Vessel", [("legs", list[Leg])])
    stored = [{"to": "Hull"}, {"to": "Riga", "hours": 1}, {"to": "Kiel", "hours": 2}]
    vessel = scope.create({"@type": "Vessel", "legs": stored})
    legs = scope.get(vessel, older).legs
    for leg in legs:
        leg.to = "Oslo"
    scope.set(vessel, legs=legs[::-1])
    assert [leg["hours"] for leg in scope.get(vessel)["legs"]] == [2, 1, 0]


@pytest.mark.parametrize("cleared", [{"hours": 0}, {"from": ""}, {"from": None}], ids=str)
def test_a_nested_one_does_not_undo_a_clearing(new_map: NewMap, scope: Scope, cleared: dict[str, Any]) -> None:
    jobs = new_map("jobs", Job)
    jobs.put(scope, "a", whole_job(scope))
    job = jobs.get(scope, "a")
    jobs.put(scope, "a", {"leg": cleared})
    with pytest.raises(driftwood.WrongTypeError, match="newer data"):
        jobs.put(scope, "a", job)
    job = jobs.get(scope, "a")
    job.leg.to = "Oslo"
    jobs.put(scope, "a", job)
    assert scope.get(jobs.handle(scope, "a"))["leg"] == {"from": "Hull", "to": "Oslo", "hours": 3} | cleared


def test_nor_does_an_element(scope: Scope) -> None:
    vessel = scope.create({"@type": "Vessel", "legs": [{"to": "Hull", "hours": 3}]})
    legs = scope.get(vessel, make_dataclass("Vessel", [("legs", list[Leg])])).legs
    scope.set(vessel, legs=[{"from": "", "to": "Hull", "hours": 0}])
    with pytest.raises(driftwood.WrongTypeError, match="would lose"):
        scope.set(vessel, legs=legs)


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


def test_so_do_those_of_a_nested_one_that_is_set_where_it_was(heap: Heap, scope: Scope) -> None:
    call, vessel = make_dataclass("Call", [("port", str)]), scope.create(Vessel("Larch"))
    route = scope.create({"@type": "Route", "calls": [{"port": "Oslo", "vessel": vessel}]})
    with heap.scope() as earlier:
        calls = earlier.get(route, make_dataclass("Route", [("calls", list[call])])).calls
    scope.set(route, calls=[*calls, call("Kiel")])
    assert scope.get(route)["calls"] == [{"port": "Oslo", "vessel": vessel}, {"port": "Kiel", "vessel": None}]


def test_a_number_that_is_only_carried_along_may_have_been_widened(java: Java, name: str) -> None:
    java(f"unnoted-fare {name}")
    with driftwood.connect(deadline=30) as heap, heap.scope() as scope:
        fares = heap.map(name, make_dataclass("Fare", [("slots", int)]))
        with pytest.raises(driftwood.BadArgumentError, match="too large"):
            fares.put(scope, "given", {"cents": 5_000_000_000})
        fares.put(scope, "moved", fares.get(scope, "f"))
        assert scope.get(fares.handle(scope, "moved"))["cents"] == 5_000_000_000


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
