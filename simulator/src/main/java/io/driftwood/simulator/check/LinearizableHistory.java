package io.driftwood.simulator.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What programs asked of some state, and what they were told. The search for an order that explains it, and agrees with
 * real time, is Wing and Gong's, with Lowe's memory of dead ends.
 *
 * @param <S> the state, which must be a value
 */
public abstract class LinearizableHistory<S> {
    private static final long NEVER = Long.MAX_VALUE;

    private final S initial;

    /** In the order of their beginnings. */
    private final List<Step> calls = new ArrayList<>();

    private final Set<Position<S>> deadEnds = new HashSet<>();
    private long clock;
    private int deepest;

    private record Position<S>(BitSet done, S state) {}

    /** One atomic call. If it is neither answered nor refused it may take effect at any later time, or never. */
    public abstract class Step {
        private final long began = ++clock;
        private long ended = NEVER;
        private boolean refused;

        /** Whether it could have run in this state, going by what it is known to have seen. */
        abstract boolean fits(S state);

        abstract S after(S state);

        /** Whether it is known to change nothing. */
        abstract boolean onlyLooks();

        final void end() {
            ended = ++clock;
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
        BitSet done = new BitSet();
        for (int i = 0; i < calls.size(); i++) {
            Step call = calls.get(i);
            done.set(i, call.refused || call.onlyLooks() && !call.isAnswered());
        }
        return explains(done, initial);
    }

    private boolean explains(BitSet done, S state) {
        // A call may come next only if it began before every other that is left had ended.
        long firstEnd = NEVER;
        int limit = done.nextClearBit(0);
        for (; limit < calls.size() && calls.get(limit).began < firstEnd; limit = done.nextClearBit(limit + 1))
            firstEnd = Math.min(firstEnd, calls.get(limit).ended);
        if (firstEnd == NEVER) return true;
        if (!deadEnds.add(new Position<>((BitSet) done.clone(), state))) return false;
        deepest = Math.max(deepest, limit);
        // A call that fits and changes nothing can only help by going now, so there is no choice to explore.
        for (int i = done.nextClearBit(0); i < limit; i = done.nextClearBit(i + 1)) {
            Step call = calls.get(i);
            if (call.onlyLooks() && call.fits(state)) return explainsAfter(i, done, state);
        }
        // The latest first: those that were never answered are the oldest, and the least likely.
        for (int i = done.previousClearBit(limit - 1); i >= 0; i = done.previousClearBit(i - 1)) {
            if (calls.get(i).fits(state) && explainsAfter(i, done, state)) return true;
        }
        return false;
    }

    private boolean explainsAfter(int next, BitSet done, S state) {
        done.set(next);
        boolean explained = explains(done, calls.get(next).after(state));
        done.clear(next);
        return explained;
    }

    /** The calls around the furthest point that any order reached. */
    public final String whereItFails() {
        return calls.subList(Math.max(0, deepest - 24), Math.min(calls.size(), deepest + 2)).stream()
                .map(call -> "\n    " + call)
                .collect(Collectors.joining());
    }
}
