package io.driftwood.cli;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.Units;
import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.backup.Manifest;
import io.driftwood.backup.RestorePlan;
import io.driftwood.node.NodeSettings;
import io.driftwood.server.BackupFiles;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.disk.StagedDirectory;
import io.driftwood.server.disk.TitledFile;
import io.driftwood.transport.Address;
import io.driftwood.transport.SeedList;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The part of {@code restore} that puts what {@code backup} made on any nodes. */
final class RestoreLayout {
    private static final String PLAN_TITLE = "A plan for restoring in Driftwood's format " + TitledFile.OF_THIS_RELEASE;

    @Option(
            names = "--nodes",
            paramLabel = "HOST:PORT,...",
            description = "The new cluster's nodes, as they will advertise themselves. List the zones in turn.")
    private @Nullable String nodes;

    @Option(
            names = "--local",
            paramLabel = "N",
            description = "In place of --nodes: so many on this machine, for `cluster up`.")
    private @Nullable Integer local;

    @Option(names = "--port", paramLabel = "PORT", description = "With --local, the first port. Default: 7400.")
    private int port = ClusterPlan.DEFAULT_PORT;

    @Option(
            names = "--plan",
            paramLabel = "FILE",
            description = "With --nodes, writes only this plan, from the manifest alone. With --node, reads it.")
    private @Nullable Path planFile;

    @Option(
            names = "--node",
            paramLabel = "HOST:PORT",
            description = "Makes just this node's data directory, from the plan and its own files.")
    private @Nullable Address node;

    boolean isGiven() {
        return nodes != null || local != null || planFile != null || node != null;
    }

    boolean isOfOneNode() {
        return node != null;
    }

    void restore(BackupFiles backup, @Nullable String name, @Nullable Path to) throws IOException {
        if (!isGiven() && name == null && to == null) {
            verify(backup);
        } else if (node != null) {
            if (planFile == null || to == null || name != null || nodes != null || local != null)
                throw new CommandException("--node goes with --from, --plan and --to, and nothing else");
            restoreOne(backup, planFile, node.toString(), to);
        } else if (name == null || (nodes == null) == (local == null) || (to == null) == (planFile == null)) {
            throw new CommandException("give --cluster, one of --nodes and --local, and one of --to and --plan");
        } else if (to == null) {
            writePlan(draw(backup, name), Objects.requireNonNull(planFile));
        } else {
            restoreAll(backup, draw(backup, name), to);
        }
    }

    private static void verify(BackupFiles backup) throws IOException {
        BackupFiles.Contents contents = backup.read();
        Manifest manifest = contents.manifest();
        backup.verify(manifest);
        System.out.println("This backup of '" + manifest.cluster() + "', finished at " + contents.finished()
                + ", can be restored. It has " + manifest.shards().size() + " shards and "
                + Units.bytes(manifest.bytes()) + ".");
    }

    private RestorePlan draw(BackupFiles backup, String name) throws IOException {
        Manifest manifest = backup.read().manifest();
        NodeSettings.checkRestoredName(name, manifest.cluster());
        List<String> addresses = local != null
                ? IntStream.rangeClosed(1, local)
                        .mapToObj(new ClusterPlan(Path.of(""), local).basePort(port)::address)
                        .toList()
                : SeedList.parse(Objects.requireNonNull(nodes)).addresses();
        return RestorePlan.draw(manifest, name, addresses, new SecureRandom());
    }

    private static void writePlan(RestorePlan plan, Path file) throws IOException {
        // Nodes that were given two plans would be two clusters, of which neither could open.
        if (FileChecks.Unchecked.exists(file)) throw new CommandException(file + " is there already");
        TitledFile.write(file, PLAN_TITLE, plan::write);
        System.out.println("Give each machine " + file + ", which is secret, and these files of the backup:");
        for (String address : plan.addresses())
            System.out.println("  " + address + "  "
                    + plan.filesOf(address).stream().map(BackupFiles::nameOf).collect(Collectors.joining(" ")));
        System.out.println("On each, run `driftwood restore --from DIR --plan FILE --node HOST:PORT --to DATA`. "
                + howToStart(plan));
    }

    private static void restoreOne(BackupFiles backup, Path planFile, String address, Path to) throws IOException {
        TitledFile file = TitledFile.read(planFile);
        if (!file.title().equals(PLAN_TITLE))
            throw new CommandException(planFile + " is not a whole plan that this release has made. Make it again");
        RestorePlan plan = RestorePlan.read(file.body());
        StagedDirectory.fill(to, backup.directory(), stage -> backup.restore(plan, address, stage));
        System.out.println(to + " is the data directory of " + address + ". " + howToStart(plan));
    }

    private void restoreAll(BackupFiles backup, RestorePlan plan, Path to) throws IOException {
        List<String> addresses = plan.addresses();
        StagedDirectory.fill(to, backup.directory(), stage -> {
            for (int i = 0; i < addresses.size(); i++)
                backup.restore(plan, addresses.get(i), LocalCluster.dataOf(stage, i + 1));
            if (local != null) LocalCluster.adopt(stage, plan.name(), addresses);
        });
        if (local != null) {
            System.out.println("Restored. Start it with `driftwood cluster up --dir " + to + "`.");
            return;
        }
        System.out.println("Restored. Each node's data directory must hold just this:");
        for (int i = 0; i < addresses.size(); i++)
            System.out.println("  " + addresses.get(i) + "  " + LocalCluster.dataOf(to, i + 1));
        System.out.println(howToStart(plan));
    }

    private static String howToStart(RestorePlan plan) {
        return "Start every node with `cluster = " + plan.name()
                + "`, and do not run `init`. Programs need that name too.";
    }
}
