package io.driftwood.raft;

import io.driftwood.raft.message.Pledge;
import io.driftwood.storage.Storage;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** R11. The latest {@link Pledge} of each member that shares a log, kept in one named record. To lose it costs only time. */
final class Pledges {
    private static final String RECORD = "pledges";

    private final Storage storage;
    private final TreeMap<Integer, Pledge> byGroup = new TreeMap<>();
    private int unsaved;

    Pledges(Storage storage) {
        this.storage = storage;
        byte[] saved = storage.record(RECORD);
        if (saved == null) return;
        Reader in = Reader.of(saved);
        while (in.remaining() > 0) byGroup.put(in.i32(), Pledge.read(in));
    }

    @Nullable
    Pledge of(int group) {
        return byGroup.get(group);
    }

    void make(int group, Pledge pledge) {
        byGroup.put(group, pledge);
        Writer out = new Writer();
        byGroup.forEach((id, each) -> each.write(out.i32(id)));
        unsaved++;
        storage.putRecord(RECORD, out.toArray(), () -> unsaved--);
    }

    /** The disk forgets it when another is made. */
    void forget(int group) {
        byGroup.remove(group);
    }

    boolean areDurable() {
        return unsaved == 0;
    }
}
