package io.driftwood.server;

import io.driftwood.node.LoopCounts;
import io.driftwood.node.NodeSettings;
import io.driftwood.transport.Address;
import io.driftwood.transport.Credentials;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/**
 * @param insecure whether to listen beyond loopback even without credentials
 */
public record ServerSettings(Address listen, Path data, Credentials credentials, boolean insecure, NodeSettings node) {

    public ServerSettings {
        InetSocketAddress resolved = listen.resolveOwn();
        if (!resolved.getAddress().isLoopbackAddress() && credentials == Credentials.NONE && !insecure)
            throw new IllegalArgumentException("anyone who can reach " + listen + " could read and change everything."
                    + " Give --credentials (`driftwood certs` makes them), or --insecure if that is what you want");
        Address advertised = Address.parse(node.address());
        if (advertised.port() == 0 || advertised.host().matches("0\\.0\\.0\\.0|[0:]+"))
            throw new IllegalArgumentException("others cannot connect to " + advertised + ": give --advertise");
        for (String seed : node.seeds()) {
            if (Address.parse(seed).port() == 0)
                throw new IllegalArgumentException("the seed " + seed + " has no port");
        }
    }

    /** How many loops a node would take by default, with so many cores to itself. */
    public static int loopsFor(int cores, long memoryLimitBytes, int mostShards) {
        return LoopCounts.byDefault(cores, memoryLimitBytes, mostShards).all();
    }
}
