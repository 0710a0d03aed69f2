package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.RequestPlace;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** T2: a request that is to run only if an earlier one has. */
class BehindTest {
    private final Rig rig = new Rig(1 << 20).onFirstProtocol();
    private final long counter = rig.allocate();

    @AfterEach
    void close() {
        rig.close();
    }

    private static Writer behind(int index) {
        Writer request = new Writer().code(RequestKind.BEHIND);
        new RequestPlace(RequestPlace.SAME_FRAME, index).write(request);
        return request;
    }

    private Writer add(Writer request, long delta) {
        return request.code(Op.ADD).i64(counter).i32(0).i64(delta);
    }

    private Reader run(Writer... requests) {
        rig.submit(MessageType.WRITE, Stream.of(requests).map(Writer::toArray).toList());
        rig.settle();
        return rig.nextReply();
    }

    private long count() {
        return rig.results(add(new Writer(), 0)).i64();
    }

    /** U3: the words are in the recorded reply, which every member must have alike. */
    @Test
    void beforeTheSwitchItIsRefusedInTheWordsOfVersion9() {
        Reader reply = run(add(new Writer(), 1), add(behind(0), 10));
        assertEquals(Outcome.OK, Outcome.read(reply));
        reply.skip(reply.i32());
        assertEquals(Outcome.BAD_ARGUMENT, Outcome.read(reply));
        assertEquals(
                "malformed request: unknown code 76 for RequestKind",
                Reader.of(reply.bytes()).string());
        assertEquals(1, count());
    }

    @Test
    void afterItItRunsOnlyIfTheOneAheadHas() {
        rig.switchTo(RequestPlace.SINCE_PROTOCOL);
        Reader reply = run(
                add(new Writer(), 1),
                add(behind(0), 10),
                behind(1).code(RequestKind.BEHIND),
                add(behind(2), 100),
                add(behind(4), 1000));
        List<Outcome> outcomes = new ArrayList<>();
        for (; reply.hasMore(); reply.skip(reply.i32())) outcomes.add(Outcome.read(reply));
        assertEquals(List.of(Outcome.OK, Outcome.OK, Outcome.BAD_ARGUMENT, Outcome.BUSY, Outcome.BUSY), outcomes);
        assertEquals(11, count());
    }
}
