package io.driftwood.convert;

import io.driftwood.convert.ConversionPlan.Chosen;
import io.driftwood.convert.ConversionPlan.Share;
import io.driftwood.convert.LooseEnds.Take;
import io.driftwood.server.NewFiles;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.disk.ReadOnlyDisk;
import io.driftwood.server.disk.Seal;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The three steps of a conversion, for directories that are on many machines. Each may be run again, whenever it was stopped. */
public final class Converter implements AutoCloseable {
    static final String BEGIN_AGAIN = "To begin again, stop every node, run `convert undo` for each, and convert anew";

    final Consumer<String> progress;
    final SecureRandom random = new SecureRandom();
    private final @Nullable Path givenRelease;
    private final Consumer<String> changes;
    private final int blockBytes;
    private @Nullable Release release;
    private boolean allowsStaggered;
    private boolean isVouchedFor;

    /**
     * @param release where the earlier release is, or null to build it from this checkout's history
     * @param progress told what an operator should know
     * @param changes told of each change to a data directory, once it is durable
     */
    public Converter(@Nullable Path release, Consumer<String> progress, Consumer<String> changes) {
        this(release, progress, changes, ReadOnlyDisk.BLOCK_BYTES);
    }

    /** @param blockBytes that of the disks on which the directories were written */
    Converter(@Nullable Path release, Consumer<String> progress, Consumer<String> changes, int blockBytes) {
        this.givenRelease = release;
        this.progress = progress;
        this.changes = changes;
        this.blockBytes = blockBytes;
    }

    /** The operator vouches that the directories are of one stop, though their nodes ended at different times. */
    public void allowStaggered() {
        allowsStaggered = true;
        isVouchedFor = true;
    }

    /** The operator vouches that the directories are of one stop. They are still refused if they show signs of two. */
    public void vouchForOneStop() {
        isVouchedFor = true;
    }

    ConversionPlanner planner(int format, List<Survey> surveys, Set<String> without) {
        var planner = new ConversionPlanner(surveys, without);
        if (ReleasedFormat.of(format).checksBackups()) return planner;
        for (Survey survey : surveys) progress.accept(OneStop.lastWrite(survey));
        if (!allowsStaggered) planner.checkStoppedTogether();
        if (!isVouchedFor) OneStop.checkNeedsNoWord(surveys.size() + without.size());
        return planner;
    }

    Release release(int format) throws IOException {
        if (release == null) release = Release.open(format, givenRelease, blockBytes, progress);
        if (release.format.version() != format)
            throw new ConversionException(
                    "the directories are in different formats, " + release.format.version() + " and " + format);
        return release;
    }

    NodeDirectory lock(Path data) throws IOException {
        if (!FileChecks.isDirectory(data)) throw new ConversionException("there is no directory " + data);
        return new NodeDirectory(data, changes);
    }

    /** Step 1, on each node's machine. From then on the earlier release refuses the directory. */
    public void survey(Path data, Path to) throws IOException {
        try (NodeDirectory directory = lock(data)) {
            if (directory.isHalfway())
                throw new ConversionException(
                        data + " is half converted. Run `convert apply` again, with the same plan, or `convert undo`");
            int format = directory.format().orElseThrow(() -> new ConversionException(data + " has no node's data"));
            if (directory.isConverted())
                throw new ConversionException(data + " is in the current format already. " + BEGIN_AGAIN);
            var age = Survey.Age.of(data);
            byte[] survey = release(format).survey(data);
            long guard = directory.guard().orElseGet(random::nextLong);
            CarriedFile.SURVEY.write(
                    to, out -> age.write(out.i32(format).i64(guard)).raw(survey, 0, survey.length));
            directory.putGuard(format, guard);
        } catch (Release.Unreadable e) {
            throw new ConversionException(unreadable(data, e));
        }
    }

    static String unreadable(Path data, Release.Unreadable why) {
        return "cannot use " + data + ": " + why.getMessage()
                + ". Start the cluster on the earlier release, which repairs it, or name its node with --without";
    }

