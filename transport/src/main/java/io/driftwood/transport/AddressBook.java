package io.driftwood.transport;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What each name last stood for. A client's loops share one, so that it can join again while DNS is out. */
public final class AddressBook {
    private final Map<String, List<InetAddress>> byName = new ConcurrentHashMap<>();

    List<InetAddress> get(String name) {
        return byName.getOrDefault(name, List.of());
    }

    void put(String name, List<InetAddress> addresses) {
        byName.put(name, addresses);
    }
}
