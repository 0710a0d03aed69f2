package io.driftwood.simulator.cluster;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.AnswerMessage;
import io.driftwood.wire.message.AskMessage;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** An operator, who gives a command once. */
public final class SimulatedOperator implements Actor {
    private final Cluster cluster;
    private final SimulatedProcess process;
    private final Map<Long, Consumer<AnswerMessage>> awaited = new HashMap<>();
    private long asked;

    public SimulatedOperator(Cluster cluster, SimulatedNetwork net, SeededRandom random) {
        this("operator", cluster, net, random);
    }

    public SimulatedOperator(String host, Cluster cluster, SimulatedNetwork net, SeededRandom random) {
        this.cluster = cluster;
        this.process = net.addHost(host, Link.Role.OPERATOR).start(random);
        process.begin(this, () -> {});
    }

    public void ask(AdminCommand command, String arguments) {
        Machine coordinator = cluster.leaderOf(Refs.DIRECTORY);
        if (coordinator != null) ask(coordinator, command, arguments);
    }

    public void ask(String address, AdminCommand command, String arguments, Consumer<AnswerMessage> listener) {
        awaited.put(asked + 1, listener);
        send(address, command, arguments);
    }

    public void ask(Machine node, AdminCommand command, String arguments) {
        send(node.host().address(), command, arguments);
    }

    private void send(String address, AdminCommand command, String arguments) {
        Writer frame = new AskMessage(++asked, 0, command.word(), arguments.getBytes(StandardCharsets.UTF_8))
                .frame(new Writer(), Refs.DIRECTORY);
        process.run(() -> process.link(address).send(frame));
    }

    @Override
    public void receive(Link from, Reader frame) {
        if (MessageType.read(frame) != MessageType.ANSWER) return;
        frame.u16();
        AnswerMessage answer = AnswerMessage.read(frame);
        Consumer<AnswerMessage> listener = awaited.remove(answer.id());
        if (listener != null) listener.accept(answer);
    }

    @Override
    public void disconnected(Link link) {}

    @Override
    public boolean endTurn() {
        return false;
    }
}
