package io.driftwood.convert;

import io.driftwood.node.NodeSettings;
import io.driftwood.server.disk.DataDirectories;
import io.driftwood.server.disk.DirectoryFormat;
import io.driftwood.server.disk.DurableFiles;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.disk.FileTrees;
import io.driftwood.server.disk.OwnerOnly;
import io.driftwood.storage.FileFormat;
import io.driftwood.wire.Reader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Restores a backup that an earlier release made. It only reads the backup. */
public final class BackupConversion {
    /** All is written here first, so that what an interruption leaves is not taken for the result. */
    private static final String UNFINISHED = "unfinished-conversion";

    private BackupConversion() {}

    /**
     * @param to a directory that is empty, or is not there
     * @param allowsKilled whether to take directories that do not show that their node was stopped when they were copied
     * @return the new data directories, by their nodes' addresses
     */
    public static NavigableMap<String, Path> run(
            Converter converter, Path from, Path to, String name, Set<String> without, boolean allowsKilled)
            throws IOException {
        NodeSettings.checkClusterName(name);
        if (!FileChecks.isDirectory(from)) throw new ConversionException("there is no directory " + from);
        if (to.toAbsolutePath().normalize().startsWith(from.toAbsolutePath().normalize()))
            throw new ConversionException(to + " is inside the backup");
        Path unfinished = to.resolve(UNFINISHED);
        if (FileChecks.exists(to) && !FileTrees.list(to).stream().allMatch(unfinished::equals))
            throw new ConversionException(to + " is not empty. If this command was interrupted as it ended, empty it");
        List<Path> sources = DataDirectories.under(from);
        if (sources.isEmpty() || sources.contains(from))
            throw new ConversionException(from + " must hold a copy of each node's data directory");
        int format = formatOf(sources.getFirst());
        Release release = converter.release(format);
        if (release.format.checksBackups()) checkOfOneMoment(release, from, without, allowsKilled);

        List<Survey> surveys = new ArrayList<>();
        for (Path source : sources) {
            try {
                surveys.add(Survey.read(
                        surveys.size(), Survey.Age.of(source).inBackup(), Reader.of(release.survey(source))));
            } catch (Release.Unreadable e) {
                throw new ConversionException("cannot use " + source + ": " + e.getMessage());
            }
        }
        var planner = converter.planner(format, surveys, without);
        // F4: a node with an empty disk must not join what may be left of the cluster that the backup is of.
        if (name.equals(planner.formerName()))
            throw new ConversionException(
                    "a restored cluster needs a name that none has had, and '" + name + "' is that of the backup");
        ConversionPlan plan = planner.plan(format, name, converter.random);
        converter.explain(plan);

        FileTrees.delete(unfinished);
        DurableFiles.createDirectories(to, OwnerOnly.DIRECTORY);
        NavigableMap<String, Path> made = new TreeMap<>();
        for (ConversionPlan.Share share : plan.shares()) {
            Path source = sources.get((int) share.guard());
            converter.build(source, unfinished.resolve(from.relativize(source)), plan, share);
            made.put(share.address(), to.resolve(from.relativize(source)));
        }
        DurableFiles.syncTree(unfinished);
        for (Path each : FileTrees.list(unfinished)) DurableFiles.move(each, to.resolve(each.getFileName()));
        DurableFiles.delete(unfinished);
        return made;
    }

    private static int formatOf(Path source) throws IOException {
        var versions = DirectoryFormat.versions(source);
        versions.remove(FileFormat.BEING_CONVERTED);
        if (versions.isEmpty()) throw new ConversionException(source + " does not say which format it is in");
        if (versions.first() == FileFormat.VERSION)
            throw new ConversionException("this backup is in the current format, so use `driftwood restore`");
        return versions.first();
    }

    /** Shards from different moments would point to each other's freed objects. The release knows what shows that. */
    private static void checkOfOneMoment(Release release, Path from, Set<String> without, boolean allowsKilled)
            throws IOException {
        List<String> command = new ArrayList<>(List.of("restore", "--from", from.toString()));
        if (!without.isEmpty()) command.addAll(List.of("--without", String.join(",", without)));
        if (allowsKilled) command.add("--allow-killed");
        String failure = release.failureOf(command);
        if (failure != null) throw new ConversionException(failure);
    }
}
