package io.driftwood.client;

import io.driftwood.client.internal.transactions.ChangeSet;
import io.driftwood.wire.Refs;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * For collections, X19: the ids of an attempt's new objects, where those are keys of an index. An object's shard and size are known only once
 * the body has returned, so until then a key has a stand-in. That is no object's id, and no other handle's stand-in.
 */
public final class KeyIds {
    private final Workspace work;

    KeyIds(Workspace work) {
        this.work = work;
    }

    /** What a key has for the handle. */
    public static long of(Ref handle) {
        long name = handle.id;
        HandleOwner maker = handle.owner;
        if (!Refs.isName(name) || !maker.isAttempt() || maker.isClosed()) return handle.id();
        return maker.standIns().of(Refs.slot(name), maker.engine.first.earlyHashes);
    }

    public static boolean isStandIn(long id) {
        return Refs.isName(id);
    }

    /** @param own null for a call outside a transaction */
    public static void checkKnown(@Nullable KeyIds own, long id) {
        if (isStandIn(id) && (own == null || own.work.owner.standIns().nameOf(id) == null)) throw notOwn();
    }

    private int nameOf(long standIn) {
        Integer name = work.owner.standIns().nameOf(standIn);
        if (name == null) throw notOwn();
        return name;
    }

    private static BadArgumentException notOwn() {
        return new BadArgumentException(
                "a key that was made from a new object's handle before the commit works only in that attempt");
    }

    /** Once the body has returned: takes a blank for each, which the commit will keep. It gives what turns any id into its final one. */
    public CompletableFuture<LongUnaryOperator> choose(Collection<Long> standIns) {
        synchronized (work) {
            StandInIds given = work.owner.standIns();
            CompletableFuture<LongUnaryOperator> chosen = given.latestChoice
                    .thenCompose(earlier -> takeBlanks(standIns))
                    .thenApply(taken -> this::finalId);
            given.latestChoice = chosen;
            return chosen;
        }
    }

    private long finalId(long id) {
        synchronized (work) {
            return isStandIn(id) ? work.created.keptBlank(nameOf(id)) : id;
        }
    }

    private CompletableFuture<?> takeBlanks(Collection<Long> standIns) {
        BitSet names = new BitSet();
        ChangeSet soFar;
        synchronized (work) {
            work.checkAllDefined();
            for (long standIn : standIns) if (finalId(standIn) == Refs.NULL) names.set(nameOf(standIn));
            if (names.isEmpty()) return CompletableFuture.completedFuture(null);
            soFar = new ChangeSet(List.copyOf(work.guards), List.copyOf(work.writes.all), work.snapshot());
        }
        CallFuture<long[]> taken = new CallFuture<>();
        Engine engine = work.engine;
        engine.start(
                () -> engine.program.keyBlanks.take(soFar, names, work.owner.rootSet, work.deadlineNs(), taken), taken);
        return taken.thenAccept(blanks -> {
            synchronized (work) {
                names.stream().forEach(name -> work.created.keepBlank(name, blanks[name]));
            }
        });
    }
}
