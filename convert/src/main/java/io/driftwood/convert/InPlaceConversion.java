package io.driftwood.convert;

import io.driftwood.node.SavedCluster;
import io.driftwood.server.disk.DataDirectories;
import io.driftwood.server.disk.DurableFiles;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.storage.FileFormat;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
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
    private final List<NodeDirectory> converted = new ArrayList<>();
    private final List<NodeDirectory> left = new ArrayList<>();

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
        List<Path> found = dataUnder(top);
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

    private static List<Path> dataUnder(Path top) throws IOException {
        if (!FileChecks.isDirectory(top)) throw new ConversionException("there is no directory " + top);
        List<Path> found = DataDirectories.withEmptiedUnder(top);
        if (found.isEmpty()) throw new ConversionException(top + " has no node's data");
        return found;
    }

    /**
     * Takes every data directory under this one, or just this one, back to the earlier release. If one can't go back, none does. It
     * may be run again.
     *
     * @param without the addresses of nodes that are to go back though they lack their old files
     */
    public static void undo(Converter converter, Path top, Set<String> without) throws IOException {
        List<Path> found = dataUnder(top);
        List<NodeDirectory> directories = new ArrayList<>();
        try {
            for (Path data : found) directories.add(converter.lock(data));
            checkCanGoBack(top, directories, without);
            DurableFiles.delete(top.resolve(PLAN_FILE));
            for (NodeDirectory directory : directories)
                converter.progress.accept(directory.path + undo(directory, converter.random.nextLong() | 1));
        } finally {
            for (NodeDirectory directory : directories) directory.close();
        }
    }

    /** Returns what is known of the directory afterwards. */
    private static String undo(NodeDirectory directory, long guard) throws IOException {
        boolean mayLackSome = directory.mayLackOldFiles();
        if (!directory.undo(guard)) return " has nothing to undo.";
        return mayLackSome
                ? " has its old files back, but for any that have been deleted. The converted ones are kept beside them."
                : " is as it was before.";
    }

    private static void checkCanGoBack(Path top, List<NodeDirectory> directories, Set<String> without)
            throws IOException {
        Map<Path, String> stranded = new LinkedHashMap<>();
        boolean canAny = false;
        for (NodeDirectory directory : directories) {
            directory.checkHasOnePast();
            boolean can = !directory.hasNewFiles() || directory.keepsOldFiles();
            canAny |= can;
            SavedCluster owner = can ? null : directory.owner();
            if (owner != null && !owner.address().isEmpty() && !without.contains(owner.address()))
                stranded.put(directory.path, owner.address());
        }
        if (!canAny)
            throw new ConversionException(
                    top + " can't go back, since its old files are missing or not whole. Nothing has"
                            + " been changed. See docs/operating/upgrading.md");
        if (!stranded.isEmpty())
            throw new ConversionException(
                    "the old files of " + stranded.keySet() + " are missing or not whole, so nothing"
                            + " has been changed. If those nodes were started empty, or the earlier release can do without their"
                            + " data, add --without " + String.join(",", stranded.values()));
    }

    private void convert(Path top, Set<String> without) throws IOException {
        Path planFile = top.resolve(PLAN_FILE);
        for (NodeDirectory directory : directories) {
            if (directory.isConverted()) converted.add(directory);
            else if (!directory.isEmptied()) left.add(directory);
        }
        if (left.isEmpty()) {
            checkNoneIsAwaited(without);
            DurableFiles.delete(planFile);
            converter.progress.accept(top + " is in the current format already.");
            return;
        }
        ConversionPlan plan = FileChecks.exists(planFile) ? ConversionPlan.read(CarriedFile.PLAN.read(planFile)) : null;
        if (plan == null || !canResume(plan, without)) plan = surveyAndPlan(planFile, without);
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

    /** If any node knows that the cluster has opened, it replaces a lost disk by itself. */
    private void checkNoneIsAwaited(Set<String> without) throws IOException {
        List<ClusterMap> maps = new ArrayList<>();
        for (NodeDirectory directory : converted) {
            SavedCluster owner = directory.owner();
            if (owner != null && owner.map().cluster() != 0) maps.add(owner.map());
        }
        if (!maps.isEmpty() && maps.stream().allMatch(map -> awaitsAny(map, without)))
            throw new ConversionException(
                    "the conversion has counted on a node that --without names. " + Converter.BEGIN_AGAIN);
    }

    private static boolean awaitsAny(ClusterMap map, Set<String> addresses) {
        return map.ancestry().isFounding()
                && map.nodes().stream()
                        .anyMatch(node -> addresses.contains(node.address()) && map.membersOn(node.id()) > 0);
    }

    /** A plan is outdated once a directory has been lost, or has gone back to the earlier release and so has no guard. */
    private boolean canResume(ConversionPlan plan, Set<String> without) throws IOException {
        int found = 0;
        for (NodeDirectory directory : converted) if (plan.hasMade(directory.owner())) found++;
        for (NodeDirectory directory : left) {
            OptionalLong guard = directory.guard();
            if (guard.equals(OptionalLong.of(LEFT_OUT))) continue;
            if (guard.isEmpty() || plan.shareOf(guard.getAsLong()) == null) return false;
            found++;
        }
        return found >= plan.shares().size() && !awaitsAny(plan.founding().map(), without);
    }

    private ConversionPlan surveyAndPlan(Path planFile, Set<String> without) throws IOException {
        for (NodeDirectory directory : directories) {
            if (directory.isHalfway() || (directory.isConverted() && directory.keepsOldFiles()))
                throw new ConversionException(
                        directory.path + " has been changed by a conversion that can't go on, since a"
                                + " directory has been lost, left out or taken back. " + Converter.BEGIN_AGAIN);
        }
        int format = commonFormat();
        Release release = converter.release(format);
        Map<NodeDirectory, Long> guards = new LinkedHashMap<>();
        List<Survey> surveys = new ArrayList<>();
        for (NodeDirectory directory : left) {
            directory.checkHasNoKeptFiles(format);
            try {
                long guard = converter.random.nextLong() | 1;
                surveys.add(
                        Survey.read(guard, Survey.Age.of(directory.path), Reader.of(release.survey(directory.path))));
                guards.put(directory, guard);
            } catch (Release.Unreadable e) {
                // The planner sees to it that the node which it lacks is among those that were named.
                if (without.isEmpty()) throw new ConversionException(Converter.unreadable(directory.path, e));
                converter.progress.accept("Leaving out " + directory.path + ": " + e.getMessage() + ".");
                guards.put(directory, LEFT_OUT);
            }
        }
        if (surveys.isEmpty()) throw new ConversionException("none of the directories can be used");
        ConversionPlan plan =
                converter.planner(format, surveys, without).planInPlace(format, nameIfNone, converter.random);
        DurableFiles.delete(planFile);
        for (var each : guards.entrySet()) each.getKey().putGuard(format, each.getValue());
        CarriedFile.PLAN.write(planFile, plan::write);
        return plan;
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
                + ". Delete none of them. See docs/operating/upgrading.md for how to go back");
    }
}
