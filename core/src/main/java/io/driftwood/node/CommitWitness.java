package io.driftwood.node;

import io.driftwood.raft.log.LogPosition;
import io.driftwood.storage.Storage;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * F6: remembers how far groups have got, outside those groups. If all of a group's disks go back in time together, as to
 * snapshots, no member can tell. Every node is a witness of the directory, and the directory's members are of every shard.
 * What they know goes with heartbeats and their answers.
 */
final class CommitWitness {
    private static final String RECORD = "witnessed";
    private static final long SAVE_EVERY_NS = 1_000_000_000;

    /** The record grows by this much at a time, since a file that must grow can't be written on a full disk. */
    private static final int STEP_BYTES = 1024;

    /** A place in a group's log that is known to be committed. */
    record Commit(int group, LogPosition position) {
        void write(Writer out) {
            position.write(out.u16(group));
        }

        static Commit read(Reader in) {
            return new Commit(in.u16(), LogPosition.read(in));
        }
    }

    private final NodeContext self;
    private final TreeMap<Integer, Commit> latest = new TreeMap<>();
    private long nextSaveNs;
    private boolean hasChanged;
    private boolean isSaving;

    CommitWitness(NodeContext self) {
        this.self = self;
        if (self.plan == null) for (Commit commit : load(self.storage)) latest.put(commit.group, commit);
        nextSaveNs = self.loop.nanoTime();
    }

    static List<Commit> load(Storage storage) {
        byte[] saved = storage.record(RECORD);
        return saved == null ? List.of() : Reader.of(saved).list(Commit::read);
    }

    /** For a new cluster, whose groups owe nothing to what the former one had committed. */
    static void erase(Storage storage, Runnable whenDurable) {
        storage.putRecord(RECORD, new Writer().i32(0).toArray(), whenDurable);
    }

    /** Notes what this node's own members have committed, and holds them to what it has heard. */
    void observe() {
        holdTo(List.copyOf(latest.values()), self.id());
        self.loops
                .views()
                .forEach(view ->
                        view.committed().forEach((group, own) -> take(List.of(new Commit(group, own.abridged())))));
        noteRestart();
    }

    void heard(int node, List<Commit> commits) {
        holdTo(commits, node);
        take(commits);
        noteRestart();
    }

    private void holdTo(List<Commit> commits, int witness) {
        self.loops.tellMembersNews("witness " + witness, members -> {
            for (Commit commit : commits) members.witnessed(commit.group, commit.position, witness);
        });
    }

    /** F8: a directory that has been through a full restart may have gone back, and be founding shards a second time. */
    private void noteRestart() {
        Commit directory = latest.get(Refs.DIRECTORY);
        // So may one that this node has yet to hear from.
        boolean marks = directory == null || directory.position.past() != 0;
        self.loops.tellMembersNews("restart", members -> members.markFoundings(marks));
    }

    /** Nothing is taken from a node of another past, or the cluster could not go on once that node was taken away. */
    private void take(List<Commit> commits) {
        if (commits.stream().anyMatch(this::isOfAnotherPast)) return;
        for (Commit commit : commits) {
            Commit known = latest.get(commit.group);
            if (!isOpen(commit.group) || (known != null && !commit.position.isAfter(known.position))) continue;
            latest.put(commit.group, commit);
            hasChanged = true;
        }
    }

    private boolean isOfAnotherPast(Commit commit) {
        Commit known = latest.get(commit.group);
        return known != null && known.position.contradicts(commit.position);
    }

    private boolean isOpen(int group) {
        ShardEntry entry = self.map().shard(group);
        return group == Refs.DIRECTORY || (entry != null && entry.open());
    }

    SortedMap<Integer, LogPosition> positions() {
        SortedMap<Integer, LogPosition> positions = new TreeMap<>();
        latest.forEach((group, commit) -> positions.put(group, commit.position));
        return positions;
    }

    /** What passes between a node and the coordinator, either way. */
    List<Commit> concerning(int node) {
        if (self.map().directoryGroup().isOn(node)) return List.copyOf(latest.values());
        List<Commit> commits = new ArrayList<>();
        Commit directory = latest.get(Refs.DIRECTORY);
        if (directory != null) commits.add(directory);
        for (ShardEntry shard : self.map().shards()) {
            Commit commit = shard.isOn(node) ? latest.get(shard.id()) : null;
            if (commit != null) commits.add(commit);
        }
        return commits;
    }

    void saveIfDue() {
        long now = self.loop.nanoTime();
        if (!hasChanged || isSaving || now - nextSaveNs < 0) return;
        nextSaveNs = now + SAVE_EVERY_NS;
        hasChanged = false;
        isSaving = true;
        byte[] bytes = new Writer().list(latest.values(), Commit::write).toArray();
        byte[] padded = Arrays.copyOf(bytes, Math.ceilDiv(bytes.length, STEP_BYTES) * STEP_BYTES);
        self.storage.putRecord(RECORD, padded, () -> isSaving = false);
    }
}
