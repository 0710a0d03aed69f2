package io.driftwood.cli;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.ProtectedRoots;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Operator;
import io.driftwood.wire.Refs;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for undoing a change to a named root. */
final class RootsCommands {
    private RootsCommands() {}

    abstract static class Step implements Callable<Integer> {
        @Mixin
        private ClusterOptions.WithName cluster = new ClusterOptions.WithName();

        abstract String take(ProtectedRoots roots) throws InterruptedException;

        @Override
        public Integer call() throws InterruptedException {
            try (Operator operator = Operator.connect(cluster.options());
                    Driftwood heap = cluster.visit()) {
                System.out.println(take(new ProtectedRoots(operator, heap)));
            }
            return 0;
        }
    }

    abstract static class OfRoot extends Step {
        @Parameters(index = "0", paramLabel = "ROOT", description = "The root's name.")
        String name = "";
    }

    abstract static class OfTarget extends OfRoot {
        @Parameters(
                index = "1",
                arity = "0..1",
                paramLabel = "REF",
                description = "Which former target, as `roots` shows it.")
        private @Nullable String text;

        long target() {
            return text == null ? Refs.NULL : Refs.parse(text);
        }
    }

    @Command(
            name = "roots",
            description = "Lists protected roots, what is kept for them, and who has changed any root.")
    static final class Listing extends Step {
        @Override
        String take(ProtectedRoots roots) throws InterruptedException {
            return roots.list();
        }
    }

    @Command(name = "protect", description = "Has a root's target kept for a time if the root is removed or replaced.")
    static final class Protect extends OfRoot {
        @Option(names = "--keep", required = true, paramLabel = "TIME", description = "How long, such as 24h.")
        private Duration time = Duration.ZERO;

        @Override
        String take(ProtectedRoots roots) throws InterruptedException {
            return roots.protect(name, time);
        }
    }

    @Command(name = "unprotect", description = "Ends that. What is kept already stays for its time.")
    static final class Unprotect extends OfRoot {
        @Override
        String take(ProtectedRoots roots) throws InterruptedException {
            return roots.unprotect(name);
        }
    }

    @Command(name = "put-back", description = "Points a protected root at a former target again.")
    static final class PutBack extends OfTarget {
        @Override
        String take(ProtectedRoots roots) throws InterruptedException {
            return roots.putBack(name, target());
        }
    }

    @Command(name = "discard", description = "Lets go of a root's former target before its time.")
    static final class Discard extends OfTarget {
        @Option(names = "--all", description = "All that are kept for the root.")
        private boolean isAll;

        @Override
        String take(ProtectedRoots roots) throws InterruptedException {
            if (isAll != (target() == Refs.NULL)) throw new CommandException("give either a reference or --all");
            return roots.discard(name, target());
        }
    }
}
