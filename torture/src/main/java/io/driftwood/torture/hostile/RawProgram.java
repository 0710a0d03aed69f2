package io.driftwood.torture.hostile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;

/** A program that has joined, and then does none of its duties: it never renews, reports, resolves or leaves. */
final class RawProgram {
    static final int READ = 0;
    static final int WRITE = 1;
    static final int WATCH = 9;
    static final int JOIN = 13;
    private static final int REPLY = 2;
    private static final int REDIRECT = 3;
    private static final int EXPIRED = 4;
    private static final int JOINED = 14;
    private static final int JOIN_REFUSED = 32;
    private static final int REPLY_HEADER_BYTES = 49;

    /** Longer than an attack and the checks that follow it. */
    private static final long LEASE_MS = 30_000;

    private final int id;
    private final long key;
    private long number;
    private long lastWrite;
    private long previousWrite;

    private RawProgram(int id, long key) {
        this.id = id;
        this.key = key;
    }

    static RawProgram join(RawConnection coordinator) throws IOException {
        long nonce = ThreadLocalRandom.current().nextLong();
        coordinator.send(
                new RawBytes().u8(JOIN).u16(0).i64(nonce).string("hostile").i64(LEASE_MS));
        ByteBuffer joined = await(coordinator, JOINED);
        if (joined.getLong() != nonce) throw new IllegalStateException("the answer to a JOIN was misread");
        return new RawProgram(joined.getInt(), joined.getLong());
    }

    RawBytes begin(int type, int group) {
        return new RawBytes().u8(type).u16(group).i32(id).i64(key);
    }

    /** @param requests each after its length */
    void write(RawConnection leader, int shard, byte[] requests) throws IOException {
        previousWrite = lastWrite;
        lastWrite = ++number;
        writeAgain(leader, shard, requests);
    }

    void writeAgain(RawConnection leader, int shard, byte[] requests) throws IOException {
        leader.send(begin(WRITE, shard).i64(lastWrite).i64(0).i64(previousWrite), requests);
    }

    void read(RawConnection leader, int shard, byte[] requests) throws IOException {
        leader.send(begin(READ, shard).i64(++number).i64(0), requests);
    }

    /** From the outcome of its first request. */
    ByteBuffer awaitReply(RawConnection leader) throws IOException {
        ByteBuffer reply = await(leader, REPLY);
        long answered = reply.getLong();
        if (answered < 1 || answered > number) throw new IllegalStateException("a reply was misread");
        return reply;
    }

    /** What follows the frame's type, its group, and a reply's header. */
    private static ByteBuffer await(RawConnection connection, int wanted) throws IOException {
        while (true) {
            ByteBuffer frame = connection.receive();
            int type = frame.get();
            if (type == wanted)
                return frame.position(Byte.BYTES + Short.BYTES + (type == REPLY ? REPLY_HEADER_BYTES : 0));
            if (type == REDIRECT || type == EXPIRED || type == JOIN_REFUSED) throw new IOException("turned away");
        }
    }
}
