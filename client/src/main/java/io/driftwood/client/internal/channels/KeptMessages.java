package io.driftwood.client.internal.channels;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.roots.ProgramRoots;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/** The messages that the program has taken from one channel, and that no caller has yet (T2). It holds their references. */
final class KeptMessages {
    private static final int PUT_BACK_BYTES = 64 << 10;

    private final Dispatcher dispatcher;
    private final ProgramRoots roots;
    private final long channel;
    private final Runnable changed;

    /** Oldest first. */
    private final ArrayDeque<TakenMessage> unclaimed = new ArrayDeque<>();

    /** Those in the one request that is putting some back. They are newer than the unclaimed, and come newest first. */
    private final List<TakenMessage> returning = new ArrayList<>();

    private final List<TakenMessage> lent = new ArrayList<>();

    KeptMessages(Dispatcher dispatcher, ProgramRoots roots, long channel, Runnable changed) {
        this.dispatcher = dispatcher;
        this.roots = roots;
        this.channel = channel;
        this.changed = changed;
    }

    int count() {
        return unclaimed.size() + returning.size() + lent.size();
    }

    /** A take that left now could overtake those. */
    boolean isPuttingBack() {
        return !returning.isEmpty();
    }

    /** Takes the image from the reply that is being read. */
    void add(byte[] image, Predicate<TakenMessage> deliver) {
        TakenMessage message = new TakenMessage(this, image);
        if (unclaimed.isEmpty() && deliver.test(message)) return;
        hold(message);
        unclaimed.add(message);
    }

    /** Offers them in order, until one finds no caller. */
    void offer(Predicate<TakenMessage> deliver) {
        while (!unclaimed.isEmpty() && deliver.test(unclaimed.element())) {
            TakenMessage message = unclaimed.remove();
            if (message.borrower == null) release(message);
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
        else unclaimed.addFirst(message);
        changed.run();
    }

    /** Begins to put back the unclaimed. The newest go first, since each goes ahead of all that the channel has. */
    void putBack(long deadlineNs) {
        if (unclaimed.isEmpty() || isPuttingBack()) return;
        int bytes = 0;
        do {
            returning.add(unclaimed.getLast());
            bytes += unclaimed.removeLast().image().length;
        } while (!unclaimed.isEmpty() && bytes + unclaimed.getLast().image().length <= PUT_BACK_BYTES);
        dispatcher.submit(new PutBack(bytes), deadlineNs);
    }

    void failBorrowers(CallFailure failure) {
        for (TakenMessage message : lent) if (message.borrower != null) message.borrower.failed(failure);
        lent.clear();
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
            super(imageBytes + 18 * returning.size());
            for (int name = 0; name < returning.size(); name++) {
                op(Op.ALLOCATE);
                Access.storeImage(this, returning.get(name).image(), LongUnaryOperator.identity());
                op(Op.PUT_BACK);
                ref(channel, Use.TARGET);
                ops.i64(Refs.name(name));
            }
        }

        @Override
        protected void onReply(Reader in) {
            returning.forEach(KeptMessages.this::release);
            returning.clear();
            changed.run();
        }

        /** Unless it may have run, they are kept, and the receiver's next look tries again. */
        @Override
        protected void onFailure(CallFailure failure) {
            for (int i = returning.size() - 1; i >= 0; i--) {
                if (failure.mayHaveRun()) release(returning.get(i));
                else unclaimed.add(returning.get(i));
            }
            returning.clear();
        }
    }
}
