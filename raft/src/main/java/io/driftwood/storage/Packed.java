package io.driftwood.storage;

import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Arrays;

/**
 * An entry or a chunk as it is stored and sent: as the {@link Packer} made it, if that is shorter, and otherwise as it is. A flyweight,
 * over bytes that are lent.
 *
 * <pre>in a frame: unpacked length i32 | stored length i32 | stored bytes</pre>
 */
public final class Packed {
    private byte[] array = {};
    private int offset;
    private int storedBytes;
    private int unpackedBytes;

    public Packed wrap(byte[] array, int offset, int storedBytes, int unpackedBytes) {
        this.array = array;
        this.offset = offset;
        this.storedBytes = storedBytes;
        this.unpackedBytes = unpackedBytes;
        return this;
    }

    public Packed wrap(Packed other) {
        return wrap(other.array, other.offset, other.storedBytes, other.unpackedBytes);
    }

    /** For bytes that are left as they are. */
    public Packed plain(byte[] bytes, int from, int length) {
        return wrap(bytes, from, length, length);
    }

    public Packed read(Reader in) {
        int unpacked = in.i32();
        int stored = in.count(1);
        return wrap(in.array(), in.skip(stored), stored, unpacked).check();
    }

    /**
     * Comes before a peer's bytes are stored. An entry that could not be unpacked would otherwise stop the member at every start.
     *
     * @throws MalformedException unless it can be unpacked
     */
    public Packed check() {
        if (storedBytes > unpackedBytes) throw new MalformedException("packed bytes are longer than unpacked");
        if (!isPlain()) Packer.check(this);
        return this;
    }

    public void write(Writer out) {
        out.i32(unpackedBytes).i32(storedBytes).raw(array, offset, storedBytes);
    }

    public boolean isPlain() {
        return storedBytes == unpackedBytes;
    }

    public byte[] array() {
        return array;
    }

    public int offset() {
        return offset;
    }

    public int storedBytes() {
        return storedBytes;
    }

    public int unpackedBytes() {
        return unpackedBytes;
    }

    public byte[] copyOfStored() {
        return Arrays.copyOfRange(array, offset, offset + storedBytes);
    }
}
