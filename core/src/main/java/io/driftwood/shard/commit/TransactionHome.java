package io.driftwood.shard.commit;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.shard.ShardCollector;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliveryKind;
import io.driftwood.wire.message.InquireMessage;
import java.util.TreeMap;

/**
 * This shard as the home of transactions: the place where they commit (X1, X6).
 *
 * <p>It is the coordinator of a two-phase commit with presumed abort, and differs from the textbook's in three ways. The
 * program gathers the votes. The home votes last, in the entry that decides. And it is replicated, so nobody stays
 * blocked when a program dies.
 */
public final class TransactionHome {
    private final ShardCollector collector;
    private final Outbox outbox;
    /**
     * X7: for each program, the number up to which it can commit no more here. That aborts its older attempts along with
     * the one that was asked about, which have waited longer still, and spares remembering each.
     */
    private final TreeMap<Integer, Long> abortedThrough = new TreeMap<>();

    public TransactionHome(ShardCollector collector, Outbox outbox) {
        this.collector = collector;
        this.outbox = outbox;
    }

    void checkCommit(TransactionId id, int[] participants) {
        // X7. A participant has been told that it aborted, and has let go of its locks.
        if (id.number() <= abortedThrough.getOrDefault(id.program(), 0L)) throw new RequestFailure(Outcome.ABORTED);
        for (int i = 0; i < participants.length; i++) {
            if (outbox.hasDecision(participants[i], id))
                throw new RequestFailure("that transaction has been decided already");
            if (!outbox.hasRoomForDecision(participants[i], i)) throw RequestFailure.busy(Limit.UNDELIVERED_DECISIONS);
        }
    }

    public void commit(TransactionId id, int[] participants) {
        for (int participant : participants) outbox.addDecision(participant, id, DeliveryKind.COMMIT);
    }

    /**
     * X7. A commit is forgotten only when the participant has applied it. So if a late inquiry finds none, the abort that
     * answers it finds nothing prepared.
     */
    public void applyInquiry(InquireMessage inquiry) {
        int participant = inquiry.participant();
        for (TransactionId id : inquiry.transactions()) {
            if (outbox.hasDecision(participant, id) || !outbox.hasRoomForDecision(participant, 0)) continue;
            if (!collector.isFenced(id.program())) abortedThrough.merge(id.program(), id.number(), Math::max);
            outbox.addDecision(participant, id, DeliveryKind.ABORT);
        }
    }

    /** G3: no write of theirs can land any more. */
    public void fenced(ExpiredPrograms fence) {
        abortedThrough.keySet().removeIf(fence::excludes);
    }

    public void write(Writer out) {
        out.list(abortedThrough.entrySet(), (last, to) -> to.i32(last.getKey()).i64(last.getValue()));
    }

    public void read(Reader in) {
        for (int left = in.count(12); left > 0; left--) abortedThrough.put(in.i32(), in.i64());
    }
}
