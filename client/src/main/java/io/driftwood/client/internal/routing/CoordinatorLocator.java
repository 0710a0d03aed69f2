package io.driftwood.client.internal.routing;

import io.driftwood.platform.Link;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The search for the coordinator, by the lease's messages: first the supposed one, then every member of the directory,
 * and then by way of another node (G11).
 */
public final class CoordinatorLocator {
    /** So many tries take longer than a failover, and less than it takes to be absent. */
    private static final int TRIES_BEFORE_RELAY = 4;

    private final Routes routes;
    private final ViaPeerLink viaPeer;
    private int unanswered;

    public CoordinatorLocator(Routes routes, ViaPeerLink viaPeer) {
        this.routes = routes;
        this.viaPeer = viaPeer;
    }

    /** The supposed coordinator. */
    public @Nullable Link direct() {
        return routes.toLeader(Refs.DIRECTORY);
    }

    /** The best way to it. */
    @Nullable
    Link best() {
        boolean isCutOff = unanswered > TRIES_BEFORE_RELAY && viaPeer.works();
        return isCutOff ? viaPeer : direct();
    }

    /** How many tries there have been since it last answered directly. */
    public int unanswered() {
        return unanswered;
    }

    /** One try: to the coordinator, and by more ways the longer it has been silent. */
    public void tryToReach(Consumer<Link> send, boolean mayGoViaPeer) {
        Link coordinator = direct();
        if (coordinator == null) return;
        send.accept(coordinator);
        if (unanswered++ == 0) return;
        for (int node : routes.members(Refs.DIRECTORY)) {
            Link member = routes.toNode(node);
            if (member != null && member != coordinator) send.accept(member);
        }
        // Last, since the coordinator answers by the way that it heard last, and the direct one may be only inward.
        if (mayGoViaPeer && unanswered > TRIES_BEFORE_RELAY) send.accept(viaPeer.choose());
    }

    /** Only the coordinator answers. */
    public void heard(Link from) {
        unanswered = 0;
        for (int node : routes.members(Refs.DIRECTORY))
            if (routes.toNode(node) == from) routes.redirect(Refs.DIRECTORY, routes.term(Refs.DIRECTORY), node);
    }
}
