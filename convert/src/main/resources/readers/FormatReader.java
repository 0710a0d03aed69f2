package io.driftwood.shard;

import io.driftwood.directory.ClusterIdentity;
import io.driftwood.directory.DirectoryRecord;
import io.driftwood.directory.DirectoryState;
import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.log.EntryCache;
import io.driftwood.raft.log.EntryTag;
import io.driftwood.raft.log.LogCursor;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.shard.ReadOnlyNode.Refusal;
import io.driftwood.storage.CheckpointReader;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StorageSettings;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Opens a data directory as its node would, and replays its logs. {@code Survey} has the layout of what it says of them. */
final class FormatReader {
    private static final int AHEAD_BYTES = 4 << 20;

    private final ReadOnlyNode node;
    private final Storage storage;
    private final TreeMap<Integer, RaftLog> logs = new TreeMap<>();
    private final EntryCache noCache = new EntryCache(1);

    FormatReader(ReadOnlyNode node) throws IOException {
        this.node = node;
        Particulars.checkFiles(node);
        storage = Storage.open(node.disk, node.loop, StorageSettings.DEFAULT);
        if (!storage.lost().isEmpty()) throw damage(storage.lost().firstEntry().getValue());
        for (GroupLog group : storage.groups()) logs.put(group.id(), new RaftLog(group.id(), storage, noCache));
        if (Particulars.mayHaveLostItsEnd(storage, logs.values().stream().anyMatch(log -> !log.isEmpty())))
            throw damage("its log has lost its end, or the record of where that is");
    }

    private static Refusal damage(String what) {
        return new Refusal("it is damaged: " + what);
    }

    Writer survey() throws ReflectiveOperationException {
        byte[] saved = storage.record("cluster");
        Writer out = new Writer();
        ClusterMap.NodeEntry self = null;
        if (saved != null) {
            Reader owner = Reader.of(saved);
            String address = owner.string();
            out.string(address).string(Particulars.readName(owner));
            ClusterMap map = ClusterIdentity.read(owner).map();
            writeMap(map, out);
            self = map.nodeAt(address);
        } else if (logs.values().stream().allMatch(RaftLog::isEmpty)) {
            writeMap(ClusterMap.EMPTY, out.string("").string(""));
        } else {
            throw damage("it does not say which cluster it is of");
        }
        writeCommitted(out);

        List<Integer> held =
                logs.keySet().stream().filter(id -> !logs.get(id).isEmpty()).toList();
        out.i32(held.size());
        for (int group : held) {
            RaftLog log = logs.get(group);
            out.i32(group)
                    .bool(Particulars.isWhole(log))
                    .bool(Particulars.isEndInDoubt(log, self == null ? 0 : self.id()))
                    .list(undecidedPositions(log), FormatReader::writePosition);
            if (group == Refs.DIRECTORY) {
                writeDirectory(log, out);
            } else {
                try (var shard = replayShard(group)) {
                    shard.writeSummary(out);
                }
            }
        }
        return out;
    }

    /** The last place that is known to be committed, each change of members after it, and the end. */
    private static List<LogPosition> undecidedPositions(RaftLog log) {
        List<LogPosition> positions = new ArrayList<>();
        for (long index = log.commitIndex(); index <= log.lastIndex(); index++) {
            if (index == log.commitIndex()
                    || index == log.lastIndex()
                    || EntryTag.kind(log.tagAt(index)) == EntryTag.CONFIGURATION) positions.add(log.positionAt(index));
        }
        return positions;
    }

    /** What its own logs have committed, those that it has since deleted too, and what it has heard of others. */
    private void writeCommitted(Writer out) {
        List<Map.Entry<Integer, LogPosition>> all = new ArrayList<>();
        logs.forEach((group, log) -> all.add(Map.entry(group, log.committed())));
        byte[] witnessed = storage.record("witnessed");
        if (witnessed != null) all.addAll(Reader.of(witnessed).list(in -> Map.entry(in.u16(), LogPosition.read(in))));
        out.list(all, (each, to) -> writePosition(each.getValue(), to.i32(each.getKey())));
    }

    private static void writePosition(LogPosition position, Writer out) {
        Configuration members = position.configuration();
        out.i32(members.epoch()).i32(position.term()).i64(position.index());
        Particulars.writeLineage(members, out);
        out.list(members.voters(), (each, to) -> to.i32(each.node()));
        out.list(members.learners(), (each, to) -> to.i32(each.node()));
    }

    private static void writeMap(ClusterMap map, Writer out) {
        out.i64(map.cluster()).i64(map.version());
        out.list(
                map.nodes(),
                (each, to) -> to.i32(each.id())
                        .string(each.address())
                        .string(each.host())
                        .i64(each.memoryLimitBytes())
                        .bool(each.draining()));
        out.ints(map.directory());
        out.list(
                map.shards(),
                (each, to) -> to.i32(each.id())
                        .ints(each.nodes())
                        .bool(each.open())
                        .i64(each.limitBytes())
                        .i32(each.epoch()));
        out.i32(map.rootShard()).i32(map.highestNode()).i32(map.highestShard());
        out.bool(Particulars.hadLoss(map)).bool(Particulars.awaitsOperator(map));
    }

    private void writeDirectory(RaftLog log, Writer out) {
        var state = new DirectoryState();
        replay(log, state::restore, entry -> {
            while (entry.hasMore()) state.apply(DirectoryRecord.read(entry));
        });
        writeMap(state.map(), out);
        out.list(state.programs.all(), (program, to) -> to.i32(program.id()));
    }

    void describe(int shard, Description out) throws ReflectiveOperationException {
        if (!logs.containsKey(shard) || logs.get(shard).isEmpty())
            throw new Refusal("it has no copy of shard " + shard);
        try (var replayed = replayShard(shard)) {
            replayed.describe(logs.get(shard).lastIndex(), out);
        }
    }

    private ReplayedShard replayShard(int id) throws ReflectiveOperationException {
        var shard = new ReplayedShard(id, node.loop);
        replay(logs.get(id), shard::restore, shard::apply);
        return shard;
    }

    /** To its very end. A disk's commit index lags, so the entries after it may have been confirmed. */
    private void replay(RaftLog log, Consumer<Reader> restore, Consumer<Reader> apply) {
        if (log.checkpoint() != null) {
            try (CheckpointReader chunks = log.checkpoint().read()) {
                while (!chunks.isDone()) {
                    Reader chunk = node.await(chunks::poll);
                    if (chunk != null) restore.accept(chunk);
                    else if (!chunks.isDone()) throw damage(String.valueOf(chunks.damage()));
                }
            }
        }
        var cursor = new LogCursor(log, noCache, AHEAD_BYTES);
        for (long next = log.checkpointIndex() + 1; next <= log.lastIndex(); next++) {
            long index = next;
            if (EntryTag.kind(log.tagAt(index)) != EntryTag.COMMAND) continue;
            Reader entry = node.await(() -> {
                if (Particulars.damageIn(log) != null) throw damage(Particulars.damageIn(log));
                return cursor.get(index, log.lastIndex());
            });
            if (entry == null) throw damage("its entry " + index + " can't be read");
            apply.accept(entry);
        }
    }
}
