package io.driftwood.server.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.driftwood.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A list of a data directory's files, which a node leaves in it as it stops, and takes away as it starts. So a copy that
 * has one was made while the node was stopped, and shows whether files have been lost or added since. It also names the
 * very file that it was written to, which no copy is.
 *
 * <pre>origin, and then a line for each file: name bytes</pre>
 */
public record Seal(String origin, SortedMap<String, Long> sizes) {
    public static final String FILE = "stopped";

    /** What the seal of a copy is renamed to, until the node has found that it may run on it (F5). */
    static final String COPIED_FILE = "copied";

    /** Left in a copy that lacked something when a node was first started on it, which a later seal would hide. */
    private static final String INCOMPLETE_FILE = "incomplete";

    /** The origin of a directory that {@code restore} has made, which is meant to be carried to its machine. */
    private static final String RESTORED = "restored";

    private static final String DRAFT_FILE = "stopping";
    private static final String END = "end";

    /** Whether a file is of the log, the checkpoints or the records, rather than about them or none of the node's. */
    static boolean covers(String file) {
        return file.startsWith("log-") || file.startsWith("checkpoint-") || file.startsWith("record-");
    }

    static boolean isOwn(String file) {
        return file.equals(FILE) || file.equals(COPIED_FILE) || file.equals(DRAFT_FILE) || file.equals(INCOMPLETE_FILE);
    }

