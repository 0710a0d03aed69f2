package io.driftwood.wire;

import java.util.List;

/**
 * A node's answer to {@link AdminCommand#FOUND}.
 *
 * @param isMember whether it has the cluster's map
 * @param isFounder whether that came of an order which this very process was given
 * @param objection why it can't help to found the cluster, or empty
 */
public record FoundingStatus(boolean isMember, boolean isFounder, List<String> seeds, String objection) {
    public void write(Writer out) {
        out.bool(isMember)
                .bool(isFounder)
                .list(seeds, (seed, to) -> to.string(seed))
                .string(objection);
    }

    public static FoundingStatus read(Reader in) {
        return new FoundingStatus(in.bool(), in.bool(), in.list(Reader::string), in.string());
    }
}
