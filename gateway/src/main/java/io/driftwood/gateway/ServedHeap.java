package io.driftwood.gateway;

import io.driftwood.admin.json.KnownTypes;
import io.driftwood.client.Driftwood;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.HeapView;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.HeapType;
import io.driftwood.client.typed.HeapTypes;
import io.driftwood.client.typed.Schema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's heap, or a view's.
 *
 * @param isWidened see {@link io.driftwood.admin.json.ValueReader}
 * @param cluster null unless it is a view's
 */
record ServedHeap(
        long number,
        Schema schema,
        KnownTypes types,
        boolean isWidened,
        @Nullable HeapView view,
        @Nullable ServedHeap cluster)
        implements Numbering.Closing {
    static ServedHeap of(long number, Driftwood heap, boolean isWidened, Pipes pipes) {
        var types = new KnownTypes(heap, telling(number, pipes));
        return new ServedHeap(number, Schema.declare(heap), types, isWidened, null, null);
    }

    /** One of this cluster's views, which is read by all that the cluster has declared by now. */
    ServedHeap asOf(long itsNumber, HeapView earlier, Pipes pipes) {
        earlier.checkIsOf(schema.heap());
        HeapTypes later = latestTypes();
        var its = new KnownTypes(earlier.heap(), own -> own.extendedBy(later), telling(itsNumber, pipes));
        return new ServedHeap(itsNumber, Schema.ofView(earlier.heap(), its.current()), its, false, earlier, this);
    }

    /** A view can be opened while its cluster is down. */
    private HeapTypes latestTypes() {
        try {
            return types.readAgain();
        } catch (RefusedException | ExpiredException down) {
            return types.latest();
        }
    }

    /** The caller is told of the declarations before it is sent anything that needs them. */
    private static Consumer<HeapTypes> telling(long number, Pipes pipes) {
        return read -> pipes.tell("types", Map.of("heap", number, "records", recordsOf(read)));
    }

    static ServedHeap in(RpcCall call) {
        return call.numbered("heap", ServedHeap.class, "the heap or the view");
    }

    static void recordsFor(RpcCall call) {
        call.replyWith(List.copyOf(in(call).types.current().recordsFor(call.text("place"))));
    }

    private static Map<String, ?> recordsOf(HeapTypes types) {
        Map<String, Object> records = new LinkedHashMap<>();
        for (HeapTypes.Declared record : types.records()) {
            Map<String, Object> components = new LinkedHashMap<>();
            for (int at = 0; at < record.types().size(); at++)
                components.put(
                        record.components().get(at).name(),
                        treeOf(record.types().get(at)));
            records.put(record.name(), components);
        }
        return records;
    }

    static Map<String, ?> treeOf(HeapType type) {
        return Map.of(
                "form", type.form().name(),
                "name", type.name(),
                "arguments", type.arguments().stream().map(ServedHeap::treeOf).toList(),
                "parts", type.parts());
    }

    /** Only the end of the input closes the cluster's client. */
    @Override
    public void close() {
        if (view != null) view.close();
    }
}
