package io.driftwood.cli;

import io.driftwood.admin.CommandException;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.disk.FileTrees;
import java.io.File;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node from starting empty beside its own data. Earlier releases took the quotes or the comment in a {@code data}
 * line for part of the path, and made a directory of that name. If all nodes left theirs behind, the heap would be gone.
 */
final class DataDirectory {
    private DataDirectory() {}

    /** @param lines all that a file says of {@code data}, of which the last counts */
    static Path meantBy(List<Setting> lines, Consumer<String> warnings) {
        Setting line = lines.getLast();
        Path literal = Path.of(line.literal()).toAbsolutePath();
        Path meant = meant(line);
        if (hasData(literal) && !literal.equals(meant)) {
            if (meant != null && hasData(meant))
                throw new IllegalArgumentException("a node has kept data both in <" + meant + "> and in <" + literal
                        + ">, as an earlier release read this line. Move away the one that was not used last");
            warnings.accept("the data is in <" + literal + ">, as an earlier release read " + line
                    + ", so that is used. Stop the node, and rename it to what you meant");
            return literal;
        }
        if (meant == null) return Arguments.path(line.value()); // It says what is wrong.
        for (Setting earlier : lines) {
            checkNotLeftIn(Path.of(earlier.literal()), meant);
            checkNotLeftIn(meant(earlier), meant);
        }
        return meant;
    }

    /** For a line that has been tidied since it was misread. */
    static void checkNoneIsLeftBeside(Path data) {
        Path chosen = data.toAbsolutePath();
        List<Path> lookalikes = new ArrayList<>();
        for (String quotes : List.of("\"\"", "''", "\u201C\u201D"))
            lookalikes.addAll(asIfTyped(quotes.charAt(0) + data.toString() + quotes.charAt(1)));
        for (String name : names(chosen.getParent())) {
            String sibling = chosen.getParent() + File.separator + name;
            if (sibling.startsWith(chosen.toString()) && chosen.equals(meant(Setting.of("data", sibling))))
                lookalikes.addAll(asIfTyped(sibling));
        }
        for (Path lookalike : lookalikes) checkNotLeftIn(lookalike, chosen);
    }

    /** A locale that can't spell a name has never made a directory of it. */
    private static List<Path> asIfTyped(String text) {
        try {
            return List.of(Path.of(text));
        } catch (InvalidPathException e) {
            return List.of();
        }
    }

    private static void checkNotLeftIn(@Nullable Path other, Path chosen) {
        if (other != null && hasData(other) && !hasData(chosen))
            throw new CommandException("<" + chosen + "> has no data, but <" + other.toAbsolutePath()
                    + "> has a node's. Rename that to the first, or move it away if the node is to start empty");
    }

    private static @Nullable Path meant(Setting line) {
        try {
            return Arguments.path(line.value()).toAbsolutePath();
        } catch (IllegalArgumentException unclear) {
            return null;
        }
    }

    /** A node writes a record each time that it starts. */
    private static boolean hasData(Path directory) {
        return names(directory.toAbsolutePath()).stream().anyMatch(name -> name.startsWith("record-"));
    }

    private static List<String> names(@Nullable Path directory) {
        try {
            if (directory == null || !FileChecks.isDirectory(directory)) return List.of();
            return FileTrees.list(directory).stream()
                    .map(entry -> String.valueOf(entry.getFileName()))
                    .toList();
        } catch (AccessDeniedException ofAnotherUser) {
            return List.of();
        } catch (IOException e) {
            throw new CommandException("cannot read " + directory + ": " + e);
        }
    }
}
