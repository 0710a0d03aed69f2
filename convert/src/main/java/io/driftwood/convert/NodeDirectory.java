package io.driftwood.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.driftwood.node.SavedCluster;
import io.driftwood.server.disk.DirectoryFormat;
import io.driftwood.server.disk.DirectoryLock;
import io.driftwood.server.disk.DurableFiles;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.disk.FileTrees;
import io.driftwood.server.disk.ReadOnlyDisk;
import io.driftwood.server.disk.Seal;
import io.driftwood.storage.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's data directory, locked, on its way from one format to another. It may be a mount point, so all happens inside it.
 *
 * <pre>
 * record-unfinished-conversion.0   the guard. Its stamp is that of no format, so a node of any release refuses the directory
 * converting/                      the new files, while they are written
 * converted/                       the same, once they are all durable
 * format-N.partial/                the old files, while they are moved there
 * format-N/                        the same, once they all have been. It stays, until the operator deletes it
 * inventory-of-format-N            their names and sizes, since they may have no seal. A deletion of them leaves it
 * format-M.undoing/                the new files, while the operator goes back
 * format-M.undone/                 the same, once they have all been moved. The next time it is format-M.undone.2
 * </pre>
 *
 * Each step is one rename, and which of these exist says which step is next.
 */
final class NodeDirectory implements AutoCloseable {
    static final String GUARD = "record-unfinished-conversion.0";

    private static final int GUARD_BYTES = 4096;
    private static final int NUMBER_AT = 32;

    /** What the nodes of any release have kept, but for the lock. An operator's own files stay where they are. */
    private static final String NODES_FILE =
            "(log|checkpoint|record)-.*|reserve(@\\d+)?|stopped|stopping|copied|incomplete";

    final Path path;
    private final DirectoryLock lock;
    private final Consumer<String> changes;

    /** @param changes told of each change, once it is durable */
    NodeDirectory(Path path, Consumer<String> changes) throws IOException {
        this.path = path;
        this.changes = changes;
        lock = DirectoryLock.take(path);
    }

    /** That of the files which are in place, if they show one. */
    OptionalInt format() throws IOException {
        return DirectoryFormat.versions(path).stream()
                .mapToInt(version -> version)
                .filter(version -> version != FileFormat.BEING_CONVERTED)
                .min();
    }

    boolean isConverted() throws IOException {
        return guard().isEmpty() && format().equals(OptionalInt.of(FileFormat.VERSION));
    }

    /** Whether the old files may have begun to move, so that only {@link #switchOver} can go on. */
    boolean isSwitching(int format) throws IOException {
        return guard().isPresent() && (FileChecks.exists(partial(format)) || FileChecks.exists(kept(format)));
    }

    /** Whether a switch, or its undoing, has begun and not ended. */
    boolean isHalfway() throws IOException {
        return isSwitching(formerFormat()) || (guard().isPresent() && hasNewFiles());
    }

    /** Whether its node has been left out of a conversion, and has not started since. */
    boolean isEmptied() throws IOException {
        return guard().isEmpty() && nodesFiles(path).isEmpty();
    }

    boolean hasNewFiles() throws IOException {
        return DirectoryFormat.versions(path).contains(FileFormat.VERSION);
    }

    /** Whose the new files that are in place are, if anyone's. */
    @Nullable
    SavedCluster owner() throws IOException {
        var files = Seal.measure(path);
        files.remove(GUARD);
        return SavedCluster.on(new ReadOnlyDisk(path, files));
    }

    /** Whether old files have been put aside, and show no sign that any has been deleted. */
    boolean keepsOldFiles() throws IOException {
        Path kept = kept(formerFormat());
        if (!FileChecks.exists(kept) || DirectoryFormat.versions(kept).isEmpty()) return false;
        // An earlier build's conversion has left none.
        Path inventory = inventory(formerFormat());
        if (FileChecks.exists(inventory) && !Arrays.equals(Files.readAllBytes(inventory), inventoryOf(kept)))
            return false;
        Seal seal = Seal.read(kept);
        return seal == null || seal.difference(Seal.measure(kept)) == null;
    }

    /** Whether old files have been put aside, and some are gone, or nothing would show it if they were. */
    boolean mayLackOldFiles() throws IOException {
        int format = formerFormat();
        if (!FileChecks.exists(kept(format))) return false;
        return !keepsOldFiles() || (!FileChecks.exists(inventory(format)) && Seal.read(kept(format)) == null);
    }

    private static byte[] inventoryOf(Path directory) throws IOException {
        var lines = new StringBuilder();
        Seal.measure(directory).forEach((file, bytes) -> lines.append(file + " " + bytes + "\n"));
        return lines.toString().getBytes(UTF_8);
    }

    /** That of the files which have been put aside, or 0. */
    private int formerFormat() throws IOException {
        int format = FileFormat.VERSION - 1;
        while (format > 0 && !FileChecks.exists(kept(format)) && !FileChecks.exists(partial(format))) format--;
        return format;
    }

    OptionalLong guard() throws IOException {
        if (!FileChecks.exists(path.resolve(GUARD))) return OptionalLong.empty();
        return OptionalLong.of(
                ByteBuffer.wrap(Files.readAllBytes(path.resolve(GUARD))).getLong(NUMBER_AT));
    }

