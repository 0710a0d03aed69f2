package io.driftwood.transport;

import java.net.InetSocketAddress;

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

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
