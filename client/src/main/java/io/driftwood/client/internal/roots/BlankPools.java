package io.driftwood.client.internal.roots;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.ByShard;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.LeaderLocators;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RefWord;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * X1: the blanks that the program has leased ahead of need, in a pool for each shard and size class that it has lately used.
 *
 * <ol>
 *   <li>A commit takes a blank for each of its new objects. A pool that is half empty asks for more, and the request rides in a
 *       frame of commits. It needs no credit.
 *   <li>A pool grows as it is used, without waiting for an answer. In steady use it outlasts a stall of its shard.
 *   <li>A commit that finds a pool empty sends a {@link BlankLease} of its own. At one that has grown it waits for a refill instead,
 *       since leases for single commits would treble the writes of a program that is behind. If the shard gives too few, or the
 *       commit's time has nearly run out, it sends its own after all.
 *   <li>A pool lets most of its blanks go when it is little used, and all when it is idle. They are then garbage. One that is wanted
 *       again soon afterwards is kept for longer the next time, or a slow program would wait at every commit.
 * </ol>
 */
public final class BlankPools {
    private static final int MIN_STOCK = 8;

    /** A pool has up to twice this, which fits in a root update beside what else is held (L2). */
    private static final int MAX_STOCK = 3072;

    /** Further commits send leases, which the session's queue bounds. */
    private static final int MAX_OWED = 4 * MAX_STOCK;

    /** How often those who wait for a refill are asked whether they still can. */
    public static final long WAIT_STEP_NS = 250 * MS;

    private static final int MAX_IDLE_STOCK = 128;
    private static final long REVIEW_NS = 500 * MS;

    /** A pool that is in steady use has blanks for at least so many reviews, which is about as long as a busy machine stalls. */
    private static final int REVIEWS_IN_STOCK = 3;

    // Among few shards that holds only for small pools. A stall there delays most work anyway, and the heap may be so
    // small that
    // blanks would lengthen its cycles (journal/slow-shards.md).
    private static final int FEW_SHARDS = 32;
    private static final int MAX_RESERVE_AMONG_FEW = 96;

    private static final int MIN_KEPT_REVIEWS = 2;
    private static final int MAX_KEPT_REVIEWS = 120;
    private static final long REFILL_NS = 2000 * MS;

    private final ProgramLoop loop;
    private final Dispatcher dispatcher;
    private final LeaderLocators locators;
    private final ProgramRoots roots;
    private final ByShard<@Nullable Pool[]> byClass = new ByShard<>();
    private final List<Pool> pools = new ArrayList<>();

