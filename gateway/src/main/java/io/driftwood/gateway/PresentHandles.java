package io.driftwood.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import io.driftwood.admin.json.Json;
import io.driftwood.admin.json.ValueReader;
import io.driftwood.admin.json.ValueWriter;
import io.driftwood.client.Ref;
import io.driftwood.gateway.HandleTable.Held;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The handles of a write. A record that was read in another scope may carry some that its caller knows nothing of, and that are stale by
 * now. Such a one will do if the value that the write replaces has the same object.
 */
final class PresentHandles implements ValueReader.Handles {
    private final Work work;
    private final Replaced replaced;
    private @Nullable Map<Long, Held> present;

    /** Reads that value, and writes it. It is asked only once a handle is stale. */
    interface Replaced {
        void write(ValueWriter writer, JsonGenerator out) throws IOException;
    }

    PresentHandles(Work work, Replaced replaced) {
        this.work = work;
        this.replaced = replaced;
    }

    @Override
    public Ref find(Object json, String target) {
        Long id = HandleTable.idOfStale(work.numbers(), work.table().heap, json);
        Held same = id == null ? null : present().get(id);
        return work.pointingTo(same != null ? same : work.held(json), target);
    }

    private Map<Long, Held> present() {
        if (present != null) return present;
        Map<Long, Held> found = new HashMap<>();
        ValueWriter collector = work.writer((handle, target, out) -> {
            if (!handle.isPending()) found.put(handle.id(), new Held(handle, target));
            out.writeNull();
        });
        var _ = Json.text(out -> replaced.write(collector, out));
        present = found;
        return found;
    }
}
