package io.driftwood.wire;

/** Names one attempt to commit in two rounds. A program numbers its attempts from 1, and never uses a number twice. */
public record TransactionId(int program, long number) implements Comparable<TransactionId> {
    public static final int BYTES = 12;

    public static TransactionId read(Reader in) {
        return new TransactionId(in.i32(), in.i64());
    }

    public void write(Writer out) {
        out.i32(program).i64(number);
    }

    /** X5: its place in an order that all agree on, and that favours no program. */
    public long rank() {
        long mixed = (number ^ ((long) program << 40)) * 0x9E3779B97F4A7C15L;
        return (mixed ^ (mixed >>> 32)) * 0xBF58476D1CE4E5B9L;
    }

    @Override
    public int compareTo(TransactionId other) {
        return program != other.program ? Integer.compare(program, other.program) : Long.compare(number, other.number);
    }
}
