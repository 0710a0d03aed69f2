package io.driftwood.convert;

import io.driftwood.server.disk.DurableFiles;
import io.driftwood.storage.FileFormat;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** A file that an operator carries between machines. It says what it is, and shows whether it has arrived whole. */
enum CarriedFile {
    SURVEY("survey"),
    PLAN("plan");

    private final String noun;

    CarriedFile(String noun) {
        this.noun = noun;
    }

    private String title() {
        return "A " + noun + " for converting to Driftwood's format " + FileFormat.VERSION;
    }

    void write(Path file, Consumer<Writer> body) throws IOException {
        Writer out = new Writer().string(title());
        body.accept(out);
        DurableFiles.write(file, out.i32(checksum(out.array(), out.length())).toArray());
    }

    Reader read(Path file) throws IOException {
        if (!Files.isRegularFile(file)) throw new ConversionException("there is no file " + file);
        byte[] bytes = Files.readAllBytes(file);
        int length = bytes.length - Integer.BYTES;
        Reader in = new Reader().wrap(bytes, 0, Math.max(length, 0));
        if (length <= 0
                || Bytes.i32(bytes, length) != checksum(bytes, length)
                || !in.string().equals(title()))
            throw new ConversionException(file + " is not a whole " + noun + " that this build has made");
        return in;
    }

    private static int checksum(byte[] bytes, int length) {
        var crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
