package io.driftwood.wire;

/**
 * Up to 64 references of one shard that share a generation.
 *
 * @param word stands for the 64 slots from {@code 64 * word}
 * @param mask which of those slots are meant, with the lowest slot in the lowest bit
 */
public record RefWord(int word, int generation, long mask) {
    public static final int BYTES = 16;

    public int count() {
        return Long.bitCount(mask);
    }

    /** The reference for one bit of the mask. */
    public long ref(int shard, int bit) {
        return Refs.of(shard, 64 * word + bit, generation);
    }

    /** {@code word:i32 generation:i32 mask:i64} */
    public void write(Writer out) {
        write(out, word, generation, mask);
    }

    public static void write(Writer out, int word, int generation, long mask) {
        out.i32(word).i32(generation).i64(mask);
    }

    public static RefWord read(Reader in) {
        RefWord read = new RefWord(in.i32(), in.i32(), in.i64());
        if (read.word < 0 || read.word >= Refs.MAX_SLOTS / 64 || read.generation >>> Refs.GENERATION_BITS != 0)
            throw new MalformedException("no reference has word " + read.word + " and generation " + read.generation);
        return read;
    }
}
