package io.driftwood.bench.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PiecesTest {
    private static final int COUNT = 300;
    private static final long NEVER = 1_000_000;

    private record Answer(long at, Pieces.Deal deal) {}

    /** Returns when the last piece was done, having checked that each counted once. */
    private static long play(Pieces pieces, ToLongFunction<Pieces.Deal> takes) {
        Queue<Answer> answers = new PriorityQueue<>(Comparator.comparingLong(Answer::at));
        List<Integer> counted = new ArrayList<>();
        long now = 0;
        for (; pieces.done() < COUNT; now++) {
            for (Pieces.Deal deal : pieces.deal(now)) answers.add(new Answer(now + takes.applyAsLong(deal), deal));
            while (!answers.isEmpty() && answers.element().at <= now) {
                Pieces.Deal deal = answers.remove().deal;
                if (pieces.finish(deal.piece(), deal.worker(), now)) counted.add(deal.piece());
            }
        }
        assertEquals(
                IntStream.range(0, COUNT).boxed().toList(),
                counted.stream().sorted().toList());
        return now;
    }

    @Test
    void aDeadWorkerAndASlowOneHoldUpTheEndByLittle() {
        Pieces pieces = new Pieces(COUNT, 12, true);
        long end = play(pieces, deal -> deal.worker() == 0 ? NEVER : deal.worker() == 1 ? 105 : 10);
        assertTrue(end < 140, "it ended at " + end);
    }

    @Test
    void aPieceThatMayNotBeRepeatedIsWaitedFor() {
        Pieces pieces = new Pieces(COUNT, 12, false);
        assertTrue(play(pieces, deal -> deal.worker() == 0 ? 1000 : 10) > 1000);
        assertEquals(0, pieces.repeats());
    }

    @Test
    void aPieceThatIsSlowForEverybodyIsNotGivenToEverybody() {
        Pieces pieces = new Pieces(COUNT, 100, true);
        play(pieces, deal -> deal.piece() == 7 ? 200 : 10);
        assertTrue(pieces.repeats() > 0 && pieces.repeats() <= 6, pieces.repeats() + " repeats");
    }

    @Test
    void aSecondAnswerForAPieceDoesNotCount() {
        Pieces pieces = new Pieces(3, 3, true);
        assertEquals(3, pieces.deal(0).size());
        assertTrue(pieces.finish(0, 0, 1));
        assertEquals(List.of(new Pieces.Deal(1, 0)), pieces.deal(5));
        assertTrue(pieces.finish(1, 0, 6));
        assertFalse(pieces.finish(1, 1, 7));
        assertEquals(2, pieces.done());
    }
}