    /** From now on no node runs here. */
    void putGuard(int format, long number) throws IOException {
        if (guard().equals(OptionalLong.of(number))) return;
        checkHasNoKeptFiles(format);
        writeGuard(number);
    }

    private void writeGuard(long number) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(GUARD_BYTES);
        FileFormat.putStamp(bytes.duplicate().order(ByteOrder.LITTLE_ENDIAN), FileFormat.BEING_CONVERTED);
        // Under a name that no node takes for a record, until it is whole.
        Path draft = path.resolve("guard");
        DurableFiles.write(draft, bytes.putLong(NUMBER_AT, number).array());
        move(draft, path.resolve(GUARD));
    }

    /** They would be taken for the sign of a switch that has begun. An operator who has gone back leaves them empty. */
    void checkHasNoKeptFiles(int format) throws IOException {
        for (Path place : List.of(partial(format), kept(format))) {
            if (FileChecks.exists(place) && !nodesFiles(place).isEmpty())
                throw new ConversionException(place + " has the files of an earlier conversion. Move them away first");
            DurableFiles.delete(place);
        }
    }

    /** An empty place for the new files. Whatever an earlier attempt has written may be of another plan. */
    Path beginNewFiles() throws IOException {
        FileTrees.delete(path.resolve("converted"));
        FileTrees.delete(path.resolve("converting"));
        return path.resolve("converting");
    }

    void endNewFiles() throws IOException {
        DurableFiles.syncTree(path.resolve("converting"));
        move(path.resolve("converting"), path.resolve("converted"));
    }

    /** Puts the old files aside, and any new ones in their place. It goes on from wherever an earlier call got to. */
    void switchOver(int format) throws IOException {
        if (!FileChecks.exists(kept(format))) {
            DurableFiles.createDirectories(partial(format));
            for (Path file : nodesFiles(path)) move(file, partial(format).resolve(file.getFileName()));
            DurableFiles.write(inventory(format), inventoryOf(partial(format)));
            changes.accept("wrote " + inventory(format));
            move(partial(format), kept(format));
        }
        Path converted = path.resolve("converted");
        if (FileChecks.exists(converted)) {
            for (Path file : nodesFiles(converted)) move(file, path.resolve(file.getFileName()));
            FileTrees.delete(converted);
        }
        removeGuard();
    }

    private void removeGuard() throws IOException {
        DurableFiles.delete(path.resolve(GUARD));
        changes.accept("deleted " + path.resolve(GUARD));
    }

    /** An operator may have copied the old files back. */
    void checkHasOnePast() throws IOException {
        int format = formerFormat();
        if (FileChecks.exists(kept(format))
                && !nodesFiles(kept(format)).isEmpty()
                && DirectoryFormat.versions(path).contains(format))
            throw new ConversionException("both " + path + " and " + kept(format) + " have files of format " + format);
    }

    /**
     * Puts any old files back, from wherever a conversion or an earlier call got to, and the new ones aside. Returns whether there
     * was anything to do.
     *
     * @param number for the guard meanwhile. No plan may have it, or that could switch the directory again when it is half undone
     */
    boolean undo(long number) throws IOException {
        int format = formerFormat();
        boolean hasSwitched = FileChecks.exists(kept(format))
                && (guard().isPresent()
                        || hasNewFiles()
                        || !nodesFiles(kept(format)).isEmpty());
        if (!hasSwitched && !hasNewFiles() && guard().isEmpty()) return false;
        writeGuard(number);
        Path undoing = path.resolve("format-" + FileFormat.VERSION + ".undoing");
        if (hasSwitched ? !nodesFiles(path).isEmpty() : hasNewFiles()) DurableFiles.createDirectories(undoing);
        if (FileChecks.exists(undoing)) {
            for (Path file : nodesFiles(path)) move(file, undoing.resolve(file.getFileName()));
            move(undoing, nextUndone());
        }
        // This name says that the files which are in place are old ones too.
        if (hasSwitched) move(kept(format), partial(format));
        if (FileChecks.exists(partial(format))) {
            for (Path file : nodesFiles(partial(format))) move(file, path.resolve(file.getFileName()));
            DurableFiles.delete(DurableFiles.draftOf(inventory(format)));
            DurableFiles.delete(inventory(format));
            DurableFiles.delete(partial(format));
        }
        beginNewFiles();
        removeGuard();
        return true;
    }

    private Path nextUndone() throws IOException {
        String name = "format-" + FileFormat.VERSION + ".undone";
        Path next = path.resolve(name);
        for (int time = 2; FileChecks.exists(next); time++) next = path.resolve(name + "." + time);
        return next;
    }

    Path kept(int format) {
        return path.resolve("format-" + format);
    }

    private Path inventory(int format) {
        return path.resolve("inventory-of-format-" + format);
    }

    private Path partial(int format) {
        return path.resolve("format-" + format + ".partial");
    }

    private void move(Path from, Path to) throws IOException {
        // A rename would replace it without a word.
        if (FileChecks.exists(to) && !to.endsWith(GUARD))
            throw new ConversionException(to + " is in the way of " + from);
        DurableFiles.move(from, to);
        changes.accept("moved " + from + " to " + to);
    }

    private static List<Path> nodesFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().matches(NODES_FILE) && !file.endsWith(GUARD))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
