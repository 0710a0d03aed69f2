package io.driftwood.cli;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.Units;
import io.driftwood.admin.ViewsText;
import io.driftwood.client.HeapViews;
import io.driftwood.client.Options;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "views",
        description = "Serves, lists, takes, keeps or drops views of the heap as it was.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            ServeViewsCommand.class,
            ViewsCommand.Listing.class,
            ViewsCommand.Take.class,
            ViewsCommand.Keep.class,
            ViewsCommand.Drop.class
        })
final class ViewsCommand {
    static final class ServerOption {
        @Option(
                names = "--views",
                paramLabel = "NAME@HOST:PORT",
                description = "The view server. Default: DRIFTWOOD_VIEWS, or the local cluster's.")
        @Nullable
        String address;

        HeapViews of(ClusterOptions cluster) {
            Options options = cluster.viewServer(address);
            if (options == null)
                throw new CommandException("give --views, the address of what `driftwood views serve` runs, or start"
                        + " a local cluster with `driftwood cluster up --views`");
            return HeapViews.at(options);
        }
    }

    abstract static class AtServer implements Runnable {
        @Mixin
        private ServerOption server = new ServerOption();

        @Mixin
        private ClusterOptions cluster = new ClusterOptions();

        HeapViews views() {
            return server.of(cluster);
        }
    }

    abstract static class OfOneView extends AtServer {
        @Parameters(paramLabel = "VIEW", description = "Its instant, as `views list` shows it.")
        private String view = "";

        Instant instant() {
            try {
                return OffsetDateTime.parse(view.strip()).toInstant();
            } catch (DateTimeParseException e) {
                throw new CommandException("'" + view + "' is not an instant such as 2027-01-10T08:30:00.250Z."
                        + " `driftwood views list` shows each view's");
            }
        }
    }

    @Command(name = "list", description = "Shows each view, with its age.")
    static final class Listing extends AtServer {
        @Override
        public void run() {
            System.out.print(ViewsText.of(views().statusForOperator()));
        }
    }

    @Command(name = "take", description = "Takes a view, as before a deploy, and prints its instant.")
    static final class Take extends AtServer {
        @Option(names = "--keep", description = "It lasts until it is dropped.")
        private boolean isKept;

        @Override
        public void run() {
            long beganNs = System.nanoTime();
            Instant instant = views().takeForOperator();
            if (isKept) views().keep(instant);
            System.out.println(instant);
            System.err.println("Ready in " + Units.time((System.nanoTime() - beganNs) / 1_000_000) + ".");
        }
    }

    @Command(name = "keep", description = "Has a view last until it is dropped.")
    static final class Keep extends OfOneView {
        @Override
        public void run() {
            views().keep(instant());
            System.out.println("The view of " + instant() + " lasts until `driftwood views drop`.");
        }
    }

    @Command(name = "drop", description = "Ends a view now, even if it is being read.")
    static final class Drop extends OfOneView {
        @Override
        public void run() {
            views().drop(instant());
            System.out.println("The view of " + instant() + " has ended.");
        }
    }
}
