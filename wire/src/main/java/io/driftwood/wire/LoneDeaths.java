package io.driftwood.wire;

import java.util.List;

/**
 * The nodes that died while their zone went on, or as the last of it, and have not been heard since. They are no part of a later outage
 * of that zone. It is in the map because a new coordinator can't tell who fell silent first.
 */
public record LoneDeaths(List<Integer> nodes) {
    public static final int SINCE_PROTOCOL = 11;
    public static final LoneDeaths NONE = new LoneDeaths(List.of());

    void write(Writer out) {
        out.list(nodes, (node, each) -> each.i32(node));
    }

    static LoneDeaths read(Reader in) {
        return new LoneDeaths(in.list(Reader::i32));
    }
}
