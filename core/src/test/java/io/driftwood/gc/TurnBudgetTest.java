package io.driftwood.gc;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TurnBudgetTest {
    private static final long MS = 1_000_000;
    private static final int SHARDS = 61;

    /** They ask in the same order in every turn, and each would go on for ever. */
    @ParameterizedTest
    @ValueSource(longs = {MS / 20, MS / 4, MS})
    void manyShardsShareOneOverdraftAndNoneStarves(long pieceNs) {
        var turn = new TurnBudget();
        List<TurnBudget.Claimant> shards =
                Stream.generate(turn::newClaimant).limit(SHARDS).toList();
        int[] servedInTurn = new int[SHARDS];
        long nowNs = 0;
        for (int number = 1; number <= 10 * SHARDS; number++) {
            for (int shard = 0; shard < SHARDS; shard++) {
                for (; shards.get(shard).mayGo(); nowNs += pieceNs) {
                    turn.spend(nowNs, nowNs + pieceNs, pieceNs);
                    servedInTurn[shard] = number;
                }
                assertTrue(number - servedInTurn[shard] <= SHARDS + 1, "shard " + shard + " in turn " + number);
            }
            turn.endTurn(nowNs, false);
        }
        assertTrue(turn.longest.everNs() <= 2 * MS, () -> turn.longest.everNs() + " ns");
    }
}
