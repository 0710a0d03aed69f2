"""The judge on made-up records, both right and wrong. Run it as python3 -B tools/outside/test_judge.py."""
import collections, types, unittest
from judge import Judge


def call(id, load, op, start, end, outcome="done", **fields):
    return dict(id=id, load=load, op=op, start=start, end=end, outcome=outcome, **fields)


class Case(unittest.TestCase):
    def findings(self, calls):
        record = types.SimpleNamespace(faults=[], statuses=[], stalls=collections.defaultdict(list), run={}, audit=None, calls=sorted(calls, key=lambda c: c["start"]))
        return list(Judge(record).findings)

    def passes(self, *calls):
        self.assertEqual([], self.findings(calls))

    def breaks(self, promise, words, *calls):
        found = self.findings(calls)
        self.assertTrue(any(promise in promises.split() and words in what for promises, what in found), found)


def add(id, start, end, delta, outcome="done", **fields):
    return call(id, "booking", "book", start, end, outcome, write=True, adds=[["booked0", delta, 0, 10]], **fields)


def total(id, start, booked, **fields):
    return call(id, "booking", "read", start, start + 1, sums={"booked0": booked}, **fields)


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
        self.breaks("D43", "shorter", append(1, 0, 1), append(2, 2, 3), listing(2, 1))

    def test_indexes_and_sizes_fit_the_list(self):
        self.breaks("D43", "not at the index", append(1, 0, 1, index=1, element=1), listing(1))
        self.breaks("D43", "shorter", append(1, 0, 1), call(2, "append", "last", 2, 3, size=0), listing(1))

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


if __name__ == "__main__": unittest.main()
