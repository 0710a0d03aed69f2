package io.driftwood.wire;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * P2: a leader's leave to send it one command. It follows the command's word, as in {@code drain@2.7.31}. A leader answers a stamp
 * that is void with a refusal that {@link #offer}s another.
 */
public record CommandStamp(int node, long term, long number) {
    /** It is always void, and so asks for one. */
    public static final CommandStamp WANTED = new CommandStamp(0, 0, 0);

    /** For so long, other commands wait for a sender that has been offered a stamp {@link #offerWithTurn}. No connection has a longer round trip. */
    public static final long TURN_NS = 2_000_000_000L;

    private static final String OFFER = "again";
    private static final String TURN = OFFER + "-first";
    private static final Pattern STAMPED = Pattern.compile("[a-z-]+@(\\d{1,9})\\.(\\d{1,18})\\.(\\d{1,18})");

    public String on(String word) {
        return word + "@" + node + "." + term + "." + number;
    }

    public String offer() {
        return on(OFFER);
    }

    /** An earlier release takes it for any other offer. */
    public String offerWithTurn() {
        return on(TURN);
    }

    public static boolean givesTurn(String offer) {
        return offer.startsWith(TURN);
    }

    /** Null if the word has none. */
    public static @Nullable CommandStamp of(String word) {
        Matcher parts = STAMPED.matcher(word);
        if (!parts.matches()) return null;
        return new CommandStamp(
                Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2)), Long.parseLong(parts.group(3)));
    }

    /** Null for any other refusal. */
    public static @Nullable CommandStamp offeredBy(String refusal) {
        return refusal.startsWith(OFFER) ? of(refusal) : null;
    }

    public static String strip(String word) {
        return of(word) == null ? word : word.substring(0, word.indexOf('@'));
    }
}
