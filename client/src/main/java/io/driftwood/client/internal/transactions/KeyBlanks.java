package io.driftwood.client.internal.transactions;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.roots.BlankPools;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.routing.ForwardingCache;
import io.driftwood.client.internal.routing.ShardSelector;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** X19: takes blanks before a commit, for the new objects whose ids are keys. Each goes where a commit of the changes so far would put it. */
public record KeyBlanks(
        ProgramLoop loop,
        Dispatcher dispatcher,
        ShardSelector selector,
        ForwardingCache forwarding,
        BlankPools pools,
        Contention contention) {

    /** Gives them by name. They go in the root set. */
    public void take(ChangeSet soFar, BitSet names, RootSet rootSet, long deadlineNs, Caller<long[]> caller) {
        new Order(soFar, names, rootSet, deadlineNs, caller).start();
    }

    private final class Order extends BlankOrder implements Caller<Void> {
        private final ChangeSet soFar;
        private final BitSet names;
        private final long deadlineNs;
        private final Caller<long[]> caller;
        private final CommitPlan plan;
        private boolean hasEnded;

        Order(ChangeSet soFar, BitSet names, RootSet rootSet, long deadlineNs, Caller<long[]> caller) {
            super(pools, soFar.created(), rootSet, new long[soFar.created().count()]);
            this.soFar = soFar;
            this.names = names;
            this.deadlineNs = deadlineNs;
            this.caller = caller;
            plan = new CommitPlan(soFar, selector, forwarding, contention);
        }

        void start() {
            CallFailure wrong =
                    rootSet.isReleased() ? CLOSED : loop.now() - deadlineNs >= 0 ? TOO_LATE : plan.route(true);
            if (wrong != null) failed(wrong);
            else if (plan.unplaced != null)
                dispatcher.awaitPlace(plan.unplaced, deadlineNs, this::planAgain, this::failed);
            else if (plan.neighboursToSeek.isEmpty()) takeBlanks();
            else dispatcher.locateAll(plan.neighboursToSeek, deadlineNs, this);
        }

        private void planAgain() {
            take(soFar, names, rootSet, deadlineNs, caller);
        }

        /** The neighbours have been found. */
        @Override
        public boolean done(@Nullable Void nothing) {
            planAgain();
            return true;
        }

        @Override
        public void overdue(String why) {}

        @Override
        public boolean hasGivenUp() {
            if (rootSet.isReleased()) failed(CLOSED);
            return rootSet.isReleased();
        }

        @Override
        int shardOf(int name) {
            return names.get(name) ? plan.shardOf(name) : ShardSelector.NONE;
        }

        @Override
        void submit(Request request) {
            dispatcher.submit(request, deadlineNs);
        }

        @Override
        boolean waitsForRoomAt(int shard) {
            return !hasEnded && !plan.hasRoomElsewhere(shard);
        }

        @Override
        void filled(boolean hasWaited) {
            if (!hasEnded) caller.done(blanks);
        }

        @Override
        public void failed(CallFailure failure) {
            if (hasEnded) return;
            hasEnded = true;
            if (failure.kind() == CallFailure.Kind.HEAP_FULL && plan.hasRoomElsewhere()) planAgain();
            else caller.failed(failure.withNoEffect());
        }
    }
}
