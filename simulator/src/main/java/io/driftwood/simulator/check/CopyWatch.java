package io.driftwood.simulator.check;

import io.driftwood.node.ServerNode;
import io.driftwood.raft.MemberStatus;
import io.driftwood.simulator.disk.SimulatedDisk;
import io.driftwood.simulator.world.World;
import io.driftwood.storage.DiskPart;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.Quarantine;
import io.driftwood.storage.Storage;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * R8. A copy is put out of use only if its disk has rotted or a salvage has chosen another. Its files are destroyed only when the
 * node has again all that it had applied, or when a whole group of other nodes has.
 */
public final class CopyWatch {
    /** Asking for a status is slow. An applied index that is a little old only makes the check a little weaker. */
    private static final int TURNS_PER_STATUS = 16;

    private final World world;

    /** By machine and group: the longest log that it has had, and the most that it has been seen to apply. */
    private final Map<String, Int2ObjectHashMap<Reach>> reaches = new TreeMap<>();

    private boolean isSalvaged;

    private static final class Reach {
        long logged;
        long applied;
    }

    /** @param applied what a replacement must reach */
    private record SetAside(long applied, Quarantine.Kept kept, int log) {
        boolean has(String file) {
            return kept.files().stream().anyMatch(name -> file.equals(name + DiskPart.ending(log)));
        }
    }

    public CopyWatch(World world) {
        this.world = world;
    }

    /** The new cluster has a new directory, and each of its shards goes on from one copy. */
    public void salvaged() {
        isSalvaged = true;
        reaches.values().forEach(ofMachine -> ofMachine.remove(Refs.DIRECTORY));
    }

    public Life started(String machine, ServerNode node, SimulatedDisk disk) {
        Life life = new Life(machine, node, disk);
        disk.onDestroy(life::destroyed);
        return life;
    }

    /** One process on one disk. */
    public final class Life {
        private final String machine;
        private final ServerNode node;
        private final SimulatedDisk disk;
        private final Map<Integer, SetAside> setAside = new TreeMap<>();
        private final Int2ObjectHashMap<GroupLog> held = new Int2ObjectHashMap<>();
        private final Int2ObjectHashMap<Reach> ownReaches;
        private ClusterMap map = ClusterMap.EMPTY;
        private long turns;

        /** A position in each log that is past the segments of every copy that this process set aside. */
        private final long[] setAsideAt;

        private final List<Storage> storages;

        private boolean wasFailing;

        private Life(String machine, ServerNode node, SimulatedDisk disk) {
            this.machine = machine;
            this.node = node;
            this.disk = disk;
            ownReaches = reaches.computeIfAbsent(machine, _ -> new Int2ObjectHashMap<>());
            storages = node.logs();
            setAsideAt = new long[storages.size()];
        }

        public void afterTurn(ClusterMap latest) {
            map = latest;
            // The salvaged cluster's directory begins afresh. Its former log holds no object, and is deleted.
            if (isSalvaged && node.map().ancestry().isFounding()) held.remove(Refs.DIRECTORY);
            for (Storage storage : storages) if (!storage.quarantine().isEmpty()) noteQuarantine(storage);
            List<GroupLog> logs = new ArrayList<>();
            for (Storage storage : storages)
                for (GroupLog log : storage.groups()) if (storageOf(log.id()) == storage) logs.add(log);
            int stillHeld = 0;
            for (GroupLog log : logs) if (log.lastIndex() > 0 && held.get(log.id()) == log) stillHeld++;
            if (stillHeld < held.size()) held.values().removeIf(log -> hasGone(log, logs));
            for (GroupLog log : logs) {
                if (log.lastIndex() == 0 || isFormerDirectory(log.id())) continue;
                held.put(log.id(), log);
                Reach reach = reach(log.id());
                reach.logged = Math.max(reach.logged, log.lastIndex());
            }
            boolean isFailing = false;
            for (Storage storage : storages) isFailing |= storage.readTrouble() != null;
            if (isFailing && !wasFailing) world.count("reads: seen failing");
            wasFailing = isFailing;
            if (turns++ % TURNS_PER_STATUS != 0) return;
            for (MemberStatus member : node.members()) {
                if (isFormerDirectory(member.group())) continue;
                Reach reach = reach(member.group());
                reach.applied = Math.max(reach.applied, member.appliedIndex());
            }
        }

