package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.PathLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** I2: reads that nobody confirms. */
class ImmutableReadsTest extends ClusterCase {
    @Test
    void anUnconfirmedAnswerShowsNothingThatCanChange() throws IOException {
        LocalCluster cluster = start(plan(3));
        Scope scope = closing(connect().scope(PATIENCE));
        Ref counter = scope.allocate(Draft.of().longs(1));
        Ref pointer =
                scope.allocate(Place.near(counter), Draft.of().refs(counter).immutable());
        RawProgram raw = closing(new RawProgram(cluster));
        int shard = counter.homeShard();

        Writer follow =
                new Writer().code(Op.FOLLOW).i64(pointer.id()).bool(true).u16(1);
        PathLayout.writeEdge(follow, 0, 1, 0);
        Reader reply = raw.readImmutable(shard, follow);
        assertEquals(Outcome.OK, Outcome.read(reply));
        reply.skip(Integer.BYTES);
        ObjectLayout.skip(reply);
        assertEquals(counter.id(), reply.i64());
        assertFalse(reply.bool(), "the counter is present");

        long unborn = counter.id() + (1L << 40);
        for (Writer request : List.of(
                new Writer().code(Op.READ).i64(counter.id()),
                new Writer().code(Op.READ).i64(unborn),
                new Writer().code(Op.LOCATE).i64(pointer.id())))
            assertEquals(Outcome.UNCONFIRMED, Outcome.read(raw.readImmutable(shard, request)));
    }

    @Test
    void aWrongHintGivesTheRightAnswerThroughMovesAndFailovers() {
        LocalCluster cluster = start(plan(3));
        Driftwood heap = connect();
        Scope scope = closing(heap.scope(PATIENCE));
        List<Integer> shards = shardsOf(heap);
        Ref counter = scope.allocate(Draft.of().longs(0));
        Ref pointer =
                scope.allocate(Place.near(counter), Draft.of().refs(counter).immutable());
        ReadPath hinted = ReadPath.edge(0).immutable();
        for (int number = 1; number <= 3; number++) {
            cluster.pause(number);
            scope.setLong(counter, 0, number);
            cluster.resume(number);
            assertEquals(number, scope.read(counter, ReadPath.NONE.immutable()).getLong(0));
            assertEquals(
                    number,
                    Objects.requireNonNull(scope.read(pointer, hinted).follow(0))
                            .getLong(0));
            cluster.awaitSettled(PATIENCE);
            scope.migrate(pointer, Place.onShard(shards.get(number % shards.size())));
        }
    }
}
