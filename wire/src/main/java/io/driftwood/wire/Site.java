package io.driftwood.wire;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Where a node is, as its operator has labelled it. Nodes that share a label may fail together.
 *
 * @param zone empty if it is not given
 * @param rack empty if it is not given. Racks in different zones may have one name
 */
public record Site(String zone, String rack, String host) {
    /** The sizes of a failure domain, from the largest. */
    public enum Level {
        ZONE,
        RACK,
        HOST;

        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static Site ofHost(String host) {
        return new Site("", "", host);
    }

    public String label(Level level) {
        return switch (level) {
            case ZONE -> zone;
            case RACK -> rack;
            case HOST -> host;
        };
    }

    /**
     * Names the failure domain of that size, such as "rack 7 of zone a". Where a label is missing, the next smaller domain stands in.
     * If unlabelled nodes were one zone, the first node to be given a label would be sent a copy of every shard.
     */
    public String domain(Level level) {
        return switch (level) {
            case ZONE -> zone.isEmpty() ? domain(Level.RACK) : "zone " + zone;
            case RACK ->
                rack.isEmpty() ? domain(Level.HOST) : "rack " + rack + (zone.isEmpty() ? "" : " of zone " + zone);
            case HOST -> "host " + host;
        };
    }

    /** Its domain at each level, from the largest. */
    public List<String> domains() {
        return Stream.of(Level.values()).map(this::domain).toList();
    }

    public void write(Writer out) {
        out.string(zone).string(rack).string(host);
    }

    public static Site read(Reader in) {
        return new Site(in.string(), in.string(), in.string());
    }
}
