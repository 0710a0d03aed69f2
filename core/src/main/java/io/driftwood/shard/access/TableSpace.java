package io.driftwood.shard.access;

import io.driftwood.wire.Outcome;
import java.util.function.ToLongFunction;

/**
 * M2: the room for the tables that each member of a shard keeps on its Java heap. The limit comes from the log, and a row counts for a
 * fixed number of bytes, so all members refuse the same requests. Those numbers are part of the protocol.
 *
 * <p>Only new work asks for room. Whatever ends a row, or loads one, goes on however full the tables are.
 */
public final class TableSpace {
    /** Until the log gives a limit. */
    public static final long UNLIMITED = Long.MAX_VALUE;

    /** A table has this part of the limit even if the others have taken it all, so that tickets can't stop transactions for a day. */
    private static final int OWN_PART = 16;

    /** Promise 15: one program, or one token, may have this part of a table's room. */
    private static final int HOLDERS_PART = 4;

    private static final Table[] TABLES = Table.values();

    public enum Table {
        LEASES("leased messages"),
        TICKETS("tickets"),
        PREPARED("prepared transactions"),
        CLAIMS("claims"),
        SESSIONS("programs"),
        MOVES("migrations"),
        OUTBOX("deliveries");

        private final String rows;

        Table(String rows) {
            this.rows = rows;
        }

        public RequestFailure full() {
            return new RequestFailure(Outcome.BUSY, "its share of its nodes' memory has no room for more " + rows);
        }
    }

    private final ToLongFunction<Table> bytesOf;
    private long limitBytes = UNLIMITED;

    public TableSpace(ToLongFunction<Table> bytesOf) {
        this.bytesOf = bytesOf;
    }

    public void setLimit(long bytes) {
        limitBytes = bytes;
    }

    public long usedBytes() {
        long sum = 0;
        for (Table table : TABLES) sum += bytesOf.applyAsLong(table);
        return sum;
    }

    /** How large a table may be, beside the others as they are now. */
    public long mostBytes(Table table) {
        if (limitBytes == UNLIMITED) return UNLIMITED;
        return Math.max(ownBytes(), limitBytes - (usedBytes() - bytesOf.applyAsLong(table)));
    }

    /** What each table can count on. */
    long ownBytes() {
        return limitBytes / OWN_PART;
    }

    /** An empty table takes any one row, since no wait would make more room for it. */
    public boolean hasRoom(Table table, long bytes) {
        return hasRoom(table, bytes, 0);
    }

    /** @param heldBytes what whoever asks has in the table already */
    public boolean hasRoom(Table table, long bytes, long heldBytes) {
        long usedBytes = bytesOf.applyAsLong(table);
        if (bytes == 0 || usedBytes == 0) return true;
        long mostBytes = mostBytes(table);
        return usedBytes + bytes <= mostBytes && heldBytes < mostBytes / HOLDERS_PART;
    }

    public void checkRoom(Table table, long bytes) {
        if (!hasRoom(table, bytes)) throw table.full();
    }
}
