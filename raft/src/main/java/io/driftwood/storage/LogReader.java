package io.driftwood.storage;

import static io.driftwood.storage.LogFormat.RECORD_HEADER_BYTES;

import io.driftwood.platform.Loop;
import io.driftwood.storage.ReadWindows.Window;
import io.driftwood.wire.Invariants;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads entries back, each group's in the order asked. A group's records lie among all the others', so it reads long stretches,
 * and keeps the latest for whoever wants them next.
 */
final class LogReader {
    /** So many pages that were read are kept. */
    static final int KEPT_PAGES = 32;

    private static final int MAX_RUN_PAGES = 8;

    /** This keeps the turn short, and is still more than a node logs in one. */
    private static final int MAX_PAGES_IN_A_TURN = 4;

    /** A busy group may never be done with the disk. So one read in so many is for a request that has waited too long. */
    private static final int FAIR_READ_EVERY = 8;

    private static final long MAX_WAIT_NS = 200_000_000;

    private record Request(long askedNs, long handle, int length, EntryCallback callback) {
        /** At the latest: its record may be packed. */
        long end() {
            return handle + RECORD_HEADER_BYTES + length;
        }
    }

    private static final class Queue {
        final int group;
        final ArrayDeque<Request> requests = new ArrayDeque<>();

        Queue(int group) {
            this.group = group;
        }

        Request first() {
            return requests.getFirst();
        }
    }

