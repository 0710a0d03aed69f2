package io.driftwood.cli;

import io.driftwood.server.disk.FileChecks;
import java.nio.file.Path;

/** Checks on what a shell, a script or a container's manifest hands to a command. */
final class Arguments {
    private Arguments() {}

    /** The JVM puts U+FFFD for bytes that its locale can't decode, so different names would become the same one. */
    static void checkDecoded(String argument) {
        if (argument.indexOf('\uFFFD') >= 0)
            throw new IllegalArgumentException("the argument '" + argument + "' is not text in this locale's encoding, "
                    + System.getProperty("sun.jnu.encoding") + ". Give it as UTF-8, with LC_ALL=C.UTF-8");
    }

    /**
     * A path that no shell has read may still have its {@code ~} or its quotes, and one from a script with Windows'
     * line ends has a carriage return. None is made under such a name, though one that exists already is used.
     */
    static Path path(String text) {
        if (text.isBlank()) throw new IllegalArgumentException("the path is empty");
        Path path = Path.of(text);
        boolean hasControl = text.matches("(?s).*\\p{Cntrl}.*");
        boolean hasOddEnd = text.matches("[~$\\s\\h\"'\\p{Pi}\\u201E].*|.*[\\s\\h]");
        if (!(hasControl || hasOddEnd) || FileChecks.Unchecked.exists(path)) return path;
        if (text.equals("~") || text.startsWith("~/")) return path(System.getProperty("user.home") + text.substring(1));
        if (hasControl)
            throw new IllegalArgumentException("the path '" + text.replaceAll("\\p{Cntrl}", "?")
                    + "' has a control character, such as a line's end");
        throw new IllegalArgumentException("the path <" + text
                + "> begins with a quote, a ~ or a variable, or has a space at one end. Write it out, without that");
    }
}
