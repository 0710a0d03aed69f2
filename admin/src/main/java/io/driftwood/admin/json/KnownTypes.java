package io.driftwood.admin.json;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.HeapTypes;
import io.driftwood.client.typed.HeapTypes.Declared;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A heap's declarations, which it reads again when it meets something that they lack. All threads share it, and its calls may block. */
public final class KnownTypes {
    private final Driftwood heap;
    private final Consumer<HeapTypes> listener;
    private volatile Reading latest;

    /** @param explained what has been met that even this reading may lack, as after a salvage */
    private record Reading(HeapTypes types, int rejoins, Set<List<?>> explained) {}

    /** @param listener is told of each reading before anything uses it */
    public KnownTypes(Driftwood heap, Consumer<HeapTypes> listener) {
        this.heap = heap;
        this.listener = listener;
        latest = read(ConcurrentHashMap.newKeySet());
    }

    public KnownTypes(Driftwood heap) {
        this(heap, _ -> {});
    }

    private Reading read(Set<List<?>> explained) {
        int rejoins = heap.rejoins();
        try (Scope scope = heap.scope()) {
            HeapTypes types = HeapTypes.read(scope);
            listener.accept(types);
            return new Reading(types, rejoins, explained);
        }
    }

    /** A cluster that has expired a program may have gone back to snapshots, and then numbers its types anew. */
    public HeapTypes current() {
        Reading now = latest;
        return now.rejoins == heap.rejoins() ? now.types : readAgain();
    }

    public synchronized HeapTypes readAgain() {
        latest = read(latest.rejoins == heap.rejoins() ? latest.explained : ConcurrentHashMap.newKeySet());
        return latest.types;
    }

    private HeapTypes afterMeeting(Object... news) {
        if (latest.explained.contains(List.of(news))) return current();
        HeapTypes types = readAgain();
        latest.explained.add(List.of(news));
        return types;
    }

    /** @throws WrongTypeException unless it is a record */
    public Declared of(View object) {
        Declared record = current().numbered(object.type());
        if (record == null || record.isExceededBy(object))
            record = afterMeeting(object.type(), object.refCount(), object.longCount(), object.bytesCount())
                    .numbered(object.type());
        if (record != null) return record;
        throw new WrongTypeException("expected a record, but the heap has no declaration of the type of " + object);
    }

    /** For a nested record that has so many components. */
    @Nullable
    Declared named(String name, int components) {
        Declared record = current().named(name);
        if (record != null && record.components().size() >= components) return record;
        return afterMeeting(name, components).named(name);
    }
}
