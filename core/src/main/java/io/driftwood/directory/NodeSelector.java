package io.driftwood.directory;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.Site;
import java.util.List;

/**
 * Some nodes, as an operator names them.
 *
 * @param kind {@code node}, {@code host}, {@code rack} or {@code zone}
 * @param name a node's id or address, or a label. A rack may be given as {@code ZONE/RACK}
 */
public record NodeSelector(String kind, String name) {
    public static NodeSelector of(int node) {
        return new NodeSelector("node", String.valueOf(node));
    }

    /** From a command's words, where a label may have spaces in it. */
    public static NodeSelector of(List<String> words) {
        return words.isEmpty()
                ? new NodeSelector("node", "")
                : new NodeSelector(words.getFirst(), String.join(" ", words.subList(1, words.size())));
    }

    /** The ids of those that the map lists. */
    public List<Integer> in(ClusterMap map) {
        return map.nodes().stream().filter(this::matches).map(NodeEntry::id).toList();
    }

    private boolean matches(NodeEntry node) {
        Site site = node.site();
        return switch (kind) {
            case "node" -> name.equals(node.address()) || name.equals(String.valueOf(node.id()));
            case "host" -> names(site.host());
            case "rack" -> names(site.rack()) || names(site.zone() + "/" + site.rack());
            case "zone" -> names(site.zone());
            default -> false;
        };
    }

    private boolean names(String label) {
        return !label.isEmpty() && name.equals(label.replaceAll("\\s+", " "));
    }

    public String whyEmpty() {
        return "There is no " + kind + " '" + name + "'. See `driftwood status` for the nodes and their labels.";
    }

    @Override
    public String toString() {
        return kind + " " + name;
    }
}
