package io.driftwood.cli;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.Units;
import io.driftwood.bench.BenchCommand;
import io.driftwood.bench.CallsCommand;
import io.driftwood.bench.DemoCommand;
import io.driftwood.bench.PlanningCommand;
import io.driftwood.client.DriftwoodException;
import io.driftwood.storage.StorageException;
import io.driftwood.transport.Address;
import io.driftwood.transport.SeedList;
import io.driftwood.wire.Build;
import io.driftwood.wire.VersionRange;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** To add a subcommand, add its class to the list. */
@Command(
        name = "driftwood",
        description = "A replicated object heap that spans machines and collects its own garbage.",
        synopsisSubcommandLabel = "COMMAND",
        footer = {
            "  run       Runs a program from its source: run FILE.java [ARGUMENT...]",
            "In a checkout, also:",
            "  compare   Runs the bench in turn with Redis, Hazelcast or Ignite.",
            "  ycsb      Runs YCSB in turn with Hazelcast and Redis.",
            "  test      Runs every check and test. Options go to Maven.",
            "  test-example",
            "            Tests only the example, against the released jars.",
            "  release   Makes the release archive and the client's jars, in dist/."
        },
        subcommands = {
            DemoCommand.class,
            BenchCommand.class,
            CallsCommand.class,
            PlanningCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            InitCommand.class,
            CertsCommand.class,
            StatusCommand.class,
            InspectCommands.Busiest.class,
            InspectCommands.Usage.class,
            GetCommand.class,
            SearchCommands.ScanMap.class,
            SearchCommands.Find.class,
            ImportCommand.class,
            GatewayCommand.class,
            WhyCommand.class,
            RootsCommands.Listing.class,
            RootsCommands.Protect.class,
            RootsCommands.Unprotect.class,
            RootsCommands.PutBack.class,
            RootsCommands.Discard.class,
            OperatorCommands.Programs.class,
            OperatorCommands.Collect.class,
            SpreadCommand.class,
            OperatorCommands.Drain.class,
            OperatorCommands.Undrain.class,
            MaintenanceCommands.Maintenance.class,
            MaintenanceCommands.SafeToStop.class,
            MaintenanceCommands.FinishUpgrade.class,
            OperatorCommands.Forget.class,
            OperatorCommands.Evict.class,
            OperatorCommands.Recover.class,
            SalvageCommand.class,
            HoldCommands.Held.class,
            HoldCommands.Attach.class,
            HoldCommands.ReleaseHeld.class,
            BackupCommand.class,
            RestoreCommand.class,
            ExportCommand.class,
            ViewsCommand.class,
            ConvertCommand.class,
            SimulateCommand.class,
            TortureCommand.class,
        })
public final class Main {
    @Option(
            names = {"-V", "--version"},
            versionHelp = true,
            description = "Shows the version.")
    boolean version;

    public static void main(String[] args) {
        try {
            for (String argument : args) Arguments.checkDecoded(argument);
        } catch (IllegalArgumentException e) {
            System.err.println("driftwood: " + e.getMessage());
            System.exit(CommandLine.ExitCode.USAGE);
        }
        // A node lives long, so it does not load the other commands.
        if (args.length > 0 && args[0].equals("node"))
            System.exit(commandLine(new NodeCommand())
                    .setCommandName("driftwood node")
                    .execute(Arrays.copyOfRange(args, 1, args.length)));
        int code = commandLine(new Main()).execute(args);
        // A PrintStream keeps its failures to itself, and a script would take what was saved for the whole.
        if (code == CommandLine.ExitCode.OK && System.out.checkError()) {
            System.err.println("driftwood: the command succeeded, but its output could not all be written");
            code = CommandLine.ExitCode.SOFTWARE;
        }
        System.exit(code);
    }

    public static CommandLine commandLine(Object command) {
        var line = new CommandLine(command);
        line.getCommandSpec().version("driftwood " + Build.VERSION + ", protocol " + VersionRange.SPOKEN);
        addHelp(line);
        return line.registerConverter(Duration.class, converter(Units::parseTime))
                .registerConverter(Address.class, converter(SeedList::parseOne))
                .registerConverter(Path.class, converter(Arguments::path))
                .setExpandAtFiles(false) // Or a key that begins with @ would be replaced by the words of a file.
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpAutoWidth(true)
                .setParameterExceptionHandler(Main::badUsage)
                .setExecutionExceptionHandler((thrown, failed, _) -> failed(thrown, failed));
    }

    private static void addHelp(CommandLine line) {
        var spec = line.getCommandSpec();
        spec.usageMessage().sortOptions(false).abbreviateSynopsis(true);
        if (spec.findOption("--help") == null)
            spec.addOption(CommandLine.Model.OptionSpec.builder("-h", "--help")
                    .usageHelp(true)
                    .description("Shows this help.")
                    .build());
        line.getSubcommands().values().forEach(Main::addHelp);
    }

    private static <T> CommandLine.ITypeConverter<T> converter(Function<String, T> parse) {
        return text -> {
            try {
                return parse.apply(text);
            } catch (IllegalArgumentException e) {
                throw new CommandLine.TypeConversionException(e.getMessage());
            }
        };
    }

    private static int badUsage(CommandLine.ParameterException thrown, String[] args) {
        CommandLine line = thrown.getCommandLine();
        line.getErr().println("driftwood: " + thrown.getMessage());
        if (!line.getSubcommands().isEmpty()) line.usage(line.getErr());
        else line.getErr().println("Try `" + line.getCommandSpec().qualifiedName() + " --help`.");
        return CommandLine.ExitCode.USAGE;
    }

    private static int failed(Exception wrapped, CommandLine line) {
        Throwable thrown =
                wrapped instanceof CompletionException && wrapped.getCause() != null ? wrapped.getCause() : wrapped;
        boolean explained = thrown instanceof CommandException
                || thrown instanceof IllegalArgumentException
                || thrown instanceof DriftwoodException
                || thrown instanceof UncheckedIOException
                || thrown instanceof StorageException;
        if (explained) line.getErr().println("driftwood: " + thrown.getMessage());
        else thrown.printStackTrace(line.getErr());
        line.getErr().flush();
        return CommandLine.ExitCode.SOFTWARE;
    }
}
