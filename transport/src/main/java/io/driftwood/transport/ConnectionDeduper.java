package io.driftwood.transport;

import io.driftwood.platform.Link;
import java.util.HashMap;
import java.util.Map;

/**
 * Two nodes that have dialed each other use just one of the two connections, so that TCP's acknowledgements ride with
 * data instead of being packets of their own. The one with the higher number sends on the connection that it accepted.
 *
 * <p>The other stays open. It is the proof that the process which dialed us is the one at that address.
 */
final class ConnectionDeduper {
    private final Hello own;
    private final Map<Long, SocketLink> dialed = new HashMap<>();
    private final Map<Long, SocketLink> accepted = new HashMap<>();

    ConnectionDeduper(Hello own) {
        this.own = own;
    }

    void add(SocketLink link, long process) {
        if (own.role() != Link.Role.NODE || link.role() != Link.Role.NODE || process >= own.process()) return;
        link.process = process;
        // A second connection from one process replaces a first that it has given up, and we have not noticed.
        SocketLink replaced = side(link).put(process, link);
        if (replaced != null) part(replaced);
        SocketLink twin = (link instanceof DialedLink ? accepted : dialed).get(process);
        if (twin == null) return;
        link.twin = twin;
        twin.twin = link;
    }

    void remove(SocketLink link) {
        side(link).remove(link.process, link);
        SocketLink twin = link.twin;
        part(link);
        // Whatever ended the shared connection has probably broken the idle one too, which would take a second to show.
        if (twin instanceof DialedLink && twin.connection != null) twin.connection.close();
    }

    private static void part(SocketLink link) {
        if (link.twin != null) link.twin.twin = null;
        link.twin = null;
    }

    private Map<Long, SocketLink> side(SocketLink link) {
        return link instanceof DialedLink ? dialed : accepted;
    }
}
