package io.driftwood.admin.local;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.server.disk.DurableFiles;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.disk.FileTrees;
import io.driftwood.transport.TextFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** What a {@link LocalCluster} keeps on disk: its name, its seeds, and a directory for each node, of which any may be missing. */
record ClusterDirectory(Path path) {
    private static final String NODE_PREFIX = "node-";

    /** It is there from before the first start until the cluster has been founded, so only a first start founds (F1). */
    private static final String FOUNDING_FILE = "founding";

    private Path seedsFile() {
        return path.resolve(ClusterOptions.SEEDS_FILE);
    }

    LocalNode node(int number) {
        return new LocalNode(path.resolve(NODE_PREFIX + number));
    }

    List<LocalNode> nodes() {
        return numbers().stream().map(this::node).toList();
    }

    int highestNumber() {
        return numbers().stream().max(Comparator.naturalOrder()).orElse(0);
    }

    private List<Integer> numbers() {
        if (!FileChecks.Unchecked.isDirectory(path)) return List.of();
        try (Stream<Path> entries = Files.list(path)) {
            return entries.filter(FileChecks.Unchecked::isDirectory)
                    .map(entry -> entry.getFileName().toString())
                    .filter(entry -> entry.matches(NODE_PREFIX + "[1-9]\\d{0,4}"))
                    .map(entry -> Integer.parseInt(entry.substring(NODE_PREFIX.length())))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void checkUsable(List<String> seeds, int size) {
        if (nodes().stream().anyMatch(LocalNode::isRunning))
            throw new CommandException("a cluster is already running in " + path
                    + ". To give it more nodes, stop it first with `driftwood cluster down`");
        String remedy = ", or remove it with `driftwood cluster down --wipe --dir " + path + "`";
        if (highestNumber() > size)
            throw new CommandException(path + " has the data of a cluster of " + highestNumber()
                    + " nodes. Start it without --nodes" + remedy);
        List<String> before = FileChecks.Unchecked.exists(seedsFile())
                ? ClusterOptions.readSeeds(path).addresses()
                : seeds;
        if (!before.equals(seeds))
            throw new CommandException(path + " has the data of a cluster whose seeds are " + String.join(",", before)
                    + ", and only `restore --port` can give it others. Start it without --port" + remedy);
        if (FileChecks.Unchecked.exists(path.resolve(ClusterOptions.NAME_FILE)) && !isBeingFounded() && !hasData())
            throw new CommandException(
                    path + " had a cluster, and no node has any data now. Put the data back" + remedy);
    }

    private boolean hasData() {
        try {
            for (LocalNode node : nodes())
                if (FileChecks.isDirectory(node.data())
                        && !FileTrees.list(node.data()).isEmpty()) return true;
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the cluster's name, which for a new one is like no other's. */
    String prepare(List<String> seeds) throws IOException {
        DurableFiles.createDirectories(path);
        DurableFiles.write(seedsFile(), String.join("\n", seeds) + "\n");
        Path nameFile = path.resolve(ClusterOptions.NAME_FILE);
        if (!FileChecks.Unchecked.exists(nameFile)) {
            // Data that is there is another release's, or has lost its name. The nodes say which, as they refuse it.
            if (!hasData()) DurableFiles.write(path.resolve(FOUNDING_FILE), "");
            DurableFiles.write(nameFile, "local-" + UUID.randomUUID() + "\n");
        }
        return TextFiles.read(nameFile).strip();
    }

    void adopt(String name, List<String> seeds) throws IOException {
        DurableFiles.write(path.resolve(ClusterOptions.NAME_FILE), name + "\n");
        prepare(seeds);
    }

    void noteSalvage(String name) {
        try {
            DurableFiles.write(path.resolve(ClusterOptions.SALVAGED_NAME_FILE), name + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns false if the other is no local cluster's. */
    boolean takeOver(ClusterDirectory backup, String name) throws IOException {
        if (!FileChecks.Unchecked.exists(backup.seedsFile())) return false;
        Path credentials = backup.path.resolve(ClusterOptions.CREDENTIALS_DIRECTORY);
        try (Stream<Path> files = FileChecks.Unchecked.exists(credentials) ? Files.walk(credentials) : Stream.empty()) {
            for (Path file : files.toList())
                Files.copy(file, path.resolve(backup.path.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
        }
        for (int number : backup.numbers()) Files.createDirectories(path.resolve(NODE_PREFIX + number));
        Files.writeString(path.resolve(ClusterOptions.NAME_FILE), name + "\n");
        Files.copy(backup.seedsFile(), seedsFile());
        DurableFiles.syncTree(path);
        return true;
    }

    boolean isBeingFounded() {
        return FileChecks.Unchecked.exists(path.resolve(FOUNDING_FILE));
    }

    /** If a power cut brought the file back, a start on disks that had been lost would found a second cluster. */
    void founded() {
        try {
            DurableFiles.delete(path.resolve(FOUNDING_FILE));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void wipe() {
        if (!FileChecks.Unchecked.exists(seedsFile())) return;
        for (int number : numbers()) delete(path.resolve(NODE_PREFIX + number));
        for (String rest : List.of(
                ClusterOptions.CREDENTIALS_DIRECTORY,
                ClusterOptions.VIEWS_DIRECTORY,
                ClusterOptions.NAME_FILE,
                ClusterOptions.SALVAGED_NAME_FILE,
                FOUNDING_FILE,
                ClusterOptions.SEEDS_FILE)) delete(path.resolve(rest));
        path.toFile().delete();
    }

    static void delete(Path tree) {
        try {
            FileTrees.delete(tree);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
