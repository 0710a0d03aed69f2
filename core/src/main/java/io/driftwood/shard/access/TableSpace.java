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

    /**
     * One transaction can be far larger than that. So the one that takes its table past its own part may pass the limit, by this part of
     * it. That is as much as one program's leases and its token's tickets can take.
     */
    private static final int OVERDRAFT_PART = 2;

    /** Promise 15: one program, or one token, may have this part of a table's room. */
    private static final int HOLDERS_PART = 4;

    /** An empty table takes a row of up to so much, however low the limit is. */
    private static final int MAX_FIRST_ROW_BYTES = 1 << 20;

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
        long ownBytes = limitBytes / OWN_PART;
        long tableBytes = bytesOf.applyAsLong(table);
        long overdraftBytes = table == Table.PREPARED && tableBytes < ownBytes ? limitBytes / OVERDRAFT_PART : 0;
        return Math.max(ownBytes, limitBytes + overdraftBytes - (usedBytes() - tableBytes));
    }

    public boolean hasRoom(Table table, long bytes) {
        return hasRoom(table, bytes, 0);
    }

    /** @param heldBytes what whoever asks has in the table already */
    public boolean hasRoom(Table table, long bytes, long heldBytes) {
        long usedBytes = bytesOf.applyAsLong(table);
        if (bytes == 0 || (usedBytes == 0 && bytes <= MAX_FIRST_ROW_BYTES)) return true;
        long mostBytes = mostBytes(table);
        return usedBytes + bytes <= mostBytes && heldBytes < mostBytes / HOLDERS_PART;
    }

    public void checkRoom(Table table, long bytes) {
        if (!hasRoom(table, bytes)) throw table.full();
    }
}
