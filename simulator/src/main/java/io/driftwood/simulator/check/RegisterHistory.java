package io.driftwood.simulator.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What programs asked of one 64-bit field, which starts at 0, and what they were told. The search for an order that
 * explains it is Wing and Gong's, with Lowe's memory of dead ends.
 */
public final class RegisterHistory {
    private static final long NEVER = Long.MAX_VALUE;

    /** In the order of their beginnings. */
    private final List<Call> calls = new ArrayList<>();

    private final Set<Position> deadEnds = new HashSet<>();
    private long clock;
    private int deepest;

    public enum Kind {
        GET,
        SET,
        SWAP,
        COMPARE_AND_SET,
        ADD
    }

    private record Position(BitSet done, long value) {}

    /** A call that is neither answered nor refused may take effect at any later time, or never. */
    public final class Call {
        private final String who;
        private final Kind kind;
        private final long expected;
        private final long argument;
        private final long began = ++clock;
        private long ended = NEVER;
        private long saw;
        private boolean refused;

        private Call(String who, Kind kind, long expected, long argument) {
            this.who = who;
            this.kind = kind;
            this.expected = expected;
            this.argument = argument;
        }

        /** @param old the value before the call; SET is not told it */
        public void answered(long old) {
            ended = ++clock;
            saw = old;
        }

        public void refused() {
            refused = true;
        }

        private boolean fits(long value) {
            return ended == NEVER || kind == Kind.SET || saw == value;
        }

        private boolean onlyLooked() {
            return ended != NEVER && (kind == Kind.GET || kind == Kind.COMPARE_AND_SET && saw != expected);
        }

        private long after(long value) {
            return switch (kind) {
                case GET -> value;
                case SET, SWAP -> argument;
                case COMPARE_AND_SET -> value == expected ? argument : value;
                case ADD -> value + argument;
            };
        }

        @Override
        public String toString() {
            String arguments =
                    kind == Kind.GET ? "" : (kind == Kind.COMPARE_AND_SET ? " " + expected : "") + " " + argument;
            String answer = kind == Kind.SET ? "done" : "saw " + saw;
            String end = refused ? "refused" : ended == NEVER ? "no answer" : "to " + ended + ", " + answer;
            return who + " " + kind + arguments + " (from " + began + " " + end + ")";
        }
    }

    public Call begin(String who, Kind kind, long expected, long argument) {
        Call call = new Call(who, kind, expected, argument);
        calls.add(call);
        return call;
    }

    public int size() {
        return calls.size();
    }

    public boolean isLinearizable() {
        deadEnds.clear();
        BitSet done = new BitSet();
        for (int i = 0; i < calls.size(); i++) {
            Call call = calls.get(i);
            done.set(i, call.refused || call.kind == Kind.GET && call.ended == NEVER);
        }
        return explains(done, 0);
    }

    private boolean explains(BitSet done, long value) {
        // A call may come next only if it began before every other that is left had ended.
        long firstEnd = NEVER;
        int limit = done.nextClearBit(0);
        for (; limit < calls.size() && calls.get(limit).began < firstEnd; limit = done.nextClearBit(limit + 1))
            firstEnd = Math.min(firstEnd, calls.get(limit).ended);
        if (firstEnd == NEVER) return true;
        if (!deadEnds.add(new Position((BitSet) done.clone(), value))) return false;
        deepest = Math.max(deepest, limit);
        // A call that fits and changes nothing can only help by going now, so there is no choice to explore.
        for (int i = done.nextClearBit(0); i < limit; i = done.nextClearBit(i + 1)) {
            Call call = calls.get(i);
            if (call.onlyLooked() && call.fits(value)) return explainsAfter(i, done, value);
        }
        // The latest first: those that were never answered are the oldest, and the least likely.
        for (int i = done.previousClearBit(limit - 1); i >= 0; i = done.previousClearBit(i - 1)) {
            if (calls.get(i).fits(value) && explainsAfter(i, done, value)) return true;
        }
        return false;
    }

    private boolean explainsAfter(int next, BitSet done, long value) {
        done.set(next);
        boolean explained = explains(done, calls.get(next).after(value));
        done.clear(next);
        return explained;
    }

    /** The calls around the furthest point that any order reached. */
    public String whereItFails() {
        return calls.subList(Math.max(0, deepest - 14), Math.min(calls.size(), deepest + 2)).stream()
                .map(call -> "\n    " + call)
                .collect(Collectors.joining());
    }
}
