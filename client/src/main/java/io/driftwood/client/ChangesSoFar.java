package io.driftwood.client;

import io.driftwood.client.internal.transactions.Access;
import io.driftwood.client.internal.transactions.NewObjects;
import io.driftwood.wire.Refs;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An attempt's first so many writes, and its new objects as they then were. */
record ChangesSoFar(Workspace work, int writeCount, NewObjects newObjects) implements OwnChanges.Source {
    /** One that had yet to be defined has no earlier state to show. */
    private byte[] newImage(long name) {
        int slot = Refs.slot(name);
        return newObjects.isDefined(slot) ? newObjects.image(slot) : work.image(name);
    }

    @Override
    public CompletableFuture<View> read(long id, ReadPath path) {
        synchronized (work) {
            work.keepBorrowed();
            return NotedRead.of(work, work.owner.handle(id), path);
        }
    }

    @Override
    public @Nullable CompletableFuture<?> unsettled(long id) {
        synchronized (work) {
            return work.writes.unsettled(id, writeCount);
        }
    }

    @Override
    public @Nullable View changed(long id, @Nullable View read) {
        synchronized (work) {
            work.keepBorrowed();
            if (Refs.isName(id)) {
                work.shown(id);
                return new View(work.owner, id, 0, newImage(id), 0, ReadPath.NONE);
            }
            if (read == null || !work.writes.changes(id)) return read;
            return unsettled(id) != null ? null : after(work.writes.to(id, writeCount), read);
        }
    }

    View after(List<Access> own, View read) {
        return new View(work.owner, read.id(), read.shard(), Images.afterAll(own, read.image()), 0, ReadPath.NONE);
    }
}
