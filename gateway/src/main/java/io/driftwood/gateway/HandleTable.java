package io.driftwood.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.HeapTypes;
import io.driftwood.client.typed.TypedScope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A scope or an attempt at a transaction, with the handles that the caller has been given in it. On the wire a handle is its table's number,
 * its place there, and its object's id, which is null until the object's transaction has committed.
 */
final class HandleTable implements Numbering.Closing {
    private static final String MEMBER = "@handle";

    final long number;
    final ServedHeap heap;
    final Context context;

    /** How an attempt's body ends. Null for a scope. */
    final @Nullable Verdicts verdicts;

    private final List<Held> held = new ArrayList<>();
    private final IdentityHashMap<Ref, Integer> placesOfNew = new IdentityHashMap<>(0);

    /** A handle, with what is known of its object's type. That never changes. */
    static final class Held {
        final Ref ref;

        /** What it was declared to point to. */
        final String target;

        volatile HeapTypes.@Nullable Declared record;

        Held(Ref ref, String target) {
            this.ref = ref;
            this.target = target;
        }
    }

    HandleTable(long number, ServedHeap heap, Context context, @Nullable Verdicts verdicts) {
        this.number = number;
        this.heap = heap;
        this.context = context;
        this.verdicts = verdicts;
    }

    static HandleTable open(Numbering numbers, long owner, ServedHeap heap, Scope scope) {
        return numbers.make(
                owner, number -> new HandleTable(number, heap, heap.schema().in(scope), null));
    }

    void write(Ref handle, String target, HeapTypes.@Nullable Declared record, JsonGenerator out) throws IOException {
        out.writeStartArray();
        out.writeNumber(number);
        out.writeNumber(add(handle, target, record));
        if (handle.isPending()) out.writeNull();
        else out.writeNumber(handle.id());
        out.writeEndArray();
    }

    /** A new object has one place, since it has no id by which the caller could tell that two are the same. */
    private synchronized int add(Ref handle, String target, HeapTypes.@Nullable Declared record) {
        Integer earlier = handle.isPending() ? placesOfNew.putIfAbsent(handle, held.size()) : null;
        if (earlier != null) return earlier;
        var added = new Held(handle, target);
        added.record = record;
        held.add(added);
        return held.size() - 1;
    }

    synchronized boolean isEmpty() {
        return held.isEmpty();
    }

    /** The place and the id of each object that a committed attempt has made. */
    synchronized List<List<Long>> newIds() {
        return placesOfNew.entrySet().stream()
                .filter(each -> !each.getKey().isPending())
                .map(each -> List.of(each.getValue().longValue(), each.getKey().id()))
                .toList();
    }

    /** @param json as in {@code {"@handle":[3,0,null]}} */
    static Held find(Numbering numbers, @Nullable Object json) {
        List<?> wire = partsOf(json);
        HandleTable table = numbers.get(
                RpcCall.wholeIn(wire.get(0), "a table"), HandleTable.class, "the handle's scope or attempt");
        return table.at(RpcCall.wholeIn(wire.get(1), "a handle's place"));
    }

    /** Its object's id, if it has one, and is of no use in this heap: its scope has closed, or is a view's. */
    static @Nullable Long idOfStale(Numbering numbers, ServedHeap heap, Object json) {
        List<?> wire = partsOf(json);
        Object table = numbers.find(RpcCall.wholeIn(wire.get(0), "a table"));
        if (wire.get(2) == null || (table instanceof HandleTable open && open.heap == heap)) return null;
        return RpcCall.wholeIn(wire.get(2), "an id");
    }

    private static List<?> partsOf(@Nullable Object json) {
        if (json instanceof Map<?, ?> members && members.get(MEMBER) instanceof List<?> wire && wire.size() == 3)
            return wire;
        throw new BadArgumentException("expected a handle, but found " + json);
    }

    static boolean isHandle(@Nullable Object json) {
        return json instanceof Map<?, ?> members && members.containsKey(MEMBER);
    }

    private synchronized Held at(long place) {
        if (place < 0 || place >= held.size()) throw new BadArgumentException("there is no such handle");
        return held.get((int) place);
    }

    @Override
    public void close() {
        if (context instanceof TypedScope scope) scope.close();
        if (verdicts != null) verdicts.abandon();
    }
}
