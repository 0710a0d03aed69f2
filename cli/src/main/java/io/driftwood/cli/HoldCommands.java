package io.driftwood.cli;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.SalvageHold;
import io.driftwood.admin.Types;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Operator;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for what a salvage holds. */
final class HoldCommands {
    private static final int MAX_LISTED = 50;

    private HoldCommands() {}

    abstract static class OnHold implements Callable<Integer> {
        @Mixin
        private ClusterOptions.WithName cluster = new ClusterOptions.WithName();

        abstract String take(SalvageHold hold) throws InterruptedException;

        @Override
        public Integer call() throws InterruptedException {
            try (Operator operator = Operator.connect(cluster.options());
                    Driftwood heap = cluster.visit()) {
                System.out.println(take(new SalvageHold(operator, heap, new Types(cluster))));
            }
            return 0;
        }
    }

    @Command(name = "held", description = "Lists what a salvage holds and no root leads to, the largest first.")
    static final class Held extends OnHold {
        @Option(names = "--all", description = "Lists all, and not only the first " + MAX_LISTED + ".")
        private boolean isAll;

        @Override
        String take(SalvageHold hold) throws InterruptedException {
            return hold.list(isAll ? Integer.MAX_VALUE : MAX_LISTED);
        }
    }

    @Command(name = "attach", description = "Points a named root at an object that a salvage holds.")
    static final class Attach extends OnHold {
        @Parameters(index = "0", paramLabel = "REF", description = "The object, as `held` shows it.")
        private String id = "";

        @Parameters(index = "1", paramLabel = "ROOT", description = "A new root, or one whose object is lost.")
        private String name = "";

        @Override
        String take(SalvageHold hold) throws InterruptedException {
            return hold.attach(id, name);
        }
    }

    @Command(name = "release-held", description = "Ends a salvage's hold, so that what no root leads to is freed.")
    static final class ReleaseHeld extends OnHold {
        @Option(names = "--force", description = "Does it. Without this, it only says what would be freed.")
        private boolean force;

        @Override
        String take(SalvageHold hold) throws InterruptedException {
            return hold.release(force, MAX_LISTED);
        }
    }
}
