package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.Limit;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What only a hand-made request can meet, or a running cluster passes too quickly to show. */
class RequestLimitsTest {
    private final Rig rig = new Rig(4 << 20).onFirstProtocol();

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void reservedObjects() {
        rig.results(CommitRequests.leaseUnsized(Limit.RESERVED_OBJECTS.max()));
        names(Limit.RESERVED_OBJECTS, CommitRequests.leaseUnsized(Limit.RESERVED_OBJECTS.max() + 1));
    }

    @Test
    void frames() {
        for (Limit limit : List.of(Limit.FRAME_BYTES, Limit.FRAME_REQUESTS)) {
            Reader emptyRequests = Reader.of(new byte[4 * (limit.max() + 1)]);
            var refusal = assertThrows(MalformedException.class, () -> Interpreter.checkFraming(emptyRequests));
            assertTrue(String.valueOf(refusal.getMessage()).contains(limit.toString()));
        }
    }

    @Test
    void migrations() {
        names(Limit.SHARD_NUMBER, migration(Limit.SHARD_NUMBER.max() + 1));
        int toOne = Limit.MIGRATIONS_TO_ONE_SHARD.max();
        int lastShard = Rig.OTHER_SHARD + Limit.MIGRATIONS.max() / toOne;
        rig.openShards(lastShard);
        for (int i = 0; i < toOne; i++) rig.results(migration(Rig.OTHER_SHARD));
        names(Limit.MIGRATIONS_TO_ONE_SHARD, migration(Rig.OTHER_SHARD));
        for (int i = toOne; i < Limit.MIGRATIONS.max(); i++) rig.results(migration(Rig.OTHER_SHARD + i / toOne));
        names(Limit.MIGRATIONS, migration(lastShard));
        // Shards that are down then no longer shut out the rest.
        rig.switchTo(10);
        for (int i = 0; i < 4; i++) rig.results(migration(lastShard));
        names(Limit.MIGRATIONS, migration(lastShard));
    }

    @Test
    void aRootsNameMustBeUtf8() {
        long object = rig.allocate();
        for (byte[] name : List.of(new byte[] {-1}, new byte[] {(byte) 0xED, (byte) 0xA0, (byte) 0xBD})) {
            Writer request = new Writer().code(Op.SWAP_ROOT).bytes(name).i64(object);
            assertEquals(Outcome.BAD_ARGUMENT, Outcome.read(rig.write(request)));
        }
    }

    private Writer migration(int destination) {
        long object = rig.allocate();
        return new Writer().code(Op.MIGRATE).i64(object).i64(object).u16(destination);
    }

    private void names(Limit limit, Writer request) {
        Reader reply = rig.write(request);
        assertTrue(Outcome.read(reply) != Outcome.OK);
        reply.skip(4);
        String message = reply.string();
        assertTrue(message.contains("the limit of " + limit), message);
    }
}
