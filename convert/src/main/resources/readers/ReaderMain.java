package io.driftwood.shard;

import io.driftwood.storage.StorageException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.OutputStream;
import java.nio.file.Path;

/**
 * {@code DIRECTORY BLOCK_BYTES [SHARD...]}. With no shards it writes the directory's survey to its output, and otherwise their
 * descriptions. If it exits with 3, the last line of its errors says why, in words for an operator.
 */
public final class ReaderMain {
    private static final int REFUSED = 3;

    public static void main(String[] arguments) throws Exception {
        OutputStream out = new FileOutputStream(FileDescriptor.out);
        System.setOut(System.err);
        try {
            var reader = new FormatReader(new ReadOnlyNode(Path.of(arguments[0]), Integer.parseInt(arguments[1])));
            if (arguments.length == 2) Description.writeFrame(reader.survey(), out);
            for (int i = 2; i < arguments.length; i++)
                reader.describe(Integer.parseInt(arguments[i]), new Description(out));
        } catch (ReadOnlyNode.Refusal | StorageException e) {
            System.err.println(e.getMessage());
            System.exit(REFUSED);
        }
    }
}