    /**
     * Step 2, once.
     *
     * @param surveys holds every node's survey
     * @param without the addresses of nodes whose directories can't be had
     * @param nameIfNone for a cluster from before clusters had names
     */
    public void plan(Path surveys, Set<String> without, String nameIfNone, Path to) throws IOException {
        // Nodes that were given different plans would found different clusters, and each wait for the other's nodes.
        if (FileChecks.exists(to))
            throw new ConversionException(
                    to + " exists. Every node must be given the same plan, so delete it only if none has applied it");
        if (!FileChecks.isDirectory(surveys)) throw new ConversionException("there is no directory " + surveys);
        List<Survey> all = new ArrayList<>();
        int format = 0;
        try (Stream<Path> files = Files.list(surveys)) {
            for (Path file :
                    files.filter(FileChecks.Unchecked::isRegularFile).sorted().toList()) {
                if (file.getFileName().toString().matches("\\..*|.*\\.draft")) continue;
                Reader in = CarriedFile.SURVEY.read(file);
                int its = in.i32();
                if (format != 0 && its != format) throw new ConversionException("the surveys are of different formats");
                format = its;
                all.add(Survey.read(in.i64(), Survey.Age.read(in), in));
            }
        }
        if (all.isEmpty()) throw new ConversionException(surveys + " has no surveys");
        ConversionPlan plan = planner(format, all, without).planInPlace(format, () -> nameIfNone, random);
        CarriedFile.PLAN.write(to, plan::write);
        explain(plan);
    }

    void explain(ConversionPlan plan) {
        progress.accept("The cluster '" + plan.founding().name() + "' has "
                + plan.founding().map().shards().size() + " shards, in "
                + plan.shares().size() + " directories of format " + plan.format() + ".");
        List<Take> takes = plan.looseEnds().takes();
        long placed = takes.stream().filter(take -> take.channel() != Refs.NULL).count();
        if (placed > 0)
            progress.accept("Programs that were still connected may not have got " + placed
                    + " of the messages that they had taken. Those go back to their channels, marked as repeats.");
        for (Take take : takes) {
            if (take.channel() == Refs.NULL)
                progress.accept(
                        "Program " + take.program() + " may not have got a message that it had taken, and the log no"
                                + " longer says from which channel. It is kept under the root '"
                                + DescriptionLoader.rootOf(take) + "'.");
        }
    }

    /** Step 3, on each node's machine. */
    public void apply(Path data, Path planFile) throws IOException {
        ConversionPlan plan = ConversionPlan.read(CarriedFile.PLAN.read(planFile));
        try (NodeDirectory directory = lock(data)) {
            boolean wasConverted = directory.isConverted();
            if (!wasConverted) {
                prepare(directory, plan);
                directory.switchOver(plan.format());
            }
            // A switch that was under way has ended with the files of the plan that began it.
            if (!plan.hasMade(directory.owner()))
                throw new ConversionException(data + " is in the current format, but not by this plan, and nodes with"
                        + " different plans never form a cluster. Give every node the first plan. " + BEGIN_AGAIN);
            progress.accept(
                    wasConverted
                            ? data + " is in the current format already."
                            : "Converted " + data + ". Its old files are in " + directory.kept(plan.format()) + ".");
        }
    }

    /** Writes the new files beside the old, unless the switch has begun. */
    void prepare(NodeDirectory directory, ConversionPlan plan) throws IOException {
        Share share = plan.shareOf(directory.guard().orElse(0));
        if (share == null)
            throw new ConversionException("this plan was not made from the latest survey of " + directory.path
                    + ". If its node was named with --without, give the node an empty directory. " + BEGIN_AGAIN);
        if (directory.isSwitching(plan.format())) return;
        build(directory.path, directory.beginNewFiles(), plan, share);
        directory.endNewFiles();
    }

    /** Makes a whole data directory of the new cluster. It only reads the source. */
    void build(Path source, Path target, ConversionPlan plan, Share share) throws IOException {
        try (var files = new NewFiles(target)) {
            var shards = new ShardSeries(plan, new ArrayDeque<>(share.chosen()), files);
            if (!share.chosen().isEmpty())
                release(plan.format())
                        .read(source, share.chosen().stream().map(Chosen::shard).toList(), shards);
            if (!shards.left.isEmpty())
                throw new ConversionException("the earlier release has not described all of " + source);
            files.finish(plan.founding(), share.address());
        } catch (Release.Unreadable e) {
            throw new ConversionException("cannot use " + source + " any more: " + e.getMessage());
        }
        Seal.writeRestored(target);
    }

    /** Builds and saves one shard at a time, so that only one is ever in memory. */
    private static final class ShardSeries implements Release.Frames {
        private final ConversionPlan plan;
        private final Queue<Chosen> left;
        private final NewFiles files;
        private @Nullable DescriptionLoader loader;

        ShardSeries(ConversionPlan plan, Queue<Chosen> left, NewFiles files) {
            this.plan = plan;
            this.left = left;
            this.files = files;
        }

        @Override
        public void take(Reader frame) throws IOException {
            if (loader == null) loader = new DescriptionLoader(plan, left.element(), frame);
            if (!loader.load(frame)) return;
            try (var builder = loader.builder) {
                var state = builder.finish();
                files.add(loader.shard, out -> state.writeChunk(out, NewFiles.CHUNK_BYTES));
            }
            loader = null;
            left.remove();
        }
    }

    @Override
    public void close() throws IOException {
        if (release != null) release.close();
    }
}
