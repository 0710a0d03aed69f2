package io.driftwood.storage;

import io.driftwood.platform.Loop;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Names the files of one kind, and keeps those that are given back. Overwriting a file's blocks syncs without a commit
 * of the file system's journal, which growing or deleting a file needs, and which every node on the disk shares.
 */
final class FilePool {
    /** A pool that has gone unused for this long starts to give its space back. */
    private static final long IDLE_NS = 30_000_000_000L;

    private static final long SHED_INTERVAL_NS = 500_000_000L;

    private final Disk disk;
    private final Loop loop;
    private final String prefix;
    private final int maxSpares;
    private final ArrayDeque<String> spares = new ArrayDeque<>();
    private long nextNumber = 1;
    private long takenAtNs;
    private boolean shedding;

    FilePool(Disk disk, Loop loop, String prefix, int maxSpares) {
        this.disk = disk;
        this.loop = loop;
        this.prefix = prefix;
        this.maxSpares = maxSpares;
        takenAtNs = loop.nanoTime();
        for (String file : existing()) {
            nextNumber = Math.max(nextNumber, Long.parseLong(file.substring(prefix.length())) + 1);
        }
    }

    /** The files of this kind on the disk. For recovery only. */
    List<String> existing() {
        return disk.list().stream().filter(this::isOurs).toList();
    }

    private boolean isOurs(String file) {
        int digits = file.length() - prefix.length();
        return file.startsWith(prefix)
                && digits > 0
                && digits < 18
                && file.chars().skip(prefix.length()).allMatch(c -> c >= '0' && c <= '9');
    }

    String take() {
        takenAtNs = loop.nanoTime();
        return spares.isEmpty() ? prefix + nextNumber++ : spares.removeLast();
    }

    void giveBack(String file) {
        if (spares.size() >= maxSpares) {
            remove(file);
            return;
        }
        spares.addLast(file);
        if (!shedding) loop.schedule(IDLE_NS, this::shed);
        shedding = true;
    }

    void remove(String file) {
        disk.shrink(file, 0, _ -> {}); // if it stays, the next recovery finds it unused
    }

    private void shed() {
        long idleNs = loop.nanoTime() - takenAtNs;
        if (idleNs >= IDLE_NS && !spares.isEmpty()) remove(spares.removeFirst());
        shedding = !spares.isEmpty();
        if (shedding) loop.schedule(Math.max(SHED_INTERVAL_NS, IDLE_NS - idleNs), this::shed);
    }
}
