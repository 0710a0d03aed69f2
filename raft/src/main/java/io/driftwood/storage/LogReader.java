package io.driftwood.storage;

import static io.driftwood.storage.LogFormat.RECORD_HEADER_BYTES;

import io.driftwood.platform.Loop;
import io.driftwood.wire.Invariants;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** Reads entries back, each group's in the order asked, through a window: whoever wants one entry soon wants the next. */
final class LogReader {
    private static final int MAX_RUN_PAGES = 8;

    /** A busy group may never be done with the disk. So one read in so many is for a request that has waited too long. */
    private static final int FAIR_READ_EVERY = 8;

    private static final long MAX_WAIT_NS = 200_000_000;

    private record Request(long askedNs, int group, long handle, int length, EntryCallback callback) {
        /** At the latest: its record may be packed. */
        long end() {
            return handle + RECORD_HEADER_BYTES + length;
        }
    }

    private final Disk disk;
    private final Loop loop;
    private final SharedLog log;
    private final DiskHealth health;
    private final int pageBytes;
    private final BiConsumer<Segment, String> onDamage;
    private final LogFormat format = new LogFormat();
    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private final Packed entry = new Packed();
    private byte[] payload = {};
    private ByteBuffer window;
    private long windowStart;
    private long windowEnd;

    /** What became durable after this, during the read, may or may not be in the window. */
    private long windowDurable;

    private long readCount;
    private boolean busy;

    LogReader(
            Disk disk,
            Loop loop,
            SharedLog log,
            DiskHealth health,
            int pageBytes,
            BiConsumer<Segment, String> onDamage) {
        this.onDamage = onDamage;
        this.health = health;
        this.disk = disk;
        this.loop = loop;
        this.log = log;
        this.pageBytes = pageBytes;
        window = disk.allocate(disk.blockBytes());
    }

    void read(int group, long handle, int length, EntryCallback callback) {
        requests.addLast(new Request(loop.nanoTime(), group, handle, length, callback));
        if (!busy) loop.schedule(0, this::serve);
        busy = true;
    }

    /** Serves about a page of requests, which keeps the turn short. */
    private void serve() {
        for (int served = 0; !requests.isEmpty(); ) {
            if (served >= pageBytes) {
                loop.schedule(0, this::serve);
                return;
            }
            Request request = requests.getFirst();
            Segment segment = log.segment(Segment.sequenceOf(request.handle));
            if (!request.callback.isWanted()) {
                requests.removeFirst();
            } else if (segment == null) {
                requests.removeFirst().callback.trimmed();
            } else if (request.handle >= log.durable()) {
                WriteBuffer batch = log.pendingBatch(request.handle);
                deliver(batch.buffer, Segment.offsetOf(request.handle) - batch.offset);
            } else if (!isInWindow(request)) {
                if (makeWayForNearest()) continue;
                fillWindow(segment, request);
                return;
            } else {
                checkAndDeliver(segment, request);
            }
            served += RECORD_HEADER_BYTES + request.length;
        }
        busy = false;
        health.reportRead(this, null);
    }

    private boolean isInWindow(Request request) {
        return request.handle >= windowStart && request.handle < windowDurable && request.end() <= windowEnd;
    }

    /**
     * Each group that is behind reads through all the others' records too. Taking turns, several of them might each go
     * slower than the log grows, and none ever arrive. So the nearest to the end goes first, until it needs no disk.
     *
     * @return whether another group's requests are now at the front
     */
    private boolean makeWayForNearest() {
        Request best = requests.getFirst();
        boolean isFairRead = readCount % FAIR_READ_EVERY == 0 && isAnyOverdue();
        IntHashSet seen = new IntHashSet();
        for (Request request : requests) {
            if (!seen.add(request.group) || isInWindow(best)) continue;
            boolean goesFirst = isFairRead ? request.askedNs < best.askedNs : request.handle > best.handle;
            if (isInWindow(request) || goesFirst) best = request;
        }
        int group = best.group;
        if (group == requests.getFirst().group) return false;
        List<Request> theirs =
                requests.stream().filter(request -> request.group == group).toList();
        requests.removeIf(request -> request.group == group);
        theirs.reversed().forEach(requests::addFirst);
        return true;
    }

    private boolean isAnyOverdue() {
        long sinceNs = loop.nanoTime() - MAX_WAIT_NS;
        for (Request request : requests) if (request.askedNs < sinceNs) return true;
        return false;
    }

    private void fillWindow(Segment segment, Request request) {
        long start = request.handle & -disk.blockBytes();
        int bytes = FileFormat.roundUp(Math.max(pageBytes, (int) (endOfRun(request) - start)), disk.blockBytes());
        if (window.capacity() < bytes) window = disk.allocate(Math.max(bytes, 2 * window.capacity()));
        long durable = log.durable();
        readCount++;
        windowEnd = 0;
        disk.read(segment.file(), Segment.offsetOf(start), window.limit(bytes), (@Nullable String failure) -> {
            health.reportRead(this, failure);
            if (failure != null) {
                loop.schedule(DiskHealth.RETRY_NS, this::serve); // S6
                return;
            }
            windowStart = start;
            windowEnd = start + bytes;
            windowDurable = durable;
            serve();
        });
    }

    /**
     * Where the waiting requests that follow on from the first one end. One read is in flight at a time, so at a page
     * each, a disk that is slow to answer could feed a laggard no faster than the log grows.
     */
    private long endOfRun(Request first) {
        long limit = Math.min(first.handle + (long) MAX_RUN_PAGES * pageBytes, log.durable());
        long end = first.end();
        for (Request request : requests) {
            if (request.handle < first.handle || request.end() > limit) break;
            end = Math.max(end, request.end());
        }
        return end;
    }

    private void checkAndDeliver(Segment segment, Request request) {
        int offset = Segment.offsetOf(request.handle);
        int at = (int) (request.handle - windowStart);
        int end = at + RECORD_HEADER_BYTES + request.length;
        if (format.isRecord(window, at, end, LogFormat.salt(segment, offset))) {
            deliver(window, at);
            return;
        }
        windowEnd = 0; // so that whoever asks again gets a second reading
        String why = segment.file() + " is corrupt at byte " + offset;
        onDamage.accept(segment, why);
        requests.removeFirst().callback.damaged(why);
    }

    private void deliver(ByteBuffer buffer, int at) {
        int length = LogFormat.payloadBytes(buffer, at);
        if (payload.length < length) payload = new byte[Math.max(length, 2 * payload.length)];
        buffer.get(at + RECORD_HEADER_BYTES, payload, 0, length);
        entry.wrap(payload, 0, length, LogFormat.unpackedBytes(buffer, at));
        Request request = requests.removeFirst();
        Invariants.check(entry.unpackedBytes() == request.length, "an entry is as long as when it was written");
        request.callback.read(entry);
    }
}
