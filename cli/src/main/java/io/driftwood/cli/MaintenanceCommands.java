package io.driftwood.cli;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.NewCoordinator;
import io.driftwood.client.Operator;
import io.driftwood.client.RefusedException;
import io.driftwood.wire.AdminCommand;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands for restarting and upgrading many nodes at once. */
final class MaintenanceCommands {
    private MaintenanceCommands() {}

    static final class Nodes {
        @Option(names = "--node", paramLabel = "NODE", description = "One node, by its id or its address.")
        private @Nullable String node;

        @Option(names = "--host", paramLabel = "LABEL", description = "The nodes of a host.")
        private @Nullable String host;

        @Option(names = "--rack", paramLabel = "LABEL", description = "The nodes of a rack, as RACK or ZONE/RACK.")
        private @Nullable String rack;

        @Option(names = "--zone", paramLabel = "LABEL", description = "The nodes of a zone.")
        private @Nullable String zone;

        @Override
        public String toString() {
            if (node != null) return "node " + node;
            if (host != null) return "host " + host;
            return rack != null ? "rack " + rack : "zone " + zone;
        }
    }

    @Command(name = "maintenance", description = "Holds off the repair of nodes that you are about to stop.")
    static final class Maintenance extends OperatorCommands.Asking {
        @ArgGroup(multiplicity = "1")
        private Nodes nodes = new Nodes();

        @Option(
                names = "--for",
                required = true,
                paramLabel = "TIME",
                description = "How long, such as 20m. 0s ends it.")
        private Duration length = Duration.ZERO;

        Maintenance() {
            super(AdminCommand.MAINTENANCE);
        }

        @Override
        void ask(Operator operator) throws InterruptedException {
            print(operator, length.toMillis() + " " + nodes);
        }
    }

    @Command(
            name = "finish-upgrade",
            description = "Switches to the new release's formats. No node can go back afterwards.")
    static final class FinishUpgrade extends OperatorCommands.Asking {
        @Option(
                names = "--wait",
                paramLabel = "TIME",
                description = "The longest to wait for every shard to switch. Default: 2m.")
        private Duration patience = Duration.ofMinutes(2);

        FinishUpgrade() {
            super(AdminCommand.FINISH_UPGRADE);
        }

        @Override
        void ask(Operator operator) throws InterruptedException {
            long deadlineNs = System.nanoTime() + patience.toNanos();
            String answer = answer(operator);
            for (; answer.startsWith(AdminCommand.SWITCHING); answer = answer(operator)) {
                if (System.nanoTime() - deadlineNs >= 0)
                    throw new CommandException("it has not finished yet, and goes on. " + answer);
                Thread.sleep(250);
            }
            System.out.println(answer);
        }

        private static String answer(Operator operator) throws InterruptedException {
            return new String(
                    NewCoordinator.waitFor(() -> operator.ask(AdminCommand.FINISH_UPGRADE)), StandardCharsets.UTF_8);
        }
    }

    @Command(
            name = "safe-to-stop",
            description = "Exits with 0 if every shard would go on serving without these nodes.")
    static final class SafeToStop extends OperatorCommands.Asking {
        @ArgGroup(multiplicity = "1")
        private Nodes nodes = new Nodes();

        @Option(names = "--wait", paramLabel = "TIME", description = "The longest to wait for that. Default: 0s.")
        private Duration patience = Duration.ZERO;

        SafeToStop() {
            super(AdminCommand.SAFE_TO_STOP);
        }

        @Override
        void ask(Operator operator) throws InterruptedException {
            long deadlineNs = System.nanoTime() + patience.toNanos();
            for (String obstacle = obstacle(operator); !obstacle.isEmpty(); obstacle = obstacle(operator)) {
                if (System.nanoTime() - deadlineNs >= 0)
                    throw new CommandException("it is not safe to stop " + nodes + ". " + obstacle);
                Thread.sleep(250);
            }
            System.out.println("It is safe to stop " + nodes + ".");
        }

        private String obstacle(Operator operator) {
            try {
                return new String(operator.ask(AdminCommand.SAFE_TO_STOP, nodes.toString()), StandardCharsets.UTF_8);
            } catch (RefusedException e) {
                return "The coordinator has not answered: " + e.getMessage();
            }
        }
    }
}
