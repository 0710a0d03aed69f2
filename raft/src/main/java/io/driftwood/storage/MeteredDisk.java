package io.driftwood.storage;

import io.driftwood.platform.Loop;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A disk that knows how large each file is and what it is for, and asks before it lets one grow (S8). Growth counts from
 * when it is asked for, and shrinking from when it is done, so the sum is never too low. It also counts the operations
 * that are under way outside the log (S11).
 */
final class MeteredDisk implements Disk {
    static final String NO_SPACE = "No space left on device";
    private static final int MAX_OWED_BYTES = 4 << 20;

    enum Use {
        LOG,
        /** A checkpoint that is being written. */
        UNFINISHED,
        /** Checkpoints, named records and anything unknown. */
        KEPT,
        /** A checkpoint that has a successor, and goes once that is durable and nobody reads it. */
        SUPERSEDED,
        /** The same, but a backup keeps it, perhaps for hours (K3). */
        CUT,
        SET_ASIDE,
        /** It holds nothing, and can be written over or removed. */
        SPARE
    }

    interface Quota {
        /** Starts removing spares, if a file can't grow by so much otherwise. */
        void makeRoom(long bytes);

        /** Whether the file system is full, so that any block which comes free may be taken by something else. */
        boolean isContested();

        /** Starts freeing just so much, if there are spares. */
        void release(long bytes);

        /** As {@link MeteredDisk#free}, but the room passes to the reserve as far as that needs it. */
        void absorb(String file, long bytes, Completion completion);

        void foundFull();

        /** What the files should keep within. */
        long limitBytes();

        /** What they must keep within, after a write in this queue. */
        long ceilingBytes(IoQueue queue, Use use);
    }

    private static final class Entry {
        long bytes;
        long expectedBytes;

        /** What to free for its next write, since the last found no room, and its growth has been counted already. */
        long owedBytes;

        Use use = Use.KEPT;

        long promisedBytes() {
            return Math.max(0, expectedBytes - bytes);
        }
    }

    private final Disk disk;
    private final Loop loop;
    private final Quota quota;
    private final Map<String, Entry> files = new HashMap<>();
    private final long[] bytesByUse = new long[Use.values().length];
    private final long[] begun = new long[IoQueue.values().length];
    private final long[] ended = new long[IoQueue.values().length];
    private long usedBytes;
    private long freeingBytes;
    private long refusals;
    private long promisedBytes;

    /** The log's one write (S1), while it waits for a removal. */
    private @Nullable Runnable waiting;

    MeteredDisk(Disk disk, Loop loop, Quota quota) {
        this.disk = disk;
        this.loop = loop;
        this.quota = quota;
        for (String file : disk.list()) resize(entry(file), disk.size(file));
    }

    private Entry entry(String file) {
        return files.computeIfAbsent(file, _ -> new Entry());
    }

    private void resize(Entry entry, long bytes) {
        usedBytes += bytes - entry.bytes;
        bytesByUse[entry.use.ordinal()] += bytes - entry.bytes;
        promisedBytes -= entry.promisedBytes();
        entry.bytes = bytes;
        promisedBytes += entry.promisedBytes();
    }

    /** Says how large a file will grow; or with 0, that it has stopped. */
    void expect(String file, long bytes) {
        Entry entry = entry(file);
        promisedBytes -= entry.promisedBytes();
        entry.expectedBytes = bytes;
        promisedBytes += entry.promisedBytes();
    }

    /** How much more the files that are being written will take. */
    long promisedBytes() {
        return promisedBytes;
    }

    void mark(String file, Use use) {
        Entry entry = entry(file);
        bytesByUse[entry.use.ordinal()] -= entry.bytes;
        bytesByUse[use.ordinal()] += entry.bytes;
        entry.use = use;
    }

    /** Once the removals that have been asked for are done. */
    long usedBytes() {
        return usedBytes;
    }

    long freeingBytes() {
        return freeingBytes;
    }

    long bytes(Use use) {
        return bytesByUse[use.ordinal()];
    }

    long refusals() {
        return refusals;
    }

    long bytes(String file) {
        Entry entry = files.get(file);
        return entry == null ? 0 : entry.bytes;
    }

    /** Has the watch time the operation that a queue is at. */
    void show(IoQueue queue, StallWatch watch, long nowNs) {
        long done = ended[queue.ordinal()];
        watch.look(nowNs, done, Math.min(done + 1, begun[queue.ordinal()]));
    }

