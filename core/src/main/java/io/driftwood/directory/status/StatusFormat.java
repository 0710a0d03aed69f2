package io.driftwood.directory.status;

import io.driftwood.wire.Ancestry;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Salvages;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Pieces of the sentences that operators read. */
public final class StatusFormat {
    public static final String BEING_FOUNDED =
            "The cluster is still being founded on restored or salvaged data, and lets no program in. That needs every node that was given the data."
                    + " Two of each shard's three nodes must also have room for it. If they don't, restart them with more memory and disk,"
                    + " or restore again on to larger nodes.";

    /** What to try before a salvage, while the cluster is still being founded. */
    public static final String FOUND_AGAIN =
            "If the cluster has not opened since it was converted or restored, DO NOT SALVAGE it. Stop every node. Then run"
                    + " 'driftwood convert undo' and convert again with --without, or restore the backup again.";

    private static final int MAX_LISTED = 8;

    private StatusFormat() {}

    /** H10. A hold that is forgotten takes room for ever, so every status says so. */
    static List<String> aboutHold(Ancestry ancestry) {
        if (!ancestry.isHolding() || ancestry.isFounding()) return List.of();
        Salvages.Hold hold = ancestry.salvages().hold();
        return List.of(String.format(
                Locale.ROOT,
                "A salvage holds the %,d objects (%s) that existed before it, and all that they point to. `driftwood held` lists"
                        + " those that no root leads to, and `driftwood release-held` lets them be freed.",
                hold.objects(),
                bytes(hold.bytes())));
    }

    public static String group(int id) {
        return id == Refs.DIRECTORY ? "the directory" : "shard " + id;
    }

    public static String capital(String words) {
        return Character.toUpperCase(words.charAt(0)) + words.substring(1);
    }

    public static String nodes(int[] ids) {
        return list("node", ids);
    }

    public static String nodes(Collection<Integer> ids) {
        return nodes(ids.stream().mapToInt(id -> id).toArray());
    }

    /** As "shard 4", "shards 4, 7" or "shards 1, 2, ... and 12 more". */
    static String list(String noun, int[] ids) {
        String listed =
                Arrays.stream(ids).limit(MAX_LISTED).mapToObj(Integer::toString).collect(Collectors.joining(", "));
        return noun
                + (ids.length == 1 ? " " : "s ")
                + listed
                + (ids.length > MAX_LISTED ? " and " + (ids.length - MAX_LISTED) + " more" : "");
    }

    static String bytes(long bytes) {
        if (bytes < 10 << 20) return (bytes >> 10) + " KiB";
        return bytes < 10L << 30 ? (bytes >> 20) + " MiB" : (bytes >> 30) + " GiB";
    }

    public static String duration(long ms) {
        return ms < 120_000 ? ms / 1000 + " s" : ms / 60_000 + " min";
    }
}
