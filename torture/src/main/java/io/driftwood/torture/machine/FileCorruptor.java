package io.driftwood.torture.machine;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Harms a stopped node's files as a bad disk might. It knows nothing of what is in them. */
final class FileCorruptor {
    private static final int BLOCK_BYTES = 4096;

    private FileCorruptor() {}

    /** Up to three files. Half the time it takes one of the newest, which are the likeliest to matter. */
    static List<String> inflict(Path directory, SplittableRandom random) {
        List<String> done = new ArrayList<>();
        try (Stream<Path> all = Files.walk(directory)) {
            List<Path> files = new ArrayList<>(all.filter(
                            file -> Files.isRegularFile(file) && file.toFile().length() > 0)
                    // It holds only room, so to damage it would test nothing.
                    .filter(file -> !file.endsWith("reserve"))
                    .sorted(Comparator.comparingLong(file -> -file.toFile().lastModified()))
                    .toList());
            for (int left = random.nextInt(1, 4); left > 0 && !files.isEmpty(); left--) {
                Path file =
                        files.remove(random.nextInt(random.nextBoolean() ? Math.min(3, files.size()) : files.size()));
                done.add(file.getFileName() + " " + harm(file, random));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return done;
    }

    private static String harm(Path path, SplittableRandom random) throws IOException {
        int kind = random.nextInt(4);
        if (kind == 0) {
            Files.delete(path);
            return "deleted";
        }
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            // Nearer the start than not, since a file may be longer than what has been written to it.
            long at = (long) (file.length() * Math.pow(random.nextDouble(), 3));
            if (kind == 1) {
                file.setLength(at);
                return "cut short at " + at;
            }
            if (kind == 2) {
                file.seek(at - at % BLOCK_BYTES);
                file.write(new byte[BLOCK_BYTES]);
                return "has a block of zeros at " + at;
            }
            file.seek(at);
            int old = file.read();
            file.seek(at);
            file.write(old ^ (1 << random.nextInt(Byte.SIZE)));
            return "has a bit flipped at " + at;
        }
    }
}
