package io.driftwood.simulator.disk;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** A file's array, which can be kept compressed while nothing uses it. A thousand nodes write gigabytes of logs in each second. */
final class FileBytes {
    private byte @Nullable [] plain = {};

    /** Null if the array may have changed since it was compressed. */
    private byte @Nullable [] compressed;

    private boolean isInUse;

    byte[] toRead() {
        isInUse = true;
        if (plain != null) return plain;
        try (var in = new InflaterInputStream(new ByteArrayInputStream(Objects.requireNonNull(compressed)))) {
            plain = in.readAllBytes();
            return plain;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    byte[] toChange() {
        byte[] bytes = toRead();
        compressed = null;
        return bytes;
    }

    void set(byte[] bytes) {
        isInUse = true;
        plain = bytes;
        compressed = null;
    }

    /** Unless it has been used since the last call. Only the first so many bytes are kept. */
    void compressIfIdle(int length) {
        if (!isInUse && plain != null) {
            if (compressed == null) compressed = compress(plain, length);
            plain = null;
        }
        isInUse = false;
    }

    private static byte[] compress(byte[] bytes, int length) {
        var result = new ByteArrayOutputStream();
        try (var deflater = new Deflater(Deflater.BEST_SPEED);
                var out = new DeflaterOutputStream(result, deflater, 16 << 10)) {
            out.write(bytes, 0, length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return result.toByteArray();
    }
}
