package io.driftwood.client.internal.routing;

import io.driftwood.platform.Link;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The search for the coordinator, by the lease's messages: first the supposed one, then every member of the directory. */
public final class CoordinatorLocator {
    private static final int TRIES_OF_A_FAILOVER = 6;

    private final ClusterMapCache maps;
    private final Routes routes;
    private int unanswered;

    public CoordinatorLocator(ClusterMapCache maps) {
        this.maps = maps;
        routes = maps.routes();
    }

    /** The supposed coordinator. */
    public @Nullable Link direct() {
        return routes.toLeader(Refs.DIRECTORY);
    }

    /** How many tries there have been since it last answered. */
    public int unanswered() {
        return unanswered;
    }

    /** One try: to the coordinator, and to the other members if it did not answer the last. */
    public void tryToReach(Consumer<Link> send) {
        Link coordinator = direct();
        if (coordinator == null) return;
        send.accept(coordinator);
        if (unanswered++ == 0) return;
        for (int node : routes.members(Refs.DIRECTORY)) {
            Link member = routes.toNode(node);
            if (member != null && member != coordinator) send.accept(member);
        }
        if (unanswered > TRIES_OF_A_FAILOVER)
            maps.unlistedMembers(Refs.DIRECTORY).forEach(send);
    }

    /** Only the coordinator answers. */
    public void heard(Link from) {
        unanswered = 0;
        for (int node : routes.members(Refs.DIRECTORY))
            if (routes.toNode(node) == from) routes.redirect(Refs.DIRECTORY, routes.term(Refs.DIRECTORY), node);
    }
}
