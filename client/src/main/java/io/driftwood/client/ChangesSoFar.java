package io.driftwood.client;

import io.driftwood.client.internal.transactions.Access;
import io.driftwood.client.internal.transactions.NewObjects;
import io.driftwood.client.internal.transactions.WriteSet;
import io.driftwood.wire.Refs;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An attempt's first so many writes, and its new objects as they then were.
 *
 * @param monitor that of its transaction
 */
record ChangesSoFar(
        Object monitor,
        HandleOwner owner,
        AttemptReads readings,
        Workspace workspace,
        WriteSet writes,
        int writeCount,
        NewObjects newObjects)
        implements OwnChanges.Source {
    /** One that had yet to be defined has no earlier state to show. */
    private byte[] newImage(long name) {
        int slot = Refs.slot(name);
        return newObjects.isDefined(slot) ? newObjects.image(slot) : workspace.image(name);
    }

    @Override
    public CompletableFuture<View> read(long id, ReadPath path) {
        synchronized (monitor) {
            workspace.keepBorrowed();
            return readings.read(owner.handle(id), path);
        }
    }

    @Override
    public @Nullable CompletableFuture<?> unsettled(long id) {
        synchronized (monitor) {
            return writes.unsettled(id, writeCount);
        }
    }

    @Override
    public @Nullable View changed(long id, @Nullable View read) {
        synchronized (monitor) {
            workspace.keepBorrowed();
            if (Refs.isName(id)) {
                workspace.shown(id);
                return new View(owner, id, 0, newImage(id), 0, ReadPath.NONE);
            }
            if (read == null || !writes.changes(id)) return read;
            return unsettled(id) != null ? null : after(writes.to(id, writeCount), read);
        }
    }

    View after(List<Access> own, View read) {
        return new View(owner, read.id(), read.shard(), Images.afterAll(own, read.image()), 0, ReadPath.NONE);
    }
}
