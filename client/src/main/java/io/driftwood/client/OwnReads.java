package io.driftwood.client;

import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.Op;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Utf8;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The reads of a {@link Transaction}, which show its own changes. */
final class OwnReads {
    private OwnReads() {}

    private static long idOf(Workspace work, Ref handle) {
        work.checkRunning();
        return work.idOf(handle);
    }

    static CompletableFuture<View> readAsync(Workspace work, Ref object, ReadPath path) {
        synchronized (work) {
            work.checkRunning();
            if (work.writes.all.isEmpty() && !work.isNew(object)) return NotedRead.of(work, object, path);
            return readAsync(work, new ChangesSoFar(work, Integer.MAX_VALUE, work.created), object, path);
        }
    }

    static BiFunction<Ref, ReadPath, CompletableFuture<View>> readerAsOfNow(Workspace work) {
        synchronized (work) {
            work.checkRunning();

            ChangesSoFar soFar = new ChangesSoFar(work, work.writes.all.size(), work.snapshot());
            return (object, path) -> readAsync(work, soFar, object, path);
        }
    }

    static CompletableFuture<View> recall(Workspace work, Ref object) {
        synchronized (work) {
            ChangesSoFar soFar = new ChangesSoFar(work, work.writes.all.size(), work.created);
            long id = idOf(work, object);
            View known = work.isNew(object) || work.latest(id) != null ? soFar.changed(id, work.latest(id)) : null;
            return known != null
                    ? CompletableFuture.completedFuture(known)
                    : readAsync(work, soFar, object, ReadPath.NONE);
        }
    }

    static CompletableFuture<View> read(Workspace work, Ref object, SomeFields fields) {
        synchronized (work) {
            long id = idOf(work, object);
            if (work.isNew(object) || work.latest(id) != null) return recall(work, object);
            ChangesSoFar soFar = new ChangesSoFar(work, work.writes.all.size(), work.created);
            if (soFar.unsettled(id) != null) return recall(work, object);
            List<Access> all = work.writes.changes(id) ? work.writes.to(id, Integer.MAX_VALUE) : List.of();
            for (Access write : all) if (SomeFields.isReshaping(write)) return recall(work, object);
            CompletableFuture<View> alone = NotedRead.of(work, object, fields);
            if (!all.isEmpty()) {
                work.keepBorrowed();
                alone = alone.thenApply(read ->
                        soFar.after(all.stream().filter(fields::areChangedBy).toList(), read));
            }
            // The object may lack the field, as an older record does. Only its whole image can show the commit that it
            // still does.
            return alone.exceptionallyCompose(failure -> failure.getCause() instanceof BadArgumentException
                    ? readAsync(work, soFar, object, ReadPath.NONE)
                    : CompletableFuture.failedFuture(failure));
        }
    }

    static CompletableFuture<@Nullable View> followAsync(Workspace work, Ref object, int field, ReadPath path) {
        synchronized (work) {
            work.checkRunning();
            if (work.isNew(object) || work.writes.changes(object.id))
                return readAsync(work, work.keep(object), ReadPath.NONE)
                        .thenCompose(view -> readUnlessNull(work, view.getRef(field), path));
            work.checkUsable(object);
            // A request holds the object for the attempt, but a foreseen read makes none.
            Ref held = work.foreseen == null ? object : work.keep(object);
            boolean isUnchanged = work.writes.all.isEmpty();
            CompletableFuture<@Nullable View> found =
                    NotedRead.follow(work, held, field, isUnchanged ? path : ReadPath.NONE);
            return isUnchanged
                    ? found
                    : found.thenCompose(view -> readUnlessNull(work, view == null ? null : view.ref(), path));
        }
    }

    private static CompletableFuture<@Nullable View> readUnlessNull(
            Workspace work, @Nullable Ref object, ReadPath path) {
        if (object == null) return CompletableFuture.completedFuture(null);
        return readAsync(work, object, path).thenApply(view -> view);
    }

    static CompletableFuture<Lookup> lookUpAsync(Workspace work, Ref table, byte[] key, @Nullable ReadPath path) {
        synchronized (work) {
            work.checkRunning();
            View whole = work.isNew(table) || work.writes.changes(table.id) ? null : work.latest(idOf(work, table));
            if (whole != null && Images.covers(whole.image(), key))
                return withValue(work, Images.lookUp(whole, key), path);
            CompletableFuture<Lookup> found;
            if (work.isNew(table) || work.writes.changes(table.id)) {
                found = readAsync(work, table, ReadPath.NONE).thenApply(view -> Images.lookUp(view, key));
            } else {
                boolean isUnchanged = work.writes.all.isEmpty();
                found = NotedRead.lookUp(work, table, key.clone(), isUnchanged ? path : null);
                if (isUnchanged) return found;
            }

            return found.thenCompose(entry -> withValue(work, entry, path));
        }
    }

    private static CompletableFuture<Lookup> withValue(Workspace work, Lookup entry, @Nullable ReadPath path) {
        Ref value = entry.value();
        if (path == null || value == null) return CompletableFuture.completedFuture(entry);
        return (path == ReadPath.NONE ? recall(work, value) : readAsync(work, value, path))
                .thenApply(view -> new Lookup(entry.table(), entry.tag(), entry.entries(), value, view));
    }

    /** Returns whether that is left to the commit, since the attempt has not seen the object. The caller holds the monitor. */
    static boolean expectType(Workspace work, Ref object, int type) {
        long id = idOf(work, object);
        View known =
                work.isNew(object) ? new View(work.owner, id, 0, work.image(id), 0, ReadPath.NONE) : work.latest(id);
        if (known == null) work.guards.add(new Access.ExpectType(id, Draft.checkType(type)));
        else if (known.type() != type)
            throw new WrongTypeException(object + " has type " + known.type() + ", not " + type);
        return known == null;
    }

    static CompletableFuture<@Nullable Ref> readRoot(Workspace work, String name, long timeoutNs) {
        synchronized (work) {
            work.checkRunning();
            byte[] utf8 = Utf8.encode(name, BadArgumentException::new);
            Access.SetRoot set = work.writes.latestToRoot(utf8);
            if (set != null) {
                work.keepBorrowed();
                return CompletableFuture.completedFuture(
                        set.stored() == Refs.NULL ? null : work.owner.handle(set.stored()));
            }
            ClientCall call = new ClientCall(work.owner, timeoutNs, 32).onRoot(Op.GET_ROOT, name);
            return call.send(call.expect(ClientCall::readRef)).thenApply(value -> noteRoot(work, utf8, value));
        }
    }

    private static @Nullable Ref noteRoot(Workspace work, byte[] name, @Nullable Ref value) {
        synchronized (work) {
            if (work.hasEnded) return value;
            work.add(new Access.ExpectRoot(name, value == null ? Refs.NULL : value.id), name);
            return value;
        }
    }

    private static CompletableFuture<View> readAsync(Workspace work, ChangesSoFar soFar, Ref object, ReadPath path) {
        synchronized (work) {
            work.checkRunning();
            if (soFar.writeCount() == 0 && !work.isNew(object)) return NotedRead.of(work, object, path);
            return new OwnChanges(soFar, idOf(work, object), path).read();
        }
    }
}
