package io.driftwood.torture.record;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * What a transaction touched, as the key of a line of the ledger: {@code r=OBJECT=VERSION} for an object that it read,
 * {@code w=OBJECT=VERSION} for one that it read and then wrote, and {@code s=CHANNEL} for a message, with commas between.
 *
 * @param reads the version that it saw of each object, those that it wrote included
 * @param channel empty if it sent nothing
 */
public record Footprint(Map<String, Long> reads, Set<String> writes, String channel) {
    public static Footprint ofRead(String object, long version) {
        return new Footprint(Map.of(object, version), Set.of(), "");
    }

    public static Footprint ofWrite(String object, long version) {
        return new Footprint(Map.of(object, version), Set.of(object), "");
    }

    public static Footprint parse(String key) {
        Map<String, Long> reads = new HashMap<>();
        Set<String> writes = new HashSet<>();
        String channel = "";
        for (String item : key.split(",", -1)) {
            String[] parts = item.split("=", -1);
            if (parts[0].equals("s")) channel = parts[1];
            else reads.put(parts[1], Long.parseLong(parts[2]));
            if (parts[0].equals("w")) writes.add(parts[1]);
        }
        return new Footprint(reads, writes, channel);
    }

    public String format() {
        StringJoiner key = new StringJoiner(",");
        new TreeMap<>(reads)
                .forEach(
                        (object, version) -> key.add((writes.contains(object) ? "w=" : "r=") + object + "=" + version));
        if (!channel.isEmpty()) key.add("s=" + channel);
        return key.toString();
    }
}
