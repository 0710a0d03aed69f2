package io.driftwood.wire.message;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Arrays;

/**
 * References that the source's trace has reached on another shard (G4): {@code source:u16 cycle:i64 token:i64 hops:u8
 * refs:i64[]}. A cycle sends millions, so this is a flyweight, and a frame is built in place as they are found.
 *
 * <p>A PACKED_MARK says the same in about two fifths of the bytes. After {@code hops} it has {@code count:u16 slotBits:u8
 * generationBits:u8}, then each slot and generation in so many bits, with the generation lowest, and then 7 bytes of padding.
 */
public final class ShardMarkMessage {
    public static final int PACKED_SINCE_PROTOCOL = 12;

    private static final int SLOT_BITS = Integer.numberOfTrailingZeros(Refs.MAX_SLOTS);

    /** So that every reference can be read and written as a whole word. */
    private static final int PADDING = Long.BYTES - 1;

    private static final int COUNT_AT = 22;
    private static final int REFS_AT = COUNT_AT + 4;

    private int source;
    private long cycle;
    private long token;
    private int hops;
    private long[] refs = {};
    private int count;

    public static Writer begin(Writer frame, int destination, int source, long cycle, long token, int hops) {
        return frame.begin(MessageType.SHARD_MARK, destination)
                .u16(source)
                .i64(cycle)
                .i64(token)
                .u8(hops)
                .i32(0);
    }

    public static void add(Writer frame, long ref) {
        frame.i64(ref);
    }

    public static void end(Writer frame) {
        Bytes.putI32(frame.array(), COUNT_AT, (frame.length() - REFS_AT) / Long.BYTES);
    }

    /** In place of {@link #end}. All its references must be of its destination. */
    public static void endPacked(Writer frame) {
        int count = (frame.length() - REFS_AT) / Long.BYTES;
        frame.reserve(PADDING);
        byte[] bytes = frame.array();
        long all = 0;
        for (int i = 0; i < count; i++) all |= Bytes.i64(bytes, REFS_AT + Long.BYTES * i);
        int slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(Refs.slot(all) | 1);
        int generationBits = Integer.SIZE - Integer.numberOfLeadingZeros(Refs.generation(all));
        int width = slotBits + generationBits;
        long unwritten = 0;
        // No word is written beyond the one that has just been read.
        for (int i = 0, bit = 0; i < count; i++, bit += width) {
            long ref = Bytes.i64(bytes, REFS_AT + Long.BYTES * i);
            unwritten |= (((long) Refs.slot(ref) << generationBits) | Refs.generation(ref)) << (bit & 7);
            Bytes.putI64(bytes, REFS_AT + (bit >>> 3), unwritten);
            unwritten >>>= ((bit & 7) + width) & ~7;
        }
        int end = REFS_AT + (count * width + 7) / 8;
        Arrays.fill(bytes, end, end + PADDING, (byte) 0);
        bytes[0] = (byte) MessageType.PACKED_MARK.code();
        frame.truncate(COUNT_AT).u16(count).u8(slotBits).u8(generationBits).truncate(end + PADDING);
    }

    /** @param type SHARD_MARK or PACKED_MARK */
    public ShardMarkMessage read(MessageType type, int destination, Reader in) {
        source = in.u16();
        cycle = in.i64();
        token = in.i64();
        hops = in.u8();
        boolean isPacked = type == MessageType.PACKED_MARK;
        count = isPacked ? in.u16() : in.count(Long.BYTES);
        if (count > MessageType.MAX_REFS) throw new MalformedException("too many marks in one frame");
        if (count > refs.length) refs = new long[count];
        if (isPacked) unpack(destination, in);
        else for (int i = 0; i < count; i++) refs[i] = in.i64();
        return this;
    }

    private void unpack(int destination, Reader in) {
        int slotBits = in.u8();
        int generationBits = in.u8();
        if (slotBits < 1 || slotBits > SLOT_BITS || generationBits > Refs.GENERATION_BITS)
            throw new MalformedException("no reference has that many bits");
        int width = slotBits + generationBits;
        int at = in.skip((count * width + 7) / 8 + PADDING);
        byte[] bytes = in.array();
        for (int i = 0, bit = 0; i < count; i++, bit += width) {
            long packed = (Bytes.i64(bytes, at + (bit >>> 3)) >>> (bit & 7)) & ((1L << width) - 1);
            refs[i] =
                    Refs.of(destination, (int) (packed >>> generationBits), (int) packed & ((1 << generationBits) - 1));
        }
    }

    public int source() {
        return source;
    }

    public long cycle() {
        return cycle;
    }

    /** It comes back in the acknowledgement. */
    public long token() {
        return token;
    }

    /** How many times in a row the mark has gone on to a shard that had nothing else to trace (G12), up to 255. */
    public int hops() {
        return hops;
    }

    /** Only the first {@link #count} are this frame's, and only until the next is read. */
    public long[] refs() {
        return refs;
    }

    public int count() {
        return count;
    }
}
