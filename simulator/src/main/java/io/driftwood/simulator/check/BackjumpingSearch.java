package io.driftwood.simulator.check;

import io.driftwood.simulator.check.ModelHistory.Call;
import io.driftwood.simulator.check.ModelHistory.Cells;
import io.driftwood.simulator.check.ModelHistory.Memory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Two overlapping writes in the wrong order may show only at a much later read. A plain search then tries every order of the
 * calls in between. This one runs each call as late as it may, and from a dead end jumps back over the calls that had no part in it.
 * An order that it finds is a proof. It may miss one, so its failure shows nothing.
 */
final class BackjumpingSearch {
    private static final int MAX_DEAD_ENDS = 200_000;

    /** In the order of their beginnings. */
    private final List<Call> calls;

    /** The calls with no answer that may have had an effect, and how many of them this search lets have one. */
    private final BitSet inDoubt = new BitSet();

    private final int mostInDoubt;

    private final Map<Position, Conflict> deadEnds = new HashMap<>();
    private boolean isFound;

    private record Position(BitSet done, Memory state) {}

    /** Why a position is a dead end: these calls did not fit, because of what those cells held. */
    private record Conflict(BitSet calls, BitSet cells) {
        Conflict() {
            this(new BitSet(), new BitSet());
        }
    }

    /** @param changes what the call would write here, and what that depends on */
    private record Choice(int number, Call call, Cells changes) {
        boolean hasAPartIn(Conflict conflict) {
            return conflict.calls.get(number) || changes.written.intersects(conflict.cells);
        }
    }

    private BackjumpingSearch(List<Call> calls, BitSet done, int mostInDoubt) {
        this.calls = calls;
        this.mostInDoubt = mostInDoubt;
        for (int i = 0; i < calls.size(); i++)
            inDoubt.set(i, !done.get(i) && !calls.get(i).isAnswered());
    }

    /** Appends that were never answered fit anywhere, in any order, which can swamp a search. So the next ones allow only a few. */
    static boolean findsAnOrder(List<Call> calls, BitSet done, Memory state) {
        return IntStream.of(Integer.MAX_VALUE, 0, 1, 2, 4, 8).anyMatch(mostInDoubt -> {
            var search = new BackjumpingSearch(calls, done, mostInDoubt);
            search.explore(new Position(done, state));
            return search.isFound;
        });
    }

    /** Once the search is over, no call has a part in what this gives, so every level returns. */
    private Conflict explore(Position at) {
        Conflict conflict = deadEnds.get(at);
        if (conflict != null) return conflict;
        if (deadEnds.size() >= MAX_DEAD_ENDS) return new Conflict();
        List<Integer> next = mayComeNext(at.done);
        isFound = next.isEmpty() || !calls.get(next.getFirst()).isAnswered();
        if (isFound) return new Conflict();

        BitSet looked = (BitSet) at.done.clone();
        for (int i : next) if (calls.get(i).onlyLooks() && calls.get(i).fits(at.state)) looked.set(i);
        conflict = looked.equals(at.done) ? choose(at, next) : explore(new Position(looked, at.state));
        deadEnds.put(at, conflict);
        return conflict;
    }

    /** Those that began before every other that is left had ended, in the order of their answers. */
    private List<Integer> mayComeNext(BitSet done) {
        List<Integer> next = new ArrayList<>();
        int limit = LinearizableHistory.endOfChoices(calls, done);
        for (int i = done.nextClearBit(0); i < limit; i = done.nextClearBit(i + 1)) next.add(i);
        next.sort(Comparator.comparingLong(i -> calls.get(i).ended()));
        return next;
    }

    /** The first call can wait no longer. Another goes before it only if that could mend what has gone wrong. */
    private Conflict choose(Position at, List<Integer> next) {
        List<Choice> left = new ArrayList<>();
        boolean allowsMore = inDoubt.stream().filter(at.done::get).count() < mostInDoubt;
        for (int i : next)
            if (allowsMore || !inDoubt.get(i))
                left.add(new Choice(i, calls.get(i), calls.get(i).changesAlone(at.state)));
        Conflict all = new Conflict();
        // Those that have used up the allowance have a part in whatever another might have mended.
        if (!allowsMore) inDoubt.stream().filter(at.done::get).forEach(all.calls::set);
        Choice choice = left.getFirst();
        while (choice != null) {
            if (choice.call.fits(at.state)) {
                BitSet done = (BitSet) at.done.clone();
                done.set(choice.number);
                Conflict later = explore(new Position(done, choice.call.after(at.state)));
                if (!choice.hasAPartIn(later)) return later;
                all.calls.or(later.calls);
                all.cells.or(later.cells);
            } else {
                all.calls.set(choice.number);
                all.cells.or(choice.call.misread(at.state));
            }
            all.cells.or(choice.changes.read);
            left.remove(choice);
            choice = left.stream()
                    .filter(each -> each.hasAPartIn(all))
                    .findFirst()
                    .orElse(null);
        }
        return all;
    }
}
