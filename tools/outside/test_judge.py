"""The judge on made-up records, both right and wrong. Run it as python3 -B tools/outside/test_judge.py."""
import collections, types, unittest
from calls import DEADLINE, S
from judge import Judge, with_its_miss


def call(id, load, op, start, end, outcome="done", **fields):
    return dict(id=id, load=load, op=op, start=start, end=end, outcome=outcome, **fields)


class Case(unittest.TestCase):
    def findings(self, calls, faults=(), statuses=(), events=(), lags=()):
        record = types.SimpleNamespace(faults=faults, statuses=statuses, events=events, stalls=collections.defaultdict(list), lags=collections.defaultdict(lambda: lags), run={}, audit=None, calls=sorted(calls, key=lambda c: c["start"]))
        return list(Judge(record).findings)

    def passes(self, *calls, **rest):
        self.assertEqual([], self.findings(calls, **rest))

    def breaks(self, promise, words, *calls, **rest):
        found = self.findings(calls, **rest)
        self.assertTrue(any(promise in promises.split() and words in what for promises, what in found), found)


def add(id, start, end, delta, outcome="done", **fields):
    return call(id, "booking", "book", start, end, outcome, write=True, adds=[["booked0", delta, 0, 10]], **fields)


def total(id, start, booked, **fields):
    return call(id, "booking", "read", start, start + 1, sums={"booked0": booked}, **fields)


class OneHost(Case):
    def test_it_may_answer_reads_and_confirm_no_write(self):
        alone = [dict(fault="host_alone_in_a_move", start=0, whole=30, expect=[dict(what="no writes", promises="D71", start=10, end=20)])]
        write = lambda start, end, outcome="done": call(1, "register", "write", start, end, outcome, write=True, shard=1, w=["register0"])
        self.passes(write(5, 15), call(2, "register", "read", 16, 17, shard=1, r={"register0": 1}), faults=alone)
        self.passes(write(15, 25), faults=alone)
        self.passes(write(12, 15, "refused"), faults=alone)
        self.breaks("D71", "only one host", write(12, 15), faults=alone)


class Adds(Case):
    def test_a_sum_may_reach_its_bounds_and_not_pass_them(self):
        self.passes(add(1, 0, 1, 6), add(2, 2, 3, 4), add(3, 4, 5, -10))
        self.breaks("D37", "out of bounds", add(1, 0, 1, 6), add(2, 2, 3, 5))
        self.breaks("D37", "out of bounds", add(1, 0, 1, -1))

    def test_rivals_may_not_both_have_the_last_room(self):
        self.breaks("D37", "out of bounds", add(1, 0, 3, 6), add(2, 1, 4, 6), add(3, 5, 6, -6))

    def test_only_an_add_that_had_begun_can_make_room(self):
        self.passes(add(1, 0, 1, 6), add(2, 2, 5, 5), add(3, 4, 7, -1))
        self.breaks("D37", "out of bounds", add(1, 0, 1, 6), add(2, 2, 3, 5), add(3, 4, 7, -1))

    def test_an_add_counts_once_unless_it_was_refused(self):
        self.passes(add(1, 0, 1, 3), total(2, 2, 3))
        self.breaks("D37", "not the sum", add(1, 0, 1, 3), total(2, 2, 0))
        self.breaks("D37", "not the sum", add(1, 0, 1, 3), total(2, 2, 6))
        self.breaks("D37", "not the sum", add(1, 0, 1, 3, "refused"), total(2, 2, 3))

    def test_an_add_in_doubt_may_count_or_not(self):
        for booked in 0, 3:
            self.passes(add(1, 0, 1, 3, "pending"), total(2, 5, booked))

    def test_its_purse_settles_the_doubt(self):
        signed = dict(r={"purse0": 0}, w=["purse0"])
        doubt = add(1, 0, 1, 3, "pending", **signed)
        self.breaks("D37", "not the sum", doubt, add(2, 2, 3, 1, **signed), total(3, 5, 4))
        self.breaks("D37", "not the sum", doubt, add(2, 2, 3, 1, r={"purse0": 1}, w=["purse0"]), total(3, 5, 1))

    def test_a_refusal_needs_an_instant_with_no_room(self):
        refusal = add(2, 2, 3, 5, out_of_bounds=True)
        self.passes(add(1, 0, 9, 6), refusal)
        self.breaks("D38", "within bounds", add(1, 0, 1, 5), refusal)
        self.breaks("D38", "within bounds", add(1, 0, 9, 6, "conflict"), refusal)
        self.breaks("D38", "within bounds", add(1, 4, 5, 6), refusal)

    def test_one_order_explains_every_sum(self):
        rivals = add(1, 0, 9, 2), add(2, 0, 9, 3)
        self.passes(*rivals, total(3, 2, 3), total(4, 5, 5))
        self.breaks("D37", "no order", *rivals, total(3, 2, 4))
        self.breaks("D37", "no order", *rivals, total(3, 2, 2), total(4, 5, 3))
        self.breaks("D38", "no order", add(1, 0, 9, 6), add(2, 2, 3, 5, out_of_bounds=True), total(3, 5, 0))

    def test_a_transaction_sees_all_of_a_booking_or_none(self):
        self.passes(add(1, 0, 9, 3), total(2, 2, 3, paid={"booked0": 3}))
        self.breaks("D37", "a part", add(1, 0, 9, 3), total(2, 2, 0, paid={"booked0": 3}))

    def test_a_read_of_one_field_may_not_be_stale(self):
        change = call(1, "booking", "relicense", 0, 1, r={"licence0": 0}, w=["licence0"])
        self.passes(change, add(2, 2, 3, 1, r={"licence0": 1}))
        self.breaks("D39", "comes before", change, add(2, 2, 3, 1, r={"licence0": 0}))


