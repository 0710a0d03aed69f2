package io.driftwood.shard;

import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RefWord;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliverMessage;
import io.driftwood.wire.message.DeliveryKind;
import java.util.stream.LongStream;

/** Begins the requests of transactions, for a {@link Rig}. The other shard is the home of whatever is prepared. */
final class CommitRequests {
    private CommitRequests() {}

    static Writer commit() {
        Writer request = new Writer();
        CommitWriter.commit(request, false);
        return request;
    }

    static Writer prepare(long transaction) {
        return prepare(transaction, 250);
    }

    static Writer prepare(long transaction, int patienceMs) {
        Writer request = new Writer();
        CommitWriter.prepare(request, transaction, Rig.OTHER_SHARD, patienceMs, false);
        return request;
    }

    static Writer decide(long transaction, int... participants) {
        Writer request = new Writer();
        CommitWriter.decide(request, transaction, participants, false);
        return request;
    }

    static Writer abort(long transaction) {
        Writer request = new Writer();
        CommitWriter.abort(request, transaction);
        return request;
    }

    /** A commit that has only puts, up to the image of the first. */
    static Writer put(long blank) {
        return commit().code(Op.PUTS).i64(blank);
    }

    static Writer leaseUnsized(int count) {
        return lease(SizeClasses.UNSIZED, count, count);
    }

    static Writer lease(int sizeClass, int least, int most) {
        Writer request = new Writer();
        CommitWriter.leaseRefs(request, sizeClass, least, most);
        return request;
    }

    /** The blanks in the results of a lease, in ascending order. */
    static long[] blanks(int shard, Reader results) {
        LongStream.Builder blanks = LongStream.builder();
        while (results.hasMore()) {
            RefWord word = RefWord.read(results);
            for (long bits = word.mask(); bits != 0; bits &= bits - 1)
                blanks.add(word.ref(shard, Long.numberOfTrailingZeros(bits)));
        }
        return blanks.build().sorted().toArray();
    }

    /** The body of a DELIVER frame from the other shard, with its decision on a transaction of the first program. */
    static Writer decision(DeliveryKind decision, long transaction) {
        Writer body = delivery(decision);
        new TransactionId(1, transaction).write(body);
        return body;
    }

    /** The same, up to the kind of its first delivery. */
    static Writer delivery(DeliveryKind kind) {
        Writer body = new Writer();
        new DeliverMessage(Rig.OTHER_SHARD, 1, 0).write(body);
        return body.code(kind);
    }
}
