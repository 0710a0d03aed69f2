package io.driftwood.simulator.cluster;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.salvage.Salvage;
import io.driftwood.salvage.SalvageOrder;
import io.driftwood.salvage.Standing;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Reader;
import java.util.Map;
import java.util.TreeMap;

/** The nodes as one run of {@code driftwood salvage} reaches them. The world goes on while it waits. */
public final class SimulatedNodes implements Salvage.Nodes {
    private static final long ANSWER_NS = SECOND;
    private static final long PATIENCE_NS = 10 * SECOND;

    private final World world;
    private final SimulatedOperator operator;
    private final long endNs;
    private int ordersLeft;

    /** The command's process is killed. */
    public static final class Interruption extends RuntimeException {}

    /** @param orders how many it sends before it is interrupted */
    public SimulatedNodes(World world, SimulatedOperator operator, int orders) {
        this.world = world;
        this.operator = operator;
        ordersLeft = orders;
        endNs = world.nowNs() + PATIENCE_NS;
    }

    @Override
    public Map<String, Standing> ask(Map<String, SalvageOrder> orders) {
        Map<String, Standing> answers = new TreeMap<>();
        long dueNs = world.nowNs() + ANSWER_NS;
        // A node that restarts drops the order, and a real command sends it again.
        while (answers.size() < orders.size() && world.nowNs() < dueNs && world.violation() == null) {
            orders.forEach((address, order) -> {
                if (answers.containsKey(address)) return;
                if (ordersLeft-- == 0) throw new Interruption();
                operator.ask(address, AdminCommand.SALVAGE, order.encode(), answer -> {
                    if (answer.ok()) answers.put(address, Standing.read(Reader.of(answer.bytes())));
                });
            });
            for (int look = 0; look < 100 && answers.size() < orders.size(); look++) world.runFor(2 * MS);
        }
        return new TreeMap<>(answers);
    }

    @Override
    public boolean pause() {
        world.runFor(20 * MS);
        return world.nowNs() < endNs && world.violation() == null;
    }
}