def use(id, start, end, outcome="done", write=True):
    return call(id, "doomed", "write" if write else "read", start, end, outcome, into=7, write=write, lasting=write)


class Removals(Case):
    REMOVAL = call(9, "doomed", "remove", 10, 20, removed=7)

    def test_no_call_succeeds_after_one(self):
        self.passes(self.REMOVAL, use(1, 19, 22), use(2, 21, 22, "declined"))
        self.breaks("D40", "was confirmed", self.REMOVAL, use(1, 21, 22))
        self.breaks("D40", "was answered", self.REMOVAL, use(1, 21, 22, write=False))

    def test_none_is_turned_away_before_one(self):
        self.breaks("D40", "called deleted", self.REMOVAL, use(1, 1, 2, "declined"))

    def test_the_remover_finds_no_write_that_failed(self):
        remains = call(2, "doomed", "remains", 21, 22, of=7, left=[1])
        self.passes(self.REMOVAL, use(1, 15, 16, "pending"), remains)
        self.breaks("D40", "failed with no doubt", self.REMOVAL, use(1, 15, 16, "declined"), remains)

    def test_the_remover_finds_even_a_write_that_is_confirmed_later(self):
        self.passes(self.REMOVAL, use(1, 15, 40), call(2, "doomed", "remains", 21, 22, of=7, left=[1]))
        self.breaks("D40", "did not find", self.REMOVAL, use(1, 15, 40), call(2, "doomed", "remains", 21, 22, of=7, left=[]))


class ManyKeys(Case):
    def test_each_key_is_a_register(self):
        put = call(1, "keys", "put", 0, 1, w=["a"])
        self.passes(put, call(2, "keys", "got", 2, 3, r={"a": 1}))
        self.breaks("D41", "overwritten", put, call(2, "keys", "got", 2, 3, r={"a": 0}))

    def test_only_a_failure_in_doubt_may_leave_entries(self):
        got = call(2, "keys", "got", 2, 3, r={"a": 1})
        self.passes(call(1, "keys", "put", 0, 1, "pending", w=["a"]), got)
        self.breaks("D41", "was refused", call(1, "keys", "put", 0, 1, "nothing", w=["a"]), got)

    def test_a_transaction_sees_all_of_another_or_none(self):
        put = call(1, "keys", "transact", 0, 9, r={"a": 0, "b": 0}, w=["a", "b"])
        self.passes(put, call(2, "keys", "got", 2, 3, r={"a": 1}), call(3, "keys", "got", 2, 3, r={"b": 0}))
        self.breaks("D41", "no serial order", put, call(2, "keys", "transact", 2, 3, r={"a": 1, "b": 0}))


def append(id, start, end, outcome="done", appends=1, **fields):
    return call(id, "append", "add", start, end, outcome, appends=appends, **fields)


def listing(*elements):
    return call(99, "append", "list", 100, 101, elements=list(elements))


class Appends(Case):
    def test_each_is_there_once_unless_it_was_refused(self):
        self.passes(append(1, 0, 1), append(2, 0, 1, "pending"), append(3, 0, 1, "pending"), listing(3, 1))
        self.breaks("D43", "lost", append(1, 0, 1), listing())
        self.breaks("D43", "once each", append(1, 0, 1), listing(1, 1))
        self.breaks("D43", "was refused", append(1, 0, 1, "conflict"), listing(1))

    def test_only_rivals_may_pass_each_other(self):
        self.passes(append(1, 0, 2), append(2, 1, 3), listing(2, 1))
        self.breaks("D43", "comes before", append(1, 0, 1), append(2, 2, 3), listing(2, 1))

    def test_indexes_and_sizes_fit_the_list(self):
        self.breaks("D43", "not at the index", append(1, 0, 1, index=1, element=1), listing(1))
        self.breaks("D43", "comes before", append(1, 0, 1), call(2, "append", "last", 2, 3, size=0), listing(1))

    def test_a_list_never_shrinks(self):
        self.breaks("D43", "once longer", append(1, 0, 1), call(2, "append", "last", 2, 3, size=2), listing(1))

    def test_a_transaction_is_atomic(self):
        self.breaks("D43", "side by side", append(1, 0, 2, appends=2), append(2, 1, 3), listing(1, 2, 1))
        doubt, stamp = append(1, 0, 1, "pending", r={"stamp0": 0}, w=["stamp0"]), call(2, "append", "stamp", 5, 6, r={"stamp0": 1})
        self.passes(doubt, stamp, listing(1))
        self.breaks("D43", "lost", doubt, stamp, listing())
        self.breaks("D43", "without the rest", doubt, listing(1))


