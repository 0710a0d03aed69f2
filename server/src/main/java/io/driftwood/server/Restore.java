package io.driftwood.server;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.driftwood.founding.FoundingPlan;
import io.driftwood.node.Backup;
import io.driftwood.node.DirectoryCopy;
import io.driftwood.platform.StillLoop;
import io.driftwood.server.disk.DataDirectories;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.disk.OwnerOnly;
import io.driftwood.server.disk.ReadOnlyDisk;
import io.driftwood.server.disk.Seal;
import io.driftwood.server.disk.StagedDirectory;
import io.driftwood.storage.StorageException;
import io.driftwood.storage.StorageSettings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;

/** Makes the data directories of a new cluster from copies of a stopped cluster's, which it only reads. See journal/restoring.md. */
public final class Restore {
    /** @param path of a data directory, within the backup and within what is restored */
    public record Part(Path path, String address) {}

    private final Path from;
    private final boolean allowsKilled;
    private final Set<String> without;
    private final List<Part> parts = new ArrayList<>();
    private final Backup backup;

    /**
     * Reads and checks all of the backup.
     *
     * @param allowsKilled whether to take directories that do not show that their node was stopped when they were copied
     * @param without see {@link Backup}
     * @throws IllegalArgumentException if it is partial, mixed or damaged
     */
    public Restore(Path from, boolean allowsKilled, Set<String> without) throws IOException {
        this.from = from;
        this.allowsKilled = allowsKilled;
        this.without = without;
        List<DirectoryCopy> copies = new ArrayList<>();
        for (Path directory : dataDirectories(from)) {
            checkSealed(directory);
            copies.add(inspect(directory));
            parts.add(new Part(
                    from.relativize(directory), copies.getLast().owner().address()));
        }
        backup = new Backup(copies, without);
    }

    private static List<Path> dataDirectories(Path from) throws IOException {
        if (!FileChecks.isDirectory(from)) throw new IllegalArgumentException("there is no directory " + from);
        List<Path> found = DataDirectories.under(from);
        if (found.isEmpty() || found.contains(from))
            throw new IllegalArgumentException(from + " must hold a copy of each node's data directory");
        return found;
    }

    private void checkSealed(Path directory) throws IOException {
        if (Seal.wasIncomplete(directory))
            throw new IllegalArgumentException(
                    directory + " is not as its node left it: it was incomplete when a node was started on it");
        Seal seal = Seal.read(directory);
        if (seal == null && !allowsKilled)
            throw new IllegalArgumentException(
                    directory + " has no sound file `" + Seal.FILE + "`, so its node may have been"
                            + " running when it was copied. If you know that every node had ended by then, add --allow-killed");
        String difference = seal == null ? null : seal.difference(Seal.measure(directory));
        if (difference != null)
            throw new IllegalArgumentException(directory + " is not as its node left it: " + difference);
    }

    private static DirectoryCopy inspect(Path directory) throws IOException {
        var disk = new ReadOnlyDisk(directory, Seal.measure(directory));
        try {
            return DirectoryCopy.read(
                    directory.toString(), disk, new StillLoop(new SecureRandom()), StorageSettings.DEFAULT);
        } catch (StorageException e) {
            throw new StorageException(directory + ": " + e.getMessage(), e);
        }
    }

    public Backup backup() {
        return backup;
    }

    public List<Part> parts() {
        return List.copyOf(parts);
    }

    /** @param to a directory that is empty, or is not there */
    public void writeTo(Path to, String name) throws IOException {
        FoundingPlan plan = backup.restoreAs(name, new SecureRandom());
        StagedDirectory.fill(to, from, unfinished -> {
            List<DirectoryCopy> written = new ArrayList<>();
            for (int i = 0; i < parts.size(); i++) {
                Path directory = unfinished.resolve(parts.get(i).path);
                write(from.resolve(parts.get(i).path), directory, plan);
                written.add(inspect(directory));
            }
            var _ = new Backup(written, without); // What has been written must pass too.
        });
    }

    private void write(Path source, Path target, FoundingPlan plan) throws IOException {
        Files.createDirectories(target, OwnerOnly.DIRECTORY);
        SortedMap<String, byte[]> identity = plan.files(ReadOnlyDisk.BLOCK_BYTES);
        // First, so that no node can take a part of this for a directory of the old cluster.
        for (var file : identity.entrySet())
            copy(new ByteArrayInputStream(file.getValue()), target.resolve(file.getKey()));
        for (String file : Seal.measure(source).keySet()) {
            if (!identity.containsKey(file)) copy(Files.newInputStream(source.resolve(file)), target.resolve(file));
        }
        checkSealed(source); // A node may have been started on it meanwhile.
        Seal.writeRestored(target);
    }

    private static void copy(InputStream source, Path target) throws IOException {
        try (source;
                FileChannel out = FileChannel.open(target, Set.of(WRITE, CREATE_NEW), OwnerOnly.FILE)) {
            source.transferTo(Channels.newOutputStream(out));
            out.force(true);
        }
    }
}
