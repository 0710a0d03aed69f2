package io.driftwood.raft.message;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.log.EntryTag;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.storage.Packed;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * AppendEntries, and with no entries a heartbeat. The entries follow to the end of the frame, each as {@code term:i32
 * tag:u8} and a {@link Packed}. A flyweight.
 */
public final class AppendMessage implements RaftMessageBody {
    public static final int MAX_ENTRIES = 512;

    /** What an entry counts for beside its bytes, when room is reckoned. */
    private static final int ENTRY_HEADER_BYTES = 9;

    /** Takes an entry whose bytes are lent for as long as the frame is. */
    public interface EntrySink {
        void accept(long index, int term, int tag, Packed entry);
    }

    private final Packed entry = new Packed();
    private long previousIndex;
    private int previousTerm;
    private long commitIndex;
    private long attempt;
    private boolean wantsAck;

    public AppendMessage set(long previousIndex, int previousTerm, long commitIndex, long attempt, boolean wantsAck) {
        this.previousIndex = previousIndex;
        this.previousTerm = previousTerm;
        this.commitIndex = commitIndex;
        this.attempt = attempt;
        this.wantsAck = wantsAck;
        return this;
    }

    public AppendMessage read(Reader in) {
        return set(in.i64(), in.i32(), in.i64(), in.i64(), in.bool());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.APPEND;
    }

    @Override
    public void write(Writer out) {
        out.i64(previousIndex).i32(previousTerm).i64(commitIndex).i64(attempt).bool(wantsAck);
    }

    public static void writeEntry(Writer out, int term, int tag, Packed entry) {
        entry.write(out.i32(term).u8(tag));
    }

    /** Reads and checks the rest of the frame. Act on none of it until this returns: a later entry may be malformed. */
    public void readEntries(Reader in, int leaderTerm, EntrySink sink) {
        int lastTerm = previousTerm;
        for (int count = 0; in.hasMore(); count++) {
            int term = in.i32();
            int tag = in.u8();
            entry.read(in);
            if (term < lastTerm || count == MAX_ENTRIES)
                throw new MalformedException("an append is out of order or too long");
            if (entry.unpackedBytes() > RaftLog.MAX_ENTRY_BYTES) throw new MalformedException("no such entry");
            if (EntryTag.kind(tag) != EntryTag.COMMAND && !entry.isPlain())
                throw new MalformedException("only a command may be packed");
            if (EntryTag.kind(tag) == EntryTag.CONFIGURATION)
                Configuration.read(new Reader().wrap(in.array(), entry.offset(), entry.storedBytes()));
            lastTerm = term;
            sink.accept(previousIndex + count + 1, term, tag, entry);
        }
        if (previousIndex < 0 || lastTerm > leaderTerm) throw new MalformedException("an append is from nowhere");
    }

    /**
     * Takes as many whole entries as fit in so many unpacked bytes, but at least one, and returns their unpacked bytes.
     *
     * @param prefix is made to hold them
     */
    public static long takePrefix(Reader entries, long maxBytes, Reader prefix) {
        int start = entries.position();
        int end = start;
        long bytes = 0;
        while (entries.hasMore()) {
            entries.skip(Integer.BYTES + Byte.BYTES);
            long next = bytes + ENTRY_HEADER_BYTES + Integer.toUnsignedLong(entries.i32());
            entries.skip(entries.count(1));
            if (end > start && next > maxBytes) break;
            bytes = next;
            end = entries.position();
        }
        prefix.wrap(entries.array(), start, end - start);
        return bytes;
    }

    public long previousIndex() {
        return previousIndex;
    }

    public int previousTerm() {
        return previousTerm;
    }

    public long commitIndex() {
        return commitIndex;
    }

    /** Comes back in a rejection, so that the leader can tell those of a pipeline that it has already given up. */
    public long attempt() {
        return attempt;
    }

    /** An idle follower is asked to answer only now and then. A rejection is always sent. */
    public boolean wantsAck() {
        return wantsAck;
    }
}