class Vaults(Case):
    def test_what_is_put_back_is_whole(self):
        fill = call(1, "vault", "fill", 0, 1, root="a", contents=[4, 5])
        self.passes(fill, call(2, "vault", "read", 2, 3, root="a", contents=[4, 5]))
        self.breaks("D45", "put back", fill, call(2, "vault", "read", 2, 3, root="a", contents=[4]))
        self.breaks("B3", "freed", fill, call(2, "vault", "read", 2, 3, "freed", root="a"))


def count(id, op, start, end, outcome="done", **fields):
    return call(id, "counter", op, start, end, outcome, counter="a", **fields)


class Counters(Case):
    def test_no_count_falls_or_is_given_twice(self):
        self.passes(count(1, "add", 0, 3, count=0), count(2, "read", 1, 2, count=0), count(3, "add", 1, 2, count=1))
        self.breaks("G1", "comes before", count(1, "add", 0, 1, count=0), count(2, "read", 2, 3, count=0))
        self.breaks("G1", "lost", count(1, "add", 0, 3, count=0), count(2, "add", 1, 2, count=0))

    def test_only_an_add_in_doubt_explains_a_gap(self):
        self.passes(count(1, "add", 0, 1, "pending"), count(2, "add", 2, 3, count=1))
        self.breaks("G9", "passed the adds", count(1, "add", 0, 9, count=2), count(2, "add", 0, 9, count=1), count(3, "add", 0, 9, count=3))


def register(id, op, start, end, outcome="done", **fields):
    return call(id, "register", op, start, end, outcome, **fields)


class Registers(Case):
    def test_a_miss_needs_a_rival(self):
        write, miss = register(1, "set", 0, 1, w=["a"]), with_its_miss(register(2, "cas", 4, 5), {"r": {"a": 1}})
        self.passes(write, miss, register(3, "set", 2, 3, w=["a"]))
        self.passes(write, miss, register(3, "set", 2, 3, "pending", w=["a"]))
        self.breaks("G2", "compare-and-set", write, miss)
        self.breaks("G2", "compare-and-set", write, miss, register(3, "swap", 6, 7, r={"a": 1}, w=["a"]))

    def test_another_key_can_show_that_a_value_is_stale(self):
        first, second, slow = register(1, "set", 1, 2, w=["a"]), register(2, "set", 3, 4, w=["b"]), register(3, "read", 0, 9)
        self.passes(first, second, {**slow, "r": {"a": 1, "b": 0}})
        self.breaks("G2", "overwritten", first, second, {**slow, "r": {"a": 0, "b": 2}})


def send(id, start, end, outcome="done", channel=0, **fields):
    return call(id, "mail", "send", start, end, outcome, channel=channel, **fields)


def receive(id, start, channel=0, **fields):
    return call(id, "mail", "receive", start, start + 1, **{"from": channel}, **fields)


