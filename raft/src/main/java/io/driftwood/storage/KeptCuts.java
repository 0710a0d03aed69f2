package io.driftwood.storage;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * K3. The checkpoints that backups are waiting for or reading, in a named record, so that a restart neither forgets them nor writes over
 * their files. Nothing waits for that record to be durable. If it is out of date it may name a file that has since been reused, and the
 * salt tells.
 */
public final class KeptCuts {
    private static final String RECORD = "cuts";

    /**
     * @param token the backup's
     * @param checkpoint of the entries up to the index, or null if that has yet to be written
     */
    public record Cut(
            int group, long token, long index, @Nullable StoredCheckpoint checkpoint) {}

    private final NamedRecords records;
    private final Map<Integer, Cut> byGroup = new TreeMap<>();

    KeptCuts(NamedRecords records) {
        this.records = records;
    }

    /** Finds a file's checkpoint as the disk is opened, and retains it. */
    interface Finder {
        @Nullable
        StoredCheckpoint retain(int group, CheckpointFile file);
    }

    void recover(Finder finder) {
        byte[] saved = records.get(RECORD);
        if (saved == null) return;
        for (Cut cut : Reader.of(saved).list(in -> read(in, finder))) {
            byGroup.put(cut.group, cut);
            if (cut.checkpoint != null) cut.checkpoint.setCut(true);
        }
    }

    private static Cut read(Reader in, Finder finder) {
        int group = in.i32();
        return new Cut(group, in.i64(), in.i64(), in.bool() ? finder.retain(group, CheckpointFile.decode(in)) : null);
    }

    private static void write(Cut cut, Writer out) {
        out.i32(cut.group).i64(cut.token).i64(cut.index).bool(cut.checkpoint != null);
        if (cut.checkpoint != null) cut.checkpoint.file().encode(out);
    }

    public List<Cut> all() {
        return List.copyOf(byGroup.values());
    }

    /** In place of its group's last. */
    public void keep(Cut cut) {
        if (cut.equals(byGroup.get(cut.group))) return;
        if (cut.checkpoint != null) cut.checkpoint.retain();
        replaced(byGroup.put(cut.group, cut));
        if (cut.checkpoint != null) cut.checkpoint.setCut(true);
    }

    public void forget(int group) {
        if (byGroup.containsKey(group)) replaced(byGroup.remove(group));
    }

    private void replaced(@Nullable Cut former) {
        if (former != null && former.checkpoint != null) {
            former.checkpoint.setCut(false);
            former.checkpoint.release();
        }
        var out = new Writer();
        out.list(all(), KeptCuts::write);
        records.put(RECORD, out.toArray(), () -> {});
    }
}
