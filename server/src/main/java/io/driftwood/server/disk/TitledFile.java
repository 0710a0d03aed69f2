package io.driftwood.server.disk;

import io.driftwood.storage.FileFormat;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * A small file that an operator keeps, or carries between machines. It says what it is, and shows whether it is whole.
 *
 * @param title empty if it is not whole
 */
public record TitledFile(String title, Reader body) {
    /** Ends the title of a plan. That has a map, whose layout depends on the protocol, so no other release may take it for its own. */
    public static final String OF_THIS_RELEASE = FileFormat.VERSION + " with protocol " + VersionRange.SPOKEN.newest();

    public static void write(Path file, String title, Consumer<Writer> body) throws IOException {
        Writer out = new Writer().string(title);
        body.accept(out);
        DurableFiles.write(file, out.i32(checksum(out.array(), out.length())).toArray());
    }

    public static TitledFile read(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int length = bytes.length - Integer.BYTES;
        Reader in = new Reader().wrap(bytes, 0, Math.max(length, 0));
        return new TitledFile(length > 0 && Bytes.i32(bytes, length) == checksum(bytes, length) ? in.string() : "", in);
    }

    private static int checksum(byte[] bytes, int length) {
        var crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