        /** A node that was left out of a salvage runs it until it hears. Its indexes say nothing of the new directory's. */
        private boolean isFormerDirectory(int group) {
            return isSalvaged && group == Refs.DIRECTORY && node.map().cluster() != map.cluster();
        }

        private Storage storageOf(int group) {
            return storages.get(node.loopOf(group));
        }

        private void noteQuarantine(Storage storage) {
            Quarantine quarantine = storage.quarantine();
            for (int group : quarantine.groups()) {
                Quarantine.Kept kept = quarantine.of(group);
                SetAside known = setAside.get(group);
                if (kept == null || group == Quarantine.UNKNOWN_GROUPS || (known != null && known.kept == kept))
                    continue;
                int log = storages.indexOf(storage);
                setAside.put(group, new SetAside(reach(group).applied, kept, log));
                // A founding sets copies aside in the first turn. Any others that are found then were set aside by an
                // earlier process.
                if (turns > 0 || node.map().ancestry().isFounding()) setAsideAt[log] = storage.position();
                // Its last batch may be written again, from the copy in the record of the log's end.
                else setAsideAt[log] = Math.max(setAsideAt[log], storage.foundEnd());
                world.count("copies: set aside");
                boolean wasPassedOver = isSalvaged && kept.why().endsWith("was founded on another copy");
                if (!disk.hasRotted() && !wasPassedOver && !isAbandoned(group))
                    world.fail("a sound copy is taken for damaged", machine + ", group " + group + ": " + kept.why());
            }
        }

        private boolean hasGone(GroupLog log, List<GroupLog> logs) {
            if (log.lastIndex() > 0 && logs.contains(log)) return false;
            int group = log.id();
            if (storageOf(group).quarantine().of(group) != null && logs.contains(log) && setAside.containsKey(group))
                return true;
            world.count("copies: deleted once replaced");
            if (!isElsewhere(group, reach(group).applied)) fail(group, "its log");
            return true;
        }

        private void destroyed(String file) {
            for (int group : new ArrayList<>(setAside.keySet())) {
                SetAside copy = setAside.get(group);
                if (copy == null || !copy.has(file) || isStillWritten(group, file)) continue;
                GroupLog log = held.get(group);
                if ((log != null && log.lastIndex() >= copy.applied) || isElsewhere(group, copy.applied))
                    setAside.remove(group);
                else fail(group, file);
            }
        }

        /** A segment that was still in memory when it was set aside has yet to be written. */
        private boolean isStillWritten(int group, String file) {
            return file.startsWith("log-")
                    && storageOf(group).quarantine().of(group) != null
                    && storageOf(group).durable() < setAsideAt[node.loopOf(group)];
        }

        private void fail(int group, String what) {
            world.fail("a copy is deleted before it is replaced", machine + ", group " + group + ": " + what);
        }

        private boolean isElsewhere(int group, long index) {
            // One of a group may lag, but a majority may not.
            if (isAbandoned(group)) return true;
            if (othersThatHaveHad(group, index) < 2) return false;
            // A group that has lost a node may have only two to go on with.
            return placed(group) == 2 || othersThatHaveHad(group, 1) >= 3;
        }

        private long othersThatHaveHad(int group, long index) {
            return reaches.values().stream()
                    .filter(other -> other != ownReaches)
                    .map(other -> other.get(group))
                    .filter(reach -> reach != null && reach.logged >= index)
                    .count();
        }

        private boolean isAbandoned(int group) {
            return group != Refs.DIRECTORY && map.shard(group) == null;
        }

        private int placed(int group) {
            ClusterMap.ShardEntry entry = group == Refs.DIRECTORY ? map.directoryGroup() : map.shard(group);
            return entry == null ? 0 : entry.nodes().length;
        }

        private Reach reach(int group) {
            return ownReaches.computeIfAbsent(group, (int _) -> new Reach());
        }
    }
}
