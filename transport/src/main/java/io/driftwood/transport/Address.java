package io.driftwood.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;

/** A host and a port, written {@code host:port}, or {@code [host]:port} for IPv6. */
public record Address(String host, int port) {
    public static Address parse(String text) {
        int colon = text.lastIndexOf(':');
        String port = text.substring(colon + 1);
        if (colon < 1 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > 65_535)
            throw new IllegalArgumentException("'" + text + "' is not an address of the form host:port");
        String host = text.substring(0, colon);
        if (host.startsWith("[") && host.endsWith("]")) host = host.substring(1, host.length() - 1);
        return new Address(host, Integer.parseInt(port));
    }

    /** May ask DNS, so never call it on a running loop. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    /** All that a name stands for, or nothing if DNS does not say. Never call it on a running loop. */
    static List<InetAddress> lookUp(String name) {
        try {
            return List.of(InetAddress.getAllByName(name));
        } catch (UnknownHostException unknown) {
            return List.of();
        }
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
