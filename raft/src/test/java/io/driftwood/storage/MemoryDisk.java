package io.driftwood.storage;

import io.driftwood.platform.Loop;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A well-behaved disk for unit tests: each operation takes effect whole, after a fixed delay. */
public final class MemoryDisk implements Disk {
    long allocatedBytes;
    private static final long LATENCY_NS = 200_000;
    private static final byte[] EMPTY = {};

    private final Loop loop;
    private final int blockBytes;
    private final SortedMap<String, byte[]> files;
    int reads;

    /** How long a write of the record of the log's end takes. */
    long endLatencyNs = LATENCY_NS;

    /** Whether reads in the background fail, as when the process has no descriptor to spare. */
    public boolean unreadable;

    /** Whether a write to a file fails. It goes for the copies too. */
    public Predicate<String> isUnwritable = _ -> false;

    public MemoryDisk(Loop loop) {
        this(loop, 64);
    }

    MemoryDisk(Loop loop, int blockBytes) {
        this(loop, blockBytes, new TreeMap<>());
    }

    private MemoryDisk(Loop loop, int blockBytes, SortedMap<String, byte[]> files) {
        this.files = files;
        this.blockBytes = blockBytes;
        this.loop = loop;
    }

    /** What a process on another loop would find after a crash now. */
    public MemoryDisk copy(Loop newLoop) {
        var copy = new MemoryDisk(newLoop, blockBytes);
        files.forEach((name, bytes) -> copy.files.put(name, bytes.clone()));
        copy.isUnwritable = isUnwritable;
        return copy;
    }

    /** The same files, for another loop of the same process. */
    public MemoryDisk forLoop(Loop other) {
        var same = new MemoryDisk(other, blockBytes, files);
        same.isUnwritable = isUnwritable;
        return same;
    }

    /** The files themselves, to damage. */
    public SortedMap<String, byte[]> files() {
        return files;
    }

    @Override
    public int blockBytes() {
        return blockBytes;
    }

    @Override
    public ByteBuffer allocate(int bytes) {
        allocatedBytes += bytes;
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    @Override
    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public long size(String file) {
        return files.getOrDefault(file, EMPTY).length;
    }

    @Override
    public void readNow(String file, long offset, ByteBuffer into) {
        byte[] bytes = files.getOrDefault(file, EMPTY);
        int from = (int) Math.min(offset, bytes.length);
        into.put(0, Arrays.copyOfRange(bytes, from, from + into.limit()));
    }

    @Override
    public void read(String file, long offset, ByteBuffer into, Completion completion) {
        reads++;
        if (unreadable) loop.schedule(LATENCY_NS, () -> completion.completed(file + ": Too many open files"));
        else later(completion, () -> readNow(file, offset, into));
    }

    @Override
    public void write(IoQueue queue, String file, long offset, ByteBuffer from, boolean sync, Completion completion) {
        if (isUnwritable.test(file)) {
            loop.schedule(LATENCY_NS, () -> completion.completed(file + ": Input/output error"));
            return;
        }
        later(queue == IoQueue.LOG_END ? endLatencyNs : LATENCY_NS, completion, () -> {
            byte[] bytes = files.getOrDefault(file, EMPTY);
            if (bytes.length < offset + from.limit()) bytes = Arrays.copyOf(bytes, (int) offset + from.limit());
            from.get(0, bytes, (int) offset, from.limit());
            files.put(file, bytes);
        });
    }

    @Override
    public void shrink(String file, long bytes, Completion completion) {
        later(completion, () -> {
            if (bytes == 0) files.remove(file);
            else files.computeIfPresent(file, (_, old) -> Arrays.copyOf(old, (int) Math.min(bytes, old.length)));
        });
    }

    @Override
    public Space spaceNow() {
        return Space.UNLIMITED;
    }

    @Override
    public void space(Consumer<@Nullable Space> callback) {
        later(_ -> callback.accept(spaceNow()), () -> {});
    }

    /** Relies on the loop running timers that are due together in the order they were set. */
    private void later(Completion completion, Runnable effect) {
        later(LATENCY_NS, completion, effect);
    }

    private void later(long delayNs, Completion completion, Runnable effect) {
        loop.schedule(delayNs, () -> {
            effect.run();
            completion.completed(null);
        });
    }
}