    public BlankPools(ProgramLoop loop, Dispatcher dispatcher, LeaderLocators locators, ProgramRoots roots) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.locators = locators;
        this.roots = roots;
    }

    /** Moves a blank to the root set and returns it, or returns NULL if there is none. */
    public long take(int shard, int sizeClass, RootSet rootSet) {
        Pool pool = pool(shard, sizeClass);
        pool.noteUse();
        if (pool.stock.count() > 0) return pool.take(rootSet);
        // Objects with text in them are of many sizes. A cell that is a little too large costs less than a wait.
        @Nullable Pool[] others = byClass.get(shard);
        for (int larger = sizeClass + 1; larger <= Math.min(sizeClass * 5 / 4, SizeClasses.COUNT - 1); larger++) {
            Pool other = others[larger];
            if (other != null && other.stock.count() > 0) return other.take(rootSet);
        }
        return Refs.NULL;
    }

    /** A commit that has found a pool empty. */
    public interface RefillWaiter {
        /** Whether it has the time to wait for another {@link #WAIT_STEP_NS}. */
        boolean mayAwaitRefill();

        /** It can now {@link #take} what it asked for. */
        void refilled();

        void notRefilled();
    }

    private record Wait(RefillWaiter waiter, int count) {}

    /** False if the commit had better send a lease of its own. */
    public boolean awaitRefill(int shard, int sizeClass, int count, RefillWaiter waiter) {
        Pool pool = pool(shard, sizeClass);
        if (pool.target == MIN_STOCK || count > pool.target || pool.owed >= MAX_OWED) return false;
        pool.await(new Wait(waiter, count));
        return true;
    }

    /** The blank must be held at this instant, and no request that has run, or may yet run, may have filled or posted it. */
    public void giveBack(long blank, int sizeClass) {
        Pool pool = pool(Refs.shard(blank), sizeClass);
        if (pool.stock.count() < 3 * pool.target) pool.stock.addFirst(blank);
    }

    private Pool pool(int shard, int sizeClass) {
        @Nullable Pool[] ofShard = byClass.find(shard);
        if (ofShard == null) ofShard = byClass.add(shard, new @Nullable Pool[SizeClasses.COUNT]);
        Pool pool = ofShard[sizeClass];
        if (pool != null) return pool;
        if (pools.isEmpty()) loop.after(REVIEW_NS, this::review);
        pool = new Pool(shard, sizeClass);
        ofShard[sizeClass] = pool;
        pools.add(pool);
        return pool;
    }

    private void review() {
        pools.removeIf(Pool::review);
        if (!pools.isEmpty()) loop.after(REVIEW_NS, this::review);
    }

    private BlankRing emptyStock() {
        BlankRing stock = new BlankRing();
        roots.list(stock);
        return stock;
    }

    private final class Pool {
        final int shard;
        final int sizeClass;
        BlankRing stock = emptyStock();

        /** It asks for more when it has fewer than this. */
        int target = MIN_STOCK;

        boolean isRefillDue;

        // How many blanks the refills in flight have asked for, and how many the commits that wait here need.
        int asked;
        int owed;

        final ArrayDeque<Wait> waits = new ArrayDeque<>(0);
        boolean isTimed;

        int usedLately;
        int idleReviews;
        int keptReviews = MIN_KEPT_REVIEWS;

        Pool(int shard, int sizeClass) {
            this.shard = shard;
            this.sizeClass = sizeClass;
        }

        void noteUse() {
            if (++usedLately > 2 * target) target = Math.min(MAX_STOCK, 2 * target);
            if (idleReviews >= keptReviews) keptReviews = Math.min(MAX_KEPT_REVIEWS, 4 * idleReviews);
            if (isRefillDue || expected() > target) return;
            isRefillDue = true;
            // After this turn's other commits, so that it makes up for them too.
            loop.beforeFlush(() -> {
                isRefillDue = false;
                if (expected() <= target) refill();
            });
        }

        /** What it will have left if the refills in flight are granted. */
        private int expected() {
            return stock.count() + asked - owed;
        }

        private void refill() {
            ask(Math.min(Limit.RESERVED_OBJECTS.max(), Math.max(target, 2 * target - expected())));
        }

        void ask(int most) {
            asked += most;
            Refill refill = new Refill(this, most);
            dispatcher.submit(refill, refill.deadlineNs);
        }

        void await(Wait wait) {
            waits.add(wait);
            owed += wait.count;
            if (!isTimed) loop.after(WAIT_STEP_NS, this::reviewWaits);
            isTimed = true;
            if (asked < owed) refill();
        }

        /** A lease of a commit's own would only queue behind a slow refill, so it is sent only to end the commit at its deadline. */
        private void reviewWaits() {
            List<Wait> late = new ArrayList<>();
            waits.removeIf(wait -> !wait.waiter.mayAwaitRefill() && late.add(wait));
            for (Wait wait : late) owed -= wait.count;
            isTimed = !waits.isEmpty();
            if (isTimed) loop.after(WAIT_STEP_NS, this::reviewWaits);
            for (Wait wait : late) wait.waiter.notRefilled();
        }

        /** Nobody is left waiting without a refill in flight, so the end of the program reaches them all. */
        void refillEnded(int most) {
            asked -= most;
            while (!waits.isEmpty() && waits.element().count <= stock.count())
                nextWaiter().refilled();
            if (asked < owed) turnAway();
        }

        private void turnAway() {
            while (!waits.isEmpty()) nextWaiter().notRefilled();
        }

        private RefillWaiter nextWaiter() {
            Wait wait = waits.remove();
            owed -= wait.count;
            return wait.waiter;
        }

        long take(RootSet rootSet) {
            long blank = stock.removeFirst();
            roots.move(blank, stock, rootSet);
            return blank;
        }

        /** True if the pool has gone. */
        boolean review() {
            // Commits gather behind a silent shard, and will all want their blanks at once.
            if (locators.isSilent(shard)) return false;
            if (usedLately < target) target = Math.max(MIN_STOCK, target / 2);
            int maxReserve = byClass.all().size() > FEW_SHARDS ? MAX_STOCK : MAX_RESERVE_AMONG_FEW;
            target = Math.max(target, Math.min(maxReserve, REVIEWS_IN_STOCK * usedLately));
            idleReviews = usedLately == 0 ? idleReviews + 1 : 0;
            usedLately = 0;
            if (idleReviews > MAX_KEPT_REVIEWS) {
                roots.release(stock);
                byClass.get(shard)[sizeClass] = null;
                return true;
            }
            // A large stock is not worth its memory for long.
            if (stock.count() > 0 && idleReviews >= (stock.count() > MAX_IDLE_STOCK ? MIN_KEPT_REVIEWS : keptReviews)) {
                roots.release(stock);
                stock = emptyStock();
                target = MIN_STOCK;
            } else if (stock.count() > Math.max(MAX_IDLE_STOCK, 4 * target)) {
                keepOnly(2 * target);
            }
            return false;
        }

        /** Every root update would list the rest, for minutes. They are copied, since a scan may have yet to visit the old ring. */
        private void keepOnly(int count) {
            BlankRing old = stock;
            stock = emptyStock();
            for (int i = 0; i < count; i++) stock.addLast(old.peek(i));
            roots.release(old);
        }
    }

    /** Leases blanks into a pool. R7: the map may lack a shard that a reference has named, and then it waits for a newer map. */
    public abstract class BlankLease extends Request {
        private final int shard;
        private final int sizeClass;
        private final int least;

        protected BlankLease(int shard, int sizeClass, int least, int most) {
            super(6);
            this.shard = shard;
            this.sizeClass = sizeClass;
            this.least = least;
            where(Where.shard(shard));
            CommitWriter.leaseRefs(beginWrite(), sizeClass, least, most);
        }

        /** As many as it had to have can now be {@link #take taken}, until this returns. */
        protected abstract void granted();

        protected final long take(RootSet rootSet) {
            return pool(shard, sizeClass).take(rootSet);
        }

        @Override
        protected final void onReply(Reader in) {
            BlankRing stock = pool(shard, sizeClass).stock;
            while (in.hasMore()) {
                RefWord word = RefWord.read(in);
                for (long mask = word.mask(); mask != 0; mask &= mask - 1) {
                    long blank = word.ref(shard, Long.numberOfTrailingZeros(mask));
                    stock.addLast(blank);
                    roots.acquired(blank);
                }
            }
            if (stock.count() < least) throw new MalformedException("a lease has too few blanks");
            granted();
        }
    }

    /** It must have none, so a shard that is short of room keeps what it has for commits that are waiting. */
    private final class Refill extends BlankLease {
        private final Pool pool;
        private final int most;
        private final long deadlineNs = loop.now() + REFILL_NS;

        Refill(Pool pool, int most) {
            super(pool.shard, pool.sizeClass, 0, most);
            this.pool = pool;
            this.most = most;
        }

        /** Commits at other shards wait for it. */
        @Override
        protected boolean needsNoCredit() {
            return true;
        }

        @Override
        protected void granted() {
            pool.refillEnded(most);
        }

        @Override
        protected void onFailure(CallFailure failure) {
            // It never left, and those who wait for it have more time than it had.
            boolean wasLate = loop.ended() == null && loop.now() - deadlineNs >= 0;
            if (wasLate && pool.owed > 0) pool.ask(most);
            pool.refillEnded(most);
        }
    }
}
