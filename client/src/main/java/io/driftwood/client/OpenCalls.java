package io.driftwood.client;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.routing.Way;
import io.driftwood.client.internal.threads.Roster;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls that have no outcome yet. A loop that throws may have had one in its hands, and in none of its tables. */
final class OpenCalls {
    static final CallFailure FULL =
            CallFailure.refused("the calls in flight have used up their share of the Java heap");
    /** Smaller requests go on when a loop's large ones are refused. */
    private static final int MIN_LARGE_BYTES = 1024;

    /** About what a write's futures and other objects take, with the exception that a close gives every one at once. */
    private static final int OVERHEAD_BYTES = 2048;

    /** Small writes take no lock until they fill one part in so many of the client's share. */
    private static final int UNGROUPED_PARTS = 8;

    // With the reserve, values get three fifths of the client's share, and their requests the half of a loop's that one
    // shard may have.
    private static final int VALUES_SIXTEENTHS = 9;
    private static final int TO_BE_SENT_SIXTEENTHS = 7;

    private final Roster<CallFuture<?>> open = new Roster<>(CallFuture::isDone);

    /** Of this loop's large requests. */
    private final HeapShare ofLoop = new HeapShare();

    /** Of every loop's large requests, small writes and values that are yet to be sent. */
    private final HeapShare ofClient;

    /** Of those values alone. */
    private final HeapShare ofValues;

    /** Of the requests that this loop is to make for them. */
    private final HeapShare toBeSent = new HeapShare();

    private final AtomicLong ungroupedBytes;

    // They are set before any caller has the loop.
    long maxBytes = Long.MAX_VALUE;
    long maxClientBytes = Long.MAX_VALUE;

    /** @param first of the client's first loop, or null if this is that */
    OpenCalls(@Nullable OpenCalls first) {
        ofClient = first == null ? new HeapShare() : first.ofClient;
        ofValues = first == null ? new HeapShare() : first.ofValues;
        ungroupedBytes = first == null ? new AtomicLong() : first.ungroupedBytes;
    }

    /** What one request takes, until it has ended. Its caller may give up long before that. */
    final class Room {
        private final List<Record> groups;
        private final long size;
        private long sizeInLoop;
        private boolean isGivenBack;

        private Room(List<Record> groups, long size) {
            this.groups = groups;
            this.size = size;
        }

        synchronized void giveBack() {
            if (isGivenBack) return;
            isGivenBack = true;
            if (groups.isEmpty()) ungroupedBytes.addAndGet(-size);
            else ofClient.giveBack(size, groups);
            if (sizeInLoop > 0) ofLoop.giveBack(sizeInLoop, groups);
        }
    }

    /** Small reads are bounded by their number. */
    static boolean counts(long requestBytes, boolean writes) {
        return writes || requestBytes >= MIN_LARGE_BYTES;
    }

    /** Counts a request, wherever it waits: for the loop, a channel or a shard. Null if it does not fit. */
    @Nullable
    Room makeRoom(long requestBytes, Supplier<Way> way) {
        long size = requestBytes + OVERHEAD_BYTES;
        boolean isSmall = requestBytes < MIN_LARGE_BYTES;
        if (isSmall && ungroupedBytes.get() < maxClientBytes / UNGROUPED_PARTS) {
            ungroupedBytes.addAndGet(size);
            return new Room(List.of(), size);
        }
        Room room = new Room(way.get().groups(), size);
        if (!ofClient.take(size, room.groups, maxClientBytes)) return null;
        if (isSmall) return room;
        if (!ofLoop.take(requestBytes, room.groups, maxBytes)) {
            room.giveBack();
            return null;
        }
        room.sizeInLoop = requestBytes;
        return room;
    }

    /** @param structure null for all of them */
    private record ValuesFor(@Nullable Long structure) {}

    /**
     * For a value that a call holds while it makes several requests. Values are let in only while there would be room to send them all at
     * once, to one shard. Null if it does not fit, and otherwise the task that gives the room back.
     *
     * @param requestBytes of the request that will carry it. With its overhead that is at most two thirds of the size
     */
    @Nullable
    Runnable makeRoomForValue(long size, long requestBytes, long structure) {
        List<Record> groups = List.of(new ValuesFor(structure), new ValuesFor(null));
        if (!ofValues.take(size, groups, maxClientBytes / 16 * VALUES_SIXTEENTHS)) return null;
        if (toBeSent.take(requestBytes, groups, maxBytes / 16 * TO_BE_SENT_SIXTEENTHS)) {
            if (ofClient.take(size, groups, maxClientBytes))
                return () -> {
                    ofClient.giveBack(size, groups);
                    toBeSent.giveBack(requestBytes, groups);
                    ofValues.giveBack(size, groups);
                };
            toBeSent.giveBack(requestBytes, groups);
        }
        ofValues.giveBack(size, groups);
        return null;
    }

    /** On the loop, before any of the call's work. Until then the mailbox has it. */
    void add(CallFuture<?> call) {
        if (call.isDone() || call.isListed()) return;
        call.listedAt(open.page(), open.line());
        open.add(call);
    }

    /** See {@link Roster#add}. */
    void makeRoomInRoster() {
        open.makeRoom();
    }

    /** On the loop. */
    int count() {
        return open.members().size();
    }

    /** On the loop. Nothing says how far they had got. */
    void failAll(CallFailure why) {
        for (CallFuture<?> call : open.members()) call.failed(why.afterSending());
    }
}
