package io.driftwood.client.internal.transactions;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.roots.BlankPools;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.routing.ShardSelector;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** X1: gets a blank for each of a transaction's new objects, from the pools if it can, and otherwise by leases of its own. */
abstract class BlankOrder implements BlankPools.RefillWaiter {
    static final CallFailure CLOSED = new CallFailure(CallFailure.Kind.CLOSED, "the transaction's scope has closed");
    static final CallFailure SPENT = new CallFailure(
            CallFailure.Kind.CONFLICT, "its commit had to be planned again, and a new object's id was a key already");
    static final CallFailure TOO_LATE =
            CallFailure.refused("the transaction has used up its own deadline, and was not committed");
    private static final int MAX_LEASED = Limit.RESERVED_OBJECTS.max();

    private final BlankPools pools;
    private final NewObjects created;

    final RootSet rootSet;

    /** By the name of a new object. The root set holds them. */
    final long[] blanks;

    /** By name too, so that a commit that has lost need not fetch its images again. */
    private final byte[] sizeClasses;

    private int leasesAwaited;
    private boolean hasAwaitedRefill;

    /** @param blanks those that have been taken already and never sent, and NULL for the rest */
    BlankOrder(BlankPools pools, NewObjects created, RootSet rootSet, long[] blanks) {
        this.pools = pools;
        this.created = created;
        this.rootSet = rootSet;
        this.blanks = blanks;
        sizeClasses = new byte[blanks.length];
        for (int name = 0; name < blanks.length; name++) {
            sizeClasses[name] = (byte) created.sizeClass(name);
            if (isKept(name)) blanks[name] = created.keptBlank(name);
        }
    }

    private boolean isKept(int name) {
        return created.keptBlank(name) != Refs.NULL;
    }

    /** Where an object's blank is to come from, or NONE if it is to have none. */
    abstract int shardOf(int name);

    abstract void submit(Request request);

    abstract boolean waitsForRoomAt(int shard);

    @Override
    public boolean mayAwaitRefill() {
        return false;
    }

    abstract void filled(boolean hasWaited);

    /** It may be called once for each lease. A blank that nobody holds is garbage, so a lease that may have run is no effect. */
    abstract void failed(CallFailure failure);

    final void takeBlanks() {
        boolean hasAll = true;
        for (int name = 0; name < blanks.length; name++) {
            int shard = shardOf(name);
            if (Refs.shard(blanks[name]) == shard || isKept(name)) continue;
            blanks[name] = pools.take(shard, sizeClasses[name], rootSet);
            hasAll &= blanks[name] != Refs.NULL;
        }
        if (hasAll) filled(hasAwaitedRefill);
        else if (!mayAwaitRefill() || !awaitRefill()) leaseTheRest();
    }

    /** At the first pool that has failed it. Any others have been asked to refill too. */
    private boolean awaitRefill() {
        int first = 0;
        while (blanks[first] != Refs.NULL) first++;
        int count = 0;
        for (int name = first; name < blanks.length; name++)
            if (blanks[name] == Refs.NULL && poolOf(name) == poolOf(first)) count++;
        hasAwaitedRefill = true;
        return pools.awaitRefill(shardOf(first), sizeClasses[first], count, this);
    }

    @Override
    public final void refilled() {
        takeBlanks();
    }

    @Override
    public final void notRefilled() {
        leaseTheRest();
    }

    private int poolOf(int name) {
        return shardOf(name) * SizeClasses.COUNT + sizeClasses[name];
    }

    /**
     * Only if no request can have filled or posted them, and the root set is about to be released. It still has them, and would keep
     * alive the objects that other transactions make of them. One whose id has been a key stands for no other object (X19).
     */
    final void giveBack() {
        if (rootSet.isReleased()) return;
        for (int name = blanks.length - 1; name >= 0; name--)
            if (!isKept(name)) pools.giveBack(blanks[name], sizeClasses[name]);
    }

    private void leaseTheRest() {
        Map<Integer, List<Integer>> byPool = new TreeMap<>();
        for (int name = 0; name < blanks.length; name++) {
            if (blanks[name] != Refs.NULL || shardOf(name) == ShardSelector.NONE) continue;
            byPool.computeIfAbsent(poolOf(name), none -> new ArrayList<>()).add(name);
        }
        List<Request> leases = new ArrayList<>();
        for (List<Integer> names : byPool.values()) {
            for (int from = 0; from < names.size(); from += MAX_LEASED)
                leases.add(new OwnLease(names.subList(from, Math.min(names.size(), from + MAX_LEASED))));
        }
        leasesAwaited = leases.size();
        leases.forEach(this::submit);
    }

    /** For new objects of one shard and size class, whose pool was empty. */
    private final class OwnLease extends BlankPools.BlankLease {
        private final List<Integer> names;

        OwnLease(List<Integer> names) {
            pools.super(shardOf(names.get(0)), sizeClasses[names.get(0)], names.size(), names.size());
            this.names = names;
        }

        @Override
        protected void granted() {
            for (int name : names) blanks[name] = take(rootSet);
            if (--leasesAwaited == 0) filled(true);
        }

        @Override
        protected boolean hasRoomElsewhere(int shard) {
            return !waitsForRoomAt(shard);
        }

        @Override
        protected void onFailure(CallFailure failure) {
            failed(failure);
        }

        @Override
        protected void onOverdue(String why) {
            failed(CallFailure.refused("the transaction got no room for its new objects in time: " + why));
        }
    }
}
