package io.driftwood.cli;

import io.driftwood.transport.SeedList;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One line of a {@link ConfigFile}.
 *
 * @param name of the option, without its dashes
 * @param literal all that follows the name, with any quotes and comment
 */
record Setting(String name, String literal) {
    private static final String QUOTES = "\"'`\\p{Pi}\\p{Pf}\\u201E";

    /** Word processors curl quotes either way, so any curly one closes any other. */
    private static final Pattern QUOTED = Pattern.compile(
            "(?:\"([^\"]*)\"|'([^']*)'|[\\p{Pi}\\p{Pf}\\u201E]([^\\p{Pi}\\p{Pf}]*)[\\p{Pi}\\p{Pf}]),?\\s*((#|;|//).*)?");

    /** A mark within a word, as in {@code rack#1}, is part of it. */
    private static final Pattern COMMENT = Pattern.compile("((^|\\s)#|\\s(;|//|!)|[#;](\\s|$)).*");

    /** If the number were taken for a comment, {@code rack #1} and {@code rack #2} would be one label. */
    private static final Pattern NUMBERED_LABEL = Pattern.compile("([^#;]+\\s#\\d+\\w?)(\\s+[#;].*)?");

    /** Taken for part of a label, a comment makes one machine look like two. The other mistake makes two look like one. */
    private static final Pattern UNCLEAR_LABEL = Pattern.compile("[#;](?!\\d\\S*$)");

    static Setting of(String key, String literal) {
        String name = visible(key).toLowerCase(Locale.ROOT).replace('_', '-');
        return new Setting(name.replaceFirst("^--", ""), literal.strip());
    }

    /** Text that is pasted from a page or a chat brings spaces of other kinds, and characters of no width. */
    private static String visible(String text) {
        return text.replaceAll("\\p{Cf}", "").replaceAll("\\h", " ").strip();
    }

    /**
     * What its writer meant.
     *
     * @throws IllegalArgumentException if that is not clear
     */
    String value() {
        String text = visible(literal);
        if (text.matches("(?s).*\\p{Cntrl}.*"))
            throw new IllegalArgumentException("a backslash begins an escape here, so write \\\\ for one");
        Matcher quoted = QUOTED.matcher(text);
        Matcher numbered = NUMBERED_LABEL.matcher(text);
        String value;
        if (name.equals("seeds")) value = SeedList.withoutComment(text).strip();
        else if (quoted.matches()) value = inside(quoted).strip();
        else if (isLabel() && numbered.matches()) value = unquoted(numbered.group(1));
        else value = unquoted(COMMENT.matcher(text).replaceFirst("").replaceFirst("[\\s,;]+$", ""));
        if (value.matches(".*\\$[({A-Za-z_].*"))
            throw new IllegalArgumentException("variables are not expanded. Write the value out, or give it as a flag");
        return value;
    }

    private static String inside(Matcher quoted) {
        int group = 1;
        while (quoted.group(group) == null) group++;
        return quoted.group(group);
    }

    private String unquoted(String value) {
        if (value.matches("[" + QUOTES + "].*|.*[" + QUOTES + "]"))
            throw new IllegalArgumentException("its quotes must be a pair, around the whole value");
        if (value.matches(
                "[=:>]\\s.*|=.*|.*\\s=.*|.*=\\s.*|.*\\s(listen|seeds|host|rack|zone|data|memory|cluster|http)=.*"))
            throw new IllegalArgumentException("write one setting on a line, as name = value");
        if (isLabel() && UNCLEAR_LABEL.matcher(value).find())
            throw new IllegalArgumentException("put a space before a comment, or put the label in quotes");
        return value;
    }

    private boolean isLabel() {
        return name.matches("host|rack|zone");
    }

    @Override
    public String toString() {
        return "`" + name + " = " + literal.replaceAll("\\p{Cntrl}", "?") + "`";
    }
}
