package io.driftwood.client;

import static io.driftwood.client.Stage.frame;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.outcome;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.BarriersMessage;
import io.driftwood.wire.message.RootsMessage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** G17: after BARRIERS, one shard of the first two takes the marks of both. */
class GatheredReportTest {
    private static final int[] SHARDS = {1, 2, 3};

    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final Ref a = stage.lend(scope, id(1, 1));
    private final Ref b = stage.lend(scope, id(2, 1));

    private void ask(long barriersCycle, long cycle) {
        stage.turn();
        stage.deliver(1, new BarriersMessage(barriersCycle, SHARDS, new long[3]).frame(new Writer(), 0));
        stage.deliver(1, new RootsMessage(cycle, OutageBoundary.NONE, SHARDS).frame(new Writer(), 0));
    }

    /** Returns the marks, by the shard that they were sent to. */
    private Map<Integer, Set<Long>> acknowledge(List<Sent> frames) {
        Map<Integer, Set<Long>> marks = new TreeMap<>();
        for (Sent sent : frames) {
            Reader in = sent.in();
            stage.deliver(
                    sent.node(),
                    frame(MessageType.MARK_ACK, sent.group()).i64(in.i64()).i64(in.i64()));
            marks.put(sent.group(), LongStream.of(in.longs()).boxed().collect(Collectors.toSet()));
        }
        return marks;
    }

    @Test
    void oneFrameHasAllThatIsHeldAndAllThatWasOnItsWay() {
        var swap = scope.async().swapRef(a, 0, null);
        Sent outstanding = stage.one(MessageType.WRITE);
        ask(1, 1);
        stage.none(MessageType.GATHER);
        stage.reply(outstanding, outcome(Outcome.OK, id(1, 4)));
        assertTrue(swap.isDone());
        stage.none(MessageType.REPORTED);
        assertEquals(Map.of(2, Set.of(a.id(), b.id(), id(1, 4))), acknowledge(stage.take(MessageType.GATHER)));
        stage.none(MessageType.MARK);
        stage.one(MessageType.REPORTED);
    }

    @Test
    void marksThatAreDeclinedGoToTheirOwnShards() {
        ask(2, 2);
        Sent gather = stage.one(MessageType.GATHER);
        stage.deliver(
                gather.node(),
                frame(MessageType.GATHER_DECLINED, gather.group()).i64(2));
        expectDirectMarks();
    }

    @Test
    void soDoThoseThatAreNotAnsweredAndALateAnswerCountsForNothing() {
        ask(2, 2);
        Sent gather = stage.one(MessageType.GATHER);
        stage.pass(310);
        acknowledge(List.of(gather));
        expectDirectMarks();
    }

    @Test
    void theBarriersOfAnotherCycleAreIgnored() {
        ask(1, 2);
        stage.none(MessageType.GATHER);
        expectDirectMarks();
    }

    private void expectDirectMarks() {
        stage.none(MessageType.REPORTED);
        assertEquals(Map.of(1, Set.of(a.id()), 2, Set.of(b.id())), acknowledge(stage.take(MessageType.MARK)));
        stage.one(MessageType.REPORTED);
    }
}
