package io.driftwood.cli;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.GivenIds;
import io.driftwood.admin.ObjectText;
import io.driftwood.admin.StoredMap;
import io.driftwood.admin.Table;
import io.driftwood.admin.Types;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Operator;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ObjectIds;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Shows an object, a named root or a key of a map, or lists the roots.")
final class GetCommand implements Runnable {
    private static final int PAGE = 1000;

    @Parameters(
            index = "0",
            arity = "0..1",
            paramLabel = "ROOT|REF",
            description = "A root's name, or shard:slot:generation[@cluster].")
    private @Nullable String what;

    @Parameters(
            index = "1..*",
            paramLabel = "KEY",
            description = "If that is a map: a key, with a word for each part of a record.")
    private List<String> key = new ArrayList<>();

    @Option(names = "--root", description = "It is a root's name, though it looks like a reference.")
    private boolean isRoot;

    @Option(names = "--ref", description = "It is a reference, though a root has that name.")
    private boolean isRef;

    @Mixin
    private ClusterOptions.WithName cluster = new ClusterOptions.WithName();

    @Override
    public void run() {
        String name = what;
        if (isRoot && isRef) throw new CommandException("give --root or --ref, not both");
        if (name == null) asProgram(GetCommand::listRoots);
        else if (isRef || (!isRoot && isReference(name))) show(map -> GivenIds.resolve(name, map));
        else asProgram(scope -> showRoot(scope, name));
    }

    /** A root may be named for a time of day, such as 12:30:15. */
    private boolean isReference(String name) {
        if (!GivenIds.looksLikeOne(name)) return false;
        try (Driftwood heap = cluster.visit();
                Scope scope = heap.scope()) {
            if (scope.getRoot(name) != null)
                throw new CommandException("'" + name + "' is a root's name, and could be a reference too."
                        + " Say which you mean, with --root or --ref");
        } catch (DriftwoodException outOfReach) {
            // An object can be shown while no program can join.
            System.err.println("The roots can't be read, so '" + name + "' is taken for a reference.");
        }
        return true;
    }

    private void asProgram(Consumer<Scope> work) {
        try (Driftwood heap = cluster.visit();
                Scope scope = heap.scope()) {
            work.accept(scope);
        }
    }

    private static void listRoots(Scope scope) {
        var table = new Table("ROOT", "OBJECT");
        roots(scope).forEach((name, id) -> table.row(name, Refs.format(id)));
        System.out.print(table);
    }

    static Map<String, Long> roots(Scope scope) {
        Map<String, Long> roots = new LinkedHashMap<>();
        for (List<String> page = scope.listRoots("", PAGE);
                !page.isEmpty();
                page = scope.listRoots(page.getLast(), PAGE)) {
            for (String name : page) {
                Ref target = scope.getRoot(name);
                if (target != null) roots.put(name, target.id());
            }
        }
        return roots;
    }

    private void showRoot(Scope scope, String name) {
        Ref target = scope.getRoot(name);
        if (target == null) throw new CommandException("there is no root named '" + name + "'");
        show(_ -> target.id());
    }

    private void show(ToLongFunction<ClusterMap> target) {
        try (Operator operator = Operator.connect(cluster.options())) {
            ClusterMap map = GivenIds.anyMap(operator);
            long ref = target.applyAsLong(map);
            long shown = key.isEmpty() ? ref : new StoredMap(operator, operator.status(), ref).lookUp(key);
            if (!key.isEmpty() && shown == Refs.NULL)
                throw new CommandException("the map has no key '" + String.join(" ", key) + "'");
            System.out.print(ObjectText.of(operator, new Types(cluster), shown));
            System.out.println("Its id is " + ObjectIds.format(ObjectIds.clusterOf(shown, map), shown) + ".");
        }
    }
}
