"""A message is acknowledged only once its caller has it."""

import asyncio
import enum
import gc
import itertools
import math
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, make_dataclass
from types import FrameType

import pytest
from records import Java, Note

import driftwood
from driftwood import Heap, Scope, Transaction, UnreadableMessageError


@dataclass
class Fussy:
    heap_name = "Job"
    order: str

    def __post_init__(self) -> None:
        if self.order == "new":
            raise ValueError(self.order)


UNREADABLE = {
    "constant": make_dataclass("Job", [("side", enum.Enum("Side", "PORT"))]),
    "nested record": make_dataclass("Job", [("leg", Note)]),
    "field": make_dataclass("Job", [("colour", str)]),
    "constructor": Fussy,
    "record": Note,
}
NEW = {"@type": "Job", "order": "new", "side": "STARBOARD", "leg": {}}


def test_an_unreadable_message_stays_and_later_receives_pass_it(heap: Heap, scope: Scope) -> None:
    channels = []
    # A message that a transaction has left comes again at that one's deadline.
    with heap.scope(deadline=10) as hasty:
        for older, is_in_transaction in itertools.product(UNREADABLE.values(), (True, False)):
            channel = scope.open_channel(2)
            channels.append(channel)
            scope.send(channel, NEW)
            scope.send(channel, Note("next"))

            def work(context: Scope | Transaction, channel: driftwood.Handle = channel, older: type = older) -> Note:
                with pytest.raises(UnreadableMessageError):
                    context.receive(channel, older, timeout=10)
                return context.receive(channel, Note, timeout=10)

            assert (hasty.transact(work) if is_in_transaction else work(hasty)) == Note("next")
    for channel in channels:
        assert scope.receive(channel, timeout=60)["order"] == "new"


def test_an_unreadable_message_is_passed_in_later_scopes_too(heap: Heap, scope: Scope) -> None:
    channel = scope.open_channel(2)
    scope.send(channel, NEW)
    scope.send(channel, Note("next"))
    with heap.scope() as first, pytest.raises(UnreadableMessageError):
        first.receive(channel, Note, timeout=10)
    assert scope.receive(channel, Note, timeout=10) == Note("next")


@pytest.mark.parametrize("older", UNREADABLE.values(), ids=UNREADABLE)
def test_a_leased_message_that_cannot_be_read_says_so(scope: Scope, older: type) -> None:
    channel = scope.open_channel(1)
    scope.send(channel, NEW)
    [lease] = scope.lease(channel, older, seconds=60, timeout=10)
    with pytest.raises(UnreadableMessageError):
        _ = lease.message


def test_a_message_that_was_returned_is_gone_though_its_program_closes_at_once(scope: Scope, name: str) -> None:
    channel = scope.open_channel(40)
    scope.set_root(name, channel)
    scope.transact(lambda tx: [tx.send(channel, Note(str(number))) for number in range(21)])
    with driftwood.connect(deadline=30) as own:
        for number in range(20):
            with own.scope() as brief:
                assert brief.receive(brief.get_root(name), Note, timeout=math.inf) == Note(str(number))
    assert scope.receive(channel, Note, timeout=60) == Note("20")


def test_a_message_comes_once_however_long_it_takes_to_reach_its_caller(heap: Heap, scope: Scope) -> None:
    slow = make_dataclass("Note", [("text", str)], namespace={"__post_init__": lambda _: time.sleep(8)})
    channel = scope.open_channel(2)
    scope.send(channel, Note("first"))
    scope.send(channel, Note("second"))
    with heap.scope(deadline=5) as hasty:
        assert hasty.receive(channel, slow, timeout=60).text == "first"
    assert scope.receive(channel, Note, timeout=60) == Note("second")


def test_a_receive_whose_scope_closes_while_it_decodes_leaves_its_message(heap: Heap, scope: Scope) -> None:
    channel, closing = scope.open_channel(1), heap.scope()
    scope.send(channel, Note("kept"))
    closer = make_dataclass("Note", [], namespace={"__post_init__": lambda _: closing.close()})
    closing.receive(closing.keep(channel), closer, timeout=10)
    assert scope.receive(channel, Note, timeout=60) == Note("kept")


def cancelled_in_a_thread(scope: Scope, wait: Callable[[driftwood.Handle], object]) -> Note | None:
    """What the next receive finds of a message that was sent after a task had given up waiting for it."""
    channel = scope.open_channel(1)

    async def give_up_and_send() -> None:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(asyncio.to_thread(wait, channel), 1)
        scope.send(channel, Note("late"))

    asyncio.run(give_up_and_send())  # It waits for the thread too.
    return scope.receive(channel, Note, timeout=10)


@pytest.mark.xfail(reason="cancelled-task-drops-message", raises=AssertionError, strict=True)
def test_a_receive_whose_task_has_been_cancelled_leaves_its_message(scope: Scope) -> None:
    assert cancelled_in_a_thread(scope, lambda channel: scope.receive(channel, timeout=60)) == Note("late")


def test_a_lease_whose_task_has_been_cancelled_does(scope: Scope) -> None:
    assert cancelled_in_a_thread(scope, lambda channel: scope.lease(channel, seconds=1, timeout=60)) == Note("late")


def interrupted_receive(heap: Heap, name: str, at: int | None) -> tuple[Note | None, int]:
    """Python runs a signal's handler as a function begins, and when one of C's has returned. It counts those points."""
    points = 0

    def interrupt(frame: FrameType, event: str, argument: object) -> None:
        nonlocal points
        if event in ("call", "c_return") and "driftwood" in frame.f_globals["__name__"]:
            points += 1
            if points == at:
                raise KeyboardInterrupt

    with heap.scope() as scope:
        channel = scope.get_root(name)
        scope.get(scope.create(Note("so that each receive takes the same steps")), Note)
        try:
            sys.setprofile(interrupt)
            return scope.receive(channel, Note, timeout=60), points
        except KeyboardInterrupt:
            return None, points
        finally:
            sys.setprofile(None)


@pytest.fixture
def threads() -> Iterator[ThreadPoolExecutor]:
    """A finalizer would add points to the receive that it ran in."""
    gc.disable()
    with ThreadPoolExecutor(3) as pool:
        yield pool
    gc.enable()


def test_an_interrupt_at_any_point_of_a_receive_leaves_its_message(
    java: Java, scope: Scope, name: str, threads: ThreadPoolExecutor
) -> None:
    def try_some(steps_from_end: tuple[int, ...]) -> None:
        root, channel = f"{name}{steps_from_end}", scope.open_channel(2)
        scope.set_root(root, channel)
        with driftwood.connect(deadline=30, lease=30) as own:
            scope.send(channel, Note("counts the points"))
            _, points = interrupted_receive(own, root, None)
            for steps in steps_from_end:
                scope.send(channel, Note(str(steps)))
                message, _ = interrupted_receive(own, root, points - steps)
                assert message is None
                assert scope.receive(channel, Note, timeout=60) == Note(str(steps))

    # Each interrupt ends a gateway, so there is no time for them all.
    list(threads.map(try_some, [(0, 3, 16), (1, 5, 24), (2, 9, 32)]))
