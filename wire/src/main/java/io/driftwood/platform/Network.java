package io.driftwood.platform;

import io.driftwood.wire.VersionRange;
import java.util.List;

/** Opens links to nodes. */
public interface Network {
    /** The one outgoing link to {@code host:port}. It connects when first used, and again after any failure. */
    Link link(String address);

    /** The map lists a node at this address. What a link to it will need, such as what a name stands for, can be learnt now. */
    default void expect(String address) {}

    /** The same address with numbers for its name, as far as those have been learnt. If none has, they are sought. */
    default List<String> resolved(String address) {
        return List.of();
    }

    /** The versions of the protocol that this process's build speaks. */
    default VersionRange versions() {
        return VersionRange.SPOKEN;
    }

    /** From now on a node deals only with peers that speak one of these, and tells them the name and id of its cluster. */
    default void offer(VersionRange versions, String cluster, long clusterId) {}

    default Grouping grouping() {
        return Grouping.MEASURED;
    }

    /** Any loop of the process may ask. */
    default PacketPrice packetPrice() {
        return PacketPrice.CHEAP;
    }
}
