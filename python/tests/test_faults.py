"""Gateways and nodes die, processes fork, and calls are interrupted."""

import json
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from types import FrameType

import pytest
from records import Java, NewMap, Note, Vessel

import driftwood
from driftwood import Heap, Scope, Transaction

ACCOUNTS = 8
OPENING_BALANCE = 1000


@pytest.fixture
def own(java: Java) -> Iterator[Heap]:
    """A killed gateway holds the collector up for its lease."""
    with driftwood.connect(deadline=30, lease=10) as connected:
        yield connected


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


class Bank:
    """Python's tellers, who note what they were told of each transfer."""

    def __init__(self, heap: Heap) -> None:
        self.heap = heap
        self.accounts, self.transfers = heap.map("accounts"), heap.map("transfers")
        self.done: list[str] = []
        self.not_done: list[str] = []
        self.is_open = True

    def transfer(self, key: str, source: int, target: int, amount: int, tx: Transaction) -> None:
        payer = self.accounts.handle(tx, source)
        if amount % 2:
            tx.add(payer, "balance", -amount, least=0)
        else:
            balance = tx.get(payer)["balance"]
            amount = min(amount, balance)
            tx.set(payer, balance=balance - amount)
        tx.add(self.accounts.handle(tx, target), "balance", amount)
        self.transfers.put(tx, key, {"from": source, "to": target, "amount": amount})

    def balances(self, tx: Transaction) -> dict[int, int]:
        return {key: account["balance"] for key, account, _ in self.accounts.scan(tx)}

    def tell(self) -> None:
        outages = (driftwood.RefusedError, driftwood.ExpiredError, driftwood.OutcomeUnknownError)
        while self.is_open:
            key = str(uuid.uuid4())
            body = partial(self.transfer, key, *random.sample(range(ACCOUNTS), 2), random.randint(1, 50))
            try:
                with self.heap.scope() as scope:
                    scope.transact(body)
                    self.done.append(key)
                    with suppress(*outages):
                        assert sum(scope.transact(self.balances).values()) == ACCOUNTS * OPENING_BALANCE
            except (*outages, driftwood.OutOfBoundsError) as failure:
                if not failure.may_have_taken_effect:
                    self.not_done.append(key)


def test_a_bank_that_java_and_python_share_balances_while_nodes_and_gateways_are_killed(java: Java, own: Heap) -> None:
    bank = Bank(own)
    java("open-bank")
    with ThreadPoolExecutor(4) as threads:
        tellers = [threads.submit(bank.tell) for _ in range(4)]

        def serve_some() -> None:
            enough = len(bank.done) + 40
            wait_until(lambda: len(bank.done) >= enough or any(teller.done() for teller in tellers))

        try:
            for node in (1, 2, 3):
                serve_some()
                os.kill(own.gateway_pid, signal.SIGKILL)
                serve_some()
                java(f"kill {node}")
                os.kill(own.gateway_pid, signal.SIGKILL)
                serve_some()
                java(f"start {node}")
                java("settle")
        finally:
            bank.is_open = False
            by_java, wrong_totals = map(int, java("close-bank").split())
        for teller in tellers:
            teller.result()

    with own.take_view() as view:
        ledger = {key: transfer for key, transfer, _ in view.map("transfers").visit()}
        balances = {key: account["balance"] for key, account, _ in view.map("accounts").visit()}
    expected = Counter(dict.fromkeys(range(ACCOUNTS), OPENING_BALANCE))
    for transfer in ledger.values():
        expected[transfer["from"]] -= transfer["amount"]
        expected[transfer["to"]] += transfer["amount"]
    assert balances == dict(expected)
    assert min(balances.values()) >= 0
    assert ledger.keys() >= set(bank.done)
    assert ledger.keys().isdisjoint(bank.not_done)
    assert (wrong_totals, by_java > 0) == (0, True)


