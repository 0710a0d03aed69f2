package io.driftwood.shard.access;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.gc.local.ClientRootSet;
import io.driftwood.heap.Heap;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.RefWord;
import io.driftwood.wire.Writer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes a request's results. Every reference goes out through here, so that each is among the program's roots (L2). */
public final class Results {
    private static final int MAX_BYTES = Limit.RESULT_BYTES.max();

    /** Most objects have no more references than this. */
    private static final int FEW_REFS = 4;

    /** References that have been written, and are not among the roots yet. Each is a cache miss there, so they go together. */
    private final long[] shown = new long[256];

    private int shownCount;

    private final Heap heap;
    private Writer out = new Writer(0);
    private @Nullable ClientRootSet clientRoots;
    private long number;
    private int frameAt;
    private int requestAt;
    private long roomEnd;
    private @Nullable RequestFailure refusal;
    private int unrun;
    private @Nullable LongConsumer lockListener;

    public Results(Heap heap) {
        this.heap = heap;
    }

    /** X16: a leader is told the holder's rank, whenever a request is turned down for a lock. */
    public void listenForLocks(@Nullable LongConsumer leader) {
        lockListener = leader;
    }

    /**
     * Before some or all of a frame's requests.
     *
     * @param replyAt where the outcome of its first is
     * @param roots null on a follower, which keeps no client roots
     */
    public void beginRequests(
            Writer reply,
            int replyAt,
            long frameNumber,
            @Nullable ClientRootSet roots,
            int roomBytes,
            @Nullable RequestFailure ifNoRoom) {
        check(shownCount == 0, "L2: all that the last frame showed is among its program's roots");
        out = reply;
        refusal = ifNoRoom;
        unrun = 0;
        frameAt = replyAt;
        roomEnd = (long) frameAt + roomBytes;
        number = frameNumber;
        clientRoots = roots;
    }

    /** It must be called before the reply is sent, and before the collector next runs. */
    public void endRequests() {
        addShownToRoots();
    }

    private void addShownToRoots() {
        if (clientRoots != null) clientRoots.addAll(shown, shownCount, number);
        shownCount = 0;
    }

    private void show(long ref) {
        if (shownCount == shown.length) addShownToRoots();
        shown[shownCount++] = ref;
    }

    public void beginRequest() {
        requestAt = out.code(Outcome.OK).beginLength();
    }

    /** M2. Even a refusal takes room in a reply, so once that is used up, the rest of the frame is only counted. */
    public void checkRoomToRun() {
        if (requestAt - 1 <= roomEnd) return;
        unrun++;
        throw new RequestFailure(Outcome.BUSY);
    }

    /** How many of these requests were stopped by {@link #checkRoomToRun}. */
    public int unrun() {
        return unrun;
    }

    public void endRequest() {
        out.endLength(requestAt);
    }

    /** Replaces what the request has written so far, and returns how many bytes that was. */
    public int fail(RequestFailure failure) {
        if (failure.outcome == Outcome.LOCKED && lockListener != null)
            lockListener.accept(Bytes.i64(failure.detail, 0));
        int wasted = out.length() - requestAt;
        out.truncate(requestAt - 1).code(failure.outcome).bytes(failure.detail);
        return wasted;
    }

    /** Whether so many more would be within {@link Limit#RESULT_BYTES}. */
    public boolean wouldFit(int bytes) {
        return (long) out.length() - requestAt + bytes <= MAX_BYTES;
    }

    /** Whether so many more would be within the room that the reply has. */
    public boolean hasRoomFor(int bytes) {
        return (long) out.length() + bytes <= roomEnd;
    }

    public void checkSize() {
        if (out.length() - requestAt > MAX_BYTES)
            throw new RequestFailure(Limit.RESULT_BYTES.exceededBy(out.length() - requestAt));
        // One with no results always has room.
        if (out.length() > Math.max(roomEnd, requestAt + 4))
            throw requestAt - 1 == frameAt && refusal != null ? refusal : new RequestFailure(Outcome.BUSY);
    }

    /** For what is not a reference that the program will hold. */
    public Writer plain() {
        return out;
    }

    public void ref(long ref) {
        out.i64(ref);
        if (clientRoots != null) show(ref);
    }

    public void image(int slot) {
        int at = out.length();
        heap.copyImage(slot, out);
        imageWritten(at);
    }

    /** An image has been written from here on, as if it were {@link #plain}. */
    public void imageWritten(int at) {
        if (clientRoots == null) return;
        byte[] image = out.array();
        int count = ObjectLayout.refs(Bytes.i64(image, at));
        if (count > FEW_REFS
                || shownCount + FEW_REFS > shown.length
                || at + ObjectLayout.refOffset(FEW_REFS) > image.length) {
            for (int field = 0; field < count; field++) show(Bytes.i64(image, at + ObjectLayout.refOffset(field)));
            return;
        }
        // A loop that ended with the references would be mispredicted for nearly every object.
        for (int field = 0; field < FEW_REFS; field++)
            shown[shownCount + field] = Bytes.i64(image, at + ObjectLayout.refOffset(field));
        shownCount += count;
    }

    public void blob(int slot, int blob) {
        int from = heap.blobOffset(slot, blob);
        int length = heap.blobOffset(slot, blob + 1) - from;
        heap.copy(slot, from, length, out.i32(length));
    }

    public void leased(int word, long mask) {
        RefWord.write(out, word, heap.generationOf(word), mask);
        if (clientRoots != null) clientRoots.addLeased(word, mask, number);
    }

    /** As {@link #checkSize} would after so many more, for a request that can't take back what it does. */
    public void checkRoomFor(int bytes) {
        int at = out.reserve(bytes);
        checkSize();
        out.truncate(at);
    }
}
