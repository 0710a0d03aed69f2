package io.driftwood.client.internal.transactions;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.activity.Culprit;
import io.driftwood.wire.activity.Culprit.Part;
import org.jspecify.annotations.Nullable;

/** Names what a commit has lost at, when no shard has said so. */
public final class Blame {
    private Blame() {}

    /** For a write that was kept back for its own program's queue (X9). */
    static Culprit of(Access write, ChangeSet changes) {
        long object = write.claimed();
        int type = Culprit.NO_TYPE;
        boolean isWhole = false;
        for (Access read : changes.reads()) {
            if (read.object() != object) continue;
            if (read instanceof Access.ExpectType expected) type = expected.type();
            if (read instanceof Access.ExpectImage image) {
                type = ObjectLayout.type(Bytes.i64(image.bytes(), image.at()));
                isWhole = true;
            }
        }
        byte[] key = keyOf(write);
        if (Refs.isName(object)) return new Culprit(object, type, Part.ROOT, 0, false);
        if (key != null) return new Culprit(object, type, Part.KEY, TableLayout.hash(key, 0, key.length), isWhole);
        if (write instanceof Access.SetRef set) return new Culprit(object, type, Part.REF, set.field(), isWhole);
        if (write instanceof Access.SetLong set) return new Culprit(object, type, Part.LONG, set.field(), isWhole);
        if (write instanceof Access.Add add) return new Culprit(object, type, Part.LONG, add.field(), isWhole);
        if (write instanceof Access.SetBytes set) return new Culprit(object, type, Part.BYTES, set.field(), isWhole);
        return new Culprit(object, type, Part.OBJECT, 0, isWhole);
    }

    /** The table's key or the root's name that it uses, if it uses either. */
    public static byte @Nullable [] keyOf(Access access) {
        if (access instanceof Access.ExpectEntry entry) return entry.key();
        if (access instanceof Access.PutEntry entry) return entry.key();
        if (access instanceof Access.ExpectRoot root) return root.name();
        return access instanceof Access.SetRoot root ? root.name() : null;
    }
}
