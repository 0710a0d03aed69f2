package io.driftwood.cli;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.server.BackupFiles;
import io.driftwood.server.Restore;
import io.driftwood.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = "Checks a backup, and makes from it the data directories of a cluster with a new name.")
final class RestoreCommand implements Runnable {
    @Option(
            names = "--from",
            required = true,
            paramLabel = "DIR",
            description = "What `backup` made, or a copy of every stopped node's data directory. It is only read.")
    private Path from = Path.of("");

    @Option(
            names = "--to",
            paramLabel = "DIR",
            description = "Empty, or not there. Without it, the backup is only checked.")
    private @Nullable Path to;

    @Option(
            names = "--cluster",
            paramLabel = "NAME",
            description = "For the restored cluster. No cluster may have had it.")
    private @Nullable String name;

    @Option(
            names = "--without",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "Nodes whose directories are missing. No two may share a shard.")
    private List<Address> without = new ArrayList<>();

    @Option(
            names = "--allow-killed",
            description = "You vouch that every node had ended, though some did not stop cleanly.")
    private boolean allowsKilled;

    @Mixin
    private RestoreLayout layout = new RestoreLayout();

    @Override
    public void run() {
        try {
            var backup = new BackupFiles(from);
            if (backup.exists() || layout.isOfOneNode()) {
                if (allowsKilled || !without.isEmpty())
                    throw new CommandException("--without and --allow-killed are only for copies of data directories");
                layout.restore(backup, name, to);
                return;
            }
            if (layout.isGiven())
                throw new CommandException(
                        from
                                + " was not made by `driftwood backup`. Copies of data directories go back to the same addresses");
            if ((to == null) != (name == null)) throw new CommandException("--to and --cluster go together");
            var restore = new Restore(
                    from, allowsKilled, without.stream().map(Address::toString).collect(Collectors.toSet()));
            if (to == null || name == null) {
                System.out.println("This backup of '" + restore.backup().name() + "' can be restored. It has "
                        + restore.parts().size() + " nodes.");
                return;
            }
            restore.writeTo(to, name);
            if (LocalCluster.finishRestore(from, to, name))
                System.out.println("Restored. Start it with `driftwood cluster up --dir " + to + "`.");
            else explain(restore, to, name);
        } catch (IOException e) {
            throw new CommandException("cannot restore, and the backup is as it was: " + e);
        }
    }

    private static void explain(Restore restore, Path to, String name) {
        System.out.println("Restored '" + restore.backup().name() + "' as '" + name
                + "'. Each node's data directory must hold just this:");
        for (Restore.Part part : restore.parts())
            System.out.println("  " + part.address() + "  " + to.resolve(part.path()));
        for (String address : restore.backup().absent()) System.out.println("  " + address + "  nothing");
        System.out.println("Any other node needs an empty one. Start them all with `cluster = " + name
                + "`, and do not run `init`.");
    }
}
