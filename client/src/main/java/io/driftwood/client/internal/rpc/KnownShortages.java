package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.wire.Shortage;
import io.driftwood.wire.Shortage.Cause;
import java.util.List;

/** What the coordinator last said about room. A refusal quotes it, and so never waits for the coordinator. */
public final class KnownShortages {
    /** A few renewals. Anything older is quoted with its age. */
    private static final long FRESH_NS = 2000 * MS;

    private final ProgramLoop loop;
    private List<Shortage> shortages = List.of();
    private long heardNs;

    KnownShortages(ProgramLoop loop) {
        this.loop = loop;
    }

    public void update(List<Shortage> latest) {
        shortages = latest;
        heardNs = loop.now();
    }

    /** To follow the words that say that the shard has no memory to spare. */
    String whyFull(int shard) {
        Shortage found = null;
        for (Shortage shortage : shortages) {
            // A disk may be filling for the very reason that memory is.
            if (shortage.affects(shard) && (found == null || found.cause() == Cause.DISK)) found = shortage;
        }
        return found == null ? ". The coordinator has given no cause." : quote(found);
    }

    /** To follow the words that say that it has not answered, which is all that a program sees of disks that have stopped. */
    String whyStalled(int shard) {
        for (Shortage shortage : shortages) {
            boolean isDue = shortage.fullInMs() >= 0 && shortage.fullInMs() <= (loop.now() - heardNs) / MS;
            if (shortage.cause() == Cause.DISK && shortage.affects(shard) && isDue) return quote(shortage);
        }
        return "";
    }

    private String quote(Shortage shortage) {
        long ageNs = loop.now() - heardNs;
        String age = ageNs < FRESH_NS ? "" : "The coordinator last said, " + ageNs / (1000 * MS) + " s ago: ";
        return ". " + age + shortage.explanation();
    }
}
