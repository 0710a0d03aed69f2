package io.driftwood.storage;

import io.driftwood.platform.Loop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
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

    private final MeteredDisk disk;
    private final Loop loop;
    private final String prefix;
    private final MeteredDisk.Use use;
    private final int maxSpares;
    private final ArrayDeque<Spare> spares = new ArrayDeque<>();
    private final Quarantine quarantine;

    /** Given back, but in quarantine. */
    private final List<String> withheld = new ArrayList<>();

    private final List<String> existing = new ArrayList<>();

    /** Other software's files, such as a rotated log, whose names only look like ours. */
    private final List<String> strays = new ArrayList<>();

    private long nextNumber = 1;
    private boolean shedding;

    FilePool(MeteredDisk disk, Loop loop, String prefix, MeteredDisk.Use use, int maxSpares, Quarantine quarantine) {
        this.quarantine = quarantine;
        this.disk = disk;
        this.loop = loop;
        this.prefix = prefix;
        this.use = use;
        this.maxSpares = maxSpares;
        for (String file : disk.list()) if (isNamedAsOurs(file)) (isStray(file) ? strays : existing).add(file);
        existing.forEach(this::countPast);
    }

    private void countPast(String file) {
        nextNumber = Math.max(nextNumber, Long.parseLong(file.substring(prefix.length())) + 1);
    }

    /** For a file that recovery has found to be in use. It may not be there yet (S12). */
    void claim(String file) {
        countPast(file);
        disk.mark(file, use);
    }

    /** The files of this kind that were on the disk at the start. */
    List<String> existing() {
        return existing;
    }

    /** Ours are of whole blocks, and begin with a stamp or with zeros. One fault may spoil either sign, but not both. */
    private boolean isStray(String file) {
        if (disk.bytes(file) % disk.blockBytes() == 0 || disk.bytes(file) < Integer.BYTES) return false;
        ByteBuffer start = disk.allocate(disk.blockBytes());
        disk.readNow(file, 0, start);
        return start.getInt(0) != 0 && !FileFormat.startsWithMagic(start, 0);
    }

    private boolean isNamedAsOurs(String file) {
        int digits = file.length() - prefix.length();
        return file.startsWith(prefix)
                && digits > 0
                && digits < 18
                && file.chars().skip(prefix.length()).allMatch(c -> c >= '0' && c <= '9');
    }

    /** A file to write, where all are of one size. */
    String take() {
        return take(spares.peekLast());
    }

    /** The owner's last is about the right size. Owners that write in turn pass one spare round, and don't keep one each. */
    String takeOwnOrNearest(int owner, long bytes) {
        Spare own = latestOf(owner);
        return own == null ? takeNearest(bytes) : take(own);
    }

    /** The spare nearest to a size, whoever had it, unless that is far too large. */
    String takeNearest(long bytes) {
        return take(spares.stream()
                .filter(spare -> disk.bytes(spare.file) <= 2 * bytes)
                .min(Comparator.comparingLong(spare -> Math.abs(disk.bytes(spare.file) - bytes)))
                .orElse(null));
    }

    private String take(@Nullable Spare spare) {
        if (spare != null) spares.remove(spare);
        while (strays.contains(prefix + nextNumber)) nextNumber++;
        String file = spare == null ? prefix + nextNumber++ : spare.file;
        disk.mark(file, use);
        return file;
    }

    /** Removes the oldest spare, if there are more than so many, and says whether it did. */
    boolean removeSpare(int keep) {
        if (spares.size() <= keep) return false;
        remove(spares.removeFirst().file);
        return true;
    }

    void removeSpares(Predicate<String> unwanted) {
        for (Spare spare : List.copyOf(spares)) {
            if (!unwanted.test(spare.file)) continue;
            spares.remove(spare);
            remove(spare.file);
        }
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
            disk.mark(file, MeteredDisk.Use.SET_ASIDE);
            withheld.add(file); // S7
            return;
        }
        if (spares.size() >= maxSpares || owner != ANYONE && latestOf(owner) != null) {
            remove(file);
            return;
        }
        disk.mark(file, MeteredDisk.Use.SPARE);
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
        disk.shrink(file, 0, (@Nullable String failure) -> {
            if (failure != null) loop.schedule(SHED_INTERVAL_NS, () -> remove(file));
        });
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
