package io.driftwood.client;

import io.driftwood.client.internal.transactions.Access;
import io.driftwood.client.internal.transactions.NewObjects;
import io.driftwood.client.internal.transactions.WriteSet;
import io.driftwood.wire.Op;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Utf8;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The reads of a {@link Transaction}, which show its own changes. */
final class OwnReads {
    private final HandleOwner owner;
    private final AttemptReads readings;
    private final WriteSet writes;
    private final Workspace workspace;

    OwnReads(HandleOwner owner, AttemptReads readings, WriteSet writes, Workspace workspace) {
        this.owner = owner;
        this.readings = readings;
        this.writes = writes;
        this.workspace = workspace;
    }

    private long idOf(Ref handle) {
        readings.checkRunning();
        return workspace.idOf(handle);
    }

    CompletableFuture<View> readAsync(Ref object, ReadPath path) {
        synchronized (readings) {
            readings.checkRunning();
            if (writes.all.isEmpty() && !workspace.isNew(object)) return readings.read(object, path);
            return readAsync(soFar(Integer.MAX_VALUE, workspace.created), object, path);
        }
    }

    BiFunction<Ref, ReadPath, CompletableFuture<View>> readerAsOfNow() {
        synchronized (readings) {
            readings.checkRunning();

            ChangesSoFar soFar = soFar(writes.all.size(), workspace.snapshot());
            return (object, path) -> readAsync(soFar, object, path);
        }
    }

    CompletableFuture<View> recall(Ref object) {
        synchronized (readings) {
            ChangesSoFar soFar = soFar(writes.all.size(), workspace.created);
            long id = idOf(object);
            View known = workspace.isNew(object) || readings.latest(id) != null
                    ? soFar.changed(id, readings.latest(id))
                    : null;
            return known != null ? CompletableFuture.completedFuture(known) : readAsync(soFar, object, ReadPath.NONE);
        }
    }

    CompletableFuture<View> read(Ref object, SomeFields fields) {
        synchronized (readings) {
            long id = idOf(object);
            if (workspace.isNew(object) || readings.latest(id) != null) return recall(object);
            ChangesSoFar soFar = soFar(writes.all.size(), workspace.created);
            if (soFar.unsettled(id) != null) return recall(object);
            List<Access> all = writes.changes(id) ? writes.to(id, Integer.MAX_VALUE) : List.of();
            for (Access write : all) if (SomeFields.isReshaping(write)) return recall(object);
            CompletableFuture<View> alone = readings.read(object, fields);
            if (!all.isEmpty()) {
                workspace.keepBorrowed();
                alone = alone.thenApply(read ->
                        soFar.after(all.stream().filter(fields::areChangedBy).toList(), read));
            }
            // The object may lack the field, as an older record does. Only its whole image can show the commit that it
            // still does.
            return alone.exceptionallyCompose(failure -> failure.getCause() instanceof BadArgumentException
                    ? readAsync(soFar, object, ReadPath.NONE)
                    : CompletableFuture.failedFuture(failure));
        }
    }

    CompletableFuture<@Nullable View> followAsync(Ref object, int field, ReadPath path) {
        synchronized (readings) {
            long id = idOf(object);
            if (workspace.isNew(object) || writes.changes(id))
                return readAsync(object, ReadPath.NONE).thenCompose(view -> readUnlessNull(view.getRef(field), path));
            boolean isUnchanged = writes.all.isEmpty();
            CompletableFuture<@Nullable View> found =
                    readings.follow(object, field, isUnchanged ? path : ReadPath.NONE);
            return isUnchanged
                    ? found
                    : found.thenCompose(view -> readUnlessNull(view == null ? null : view.ref(), path));
        }
    }

    private CompletableFuture<@Nullable View> readUnlessNull(@Nullable Ref object, ReadPath path) {
        if (object == null) return CompletableFuture.completedFuture(null);
        return readAsync(object, path).thenApply(view -> view);
    }

    CompletableFuture<Lookup> lookUpAsync(Ref table, byte[] key, @Nullable ReadPath path) {
        synchronized (readings) {
            readings.checkRunning();
            View whole = workspace.isNew(table) || writes.changes(table.id) ? null : readings.latest(idOf(table));
            if (whole != null && Images.covers(whole.image(), key)) return withValue(Images.lookUp(whole, key), path);
            CompletableFuture<Lookup> found;
            if (workspace.isNew(table) || writes.changes(table.id)) {
                found = readAsync(table, ReadPath.NONE).thenApply(view -> Images.lookUp(view, key));
            } else {
                boolean isUnchanged = writes.all.isEmpty();
                found = readings.lookUp(table, key.clone(), isUnchanged ? path : null);
                if (isUnchanged) return found;
            }

            return found.thenCompose(entry -> withValue(entry, path));
        }
    }

    private CompletableFuture<Lookup> withValue(Lookup entry, @Nullable ReadPath path) {
        Ref value = entry.value();
        if (path == null || value == null) return CompletableFuture.completedFuture(entry);
        return (path == ReadPath.NONE ? recall(value) : readAsync(value, path))
                .thenApply(view -> new Lookup(entry.table(), entry.tag(), entry.entries(), value, view));
    }

    /** Returns whether that is left to the commit, since the attempt has not seen the object. The caller holds the monitor. */
    boolean expectType(Ref object, int type) {
        long id = idOf(object);
        View known = workspace.isNew(object)
                ? new View(owner, id, 0, workspace.image(id), 0, ReadPath.NONE)
                : readings.latest(id);
        if (known == null) readings.guards.add(new Access.ExpectType(id, Draft.checkType(type)));
        else if (known.type() != type)
            throw new WrongTypeException(object + " has type " + known.type() + ", not " + type);
        return known == null;
    }

    CompletableFuture<@Nullable Ref> readRoot(String name, long timeoutNs) {
        synchronized (readings) {
            readings.checkRunning();
            byte[] utf8 = Utf8.encode(name, BadArgumentException::new);
            Access.SetRoot set = writes.latestToRoot(utf8);
            if (set != null) {
                workspace.keepBorrowed();
                return CompletableFuture.completedFuture(set.stored() == Refs.NULL ? null : owner.handle(set.stored()));
            }
            ClientCall call = new ClientCall(owner, timeoutNs, 32).onRoot(Op.GET_ROOT, name);
            return call.send(call.expect(ClientCall::readRef)).thenApply(value -> noteRoot(utf8, value));
        }
    }

    private @Nullable Ref noteRoot(byte[] name, @Nullable Ref value) {
        synchronized (readings) {
            if (readings.hasEnded) return value;
            readings.add(new Access.ExpectRoot(name, value == null ? Refs.NULL : value.id), name);
            return value;
        }
    }

    private ChangesSoFar soFar(int writeCount, NewObjects newObjects) {
        return new ChangesSoFar(readings, owner, readings, workspace, writes, writeCount, newObjects);
    }

    private CompletableFuture<View> readAsync(ChangesSoFar soFar, Ref object, ReadPath path) {
        synchronized (readings) {
            readings.checkRunning();
            if (soFar.writeCount() == 0 && !workspace.isNew(object)) return readings.read(object, path);
            return new OwnChanges(soFar, idOf(object), path).read();
        }
    }
}
