package io.driftwood.transport;

import io.netty.util.NetUtil;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The names that a loop dials. One that is given only numbers starts no thread for them, and loads no resolver. */
final class KnownNames {
    /** Hundreds of processes learn of hundreds of nodes at once, when a cluster starts. */
    private static final long EXPECTED_GAP_NS = 25_000_000;

    private final LoopCallbacks loop;
    private final Map<String, KnownName> byName = new HashMap<>();
    private final Set<String> ofNodes = new HashSet<>();
    private @Nullable NameService service;
    private long nextExpectedNs = System.nanoTime();

    // Both are set before the loop starts.
    NameSources sources = NameSources.ofThisJvm();
    AddressBook book = new AddressBook();

    KnownNames(LoopCallbacks loop) {
        this.loop = loop;
    }

    KnownName of(String name) {
        return byName.computeIfAbsent(name, host -> new KnownName(host, loop, book, this::lookUp));
    }

    void expectNodeAt(String address) {
        Address.ifNamed(address).ifPresent(named -> {
            ofNodes.add(address);
            expect(named.host());
        });
    }

    /** Whether maps have listed a node under each of these names, so that neither is another spelling of the other. */
    boolean areTwoNodes(String address, String other) {
        return !address.equals(other) && ofNodes.contains(address) && ofNodes.contains(other);
    }

    /** Learns its addresses soon, since DNS may be out by the time that they are first needed. */
    private void expect(String name) {
        KnownName known = of(name);
        if (!known.addresses().isEmpty()) return;
        long nowNs = System.nanoTime();
        long delayNs = Math.max(0, nextExpectedNs - nowNs) + EXPECTED_GAP_NS;
        nextExpectedNs = nowNs + delayNs;
        loop.schedule(delayNs, () -> {
            if (known.addresses().isEmpty()) known.refresh();
        });
    }

    List<String> resolved(Address named) {
        expect(named.host());
        return book.get(named.host()).stream()
                .map(number -> new Address(NetUtil.toAddressString(number), named.port()).toString())
                .toList();
    }

    private void lookUp(String name, int unanswered, Consumer<NameService.Outcome> then) {
        Consumer<NameService.Outcome> onLoop = outcome -> loop.execute(() -> then.accept(outcome));
        try {
            if (service == null) service = new NameService(sources);
        } catch (RuntimeException noDescriptorLeft) {
            onLoop.accept(new NameService.NotFound(noDescriptorLeft.toString()));
            return;
        }
        service.lookUp(name, unanswered, onLoop);
    }

    void close() {
        if (service != null) service.close();
    }
}
