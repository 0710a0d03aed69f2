package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.Writer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** D2, promise 15: nothing that a program says of the count of recalls holds up the recalls of others. */
class FalseRecallsTest {
    private final Rig roots = new Rig(1 << 20);
    private final Rig other = new Rig(1 << 20);
    private final long map = roots.allocate();

    @BeforeEach
    void begin() {
        other.settle();
        roots.setRoot(map);
    }

    @AfterEach
    void close() {
        roots.close();
        other.close();
    }

    private void delegate(long seen) {
        roots.results(new Writer()
                .code(RequestKind.DELEGATE_ROOT)
                .string("root")
                .i64(map)
                .i64(seen));
    }

    /** Returns the request that tells a shard of it. */
    private Writer beginRecall() {
        Reader begun = roots.results(
                new Writer().code(RequestKind.BEGIN_RECALL).string("root").u16(0));
        begun.skip(Long.BYTES);
        begun.longs();
        byte[] news = begun.rest();
        return new Writer().code(RequestKind.NOTE_RECALLS).raw(news, 0, news.length);
    }

    @Test
    void oneRequestBringsAShardUpToACountThatLiesHaveRaised() {
        for (int lies = 0; lies < 100; lies++) delegate(Long.MAX_VALUE);
        assertTrue(other.results(beginRecall()).bool());
    }

    @Test
    void aCountThatTheRootsShardHasNotSealedIsRefused() {
        Writer bare = new Writer().code(RequestKind.NOTE_RECALLS).i64(1L << 62).i32(0);
        assertEquals(Outcome.BAD_ARGUMENT, Outcome.read(other.write(bare)));
        delegate(0);
        Writer altered = beginRecall();
        altered.array()[1]++;
        assertEquals(Outcome.BAD_ARGUMENT, Outcome.read(other.write(altered)));
    }
}