    private Completion counted(IoQueue queue, Completion completion) {
        if (queue == IoQueue.LOG || queue == IoQueue.LOG_END) return completion;
        begun[queue.ordinal()]++;
        return (@Nullable String failure) -> {
            ended[queue.ordinal()]++;
            completion.completed(failure);
        };
    }

    @Override
    public void write(IoQueue queue, String file, long offset, ByteBuffer from, boolean sync, Completion completion) {
        Entry entry = entry(file);
        long growth = offset + from.limit() - entry.bytes;
        // A spare could be cut to make room for itself, and would then grow by more than was counted.
        long wantedBytes = entry.use == Use.SPARE ? 0 : Math.max(0, growth) + entry.owedBytes;
        boolean isHandedOver = wantedBytes > 0 && quota.isContested();
        if (isHandedOver) quota.release(wantedBytes);
        if (growth > 0 && !isHandedOver) {
            if (entry.use != Use.SPARE) quota.makeRoom(growth);
            // Removals are in the bulk queue, so a write there comes after them anyway.
            if (queue == IoQueue.LOG && freeingBytes > 0 && usedBytes + freeingBytes + growth > quota.limitBytes()) {
                waiting = () -> write(queue, file, offset, from, sync, completion);
                return;
            }
        }
        if (growth > 0) {
            if (usedBytes + growth > quota.ceilingBytes(queue, entry.use)) {
                // Zeros that are written ahead of need can be done without.
                if (queue == IoQueue.LOG || entry.use == Use.UNFINISHED) refusals++;
                loop.schedule(0, () -> completion.completed(file + ": the node's `disk` setting allows no more"));
                return;
            }
            resize(entry, entry.bytes + growth);
        }
        Completion ended = counted(
                queue, wantedBytes > 0 || quota.isContested() ? owing(entry, from.limit(), completion) : completion);
        // A measurement is the way to wait for the bulk queue.
        if (isHandedOver && queue != IoQueue.BULK && freeingBytes > 0)
            space(_ -> disk.write(queue, file, offset, from, sync, ended));
        else disk.write(queue, file, offset, from, sync, ended);
    }

    /** It doubles, since a file system may want room of its own as well. */
    private Completion owing(Entry entry, int writtenBytes, Completion completion) {
        return (@Nullable String failure) -> {
            boolean isFull = failure != null && failure.contains(NO_SPACE);
            entry.owedBytes = failure == null
                    ? 0
                    : Math.clamp(2 * entry.owedBytes, writtenBytes, Math.max(writtenBytes, MAX_OWED_BYTES));
            if (isFull) quota.foundFull();
            completion.completed(failure);
        };
    }

    @Override
    public void shrink(String file, long bytes, Completion completion) {
        if (quota.isContested()) quota.absorb(file, bytes, completion);
        else free(file, bytes, completion);
    }

    /** Gives a file's room beyond a length back to the file system. */
    void free(String file, long bytes, Completion completion) {
        Entry entry = entry(file);
        long freed = Math.max(0, entry.bytes - bytes);
        resize(entry, entry.bytes - freed);
        if (bytes == 0) files.remove(file);
        freeingBytes += freed;
        disk.shrink(file, bytes, counted(IoQueue.BULK, (@Nullable String failure) -> {
            freeingBytes -= freed;
            if (failure != null) resize(entry(file), Math.max(bytes(file), bytes + freed));
            Runnable write = waiting;
            waiting = null;
            if (write != null) write.run();
            completion.completed(failure);
        }));
    }

    @Override
    public int blockBytes() {
        return disk.blockBytes();
    }

    @Override
    public ByteBuffer allocate(int bytes) {
        return disk.allocate(bytes);
    }

    @Override
    public List<String> list() {
        return disk.list();
    }

    @Override
    public long size(String file) {
        return disk.size(file);
    }

    @Override
    public void readNow(String file, long offset, ByteBuffer into) {
        disk.readNow(file, offset, into);
    }

    @Override
    public void read(String file, long offset, ByteBuffer into, Completion completion) {
        disk.read(file, offset, into, counted(IoQueue.READ, completion));
    }

    @Override
    public Space spaceNow() {
        return disk.spaceNow();
    }

    @Override
    public void space(Consumer<@Nullable Space> callback) {
        begun[IoQueue.BULK.ordinal()]++;
        disk.space((@Nullable Space space) -> {
            ended[IoQueue.BULK.ordinal()]++;
            callback.accept(space);
        });
    }
}
