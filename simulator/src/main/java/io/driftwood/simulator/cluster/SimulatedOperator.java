package io.driftwood.simulator.cluster;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.AskMessage;
import java.nio.charset.StandardCharsets;

/** An operator, who gives the coordinator a command once and does not wait for the answer. */
public final class SimulatedOperator implements Actor {
    private final Cluster cluster;
    private final SimulatedProcess process;
    private long asked;

    public SimulatedOperator(Cluster cluster, SimulatedNetwork net, SeededRandom random) {
        this.cluster = cluster;
        this.process = net.addHost("operator", Link.Role.OPERATOR).start(random);
        process.begin(this, () -> {});
    }

    public void ask(AdminCommand command, String arguments) {
        Machine coordinator = cluster.leaderOf(Refs.DIRECTORY);
        if (coordinator != null) ask(coordinator, command, arguments);
    }

    public void ask(Machine node, AdminCommand command, String arguments) {
        Writer frame = new AskMessage(++asked, command.word(), arguments.getBytes(StandardCharsets.UTF_8))
                .frame(new Writer(), Refs.DIRECTORY);
        process.run(() -> process.link(node.host().address()).send(frame));
    }

    @Override
    public void receive(Link from, Reader frame) {}

    @Override
    public void disconnected(Link link) {}

    @Override
    public boolean endTurn() {
        return false;
    }
}
