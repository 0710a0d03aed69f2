package io.driftwood.cli;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.convert.BackupConversion;
import io.driftwood.convert.Converter;
import io.driftwood.convert.InPlaceConversion;
import io.driftwood.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.ScopeType;

@Command(
        name = "convert",
        description = {
            "Brings a stopped cluster's data from an earlier release into this one's format.",
            "By itself it converts a local cluster. One on many machines takes survey, plan and apply."
        },
        subcommands = {
            ConvertCommand.SurveyStep.class,
            ConvertCommand.PlanStep.class,
            ConvertCommand.ApplyStep.class,
            ConvertCommand.Undo.class,
            ConvertCommand.OfBackup.class
        })
final class ConvertCommand implements Runnable {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "A local cluster's, or any that holds every node's. Default: ${DEFAULT-VALUE}.")
    private Path directory = Path.of(ClusterOptions.DEFAULT_DIRECTORY);

    @Option(
            names = "--release",
            paramLabel = "PATH",
            scope = ScopeType.INHERIT,
            description = "The release that wrote the data: its archive, unpacked or not, or a built checkout."
                    + " In a clone, the default is to build it from the history.")
    private @Nullable Path release;

    @Option(
            names = "--without",
            paramLabel = "HOST:PORT",
            split = ",",
            scope = ScopeType.INHERIT,
            description = "Nodes whose directories are missing or damaged. No two may share a shard.")
    private List<Address> without = new ArrayList<>();

    @Option(
            names = "--cluster",
            paramLabel = "NAME",
            scope = ScopeType.INHERIT,
            description = "For a backup, or a cluster from before they had names. No cluster may have had it.")
    private String name = "";

    @Option(
            names = "--one-stop",
            scope = ScopeType.INHERIT,
            description =
                    "You vouch that the directories are of one stop. Formats 2 and 3 need it for 5 or more nodes.")
    private boolean isOneStop;

    @Option(
            names = "--allow-staggered",
            scope = ScopeType.INHERIT,
            description =
                    "You vouch that the directories are of one stop, though their nodes ended at different times.")
    private boolean allowsStaggered;

    @Option(names = "--verbose", scope = ScopeType.INHERIT, description = "Names each file that is moved.")
    private boolean isVerbose;

    private interface Work {
        void run(Converter converter) throws IOException;
    }

    private void with(Work work) {
        Consumer<String> print = System.out::println;
        try (var converter = new Converter(release, print, isVerbose ? print : _ -> {})) {
            if (isOneStop) converter.vouchForOneStop();
            if (allowsStaggered) converter.allowStaggered();
            work.run(converter);
        } catch (IOException e) {
            throw new CommandException("cannot convert: " + e
                    + ". The old data is whole. Remove the cause, and run the same command again");
        }
    }

    private Set<String> without() {
        return without.stream().map(Address::toString).collect(Collectors.toSet());
    }

    @Override
    public void run() {
        with(converter -> InPlaceConversion.run(converter, directory, without(), this::nameIfNone));
    }

    /** A local cluster's nodes are started with the name that its directory has. */
    private String nameIfNone() {
        return LocalCluster.nameOf(directory).orElse(name);
    }

    abstract static class Step implements Runnable {
        @ParentCommand
        ConvertCommand parent = new ConvertCommand();
    }

    static final class Data {
        @Option(names = "--data", required = true, paramLabel = "DIR", description = "The node's data directory.")
        Path path = Path.of("");
    }

    @Command(name = "survey", description = "Step 1, for each node. Reads its directory, and keeps nodes off it.")
    static final class SurveyStep extends Step {
        @Mixin
        private Data data = new Data();

        @Option(names = "--to", required = true, paramLabel = "FILE", description = "For the survey, which is small.")
        private Path to = Path.of("");

        @Override
        public void run() {
            parent.with(converter -> converter.survey(data.path, to));
            System.out.println(
                    "Surveyed " + data.path + ". Put " + to + " with the other nodes' surveys, for `convert plan`.");
        }
    }

    @Command(name = "plan", description = "Step 2, once. Chooses each shard's copy.")
    static final class PlanStep extends Step {
        @Option(names = "--surveys", required = true, paramLabel = "DIR", description = "Holds every node's survey.")
        private Path surveys = Path.of("");

        @Option(names = "--to", required = true, paramLabel = "FILE", description = "For the plan. Keep it secret.")
        private Path to = Path.of("");

        @Override
        public void run() {
            parent.with(converter -> converter.plan(surveys, parent.without(), parent.name, to));
            System.out.println("Give " + to + " to every node, for `convert apply`.");
        }
    }

    @Command(name = "apply", description = "Step 3, for each node. Writes the new files, and puts the old ones aside.")
    static final class ApplyStep extends Step {
        @Mixin
        private Data data = new Data();

        @Option(names = "--plan", required = true, paramLabel = "FILE", description = "The same one for every node.")
        private Path plan = Path.of("");

        @Override
        public void run() {
            parent.with(converter -> converter.apply(data.path, plan));
        }
    }

    @Command(name = "undo", description = "Puts the old files back, and aside all that has been written since.")
    static final class Undo extends Step {
        @Option(
                names = {"--dir", "--data"},
                required = true,
                paramLabel = "DIR",
                description = "A local cluster's, or one node's data directory.")
        private Path directory = Path.of("");

        @Override
        public void run() {
            parent.with(converter -> InPlaceConversion.undo(converter, directory, parent.without()));
        }
    }

    @Command(name = "backup", description = "Restores an earlier release's backup, as a cluster with a new name.")
    static final class OfBackup extends Step {
        @Option(
                names = "--from",
                required = true,
                paramLabel = "DIR",
                description = "Holds a copy of every node's data directory. It is only read.")
        private Path from = Path.of("");

        @Option(names = "--to", required = true, paramLabel = "DIR", description = "Empty, or not there.")
        private Path to = Path.of("");

        @Option(
                names = "--allow-killed",
                description = "You vouch that every node had ended, though some did not stop cleanly.")
        private boolean allowsKilled;

        @Override
        public void run() {
            String name = parent.name;
            if (name.isEmpty())
                throw new CommandException("a restored cluster needs a new name. Give it with --cluster");
            parent.with(converter -> {
                SortedMap<String, Path> made =
                        BackupConversion.run(converter, from, to, name, parent.without(), allowsKilled);
                if (LocalCluster.finishRestore(from, to, name)) {
                    System.out.println("Restored. Start it with `driftwood cluster up --dir " + to + "`.");
                    return;
                }
                System.out.println("Restored as '" + name + "'. Each node's data directory must hold just this:");
                made.forEach((address, path) -> System.out.println("  " + address + "  " + path));
                System.out.println("Any other node needs an empty one. Start them all with `cluster = " + name
                        + "`, and do not run `init`.");
            });
        }
    }
}
