package io.driftwood.transport;

import io.driftwood.wire.ClusterNames;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A list of seeds as people write it, such as {@code freight-1@10.0.0.1:7400, 10.0.0.2:7400}. Files, options, variables and Spring's
 * properties are all read here.
 *
 * @param cluster the name or id before the {@code @}, or empty
 */
public record SeedList(String cluster, List<String> addresses) {
    /** Names the cluster for every program and command that does not. */
    public static final String CLUSTER_VARIABLE = "DRIFTWOOD_CLUSTER";

    private static final String QUOTES = "\"'\\p{Pi}\\p{Pf}\\u201E";

    /** Quotes are among these because an environment file keeps them, and no address has one. */
    private static final String SEPARATORS = "\\s\\h\\p{Cf},;" + QUOTES;

    private static final Pattern NAME = Pattern.compile("([^@\\[" + SEPARATORS + "]*)[\\h" + QUOTES + "]*@");

    /** Those of a list. An IPv6 address begins with a bracket too, but closes it before its port. */
    private static final Pattern BRACKETS = Pattern.compile("^\\[(?![^\\[\\]]*]:)|]$");

    private static final Pattern HOST =
            Pattern.compile("[\\p{L}\\p{N}._-]+|[\\p{XDigit}.]*(:[\\p{XDigit}.]*){2,}(%.+)?");

    /**
     * Takes addresses between commas, semicolons, spaces or lines, perhaps in quotes or square brackets. Every word counts.
     *
     * @throws IllegalArgumentException if one is not an address, or two clusters are named
     */
    public static SeedList parse(String text) {
        Matcher named = NAME.matcher(text);
        String cluster = "";
        while (named.find()) cluster = agreed(cluster, clusterIn(named.group(1)));
        return new SeedList(
                cluster,
                words(named.replaceAll(" "))
                        .map(word -> checked(word).toString())
                        .toList());
    }

    /** @throws IllegalArgumentException unless that is just one address */
    public static Address parseOne(String text) {
        List<Address> all = words(text).map(SeedList::checked).toList();
        if (all.size() != 1) throw new IllegalArgumentException("'" + text + "' is not one address, as host:port");
        return all.get(0);
    }

    /**
     * A cluster's name or id, without any quotes and spaces around it.
     *
     * @throws IllegalArgumentException if it is neither
     */
    public static String clusterIn(String text) {
        String name = String.join(" ", words(text).toList());
        if (!ClusterNames.isValid(name))
            throw new IllegalArgumentException(
                    "'" + text + "' is not a cluster's name, which has " + ClusterNames.RULE);
        return name;
    }

    /**
     * The name that either gives, or empty if neither does.
     *
     * @throws IllegalArgumentException if they differ
     */
    public static String agreed(String one, String other) {
        if (!one.isEmpty() && !other.isEmpty() && !one.equals(other))
            throw new IllegalArgumentException("two clusters are named, '" + one + "' and '" + other + "'. Give one");
        return one.isEmpty() ? other : one;
    }

    /**
     * A line of a file, without its comment. There a semicolon may either separate two seeds or begin a comment. It begins one if words
     * follow that could not be a seed, or if it follows a whole list in quotes.
     *
     * @throws IllegalArgumentException if it could be either
     */
    public static String withoutComment(String line) {
        String text = line.replaceFirst("(#|\\s(//|!)).*", "");
        for (int at = text.indexOf(';'); at >= 0; at = text.indexOf(';', at + 1)) {
            String before = text.substring(0, at);
            List<String> parts = List.of(text.substring(at + 1).split(";", -1));
            List<String> next = words(parts.get(0)).toList();
            boolean isWhole = before.strip().matches("[%1$s][^%1$s]+[%1$s],?".formatted(QUOTES))
                    && words(before).count() > 1;
            if (next.isEmpty() || (!isWhole && hasPort(next.get(0)))) continue;
            // A lone word after other semicolons, or after a single seed, may be a seed that lacks its port.
            boolean mayBeAHost = next.size() == 1
                    && next.get(0).matches(".*[\\d.:].*")
                    && (before.contains(";") || words(before).count() == 1);
            if (mayBeAHost || parts.stream().anyMatch(SeedList::mayBeAList)) throw unclear(before, text, at);
            return before;
        }
        return text;
    }

    private static IllegalArgumentException unclear(String before, String text, int at) {
        String seeds = String.join(",", words(before).toList());
        String rest = text.substring(at + 1).strip();
        Stream<String> more = words(rest).map(word -> hasPort(word) ? word : word + ":PORT");
        return new IllegalArgumentException("it is not clear whether `" + rest + "` is a comment. If it is, write `"
                + seeds + " # " + rest + "`, and if not, `" + seeds + "," + String.join(",", more.toList()) + "`");
    }

    /** It has an address, and is no sentence: any word without a port stands alone between commas, as a mistyped seed would. */
    private static boolean mayBeAList(String text) {
        return words(text).anyMatch(SeedList::hasPort)
                && Stream.of(text.split(",", -1))
                        .allMatch(
                                item -> words(item).count() == 1 || words(item).allMatch(SeedList::hasPort));
    }

    private static boolean hasPort(String word) {
        return word.matches(".+:\\d.*");
    }

    private static Stream<String> words(String text) {
        return Stream.of(text.split("[" + SEPARATORS + "]+", -1))
                .map(word -> BRACKETS.matcher(word).replaceAll(""))
                .filter(word -> !word.isEmpty());
    }

    /** A host that no resolver could ever find would otherwise pass for one that is down. */
    private static Address checked(String word) {
        Address address = Address.parse(word);
        if (!HOST.matcher(address.host()).matches())
            throw new IllegalArgumentException("'" + word + "' is not an address of the form host:port, since '"
                    + address.host() + "' is no host's name or number");
        return address;
    }

    /** As it is written. */
    @Override
    public String toString() {
        return (cluster.isEmpty() ? "" : cluster + "@") + String.join(",", addresses);
    }
}
