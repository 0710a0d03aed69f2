package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.testing.Slow;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import java.util.EnumSet;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Whole sequences of hostile requests, against a {@link ShardModel}. For more, or to repeat one:
 * {@code -Dfuzz.firstSeed=1000 -Dfuzz.seeds=100000}.
 */
class ShardFuzzTest {
    private static final int FIRST_SEED = Integer.getInteger("fuzz.firstSeed", 0);
    private static final int SEEDS = Integer.getInteger("fuzz.seeds", 400);

    @Test
    @Slow
    void aShardDoesWhatItsModelDoes() {
        Map<String, Long> counts = new TreeMap<>();
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            try {
                new FuzzRun(seed, counts).run(400);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
            }
        }
        if (System.getProperty("fuzz.seeds") != null) System.out.println(counts);
        if (SEEDS < 100) return;
        // No run is long enough to fill an outbox.
        for (Outcome outcome : EnumSet.complementOf(EnumSet.of(Outcome.OUTBOX_FULL)))
            assertTrue(counts.containsKey(outcome.name()), "never " + outcome);
        for (Op op : Op.values()) {
            assertTrue(counts.containsKey(op.name()), "never " + op);
            assertTrue(op == Op.MIGRATE || op == Op.ABORT || counts.containsKey("undone " + op), "never undone: " + op);
        }
        for (FuzzRun.Event event : FuzzRun.Event.values())
            assertTrue(counts.containsKey(event.name()), "never " + event);
    }
}