@pytest.mark.parametrize("death", [signal.SIGKILL, signal.SIGTERM])
def test_a_write_that_a_dead_gateway_had_is_unknown_and_its_numbers_name_nothing(own: Heap, death: int) -> None:
    with own.scope() as scope:
        old, channel = scope.create(Note("old")), scope.open_channel(1)
        scope.send(channel, Note("fills it"))
        threading.Timer(0.5, os.kill, (own.gateway_pid, death)).start()
        with pytest.raises(driftwood.OutcomeUnknownError) as unknown:
            scope.send(channel, Note("waits"))
        with pytest.raises(driftwood.ExpiredError) as nobody_knows:
            unknown.value.outcome()
        with pytest.raises(driftwood.ExpiredError) as never_sent:
            scope.create(Note("late"))
        assert (nobody_knows.value.may_have_taken_effect, never_sent.value.may_have_taken_effect) == (True, False)
    with own.scope() as scope:
        scope.create(Note("with the same numbers"))
        with pytest.raises(driftwood.ExpiredError):
            scope.get(old)


def test_a_dead_gateways_program_has_ended_before_the_next_scope_opens(java: Java) -> None:
    """T5: so none of its writes can land after a read that has missed it."""
    with driftwood.connect(name="successive", deadline=30, lease=300) as own:
        for is_evicted_first in (False, True):
            own.scope().close()
            if is_evicted_first:
                subprocess.run([os.environ["DRIFTWOOD_COMMAND"], "evict", str(own.program_id)], check=True)
                wait_until(lambda: java("programs successive") not in ("[]", f"[{own.program_id}]"))
                wait_until(lambda: can_write(own))
            os.kill(own.gateway_pid, signal.SIGKILL)
            wait_until(lambda: can_write(own))
            assert java("programs successive") == f"[{own.program_id}]"


def can_write(heap: Heap) -> bool:
    with suppress(driftwood.ExpiredError, driftwood.OutcomeUnknownError), heap.scope() as scope:
        return scope.create(Note("")) is not None
    return False


def test_an_unknown_outcome_becomes_known(java: Java, heap: Heap) -> None:
    with heap.scope() as scope:
        vessel = scope.create(Vessel("Larch"))

        def book(tx: Transaction) -> str:
            tx.add(vessel, "booked_slots", 1)
            java("pause")
            return "booked"

        try:
            with heap.scope(deadline=3) as hasty, pytest.raises(driftwood.OutcomeUnknownError) as unknown:
                hasty.transact_once(book)
            with pytest.raises(driftwood.OutcomeUnknownError):
                unknown.value.outcome(timeout=0.1)
        finally:
            java("resume")
        try:
            expected = {"booked": 1}[unknown.value.outcome(timeout=60)]
        except driftwood.RefusedError:
            expected = 0
        assert scope.get(vessel, Vessel).booked_slots == expected
    java("settle")


def test_a_forked_process_has_its_own_gateway(new_map: NewMap, heap: Heap) -> None:
    notes = new_map("notes", Note)
    with heap.scope() as inherited:

        def in_child() -> None:
            with pytest.raises(driftwood.ExpiredError, match="forked"):
                notes.get(inherited, 1)
            with heap, heap.scope() as scope:
                notes.put(scope, 1, Note("from the child"))

        child = multiprocessing.get_context("fork").Process(target=in_child)
        child.start()
        child.join()
        assert (child.exitcode, notes.get(inherited, 1)) == (0, Note("from the child"))


def test_an_interrupted_receive_takes_no_message(heap: Heap, own: Heap, name: str) -> None:
    with heap.scope() as other, own.scope() as scope:
        other.set_root(name, other.open_channel(1))
        channel = scope.get_root(name)
        signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's background job ignores it.
        threading.Timer(0.5, signal.pthread_kill, (threading.get_ident(), signal.SIGINT)).start()
        with pytest.raises(KeyboardInterrupt):
            scope.receive(channel, timeout=60)
        other.send(other.get_root(name), Note("later"))
    with own.scope() as scope:
        assert scope.receive(scope.get_root(name), Note, timeout=60) == Note("later")


