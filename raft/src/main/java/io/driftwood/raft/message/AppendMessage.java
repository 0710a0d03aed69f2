package io.driftwood.raft.message;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.log.EntryTag;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * AppendEntries, and with no entries a heartbeat. The entries follow to the end of the frame, each as {@code term:i32
 * tag:u8 length:i32 bytes}. A flyweight.
 */
public final class AppendMessage implements RaftMessageBody {
    public static final int MAX_ENTRIES = 512;

    /** Takes an entry whose bytes are lent for as long as the frame is. */
    public interface EntrySink {
        void accept(long index, int term, int tag, byte[] array, int offset, int length);
    }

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

    public static void writeEntry(Writer out, int term, int tag, Reader bytes) {
        out.i32(term).u8(tag).i32(bytes.remaining()).raw(bytes.array(), bytes.position(), bytes.remaining());
    }

    /** Reads and checks the rest of the frame. Act on none of it until this returns: a later entry may be malformed. */
    public void readEntries(Reader in, int leaderTerm, EntrySink sink) {
        int lastTerm = previousTerm;
        for (int count = 0; in.hasMore(); count++) {
            int term = in.i32();
            int tag = in.u8();
            int length = in.count(1);
            int offset = in.skip(length);
            if (term < lastTerm || count == MAX_ENTRIES)
                throw new MalformedException("an append is out of order or too long");
            if (length > RaftLog.MAX_ENTRY_BYTES) throw new MalformedException("no such entry");
            if (EntryTag.kind(tag) == EntryTag.CONFIGURATION)
                Configuration.read(new Reader().wrap(in.array(), offset, length));
            lastTerm = term;
            sink.accept(previousIndex + count + 1, term, tag, in.array(), offset, length);
        }
        if (previousIndex < 0 || lastTerm > leaderTerm) throw new MalformedException("an append is from nowhere");
    }

    /** The length of as many whole entries as fit in so many bytes, but of at least one. It leaves the reader as it is. */
    public static int prefixBytes(Reader entries, long maxBytes) {
        if (entries.remaining() <= maxBytes) return entries.remaining();
        Reader in = new Reader().wrap(entries.array(), entries.position(), entries.remaining());
        int bytes = 0;
        while (in.hasMore()) {
            in.skip(Integer.BYTES + Byte.BYTES);
            in.skip(in.count(1));
            int end = in.position() - entries.position();
            if (bytes > 0 && end > maxBytes) break;
            bytes = end;
        }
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