    /** The files that a seal would list. */
    public static SortedMap<String, Long> measure(Path directory) throws IOException {
        SortedMap<String, Long> sizes = new TreeMap<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                String name = file.getFileName().toString();
                if (covers(name)) sizes.put(name, Files.size(file));
            }
        }
        return sizes;
    }

    /** Null if there is none, or it is damaged. */
    public static @Nullable Seal read(Path directory) throws IOException {
        List<String> lines;
        try {
            lines = Files.readAllLines(directory.resolve(FILE), ISO_8859_1);
        } catch (NoSuchFileException e) {
            return null;
        }
        if (lines.size() < 2) return null;
        List<String> body = lines.subList(0, lines.size() - 1);
        if (!lines.getLast().equals(lastLine(body))) return null;
        SortedMap<String, Long> sizes = new TreeMap<>();
        for (String line : body.subList(1, body.size())) {
            int space = line.lastIndexOf(' ');
            sizes.put(line.substring(0, space), Long.parseLong(line.substring(space + 1)));
        }
        return new Seal(lines.getFirst(), sizes);
    }

    private static String lastLine(List<String> body) {
        return END + " " + body.hashCode();
    }

    /** For a node that has stopped, and still has the lock. */
    static void write(Path directory) throws IOException {
        write(directory, false);
    }

    public static void writeRestored(Path directory) throws IOException {
        write(directory, true);
    }

    private static void write(Path directory, boolean restored) throws IOException {
        Path draft = directory.resolve(DRAFT_FILE);
        Files.deleteIfExists(draft);
        try (FileChannel out = FileChannel.open(draft, Set.of(WRITE, CREATE_NEW), OwnerOnly.FILE)) {
            Stream<String> files =
                    measure(directory).entrySet().stream().map(file -> file.getKey() + " " + file.getValue());
            List<String> body = Stream.concat(Stream.of(restored ? RESTORED : originOf(draft)), files)
                    .toList();
            var text = ByteBuffer.wrap((String.join("\n", body) + "\n" + lastLine(body) + "\n").getBytes(ISO_8859_1));
            while (text.hasRemaining()) out.write(text);
            out.force(true);
        }
        Files.move(draft, directory.resolve(FILE), ATOMIC_MOVE);
        DurableFiles.sync(directory);
    }

    /** Its inode's number, and when that was made, since numbers are used again. */
    private static String originOf(Path file) throws IOException {
        Map<String, Object> facts = Files.readAttributes(file, "unix:ino,creationTime");
        return facts.get("ino") + " " + facts.get("creationTime");
    }

    private boolean isOriginal(Path directory) throws IOException {
        Path file = directory.resolve(FILE);
        if (!origin.startsWith(Files.getAttribute(file, "unix:ino") + " ")) return false;
        // Where a file system keeps no time of birth, Java gives that of the last change, which writing the seal has
        // moved.
        return origin.equals(originOf(file)) || !keepsBirths(directory);
    }

    private static boolean keepsBirths(Path directory) throws IOException {
        Map<String, Object> facts = Files.readAttributes(directory, "creationTime,lastModifiedTime");
        return !Objects.equals(facts.get("creationTime"), facts.get("lastModifiedTime"));
    }

    /** F5: whether a stopped node's directory was put back from a copy, and has not been accepted since. */
    public static boolean isCopy(Path directory) throws IOException {
        Seal seal = read(directory);
        return (seal != null && seal.showsCopy(directory)) || FileChecks.exists(directory.resolve(COPIED_FILE));
    }

    private boolean showsCopy(Path directory) throws IOException {
        return !origin.equals(RESTORED) && !isOriginal(directory);
    }

    /** Whether it is a copy that was incomplete, and has not been accepted as an old disk since. */
    public static boolean wasIncomplete(Path directory) throws IOException {
        return FileChecks.exists(directory.resolve(INCOMPLETE_FILE));
    }

    /** F5. Its logs now say for themselves that they are not whole. */
    static void accept(Path directory) throws IOException {
        Files.deleteIfExists(directory.resolve(INCOMPLETE_FILE));
        Files.deleteIfExists(directory.resolve(COPIED_FILE));
    }

    /** How a directory with these files differs from this list, or null. */
    public @Nullable String difference(SortedMap<String, Long> found) {
        String stranger = stranger(found);
        if (stranger != null) return stranger;
        for (var file : sizes.entrySet()) {
            Long bytes = found.get(file.getKey());
            if (bytes == null) return "it lacks " + file.getKey();
            if (!bytes.equals(file.getValue()))
                return "its " + file.getKey() + " has " + bytes + " bytes, not " + file.getValue();
        }
        return null;
    }

    private @Nullable String stranger(SortedMap<String, Long> found) {
        for (String file : found.keySet()) {
            if (!sizes.containsKey(file)) return "it has " + file + ", which is from another time";
        }
        return null;
    }

    /**
     * For a node that starts. Returns whether there was one.
     *
     * @throws StorageException if the directory is a copy that was put over other files, or part of a restored one
     */
    static boolean takeAway(Path directory) throws IOException {
        Path file = directory.resolve(FILE);
        Seal seal = read(directory);
        boolean isRestored = seal != null && seal.origin.equals(RESTORED);
        boolean isCopy = seal != null && seal.showsCopy(directory);
        if (seal != null && (isRestored || isCopy)) {
            // The log is replayed from the newest segment that is there. What an old disk lacks is repaired, as for
            // any.
            String wrong = isRestored ? seal.difference(measure(directory)) : seal.stranger(measure(directory));
            if (wrong != null)
                throw new StorageException("the data directory " + directory + " is not as it was when it was "
                        + (isRestored ? "restored: " : "copied: ") + wrong
                        + ". Empty it before you put anything into it."
                        + " A whole cluster's backup needs `driftwood restore`");
        }
        if (seal != null && isCopy && seal.difference(measure(directory)) != null) {
            Files.write(directory.resolve(INCOMPLETE_FILE), new byte[0]);
            DurableFiles.sync(directory);
        }
        // An operator who removes the copy's seal says that this is the node's latest data.
        if (!isCopy && !FileChecks.exists(directory.resolve(COPIED_FILE))) accept(directory);
        if (isCopy) Files.move(file, directory.resolve(COPIED_FILE), ATOMIC_MOVE);
        else Files.deleteIfExists(file);
        if (isRestored) accept(directory);
        return seal != null;
    }
}
