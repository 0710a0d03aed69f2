package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.testing.Slow;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.RequestKind;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * Whole sequences of hostile requests, against a {@link ShardModel}. For more, or to repeat one:
 * {@code -Dfuzz.firstSeed=1000 -Dfuzz.seeds=100000}.
 */
class ShardFuzzTest {
    private static final int FIRST_SEED = Integer.getInteger("fuzz.firstSeed", 0);
    private static final int SEEDS = Integer.getInteger("fuzz.seeds", 400);

    private static Map<String, Long> runSeeds(UnaryOperator<FuzzRun> setUp) {
        Map<String, Long> counts = new TreeMap<>();
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            try {
                setUp.apply(new FuzzRun(seed, counts)).run(400);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
            }
        }
        if (System.getProperty("fuzz.seeds") != null) System.out.println(counts);
        return counts;
    }

    @Test
    @Slow
    void aRequestThatIsBehindAnotherRunsOnlyIfThatHas() {
        Map<String, Long> counts = runSeeds(FuzzRun::withRequestsBehindOthers);
        if (SEEDS < 100) return;
        for (Outcome ahead : List.of(Outcome.OK, Outcome.CHANNEL_FULL, Outcome.BUSY, Outcome.CONFLICT))
            assertTrue(counts.containsKey("BEHIND " + ahead), "never behind " + ahead);
    }

    @Test
    @Slow
    void aShardDoesWhatItsModelDoes() {
        Map<String, Long> counts = runSeeds(UnaryOperator.identity());
        if (SEEDS < 100) return;
        // No run is long enough to fill an outbox.
        for (Outcome outcome : EnumSet.complementOf(EnumSet.of(Outcome.OUTBOX_FULL)))
            assertTrue(counts.containsKey(outcome.name()), "never " + outcome);
        for (Op op : EnumSet.complementOf(EnumSet.of(Op.PUTS))) {
            assertTrue(counts.containsKey(op.name()), "never " + op);
            assertTrue(op == Op.MIGRATE || counts.containsKey("undone " + op), "never undone: " + op);
        }
        // Its shards run version 9, which lacks that one. The test above has it.
        for (RequestKind kind : EnumSet.complementOf(EnumSet.of(RequestKind.BEHIND)))
            assertTrue(counts.containsKey(kind.name()), "never " + kind);
        for (Op op : Op.values()) {
            if (op != Op.PUTS && !ModelCommit.GUARDS.contains(op) && !ModelCommit.EDITS.contains(op)) continue;
            for (String how : List.of("COMMIT ", "undone COMMIT ", "PREPARE ", "undone PREPARE "))
                assertTrue(
                        counts.containsKey(how + op) || op == Op.SET_ROOT && how.contains("PREPARE"),
                        "never " + how + op);
        }
        for (FuzzRun.Event event : FuzzRun.Event.values())
            assertTrue(counts.containsKey(event.name()), "never " + event);
    }
}
