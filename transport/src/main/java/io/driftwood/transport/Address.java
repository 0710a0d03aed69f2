package io.driftwood.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A host and a port, written {@code host:port}, or {@code [host]:port} for IPv6. */
public record Address(String host, int port) {
    static final int MAX_PORT = 65_535;
    private static final Duration OWN_NAME_PATIENCE = Duration.ofSeconds(15);

    public static Address parse(String text) {
        int colon = text.lastIndexOf(':');
        String port = text.substring(colon + 1);
        if (colon < 1 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > MAX_PORT)
            throw new IllegalArgumentException("'" + text + "' is not an address of the form host:port");
        String host = text.substring(0, colon);
        if (host.startsWith("[") && host.endsWith("]")) host = host.substring(1, host.length() - 1);
        return new Address(host, Integer.parseInt(port));
    }

    /** Empty if its host is a number, or it is no address at all. */
    static Optional<Address> ifNamed(String text) {
        try {
            return Optional.of(parse(text)).filter(address -> address.number() == null);
        } catch (IllegalArgumentException toldWhenItIsDialled) {
            return Optional.empty();
        }
    }

    /** The host, if it is written as a number. */
    @Nullable
    InetAddress number() {
        return NetUtil.createInetAddressFromIpAddressString(host);
    }

    /** May ask DNS, so never call it on a running loop. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    /** The same for an address of this machine's. A container often starts a moment before its name is there, so this waits for it. */
    public InetSocketAddress resolveOwn() {
        long endNs = System.nanoTime() + OWN_NAME_PATIENCE.toNanos();
        InetSocketAddress resolved = resolve();
        if (resolved.isUnresolved())
            LoggerFactory.getLogger(Address.class)
                    .warn("cannot resolve {}, and will wait {} s for it", host, OWN_NAME_PATIENCE.toSeconds());
        while (resolved.isUnresolved() && System.nanoTime() - endNs < 0) {
            LockSupport.parkNanos(KnownName.LOOK_UP_EVERY_NS / 4);
            resolved = resolve();
        }
        if (resolved.isUnresolved()) throw new IllegalArgumentException("there is no host named " + host);
        return resolved;
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
