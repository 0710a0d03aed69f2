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

    @Override
    public int compareTo(TransactionId other) {
        return program != other.program ? Integer.compare(program, other.program) : Long.compare(number, other.number);
    }
}
