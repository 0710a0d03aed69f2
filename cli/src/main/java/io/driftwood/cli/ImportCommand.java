package io.driftwood.cli;

import com.fasterxml.jackson.core.JsonParser;
import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.json.Json;
import io.driftwood.cli.MapImport.Check;
import io.driftwood.client.Driftwood;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "import", description = "Puts entries in a map, from lines of JSON such as `export --map` prints.")
final class ImportCommand implements Runnable {
    @Parameters(paramLabel = "FILE", description = "Or - for standard input.")
    private Path file = Path.of("");

    @Option(names = "--map", required = true, paramLabel = "ROOT", description = "The map's name.")
    private String name = "";

    @Option(
            names = "--like",
            paramLabel = "ROOT",
            description = "If there is no such map, makes one with this one's types, and no index.")
    private @Nullable String like;

    @Option(names = "--check", description = "Only checks the lines, and stores nothing.")
    private boolean onlyChecks;

    @Option(names = "--in-place", description = "Changes a key's mutable value itself, for all that point to it.")
    private boolean isInPlace;

    @Option(names = "--replace", description = "Gives the key a new object, which is faster. Others keep the old one.")
    private boolean replaces;

    @Option(names = "--widened", description = "Takes wider numbers where the heap has no note of a width.")
    private boolean isWidened;

    @Mixin
    private ClusterOptions.WithName cluster = new ClusterOptions.WithName();

    @Override
    public void run() {
        if (isInPlace && replaces) throw new CommandException("give --in-place or --replace, not both");
        boolean isPiped = file.toString().equals("-");
        String source = isPiped ? "the input" : file.toString();
        try (InputStream in = isPiped ? System.in : new FileInputStream(file.toFile());
                JsonParser parser = Json.FACTORY.createParser(in);
                Driftwood heap = cluster.visit()) {
            System.out.println(importInto(heap, new EntryInput(parser, source)));
        } catch (FileNotFoundException e) {
            throw new CommandException("can't read " + e.getMessage());
        } catch (IOException e) {
            throw new CommandException("can't read " + source + ": " + e.getMessage());
        }
    }

    private String importInto(Driftwood heap, EntryInput input) {
        String opened = mapIn(heap);
        Check check =
                !onlyChecks ? Check.NONE : opened.equals(name) ? Check.AGAINST_THE_MAP : Check.AGAINST_AN_EMPTY_ONE;
        try (MapLines target = MapLines.open(heap, opened)) {
            return new MapImport(target, input, isWidened, modeFor(target), check).run();
        }
    }

    /** Only the user knows whether other objects point to a mutable value, and would be left with a stale one. */
    private MapImport.Mode modeFor(MapLines target) {
        if (!target.mayHaveMutableValues()) return MapImport.Mode.REPLACE;
        if (isInPlace) return MapImport.Mode.IN_PLACE;
        if (replaces || onlyChecks || target.isEmpty()) return MapImport.Mode.REPLACE;
        throw new CommandException("the values of '" + name + "' are mutable, and other objects may point to them."
                + " Give --in-place to change those values, or --replace to give the keys new ones, and leave"
                + " whatever points to the old ones with those.\nNothing was stored.");
    }

    private String mapIn(Driftwood heap) {
        try (var scope = heap.scope()) {
            if (scope.getRoot(name) != null) return name;
        }
        if (like == null)
            throw new CommandException("there is no root '" + name + "'. Have a program open the map, which declares"
                    + " its types, or name another that has them with --like");
        if (onlyChecks) return like;
        try (MapLines other = MapLines.open(heap, like)) {
            other.map().makeAnother(name);
        }
        return name;
    }
}
