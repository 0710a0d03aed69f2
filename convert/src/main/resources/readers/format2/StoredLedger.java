package io.driftwood.replication;

import io.driftwood.shard.StoredLog;
import io.driftwood.storage.CheckpointReader;
import io.driftwood.storage.EntryCallback;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.function.LongFunction;

/** It is in this package because the release's log is private to it. That had no marks on a copy, and no lineage. */
public final class StoredLedger implements StoredLog {
    private final Ledger log;

    public StoredLedger(int group, Storage storage) {
        log = new Ledger(group, storage, new Tail(1));
    }

    @Override
    public boolean isEmpty() {
        return log.isEmpty();
    }

    @Override
    public boolean isWhole() {
        return true;
    }

    @Override
    public boolean isEndInDoubt(int node) {
        return false;
    }

    @Override
    public long commitIndex() {
        return log.commitIndex();
    }

    @Override
    public long lastIndex() {
        return log.lastIndex();
    }

    @Override
    public boolean isCommand(long index) {
        return Entry.kind(log.tagAt(index)) == Entry.COMMAND;
    }

    @Override
    public boolean isChangeOfMembers(long index) {
        return Entry.kind(log.tagAt(index)) == Entry.ROSTER;
    }

    @Override
    public List<?> votersAt(long index) {
        return log.cutAt(index).roster().voters();
    }

    @Override
    public void writePosition(long index, Writer out) {
        write(log.cutAt(index), out);
    }

    @Override
    public void writeCommitted(Writer out) {
        write(log.committed(), out);
    }

    private static void write(Cut cut, Writer out) {
        out.i32(cut.roster().epoch()).i32(cut.term()).i64(cut.index()).i32(0);
        out.list(cut.roster().voters(), (each, to) -> to.i32(each.node()));
        out.list(cut.roster().learners(), (each, to) -> to.i32(each.node()));
    }

    @Override
    public StoredCheckpoint checkpoint() {
        return log.checkpoint();
    }

    @Override
    public String damageIn(CheckpointReader chunks) {
        return String.valueOf(chunks.failure());
    }

    @Override
    public LongFunction<Reader> entries() {
        return new Entries();
    }

    /** The release's own cursor needs all the parts of a running node. */
    private final class Entries implements LongFunction<Reader>, EntryCallback {
        private long asked;
        private Reader entry;

        @Override
        public Reader apply(long index) {
            if (index != asked) {
                asked = index;
                entry = null;
                log.read(index, this);
            }
            return entry;
        }

        @Override
        public void read(Reader bytes) {
            entry = Reader.of(bytes.rest());
        }

        @Override
        public void failed(String why) {
            log.damaged(why);
        }

        @Override
        public boolean isWanted() {
            return true;
        }
    }

    @Override
    public String damage() {
        return log.damage();
    }
}
