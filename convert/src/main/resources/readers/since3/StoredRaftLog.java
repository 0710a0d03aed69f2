package io.driftwood.shard;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.log.EntryCache;
import io.driftwood.raft.log.EntryTag;
import io.driftwood.raft.log.LogCursor;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.storage.CheckpointReader;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.function.LongFunction;

final class StoredRaftLog implements StoredLog {
    private static final int AHEAD_BYTES = 4 << 20;

    private final EntryCache noCache = new EntryCache(1);
    private final RaftLog log;

    StoredRaftLog(int group, Storage storage) {
        log = new RaftLog(group, storage, noCache);
    }

    @Override
    public boolean isEmpty() {
        return log.isEmpty();
    }

    @Override
    public boolean isWhole() {
        return LogParticulars.isWhole(log);
    }

    @Override
    public boolean isEndInDoubt(int node) {
        return LogParticulars.isEndInDoubt(log, node);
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
        return EntryTag.kind(log.tagAt(index)) == EntryTag.COMMAND;
    }

    @Override
    public boolean isChangeOfMembers(long index) {
        return EntryTag.kind(log.tagAt(index)) == EntryTag.CONFIGURATION;
    }

    @Override
    public List<?> votersAt(long index) {
        return log.positionAt(index).configuration().voters();
    }

    @Override
    public void writePosition(long index, Writer out) {
        write(log.positionAt(index), out);
    }

    @Override
    public void writeCommitted(Writer out) {
        write(log.committed(), out);
    }

    static void write(LogPosition position, Writer out) {
        Configuration members = position.configuration();
        out.i32(members.epoch()).i32(position.term()).i64(position.index());
        LogParticulars.writeLineage(members, out);
        out.list(members.voters(), (each, to) -> to.i32(each.node()));
        out.list(members.learners(), (each, to) -> to.i32(each.node()));
    }

    @Override
    public StoredCheckpoint checkpoint() {
        return log.checkpoint();
    }

    @Override
    public String damageIn(CheckpointReader chunks) {
        return String.valueOf(chunks.damage());
    }

    @Override
    public LongFunction<Reader> entries() {
        var cursor = new LogCursor(log, noCache, AHEAD_BYTES);
        return index -> cursor.get(index, log.lastIndex());
    }

    @Override
    public String damage() {
        return LogParticulars.damageIn(log);
    }
}
