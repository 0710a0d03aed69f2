package io.driftwood.admin.json;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.HeapType;
import io.driftwood.client.typed.HeapTypes;
import io.driftwood.client.typed.HeapTypes.Declared;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A heap's declarations, which it reads again when it meets something that they lack. All threads share it, and its calls may block. */
public final class KnownTypes {
    private static final long MAX_RECENT_NS = 1_000_000_000;
    private static final List<?> DIGITS = List.of("digits");

    private final Driftwood heap;
    private final UnaryOperator<HeapTypes> extension;
    private final Consumer<HeapTypes> listener;
    private volatile Reading latest;

    /** @param explained what has been met that even this reading may lack, as after a salvage */
    private record Reading(HeapTypes types, long beganNs, int rejoins, Set<List<?>> explained) {}

    /** @param listener is told of each reading that has news, before anything uses it */
    public KnownTypes(Driftwood heap, Consumer<HeapTypes> listener) {
        this(heap, UnaryOperator.identity(), listener);
    }

    /** @param extension see {@link HeapTypes#extendedBy} */
    public KnownTypes(Driftwood heap, UnaryOperator<HeapTypes> extension, Consumer<HeapTypes> listener) {
        this.heap = heap;
        this.extension = extension;
        this.listener = listener;
        latest = read(null, ConcurrentHashMap.newKeySet());
    }

    public KnownTypes(Driftwood heap) {
        this(heap, _ -> {});
    }

    private Reading read(@Nullable HeapTypes before, Set<List<?>> explained) {
        int rejoins = heap.rejoins();
        long beganNs = System.nanoTime();
        try (Scope scope = heap.scope()) {
            HeapTypes types = extension.apply(HeapTypes.read(scope));
            if (before != null && types.isSameAs(before)) types = before;
            else listener.accept(types);
            return new Reading(types, beganNs, rejoins, explained);
        }
    }

    /** A cluster that has expired a program may have gone back to snapshots, and then numbers its types anew. */
    public HeapTypes current() {
        Reading now = latest;
        return now.rejoins == heap.rejoins() ? now.types : readAgain();
    }

    /** It asks nothing of the heap. */
    public HeapTypes latest() {
        return latest.types;
    }

    /** Whether a limit or a rounding may go by this reading, without another. */
    public boolean isRecent() {
        return System.nanoTime() - latest.beganNs < MAX_RECENT_NS;
    }

    public synchronized HeapTypes readAgain() {
        latest =
                read(latest.types, latest.rejoins == heap.rejoins() ? latest.explained : ConcurrentHashMap.newKeySet());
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

    /** A number with more digits than its type shows that a program has widened that, and it must not be rounded when it comes back. */
    void checkWidth(HeapType type, Object number) {
        if (type.form() != HeapType.Form.SIMPLE
                || !type.isRounded()
                || type.rounded(number).equals(number)
                || latest.explained.contains(DIGITS)) return;
        // Unless its program found no room for the note.
        if (current() == readAgain()) latest.explained.add(DIGITS);
    }

    /** For a nested record that has so many components. */
    @Nullable
    Declared named(String name, int components) {
        Declared record = current().named(name);
        if (record != null && record.components().size() >= components) return record;
        return afterMeeting(name, components).named(name);
    }
}
