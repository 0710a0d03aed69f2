package io.driftwood.shard.access;

import static io.driftwood.wire.Invariants.check;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.driftwood.gc.SatbBarrier;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Utf8;

/** What a request may do to the named roots. {@link Pins} keeps them. */
public final class NamedRoots {
    public final DelegatedRoots delegated = new DelegatedRoots();
    public final RootProtection protection;

    private final int shard;
    private final Pins pins;
    private final Peers peers;
    private final LockTable locks;
    private final ClaimTable claims;
    private final SatbBarrier barrier;

    public NamedRoots(int shard, Pins pins, Peers peers, LockTable locks, ClaimTable claims, SatbBarrier barrier) {
        this.shard = shard;
        this.pins = pins;
        this.peers = peers;
        this.locks = locks;
        this.claims = claims;
        this.barrier = barrier;
        this.protection = new RootProtection(pins, barrier);
    }

    public static String readName(Reader in) {
        byte[] name = in.bytes();
        if (name.length == 0) throw new RequestFailure("a root's name cannot be empty");
        if (name.length > Pins.MAX_NAME_BYTES) throw new RequestFailure(Limit.ROOT_NAME_BYTES.exceededBy(name.length));
        return Utf8.decode(name);
    }

    /** What stands for the root among locks and claims. */
    public static long key(String name) {
        return Refs.claimOnRoot(name.getBytes(UTF_8));
    }

    public long get(String name) {
        return pins.root(name);
    }

    public boolean pointsTo(String name, long object) {
        return object != Refs.NULL && get(name) == object;
    }

    public void checkKeptHere() {
        if (peers.rootShard() == 0) throw new RequestFailure(Outcome.BUSY);
        // Nobody would look for it here, so it could never be listed or removed.
        if (peers.rootShard() != shard) throw new RequestFailure("named roots are kept by shard " + peers.rootShard());
    }

    public void checkChangeable(String name, boolean ignoresClaims) {
        locks.checkUnread(key(name));
        if (!ignoresClaims) claims.checkUnclaimed(key(name));
        delegated.checkRecalled(name);
    }

    public void checkRoomFor(int more) {
        if (more > 0 && pins.rootCount() + more > Pins.MAX_ROOTS)
            throw new RequestFailure(Limit.ROOTS.reached() + "; keep more in a map");
    }

    /** Gives the root another target, or with null removes it. Returns what takes that back. */
    public Runnable set(String name, long ref, int program) {
        long old = pins.root(name);
        check(ref != old, "a root's target is never among its former ones");
        Runnable undoProtection = protection.changing(name, old, ref, program);
        barrier.onUnpin(old);
        pins.setRoot(name, ref);
        return () -> {
            pins.setRoot(name, old);
            undoProtection.run();
        };
    }
}
