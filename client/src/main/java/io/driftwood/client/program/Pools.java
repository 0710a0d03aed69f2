package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.wire.Limit;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Blank objects, reserved ahead on each shard where the program has lately wanted some. They are held like anything
 * else. A pool grows when someone has had to wait, shrinks when it is little used, and is given up when it is idle.
 */
final class Pools {
    private static final int LEAST_STOCK = 8;

    /** A pool has up to twice this, which leaves room in a notice for what else is held (L2). */
    private static final int MOST_STOCK = 2048;

    private static final int MOST_AT_ONCE = 1024;
    private static final int MAX_WAITING = Limit.WAITING_RESERVATIONS.max();
    private static final long REVIEW_NS = 500 * MS;
    private static final long REFILL_NS = 2000 * MS;

    private final Program program;
    private final Map<Integer, Pool> pools = new LinkedHashMap<>();
    private boolean reviewing;

    private static final class Order {
        final long[] ids;
        final Hand hand;
        final Caller<long[]> caller;
        int missing;
        boolean failed;

        Order(int count, Hand hand, Caller<long[]> caller) {
            this.ids = new long[count];
            this.hand = hand;
            this.caller = caller;
            this.missing = count;
        }

        void fail(Failure failure) {
            if (missing == 0 || failed) return;
            failed = true;
            // A blank that nobody holds is garbage, so a lost refill is no effect of the caller's.
            caller.failed(new Failure(failure.kind(), failure.message()));
        }
    }

    private record Wanted(Order order, int index) {}

    Pools(Program program) {
        this.program = program;
    }

    void reserve(Where[] places, Hand hand, long deadlineNs, Caller<long[]> caller) {
        Order order = new Order(places.length, hand, caller);
        if (places.length == 0) caller.done(order.ids);
        for (int i = 0; i < places.length && !order.failed; i++) {
            int shard = program.placement.choose(places[i]);
            if (shard == Placement.NONE) {
                program.atlas.refresh();
                order.fail(program.placement.explain(places[i]));
            } else {
                pool(shard).want(order, i);
            }
        }
        if (order.missing > 0)
            program.after(
                    deadlineNs - program.now(), () -> order.fail(Failure.refused("a shard gave no blanks in time")));
    }

    private Pool pool(int shard) {
        Lane lane = program.lanes.get(shard);
        if (lane.pool == null) {
            lane.pool = new Pool(shard);
            pools.put(shard, lane.pool);
            if (!reviewing) program.after(REVIEW_NS, this::review);
            reviewing = true;
        }
        return lane.pool;
    }

    private void review() {
        pools.values().removeIf(Pool::review);
        reviewing = !pools.isEmpty();
        if (reviewing) program.after(REVIEW_NS, this::review);
    }

    final class Pool {
        private final int shard;

        /** One hand for each refill, used oldest first. */
        private final ArrayDeque<Hand> stock = new ArrayDeque<>();

        private final ArrayDeque<Wanted> waiting = new ArrayDeque<>();
        private int usedOfOldest;
        private int available;
        private int coming;
        private int target = LEAST_STOCK;
        private int usedLately;
        private int idleReviews;
        private boolean refillDue;

        private Pool(int shard) {
            this.shard = shard;
        }

        private void want(Order order, int index) {
            usedLately++;
            if (available > 0) give(order, index);
            else if (waiting.size() < MAX_WAITING) waiting.add(new Wanted(order, index));
            else order.fail(Failure.refused("shard " + shard + ": " + Limit.WAITING_RESERVATIONS.reached()));
            if (refillDue || available + coming >= target + waiting.size()) return;
            // After this turn's other orders, so that one refill serves them all.
            refillDue = true;
            program.beforeFlush(this::refill);
        }

        private void give(Order order, int index) {
            Hand oldest = stock.element();
            order.ids[index] = program.roots.take(oldest, usedOfOldest++);
            program.hold(order.hand, order.ids[index]);
            available--;
            if (usedOfOldest == oldest.size()) {
                program.release(stock.remove());
                usedOfOldest = 0;
            }
            if (--order.missing == 0) order.caller.done(order.ids);
        }

        private void refill() {
            refillDue = false;
            int wanted = 2 * target + waiting.size() - available - coming;
            for (; wanted > 0; wanted -= MOST_AT_ONCE)
                program.submit(new Refill(Math.min(wanted, MOST_AT_ONCE)), program.now() + REFILL_NS);
        }

        /** True if the pool has been given up. */
        private boolean review() {
            waiting.removeIf(wanted -> wanted.order.failed);
            if (waiting.size() > coming) refill();
            if (usedLately < target) target = Math.max(LEAST_STOCK, target / 2);
            idleReviews = usedLately == 0 ? idleReviews + 1 : 0;
            usedLately = 0;
            if (idleReviews < 2 || coming > 0 || !waiting.isEmpty()) return false;
            stock.forEach(program::release);
            program.lanes.get(shard).pool = null;
            return true;
        }

        private void failWaiting(Failure failure) {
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
                Hand hand = new Hand();
                while (blanks.hasMore()) program.hold(hand, blanks.i64());
                stock.add(hand);
                coming -= count;
                available += hand.size();
                if (!waiting.isEmpty() && usedLately > target) target = Math.min(MOST_STOCK, 2 * target);
                while (available > 0 && !waiting.isEmpty()) {
                    Wanted next = waiting.remove();
                    if (!next.order.failed) give(next.order, next.index);
                }
            }

            @Override
            protected void onFailure(Failure failure) {
                coming -= count;
                target = LEAST_STOCK;
                // After a plain refusal, the next review tries again for those who still have time.
                if (failure.kind() != Failure.Kind.REFUSED) failWaiting(failure);
            }
        }
    }

    void end(Failure why) {
        for (Pool pool : pools.values()) pool.failWaiting(why);
    }
}
