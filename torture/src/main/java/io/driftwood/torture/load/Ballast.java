package io.driftwood.torture.load;

import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.torture.record.Recorder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Live data that takes up much of one shard, and is replaced bit by bit, oldest first. It hangs from another shard, so
 * only a global cycle can free what has been replaced.
 */
public final class Ballast implements AutoCloseable {
    private static final int PIECE_BYTES = 65_000;

    private final RecordingSession session;
    private final Place place;
    private final int pieces;
    private final Ref table;
    private final AtomicInteger replaced = new AtomicInteger();

    public Ballast(ClusterAccess access, Recorder recorder, int shard, long bytes) {
        session = FixtureManager.connect(access, recorder);
        place = Place.onShard(shard);
        pieces = (int) (bytes / PIECE_BYTES);
        Place elsewhere = session.shardOtherThan(shard);
        Scope held = session.heap.scope(); // until the session closes
        table = session.insist(() -> session.allocate(held, elsewhere, Draft.of(0, pieces, 0, 0)));
        while (replaced.get() < pieces) {
            try (Scope scope = session.heap.scope()) {
                replaceOldest(scope);
            }
        }
    }

    /** From now on, each piece lives for so long. */
    public void turnOver(int lifeS) {
        session.atRate((double) pieces / lifeS, this::replaceOldest);
    }

    private void replaceOldest(Scope scope) {
        int field = replaced.getAndIncrement() % pieces;
        Ref piece =
                session.insist(() -> session.allocate(scope, place, Draft.of().bytes(solid(PIECE_BYTES))));
        session.insist(() -> {
            session.step("link", table, () -> scope.setRef(table, field, piece));
            return piece;
        });
    }

    @Override
    public void close() {
        session.close();
    }

    /** Zeros would take next to no room on the disk. */
    private static byte[] solid(int length) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) 1);
        return bytes;
    }
}
