package io.driftwood.shard;

import io.driftwood.storage.CheckpointReader;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.function.LongFunction;

/** One group's log on one node, whatever the release calls it. A position is written as {@code Survey.Position} reads it. */
public interface StoredLog {
    boolean isEmpty();

    boolean isWhole();

    boolean isEndInDoubt(int node);

    long commitIndex();

    long lastIndex();

    boolean isCommand(long index);

    boolean isChangeOfMembers(long index);

    /** The identities of the voters that are in force there. None outlives its process. */
    List<?> votersAt(long index);

    void writePosition(long index, Writer out);

    /** The latest position that it knows to be committed, even if it has since deleted its entries. */
    void writeCommitted(Writer out);

    /** Or null. */
    StoredCheckpoint checkpoint();

    String damageIn(CheckpointReader chunks);

    /** Gives entries by rising index. It gives null while one is being read. */
    LongFunction<Reader> entries();

    /** Why an entry could not be read, or null. */
    String damage();
}
