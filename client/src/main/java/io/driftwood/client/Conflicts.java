package io.driftwood.client;

import io.driftwood.client.internal.common.AttemptLog;
import io.driftwood.client.internal.common.Obstacle;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.client.internal.transactions.Blame;
import io.driftwood.client.internal.transactions.ChangeSet;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Utf8;
import io.driftwood.wire.activity.Culprit;
import io.driftwood.wire.activity.HotSpot;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts how a commit has ended, and gives its conflict the names that only the program knows. */
final class Conflicts {
    private static final byte[] NO_KEY = {};
    private static final int[] NO_PROGRAMS = {};

    private Conflicts() {}

    static void noteEnd(Workspace work, ChangeSet changes, @Nullable Throwable failure) {
        AttemptLog log = work.engine.program.attempts;
        if (failure == null) log.committed();
        if (!(failure instanceof ConflictException conflict)) return;
        boolean isWanted = log.lost();
        Culprit culprit = conflict.culprit;
        if (culprit == null) return;

        byte[] key = keyIn(changes.reads(), culprit);
        if (key == null) key = keyIn(changes.writes(), culprit);
        conflict.names = work.engine.typeNames.get();
        if (culprit.part() != Culprit.Part.ROOT) conflict.entry = work.entryAt(culprit.object(), key);
        else if (key != null) conflict.entry = "the root '" + Utf8.decode(key) + "'";
        if (!isWanted) return;
        log.lostAt(new HotSpot(
                conflict.obstacle instanceof Obstacle.OwnQueue ? HotSpot.Event.OWN_QUEUE : HotSpot.Event.CONFLICT,
                culprit,
                key == null ? NO_KEY : Arrays.copyOf(key, Math.min(key.length, HotSpot.MAX_KEY_BYTES)),
                1,
                NO_PROGRAMS));
    }

    /** The key or the root's name, of which a shard gives only the hash. */
    private static byte @Nullable [] keyIn(List<Access> accesses, Culprit culprit) {
        if (culprit.part() != Culprit.Part.KEY && culprit.part() != Culprit.Part.ROOT) return null;
        for (Access access : accesses) {
            byte[] key = access.claimed() == culprit.object() ? Blame.keyOf(access) : null;
            if (key == null) continue;
            if (culprit.part() == Culprit.Part.ROOT || TableLayout.hash(key, 0, key.length) == culprit.field())
                return key;
        }
        return null;
    }
}