class Messages(Case):
    def test_they_come_in_the_order_of_their_sends(self):
        for channel in 0, 3:
            takes = receive(3, 10, channel, got=2), receive(4, 12, channel, got=1 << 32)
            self.passes(send(1 << 32, 0, 3, channel=channel), send(2, 2, 3, channel=channel), *takes)
            self.breaks("G10", "comes before", send(1 << 32, 0, 1, channel=channel), send(2, 2, 3, channel=channel), *takes)

    def test_they_come_in_the_order_of_their_transactions(self):
        sends = send(1, 0, 9, channel=3, r={"a": 0}, w=["a"]), send(2, 0, 9, channel=3, r={"a": 1}, w=["a"])
        self.passes(*sends, receive(3, 10, 3, got=1), receive(4, 12, 3, got=2))
        self.breaks("G10", "no serial order", *sends, receive(3, 10, 3, got=2), receive(4, 12, 3, got=1))

    def test_a_receive_finds_one_that_is_waiting(self):
        self.passes(send(1, 0, 3), receive(2, 2), receive(3, 5, got=1))
        self.breaks("G2", "found nothing", send(1, 0, 1), receive(2, 2), receive(3, 5, got=1))

    def test_private_channels_are_not_one_queue(self):
        sends = send(1, 0, 1, channel=4), send(2, 2, 3, channel=4)
        self.passes(*sends, receive(3, 10, 4, got=2), receive(4, 12, 4, got=1))
        self.passes(*sends, receive(3, 10, 4), receive(4, 12, 4, got=1))
        self.breaks("G10", "came twice", *sends, receive(3, 10, 4, got=1), receive(4, 12, 4, got=1))

    def test_a_channel_keeps_to_its_capacity(self):
        rest = send(1, 0, 1), send(2, 2, 3), receive(4, 10, got=1), receive(5, 12, got=2), receive(6, 14, got=3)
        self.passes(send(3, 4, 11), *rest)
        self.breaks("D64", "capacity", send(3, 4, 5), *rest)

    def test_a_send_waits_for_a_lock(self):
        self.passes(send(1, 0, DEADLINE, "refused", why="locked by a transaction"))
        self.breaks("D64", "at once", send(1, 0, 1, "refused", why="locked by a transaction"))

    def test_a_lease_is_never_in_doubt(self):
        self.breaks("D21", "unknown", call(1, "job", "lease", 0, 1, "unknown", write=True))


def fault(name, seconds=20, **notes):
    return dict(fault=name, start=0, whole=seconds * S, **notes)


class Waits(Case):
    def test_a_call_ends_by_its_deadline(self):
        self.passes(use(1, 0, DEADLINE + 1_000))
        self.breaks("D55", "deadline", use(1, 0, DEADLINE + 5_000))

    def test_only_a_stall_that_can_have_delayed_its_end_excuses_it(self):
        stalled = lambda at, lag: [dict(start=start, end=start + 50_000, lag=lag * (start == at)) for start in range(0, 4 * S, 50_000)]
        late = use(1, 0, DEADLINE + 30_000)
        self.passes(late, lags=stalled(DEADLINE, 29_000))
        self.passes(late, lags=stalled(0, 29_000))
        for at, lag in (DEADLINE, 20_000), (S, 50_000), (DEADLINE + 50_000, 50_000):
            self.breaks("D55", "deadline", late, lags=stalled(at, lag))

    def test_no_load_notices_the_fault_of_one_node(self):
        slow, refused = call(1, "ledger", "transfer", 0, 1.1 * S), call(1, "ledger", "transfer", 0, 1, "refused")
        self.passes(slow, faults=[fault("split")])
        self.breaks("D7", "waited too long", slow, faults=[fault("lost_tail")])
        self.breaks("D7", "was refused", refused, faults=[fault("lost_tail")])

    def test_a_write_to_a_shard_that_is_out_of_reach_is_refused(self):
        outage = [fault("outage", expect=[dict(what="no doubt", promises="B6", start=0, end=9, only_on=[1])])]
        self.passes(register(1, "set", 1, 2, "refused", shard=1), faults=outage)
        self.breaks("B6", "not refused", register(1, "set", 1, 20, shard=1, write=True, doubt=2), faults=outage)


class Expiries(Case):
    def test_one_needs_a_silence_of_that_program(self):
        def cut(ip, seconds):
            drop = dict(what="drop", life=None, ip="node")
            return dict(faults=[fault("split")], events=[dict(at=0, what="run", life=0, ip="mine"), dict(drop, at=0, rules=[f"ip saddr {ip}"]), dict(drop, at=seconds * S, rules=[])])

        expired = register(1, "read", 0, 15 * S, "refused", expired=True, many=True)
        self.passes(expired, **cut("mine", 10))
        self.breaks("G12", "not been silenced", expired, **cut("mine", 8))
        self.breaks("G12", "not been silenced", expired, **cut("another's", 10))


class Advice(Case):
    def test_a_slow_status_may_be_of_any_instant_until_it_comes(self):
        slow = [dict(at=5 * S, answered=7 * S, problems=["Shard 1 has no leader. See 'driftwood recover'."])]
        reads = lambda until: [call(i, "register", "read", i * S // 10, i * S // 10 + 1, shard=1) for i in range(1, until)]
        self.passes(*reads(55), statuses=slow)
        self.breaks("G16", "advised", *reads(80), statuses=slow)

    def test_no_recovery_is_advised_for_a_shard_that_answers(self):
        status = [dict(at=S, problems=["Shard 1 has no leader: run driftwood recover"])]
        reads = [register(i, "read", i * S / 2, i * S / 2 + 1, shard=1) for i in range(3)]
        self.passes(*reads[1:], statuses=status)
        self.breaks("G16", "was answering", *reads, statuses=status)


if __name__ == "__main__": unittest.main()
