package io.driftwood.wire;

/** A ticket's bytes are {@code cluster:i64 shard:u16 number:i64}: they name a pin on that shard (T2). */
public final class TicketLayout {
    public static final int BYTES = 18;

    private TicketLayout() {}

    public static byte[] of(long cluster, int shard, long number) {
        return new Writer(BYTES).i64(cluster).u16(shard).i64(number).toArray();
    }
}
