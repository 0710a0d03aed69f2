package io.driftwood.directory.coordinator;

import io.driftwood.platform.Link;
import java.util.ArrayDeque;

/** U2. A view server joins as no program, so its release is known only from the connection on which it asks the coordinator. */
final class RecentAskers {
    private static final int MAX_LINKS = 256;

    private final ArrayDeque<Link> links = new ArrayDeque<>();

    void add(Link from) {
        links.removeIf(link -> link == from || !link.isConnected());
        if (links.size() == MAX_LINKS) links.removeFirst();
        links.addLast(from);
    }

    boolean allSpeak(int version) {
        return links.stream().filter(Link::isConnected).allMatch(link -> link.newestVersion() >= version);
    }
}
