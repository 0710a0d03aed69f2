package io.driftwood.torture.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.CallOutcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The fast checks must agree with a search through every order, on histories that are small enough to search. */
class RegisterCheckTest {
    private static final int HISTORIES = 100_000;

    @Test
    void registersAgreeWithExhaustiveSearch() {
        int linearizable = 0;
        for (int seed = 0; seed < HISTORIES; seed++) {
            List<Call> calls = history(new Random(seed), "read", "write", "swap", "cas");
            boolean expected = search(calls, 0);
            assertEquals(expected, RegisterCheck.check(calls, 0).isEmpty(), calls::toString);
            if (expected) linearizable++;
        }
        assertTrue(linearizable > HISTORIES / 5 && linearizable < HISTORIES * 4 / 5, "lopsided: " + linearizable);
    }

    @Test
    void countersAgreeWithExhaustiveSearch() {
        for (int seed = 0; seed < HISTORIES; seed++) {
            List<Call> calls = history(new Random(seed), "read", "add");
            assertEquals(search(calls, 0), CounterCheck.check(calls).isEmpty(), calls::toString);
        }
    }

    @Test
    void clocksThatMayDisagreeExcuseOnlySoMuch() {
        List<Call> calls = Script.history("0-1 register write done value=1\n11-12 register read done")
                .calls();
        assertTrue(RegisterCheck.check(calls, 9_000).isPresent());
        assertTrue(RegisterCheck.check(calls, 10_000).isEmpty());
    }

    /** A true history, with a few lies about results, outcomes and times. */
    private static List<Call> history(Random random, String... ops) {
        List<Call> calls = new ArrayList<>();
        long state = 0;
        for (int id = 1; id <= 7; id++) {
            String op = ops[random.nextInt(ops.length)];
            long expect = random.nextBoolean() ? state : random.nextInt(id);
            long result = random.nextInt(12) == 0 ? random.nextInt(8) : state;
            CallOutcome outcome = random.nextInt(5) == 0 ? CallOutcome.UNKNOWN : CallOutcome.DONE;
            if (random.nextInt(20) == 0) outcome = CallOutcome.REFUSED;
            long at = 100 + 4L * (random.nextInt(10) == 0 ? random.nextInt(8) : id);
            long start = at - random.nextInt(9);
            Call call = new Call(
                    "p", id, "", op, "x", id, expect, result, outcome, start, at + random.nextInt(9), 0, 0, "");
            calls.add(call);
            if (call.isDone() || random.nextBoolean()) state = after(call, state);
        }
        calls.sort(Comparator.comparingLong(Call::start));
        return calls;
    }

    private static long after(Call call, long state) {
        return switch (call.op()) {
            case "read" -> state;
            case "add" -> state + 1;
            case "cas" -> state == call.expect() ? call.value() : state;
            default -> call.value();
        };
    }

    private static boolean search(List<Call> left, long state) {
        if (left.stream().noneMatch(Call::isDone)) return true;
        for (Call next : left) {
            if (next.outcome() == CallOutcome.REFUSED) continue;
            if (left.stream().anyMatch(other -> other.isDone() && other.end() < next.start())) continue;
            if (next.isDone() && !next.op().equals("write") && next.result() != state) continue;
            if (search(left.stream().filter(other -> other != next).toList(), after(next, state))) return true;
        }
        return false;
    }
}
