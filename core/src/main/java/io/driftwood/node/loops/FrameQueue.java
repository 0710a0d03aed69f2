package io.driftwood.node.loops;

import io.driftwood.platform.Loop;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Frames on their way from one loop to another, in order. Each method says which of the two may call it.
 *
 * <p>The sender fills chunks, and each of its messages says how far one has been filled. It writes only beyond that, and the receiver
 * reads only before it. So a batch takes no buffer of its own, however small it is.
 */
final class FrameQueue<P extends FrameQueue.Party> {
    /** An array of this size, with its header, still fits in one of ZGC's small pages. */
    private static final int CHUNK_BYTES = 255 << 10;

    private static final int CHUNK_FRAMES = 512;
    private static final int MAX_SPARE_CHUNKS = 8;
    /** Beside its bytes, a frame takes its place in a chunk, and perhaps a message. */
    private static final int FRAME_OVERHEAD_BYTES = 96;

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

    // The sender's. It is filling the last of those in use.
    private final ArrayDeque<Chunk> inUse = new ArrayDeque<>();
    private final ArrayDeque<Chunk> spare = new ArrayDeque<>();
    private int heldBytes;

    // The receiver's.
    private final ArrayDeque<Batch> arrived = new ArrayDeque<>();
    private final Reader frame = new Reader();

    private final class Place {
        @Nullable
        P party;

        String token = "";
        int offset;
        int length;
    }

    private final class Chunk {
        final Writer bytes;
        final List<Place> places =
                Stream.generate(Place::new).limit(CHUNK_FRAMES).toList();
        // The sender's counts of its frames.
        int added;
        int posted;
        int reclaimed;
        /** The receiver's count. A message in its place would wake the sender for nothing. */
        volatile int read;

        Chunk(int capacity) {
            bytes = new Writer(capacity);
        }

        boolean hasRoomFor(int length) {
            return added < CHUNK_FRAMES && length <= bytes.array().length - bytes.length();
        }

        int memoryBytes() {
            return bytes.array().length + CHUNK_FRAMES * FRAME_OVERHEAD_BYTES;
        }
    }

    /** Some of a chunk's frames. */
    private final class Batch implements Runnable {
        final Chunk chunk;
        final int end;
        int next;

        Batch(Chunk chunk) {
            this.chunk = chunk;
            next = chunk.posted;
            end = chunk.added;
        }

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
        if (inUse.isEmpty() || !inUse.getLast().hasRoomFor(length)) {
            flush();
            inUse.add(
                    spare.isEmpty() || length > CHUNK_BYTES
                            ? new Chunk(Math.max(length, CHUNK_BYTES))
                            : spare.removeLast());
            heldBytes += inUse.getLast().memoryBytes();
        }
        Chunk chunk = inUse.getLast();
        Place place = chunk.places.get(chunk.added++);
        place.party = party;
        place.token = token;
        place.offset = chunk.bytes.length();
        place.length = length;
        party.holds(length);
        return chunk.bytes;
    }

    /** For the sender: posts what has been added. */
    void flush() {
        reclaim();
        Chunk chunk = inUse.peekLast();
        if (chunk == null || chunk.posted == chunk.added) return;
        var batch = new Batch(chunk);
        chunk.posted = chunk.added;
        receiver.post(batch);
    }

    /** For the sender: stops counting what has been read. */
    void reclaim() {
        for (Chunk chunk; (chunk = inUse.peek()) != null; ) {
            for (int read = chunk.read; chunk.reclaimed < read; chunk.reclaimed++) {
                Place place = chunk.places.get(chunk.reclaimed);
                Objects.requireNonNull(place.party).holds(-place.length);
            }
            boolean isUsual = chunk.bytes.array().length == CHUNK_BYTES;
            if (chunk.reclaimed < chunk.added || (isUsual && inUse.size() == 1)) return;
            heldBytes -= inUse.remove().memoryBytes();
            if (!isUsual || spare.size() == MAX_SPARE_CHUNKS) continue;
            chunk.bytes.truncate(0);
            chunk.added = 0;
            chunk.posted = 0;
            chunk.reclaimed = 0;
            chunk.read = 0;
            spare.add(chunk);
        }
    }

    /** For the sender: the memory of the chunks that are in use. */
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
        Place place = batch.chunk.places.get(batch.next++);
        int length = place.length;
        taker.take(
                Objects.requireNonNull(place.party),
                place.token,
                frame.wrap(batch.chunk.bytes.array(), place.offset, length));
        if (batch.next == batch.end) arrived.remove().chunk.read = batch.end;
        return length;
    }
}
