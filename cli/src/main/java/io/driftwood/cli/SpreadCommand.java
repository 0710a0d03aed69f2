package io.driftwood.cli;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.Table;
import io.driftwood.admin.Units;
import io.driftwood.client.Driftwood;
import io.driftwood.client.LostException;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.MapSpreader;
import io.driftwood.client.collections.SpreadProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "spread", description = "Moves a share of each named map to the shards of new nodes, while it is used.")
final class SpreadCommand implements Runnable {
    private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(2);

    @Parameters(paramLabel = "ROOT", description = "The names of the maps. The default is all of them.")
    private List<String> names = new ArrayList<>();

    @Mixin
    private ClusterOptions.WithName cluster = new ClusterOptions.WithName();

    private long reportedNs = System.nanoTime();

    @Override
    public void run() {
        try (Driftwood heap = cluster.visit()) {
            List<String> maps = mapsIn(heap);
            if (maps.isEmpty()) System.out.println("No named root points to a map.");
            for (String name : maps) {
                try (Scope scope = heap.scope()) {
                    Ref map = mapAt(scope, name);
                    String shown = Table.printable(name);
                    if (map != null) summarise(shown, MapSpreader.spread(heap, map, now -> report(shown, now)));
                }
            }
        }
    }

    /** All the names are checked before anything moves. */
    private List<String> mapsIn(Driftwood heap) {
        try (Scope scope = heap.scope()) {
            for (String name : names) {
                if (scope.getRoot(name) == null) throw new CommandException("there is no root named '" + name + "'");
                if (mapAt(scope, name) == null) throw new CommandException("the root '" + name + "' is not a map");
            }
            if (!names.isEmpty()) return names;
            return GetCommand.roots(scope).keySet().stream()
                    .filter(name -> mapAt(scope, name) != null)
                    .toList();
        }
    }

    private static @Nullable Ref mapAt(Scope scope, String name) {
        Ref target = scope.getRoot(name);
        try {
            return target != null && MapSpreader.isMap(scope.read(target)) ? target : null;
        } catch (LostException e) {
            return null;
        }
    }

    private void report(String name, SpreadProgress now) {
        if (now.remaining() == 0 || System.nanoTime() - reportedNs < BETWEEN_REPORTS.toNanos()) return;
        reportedNs = System.nanoTime();
        System.out.printf(
                "%s: %s leaves moved, and %s to go.%n", name, Units.count(now.moved()), Units.count(now.remaining()));
    }

    private static void summarise(String name, SpreadProgress end) {
        if (end.surplus() == 0) System.out.printf("%s: no shard has more than its share.%n", name);
        else
            System.out.printf(
                    "%s: %s of %s leaves moved.%n", name, Units.count(end.moved()), Units.count(end.leaves()));
        if (end.withMutableValues() > 0)
            System.out.printf(
                    "  %s stay, since their values are mutable. A program can move those, with spread(rewrite, progress).%n",
                    Units.count(end.withMutableValues()));
        if (end.passedOver() > 0)
            System.out.printf(
                    "  %s were busy, damaged or gone. Run this again for the busy ones.%n",
                    Units.count(end.passedOver()));
    }
}