def test_a_handler_and_a_finalizer_may_call_in_the_middle_of_any_call(
    new_map: NewMap, heap: Heap, scope: Scope
) -> None:
    notes, channel, long = new_map("notes", Note), scope.open_channel(1), Note("x" * 20_000)
    nested = 0

    def call_too(frame: FrameType, event: str, argument: object) -> None:
        nonlocal nested
        if event in ("call", "c_return") and frame.f_globals["__name__"] == "driftwood._gateway":
            nested += 1
            with heap.scope() as inner:
                notes.put(inner, 1, Note(f"{nested}{long.text}"))
                assert notes.get(inner, 1) == Note(f"{nested}{long.text}")

    sys.setprofile(call_too)
    try:
        notes.put(scope, 2, long)
    finally:
        sys.setprofile(None)
    assert (notes.get(scope, 2), nested > 20) == (long, True)

    before = signal.signal(signal.SIGUSR1, lambda *_: scope.send(channel, Note("from the handler")))
    try:
        threading.Timer(0.5, signal.pthread_kill, (threading.get_ident(), signal.SIGUSR1)).start()
        assert scope.receive(channel, Note, timeout=60) == Note("from the handler")
    finally:
        signal.signal(signal.SIGUSR1, before)


def test_pipes_that_do_not_block_are_waited_for(java: Java, monkeypatch: pytest.MonkeyPatch) -> None:
    class AsGevent(subprocess.Popen):
        def __init__(self, *arguments: object, **options: object) -> None:
            super().__init__(*arguments, **options)
            for pipe in (self.stdin, self.stdout):
                os.set_blocking(pipe.fileno(), False)

    monkeypatch.setattr(subprocess, "Popen", AsGevent)
    with driftwood.connect(deadline=30) as heap, heap.scope() as scope:
        long = Note("x" * 1_000_000)
        assert scope.get(scope.create(long), Note) == long


def test_a_request_that_cannot_be_read_fails_alone(own: Heap) -> None:
    with own.scope() as scope:
        vessel = scope.create(Vessel("Larch"))
        for call in (
            lambda: scope.create({"@type": "Everything", "sides": {"\ud83d": "PORT"}}),
            lambda: scope.create({"@type": "Vessel", "\ud83d": 1}),
            lambda: scope.set(vessel, **{"\ud83d": 1}),
            lambda: scope.get_root(object()),
        ):
            with pytest.raises(driftwood.BadArgumentError):
                call()
        assert scope.get(vessel, Vessel) == Vessel("Larch")


def test_a_failure_to_connect_says_why(java: Java) -> None:
    with pytest.raises(driftwood.GatewayError, match="DRIFTWOOD_COMMAND"):
        driftwood.connect(command="/nowhere/driftwood")
    with pytest.raises(driftwood.BadArgumentError, match="--seeds"):
        driftwood.connect("127.0.0.1:port")


def test_the_gateway_answers_nonsense_and_ends_with_its_input(java: Java) -> None:
    lines = ["{", "[]", '{"id":1,"method":"dance"}', '{"id":2,"method":"get","params":{"in":7}}']
    command = [os.environ["DRIFTWOOD_COMMAND"], "gateway"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as gateway:
        codes = []
        for line in lines:
            print(line, file=gateway.stdin, flush=True)
            codes.append(json.loads(gateway.stdout.readline())["error"]["code"])
    assert (codes, gateway.returncode) == ([-32700, -32600, -32601, -32000], 0)


def test_the_gateway_answers_under_its_id_what_it_cannot_parse(java: Java) -> None:
    values = [b"12e45678901234", b'{"\\ud83d":1}', b'"\xff"', b"[" * 5000, b'{"a":1,"a":2}', b"tru"]
    command = [os.environ["DRIFTWOOD_COMMAND"], "gateway"]
    lines = b"".join(b'{"id":%d,"method":"get","params":{"in":%b}}\n' % each for each in enumerate(values))
    answers = map(
        json.loads, subprocess.run(command, input=lines, stdout=subprocess.PIPE, check=True).stdout.splitlines()
    )
    assert [(each["id"], each["error"]["code"]) for each in answers] == [(at, -32700) for at in range(len(values))]
