package io.driftwood.shard;

import io.driftwood.directory.ReplayedDirectory;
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
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Opens a data directory as its node would, and replays its logs. {@code Survey} has the layout of what it says of them. */
final class FormatReader {
    private final ReadOnlyNode node;
    private final Storage storage;
    private final TreeMap<Integer, StoredLog> logs = new TreeMap<>();

    FormatReader(ReadOnlyNode node) throws IOException {
        this.node = node;
        Particulars.checkFiles(node);
        storage = Storage.open(node.disk, node.loop, StorageSettings.DEFAULT);
        if (!storage.lost().isEmpty()) throw damage(storage.lost().firstEntry().getValue());
        for (GroupLog group : storage.groups()) logs.put(group.id(), Internals.openLog(group.id(), storage));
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
            ClusterMap map = ReplayedDirectory.savedMap(owner);
            writeMap(map, out);
            self = map.nodeAt(address);
        } else if (logs.values().stream().allMatch(StoredLog::isEmpty)) {
            writeMap(ClusterMap.EMPTY, out.string("").string(""));
        } else {
            throw damage("it does not say which cluster it is of");
        }
        writeCommitted(out);

        List<Integer> held =
                logs.keySet().stream().filter(id -> !logs.get(id).isEmpty()).toList();
        out.i32(held.size());
        for (int group : held) {
            StoredLog log = logs.get(group);
            out.i32(group)
                    .bool(log.isWhole())
                    .bool(log.isEndInDoubt(self == null ? 0 : self.id()))
                    .list(undecidedIndexes(log), log::writePosition);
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
    private static List<Long> undecidedIndexes(StoredLog log) {
        return LongStream.rangeClosed(log.commitIndex(), log.lastIndex())
                .filter(index -> index == log.commitIndex() || index == log.lastIndex() || log.isChangeOfMembers(index))
                .boxed()
                .toList();
    }

    /** What its own logs have committed, those that it has since deleted too, and what it has heard of others. */
    private void writeCommitted(Writer out) {
        List<Consumer<Writer>> all = new ArrayList<>();
        logs.forEach((group, log) -> all.add(to -> log.writeCommitted(to.i32(group))));
        all.addAll(Internals.witnessed(storage));
        out.list(all, Consumer::accept);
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

    private void writeDirectory(StoredLog log, Writer out) {
        var state = new ReplayedDirectory();
        replay(log, state::restore, state::apply, () -> {});
        writeMap(state.map(), out);
        out.ints(state.programs())
                .i64(state.cycles().begun())
                .i64(state.cycles().lastFull());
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
        replay(logs.get(id), shard::restore, shard::apply, shard::restarted);
        return shard;
    }

    /** To its very end. A disk's commit index lags, so the entries after it may have been confirmed. */
    private void replay(StoredLog log, Consumer<Reader> restore, Consumer<Reader> apply, Runnable restarted) {
        if (log.checkpoint() != null) {
            try (CheckpointReader chunks = log.checkpoint().read()) {
                while (!chunks.isDone()) {
                    Reader chunk = node.await(chunks::poll);
                    if (chunk != null) restore.accept(chunk);
                    else if (!chunks.isDone()) throw damage(log.damageIn(chunks));
                }
            }
        }
        var entries = log.entries();
        long first = log.checkpoint() == null ? 1 : log.checkpoint().index() + 1;
        for (long next = first; next <= log.lastIndex(); next++) {
            long index = next;
            if (isRestart(log, index)) restarted.run();
            if (!log.isCommand(index)) continue;
            Reader entry = node.await(() -> {
                if (log.damage() != null) throw damage(log.damage());
                return entries.apply(index);
            });
            if (entry == null) throw damage("its entry " + index + " can't be read");
            apply.accept(entry);
        }
    }

    /** Whether this entry replaces every voter at once. */
    private static boolean isRestart(StoredLog log, long index) {
        return index > 1
                && log.isChangeOfMembers(index)
                && log.votersAt(index - 1).stream().noneMatch(log.votersAt(index)::contains);
    }
}
