package io.driftwood.storage;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.OptionalInt;
import java.util.zip.CRC32C;

/**
 * What all of a node's files have in common. Each begins with a stamp, whose layout never changes:
 *
 * <pre>magic i32 | version i32 | checksum of those i32</pre>
 *
 * The checksum tells another version's file, which must be left alone, from a corrupt one, which is repaired.
 */
public final class FileFormat {
    public static final int VERSION = 8;
    public static final int STAMP_BYTES = 12;

    /** No format has this version. So a file with its stamp keeps the nodes of every release off a directory. */
    public static final int BEING_CONVERTED = 0;

    private static final int MAGIC = 0x44575244; // "DRWD"

    private final CRC32C crc = new CRC32C();

    void putStamp(ByteBuffer buffer) {
        stamp(buffer, VERSION);
    }

    /** @param buffer little-endian */
    public static void putStamp(ByteBuffer buffer, int version) {
        new FileFormat().stamp(buffer, version);
    }

    private void stamp(ByteBuffer buffer, int version) {
        buffer.putInt(0, MAGIC).putInt(4, version).putInt(8, checksum(buffer, 0, 8, 0));
    }

    /** The version of the file that begins with these bytes, unless its stamp is missing or corrupt. */
    public static OptionalInt versionOf(byte[] start) {
        ByteBuffer buffer = ByteBuffer.wrap(start).order(ByteOrder.LITTLE_ENDIAN);
        return start.length >= STAMP_BYTES && new FileFormat().isSound(buffer)
                ? OptionalInt.of(buffer.getInt(4))
                : OptionalInt.empty();
    }

    private boolean isSound(ByteBuffer stamp) {
        return startsWithMagic(stamp, 0) && stamp.getInt(8) == checksum(stamp, 0, 8, 0);
    }

    /** @throws StorageException if the stamp is sound but is another version's */
    boolean hasStamp(ByteBuffer buffer, String file) {
        if (!isSound(buffer)) return false;
        if (buffer.getInt(4) != VERSION) throw refusal("the data directory's file " + file, buffer.getInt(4));
        return true;
    }

    /** What an operator is told of something that is in another version. */
    public static StorageException refusal(String what, int version) {
        String see = ". See docs/operating/upgrading.md";
        if (version == BEING_CONVERTED)
            return new StorageException(what + " is being converted: finish that with `driftwood convert`" + see);
        String remedy = version < VERSION
                ? "stop every node, and bring the cluster's data over with `driftwood convert`"
                : "run the release that wrote it";
        return new StorageException(
                "%s is in format %d, and this Driftwood reads format %d. Nothing has been changed: %s%s"
                        .formatted(what, version, VERSION, remedy, see));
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
