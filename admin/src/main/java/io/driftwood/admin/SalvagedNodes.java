package io.driftwood.admin;

import io.driftwood.client.Operator;
import io.driftwood.client.RefusedException;
import io.driftwood.salvage.Salvage;
import io.driftwood.salvage.SalvageOrder;
import io.driftwood.salvage.Standing;
import io.driftwood.transport.Address;
import io.driftwood.transport.SeedList;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Reader;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The nodes of a real cluster, as a {@link Salvage} reaches them. */
public final class SalvagedNodes implements Salvage.Nodes {
    private static final int POLL_MS = 200;

    private final Operator operator;
    private final SalvagedSeeds seeds;
    private final long deadlineNs;

    public SalvagedNodes(Operator operator, SeedList seeds, Duration patience) {
        this.seeds = new SalvagedSeeds(seeds);
        this.operator = operator;
        deadlineNs = System.nanoTime() + patience.toNanos();
    }

    /** The cluster's name before the salvage, as it was given, or as its seeds on loopback have said. */
    public String formerName() {
        return seeds.wanted();
    }

    @Override
    public Map<String, Standing> ask(Map<String, SalvageOrder> orders) {
        Map<String, CompletableFuture<byte[]>> asked = new LinkedHashMap<>();
        var encoded = new IdentityHashMap<SalvageOrder, String>(); // A plan is large, and the same for all.
        orders.forEach((address, order) -> asked.put(
                address,
                operator.askNodeAsync(
                        address, AdminCommand.SALVAGE, encoded.computeIfAbsent(order, SalvageOrder::encode))));
        Map<String, Standing> answers = new LinkedHashMap<>();
        asked.forEach((address, answer) -> {
            try {
                answers.put(address, Standing.read(Reader.of(answer.join())));
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof RefusedException))
                    throw new CommandException("the node at " + address + " says: "
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage());
            }
        });
        seeds.dropStrays(answers);
        return answers;
    }

    /** Only on loopback does a refused connection come from the machine itself, and not from a firewall on the way. */
    @Override
    public boolean hasStopped(String address) {
        try (Socket socket = new Socket()) {
            InetSocketAddress target = Address.parse(address).resolve();
            if (!target.isUnresolved() && target.getAddress().isLoopbackAddress()) socket.connect(target, POLL_MS);
            return false;
        } catch (IOException e) {
            return e instanceof ConnectException;
        }
    }

    @Override
    public boolean pause() {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MS));
        return System.nanoTime() - deadlineNs < 0;
    }
}
