package io.driftwood.admin;

import java.util.List;
import java.util.stream.Collectors;

/** Shards that are left out of a report, for one reason. */
public record MissingShards(List<Integer> shards, String why) {
    @Override
    public String toString() {
        String list = shards.stream().map(String::valueOf).collect(Collectors.joining(", "));
        return (shards.size() == 1 ? "Shard " + list + " is" : "Shards " + list + " are") + " left out: " + why + ".";
    }
}
