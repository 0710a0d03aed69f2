package io.driftwood.node.loops;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.platform.Loop;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Frames on their way from one loop to another, in order. Each method says which of the two may call it. */
final class FrameQueue<P extends FrameQueue.Party> {
    /** An array of this size, with its header, still fits in one of ZGC's small pages. */
    private static final int BATCH_BYTES = 255 << 10;

    private static final int MAX_SPARE_BATCHES = 4;
    /** Beside its bytes, a frame takes a length and two references. */
    private static final int FRAME_OVERHEAD_BYTES = 24;
    /** While the receiver has so many to read, frames gather in one, or a stalled loop would be left a batch for each. */
    private static final int MAX_SMALL_BATCHES = 32;

    /** Whom a frame is from or for. Only the sending loop calls it. */
    interface Party {
        /** So many more of its bytes are in the queue, or fewer. */
        void holds(int moreBytes);
    }

    interface Taker<P> {
        void take(P party, String token, Reader frame);
    }

    private final Loop receiver;
    private final Runnable onArrival;

    // The sender's.
    private final ArrayDeque<Batch> posted = new ArrayDeque<>();
    private final ArrayDeque<Batch> spare = new ArrayDeque<>();
    private @Nullable Batch open;
    private int heldBytes;

    // The receiver's.
    private final ArrayDeque<Batch> arrived = new ArrayDeque<>();
    private final Reader frame = new Reader();

    private final class Batch implements Runnable {
        final Writer bytes = new Writer(BATCH_BYTES / 64);
        final List<P> parties = new ArrayList<>();
        final List<String> tokens = new ArrayList<>();
        int[] lengths = new int[16];
        int taken;
        int takenBytes;
        /** The receiver's last word on it. A message in its place would wake the sender for nothing. */
        volatile boolean isRead;

        @Override
        public void run() {
            arrived.add(this);
            onArrival.run();
        }
    }

    /** @param onArrival run on the receiver, whenever there is more for it to {@link #take} */
    FrameQueue(Loop receiver, Runnable onArrival) {
        this.receiver = receiver;
        this.onArrival = onArrival;
    }

    /** For the sender, which must then write just so many bytes to what this returns. */
    Writer add(P party, String token, int length) {
        if (open != null && open.bytes.length() + length > BATCH_BYTES / 2) post(open);
        if (open == null) open = spare.isEmpty() ? new Batch() : spare.removeLast();
        int count = open.parties.size();
        if (count == open.lengths.length) open.lengths = Arrays.copyOf(open.lengths, 2 * count);
        open.lengths[count] = length;
        open.parties.add(party);
        open.tokens.add(token);
        party.holds(length);
        heldBytes += length + FRAME_OVERHEAD_BYTES;
        return open.bytes;
    }

    /** For the sender. False if frames are kept back because the receiver is behind, so that it must be called again. */
    boolean flush() {
        reclaim();
        if (open != null && posted.size() < MAX_SMALL_BATCHES) post(open);
        return open == null;
    }

    private void post(Batch batch) {
        open = null;
        posted.add(batch);
        receiver.post(batch);
    }

    /** For the sender: stops counting what has been read. */
    void reclaim() {
        while (!posted.isEmpty() && posted.getFirst().isRead) {
            Batch batch = posted.remove();
            for (int i = 0; i < batch.parties.size(); i++) batch.parties.get(i).holds(-batch.lengths[i]);
            heldBytes -= batch.bytes.length() + batch.parties.size() * FRAME_OVERHEAD_BYTES;
            if (spare.size() == MAX_SPARE_BATCHES || batch.bytes.array().length > BATCH_BYTES) continue;
            batch.bytes.truncate(0);
            batch.parties.clear();
            batch.tokens.clear();
            batch.taken = 0;
            batch.takenBytes = 0;
            batch.isRead = false;
            spare.add(batch);
        }
    }

    /** For the sender. */
    int heldBytes() {
        return heldBytes;
    }

    /** For the receiver. */
    boolean hasArrivals() {
        return !arrived.isEmpty();
    }

    /** For the receiver, if it {@link #hasArrivals}: lends the taker the next frame, and returns its length. */
    int take(Taker<P> taker) {
        Batch batch = arrived.getFirst();
        int place = batch.taken++;
        int length = batch.lengths[place];
        frame.wrap(batch.bytes.array(), batch.takenBytes, length);
        batch.takenBytes += length;
        taker.take(batch.parties.get(place), batch.tokens.get(place), frame);
        if (batch.taken == batch.parties.size()) {
            check(batch.takenBytes == batch.bytes.length(), "each frame is as long as its sender said");
            arrived.remove().isRead = true;
        }
        return length;
    }
}
