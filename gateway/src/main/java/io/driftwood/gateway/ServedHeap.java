package io.driftwood.gateway;

import io.driftwood.admin.json.KnownTypes;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapView;
import io.driftwood.client.typed.HeapType;
import io.driftwood.client.typed.HeapTypes;
import io.driftwood.client.typed.Schema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's heap, or a view's.
 *
 * @param isWidened see {@link io.driftwood.admin.json.ValueReader}
 */
record ServedHeap(
        long number,
        Schema schema,
        KnownTypes types,
        boolean isWidened,
        @Nullable HeapView view) implements Numbering.Closing {
    /** The caller is told of the declarations before it is sent anything that needs them. */
    static ServedHeap of(long number, Driftwood heap, boolean isWidened, @Nullable HeapView view, Pipes pipes) {
        var types =
                new KnownTypes(heap, read -> pipes.tell("types", Map.of("heap", number, "records", recordsOf(read))));
        return new ServedHeap(number, Schema.declare(heap), types, isWidened, view);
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
