package io.driftwood.torture.hostile;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/** A TLS hello of 16 KB that names 4,040 authorities, each of which becomes an object in the node's JVM. */
final class GreedyHello {
    private static final int EMPTY_NAMES = 4_040;

    private GreedyHello() {}

    /** @param authority the name of the node's own, which its certificate shows to anyone */
    static byte[] naming(byte[] authority) {
        byte[] names = vector(vector(authority), hex("00023000".repeat(EMPTY_NAMES)));
        byte[] extensions = vector(
                hex("002b0003020304"), // TLS 1.3
                hex("000a00040002001d"), // X25519
                hex("000d000400020403"), // ECDSA with P-256
                hex("003300260024001d002009" + "00".repeat(31)), // a key share
                hex("002f"),
                vector(names));
        byte[] hello = vector(hex("0303" + "00".repeat(33) + "000213010100"), extensions);
        return new RawBytes().raw(hex("160301")).raw(vector(hex("0100"), hello)).toArray();
    }

    /** After their length, which in TLS is big-endian. */
    private static byte[] vector(byte[]... parts) {
        RawBytes joined = new RawBytes();
        for (byte[] part : parts) joined.raw(part);
        byte[] body = joined.toArray();
        return ByteBuffer.allocate(Short.BYTES + body.length)
                .putShort((short) body.length)
                .put(body)
                .array();
    }

    private static byte[] hex(String digits) {
        return HexFormat.of().parseHex(digits);
    }
}
