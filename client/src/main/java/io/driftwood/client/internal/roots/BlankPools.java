package io.driftwood.client.internal.roots;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Blank objects, reserved ahead on each shard where the program has lately wanted some. They are held like anything
 * else. A pool grows when someone has had to wait, shrinks when it is little used, and is given up when it is idle.
 * One that is wanted again soon afterwards is kept for longer the next time, or a slow program would wait at every commit.
 */
public final class BlankPools {
    private static final int MIN_STOCK = 8;

    /** A pool has up to twice this, which leaves room in a root update for what else is held (L2). */
    private static final int MAX_STOCK = 2048;

    private static final int MAX_IDLE_STOCK = 128;
    private static final int MAX_AT_ONCE = 1024;
    private static final int MAX_WAITING = Limit.WAITING_RESERVATIONS.max();
    private static final long REVIEW_NS = 500 * MS;
    private static final int MIN_KEPT_REVIEWS = 2;
    private static final int MAX_KEPT_REVIEWS = 120;
    private static final long REFILL_NS = 2000 * MS;

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final ProgramRoots roots;

    private final Map<Integer, Pool> pools = new LinkedHashMap<>();
    private boolean reviewing;

    private static final class Order {
        final long[] ids;
        final RootSet rootSet;
        final Caller<long[]> caller;
        int missing;
        boolean failed;

        Order(int count, RootSet rootSet, Caller<long[]> caller) {
            this.ids = new long[count];
            this.rootSet = rootSet;
            this.caller = caller;
            this.missing = count;
        }

        void fail(CallFailure failure) {
            if (missing == 0 || failed) return;
            failed = true;
            // A blank that nobody holds is garbage, so a lost refill is no effect of the caller's.
            caller.failed(new CallFailure(failure.kind(), failure.message()));
        }
    }

    private record Wanted(Order order, int index) {}

    public BlankPools(ProgramLoop loop, Dispatcher dispatcher, ProgramRoots roots) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.roots = roots;
    }

    /** Gives a blank of each shard. R7: the map may lack one that a reference has named, and then its refill waits for a newer map. */
    public void reserve(int[] shards, RootSet rootSet, long deadlineNs, Caller<long[]> caller) {
        Order order = new Order(shards.length, rootSet, caller);
        if (shards.length == 0) caller.done(order.ids);
        for (int i = 0; i < shards.length && !order.failed; i++) pool(shards[i]).want(order, i);
        if (order.missing > 0)
            loop.after(
                    deadlineNs - loop.now(), () -> order.fail(CallFailure.refused("a shard gave no blanks in time")));
    }

    private Pool pool(int shard) {
        Pool pool = pools.get(shard);
        if (pool == null) {
            pool = new Pool(shard);
            pools.put(shard, pool);
            if (!reviewing) loop.after(REVIEW_NS, this::review);
            reviewing = true;
        }
        return pool;
    }

    private void review() {
        pools.values().removeIf(Pool::review);
        reviewing = !pools.isEmpty();
        if (reviewing) loop.after(REVIEW_NS, this::review);
    }

    private final class Pool {
        private final int shard;

        /** One set for each refill, used oldest first. */
        private final ArrayDeque<RootSet> stock = new ArrayDeque<>();

        private final ArrayDeque<Wanted> waiting = new ArrayDeque<>();
        private int usedOfOldest;
        private int available;
        private int coming;
        private int target = MIN_STOCK;
        private int usedLately;
        private int idleReviews;
        private int keptReviews = MIN_KEPT_REVIEWS;
        private boolean refillDue;

        private Pool(int shard) {
            this.shard = shard;
        }

        private void want(Order order, int index) {
            usedLately++;
            if (idleReviews >= keptReviews) keptReviews = Math.min(MAX_KEPT_REVIEWS, 4 * idleReviews);

            if (available > 0) give(order, index);
            else if (waiting.size() < MAX_WAITING) waiting.add(new Wanted(order, index));
            else order.fail(CallFailure.refused("shard " + shard + ": " + Limit.WAITING_RESERVATIONS.reached()));
            if (refillDue || available + coming >= target + waiting.size()) return;
            // After this turn's other orders, so that one refill serves them all.
            refillDue = true;
            loop.beforeFlush(this::refill);
        }

        private void give(Order order, int index) {
            RootSet oldest = stock.element();
            order.ids[index] = roots.take(oldest, usedOfOldest++);
            roots.hold(order.rootSet, order.ids[index]);
            available--;
            if (usedOfOldest == oldest.size()) {
                roots.release(stock.remove());
                usedOfOldest = 0;
            }
            if (--order.missing == 0) order.caller.done(order.ids);
        }

        private void refill() {
            refillDue = false;
            int wanted = 2 * target + waiting.size() - available - coming;
            for (; wanted > 0; wanted -= MAX_AT_ONCE)
                dispatcher.submit(new Refill(Math.min(wanted, MAX_AT_ONCE)), loop.now() + REFILL_NS);
        }

        /** True if the pool is empty, and can be forgotten. */
        private boolean review() {
            waiting.removeIf(wanted -> wanted.order.failed);
            if (waiting.size() > coming) refill();
            if (usedLately < target) target = Math.max(MIN_STOCK, target / 2);
            idleReviews = usedLately == 0 ? idleReviews + 1 : 0;
            usedLately = 0;
            if (coming > 0 || !waiting.isEmpty()) return false;
            // A large stock is not worth its memory for long.
            if (idleReviews >= (available > MAX_IDLE_STOCK ? MIN_KEPT_REVIEWS : keptReviews)) dropStock();
            return idleReviews >= MAX_KEPT_REVIEWS;
        }

        private void dropStock() {
            stock.forEach(roots::release);
            stock.clear();
            usedOfOldest = 0;
            available = 0;
            target = MIN_STOCK;
        }

        private void failWaiting(CallFailure failure) {
            while (!waiting.isEmpty()) waiting.remove().order.fail(failure);
        }

        private final class Refill extends Request {
            private final int count;

            Refill(int count) {
                super(3);
                this.count = count;
                coming += count;
                where(Where.shard(shard));
                op(Op.RESERVE);
                ops.u16(count);
            }

            @Override
            protected void onReply(Reader in) {
                Reader blanks = new Reader().slice(in, 8 * count);
                RootSet rootSet = new RootSet();
                while (blanks.hasMore()) roots.hold(rootSet, blanks.i64());
                stock.add(rootSet);
                coming -= count;
                available += rootSet.size();
                if (!waiting.isEmpty() && usedLately > target) target = Math.min(MAX_STOCK, 2 * target);
                while (available > 0 && !waiting.isEmpty()) {
                    Wanted next = waiting.remove();
                    if (!next.order.failed) give(next.order, next.index);
                }
            }

            @Override
            protected void onFailure(CallFailure failure) {
                coming -= count;
                target = MIN_STOCK;
                // After a plain refusal, the next review tries again for those who still have time.
                if (failure.kind() != CallFailure.Kind.REFUSED) failWaiting(failure);
            }
        }
    }

    public void end(CallFailure why) {
        for (Pool pool : pools.values()) pool.failWaiting(why);
    }
}
