package io.driftwood.cli;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.GoneNodes;
import io.driftwood.admin.NewCoordinator;
import io.driftwood.admin.StatusText;
import io.driftwood.admin.Units;
import io.driftwood.client.Operator;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that are each one {@link AdminCommand}. */
final class OperatorCommands {
    private OperatorCommands() {}

    abstract static class Asking implements Callable<Integer> {
        private final AdminCommand command;

        @Mixin
        private ClusterOptions.WithName cluster = new ClusterOptions.WithName();

        Asking(AdminCommand command) {
            this.command = command;
        }

        abstract void ask(Operator operator) throws InterruptedException;

        final void print(Operator operator, String arguments) throws InterruptedException {
            byte[] answer = NewCoordinator.waitFor(() -> operator.ask(command, arguments));
            System.out.println(new String(answer, StandardCharsets.UTF_8));
        }

        @Override
        public Integer call() throws InterruptedException {
            try (Operator operator = Operator.connect(cluster.options())) {
                ask(operator);
            }
            return 0;
        }
    }

    static class OfNode extends Asking {
        @Parameters(paramLabel = "NODE", description = "Its id or its address.")
        String node = "";

        OfNode(AdminCommand command) {
            super(command);
        }

        @Override
        void ask(Operator operator) throws InterruptedException {
            print(operator, node);
        }
    }

    static ClusterStatus await(Operator operator, Duration patience, Predicate<ClusterStatus> done)
            throws InterruptedException {
        long beganNs = System.nanoTime();
        var progress = new WaitReporter(System.err);
        while (true) {
            ClusterStatus status = operator.status();
            if (status.coordinator() != 0 && done.test(status)) return status;
            long waitedMs = (System.nanoTime() - beganNs) / 1_000_000;
            if (waitedMs > patience.toMillis())
                throw new CommandException("it has not finished after " + Units.time(patience.toMillis())
                        + ", and goes on.\n" + StatusText.summary(status).strip());
            progress.waited(waitedMs, status);
            Thread.sleep(250);
        }
    }

    @Command(name = "programs", description = "Lists programs, with their leases and how many references they hold.")
    static final class Programs extends Asking {
        Programs() {
            super(AdminCommand.PROGRAMS);
        }

        @Override
        void ask(Operator operator) throws InterruptedException {
            System.out.print(StatusText.programs(
                    Reader.of(operator.ask(AdminCommand.PROGRAMS)).list(ClusterStatus.Program::read)));
        }
    }

    @Command(name = "collect", description = "Starts a cycle now, and waits for it. The cluster never needs this.")
    static final class Collect extends Asking {
        @Option(names = "--wait", paramLabel = "TIME", description = "The longest to wait. Default: 2m.")
        private Duration patience = Duration.ofMinutes(2);

        Collect() {
            super(AdminCommand.COLLECT);
        }

        @Override
        void ask(Operator operator) throws InterruptedException {
            ClusterStatus before = await(operator, patience, _ -> true);
            operator.collect();
            ClusterStatus after = await(
                    operator,
                    patience,
                    status -> status.lastFullCycle() > before.cycle().cycle());
            System.out.println("Cycle " + after.lastFullCycle() + " is complete. Stored objects: "
                    + Units.count(before.objects()) + " before, " + Units.count(after.objects()) + " now.");
        }
    }

    @Command(name = "drain", description = "Moves everything off a node, and waits until it can be stopped.")
    static final class Drain extends OfNode {
        @Option(names = "--wait", paramLabel = "TIME", description = "The longest to wait, or 0s not to. Default: 1h.")
        private Duration patience = Duration.ofHours(1);

        Drain() {
            super(AdminCommand.DRAIN);
        }

        @Override
        void ask(Operator operator) throws InterruptedException {
            print(operator, node);
            if (patience.isZero()) return;
            await(operator, patience, status -> status.nodes().stream().anyMatch(this::isDrained));
            System.out.println("Node " + node + " holds nothing, and can be stopped.");
        }

        private boolean isDrained(ClusterStatus.Node each) {
            boolean named =
                    each.address().equals(node) || String.valueOf(each.id()).equals(node);
            return named && each.state() == ClusterStatus.NodeState.DRAINED;
        }
    }

    @Command(name = "undrain", description = "Lets a drained node hold shards again.")
    static final class Undrain extends OfNode {
        Undrain() {
            super(AdminCommand.UNDRAIN);
        }
    }

    @Command(name = "forget", description = "Takes a stopped node that holds nothing off the cluster's map.")
    static final class Forget extends OfNode {
        Forget() {
            super(AdminCommand.FORGET);
        }
    }

    @Command(name = "evict", description = "Expires a program now, so that what it holds can be collected.")
    static final class Evict extends Asking {
        @Parameters(paramLabel = "PROGRAM", arity = "0..1", description = "Its id, from `programs`.")
        private @Nullable Integer program;

        @Option(
                names = "--silent",
                paramLabel = "TIME",
                description = "Instead, every program that has been silent so long.")
        private @Nullable Duration silent;

        Evict() {
            super(AdminCommand.EVICT);
        }

        @Override
        void ask(Operator operator) throws InterruptedException {
            if ((program == null) == (silent == null)) throw new CommandException("give a program's id, or --silent");
            print(operator, silent == null ? String.valueOf(program) : "silent " + silent.toMillis());
        }
    }

    @Command(
            name = "recover",
            description = "Takes the cluster on without nodes that are gone for good, if that loses nothing.")
    static final class Recover extends Asking {
        @Option(
                names = "--gone",
                paramLabel = "NODE",
                split = ",",
                description = "The ids or addresses of nodes that can never come back.")
        private List<String> gone = new ArrayList<>();

        @Option(names = "--force", description = "Does it. Without this, it only says what it would do.")
        private boolean force;

        @Option(names = "--wait", paramLabel = "TIME", description = "With --gone: the longest to wait. Default: 1h.")
        private Duration patience = Duration.ofHours(1);

        @Parameters(
                arity = "0..1",
                paramLabel = "SHARD",
                description =
                        "In place of --gone: one shard that waits because of a lost disk, or 0 for the directory.")
        private @Nullable Integer shard;

        Recover() {
            super(AdminCommand.RECOVER);
        }

        @Override
        void ask(Operator operator) throws InterruptedException {

            if (gone.isEmpty() == (shard == null)) throw new CommandException("give either --gone NODE or a shard");
            if (shard != null) {
                recoverGroup(operator, shard);
                return;
            }
            var nodes = new GoneNodes(operator, gone, System.out);
            if (force) nodes.remove(patience);
            else nodes.preview();
        }

        private void recoverGroup(Operator operator, int group) throws InterruptedException {
            if (group != Refs.DIRECTORY
                    && !NewCoordinator.appears(() -> operator.status().coordinator() != 0))
                throw new CommandException(
                        "no coordinator answers, and that must be put right first. See `driftwood status`");
            print(operator, group + (force ? " force" : ""));
        }
    }
}
