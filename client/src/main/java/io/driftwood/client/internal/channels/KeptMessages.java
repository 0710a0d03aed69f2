package io.driftwood.client.internal.channels;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.roots.ProgramRoots;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.SentWrite;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The messages that the program has taken from one channel, and that no caller has yet (T2). It holds their references. */
final class KeptMessages {
    /** As a rule all go back in one request, so that the program is not left for more round trips with the only copy of some. */
    private static final int MAX_PUT_BACK_BYTES = 1 << 20;

    private static final int MAX_PUT_BACK_MESSAGES = 4096;

    /** A shard that has no room for all may have it for some. */
    private static final int CAUTIOUS_PUT_BACK_BYTES = 64 << 10;

    private static final Comparator<TakenMessage> OLDEST_FIRST = Comparator.comparingLong(message -> message.number);

    private final Dispatcher dispatcher;
    private final ProgramRoots roots;
    private final StrandedList stranded;
    private final long channel;
    private final Runnable changed;

    private final TreeSet<TakenMessage> unclaimed = new TreeSet<>(OLDEST_FIRST);

    /** Those in the one request that is putting some back. They are newer than the unclaimed, and come newest first. */
    private final List<TakenMessage> returning = new ArrayList<>();

    private final List<TakenMessage> lent = new ArrayList<>();

    private @Nullable PutBack putBack;
    private int putBackBytes = MAX_PUT_BACK_BYTES;
    private long lastNumber;

    KeptMessages(Dispatcher dispatcher, ProgramRoots roots, StrandedList stranded, long channel, Runnable changed) {
        this.dispatcher = dispatcher;
        this.roots = roots;
        this.stranded = stranded;
        this.channel = channel;
        this.changed = changed;
    }

    int count() {
        return unclaimed.size() + returning.size() + lent.size();
    }

    Stream<StrandedMessage> inHand() {
        return Stream.of(unclaimed, lent, returning)
                .flatMap(Collection::stream)
                .map(message -> StrandedMessage.of(channel, message.image(), null, stranded.program()));
    }

    /** A take that left now could overtake those. */
    boolean isPuttingBack() {
        return !returning.isEmpty();
    }

    boolean hasUnclaimed() {
        return !unclaimed.isEmpty();
    }

    boolean hasLent() {
        return !lent.isEmpty();
    }

    /** Takes the image from the reply that is being read. */
    void add(byte[] image, Predicate<TakenMessage> deliver) {
        TakenMessage message = new TakenMessage(this, ++lastNumber, image);
        reclaim();
        if (unclaimed.isEmpty() && deliver.test(message)) return;
        hold(message);
        unclaimed.add(message);
    }

    /** Offers them in order, until one finds no caller. */
    void offer(Predicate<TakenMessage> deliver) {
        reclaim();
        while (!unclaimed.isEmpty() && deliver.test(unclaimed.first())) {
            TakenMessage message = unclaimed.first();
            unclaimed.remove(message);
            if (message.borrower == null) release(message);
        }
    }

    /** Were a borrower that has given up left to finish reading, its thread's next receive could get a later message first. */
    private void reclaim() {
        for (int i = lent.size() - 1; i >= 0; i--) {
            TakenMessage message = lent.get(i);
            if (message.borrower == null || !message.borrower.hasGivenUp()) continue;
            message.borrower = null;
            unclaimed.add(lent.remove(i));
        }
    }

    void lend(TakenMessage message, Caller<?> borrower) {
        hold(message);
        message.borrower = borrower;
        lent.add(message);
    }

    void settle(TakenMessage message, boolean hasArrived) {
        if (!lent.remove(message)) return;
        message.borrower = null;
        if (hasArrived) release(message);
        else unclaimed.add(message);
        changed.run();
    }

    void failBorrowers(CallFailure why) {
        for (TakenMessage message : List.copyOf(lent)) if (message.borrower != null) message.borrower.failed(why);
    }

    /** Begins to put back the unclaimed. The newest go first, since each goes ahead of all that the channel has. */
    void putBack(long deadlineNs) {
        if (isPuttingBack()) return;
        // One that is lent may yet have to go back, and so the older ones wait for it.
        long newestLent =
                lent.stream().mapToLong(message -> message.number).max().orElse(0);
        int bytes = 0;
        while (!unclaimed.isEmpty() && unclaimed.last().number > newestLent) {
            TakenMessage message = unclaimed.last();
            if (isPuttingBack() && bytes + message.image().length > putBackBytes) break;
            if (returning.size() == MAX_PUT_BACK_MESSAGES) break;
            bytes += message.image().length;
            unclaimed.remove(message);
            returning.add(message);
        }
        if (!isPuttingBack()) return;
        putBack = new PutBack(bytes);
        dispatcher.submit(putBack, deadlineNs);
    }

    /** The program has ended. Strands them all, oldest first. */
    void end(CallFailure why) {
        SentWrite unanswered = putBack != null && putBack.hasLeft() ? stranded.nameOf(channel, putBack) : null;
        Stream.of(unclaimed, lent, returning)
                .flatMap(Collection::stream)
                .sorted(OLDEST_FIRST)
                .forEach(message ->
                        strand(message, returning.contains(message) ? unanswered : null, stranded.program()));
        failBorrowers(why.afterSending());
        unclaimed.clear();
        lent.clear();
        returning.clear();
    }

    private void strand(TakenMessage message, @Nullable SentWrite unanswered, int holder) {
        stranded.add(StrandedMessage.of(channel, message.image(), unanswered, holder));
    }

    private void hold(TakenMessage message) {
        if (message.rootSet != null) return;
        message.rootSet = new RootSet();
        roots.holdEdges(message.rootSet, message.image(), 0);
    }

    private void release(TakenMessage message) {
        if (message.rootSet != null) roots.release(message.rootSet);
    }

    private final class PutBack extends Request {
        PutBack(int imageBytes) {
            super(imageBytes + 9 * returning.size());
            for (TakenMessage message : returning) {
                op(Op.PUT_BACK);
                // T1: a successor does not hold the channel, so it may only name it. If that has been freed, the shard
                // says so.
                ops.i64(channel);
                Access.storeImage(this, message.image(), LongUnaryOperator.identity());
            }
            onlyAt(Refs.shard(channel));
        }

        @Override
        protected void onReply(Reader in) {
            returning.forEach(KeptMessages.this::release);
            returning.clear();
            changed.run();
        }

        /** Unless it may have run, or never can, they are kept, and the receiver's next look tries again. */
        @Override
        protected void onFailure(CallFailure failure) {
            CallFailure.Kind kind = failure.kind();
            if (kind == CallFailure.Kind.HEAP_FULL) putBackBytes = CAUTIOUS_PUT_BACK_BYTES;
            if (failure.mayHaveRun() || kind == CallFailure.Kind.FREED || kind == CallFailure.Kind.BAD_ARGUMENT) {
                returning.sort(OLDEST_FIRST);
                returning.forEach(message ->
                        strand(message, failure.mayHaveRun() ? SentWrite.FORGOTTEN : null, StrandedMessage.NOBODY));
                returning.forEach(KeptMessages.this::release);
            } else {
                unclaimed.addAll(returning);
            }
            returning.clear();
        }
    }
}