    private final Disk disk;
    private final Loop loop;
    private final SharedLog log;
    private final DiskHealth health;
    private final int pageBytes;
    private final BiConsumer<Segment, String> onDamage;
    private final LogFormat format = new LogFormat();
    private final List<Queue> queues = new ArrayList<>();
    private final ReadWindows windows;
    private final Runnable serve = this::serve;
    private final Packed entry = new Packed();
    private byte[] payload = {};
    private long readCount;
    private int nextServed;
    private int turnsSinceRead;
    private boolean isServeDue;
    private boolean isReading;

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
        windows = new ReadWindows(disk, KEPT_PAGES * pageBytes);
    }

    void read(int group, long handle, int length, EntryCallback callback) {
        queueOf(group).requests.addLast(new Request(loop.nanoTime(), handle, length, callback));
        serveSoon();
    }

    private Queue queueOf(int group) {
        for (int i = 0; i < queues.size(); i++) if (queues.get(i).group == group) return queues.get(i);
        queues.add(new Queue(group));
        return queues.getLast();
    }

    private void serveSoon() {
        if (!isServeDue) loop.schedule(0, serve);
        isServeDue = true;
    }

    /** Answers the groups in rotation, as far as it can without the disk. */
    private void serve() {
        isServeDue = false;
        long leftBytes = (long) MAX_PAGES_IN_A_TURN * pageBytes;
        for (int left = queues.size(); left > 0 && leftBytes > 0; left--) {
            nextServed = (nextServed + 1) % queues.size();
            Queue queue = queues.get(nextServed);
            while (leftBytes > 0 && !queue.requests.isEmpty()) {
                int bytes = RECORD_HEADER_BYTES + queue.first().length;
                if (!answerFirst(queue)) break;
                leftBytes -= bytes;
            }
        }
        queues.removeIf(queue -> queue.requests.isEmpty());
        if (queues.isEmpty()) health.reportRead(this, null);
        else if (leftBytes <= 0) serveSoon();
        // A read takes the place of what may be about to be used. But not for longer than it takes to use all that is
        // kept.
        if (!isReading && (leftBytes > 0 || ++turnsSinceRead > KEPT_PAGES / MAX_PAGES_IN_A_TURN)) readNext();
    }

    /** False if that takes a read. */
    private boolean answerFirst(Queue queue) {
        Request request = queue.first();
        Segment segment = log.segment(Segment.sequenceOf(request.handle));
        if (!request.callback.isWanted()) {
            queue.requests.removeFirst();
        } else if (segment == null) {
            queue.requests.removeFirst().callback.trimmed();
        } else if (request.handle >= log.durable()) {
            WriteBuffer batch = log.pendingBatch(request.handle);
            deliver(queue.requests.removeFirst(), batch.buffer, Segment.offsetOf(request.handle) - batch.offset);
        } else {
            Window window = windows.holding(request.handle, request.end());
            if (window == null) return false;
            checkAndDeliver(segment, queue.requests.removeFirst(), window);
        }
        return true;
    }

    /**
     * Each group that is behind reads through all the others' records too. Taking turns, several of them might each go slower
     * than the log grows, and none ever arrive. So the nearest to the end goes first, until it needs no disk.
     */
    private @Nullable Request nextToRead() {
        Request nearest = null;
        Request oldest = null;
        for (Queue queue : queues) {
            Request request = queue.first();
            if (!needsRead(request)) continue;
            if (nearest == null || request.handle > nearest.handle) nearest = request;
            if (oldest == null || request.askedNs < oldest.askedNs) oldest = request;
        }
        boolean isOverdue = oldest != null && loop.nanoTime() - oldest.askedNs > MAX_WAIT_NS;
        return isOverdue && readCount % FAIR_READ_EVERY == 0 ? oldest : nearest;
    }

    private boolean needsRead(Request request) {
        return request.handle < log.durable() && windows.holding(request.handle, request.end()) == null;
    }

    private void readNext() {
        Request chosen = nextToRead();
        if (chosen == null) return;
        Request request = firstOfRun(chosen);
        Segment segment = log.segment(Segment.sequenceOf(request.handle));
        // A callback may have trimmed it since its group's turn.
        if (segment == null) {
            serveSoon();
            return;
        }
        readCount++;
        turnsSinceRead = 0;
        long start = request.handle & -disk.blockBytes();
        int bytes = FileFormat.roundUp(Math.max(pageBytes, (int) (endOfRun(request) - start)), disk.blockBytes());
        Window window = windows.open(start, bytes, log.durable());
        isReading = true;
        disk.read(segment.file(), Segment.offsetOf(start), window.bytes(), (@Nullable String failure) -> {
            health.reportRead(this, failure);
            if (failure == null) {
                windows.filled(window);
                endRead();
            } else {
                loop.schedule(DiskHealth.RETRY_NS, this::endRead); // S6
            }
        });
    }

    /** The groups that are waiting just before this request are served by the same read. */
    private Request firstOfRun(Request chosen) {
        long from =
                Math.max(chosen.end() - (long) MAX_RUN_PAGES * pageBytes, windows.endBefore(chosen.handle) - pageBytes);
        Request first = chosen;
        for (Queue queue : queues) {
            Request other = queue.first();
            if (other.handle >= from && other.handle < first.handle && needsRead(other)) first = other;
        }
        return first;
    }

    private void endRead() {
        isReading = false;
        if (!isServeDue) serve();
    }

    /**
     * Where the waiting requests that follow on from this one end. One read is in flight at a time, so at a page
     * each, a disk that is slow to answer could feed a laggard no faster than the log grows.
     */
    private long endOfRun(Request first) {
        long limit = Math.min(first.handle + (long) MAX_RUN_PAGES * pageBytes, log.durable());
        long kept = windows.startAfter(first.handle);
        // Groups that go through the log together ask for only a little at a time.
        if (windows.endBefore(first.handle) + pageBytes > first.handle)
            return Math.max(first.end(), Math.min(limit, kept));
        long end = first.end();
        for (Queue queue : queues) {
            for (Request request : queue.requests) {
                if (request.handle < first.handle || request.handle >= kept || request.end() > limit) break;
                end = Math.max(end, request.end());
            }
        }
        return end;
    }

    private void checkAndDeliver(Segment segment, Request request, Window window) {
        int offset = Segment.offsetOf(request.handle);
        int at = (int) (request.handle - window.start());
        int end = at + RECORD_HEADER_BYTES + request.length;
        if (format.isRecord(window.bytes(), at, end, LogFormat.salt(segment, offset))) {
            deliver(request, window.bytes(), at);
            return;
        }
        windows.clear(); // so that whoever asks again gets a second reading
        String why = segment.file() + " is corrupt at byte " + offset;
        onDamage.accept(segment, why);
        request.callback.damaged(why);
    }

    private void deliver(Request request, ByteBuffer buffer, int at) {
        int length = LogFormat.payloadBytes(buffer, at);
        if (payload.length < length) payload = new byte[Math.max(length, 2 * payload.length)];
        buffer.get(at + RECORD_HEADER_BYTES, payload, 0, length);
        entry.wrap(payload, 0, length, LogFormat.unpackedBytes(buffer, at));
        Invariants.check(entry.unpackedBytes() == request.length, "an entry is as long as when it was written");
        request.callback.read(entry);
    }
}
