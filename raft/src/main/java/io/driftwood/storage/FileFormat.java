package io.driftwood.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * What all of a node's files have in common. Each begins with a stamp, whose layout never changes:
 *
 * <pre>magic i32 | version i32 | checksum of those i32</pre>
 *
 * The checksum tells another version's file, which must be left alone, from a corrupt one, which is repaired.
 */
final class FileFormat {
    static final int VERSION = 8;
    static final int STAMP_BYTES = 12;

    private static final int MAGIC = 0x44575244; // "DRWD"

    private final CRC32C crc = new CRC32C();

    void putStamp(ByteBuffer buffer) {
        buffer.putInt(0, MAGIC).putInt(4, VERSION).putInt(8, checksum(buffer, 0, 8, 0));
    }

    /** @throws StorageException if the stamp is sound but is another version's */
    boolean hasStamp(ByteBuffer buffer, String file) {
        if (!startsWithMagic(buffer, 0) || buffer.getInt(8) != checksum(buffer, 0, 8, 0)) return false;
        int version = buffer.getInt(4);
        if (version == VERSION) return true;
        String remedy = version < VERSION
                ? "stop every node, and bring the cluster's data over with `driftwood convert`"
                : "run the release that wrote it";
        throw new StorageException(("the data directory's file %s is in format %d, and this Driftwood reads format %d."
                        + " Nothing has been changed: %s. See Upgrading in docs/operations.md")
                .formatted(file, version, VERSION, remedy));
    }

    static boolean startsWithMagic(ByteBuffer buffer, int at) {
        return buffer.getInt(at) == MAGIC;
    }

    /** CRC32C, masked so that the same bytes pass only under the same salt (S2). It moves the buffer's position. */
    int checksum(ByteBuffer buffer, int from, int length, long salt) {
        int limit = buffer.limit();
        crc.reset();
        crc.update(buffer.limit(from + length).position(from));
        buffer.limit(limit);
        return (int) crc.getValue() ^ mask(salt);
    }

    int checksum(byte[] bytes, int from, int length, long salt) {
        crc.reset();
        crc.update(bytes, from, length);
        return (int) crc.getValue() ^ mask(salt);
    }

    private static int mask(long salt) {
        long mixed = (salt ^ salt >>> 32) * 0x9E3779B97F4A7C15L;
        return (int) (mixed >>> 32);
    }

    static int roundUp(int bytes, int blockBytes) {
        return bytes + blockBytes - 1 & -blockBytes;
    }

    static void zero(ByteBuffer buffer, int from, int to) {
        int at = from;
        for (; at + 8 <= to; at += 8) buffer.putLong(at, 0);
        for (; at < to; at++) buffer.put(at, (byte) 0);
    }
}
