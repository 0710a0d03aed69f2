package io.driftwood.convert;

import io.driftwood.server.disk.DataDirectories;
import io.driftwood.server.disk.DurableFiles;
import io.driftwood.storage.FileFormat;
import io.driftwood.wire.Reader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Takes all the steps for a cluster whose directories are under one, as a local cluster's are. Nothing changes until there is a
 * plan, and no old file moves until every directory has its new ones.
 */
public final class InPlaceConversion {
    private static final String PLAN_FILE = "conversion.plan";

    /** The guard of a directory that is damaged, and whose node starts empty. No share of a plan has it. */
    private static final long LEFT_OUT = 0;

    private final Converter converter;
    private final Supplier<String> nameIfNone;
    private final List<NodeDirectory> directories = new ArrayList<>();

    private InPlaceConversion(Converter converter, Supplier<String> nameIfNone) {
        this.nameIfNone = nameIfNone;
        this.converter = converter;
    }

    /**
     * @param without the addresses of nodes whose directories are missing or damaged
     * @param nameIfNone for a cluster from before clusters had names
     */
    public static void run(Converter converter, Path top, Set<String> without, Supplier<String> nameIfNone)
            throws IOException {
        if (!Files.isDirectory(top)) throw new ConversionException("there is no directory " + top);
        List<Path> found = DataDirectories.under(top);
        if (found.isEmpty()) throw new ConversionException(top + " has no node's data");
        if (found.contains(top))
            throw new ConversionException(top + " is one node's directory, and a cluster is converted as a whole."
                    + " See docs/operating/upgrading.md");
        var conversion = new InPlaceConversion(converter, nameIfNone);
        try {
            for (Path data : found) conversion.directories.add(converter.lock(data));
            conversion.convert(top, without);
        } finally {
            for (NodeDirectory directory : conversion.directories) directory.close();
        }
    }

    /** Takes every data directory under this one, or just this one, back to the earlier release. It may be run again. */
    public static void undo(Converter converter, Path top) throws IOException {
        if (!Files.isDirectory(top)) throw new ConversionException("there is no directory " + top);
        List<Path> found = DataDirectories.under(top);
        if (found.isEmpty()) throw new ConversionException(top + " has no node's data");
        List<NodeDirectory> directories = new ArrayList<>();
        try {
            for (Path data : found) directories.add(converter.lock(data));
            DurableFiles.delete(top.resolve(PLAN_FILE));
            for (NodeDirectory directory : directories) {
                boolean hasUndone = directory.undo(converter.random.nextLong() | 1);
                converter.progress.accept(
                        directory.path + (hasUndone ? " is as it was before." : " has nothing to undo."));
            }
        } finally {
            for (NodeDirectory directory : directories) directory.close();
        }
    }

    private void convert(Path top, Set<String> without) throws IOException {
        Path planFile = top.resolve(PLAN_FILE);
        List<NodeDirectory> left = new ArrayList<>();
        for (NodeDirectory directory : directories) if (!directory.isConverted()) left.add(directory);
        if (left.isEmpty()) {
            DurableFiles.delete(planFile);
            converter.progress.accept(top + " is in the current format already.");
            return;
        }
        // A guard is missing if the operator has gone back to the earlier release, which has then outdated the plan.
        boolean resumes = Files.exists(planFile);
        for (NodeDirectory directory : left) resumes &= directory.guard().isPresent();
        if (!resumes) surveyAndPlan(planFile, without);
        ConversionPlan plan = ConversionPlan.read(CarriedFile.PLAN.read(planFile));
        converter.explain(plan);
        for (NodeDirectory directory : left) {
            if (directory.guard().orElseThrow() != LEFT_OUT) converter.prepare(directory, plan);
            else if (!directory.isSwitching(plan.format())) directory.beginNewFiles();
        }
        for (NodeDirectory directory : left) directory.switchOver(plan.format());
        DurableFiles.delete(planFile);
        converter.progress.accept("Converted. The old files are in format-" + plan.format()
                + " in each data directory, until you delete them.");
    }

    private void surveyAndPlan(Path planFile, Set<String> without) throws IOException {
        int format = commonFormat();
        Release release = converter.release(format);
        Map<NodeDirectory, Long> guards = new LinkedHashMap<>();
        List<Survey> surveys = new ArrayList<>();
        for (NodeDirectory directory : directories) {
            directory.checkHasNoKeptFiles(format);
            try {
                long guard = converter.random.nextLong() | 1;
                surveys.add(Survey.read(guard, Reader.of(release.survey(directory.path))));
                guards.put(directory, guard);
            } catch (Release.Unreadable e) {
                // The planner sees to it that the node which it lacks is among those that were named.
                if (without.isEmpty()) throw new ConversionException(Converter.unreadable(directory.path, e));
                converter.progress.accept("Leaving out " + directory.path + ": " + e.getMessage() + ".");
                guards.put(directory, LEFT_OUT);
            }
        }
        if (surveys.isEmpty()) throw new ConversionException("none of the directories can be used");
        ConversionPlan plan = new ConversionPlanner(surveys, without).planInPlace(format, nameIfNone, converter.random);
        DurableFiles.delete(planFile);
        for (var each : guards.entrySet()) each.getKey().putGuard(format, each.getValue());
        CarriedFile.PLAN.write(planFile, plan::write);
    }

    private int commonFormat() throws IOException {
        Map<Integer, Path> found = new LinkedHashMap<>();
        for (NodeDirectory directory : directories)
            directory.format().ifPresent(format -> found.putIfAbsent(format, directory.path));
        if (found.size() == 1 && !found.containsKey(FileFormat.VERSION))
            return found.keySet().iterator().next();
        List<String> each = new ArrayList<>();
        found.forEach((format, path) -> each.add(path + " is in format " + format));
        throw new ConversionException("the directories are not all in one earlier format: " + String.join(", ", each)
                + ". If a node was left out of a conversion, give it an empty directory");
    }
}
