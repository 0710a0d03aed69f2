package io.driftwood.simulator.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What programs asked of some state, and what they were told. The search for an order that explains it, and agrees with
 * real time, is Wing and Gong's, with Lowe's memory of dead ends.
 *
 * @param <S> the state, which must be a value
 */
public abstract class LinearizableHistory<S> {
    private static final long NEVER = Long.MAX_VALUE;

    /** A search that has met so many dead ends has failed. Those that succeed seldom meet more than a fiftieth of that. */
    private static final int MAX_DEAD_ENDS = 1_000_000;

    private final S initial;

    /** In the order of their beginnings. */
    private final List<Step> calls = new ArrayList<>();

    private final Set<Position<S>> deadEnds = new HashSet<>();
    private long clock;
    private int deepest;
    private @Nullable Position<S> furthest;

    private record Position<S>(BitSet done, S state) {}

    /** One atomic call. If it is neither answered nor refused it may take effect at any later time, or never. */
    public abstract class Step {
        private final long began;
        private long ended = NEVER;
        private boolean refused;

        Step() {
            began = ++clock;
        }

        /** A part of another call, with an instant of its own. */
        Step(Step whole) {
            began = whole.began;
        }

        /** Whether it could have run in this state, going by what it is known to have seen. */
        abstract boolean fits(S state);

        abstract S after(S state);

        /** Whether it is known to change nothing. */
        abstract boolean onlyLooks();

        /** For a call with no answer that fits: whether running it now, and not later, could make any difference to the other. */
        boolean mayHaveToPrecede(Step other, S state) {
            return true;
        }

        String describe(S state) {
            return toString();
        }

        final void end() {
            ended = ++clock;
        }

        final long ended() {
            return ended;
        }

        final boolean isAnswered() {
            return ended != NEVER;
        }

        public final void refused() {
            refused = true;
        }

        final String span() {
            return "from " + began + (refused ? ", refused" : isAnswered() ? " to " + ended : ", no answer");
        }
    }

    LinearizableHistory(S initial) {
        this.initial = initial;
    }

    final <C extends Step> C add(C call) {
        calls.add(call);
        return call;
    }

    public final int size() {
        return calls.size();
    }

    /** Where the calls are transactions, this is strict serializability. */
    public final boolean isLinearizable() {
        deadEnds.clear();
        calls.sort(Comparator.comparingLong(call -> call.began));
        BitSet done = new BitSet();
        for (int i = 0; i < calls.size(); i++) {
            Step call = calls.get(i);
            done.set(i, call.refused || call.onlyLooks() && !call.isAnswered());
        }
        return findsAnOrderQuickly(calls, done, initial) || explains(done, initial);
    }

    /** For a history that knows more of its calls. If this finds no order, every one is tried. */
    boolean findsAnOrderQuickly(List<Step> calls, BitSet done, S state) {
        return false;
    }

    /**
     * A call may come next only if it began before every other that is left had ended. Gives the first that did not, or 0 if no
     * answered call is left.
     */
    static int endOfChoices(List<? extends LinearizableHistory<?>.Step> calls, BitSet done) {
        long firstEnd = NEVER;
        int limit = done.nextClearBit(0);
        for (; limit < calls.size(); limit = done.nextClearBit(limit + 1)) {
            LinearizableHistory<?>.Step call = calls.get(limit);
            if (call.began >= firstEnd) break;
            firstEnd = Math.min(firstEnd, call.ended);
        }
        return firstEnd == NEVER ? 0 : limit;
    }

    private boolean explains(BitSet done, S state) {
        int limit = endOfChoices(calls, done);
        if (limit == 0) return true;
        Position<S> position = new Position<>((BitSet) done.clone(), state);
        if (hasGivenUp() || !deadEnds.add(position)) return false;
        deepest = Math.max(deepest, limit);
        if (furthest == null || done.cardinality() > furthest.done.cardinality()) furthest = position;

        // A call that fits and changes nothing can only help by going now, so there is no choice to explore.
        BitSet looked = (BitSet) done.clone();
        for (int i = done.nextClearBit(0); i < limit; i = done.nextClearBit(i + 1)) {
            Step call = calls.get(i);
            if (call.onlyLooks() && call.fits(state)) looked.set(i);
        }
        if (!looked.equals(done)) return explains(looked, state);

        // The latest first: those that were never answered are the oldest, and the least likely.
        for (int i = done.previousClearBit(limit - 1); i >= 0; i = done.previousClearBit(i - 1)) {
            Step call = calls.get(i);
            if (!call.onlyLooks()
                    && call.fits(state)
                    && mayBeNeeded(i, done, limit, state)
                    && explainsAfter(i, done, state)) return true;
        }
        return false;
    }

    private boolean mayBeNeeded(int next, BitSet done, int limit, S state) {
        Step call = calls.get(next);
        if (call.isAnswered()) return true;
        for (int i = done.nextClearBit(0); i < limit; i = done.nextClearBit(i + 1))
            if (i != next && call.mayHaveToPrecede(calls.get(i), state)) return true;
        return false;
    }

    private boolean explainsAfter(int next, BitSet done, S state) {
        done.set(next);
        boolean explained = explains(done, calls.get(next).after(state));
        done.clear(next);
        return explained;
    }

    /** Whether the search ended with orders left to try, so that it has shown nothing. */
    private boolean hasGivenUp() {
        return deadEnds.size() == MAX_DEAD_ENDS;
    }

    /** What to call a failed search. */
    public final String verdict(String ifWrong) {
        return hasGivenUp() ? "the search for an order gave up" : ifWrong;
    }

    /** The first few calls that were left at the furthest point that any order reached. */
    public final String whatIsLeft() {
        Position<S> at = Objects.requireNonNull(furthest);
        return (deadEnds.size() == MAX_DEAD_ENDS ? "the search gave up" : "")
                + IntStream.iterate(at.done.nextClearBit(0), i -> i < calls.size(), i -> at.done.nextClearBit(i + 1))
                        .limit(12)
                        .mapToObj(i -> "\n    " + calls.get(i).describe(at.state))
                        .collect(Collectors.joining());
    }

    /** The calls around the furthest point that any order reached. */
    public final String whereItFails() {
        return calls.subList(Math.max(0, deepest - 24), Math.min(calls.size(), deepest + 2)).stream()
                .map(call -> "\n    " + call)
                .collect(Collectors.joining());
    }
}
