package io.driftwood.storage;

import io.driftwood.platform.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names the files of one kind, and keeps those that are given back. Overwriting a file needs no work of the file system,
 * while growing one slows each sync, and deleting one stalls every sync on the disk.
 */
final class FilePool {
    /** The owner of a spare that suits anyone. */
    static final int ANYONE = -1;

    /** A spare that has gone unused for this long is removed. */
    private static final long KEEP_NS = 120_000_000_000L;

    private static final long SHED_INTERVAL_NS = 500_000_000L;

    private record Spare(String file, int owner, long sinceNs) {}

    private final Disk disk;
    private final Loop loop;
    private final String prefix;
    private final int maxSpares;
    private final ArrayDeque<Spare> spares = new ArrayDeque<>();
    private final Quarantine quarantine;

    /** Given back, but in quarantine. */
    private final List<String> withheld = new ArrayList<>();

    private long nextNumber = 1;
    private boolean shedding;

    FilePool(Disk disk, Loop loop, String prefix, int maxSpares, Quarantine quarantine) {
        this.quarantine = quarantine;
        this.disk = disk;
        this.loop = loop;
        this.prefix = prefix;
        this.maxSpares = maxSpares;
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

    /** A file to write: best of all the owner's last, which is about the right size. */
    String take(int owner) {
        Spare spare = latestOf(owner);
        if (spare == null) spare = latestOf(ANYONE);
        if (spare == null) return prefix + nextNumber++;
        spares.remove(spare);
        return spare.file;
    }

    boolean hasSpare() {
        return !spares.isEmpty();
    }

    private @Nullable Spare latestOf(int owner) {
        for (Spare spare : spares.reversed()) if (spare.owner == owner) return spare;
        return null;
    }

    /** The only way in which a file that was in use comes to be written over or deleted. */
    void giveBack(String file, int owner) {
        if (quarantine.holds(file)) {
            withheld.add(file); // S7
            return;
        }
        if (spares.size() >= maxSpares || owner != ANYONE && latestOf(owner) != null) {
            remove(file);
            return;
        }
        spares.addLast(new Spare(file, owner, loop.nanoTime()));
        if (!shedding) loop.schedule(KEEP_NS, this::shed);
        shedding = true;
    }

    /** Takes back the files that have left the quarantine. */
    void reclaim() {
        List<String> files = List.copyOf(withheld);
        withheld.clear();
        for (String file : files) giveBack(file, ANYONE);
    }

    void remove(String file) {
        disk.shrink(file, 0, _ -> {}); // if it stays, the next recovery finds it unused
    }

    private void shed() {
        if (!spares.isEmpty() && remainingNs(spares.getFirst()) <= 0) remove(spares.removeFirst().file);
        shedding = !spares.isEmpty();
        if (shedding) loop.schedule(Math.max(SHED_INTERVAL_NS, remainingNs(spares.getFirst())), this::shed);
    }

    private long remainingNs(Spare spare) {
        return spare.sinceNs + KEEP_NS - loop.nanoTime();
    }
}
