package io.driftwood.gc.coordinator;

import io.driftwood.wire.OutageBoundary;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Q5: the programs that have just expired, and still count as absent. Nothing that they held is freed meanwhile, so a successor
 * can take over what their messages point to (T2). Cycles go on, but none is complete, so promise 4 counts as it would without this.
 */
final class Bequests {
    /** Long enough to hear of an expiry, join again, and ask a shard that is having an election. */
    static final long KEEP_NS = 5_000_000_000L;

    /** However many expire, one after another, a cycle that lacks no program must then end before more are kept. */
    private static final long MAX_SPELL_NS = 2 * KEEP_NS;

    private final TreeSet<Integer> programs = new TreeSet<>();
    private long untilNs;
    private long spellEndNs;
    private boolean isInSpell;

    void add(int program, long nowNs) {
        if (!isInSpell) spellEndNs = nowNs + MAX_SPELL_NS;
        isInSpell = true;
        if (nowNs - spellEndNs >= 0) return;
        programs.add(program);
        untilNs = nowNs + Math.min(KEEP_NS, spellEndNs - nowNs);
    }

    /** A cycle has been swept that lacked no program, silent or expired. */
    void endSpell() {
        if (programs.isEmpty()) isInSpell = false;
    }

    boolean areDue(long nowNs) {
        return !programs.isEmpty() && nowNs - untilNs >= 0;
    }

    void clear() {
        programs.clear();
    }

    boolean contains(int program) {
        return programs.contains(program);
    }

    IntStream programs() {
        return programs.stream().mapToInt(Integer::intValue);
    }

    /** Whether a cycle with this outage boundary spares all that they held. */
    boolean areSparedBy(OutageBoundary boundary) {
        return programs().allMatch(boundary::lacksProgram);
    }
}
