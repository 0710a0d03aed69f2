package io.driftwood.convert;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Message;
import io.driftwood.client.Options;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.platform.Link;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.ObjectLayout;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A program in virtual time. It is compiled against the release too, so that both builds are asked the very same questions. */
final class VirtualClient {
    static final long PATIENCE_NS = 60 * World.SECOND;

    /** The type of the three messages of which one is taken by a program that never hears the reply. */
    static final int OWED = 777;

    final SimulatedProcess process;
    final Driftwood heap;
    final AsyncScope calls;
    final List<Message> received = new ArrayList<>();
    private final World world;
    private final Queue<Ref> unread = new ArrayDeque<>();
    private final Set<Long> found = new HashSet<>();

    VirtualClient(String name, World world, SimulatedNetwork net, List<String> seeds) {
        this.world = world;
        process = net.addHost(name, Link.Role.PROGRAM).start(new SeededRandom(name.hashCode()));
        Duration patience = Duration.ofNanos(PATIENCE_NS);
        Options options = Options.seeds(seeds).connectTimeout(patience).lease(Duration.ofMinutes(10));
        var embedded = Driftwood.embed(options, process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        heap = await(embedded.connected());
        calls = heap.scope(patience).async();
    }

    <T extends @Nullable Object> T await(CompletableFuture<T> future) {
        if (!world.runUntil(future::isDone, PATIENCE_NS))
            throw new AssertionError("a call never ends: " + world.violation());
        return future.join();
    }

    /** A line for every root, for every object that they lead to, and for every message, in order. It empties the channels. */
    List<String> census() {
        List<String> lines = new ArrayList<>();
        for (String name : await(calls.listRoots("", 1000))) {
            Ref root = await(calls.getRoot(name));
            if (root == null) continue;
            lines.add("root " + name + " is " + root.id());
            reach(root);
        }
        while (!unread.isEmpty()) {
            List<Ref> refs = List.copyOf(unread);
            unread.clear();
            var reads = refs.stream().map(calls::read).toList();
            for (int i = 0; i < refs.size(); i++) {
                Ref ref = refs.get(i);
                View view = await(reads.get(i));
                if (view.type() != ObjectLayout.CHANNEL) {
                    lines.add("object " + ref.id() + " is " + fields(view));
                    continue;
                }
                lines.add("channel " + ref.id() + " holds " + view.getLong(1));
                drain(ref, lines);
            }
        }
        return lines;
    }

    private void drain(Ref channel, List<String> lines) {
        while (true) {
            Optional<Message> next = await(calls.receive(channel, Duration.ZERO));
            if (next.isEmpty()) return;
            received.add(next.get());
            lines.add("message of " + channel.id() + " is " + fields(next.get().view()));
        }
    }

    private String fields(View view) {
        StringBuilder text = new StringBuilder(view.type() + (view.isImmutable() ? " immutable" : ""));
        for (int field = 0; field < view.refCount(); field++) {
            text.append(" ->").append(view.getId(field));
            reach(view.getRef(field));
        }
        for (int field = 0; field < view.longCount(); field++) text.append(' ').append(view.getLong(field));
        for (int field = 0; field < view.bytesCount(); field++)
            text.append(" #").append(Arrays.hashCode(view.getBytes(field)));
        return text.toString();
    }

    private void reach(@Nullable Ref ref) {
        if (ref != null && found.add(ref.id())) unread.add(ref);
    }
}
